//! A payments file that is read twice: once to check all of it, and once to use it. Between the
//! two, memory holds 40 bytes for each row.

#[path = "compat.rs"]
mod compat;

use std::collections::BTreeMap;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Cursor, Read};
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use curlew_crypto::parallel::map_in_parallel;
use curlew_formats::{
    LocatedPayment, PaymentOptions, PaymentReader, read_payments, validate_new_row,
};
use curlew_rules::{PaymentRecord, ValidatedFields};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use crate::progress;

/// The most errors that are reported for one file.
pub const MAX_ERROR_COUNT: usize = 20;

/// The most payments in one file.
const MAX_ROW_COUNT: usize = 100_000_000;

/// The most bytes from a pipe, which have to stay in memory for the second pass.
const MAX_PIPE_BYTES: u64 = 4 << 30;

const CHUNK_ROW_COUNT: usize = 1024;
/// The fewest rows whose check repays the wake-up of another thread.
const MIN_ROWS_PER_THREAD: usize = 256;

/// The number of chunks that the parser may be ahead of its consumer.
const QUEUE_CHUNK_COUNT: usize = 4;

/// A payment and the line on which it starts.
pub type Row = (u64, PaymentRecord);

/// Consecutive rows, parsed on another thread. An error is the last item.
pub type ChunkReceiver<T = Row> = mpsc::Receiver<anyhow::Result<Vec<T>>>;

/// A source of payments that can be read more than once.
pub struct PaymentFile {
    path: PathBuf,
    content: Content,
    options: PaymentOptions,
    former_ids: OnceLock<Arc<compat::FormerIds>>,
    /// By the index of a row, the id that reads give it in place of its own.
    replaced_ids: OnceLock<Arc<BTreeMap<usize, String>>>,
    /// Whether reads omit [`PaymentRecord::other_address_lines`].
    omits_other_lines: AtomicBool,
}

enum Content {
    File { file: File, revision: (u64, SystemTime) },
    Memory(Arc<[u8]>),
}

/// Has its own offset. The clones of a [`File`] share theirs, and an abandoned parser reads on for a chunk.
struct PositionalReader {
    file: File,
    offset: u64,
}

impl Read for PositionalReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&length| self.offset += length as u64)
    }
}

/// The result of checking a whole file.
#[derive(Debug, Default)]
pub struct FileSummary {
    /// The number of distinct payments.
    pub payment_count: u64,
    /// The indices of the rows that another one is submitted for, in ascending order.
    pub duplicate_indices: Vec<u32>,
    /// The index of each submitted row that is not the first of its payment, with that of the first.
    pub first_indices: BTreeMap<u32, u32>,
    /// Whether a conversion to CSV needs the column of former records.
    pub needs_former_fields: bool,
}

/// Keyed hashes of a row. Sorting groups the rows of one payment, in file order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Fingerprint {
    identity: [u64; 2],
    index: u32,
    line: u32,
    content: u64,
    /// `None` if the row has neither `message_references` nor `other_address_lines`.
    references: Option<NonZeroU64>,
}

impl PaymentFile {
    /// Opens `path`, where `-` is stdin.
    pub fn open(path: &Path, options: PaymentOptions) -> anyhow::Result<Self> {
        let open = || {
            if path == Path::new("-") {
                return buffer_pipe(io::stdin());
            }
            let file = File::open(path)?;
            match file.metadata()?.is_file() {
                true => Ok(Content::File { revision: read_revision(&file)?, file }),
                false => buffer_pipe(file),
            }
        };
        let content = open().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self {
            path: path.into(),
            content,
            options,
            former_ids: OnceLock::new(),
            replaced_ids: OnceLock::new(),
            omits_other_lines: false.into(),
        })
    }

    /// Wraps `bytes`, which errors call `name`.
    pub fn from_bytes(name: &str, bytes: &[u8]) -> Self {
        let content = Content::Memory(bytes.into());
        Self {
            path: name.into(),
            content,
            options: PaymentOptions::default(),
            former_ids: OnceLock::new(),
            replaced_ids: OnceLock::new(),
            omits_other_lines: false.into(),
        }
    }

    /// The name of the file in errors.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Checks every row with `check_record`, and that rows with one `member` and `payment_id` have
    /// one content. The error lists the first [`MAX_ERROR_COUNT`] problems.
    pub async fn check_rows(
        &self,
        check_record: impl Fn(&PaymentRecord, &ValidatedFields) -> anyhow::Result<()> + Sync,
    ) -> anyhow::Result<FileSummary> {
        let parse_record = |record: &PaymentRecord| {
            let fields = validate_new_row(record)?;
            check_record(record, &fields).map(|()| fields)
        };
        self.parse_rows(parse_record).await
    }

    /// Like [`Self::check_rows`], but `parse_record` replaces [`validate_new_row`].
    pub async fn parse_rows(
        &self,
        parse_record: impl Fn(&PaymentRecord) -> anyhow::Result<ValidatedFields> + Sync,
    ) -> anyhow::Result<FileSummary> {
        let spinner = progress::create_spinner("checking the file");
        let hashers = [(); 3].map(|()| RandomState::new());
        let (mut fingerprints, mut errors) = (Vec::new(), Vec::new());
        let (mut chunks, parser) = self.spawn_parser(|(row, origin)| {
            let needs_fields = origin.needs_former_fields(&row.1);
            (row, needs_fields)
        })?;
        let mut needs_former_fields = false;
        while errors.len() <= MAX_ERROR_COUNT
            && let Some(chunk) = chunks.recv().await
        {
            let rows = chunk.map_err(|error| errors.push(format!("{error:#}"))).unwrap_or_default();
            needs_former_fields |= rows.iter().any(|&(_, needs_fields)| needs_fields);
            let rows = rows.into_iter().map(|(row, _)| row).zip(fingerprints.len()..).collect();
            let check_row = |((line, record), index): (Row, usize)| {
                let result = parse_record(&record)
                    .map(|fields| Fingerprint::compute(&hashers, index, line, &record, &fields));
                result.map_err(|error| self.locate_error(line, format_args!("{error:#}")))
            };
            for result in map_in_parallel(rows, MIN_ROWS_PER_THREAD, check_row) {
                match result {
                    Ok(fingerprint) => fingerprints.push(fingerprint),
                    Err(error) => errors.push(error),
                }
            }
            let path = self.path.display();
            ensure!(
                fingerprints.len() <= MAX_ROW_COUNT,
                "{path} has over {MAX_ROW_COUNT} payments"
            );
        }
        drop(chunks);
        let warnings = parser.await?;
        spinner.suspend(|| self.print_warnings(&warnings));
        let (summary, conflicts) = find_repetitions(fingerprints);
        errors.extend(conflicts.into_iter().take(MAX_ERROR_COUNT + 1).map(|(line, first_line)| {
            let cause =
                "payment_id: conflicts with the payment that has this member and payment_id or UETR";
            self.locate_error(line.into(), format_args!("{cause} on line {first_line}"))
        }));
        fail_on_errors(errors)?;
        Ok(FileSummary { needs_former_fields, ..summary })
    }

    /// Reads the rows from the start.
    pub fn read_chunks(&self) -> anyhow::Result<ChunkReceiver> {
        Ok(self.spawn_parser(|(row, _)| row)?.0)
    }

    /// Like [`Self::read_chunks`]. The task returns the reader's warnings once the receiver is drained or dropped.
    pub fn read_chunks_with_warnings(
        &self,
    ) -> anyhow::Result<(ChunkReceiver, JoinHandle<Vec<String>>)> {
        self.spawn_parser(|(row, _)| row)
    }

    /// Prints the `warnings` of a reader of this file.
    pub fn print_warnings(&self, warnings: &[String]) {
        for warning in warnings {
            print_notice!("warning: {}: {warning}", self.path.display());
        }
    }

    /// Like [`Self::read_chunks`], with the origin of each row.
    pub fn read_chunks_with_origins(&self) -> anyhow::Result<ChunkReceiver<LocatedPayment>> {
        Ok(self.spawn_parser(|payment| payment)?.0)
    }

    /// Makes later reads omit [`PaymentRecord::other_address_lines`], which a gateway of release 0.4.0 refuses.
    /// They have no effect before member version 5.
    pub fn omit_other_lines(&self) {
        self.omits_other_lines.store(true, Ordering::Relaxed);
    }

    /// Makes later reads give the rows with the indices of `payment_ids` those ids.
    pub fn replace_ids(&self, payment_ids: BTreeMap<usize, String>) {
        self.replaced_ids.get_or_init(|| payment_ids.into());
    }

    /// Fails if the file was written after it was opened, so that unchecked rows are not used.
    pub fn ensure_unchanged(&self) -> anyhow::Result<()> {
        if let Content::File { file, revision } = &self.content {
            let path = self.path.display();
            ensure!(read_revision(file)? == *revision, "{path} changed while it was being read");
        }
        Ok(())
    }

    /// Formats `cause` as an error on `line` of this file.
    pub fn locate_error(&self, line: u64, cause: impl std::fmt::Display) -> String {
        format!("{}: line {line}: {cause}", self.path.display())
    }

    /// What the reader needs besides the file.
    pub fn options(&self) -> &PaymentOptions {
        &self.options
    }

    /// Returns the bytes from the start.
    pub fn open_source(&self) -> io::Result<Box<dyn Read + Send>> {
        Ok(match &self.content {
            Content::File { file, .. } => {
                Box::new(PositionalReader { file: file.try_clone()?, offset: 0 })
            }
            Content::Memory(bytes) => Box::new(Cursor::new(bytes.clone())),
        })
    }

    fn open_reader(&self) -> anyhow::Result<PaymentReader<'static>> {
        let reader = read_payments(self.open_source()?, self.options.clone());
        Ok(reader.map_err(|error| error.with_path(&self.path))?)
    }

    /// The task returns the reader's warnings.
    fn spawn_parser<T: Send + 'static>(
        &self,
        convert_payment: fn(LocatedPayment) -> T,
    ) -> anyhow::Result<(ChunkReceiver<T>, JoinHandle<Vec<String>>)> {
        let (sender, receiver) = mpsc::channel(QUEUE_CHUNK_COUNT);
        let (mut reader, path) = (self.open_reader()?, self.path.clone());
        let former_ids = self.former_ids.get().cloned().unwrap_or_default();
        let omits_other_lines = self.omits_other_lines.load(Ordering::Relaxed);
        let replaced_ids = self.replaced_ids.get().cloned().unwrap_or_default();
        let parser = tokio::task::spawn_blocking(move || {
            let mut row_index = 0;
            loop {
                let (mut rows, mut error) = (Vec::with_capacity(CHUNK_ROW_COUNT), None);
                for result in std::iter::from_fn(|| reader.read_with_origin()).take(CHUNK_ROW_COUNT)
                {
                    match result {
                        Ok(mut payment) => {
                            if omits_other_lines {
                                payment.0.1.other_address_lines.clear();
                            }
                            let mut payment = former_ids.restore_record(payment);
                            if let Some(payment_id) = replaced_ids.get(&row_index) {
                                payment.0.1.payment_id.clone_from(payment_id);
                            }
                            row_index += 1;
                            rows.push(convert_payment(payment))
                        }
                        Err(cause) => error = Some(Err(cause.with_path(&path).into())),
                    }
                }
                let is_last = rows.len() < CHUNK_ROW_COUNT;
                let mut items = std::iter::once(Ok(rows)).chain(error);
                if items.any(|item| sender.blocking_send(item).is_err()) || is_last {
                    break;
                }
            }
            reader.get_warnings()
        });
        Ok((receiver, parser))
    }
}

impl Fingerprint {
    /// Hashes what a gateway compares, so that other spellings of one payment are duplicates.
    fn compute(
        hashers: &[RandomState; 3],
        index: usize,
        line: u64,
        record: &PaymentRecord,
        fields: &ValidatedFields,
    ) -> Self {
        let [member, counterparty] =
            [&record.member, &record.counterparty].map(|name| name.trim().to_ascii_lowercase());
        let ValidatedFields { amount, currency, settlement_date, screening_keys } = fields;
        let content =
            (counterparty, amount, currency, settlement_date, screening_keys.party_digest());
        let references = (screening_keys.reference_digest(), screening_keys.line_digest());
        Self {
            identity: [0, 1].map(|half| hashers[half].hash_one((&member, &record.payment_id))),
            index: index as u32,
            line: line.try_into().unwrap_or(u32::MAX),
            content: hashers[2].hash_one(content),
            references: (references != (None, None))
                .then(|| NonZeroU64::MIN | hashers[2].hash_one(references)),
        }
    }
}

/// Returns the duplicates, and the line of each conflict with the line that it conflicts with.
fn find_repetitions(mut fingerprints: Vec<Fingerprint>) -> (FileSummary, Vec<(u32, u32)>) {
    fingerprints.sort_unstable();
    let mut summary = FileSummary::default();
    let mut conflicts = Vec::new();
    for rows in fingerprints.chunk_by(|left, right| left.identity == right.identity) {
        summary.payment_count += 1;
        // A row without references repeats a row with any, which is submitted so that they are stored.
        let has_references =
            |row: &&Fingerprint| row.references.is_some() && row.content == rows[0].content;
        let original = rows.iter().find(has_references).unwrap_or(&rows[0]);
        if original.index != rows[0].index {
            summary.first_indices.insert(original.index, rows[0].index);
        }
        for row in rows.iter().filter(|row| row.index != original.index) {
            let is_duplicate = row.content == original.content
                && (row.references.is_none() || row.references == original.references);
            match is_duplicate {
                true => summary.duplicate_indices.push(row.index),
                false => conflicts.push((row.line, original.line)),
            }
        }
    }
    summary.duplicate_indices.sort_unstable();
    conflicts.sort_unstable();
    (summary, conflicts)
}

/// Fails with the first [`MAX_ERROR_COUNT`] of `errors`, one a line, if there are any.
pub fn fail_on_errors(mut errors: Vec<String>) -> anyhow::Result<()> {
    if errors.is_empty() {
        return Ok(());
    }
    if errors.len() > MAX_ERROR_COUNT {
        errors.truncate(MAX_ERROR_COUNT);
        errors.push(format!("only the first {MAX_ERROR_COUNT} errors are shown"));
    }
    bail!(errors.join("\n"))
}

fn read_revision(file: &File) -> io::Result<(u64, SystemTime)> {
    let metadata = file.metadata()?;
    Ok((metadata.len(), metadata.modified()?))
}

fn buffer_pipe(pipe: impl Read) -> anyhow::Result<Content> {
    let mut bytes = Vec::new();
    pipe.take(MAX_PIPE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= MAX_PIPE_BYTES,
        "a pipe may hold {MAX_PIPE_BYTES} bytes; use a file"
    );
    Ok(Content::Memory(bytes.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_of_one_file_have_independent_offsets() {
        let temporary_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&temporary_file, "abcdef").unwrap();
        let file = PaymentFile::open(temporary_file.path(), PaymentOptions::default()).unwrap();
        let mut first = file.open_source().unwrap();
        first.read_exact(&mut [0; 2]).unwrap();
        let second = file.open_source().unwrap();
        assert_eq!([first, second].map(|it| io::read_to_string(it).unwrap()), ["cdef", "abcdef"]);
    }

    const HEADER: &str =
        "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date";

    async fn check_rows(rows: &[&str]) -> Result<FileSummary, String> {
        let text = format!("{HEADER}\n{}\n", rows.join("\n"));
        let file = PaymentFile::from_bytes("p.csv", text.as_bytes());
        file.check_rows(|_, _| Ok(())).await.map_err(|error| error.to_string())
    }

    #[tokio::test]
    async fn other_spelling_is_a_duplicate_and_other_member_is_distinct() {
        let summary = check_rows(&[
            "a,m01,m02,D1,C1,5.00,EUR,2027-01-08",
            "a,m02,m01,D1,C1,6.00,EUR,2027-01-08",
            "a,M01,M02,d1,c1,5,eur,2027-01-08",
            "A,m01,m02,D1,C1,7.00,EUR,2027-01-08",
        ]);
        let summary = summary.await.unwrap();
        assert_eq!((summary.payment_count, summary.duplicate_indices), (3, vec![2]));
    }

    #[tokio::test]
    async fn conflict_names_both_lines() {
        let rows = ["a,m01,m02,D1,C1,5.00,EUR,2027-01-08", "a,m01,m02,C1,D1,5.00,EUR,2027-01-08"];
        let error = check_rows(&rows).await.unwrap_err();
        assert!(
            error.starts_with("p.csv: line 3: payment_id") && error.ends_with("line 2"),
            "{error}"
        );
    }

    #[tokio::test]
    async fn transaction_with_another_uetr_is_no_duplicate() {
        let message = include_str!("../../curlew-formats/tests/fixtures/pacs008.xml");
        for (uetrs, expected) in [([1, 1], Some(2)), ([1, 2], None)] {
            let text =
                uetrs.map(|it| message.replace("</PmtId>", &format!("<UETR>{it}</UETR></PmtId>")));
            let file = PaymentFile::from_bytes("p.xml", text.concat().as_bytes());
            assert_eq!(
                file.check_rows(|_, _| Ok(())).await.ok().map(|it| it.payment_count),
                expected
            );
        }
    }

    #[tokio::test]
    async fn row_without_references_repeats_one_with_them() {
        for (references, expected) in
            [(["A", "", "A"], Some(1)), (["", "A", ""], Some(1)), (["", "A", "B"], None)]
        {
            let rows = references.map(|it| format!("a,m01,m02,D1,C1,5,EUR,2027-01-08,{it}\n"));
            let text = format!("{HEADER},message_references\n{}", rows.concat());
            let file = PaymentFile::from_bytes("p.csv", text.as_bytes());
            let summary = file.check_rows(|_, _| Ok(())).await;
            assert_eq!(summary.ok().map(|it| it.payment_count), expected, "{references:?}");
        }
    }

    #[tokio::test]
    async fn copy_with_references_is_the_one_submitted() {
        let row = "a,m01,m02,D1,C1,5,EUR,2027-01-08";
        let text = format!("{HEADER},message_references\n{row},\n{row},A\n{row},\n");
        let file = PaymentFile::from_bytes("p.csv", text.as_bytes());
        assert_eq!(file.check_rows(|_, _| Ok(())).await.unwrap().duplicate_indices, [0, 2]);
    }

    #[tokio::test]
    async fn error_list_is_bounded() {
        let error = check_rows(&["a,m01,m02,,C1,5.00,EUR,2027-01-08"; 3000]).await.unwrap_err();
        assert_eq!(error.lines().count(), MAX_ERROR_COUNT + 1, "{error}");
        assert!(error.starts_with("p.csv: line 2: debtor"), "{error}");
    }

    #[test]
    fn write_after_opening_is_detected() {
        let temporary = tempfile::NamedTempFile::new().unwrap();
        let file = PaymentFile::open(temporary.path(), PaymentOptions::default()).unwrap();
        assert!(file.ensure_unchanged().is_ok());
        std::fs::write(temporary.path(), HEADER).unwrap();
        assert!(file.ensure_unchanged().is_err());
    }
}
