//! Two routers without a connection, and relays that are honest, faulty or hostile.

use std::collections::VecDeque;

use bytes::Bytes;
use curlew_messages::maintenance::JobId;
use curlew_messages::message::{JobFragment, Message};
use curlew_messages::relay::{Envelope, Packet, TunnelEvent};
use curlew_messages::roster::RosterChange;
use curlew_messages::{AuditorId, FirmId, NodeId, codec};
use curlew_relay::{Router, forward_frame};
use curlew_sim::{Config, Fixture};

const ENDS: [AuditorId; 2] = [AuditorId(0), AuditorId(1)];
const RECIPIENT: NodeId = NodeId::Auditor(ENDS[1]);
const RELAYS: [NodeId; 2] = [NodeId::Auditor(AuditorId(2)), NodeId::Ledger(FirmId(0))];

/// Returns what a relay sends in place of a frame.
type Attack = fn(Bytes) -> Vec<Bytes>;

struct RouterPair {
    fixture: Fixture,
    routers: [Router; 2],
    now_ms: u64,
    /// The behaviour of the first relay toward the recipient.
    attack: Attack,
    /// The arrival time, the recipient's index, the relay and the frame.
    in_transit: VecDeque<(u64, usize, NodeId, Bytes)>,
    relayed: Vec<Bytes>,
    received: Vec<Bytes>,
}

impl RouterPair {
    /// Starts the routers of [`ENDS`] with the keys of `key_holders`.
    fn start(key_holders: [AuditorId; 2]) -> Self {
        let fixture = Fixture::new(&Config::new(0, 8));
        let routers = [0, 1].map(|index| {
            let keystore = fixture.get_keystore(NodeId::Auditor(key_holders[index]));
            let mut router =
                Router::new(fixture.network.clone(), NodeId::Auditor(ENDS[index]), keystore);
            RELAYS.into_iter().for_each(|relay| router.handle_connection(0, relay, true));
            router
        });
        let (in_transit, relayed, received) = Default::default();
        let attack: Attack = |frame| vec![frame];
        let mut pair = Self { fixture, routers, now_ms: 0, attack, in_transit, relayed, received };
        pair.run_for(1000);
        pair
    }

    fn send_frames(&mut self, frames: &[Bytes]) {
        frames
            .iter()
            .for_each(|frame| self.routers[0].send_frame(self.now_ms, RECIPIENT, frame.clone()));
    }

    fn run_for(&mut self, duration_ms: u64) {
        self.run_with_connection(duration_ms, false);
    }

    /// A relayed frame takes 20 ms. A direct one arrives at once if the routers `are_connected`.
    fn run_with_connection(&mut self, duration_ms: u64, are_connected: bool) {
        for _ in 0..duration_ms / 10 {
            self.now_ms += 10;
            while let Some((_, index, relay, frame)) =
                self.in_transit.pop_front_if(|it| it.0 <= self.now_ms)
            {
                self.routers[index].handle_frame(self.now_ms, relay, &frame);
            }
            for index in [1, 0] {
                for event in self.routers[index].poll_events() {
                    if let TunnelEvent::Frame(sender, frame) = event {
                        assert_eq!((index, sender), (1, NodeId::Auditor(ENDS[0])));
                        self.received.push(frame);
                    }
                }
                for (next_hop, frame) in self.routers[index].poll_frames(self.now_ms) {
                    let Some((_, frame)) = forward_frame(NodeId::Auditor(ENDS[index]), &frame)
                    else {
                        self.received.extend(are_connected.then_some(frame));
                        continue;
                    };
                    self.relayed.push(frame.clone());
                    let is_attacked = (index, next_hop) == (0, RELAYS[0]);
                    for frame in if is_attacked { (self.attack)(frame) } else { vec![frame] } {
                        self.in_transit.push_back((self.now_ms + 20, 1 - index, next_hop, frame));
                    }
                }
            }
        }
    }
}

fn create_frames(count: u8, length: usize) -> Vec<Bytes> {
    (0..count).map(|index| vec![index; length].into()).collect()
}

#[test]
fn frames_arrive_in_order_and_the_relay_sees_only_ciphertext() {
    let mut pair = RouterPair::start(ENDS);
    let frames = [0, 16, 32 << 10, 1_000_000].map(|length| create_frames(2, length)).concat();
    pair.send_frames(&frames);
    pair.run_for(30_000);
    assert!(pair.received == frames);
    let is_plaintext = |window: &[u8]| window.iter().all(|&byte| byte == window[0]);
    assert!(!pair.relayed.iter().any(|frame| frame.windows(16).any(is_plaintext)));
}

#[test]
fn recorded_packets_give_a_restarted_recipient_no_frame() {
    let mut pair = RouterPair::start(ENDS);
    pair.send_frames(&create_frames(2, 100));
    pair.run_for(100);
    assert_eq!(pair.received.len(), 2);
    let keystore = pair.fixture.get_keystore(RECIPIENT);
    let mut router = Router::new(pair.fixture.network.clone(), NodeId::Auditor(ENDS[1]), keystore);
    router.handle_connection(0, RELAYS[0], true);
    assert!(pair.relayed.iter().all(|frame| router.handle_frame(0, RELAYS[0], frame)));
    assert_eq!(router.poll_events(), []);
}

#[test]
fn auditor_with_another_key_can_be_neither_end() {
    for key_holders in [[2, 1], [0, 2]] {
        let mut pair = RouterPair::start(key_holders.map(AuditorId));
        for _ in 0..200 {
            pair.send_frames(&create_frames(1, 100));
            pair.run_for(10);
        }
        assert!(pair.received.is_empty(), "key_holders is {key_holders:?}");
    }
}

#[test]
fn hostile_relay_changes_no_frame_and_is_replaced() {
    let attacks: [Attack; 4] = [
        |_| Vec::new(),
        |frame| Vec::from_iter((frame.len() < 100).then_some(frame)),
        |frame| vec![frame; 2],
        |frame| {
            let (last_byte, prefix) = frame.split_last().unwrap();
            vec![[prefix, &[last_byte ^ 1]].concat().into()]
        },
    ];
    for (index, attack) in attacks.into_iter().enumerate() {
        let (mut pair, frames) = (RouterPair::start(ENDS), create_frames(3, 100));
        pair.attack = attack;
        pair.send_frames(&frames);
        pair.run_for(8000);
        let prefix = std::mem::take(&mut pair.received);
        assert!(prefix.len() < 2 && frames.starts_with(&prefix), "attack {index}");
        pair.send_frames(&frames);
        pair.run_for(100);
        assert_eq!(pair.received, frames, "attack {index}");
    }
}

#[test]
fn other_relay_cannot_close_a_tunnel() {
    let mut pair = RouterPair::start(ENDS);
    for (index, id) in [0, 1].into_iter().flat_map(|index| (0..3).map(move |id| (index, id))) {
        let bytes = &[0; 64];
        let packets = [Packet::Open, Packet::Data, Packet::Reply].map(|it| it(id, bytes));
        for packet in packets.into_iter().chain([Packet::Reset(id), Packet::ProbeReply]) {
            let envelope =
                Envelope { is_forwarded: true, peer: NodeId::Auditor(ENDS[1 - index]), packet };
            let frame = Message::Relay(envelope).to_frame();
            assert!(pair.routers[index].handle_frame(pair.now_ms, RELAYS[1], &frame));
        }
    }
    pair.send_frames(&create_frames(3, 100));
    pair.run_for(100);
    assert_eq!(pair.received, create_frames(3, 100));
}

#[test]
fn returning_connection_loses_and_reorders_no_frame() {
    let (mut pair, frames) = (RouterPair::start(ENDS), create_frames(40, 200_000));
    pair.send_frames(&frames[..10]);
    pair.run_for(10);
    pair.routers[0].handle_connection(pair.now_ms, RECIPIENT, true);
    for frames in frames[10..].chunks(1) {
        pair.send_frames(frames);
        pair.run_with_connection(10, true);
    }
    assert!(pair.received == frames);
    assert_eq!(pair.routers[0].count_relayed_peers(), 0);
}

#[test]
fn queue_and_unacknowledged_bytes_are_bounded() {
    let mut pair = RouterPair::start(ENDS);
    pair.send_frames(&vec![Bytes::from(vec![0; 1 << 20]); 100]);
    pair.run_for(10);
    assert!(pair.in_transit.iter().map(|it| it.3.len()).sum::<usize>() < 600 << 10);
    pair.run_for(10_000);
    assert_eq!(pair.received.len(), 64);
}

#[test]
fn retired_auditor_has_no_tunnel() {
    for index in [0, 1] {
        let (mut pair, peer) = (RouterPair::start(ENDS), ENDS[1 - index]);
        let changes = [RosterChange::DrainAuditor(peer), RosterChange::RetireAuditor(peer)];
        let network = pair.fixture.network.apply_changes(&changes).unwrap();
        pair.routers[index].update_roster(pair.now_ms, &network.into());
        for _ in 0..10 {
            pair.send_frames(&create_frames(1, 100));
            pair.run_for(1000);
        }
        assert!(pair.received.is_empty(), "index is {index}");
    }
}

fn create_fragments() -> [Bytes; 3] {
    [0, 1, 2].map(|round| {
        let bytes = vec![0; 200_000].into();
        Message::JobFragment(JobFragment { job: JobId(1), round, offset: 0, is_last: true, bytes })
            .to_frame()
    })
}

#[test]
fn fragments_that_a_relay_drops_take_another_one_before_a_job_times_out() {
    let (mut pair, frames) = (RouterPair::start(ENDS), create_fragments());
    pair.attack = |_| Vec::new();
    pair.send_frames(&frames);
    pair.run_for(2000);
    assert!(pair.received == frames);
}

#[test]
fn fragments_that_a_connection_loses_take_a_tunnel_although_a_relay_acknowledges_them() {
    let (mut pair, frames) = (RouterPair::start(ENDS), create_fragments());
    pair.routers[0].handle_connection(pair.now_ms, RECIPIENT, true);
    pair.run_for(1000);
    pair.send_frames(&frames);
    let ids = codec::encode(&vec![(JobId(1), 0u32, 0u64)]);
    let envelope = Envelope {
        is_forwarded: true,
        peer: NodeId::Auditor(ENDS[1]),
        packet: Packet::Acknowledgement(&ids),
    };
    pair.routers[0].handle_frame(pair.now_ms, RELAYS[0], &Message::Relay(envelope).to_frame());
    pair.run_for(2000);
    assert!(pair.received == frames);
}
