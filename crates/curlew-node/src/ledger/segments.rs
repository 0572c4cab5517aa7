//! The files of a ledger node's segments, the thread of its archiver, and the backfill from its peers.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_archiver::{
    Archiver, BlockSource, MAX_FILE_BYTES, SegmentFiles, SegmentStore, SubjectIndex,
};
use curlew_consensus::Handle;
use curlew_crypto::{Digest, Keystore, Secret};
use curlew_disk::{Disk, LabeledDisk, ignore_missing, write_durably};
use curlew_ledger::server::{Archive, Host};
use curlew_messages::block::SignedResult;
use curlew_messages::{FirmId, Network, codec};
use futures::future::join_all;

use super::host::ProcessHost;
use crate::process::{Clock, ThreadPriority, lower_thread_priority, wait_for_tick};

const FILES_PER_DIRECTORY: u64 = 10_000;
/// How often the archiver looks for work, and the backfill repeats a failed download.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often the backfill and the pruning look for work.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The most files that are downloaded together, each from another peer.
const MAX_DOWNLOAD_COUNT: usize = 6;
/// A slower chunk shows a full link, in whose queues the blocks would wait behind further downloads.
const MAX_CHUNK_LATENCY: Duration = Duration::from_secs(1);
/// A reconnection loses a request, which must not discard the chunks before it. Peers compress files differently.
const MAX_CHUNK_ATTEMPT_COUNT: usize = 3;
/// The bytes of a file in one response.
const CHUNK_BYTES: usize = 1 << 20;

/// The blocks of one file of the subject index.
const SUBJECT_SPAN_LENGTH: u64 = 1024;

/// Segment `n` is the file `<n / 10000>/<n>`.
struct SegmentDirectory(PathBuf);

impl SegmentDirectory {
    fn get_path(&self, index: u64) -> PathBuf {
        self.0.join((index / FILES_PER_DIRECTORY).to_string()).join(index.to_string())
    }
}

impl SegmentFiles for SegmentDirectory {
    fn list_files(&self) -> io::Result<Vec<u64>> {
        LabeledDisk.create_directory(&self.0)?;
        let mut indices = Vec::new();
        for entry in walkdir::WalkDir::new(&self.0).min_depth(2).max_depth(2) {
            indices.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
        }
        Ok(indices)
    }

    fn read_range(&self, index: u64, offset: usize, max_length: usize) -> io::Result<Bytes> {
        let file = LabeledDisk.open_for_reading(&self.get_path(index));
        let bytes =
            ignore_missing(file.and_then(|file| file.read_range(offset as u64, max_length)))?;
        Ok(bytes.unwrap_or_default().into())
    }

    fn write_file(&self, index: u64, content: Bytes) -> io::Result<()> {
        write_durably(&self.get_path(index), &content)
    }

    fn remove_file(&self, index: u64) -> io::Result<()> {
        ignore_missing(LabeledDisk.remove_file(&self.get_path(index))).map(drop)
    }
}

/// Opens the segments and the subject index under the node's `data_directory`.
pub(super) fn open_segments(data_directory: &Path) -> io::Result<Arc<SegmentStore>> {
    let [segments, subjects] =
        ["segments", "subjects"].map(|name| Arc::new(SegmentDirectory(data_directory.join(name))));
    let subjects =
        SubjectIndex::open(subjects, SUBJECT_SPAN_LENGTH, Digest(*Secret::generate().expose()))?;
    Ok(SegmentStore::with_subjects(segments, Some(subjects)))
}

/// The archiver's access to the node. It does not need the runtime, which may stop first.
struct BlockingSource(Arc<ProcessHost>);

impl BlockSource for BlockingSource {
    fn get_height(&self) -> u64 {
        self.0.get_height()
    }

    fn get_network(&self) -> Arc<Network> {
        self.0.get_network()
    }

    fn read_signed_result(&self, height: u64) -> Option<SignedResult> {
        let certified = self.0.consensus.read_result(height)?;
        Some(SignedResult { result: certified.result, signature: certified.signature })
    }

    fn read_entries(&self, height: u64) -> Option<Vec<Bytes>> {
        Some(self.0.consensus.read_block(height)?.entries)
    }

    fn read_policy(&self, version: u64) -> Option<Bytes> {
        self.0.read_policy(version)
    }
}

/// Runs the archiver of `firm` until the process ends, at the lowest priority.
pub(super) fn start_archiver(
    firm: FirmId,
    keystore: Arc<dyn Keystore>,
    host: Arc<ProcessHost>,
) -> io::Result<()> {
    let run = move || {
        lower_thread_priority(ThreadPriority::Lowest);
        let (clock, source) = (Clock::start(), BlockingSource(host.clone()));
        let mut archiver = Archiver::new(firm, host.segments.clone());
        loop {
            let has_work = archiver.advance(clock.now_ms(), &source);
            for body in archiver.poll_entries(clock.now_ms()) {
                let entry = body.sign(&host.get_network(), &*keystore);
                let _ = host.consensus.submit(codec::encode(&entry).into());
            }
            archiver
                .poll_frames()
                .into_iter()
                .for_each(|(peer, frame)| host.send_frame(peer, frame));
            if !has_work {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    };
    std::thread::Builder::new().name("archiver".into()).spawn(run).map(drop)
}

/// Deletes the blocks that the node's segments replace, without end.
pub(super) async fn run_pruning(host: Arc<ProcessHost>) {
    let mut pruned_height = 0;
    loop {
        if let Some(height) = host.segments.get_prunable_height().filter(|&it| it > pruned_height) {
            host.consensus.prune(height).await;
            pruned_height = height;
        }
        wait_for_tick(2 * CHECK_INTERVAL).await;
    }
}

/// Answers a request of a peer's [`run_backfill`].
pub(super) fn serve_peer(segments: &SegmentStore, request: &[u8]) -> Bytes {
    let read_chunk =
        |(index, offset): (u64, u32)| segments.read_file_range(index, offset as usize, CHUNK_BYTES);
    codec::decode(request).map(read_chunk).unwrap_or_default()
}

/// Downloads the missing segments, newest first. It returns only if a file cannot be written.
pub(super) async fn run_backfill(host: Arc<ProcessHost>) -> io::Result<std::convert::Infallible> {
    // Each download keeps its peer until that fails or is slow.
    let mut peer_indices: [usize; MAX_DOWNLOAD_COUNT] = std::array::from_fn(|index| index);
    let mut download_count = 1;
    loop {
        let indices = host.segments.list_missing_segments(download_count);
        if indices.is_empty() {
            wait_for_tick(CHECK_INTERVAL).await;
            continue;
        }
        let download = |(index, peer_index)| download_file(&host.consensus, peer_index, index);
        let downloads = join_all(indices.into_iter().zip(peer_indices).map(download)).await;
        let (files, latencies): (_, Vec<_>) = downloads.into_iter().unzip();
        // One slow peer is no full link.
        download_count = match latencies.iter().any(|&it| it <= MAX_CHUNK_LATENCY) {
            true => (2 * download_count).min(MAX_DOWNLOAD_COUNT),
            false => 1,
        };
        let outcomes = insert_files(&host, files).await?;
        // The later files may have failed only because this one authenticates their headers.
        if let Some(first_failure) = outcomes.iter().position(|is_stored| !is_stored) {
            peer_indices[first_failure] += 1;
        }
        for (peer_index, latency) in peer_indices.iter_mut().zip(latencies) {
            *peer_index += usize::from(latency > MAX_CHUNK_LATENCY);
        }
        if !outcomes.contains(&true) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns `index` with what the peer sends of that segment's file, and the latency of the slowest chunk.
async fn download_file(
    consensus: &Handle,
    peer_index: usize,
    index: u64,
) -> ((u64, Bytes), Duration) {
    let (mut content, mut latency, mut failure_count) = (Vec::new(), Duration::ZERO, 0);
    while content.len() < MAX_FILE_BYTES && failure_count < MAX_CHUNK_ATTEMPT_COUNT {
        let (request, start_time) = (codec::encode(&(index, content.len() as u32)), Instant::now());
        let chunk = consensus.request_peer(peer_index, request.into()).await;
        latency = latency.max(start_time.elapsed());
        content.extend_from_slice(chunk.as_deref().unwrap_or_default());
        match chunk {
            Some(chunk) if chunk.len() == CHUNK_BYTES => {}
            None if !content.is_empty() => failure_count += 1,
            _ => break,
        }
    }
    ((index, content.into()), latency)
}

/// Verifies and stores `files` in parallel, and returns whether each was valid.
async fn insert_files(host: &ProcessHost, files: Vec<(u64, Bytes)>) -> io::Result<Vec<bool>> {
    let segments = host.segments.clone();
    let downloads = tokio::task::spawn_blocking(move || segments.check_headers(files)).await?;
    let insertions = downloads.into_iter().map(|download| {
        let (segments, network) = (host.segments.clone(), host.get_network());
        tokio::task::spawn_blocking(move || {
            download.map_or(Ok(false), |download| segments.insert_download(download, &network))
        })
    });
    join_all(insertions).await.into_iter().map(|result| result?).collect()
}
