//! Changes of the roster.

use std::collections::BTreeSet;

use bytes::Bytes;
use curlew_crypto::{Digest, Keystore, PublicKey, SoftwareKeystore};
use curlew_ledger::{BlockInput, Ledger};
use curlew_messages::block::{BlockResult, Event};
use curlew_messages::entry::{EntryBody, Tag};
use curlew_messages::genesis::{Auditor, AuditorId, FirmId};
use curlew_messages::liveness::{Findings, LivenessReport};
use curlew_messages::roster::RosterChange::*;
use curlew_messages::roster::{RosterChange, RosterError, Status};
use curlew_messages::shards::SessionOpening;
use curlew_messages::{Draw, Network, NodeId, codec};
use curlew_sim::{Config, Fixture};

use crate::support::MEMBER;

const FIRST: AuditorId = AuditorId(0);
/// The first auditor that is added to 8 firms with one auditor each.
const ADDED: AuditorId = AuditorId(8);

pub fn create_fixture() -> Fixture {
    Fixture::new(&Config { auditor_counts: vec![1; 8], ..Config::new(0, 8) })
}

pub fn create_keystore(seed: u8) -> SoftwareKeystore {
    SoftwareKeystore::from_seed(&[seed; 32].into())
}

fn create_addition(name: &str, firm: u8, public_key: PublicKey, address: &str) -> RosterChange {
    let (name, address) = (name.to_owned(), address.to_owned());
    AddAuditor(Auditor { name, firm: FirmId(firm), public_key, address })
}

/// Returns the changes that replace `FIRST` with `ADDED`.
fn create_replacement() -> [RosterChange; 3] {
    let addition = create_addition("f01-a2", 0, create_keystore(1).public_key(), "host:1");
    [addition, DrainAuditor(FIRST), RetireAuditor(FIRST)]
}

fn list_drawn_auditors(network: &Network) -> BTreeSet<AuditorId> {
    let draw = Draw::new(network, Digest([1; 32]), &[]);
    (0..100).flat_map(|position| draw.get_committee(position).seats()).map(|it| it.1).collect()
}

fn execute_block(ledger: &mut Ledger, height: u64, entries: &[Bytes]) -> BlockResult {
    ledger.execute(BlockInput { height, proposer: 0, elapsed_ms: 10, entries })
}

#[test]
fn leaving_auditor_stays_a_peer_and_is_not_drawn() {
    let network = create_fixture().network.apply_changes(&create_replacement()).unwrap();
    let actual = [0, 1, 2, 3].map(|version| {
        let network = network.to_version(version).unwrap();
        let drawn = list_drawn_auditors(&network);
        let is_peer = network.nodes().any(|node| node == NodeId::Auditor(FIRST));
        (drawn.contains(&ADDED), drawn.contains(&FIRST), is_peer)
    });
    let expected =
        [(false, true, true), (true, true, true), (true, false, true), (true, false, false)];
    assert_eq!(actual, expected);
    assert_eq!(network.get_name(NodeId::Auditor(FIRST)), "f01-a1");
    assert_eq!(network.get_firm(ADDED), Some(FirmId(0)));
    assert!(network.to_version(4).is_none());
}

#[test]
fn firm_without_an_active_auditor_takes_no_seat() {
    let network = create_fixture().network.apply_changes(&[DrainAuditor(FIRST)]).unwrap();
    let suspended: Vec<_> = (1..8).map(AuditorId).collect();
    let committee = Draw::new(&network, Digest([1; 32]), &suspended).get_committee(1);
    let holders: BTreeSet<_> = committee.seats().map(|(_, auditor)| auditor).collect();
    assert_eq!(holders, suspended.into_iter().collect());
}

#[test]
fn invalid_change_is_refused_with_its_reason() {
    let fixture = create_fixture();
    let changes = [&create_replacement()[..], &[DrainAuditor(AuditorId(1))]].concat();
    let network = fixture.network.apply_changes(&changes).unwrap();
    let new_key = create_keystore(2).public_key();
    let retired_key = network.get_public_key(NodeId::Auditor(FIRST)).unwrap();
    let create_status_error = |name: &str, actual, expected| RosterError::UnexpectedStatus {
        name: name.into(),
        actual,
        expected,
    };
    for (change, expected) in [
        (DrainAuditor(AuditorId(2)), RosterError::TooFewFirms(6)),
        (DrainAuditor(AuditorId(9)), RosterError::UnknownAuditor(AuditorId(9))),
        (DrainAuditor(FIRST), create_status_error("f01-a1", Status::Retired, Status::Active)),
        (RetireAuditor(ADDED), create_status_error("f01-a2", Status::Active, Status::Leaving)),
        (create_addition("f01-a1", 0, new_key, "host:1"), RosterError::Duplicate("f01-a1".into())),
        (
            create_addition("f01-ledger", 0, new_key, "host:1"),
            RosterError::Duplicate("f01-ledger".into()),
        ),
        (
            create_addition("f01-a3", 0, retired_key, "host:1"),
            RosterError::Duplicate(retired_key.to_string()),
        ),
        (
            RotateGatewayKey { member: MEMBER, public_key: retired_key },
            RosterError::Duplicate(retired_key.to_string()),
        ),
        (create_addition("../a", 0, new_key, "host:1"), RosterError::InvalidName),
        (create_addition("f01-a3", 8, new_key, "host:1"), RosterError::UnknownFirm(FirmId(8))),
        (create_addition("f01-a3", 0, new_key, "host"), RosterError::InvalidAddress),
        (MoveAuditor { auditor: ADDED, address: ":1".into() }, RosterError::InvalidAddress),
    ] {
        assert_eq!(network.apply_changes(&[change]).unwrap_err(), expected);
    }
}

#[test]
fn digest_binds_every_change() {
    let (genesis, mut changes) = (create_fixture().network, create_replacement());
    let id = genesis.apply_changes(&changes).unwrap().roster_id();
    assert!(genesis.verify_changes(&changes, id).is_some());
    assert!(genesis.verify_changes(&changes[..2], id).is_none());
    changes[0] = create_addition("f01-a2", 0, create_keystore(2).public_key(), "host:1");
    assert!(genesis.verify_changes(&changes, id).is_none());
}

#[test]
fn added_auditor_is_suspended_until_its_heartbeats_are_reported() {
    let fixture = create_fixture();
    let mut ledger = Ledger::new(fixture.network.clone());
    ledger.apply_roster_changes(&create_replacement()).unwrap();
    let header = execute_block(&mut ledger, 1, &[]).header;
    assert_eq!((header.roster.version, header.suspended), (3, vec![ADDED]));

    let mut restored = Ledger::new(fixture.network.clone());
    restored.restore_snapshot(&ledger.to_snapshot()).unwrap();
    let findings = Findings { auditor_count: ADDED.0 + 1, conditions: Default::default() };
    let entries = Vec::from_iter(fixture.network.firms().map(|firm| {
        let report = LivenessReport { firm, height: 1, findings: findings.clone() };
        fixture.sign_entry(EntryBody::Liveness(report))
    }));
    let result = execute_block(&mut ledger, 2, &entries);
    assert_eq!(result.header.suspended, []);
    assert_eq!(execute_block(&mut restored, 2, &entries), result);
}

#[test]
fn refused_change_leaves_the_roster_as_it_was() {
    let mut ledger = Ledger::new(create_fixture().network);
    let actual = ledger.apply_roster_changes(&[DrainAuditor(FIRST), DrainAuditor(AuditorId(1))]);
    assert_eq!(actual, Err(RosterError::TooFewFirms(6)));
    assert_eq!(execute_block(&mut ledger, 1, &[]).header.roster.version, 0);
}

#[test]
fn replaced_key_has_no_effect_even_on_a_prepared_entry() {
    let fixture = create_fixture();
    let mut ledger = Ledger::new(fixture.network.clone());
    let opening = SessionOpening { member: MEMBER, session: 1, nonce: Tag([0; 16]) };
    let old_entries = [fixture.sign_entry(EntryBody::ShardClaim(opening.into()))];
    ledger.prepare(&old_entries);
    let keystore = create_keystore(1);
    let rotation = RotateGatewayKey { member: MEMBER, public_key: keystore.public_key() };
    ledger.apply_roster_changes(&[rotation]).unwrap();
    assert_eq!(execute_block(&mut ledger, 1, &old_entries).events, []);
    let entry = EntryBody::ShardClaim(opening.into()).sign(&fixture.network, &keystore);
    let result = execute_block(&mut ledger, 2, &[codec::encode(&entry).into()]);
    assert_eq!(result.events, [Event::ShardsClaimed(Box::new(opening.into()))]);
}
