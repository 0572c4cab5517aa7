//! Stores the latest [`SealedCounter`] of each gateway process, at a ledger node or an auditor.
//!
//! A gateway authenticates its own counters, so the file needs no checksum. A receipt waits for the replies,
//! so each follows a sync.

use std::io;
use std::path::Path;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

use anyhow::Context;
use curlew_disk::{Disk, ReadableFile, SystemDisk, WritableFile};
use curlew_messages::NodeId;
use curlew_messages::message::{Message, SealedCounter};
use curlew_messages::shards::{MAX_REPLICA_COUNT, ReplicaId};
use curlew_rules::MemberId;
use curlew_transport::Endpoint;
use tracing::warn;

/// Further requests are dropped.
const MAX_QUEUED_REQUEST_COUNT: usize = 4096;
/// Gateways send their counters at the same times, so those that follow the first so closely share its sync.
const SYNC_DELAY: Duration = Duration::from_millis(20);
/// It divides a sector, so that a power loss tears no slot.
const SLOT_BYTES: usize = 64;

/// The sender and the fields of a [`Message::SwapAdviceCounter`].
pub(crate) type SwapRequest = (NodeId, u64, Option<SealedCounter>);

/// Starts the thread that answers requests from a file in `data_directory`.
pub(crate) fn start_counter_store(
    data_directory: &Path,
    endpoint: Endpoint<NodeId>,
) -> anyhow::Result<SyncSender<SwapRequest>> {
    let path = data_directory.join("advice-counters");
    let file = CounterFile::open(&SystemDisk, &path)
        .with_context(|| format!("cannot open {}", path.display()))?;
    let (sender, requests) = mpsc::sync_channel::<SwapRequest>(MAX_QUEUED_REQUEST_COUNT);
    std::thread::Builder::new().name("advice-counters".into()).spawn(move || {
        while let Ok(first) = requests.recv() {
            std::thread::sleep(SYNC_DELAY);
            let waiting = requests.try_iter().take(MAX_QUEUED_REQUEST_COUNT);
            match file.swap_counters([first].into_iter().chain(waiting)) {
                Ok(replies) => {
                    for (peer, reply) in replies {
                        let _ = endpoint.send(peer, reply.to_frame());
                    }
                }
                Err(error) => warn!(?path, %error, "cannot store an advice counter"),
            }
        }
    })?;
    Ok(sender)
}

/// A file with one slot for each gateway process.
struct CounterFile {
    reader: Box<dyn ReadableFile>,
    writer: Box<dyn WritableFile>,
}

impl CounterFile {
    fn open(disk: &dyn Disk, path: &Path) -> io::Result<Self> {
        let writer = disk.open_for_writing(path)?;
        disk.sync_directory(path.parent().expect("the file is in a directory"))?;
        Ok(Self { reader: disk.open_for_reading(path)?, writer })
    }

    /// Applies `requests` durably, and returns each reply with its recipient.
    fn swap_counters(
        &self,
        requests: impl Iterator<Item = SwapRequest>,
    ) -> io::Result<Vec<(NodeId, Message<'static>)>> {
        let (mut replies, mut has_written) = (Vec::new(), false);
        for (peer, request_id, counter) in requests {
            let Some(offset) = peer.as_replica().map(get_slot_offset) else { continue };
            let bytes = self.reader.read_range(offset, size_of::<SealedCounter>())?;
            let previous = SealedCounter(bytes.try_into().unwrap_or([0; _]));
            if let Some(SealedCounter(bytes)) = counter {
                self.writer.write_bytes(offset, &bytes)?;
                has_written = true;
            }
            replies.push((peer, Message::AdviceCounter { request_id, previous }));
        }
        if has_written {
            self.writer.sync_data()?;
        }
        Ok(replies)
    }
}

fn get_slot_offset((member, replica): (MemberId, ReplicaId)) -> u64 {
    ((usize::from(member.0) * MAX_REPLICA_COUNT + usize::from(replica.0)) * SLOT_BYTES) as u64
}

#[cfg(test)]
mod tests {
    use curlew_disk::SimulatedDisk;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn power_loss_leaves_the_acknowledged_counter_or_a_later_one() {
        for seed in 0..20 {
            let disk = SimulatedDisk::default();
            let open_file = || CounterFile::open(&disk, Path::new("/advice-counters")).unwrap();
            let create_requests = |byte: u8| {
                (0..).map(ReplicaId).take(MAX_REPLICA_COUNT).map(move |replica| {
                    (NodeId::from_replica(MemberId(1), replica), 0, Some(SealedCounter([byte; _])))
                })
            };
            let file = open_file();
            file.swap_counters(create_requests(1)).unwrap();
            disk.set_remaining_operations(Some(MAX_REPLICA_COUNT as u32 - 1));
            assert!(file.swap_counters(create_requests(2)).is_err());
            disk.lose_power(&mut StdRng::seed_from_u64(seed));
            disk.set_remaining_operations(None);
            for (peer, reply) in open_file().swap_counters(create_requests(3)).unwrap() {
                let Message::AdviceCounter { previous, .. } = reply else { unreachable!() };
                assert!([[1; 40], [2; 40]].contains(&previous.0), "seed {seed}, {peer:?}");
            }
        }
    }
}
