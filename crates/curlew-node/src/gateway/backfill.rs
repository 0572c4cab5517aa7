//! Completes the index, down to the floor, after the gateway has started from a segment.
//!
//! An advice needs its finality and its latest re-audit verdicts, and a compact one its batch's commitment root and verdict. A
//! request for those would name its receiver, so the gateway downloads all, whether or not an advice arrives.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_api::Finality;
use curlew_http::BackendError;
use curlew_indexer::backfill::{complete_range, copy_reaudit_recordings};
use curlew_indexer::index::Index;
use curlew_messages::ProtocolVersion;
use curlew_segments::History;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing::warn;

use super::advices::ADVICE_TIMEOUT;
use super::backend::{Backend, create_unavailable_error};
use crate::process::wait_for_tick;

/// The number of positions in one step.
const STEP_LENGTH: u64 = 1 << 15;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The position from which the download is complete, after its first step.
#[derive(Default)]
pub(super) struct Backfill(watch::Sender<Option<u64>>);

/// Waits for the download of the unexpired `positions`. Returns the position from which the index has
/// every batch with its commitment root.
pub(super) async fn wait_for_batches(
    backend: &Backend,
    positions: &[u64],
) -> Result<u64, BackendError> {
    let coverage = backend.read_index(Index::get_coverage).await?;
    let (floor, end) = (coverage.get_floor().position, coverage.get_first_position());
    let get_first_position = |progress: &Option<u64>| progress.unwrap_or(end).max(floor);
    let required = positions.iter().copied().filter(|&it| it >= floor).min().unwrap_or(u64::MAX);
    let mut progress = backend.backfill.0.subscribe();
    match timeout(ADVICE_TIMEOUT, progress.wait_for(|it| get_first_position(it) <= required)).await
    {
        Ok(Ok(progress)) => Ok(get_first_position(&progress)),
        _ => Err(create_unavailable_error(
            "the gateway is still downloading the batches that a compact advice needs",
        )),
    }
}

/// Downloads what the index lacks, once no further import can start.
pub(super) async fn run_backfill(mut backend: Backend) -> Option<()> {
    backend.driver.has_complete_index.wait_for(|&is_complete| is_complete).await.ok()?;
    // The recordings reach back to the genesis, and an error in an old segment must not delay recent batches.
    tokio::join!(
        retry_download(|| download_recordings(&backend)),
        retry_download(|| download_batches(&backend)),
        retry_download(|| copy_voided_positions(&backend)),
    );
    Some(())
}

async fn retry_download<Download>(download: impl Fn() -> Download)
where
    Download: Future<Output = Result<(), BackendError>>,
{
    while let Err(error) = download().await {
        warn!(%error, "cannot download the history before the gateway's start");
        sleep(RETRY_DELAY).await;
    }
}

async fn wait_for_buffer(backend: &Backend) {
    while backend.index.is_buffer_full() {
        sleep(RETRY_DELAY).await;
    }
}

async fn download_recordings(backend: &Backend) -> Result<(), BackendError> {
    loop {
        wait_for_buffer(backend).await;
        let local = backend.index.clone();
        let copy = move |_: &Index, history: Option<&History>| {
            history.map_or(Ok(false), |it| copy_reaudit_recordings(&local, it.source.clone()))
        };
        if !backend.read_history(copy).await? {
            return Ok(());
        }
    }
}

/// Runs until an error, since the floor keeps rising.
async fn copy_voided_positions(backend: &Backend) -> Result<(), BackendError> {
    loop {
        wait_for_buffer(backend).await;
        let (local, first_position) = (backend.index.clone(), get_first_voidable_position(backend));
        let copy = move |history: &Index, _: Option<&History>| {
            local.copy_voided_positions(history, first_position)
        };
        if !backend.read_history(copy).await? {
            wait_for_tick(RETRY_DELAY).await;
        }
    }
}

fn get_first_voidable_position(backend: &Backend) -> u64 {
    backend.driver.get_network().get_first_position(ProtocolVersion::V4).unwrap_or(u64::MAX)
}

/// Returns the finality of each of `positions` that the gateway knows. They are payments with verdicts.
pub(super) async fn read_finalities(
    backend: &Backend,
    positions: Vec<u64>,
) -> Result<BTreeMap<u64, Finality>, BackendError> {
    let first_position = get_first_voidable_position(backend);
    let read = move |index: &Index| {
        let mut finalities = BTreeMap::new();
        for position in positions {
            finalities
                .extend(index.get_finality(position, first_position)?.map(|it| (position, it)));
        }
        Ok(finalities)
    };
    backend.read_index(read).await
}

/// Like [`read_finalities`], and waits for the download of all `positions`, which are below the floor.
pub(super) async fn wait_for_finalities(
    backend: &Backend,
    positions: Vec<u64>,
) -> Result<BTreeMap<u64, Finality>, BackendError> {
    let (mut finalities, deadline) = (BTreeMap::new(), Instant::now() + ADVICE_TIMEOUT);
    let mut missing = positions;
    while !missing.is_empty() {
        finalities.extend(read_finalities(backend, missing.clone()).await?);
        missing.retain(|position| !finalities.contains_key(position));
        if !missing.is_empty() && timeout_at(deadline, sleep(POLL_INTERVAL)).await.is_err() {
            return Err(create_unavailable_error(
                "the gateway is still downloading the voids of earlier payments",
            ));
        }
    }
    Ok(finalities)
}

/// Starts with the newest ones.
async fn download_batches(backend: &Backend) -> Result<(), BackendError> {
    loop {
        let coverage = backend.read_index(Index::get_coverage).await?;
        let end = backend.backfill.0.borrow().unwrap_or(coverage.get_first_position());
        let start = end.saturating_sub(STEP_LENGTH).max(coverage.get_floor().position);
        if start >= end {
            return Ok(());
        }
        wait_for_buffer(backend).await;
        let complete = move |index: &Index, history: Option<&History>| {
            history.map_or(Ok(()), |history| complete_range(index, history, start.max(1)..end))
        };
        let local = backend.index.clone();
        backend.read_history(move |_, history| complete(&local, history)).await?;
        backend.backfill.0.send_replace(Some(start));
    }
}
