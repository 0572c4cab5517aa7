//! Files of many JSON documents, and requests with many items, in bounded memory.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Stdout, Write};
use std::path::Path;

use anyhow::Context;
use curlew_client::api::{Advice, PaymentRecord, Problem, ProblemKind};
use curlew_client::{Client, ClientError};
use futures::future::try_join_all;
use futures::{Stream, TryStreamExt};
use serde::de::{DeserializeOwned, SeqAccess, Visitor};
use serde::{Deserializer, Serialize};
use tokio::sync::mpsc;

use crate::gateways::Gateways;

/// The largest certificate or advice, in bytes.
const MAX_DOCUMENT_BYTES: usize = 16 << 20;
/// A chunk ends after so many documents or bytes, so that it fits one request.
const MAX_CHUNK_LENGTH: usize = 1024;
const MAX_CHUNK_BYTES: usize = 4 << 20;
/// The most chunks that are in progress at once.
pub const CHUNK_CONCURRENCY: usize = 4;

/// The content of a JSON file.
pub enum Documents<T, S> {
    /// One document outside an array.
    Single(T),
    /// The chunks of an array, or of several documents that follow each other.
    Many(S),
}

/// Reads the documents at `path`, where `-` is stdin. Errors call each a `description`.
pub async fn read_documents<T: DeserializeOwned + Send + 'static>(
    path: &Path,
    description: &str,
) -> anyhow::Result<Documents<T, impl Stream<Item = anyhow::Result<Vec<T>>> + use<T>>> {
    let (context, path) =
        (format!("cannot read {description} {}", path.display()), path.to_owned());
    let (sender, mut receiver) = mpsc::channel(CHUNK_CONCURRENCY);
    // Unlike a blocking task, a thread that waits for stdin does not delay the exit.
    std::thread::spawn(move || {
        if let Err(error) = parse_file(&path, &sender).context(context) {
            let _ = sender.blocking_send(Err(error));
        }
    });
    let (mut first, is_single) = receiver.recv().await.context("the parser stopped")??;
    if is_single {
        return Ok(Documents::Single(first.remove(0)));
    }
    let mut first = Some(Ok((first, false)));
    let chunks = futures::stream::poll_fn(move |context| match first.take() {
        Some(first) => Some(first).into(),
        None => receiver.poll_recv(context),
    });
    Ok(Documents::Many(chunks.map_ok(|(documents, _)| documents)))
}

/// Carries each chunk, and whether it is a [`Documents::Single`].
type ChunkSender<T> = mpsc::Sender<anyhow::Result<(Vec<T>, bool)>>;

/// Reads the only document, which errors call `description`, from `path`, where `-` is stdin.
pub fn read_document<T: DeserializeOwned>(path: &Path, description: &str) -> anyhow::Result<T> {
    let parse = || anyhow::Ok(serde_json::from_reader(open_reader(path, &Cell::new(0))?)?);
    parse().with_context(|| format!("cannot read {description} {}", path.display()))
}

fn open_reader<'a>(
    path: &Path,
    byte_count: &'a Cell<usize>,
) -> io::Result<BufReader<LimitedReader<'a>>> {
    let source: Box<dyn Read> = match path == Path::new("-") {
        true => Box::new(io::stdin()),
        false => Box::new(std::fs::File::open(path)?),
    };
    let mut reader = BufReader::new(LimitedReader { source, byte_count });
    if reader.fill_buf()?.starts_with("\u{feff}".as_bytes()) {
        reader.consume("\u{feff}".len());
    }
    Ok(reader)
}

fn parse_file<T: DeserializeOwned>(path: &Path, sender: &ChunkSender<T>) -> anyhow::Result<()> {
    let byte_count = &Cell::new(0);
    let mut reader = open_reader(path, byte_count)?;
    let is_array = reader.fill_buf()?.trim_ascii_start().starts_with(b"[");
    let mut parser = serde_json::Deserializer::from_reader(reader);
    let mut chunker =
        Chunker { sender, byte_count, chunk: Vec::new(), chunk_bytes: 0, document_count: 0 };
    if is_array {
        parser.deserialize_seq(&mut chunker)?;
        parser.end()?;
    } else {
        chunker.add_document::<serde_json::Error>(T::deserialize(&mut parser)?)?;
        parser.into_iter().try_for_each(|it| chunker.add_document::<serde_json::Error>(it?))?;
    }
    let _ = sender.blocking_send(Ok((chunker.chunk, !is_array && chunker.document_count == 1)));
    Ok(())
}

/// Fails once `byte_count`, which is reset after each document, exceeds the limit.
struct LimitedReader<'a> {
    source: Box<dyn Read>,
    byte_count: &'a Cell<usize>,
}

impl Read for LimitedReader<'_> {
    fn read(&mut self, mut buffer: &mut [u8]) -> io::Result<usize> {
        if self.byte_count.get() > MAX_DOCUMENT_BYTES {
            return Err(io::Error::other(format!(
                "a document has over {MAX_DOCUMENT_BYTES} bytes"
            )));
        }
        // Only the last read is short, so that a pipe gives the same chunks as a file.
        let mut source = self.source.by_ref().take(buffer.len() as u64);
        let length = io::copy(&mut source, &mut buffer)? as usize;
        self.byte_count.update(|count| count + length);
        Ok(length)
    }
}

struct Chunker<'a, T> {
    sender: &'a ChunkSender<T>,
    byte_count: &'a Cell<usize>,
    chunk: Vec<T>,
    chunk_bytes: usize,
    document_count: u64,
}

impl<T> Chunker<'_, T> {
    fn add_document<E: serde::de::Error>(&mut self, document: T) -> Result<(), E> {
        if self.chunk.len() == MAX_CHUNK_LENGTH || self.chunk_bytes >= MAX_CHUNK_BYTES {
            self.chunk_bytes = 0;
            let result = self.sender.blocking_send(Ok((std::mem::take(&mut self.chunk), false)));
            result.map_err(|_| E::custom("the command has ended"))?;
        }
        self.chunk_bytes += self.byte_count.take();
        self.document_count += 1;
        self.chunk.push(document);
        Ok(())
    }
}

impl<'de, T: DeserializeOwned> Visitor<'de> for &mut Chunker<'_, T> {
    type Value = ();

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an array of objects")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut documents: A) -> Result<(), A::Error> {
        while let Some(document) = documents.next_element()? {
            self.add_document(document)?;
        }
        Ok(())
    }
}

/// Writes a JSON array to stdout, one document a line.
pub struct ArrayWriter {
    sink: BufWriter<Stdout>,
    is_empty: bool,
}

impl ArrayWriter {
    pub fn open_stdout() -> Self {
        Self { sink: BufWriter::with_capacity(1 << 16, io::stdout()), is_empty: true }
    }

    pub fn write_document(&mut self, document: &impl Serialize) -> io::Result<()> {
        self.sink.write_all(if std::mem::take(&mut self.is_empty) { b"[\n" } else { b",\n" })?;
        Ok(serde_json::to_writer(&mut self.sink, document)?)
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.sink.write_all(if self.is_empty { b"[]\n" } else { b"\n]\n" })?;
        self.sink.flush()
    }
}

/// Sends each member's `items` to its gateway in one request, and returns every item with its output
/// in the order of `items`.
pub async fn send_by_member<T, U>(
    gateways: &Gateways,
    items: Vec<T>,
    get_member: impl Fn(&T) -> &str,
    send_request: impl AsyncFn(&Client, Vec<&T>) -> Result<Vec<U>, ClientError>,
) -> anyhow::Result<Vec<(T, U)>> {
    let mut indices_by_member = BTreeMap::<_, Vec<_>>::new();
    for (index, item) in items.iter().enumerate() {
        let member = gateways
            .get_only_member()
            .map_or_else(|| gateways.find_member(get_member(item)), Ok)?;
        indices_by_member.entry(member).or_default().push(index);
    }
    let requests = indices_by_member.into_iter().map(async |(member, indices)| {
        let selected = indices.iter().map(|&index| &items[index]).collect();
        let outputs = send_request(gateways.get_client(member)?, selected).await?;
        anyhow::Ok(indices.into_iter().zip(outputs))
    });
    let mut outputs = Vec::from_iter(try_join_all(requests).await?.into_iter().flatten());
    outputs.sort_by_key(|&(index, _)| index);
    Ok(items.into_iter().zip(outputs).map(|(item, (_, output))| (item, output)).collect())
}

/// Assigns consecutive payments to requests that stay below a gateway's limit on a body.
#[derive(Clone, Default)]
pub struct RequestSplitter {
    request_index: usize,
    payment_count: usize,
    byte_count: usize,
}

impl RequestSplitter {
    /// Returns the index of the request of `payment`, which has at most `max_payment_count` payments.
    pub fn assign_request(&mut self, payment: &impl Serialize, max_payment_count: usize) -> usize {
        if self.payment_count == max_payment_count || self.byte_count >= MAX_CHUNK_BYTES {
            *self = Self { request_index: self.request_index + 1, ..Self::default() };
        }
        self.payment_count += 1;
        self.byte_count += serde_json::to_vec(payment).expect("a record has only text").len();
        self.request_index
    }
}

/// The response to a request for several advices.
pub type AdviceResults = Result<Vec<Result<Advice, Problem>>, ClientError>;

/// Repeats the `payments` that the gateway had no time for, as long as each request creates an advice.
pub async fn create_all_advices(
    payments: &[&PaymentRecord],
    send_request: impl AsyncFn(&[&PaymentRecord]) -> AdviceResults,
) -> AdviceResults {
    let mut results = send_request(payments).await?;
    let mut previous_count = payments.len();
    loop {
        let is_deferred = |&index: &usize| {
            results[index].as_ref().is_err_and(|problem| problem.kind == ProblemKind::Unavailable)
        };
        let indices = Vec::from_iter((0..results.len()).filter(is_deferred));
        if indices.is_empty() || indices.len() == previous_count {
            return Ok(results);
        }
        previous_count = indices.len();
        let deferred = Vec::from_iter(indices.iter().map(|&index| payments[index]));
        for (index, result) in indices.into_iter().zip(send_request(&deferred).await?) {
            results[index] = result;
        }
    }
}
