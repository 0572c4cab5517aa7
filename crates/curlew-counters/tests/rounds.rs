//! Runs gateways, collectors and ledger nodes in virtual time, with collectors that misbehave.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use curlew_counters::{CollectedRound, Collector, CounterFile, KeyIssuer, Route, StoreRequest};
use curlew_crypto::{Digest, PublicKey, SoftwareKeystore};
use curlew_disk::SimulatedDisk;
use curlew_messages::advice_counter::{CounterSwap, SealedCounter};
use curlew_messages::message::{Message, Outbox};
use curlew_messages::shards::ReplicaId;
use curlew_messages::{AuditorId, FirmId, Network, NodeId, codec};
use curlew_rules::MemberId;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const INTERVAL_MS: u64 = 100;
const PROCESSES: [NodeId; 3] = [
    NodeId::Gateway(MemberId(0)),
    NodeId::Replica(MemberId(0), ReplicaId(1)),
    NodeId::Gateway(MemberId(1)),
];

/// A round is named by its start time, which is also its count and its `request_id`.
#[derive(Clone, Default)]
struct Gateway {
    route: Route,
    collected_rounds: BTreeMap<u64, CollectedRound>,
    /// The number of replies to each direct round.
    direct_rounds: BTreeMap<u64, usize>,
    /// The highest count that a quorum has stored.
    stored_count: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Behaviour {
    Honest,
    Silent,
    /// It drops, delays, replays and alters.
    Hostile,
}

struct Simulation {
    random: StdRng,
    network: Network,
    now_ms: u64,
    gateways: BTreeMap<NodeId, Gateway>,
    collectors: BTreeMap<AuditorId, Collector>,
    behaviour: Behaviour,
    nodes: BTreeMap<FirmId, (CounterFile, KeyIssuer)>,
    member_key: PublicKey,
    /// By arrival time and number: the sender, the recipient and the frame.
    in_transit: BTreeMap<(u64, u64), (NodeId, NodeId, Bytes)>,
    /// All that collectors have sent.
    recorded: Vec<(NodeId, Bytes)>,
    message_count: u64,
    collected_count: u64,
}

fn seal_count(process: NodeId, count: u64) -> SealedCounter {
    let salt = codec::hash("test", &(process, count));
    SealedCounter([&count.to_le_bytes()[..], &salt.0].concat().try_into().unwrap())
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let genesis = serde_json::from_str(include_str!("../../../fixtures/0.1.0/genesis.json"));
        let network = Network::new(genesis.unwrap()).unwrap();
        let create_node = |firm: FirmId| {
            let file = CounterFile::open(&SimulatedDisk::default(), Path::new("/counters"));
            let keystore = SoftwareKeystore::from_seed(&[firm.0; 32].into());
            (firm, (file.unwrap(), KeyIssuer::new(&keystore, network.id(), firm)))
        };
        Self {
            random: StdRng::seed_from_u64(seed),
            nodes: network.firms().map(create_node).collect(),
            network,
            now_ms: 0,
            gateways: PROCESSES.map(|it| (it, Gateway::default())).into(),
            collectors: BTreeMap::new(),
            behaviour: Behaviour::Honest,
            member_key: PublicKey([0; 32]),
            in_transit: BTreeMap::new(),
            recorded: Vec::new(),
            message_count: 0,
            collected_count: 0,
        }
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 5 {
            self.now_ms += 5;
            while let Some(entry) =
                self.in_transit.first_entry().filter(|it| it.key().0 <= self.now_ms)
            {
                let (sender, recipient, frame) = entry.remove();
                self.deliver_message(sender, recipient, codec::decode(&frame).unwrap());
            }
            for auditor in Vec::from_iter(self.collectors.keys().copied()) {
                let mut outbox = Outbox::default();
                let collector = self.collectors.get_mut(&auditor).unwrap();
                collector.send_due_messages(self.now_ms, &self.network, &mut outbox);
                for (recipient, frame) in outbox.take() {
                    self.send_as_collector(NodeId::Auditor(auditor), recipient, frame);
                }
            }
            if self.now_ms.is_multiple_of(INTERVAL_MS) {
                PROCESSES.into_iter().for_each(|process| self.start_round(process));
            }
        }
    }

    fn send_frame(&mut self, sender: NodeId, recipient: NodeId, frame: Bytes, delay_ms: u64) {
        self.message_count += 1;
        self.in_transit
            .insert((self.now_ms + delay_ms, self.message_count), (sender, recipient, frame));
    }

    fn send_as_collector(&mut self, collector: NodeId, recipient: NodeId, frame: Bytes) {
        self.recorded.push((recipient, frame.clone()));
        if self.behaviour == Behaviour::Honest {
            return self.send_frame(collector, recipient, frame, 10);
        }
        if self.behaviour == Behaviour::Silent {
            return;
        }
        let is_similar = |it: &&(NodeId, Bytes)| it.1[0] == frame[0];
        let recent = Vec::from_iter(self.recorded.iter().rev().take(200).filter(is_similar));
        let (earlier_recipient, earlier) = (*recent.choose(&mut self.random).unwrap()).clone();
        let mut message = codec::decode(&frame).unwrap();
        match (&mut message, codec::decode(&earlier).unwrap(), self.random.random_range(0..40)) {
            (Message::CounterWrites(it), _, 0) => {
                it.writes[0].counter = seal_count(PROCESSES[0], 1)
            }
            (Message::CounterWrites(it), _, 1) => {
                it.writes.iter_mut().for_each(|it| it.process = PROCESSES[1])
            }
            (Message::CounterReceipts(it), _, 0) => {
                it.receipts.iter_mut().for_each(|it| it.height = Some(0))
            }
            (Message::CounterReceipts(it), _, 20..) if it.receipts.len() == 1 => {
                it.receipts = it.receipts.iter().take(1).cycle().take(12).copied().collect()
            }
            // They are of another round, or of another process.
            (Message::CounterReceipts(it), Message::CounterReceipts(other), _)
                if it.receipts.len() < self.network.firm_quorum() =>
            {
                it.receipts = other.receipts
            }
            _ => {}
        }
        // It starves the ledger nodes of whole rounds, so that only false receipts could complete those.
        let is_dropped = matches!(message, Message::CounterWrites(_))
            && (self.now_ms / INTERVAL_MS) % 37 == 20
            && recipient != NodeId::Ledger(FirmId(0));
        if let (true, Message::CounterWrites(it)) = (is_dropped, &mut message) {
            it.writes.clear();
        }
        let delay_ms = if self.random.random_ratio(1, 200) { 250 } else { 10 };
        self.send_frame(collector, recipient, message.to_frame(), delay_ms);
        let delay_ms = self.random.random_range(15..500);
        self.send_frame(collector, earlier_recipient, earlier, delay_ms);
    }

    fn start_round(&mut self, process: NodeId) {
        let (now_ms, gateway) = (self.now_ms, self.gateways.get_mut(&process).unwrap());
        let is_expired =
            |&start_ms: &u64, it: &mut CollectedRound| now_ms >= start_ms + it.timeout_ms;
        for (_, round) in gateway.collected_rounds.extract_if(.., is_expired) {
            assert!(gateway.route.finish_collected_round(&self.network, &round, &[]).is_none());
        }
        let (member, counter) = (process.as_replica().unwrap().0, seal_count(process, now_ms));
        if let Some(round) =
            gateway.route.start_round(now_ms, &self.network, member, now_ms, counter, |_| true)
        {
            gateway.collected_rounds.insert(now_ms, round.clone());
            let frame = Message::CollectCounter(round.request).to_frame();
            return self.send_frame(process, NodeId::Auditor(round.collector), frame, 10);
        }
        gateway.direct_rounds.insert(now_ms, 0);
        let swap = CounterSwap { request_id: now_ms, counter: Some(counter) };
        for firm in self.network.firms() {
            self.send_frame(
                process,
                NodeId::Ledger(firm),
                Message::SwapAdviceCounter(swap).to_frame(),
                10,
            );
        }
    }

    fn apply_request(&self, firm: FirmId, peer: NodeId, request: StoreRequest) -> Message<'static> {
        let (file, issuer) = &self.nodes[&firm];
        let get_key = |process| Some(issuer.derive_key(process, self.member_key));
        file.apply_requests([(peer, request)].into_iter(), get_key).unwrap().remove(0).1
    }

    fn deliver_message(&mut self, sender: NodeId, recipient: NodeId, message: Message<'_>) {
        let now_ms = self.now_ms;
        match (sender, recipient, message) {
            (_, NodeId::Ledger(firm), message) => {
                // A node's height is the time.
                let request = match message {
                    Message::SwapAdviceCounter(swap) => StoreRequest::Swap(swap),
                    Message::CounterWrites(writes) => StoreRequest::Writes(writes, Some(now_ms)),
                    _ => unreachable!(),
                };
                let before = PROCESSES.map(|process| self.read_count(firm, process));
                let reply = self.apply_request(firm, sender, request);
                for (process, before) in PROCESSES.into_iter().zip(before) {
                    assert!(
                        self.read_count(firm, process) >= before,
                        "a slot of {firm:?} went back"
                    );
                }
                self.send_frame(recipient, sender, reply.to_frame(), 10);
            }
            (_, NodeId::Auditor(auditor), Message::CollectCounter(request)) => {
                self.collectors.entry(auditor).or_default().handle_request(now_ms, sender, request);
            }
            (
                NodeId::Ledger(firm),
                NodeId::Auditor(auditor),
                Message::CounterWriteResults(results),
            ) => {
                self.collectors.entry(auditor).or_default().handle_results(
                    now_ms,
                    &self.network,
                    firm,
                    results,
                );
            }
            (NodeId::Ledger(firm), _, Message::AdviceCounter { request_id, key, .. }) => {
                let gateway = self.gateways.get_mut(&recipient).unwrap();
                gateway.route.handle_key(firm, key.unwrap());
                let reply_count = gateway.direct_rounds.entry(request_id).or_default();
                *reply_count += 1;
                if *reply_count == self.network.firm_quorum() {
                    gateway.route.finish_direct_round(Some(now_ms - request_id));
                    gateway.stored_count = gateway.stored_count.max(request_id);
                }
            }
            (_, _, Message::CounterReceipts(reply)) => {
                let (count, gateway) =
                    (reply.request_id, self.gateways.get_mut(&recipient).unwrap());
                let Some(round) = gateway.collected_rounds.remove(&count) else { return };
                let heights =
                    gateway.route.finish_collected_round(&self.network, &round, &reply.receipts);
                let Some(heights) = heights else { return };
                gateway.stored_count = gateway.stored_count.max(count);
                self.collected_count += 1;
                assert!(heights.iter().all(|&(_, height)| height >= count), "a height is stale");
                let holders =
                    self.network.firms().filter(|&it| self.read_count(it, recipient) >= count);
                assert!(
                    holders.count() >= self.network.firm_quorum(),
                    "no quorum has count {count}"
                );
            }
            _ => unreachable!(),
        }
    }

    /// Returns the count in a slot, after checking that it is of `process`.
    fn read_count(&self, firm: FirmId, process: NodeId) -> u64 {
        let request = StoreRequest::Swap(CounterSwap { request_id: 0, counter: None });
        let Message::AdviceCounter { previous, .. } = self.apply_request(firm, process, request)
        else {
            unreachable!()
        };
        let count = u64::from_le_bytes(*previous.0.first_chunk().unwrap());
        assert!(
            count == 0 || previous == seal_count(process, count),
            "a slot has another's counter"
        );
        count
    }

    fn get_lag_ms(&self) -> u64 {
        self.gateways.values().map(|it| self.now_ms - it.stored_count).max().unwrap()
    }
}

#[test]
fn round_takes_two_messages_for_each_gateway_and_each_ledger_node() {
    let mut simulation = Simulation::new(0);
    simulation.run_for(995);
    let initial_count = simulation.message_count;
    simulation.run_for(5000);
    let expected = 50 * 2 * (PROCESSES.len() + simulation.nodes.len()) as u64;
    assert_eq!(simulation.message_count - initial_count, expected);
    assert_eq!(simulation.get_lag_ms(), 95);
}

#[test]
fn hostile_collector_causes_no_false_receipt_and_delays_a_count_by_under_a_second() {
    for seed in 0..10 {
        let mut simulation = Simulation::new(seed);
        for step in 0..600 {
            // An honest period resets the backoff.
            simulation.behaviour = [Behaviour::Hostile, Behaviour::Honest][step / 100 % 2];
            simulation.run_for(INTERVAL_MS);
            assert!(simulation.get_lag_ms() < 1000, "seed {seed}");
        }
        assert!(simulation.collected_count > 100, "seed {seed}");
    }
}

#[test]
fn silent_collectors_are_tried_ever_less_often_and_an_honest_one_is_used_again() {
    let mut simulation = Simulation { behaviour: Behaviour::Silent, ..Simulation::new(0) };
    let delayed_periods = (0..16).filter(|_| {
        simulation.run_for(400);
        let is_delayed = simulation.get_lag_ms() > 200;
        simulation.run_for(9600);
        assert_eq!(simulation.get_lag_ms(), INTERVAL_MS);
        is_delayed
    });
    assert_eq!(Vec::from_iter(delayed_periods), [0, 1, 3, 6, 10, 15]);
    simulation.behaviour = Behaviour::Honest;
    simulation.run_for(70_000);
    assert!(simulation.collected_count > 0);
}

#[test]
fn collector_cannot_overwrite_the_evidence_of_a_resumed_snapshot() {
    let mut simulation = Simulation::new(0);
    simulation.run_for(1095);
    let snapshot = simulation.gateways.clone();
    simulation.run_for(1000);
    let collected_count = simulation.collected_count;
    (simulation.gateways, simulation.now_ms) = (snapshot, 1195);
    // The round fails, so the next is direct and gets the higher count as `previous`.
    simulation.run_for(100);
    assert_eq!(simulation.collected_count, collected_count);
    assert!(
        simulation.network.firms().all(|firm| simulation.read_count(firm, PROCESSES[0]) == 2000)
    );
}

#[test]
fn rotation_of_the_member_key_ends_the_earlier_counter_keys() {
    let mut simulation = Simulation::new(0);
    simulation.run_for(1095);
    simulation.member_key = PublicKey([1; 32]);
    simulation.run_for(100);
    assert!(
        simulation.network.firms().all(|firm| simulation.read_count(firm, PROCESSES[0]) == 1000)
    );
    simulation.run_for(100);
    assert_eq!(simulation.get_lag_ms(), 95);
}

#[test]
fn key_differs_by_network_firm_process_and_member_key() {
    let keystore = SoftwareKeystore::from_seed(&[0; 32].into());
    let keys = [(0, 0, 0, 0), (1, 0, 0, 0), (0, 1, 0, 0), (0, 0, 1, 0), (0, 0, 0, 1)].map(|it| {
        let issuer = KeyIssuer::new(&keystore, Digest([it.0; 32]), FirmId(it.1));
        issuer.derive_key(PROCESSES[it.2], PublicKey([it.3; 32])).0
    });
    assert_eq!(std::collections::BTreeSet::from(keys).len(), keys.len());
}
