//! How long data takes from one node to another: distance, bandwidth and packet loss.

use std::collections::{BTreeMap, VecDeque};

use curlew_messages::{Network, NodeId};
use rand::Rng;

/// The payload of a TCP segment in a packet of 1,500 bytes.
const SEGMENT_BYTES: usize = 1448;
/// The least cost of a lost last packet.
const MIN_PROBE_TIMEOUT_MS: u64 = 2;

/// The conditions of one direction of a link. The default adds no delay.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkConditions {
    /// The one-way delay.
    pub delay_ms: u64,
    /// The bandwidth, or `None` for no limit.
    pub megabits_per_second: Option<f64>,
    /// The probability, from 0 to 1, that a packet is lost.
    pub loss_ratio: f64,
}

impl LinkConditions {
    /// Draws how long TCP takes to repair the lost packets among `byte_count` bytes. Later packets reveal
    /// a loss, which then costs a round trip. A lost last packet costs a probe timeout of two.
    fn draw_repair_delay_ms(&self, byte_count: usize, random: &mut impl Rng) -> u64 {
        let earlier_count = byte_count.saturating_sub(1) / SEGMENT_BYTES;
        if self.loss_ratio == 0.0 {
            0
        } else if random.random_bool(self.loss_ratio) {
            (4 * self.delay_ms).max(MIN_PROBE_TIMEOUT_MS)
        } else if random.random_bool((1.0 - self.loss_ratio).powf(earlier_count as f64)) {
            0
        } else {
            2 * self.delay_ms
        }
    }
}

#[derive(Default)]
struct Path {
    conditions: LinkConditions,
    /// When the queued bytes will have been sent.
    idle_ms: f64,
}

/// The link that all paths of one sender share. Frames to auditors leave in one queue. Others get the fair
/// share of their own TCP connection, and delay that queue.
#[derive(Default)]
struct Uplink {
    megabits_per_second: f64,
    /// When the queued bytes will have been sent.
    idle_ms: f64,
    /// By recipient, when each queued frame will have been sent, and how long it occupies the link.
    queues: BTreeMap<NodeId, VecDeque<(f64, f64)>>,
}

impl Uplink {
    /// Queues `byte_count` bytes for `recipient` at `now_ms`, and returns when they will have been sent.
    fn send_bytes(&mut self, now_ms: f64, recipient: NodeId, byte_count: usize) -> f64 {
        self.remove_sent_frames(now_ms);
        let sending_ms = byte_count as f64 / (125.0 * self.megabits_per_second);
        self.idle_ms = self.idle_ms.max(now_ms) + sending_ms;
        let shared_ms = sending_ms * (self.queues.len() + 1) as f64;
        let queue = self.queues.entry(recipient).or_default();
        let end_ms = match recipient {
            NodeId::Auditor(_) => self.idle_ms,
            _ => self.idle_ms.min(queue.back().map_or(now_ms, |it| it.0) + shared_ms),
        };
        queue.push_back((end_ms, sending_ms));
        end_ms
    }

    fn discard_queue(&mut self, now_ms: f64, recipient: NodeId) {
        self.remove_sent_frames(now_ms);
        let frames = self.queues.remove(&recipient).into_iter().flatten();
        self.idle_ms -= frames.map(|(end_ms, it)| (end_ms - now_ms).clamp(0.0, it)).sum::<f64>();
    }

    fn remove_sent_frames(&mut self, now_ms: f64) {
        self.queues.retain(|_, queue| {
            while queue.pop_front_if(|&mut (end_ms, _)| end_ms <= now_ms).is_some() {}
            !queue.is_empty()
        });
    }
}

#[derive(Default)]
pub(crate) struct Paths {
    /// By sender and recipient, the paths that do not have the default conditions.
    paths: BTreeMap<(NodeId, NodeId), Path>,
    /// By sender, the uplinks that have a limit.
    uplinks: BTreeMap<NodeId, Uplink>,
}

impl Paths {
    /// Gives `conditions` to every path between two parties of `network`.
    pub fn new(network: &Network, conditions: LinkConditions) -> Self {
        let mut paths = Self::default();
        for sender in network.nodes().filter(|_| conditions != LinkConditions::default()) {
            for recipient in network.nodes().filter(|&it| !network.is_same_party(sender, it)) {
                paths.set_conditions((sender, recipient), conditions);
            }
        }
        paths
    }

    pub fn set_conditions(&mut self, pair: (NodeId, NodeId), conditions: LinkConditions) {
        self.paths.entry(to_key(pair)).or_default().conditions = conditions;
    }

    /// Limits what `sender` sends to other parties from now on. Queued bytes keep their times.
    pub fn limit_uplink(&mut self, sender: NodeId, megabits_per_second: f64) {
        self.uplinks.entry(sender.to_identity()).or_default().megabits_per_second =
            megabits_per_second;
    }

    /// Discards the bytes that the path has not sent at `now_ms`.
    pub fn discard_queue(&mut self, pair: (NodeId, NodeId), now_ms: u64) {
        let key @ (sender, recipient) = to_key(pair);
        self.paths.entry(key).and_modify(|path| path.idle_ms = 0.0);
        self.uplinks.entry(sender).and_modify(|it| it.discard_queue(now_ms as f64, recipient));
    }

    pub fn get_conditions(&self, pair: (NodeId, NodeId)) -> LinkConditions {
        self.paths.get(&to_key(pair)).map(|path| path.conditions).unwrap_or_default()
    }

    /// Queues `byte_count` bytes at `now_ms`, and returns how long they take to arrive.
    pub fn transmit_bytes(
        &mut self,
        pair: (NodeId, NodeId),
        now_ms: u64,
        byte_count: usize,
        random: &mut impl Rng,
    ) -> u64 {
        let key @ (sender, recipient) = to_key(pair);
        let uplink = self.uplinks.get_mut(&sender).filter(|_| sender != recipient);
        let start_ms =
            uplink.map_or(now_ms as f64, |it| it.send_bytes(now_ms as f64, recipient, byte_count));
        let Some(Path { conditions, idle_ms }) = self.paths.get_mut(&key) else {
            return start_ms.round() as u64 - now_ms;
        };
        let sending_ms =
            conditions.megabits_per_second.map_or(0.0, |rate| byte_count as f64 / (125.0 * rate));
        *idle_ms = idle_ms.max(start_ms) + sending_ms;
        let queueing_ms = idle_ms.round() as u64 - now_ms;
        queueing_ms + conditions.delay_ms + conditions.draw_repair_delay_ms(byte_count, random)
    }

    /// Returns how long one packet takes that finds no queue.
    pub fn draw_packet_delay_ms(&self, pair: (NodeId, NodeId), random: &mut impl Rng) -> u64 {
        let conditions = self.get_conditions(pair);
        conditions.delay_ms + conditions.draw_repair_delay_ms(1, random)
    }
}

/// The processes of one gateway share its paths.
fn to_key((sender, recipient): (NodeId, NodeId)) -> (NodeId, NodeId) {
    (sender.to_identity(), recipient.to_identity())
}

#[cfg(test)]
mod tests {
    use curlew_messages::genesis::{AuditorId, FirmId};
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Returns the delays of `frame_count` frames of `byte_count` bytes that are sent at once.
    fn list_delays(conditions: LinkConditions, frame_count: usize, byte_count: usize) -> Vec<u64> {
        let pair = (NodeId::Ledger(FirmId(0)), NodeId::Ledger(FirmId(1)));
        let (mut paths, mut random) = (Paths::default(), ChaCha8Rng::seed_from_u64(0));
        paths.set_conditions(pair, conditions);
        (0..frame_count).map(|_| paths.transmit_bytes(pair, 7, byte_count, &mut random)).collect()
    }

    #[test]
    fn frames_queue_for_the_bandwidth() {
        let conditions =
            LinkConditions { delay_ms: 15, megabits_per_second: Some(8.0), loss_ratio: 0.0 };
        assert_eq!(list_delays(conditions, 3, 10_000), [25, 35, 45]);
    }

    #[test]
    fn discarded_queue_never_lengthens_the_uplink_queue() {
        let [first, second] = [0, 1].map(|id| NodeId::Auditor(AuditorId(id)));
        let mut uplink = Uplink { megabits_per_second: 8.0, ..Uplink::default() };
        uplink.send_bytes(0.0, first, 1_000_000);
        uplink.send_bytes(0.0, second, 1000);
        uplink.discard_queue(0.0, first);
        uplink.send_bytes(0.0, second, 1000);
        uplink.discard_queue(500.0, second);
        assert!(uplink.idle_ms <= 2.0, "{} ms", uplink.idle_ms);
    }

    #[test]
    fn loss_delays_frames_in_proportion_to_their_packets() {
        let conditions =
            LinkConditions { delay_ms: 15, megabits_per_second: None, loss_ratio: 0.01 };
        for (packet_count, expected_range) in [(1, 70..130), (10, 850..1050)] {
            let delays = list_delays(conditions, 10_000, packet_count * SEGMENT_BYTES);
            assert!(delays.iter().all(|delay_ms| [15, 45, 75].contains(delay_ms)));
            let delayed_count = delays.iter().filter(|&&delay_ms| delay_ms > 15).count();
            assert!(expected_range.contains(&delayed_count), "{delayed_count} delayed frames");
        }
    }
}
