//! Stores the latest [`SealedCounter`] of each gateway process, at a ledger node or an auditor.
//!
//! A gateway authenticates its own counters, so the file needs no checksum. It is not synced: a counter
//! that a power loss reverts causes no error, and the gateway replaces it several times a second.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{self, SyncSender};

use anyhow::Context;
use curlew_messages::NodeId;
use curlew_messages::message::{Message, SealedCounter};
use curlew_messages::shards::{MAX_REPLICA_COUNT, ReplicaId};
use curlew_rules::MemberId;
use curlew_transport::Endpoint;
use tracing::warn;

/// Further requests are dropped.
const MAX_QUEUED_REQUEST_COUNT: usize = 4096;

/// The sender and the fields of a [`Message::SwapAdviceCounter`].
pub(crate) type SwapRequest = (NodeId, u64, Option<SealedCounter>);

/// Starts the thread that answers requests from a file in `data_directory`.
pub(crate) fn start_counter_store(
    data_directory: &Path,
    endpoint: Endpoint<NodeId>,
) -> anyhow::Result<SyncSender<SwapRequest>> {
    let path = data_directory.join("advice-counters");
    let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
    let file = file.with_context(|| format!("cannot open {}", path.display()))?;
    let (sender, requests) = mpsc::sync_channel::<SwapRequest>(MAX_QUEUED_REQUEST_COUNT);
    std::thread::Builder::new().name("advice-counters".into()).spawn(move || {
        for (peer, request_id, counter) in requests {
            match peer.as_replica().map(|process| swap_counter(&file, process, counter)) {
                Some(Ok(previous)) => {
                    let reply = Message::AdviceCounter { request_id, previous };
                    let _ = endpoint.send(peer, reply.to_frame());
                }
                Some(Err(error)) => warn!(?path, %error, "cannot store an advice counter"),
                None => {}
            }
        }
    })?;
    Ok(sender)
}

fn swap_counter(
    file: &File,
    (member, replica): (MemberId, ReplicaId),
    counter: Option<SealedCounter>,
) -> io::Result<SealedCounter> {
    let index = usize::from(member.0) * MAX_REPLICA_COUNT + usize::from(replica.0);
    let (offset, mut previous) = ((index * size_of::<SealedCounter>()) as u64, [0; _]);
    file.read_at(&mut previous, offset)?;
    counter.map_or(Ok(()), |SealedCounter(bytes)| file.write_all_at(&bytes, offset))?;
    Ok(SealedCounter(previous))
}
