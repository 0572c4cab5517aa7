//! The latest [`SealedCounter`] of each gateway process, at a ledger node or an auditor.
//!
//! A gateway authenticates its own counters, so the file needs no checksum. A receipt waits for the replies,
//! so each follows a sync.

use std::io;
use std::path::Path;

use curlew_disk::{Disk, ReadableFile, WritableFile};
use curlew_messages::NodeId;
use curlew_messages::advice_counter::{
    CounterKey, CounterSwap, CounterWrite, CounterWriteResults, CounterWrites, SealedCounter,
};
use curlew_messages::message::Message;
use curlew_messages::shards::MAX_REPLICA_COUNT;
use curlew_rules::MAX_MEMBER_COUNT;

use crate::keys::{compute_receipt_mac, compute_write_mac, is_same_mac};

/// It divides a sector, so that a power loss tears no slot.
const SLOT_BYTES: usize = 64;
const MAX_FILE_BYTES: usize = MAX_MEMBER_COUNT * MAX_REPLICA_COUNT * SLOT_BYTES;

/// A request to a [`CounterFile`].
pub enum StoreRequest {
    /// From a gateway process.
    Swap(CounterSwap),
    /// From a collector, with the ledger node's stored height.
    Writes(CounterWrites, Option<u64>),
}

/// A file with one slot for each gateway process.
pub struct CounterFile {
    reader: Box<dyn ReadableFile>,
    writer: Box<dyn WritableFile>,
}

/// The content of the file during one group of requests.
struct Slots<'a> {
    bytes: Vec<u8>,
    writer: &'a dyn WritableFile,
    has_written: bool,
}

impl CounterFile {
    /// Opens or creates the file at `path`.
    pub fn open(disk: &dyn Disk, path: &Path) -> io::Result<Self> {
        let writer = disk.open_for_writing(path)?;
        disk.sync_directory(path.parent().expect("the file is in a directory"))?;
        Ok(Self { reader: disk.open_for_reading(path)?, writer })
    }

    /// Applies `requests` durably, and returns each reply with its recipient. `get_key` returns the
    /// key of a gateway process, if this is a ledger node.
    pub fn apply_requests(
        &self,
        requests: impl Iterator<Item = (NodeId, StoreRequest)>,
        get_key: impl Fn(NodeId) -> Option<CounterKey>,
    ) -> io::Result<Vec<(NodeId, Message<'static>)>> {
        let bytes = self.reader.read_range(0, MAX_FILE_BYTES)?;
        let mut slots = Slots { bytes, writer: &*self.writer, has_written: false };
        let mut replies = Vec::new();
        for (peer, request) in requests {
            let reply = match request {
                StoreRequest::Swap(CounterSwap { request_id, counter }) => {
                    let Some(offset) = get_slot_offset(peer) else { continue };
                    let previous = slots.get_counter(offset);
                    counter.map_or(Ok(()), |counter| slots.write_counter(offset, &counter))?;
                    Message::AdviceCounter { request_id, previous, key: get_key(peer) }
                }
                StoreRequest::Writes(CounterWrites { round, writes }, height) => {
                    let apply_write = |write: &CounterWrite| {
                        let Some(key) = get_key(write.process) else { return Ok(None) };
                        let is_written = slots.compare_and_swap(&key, write)?;
                        Ok(is_written.then(|| compute_receipt_mac(&key, &write.counter, height)))
                    };
                    let macs = writes.iter().map(apply_write).collect::<io::Result<_>>()?;
                    Message::CounterWriteResults(CounterWriteResults { round, height, macs })
                }
            };
            replies.push((peer, reply));
        }
        if slots.has_written {
            self.writer.sync_data()?;
        }
        Ok(replies)
    }
}

impl Slots<'_> {
    /// Returns zeros for a slot that was never written.
    fn get_counter(&self, offset: usize) -> SealedCounter {
        let bytes = self.bytes.get(offset..).and_then(<[u8]>::first_chunk);
        SealedCounter(bytes.copied().unwrap_or([0; _]))
    }

    fn write_counter(
        &mut self,
        offset: usize,
        SealedCounter(value): &SealedCounter,
    ) -> io::Result<()> {
        self.bytes.resize(self.bytes.len().max(offset + value.len()), 0);
        self.bytes[offset..][..value.len()].copy_from_slice(value);
        self.has_written = true;
        self.writer.write_bytes(offset as u64, value)
    }

    /// Applies `write` if its MAC covers the slot's present value, and returns whether it does.
    fn compare_and_swap(&mut self, key: &CounterKey, write: &CounterWrite) -> io::Result<bool> {
        let Some(offset) = get_slot_offset(write.process) else { return Ok(false) };
        let expected = compute_write_mac(key, &self.get_counter(offset), &write.counter);
        if !is_same_mac(expected, write.mac) {
            return Ok(false);
        }
        self.write_counter(offset, &write.counter).map(|()| true)
    }
}

/// Returns `None` unless `process` is the identifier that the links give a gateway process.
fn get_slot_offset(process: NodeId) -> Option<usize> {
    let (member, replica) = process.as_replica()?;
    let index = usize::from(replica.0);
    let is_valid = index < MAX_REPLICA_COUNT && NodeId::from_replica(member, replica) == process;
    is_valid.then(|| (usize::from(member.0) * MAX_REPLICA_COUNT + index) * SLOT_BYTES)
}

#[cfg(test)]
mod tests {
    use curlew_disk::SimulatedDisk;
    use curlew_messages::advice_counter::CounterMac;
    use curlew_messages::shards::ReplicaId;
    use curlew_rules::MemberId;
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
                    let swap =
                        CounterSwap { request_id: 0, counter: Some(SealedCounter([byte; _])) };
                    (NodeId::from_replica(MemberId(1), replica), StoreRequest::Swap(swap))
                })
            };
            let file = open_file();
            file.apply_requests(create_requests(1), |_| None).unwrap();
            disk.set_remaining_operations(Some(MAX_REPLICA_COUNT as u32 - 1));
            assert!(file.apply_requests(create_requests(2), |_| None).is_err());
            disk.lose_power(&mut StdRng::seed_from_u64(seed));
            disk.set_remaining_operations(None);
            for (peer, reply) in open_file().apply_requests(create_requests(3), |_| None).unwrap() {
                let Message::AdviceCounter { previous, .. } = reply else { unreachable!() };
                assert!([[1; 40], [2; 40]].contains(&previous.0), "seed {seed}, {peer:?}");
            }
        }
    }

    #[test]
    fn forged_writes_and_those_of_no_process_cause_no_disk_write() {
        let disk = SimulatedDisk::default();
        let file = CounterFile::open(&disk, Path::new("/advice-counters")).unwrap();
        let (key, counter) = (CounterKey([1; _]), SealedCounter([2; _]));
        let mac = compute_write_mac(&key, &SealedCounter([0; _]), &counter);
        let writes = vec![
            CounterWrite {
                process: NodeId::Gateway(MemberId(0)),
                counter,
                mac: CounterMac::default(),
            },
            CounterWrite { process: NodeId::Replica(MemberId(0), ReplicaId(0)), counter, mac },
            CounterWrite { process: NodeId::Replica(MemberId(0), ReplicaId(16)), counter, mac },
        ];
        disk.set_remaining_operations(Some(0));
        let request = StoreRequest::Writes(CounterWrites { round: 0, writes }, None);
        let requests = [(NodeId::Auditor(curlew_messages::AuditorId(0)), request)].into_iter();
        let replies = file.apply_requests(requests, |_| Some(key)).unwrap();
        let [(_, Message::CounterWriteResults(results))] = &replies[..] else { unreachable!() };
        assert!(results.macs.iter().all(Option::is_none));
    }
}
