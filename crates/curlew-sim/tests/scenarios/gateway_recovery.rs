//! What a gateway serves after a restart, and how it treats its index.

mod equivalence;
mod repetitions;
mod served_verdicts;
mod vote_receipts;
mod vote_recovery;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use curlew_gateway::{Gateway, GatewayError};
use curlew_indexer::index::{Index, KeyValueStore, Row, Scan, Table};
use curlew_indexer::memory_store::MemoryStore;
use curlew_messages::entry::Tag;
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_sim::{Config, DiskState, Fault, Simulation};

use crate::support::*;

#[test]
fn verdict_that_never_comes_hides_no_later_one_after_a_restart() {
    let mut simulation = start_simulation(Config::new(0, 7).with_substitute_firm());
    let (payment, position) = accept_without_verdict(&mut simulation);
    let auditors = (0..4).map(|id| NodeId::Auditor(AuditorId(id)));
    simulation.begin_fault(Fault::Crash(auditors.chain([GATEWAY]).collect(), DiskState::Empty));
    simulation.end_all_faults();
    deliver_all_frames(&mut simulation);
    simulation.submit_payments(OTHER_MEMBER, 1, usize::MAX);
    simulation.run_for(TIMEOUT_MS);
    let page = simulation.request_listing(MEMBER, position).unwrap();
    assert!(page.transactions.iter().map(|listed| listed.is_pending()).eq([true, false]));
    assert_eq!(simulation.get_state(payment).unwrap().get_position(), Some(position));
}

/// Returns a simulation after `payment_count` payments, and the feed of its first gateway.
fn record_feed(payment_count: usize, duration_ms: u64) -> (Simulation, Frames) {
    let mut simulation = Simulation::new(Config::new(0, 7));
    let frames = capture_frames(&mut simulation, true, |message| {
        matches!(message, Message::BeaconKey(_) | Message::Block(_) | Message::Policy { .. })
    });
    simulation.submit_payments(OTHER_MEMBER, payment_count, 0);
    simulation.run_for(duration_ms);
    frames.borrow_mut().retain(|&(_, recipient, _)| recipient == GATEWAY);
    (simulation, frames)
}

/// Starts a gateway over `index` and passes it a recorded feed.
fn replay_feed(
    (simulation, frames): &(Simulation, Frames),
    index: Index,
) -> Result<Gateway, GatewayError> {
    let (network, keys) =
        (simulation.network().clone(), simulation.fixture().get_member_keys(MEMBER));
    let mut gateway = Gateway::new(network, MEMBER, Default::default(), keys, index, Tag([0; 16]))?;
    // The policy is accepted only after a block that needs it, which can be later in the feed.
    for (sender, _, frame) in frames.borrow().iter().chain(frames.borrow().iter()) {
        gateway.handle_message(0, *sender, codec::decode(frame).unwrap())?;
    }
    Ok(gateway)
}

#[test]
fn index_of_another_ledger_with_the_same_genesis_stops_the_gateway() {
    let [own_feed, other_feed] = [1, 2].map(|payment_count| record_feed(payment_count, 10_000));
    let index = record_feed(1, 5000).0.get_index(MEMBER);
    let result = replay_feed(&other_feed, index.clone());
    assert!(matches!(result, Err(GatewayError::ForeignIndex { .. })));
    assert!(replay_feed(&own_feed, index).is_ok());
}

#[derive(Default)]
struct StalledStore {
    rows: MemoryStore,
    has_resumed: AtomicBool,
}

impl KeyValueStore for StalledStore {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.rows.get(table, key)
    }

    fn scan(&self, table: Table, key: &[u8]) -> Scan<'_> {
        self.rows.scan(table, key)
    }

    fn write(&self, rows: Vec<Row>) -> io::Result<()> {
        self.rows.write(rows)
    }

    fn is_buffer_full(&self) -> bool {
        !self.has_resumed.load(Ordering::Relaxed)
    }
}

#[test]
fn blocks_wait_while_the_write_buffer_is_full() {
    let store = Arc::<StalledStore>::default();
    let mut gateway = replay_feed(&record_feed(1, 5000), Index::new(store.clone())).unwrap();
    assert_eq!((gateway.height(), store.rows.lock_rows().len()), (0, 0));
    store.has_resumed.store(true, Ordering::Relaxed);
    gateway.handle_timeout(0).unwrap();
    assert_eq!(gateway.summary().totals.verdict_count, 1);
}
