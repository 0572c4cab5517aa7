//! The thread that answers requests for advice counters, at a ledger node or an auditor.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

use anyhow::Context;
use curlew_counters::{CounterFile, KeyIssuer, StoreRequest};
use curlew_disk::{Disk, LabeledDisk, SystemDisk, ignore_missing};
use curlew_messages::{Network, NodeId};
use curlew_transport::Endpoint;
use tokio::sync::watch;
use tracing::warn;

/// Further requests are dropped.
const MAX_QUEUED_REQUEST_COUNT: usize = 4096;
/// Gateways send their counters at the same times, so those that follow the first so closely share its sync.
const SYNC_DELAY: Duration = Duration::from_millis(20);

const FILE_NAME: &str = "advice-counters";

/// Takes each request with its sender.
pub(crate) type CounterStore = SyncSender<(NodeId, StoreRequest)>;

/// Erases the counters of a disk that may be old, since a gateway would take them for its latest ones.
pub(crate) fn erase_counters(data_directory: &Path) -> std::io::Result<()> {
    ignore_missing(LabeledDisk.remove_file(&data_directory.join(FILE_NAME))).map(drop)
}

/// Starts the thread, with a file in `data_directory`. Only a ledger node has `keys`.
pub(crate) fn start_counter_store(
    data_directory: &Path,
    endpoint: Endpoint<NodeId>,
    keys: Option<(KeyIssuer, watch::Receiver<Arc<Network>>)>,
) -> anyhow::Result<CounterStore> {
    let path = data_directory.join(FILE_NAME);
    let file = CounterFile::open(&SystemDisk, &path)
        .with_context(|| format!("cannot open {}", path.display()))?;
    let get_key = move |process: NodeId| {
        let (issuer, network) = keys.as_ref()?;
        Some(issuer.derive_key(process, network.borrow().get_public_key(process)?))
    };
    let (sender, requests) = mpsc::sync_channel(MAX_QUEUED_REQUEST_COUNT);
    std::thread::Builder::new().name("advice-counters".into()).spawn(move || {
        while let Ok(first) = requests.recv() {
            // A collector has waited already.
            if let (_, StoreRequest::Swap(_)) = first {
                std::thread::sleep(SYNC_DELAY);
            }
            let waiting = requests.try_iter().take(MAX_QUEUED_REQUEST_COUNT);
            match file.apply_requests([first].into_iter().chain(waiting), &get_key) {
                Ok(replies) => {
                    endpoint.send_all(replies.iter().map(|(peer, it)| (*peer, it.to_frame())))
                }
                Err(error) => warn!(?path, %error, "cannot store an advice counter"),
            }
        }
    })?;
    Ok(sender)
}
