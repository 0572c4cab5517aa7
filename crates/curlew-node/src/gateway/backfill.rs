//! Completes the index, down to the floor, after the gateway has started from a segment.
//!
//! A compact advice needs its batch's commitment root and verdict, and a request for those would name its
//! receiver. The gateway therefore downloads all of them, newest first, whether or not an advice arrives.

use std::time::Duration;

use curlew_http::BackendError;
use curlew_indexer::backfill::complete_range;
use curlew_indexer::index::Index;
use curlew_segments::History;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::advices::ADVICE_TIMEOUT;
use super::backend::{Backend, create_unavailable_error};

/// The number of positions in one step.
const STEP_LENGTH: u64 = 1 << 15;
const RETRY_DELAY: Duration = Duration::from_secs(1);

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

/// Downloads the batches that the index lacks, once no further import can start.
pub(super) async fn run_backfill(mut backend: Backend) -> Option<()> {
    backend.driver.has_complete_index.wait_for(|&is_complete| is_complete).await.ok()?;
    while let Err(error) = download_batches(&backend).await {
        warn!(%error, "cannot download the batches before the gateway's start");
        sleep(RETRY_DELAY).await;
    }
    Some(())
}

async fn download_batches(backend: &Backend) -> Result<(), BackendError> {
    loop {
        let coverage = backend.read_index(Index::get_coverage).await?;
        let end = backend.backfill.0.borrow().unwrap_or(coverage.get_first_position());
        let start = end.saturating_sub(STEP_LENGTH).max(coverage.get_floor().position);
        if start >= end {
            return Ok(());
        }
        while backend.index.is_buffer_full() {
            sleep(RETRY_DELAY).await;
        }
        let complete = move |index: &Index, history: Option<&History>| {
            history.map_or(Ok(()), |history| complete_range(index, history, start.max(1)..end))
        };
        let local = backend.index.clone();
        backend.read_history(move |_, history| complete(&local, history)).await?;
        backend.backfill.0.send_replace(Some(start));
    }
}
