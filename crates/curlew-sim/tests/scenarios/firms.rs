//! Firms that join, leave and rotate their ledger keys, and the ledger nodes that follow from it.

use curlew_crypto::{Keystore, PublicKey};
use curlew_ledger::Ledger;
use curlew_messages::block::Event;
use curlew_messages::genesis::{AuditorId, Firm, FirmId, MAX_FIRM_COUNT};
use curlew_messages::roster::RosterChange::*;
use curlew_messages::roster::{RosterChange, RosterError, Status};
use curlew_messages::{Network, NodeId};

use crate::ledger::Chain;
use crate::roster::{create_fixture, create_keystore};
use crate::support::MEMBER;

fn create_key(seed: u8) -> PublicKey {
    create_keystore(seed).public_key()
}

pub fn create_firm(index: u8) -> Firm {
    Firm {
        name: format!("new{index}"),
        operator_key: create_key(3 * index),
        ledger_key: create_key(3 * index + 1),
        consensus_key: create_key(3 * index + 2),
        ledger_address: "host:1".into(),
        consensus_address: "host:2".into(),
    }
}

fn create_rotation(firm: u8, seed: u8) -> RosterChange {
    let (ledger_key, consensus_key) = (create_key(seed), create_key(seed + 1));
    RotateLedgerKeys { firm: FirmId(firm), ledger_key, consensus_key }
}

fn list_ledger_firms(network: &Network) -> Vec<u8> {
    network.list_ledger_nodes().iter().map(|node| node.firm.0).collect()
}

#[test]
fn added_firm_counts_at_once_and_only_its_address_is_replicated() {
    let additions = [8, 9].map(|index| AddFirm(FirmId(index), create_firm(index)));
    let network = create_fixture().network.apply_changes(&additions).unwrap();
    assert_eq!((network.firm_quorum(), network.max_faulty_firm_count()), (7, 3));
    let nodes = network.list_ledger_nodes();
    let addresses = [7, 8].map(|index| nodes[index].consensus_address.as_deref());
    assert_eq!(addresses, [None, Some("host:2")]);
    assert!(network.is_epoch_pending());
    assert!(!network.apply_changes(&[StartEpoch(1)]).unwrap().is_epoch_pending());
}

#[test]
fn leaving_firm_orders_blocks_until_it_is_drained_and_is_retired_by_the_next_epoch() {
    let mut ledger = Ledger::new(create_fixture().network);
    let get_state = |ledger: &Ledger| {
        let network = ledger.network();
        let status = network.get_status(NodeId::Ledger(FirmId(0))).unwrap();
        (status, list_ledger_firms(network).contains(&0), network.firm_quorum())
    };
    ledger.apply_roster_changes(&[DrainFirm(FirmId(0))]).unwrap();
    assert_eq!(ledger.network().get_status(NodeId::Auditor(AuditorId(0))), Some(Status::Leaving));
    ledger.enter_epoch(1);
    assert_eq!(get_state(&ledger), (Status::Leaving, true, 6));
    ledger.apply_roster_changes(&[RetireAuditor(AuditorId(0))]).unwrap();
    ledger.enter_epoch(1);
    assert_eq!(get_state(&ledger), (Status::Leaving, false, 6));
    assert!(ledger.take_epoch_request().is_some());
    ledger.enter_epoch(2);
    assert_eq!(get_state(&ledger), (Status::Retired, false, 5));
}

#[test]
fn ledger_keys_rotate_one_firm_at_a_time() {
    let genesis_version = create_fixture().network;
    // A firm may correct its own rotation.
    let changes = [create_rotation(1, 1), create_rotation(1, 3)];
    let network = genesis_version.apply_changes(&changes).unwrap();
    let first_key = genesis_version.genesis().firms[1].ledger_key;
    assert_eq!(network.list_ledger_keys(FirmId(1)), [first_key, create_key(1), create_key(3)]);
    assert_eq!(network.find_node(first_key), None);
    assert_eq!(
        network.apply_changes(&[create_rotation(2, 5)]).unwrap_err(),
        RosterError::RotationPending("f02".into())
    );
    assert!(network.apply_changes(&[StartEpoch(1), create_rotation(2, 5)]).is_ok());
}

#[test]
fn keys_in_force_withdraw_a_pending_rotation() {
    let network = create_fixture().network;
    let Firm { ledger_key, consensus_key, .. } = network.genesis().firms[1];
    let withdrawal = || RotateLedgerKeys { firm: FirmId(1), ledger_key, consensus_key };
    let withdrawn = network.apply_changes(&[create_rotation(1, 1), withdrawal()]).unwrap();
    assert!(!withdrawn.is_epoch_pending());
    assert!(withdrawn.apply_changes(&[create_rotation(2, 5)]).is_ok());
    // A key never returns once another has been in force, or once it is withdrawn.
    let late = network.apply_changes(&[create_rotation(1, 1), StartEpoch(1), withdrawal()]);
    assert!(matches!(late, Err(RosterError::Duplicate(_))));
    assert!(withdrawn.apply_changes(&[create_rotation(1, 1)]).is_err());
}

#[test]
fn unsafe_and_malformed_changes_of_firms_are_refused() {
    let network = create_fixture().network;
    let get_error = |changes: &[RosterChange]| network.apply_changes(changes).unwrap_err();
    let add_changed = |change: &dyn Fn(&mut Firm)| {
        let mut firm = create_firm(8);
        change(&mut firm);
        get_error(&[AddFirm(FirmId(8), firm)])
    };
    assert_eq!(
        get_error(&[DrainFirm(FirmId(0)), DrainFirm(FirmId(1))]),
        RosterError::TooFewFirms(6)
    );
    assert_eq!(
        get_error(&[AddFirm(FirmId(7), create_firm(8))]),
        RosterError::UnexpectedFirmId { actual: FirmId(7), expected: 8 }
    );
    let invalid_key = (0..).map(|byte| PublicKey([byte; 32])).find(|key| !key.is_valid()).unwrap();
    assert_eq!(
        add_changed(&|f| f.consensus_key = invalid_key),
        RosterError::InvalidKey(invalid_key)
    );
    assert_eq!(add_changed(&|f| f.name = "f01".into()), RosterError::Duplicate("f01".into()));
    assert!(matches!(add_changed(&|f| f.ledger_key = f.consensus_key), RosterError::Duplicate(_)));
    assert_eq!(add_changed(&|f| f.consensus_address.clear()), RosterError::InvalidAddress);
    let additions = (8..=MAX_FIRM_COUNT as u8).map(|i| AddFirm(FirmId(i), create_firm(i)));
    assert_eq!(get_error(&additions.collect::<Vec<_>>()), RosterError::TooManyFirms);
}

#[test]
fn epoch_is_requested_only_when_no_batch_needs_the_seals_of_the_present_nodes() {
    let mut chain = Chain::with_sessions();
    assert_eq!(chain.submit_batches(MEMBER, 0..1), 1);
    chain.ledger.apply_roster_changes(&[AddFirm(FirmId(12), create_firm(12))]).unwrap();
    // An earlier request renews the present nodes meanwhile.
    chain.ledger.enter_epoch(1);
    for _ in 0..8 {
        assert_eq!(chain.ledger.take_epoch_request(), None);
        // These batches get no receipts, so they hold nothing back.
        assert_eq!(chain.submit_batches(MEMBER, chain.height..chain.height + 1), 1);
        chain.execute_block(1000, &[]);
    }
    let events = chain.execute_block(0, &chain.create_seals(vec![1])).events;
    assert!(events.iter().any(|event| matches!(event, Event::Closed { batch: 1, .. })));
    assert_eq!(chain.ledger.take_epoch_request().map(|nodes| nodes.len()), Some(13));
    assert_eq!(chain.ledger.take_epoch_request(), None);
    for (epoch, is_pending) in [(1, true), (2, false)] {
        chain.ledger.enter_epoch(epoch);
        assert_eq!(chain.ledger.network().is_epoch_pending(), is_pending);
    }
}

/// With 3 seals withheld, the batch and the epoch would otherwise wait for each other.
#[test]
fn seal_under_a_rotated_key_counts_until_the_epoch_starts() {
    let mut chain = Chain::with_sessions();
    assert_eq!(chain.submit_batches(MEMBER, 0..1), 1);
    chain.ledger.apply_roster_changes(&[create_rotation(1, 1)]).unwrap();
    assert!(!chain.advance_time(&[1000; 8]));
    assert!(chain.ledger.take_epoch_request().is_some());
}

#[test]
fn firms_that_leave_before_their_epoch_are_no_witnesses_and_are_withdrawn_at_once() {
    let mut chain = Chain::with_sessions();
    let additions = [12, 13].map(|index| AddFirm(FirmId(index), create_firm(index)));
    chain.ledger.apply_roster_changes(&additions).unwrap();
    assert_eq!(chain.ledger.take_epoch_request().map(|nodes| nodes.len()), Some(14));
    chain.ledger.apply_roster_changes(&[12, 13].map(|index| DrainFirm(FirmId(index)))).unwrap();
    assert_eq!(chain.submit_batches(MEMBER, 0..1), 1);
    assert_eq!(chain.ledger.take_epoch_request().map(|nodes| nodes.len()), Some(12));
    assert!(!chain.advance_time(&[1000; 8]), "9 of 12 seals close the batch");
}
