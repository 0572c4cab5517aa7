//! Both sides of the version checks that no recorded block of an earlier release depends on.

use curlew_crypto::{Digest, Keystore};
use curlew_ledger::Ledger;
use curlew_messages::block::Event;
use curlew_messages::entry::{Entry, EntryBody, Submission, Tag, TransactionRecord};
use curlew_messages::firm_counts::check_removal;
use curlew_messages::genesis::Firm;
use curlew_messages::maintenance::day::{TimeAttestation, WallTime};
use curlew_messages::maintenance::{Approval, AuditorChange, Departure, Motion};
use curlew_messages::report::{Acknowledgement, Report};
use curlew_messages::roster::RosterChange::{self, AddFirm, DrainFirm, RotateLedgerKeys};
use curlew_messages::shards::SessionOpening;
use curlew_messages::void::TOMBSTONE_TAG;
use curlew_messages::witness::ReceiptReport;
use curlew_messages::{AuditorId, FirmId, IndexSet, NodeId, codec};
use curlew_rules::{Currency, MemberId, PublicTerms, SettlementDate, SizeClass, TransactionKind};
use curlew_sim::{Config, Fixture, create_policy};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::firms::create_firm;
use crate::ledger::Chain;
use crate::roster::create_keystore;
use crate::support::start_simulation;

const FIRM: FirmId = FirmId(1);
const ROOT: Digest = Digest([1; 32]);
const TAG: Tag = Tag([0; 16]);
const TERMS: PublicTerms = PublicTerms {
    kind: TransactionKind::Payment,
    currency: Currency(*b"EUR"),
    settlement_date: SettlementDate(1),
    size_class: SizeClass::Two,
};
const RECORD: TransactionRecord =
    TransactionRecord { id_tag: TAG, content_tag: TAG, terms: TERMS, commitment: ROOT };

fn create_config(genesis_version: u32, firm_count: usize) -> Config {
    Config { genesis_version, ..Config::new(0, firm_count) }
}

/// Returns a chain on which each member has `batch_count` unclosed batches of `size` transactions.
fn create_backlog(config: Config, batch_count: u64, size: usize) -> Chain {
    let fixture = Fixture::new(&config);
    let mut chain = Chain { ledger: Ledger::new(fixture.network.clone()), fixture, height: 0 };
    let policy = create_policy(config.member_count, &mut ChaCha8Rng::seed_from_u64(0));
    // Under version 2 an upload is an approval.
    let firms = chain.fixture.network.firms();
    let uploads =
        Vec::from_iter(firms.flat_map(|it| chain.fixture.upload_policy(it, 1, 0, &policy)));
    chain.execute_block(0, &uploads);
    assert!(chain.approve_policy(0..config.auditor_counts.len() as u8, 1, 1, &policy).is_some());
    let (session, members) = (1, (0..config.member_count as u8).map(MemberId));
    let claim =
        |member| EntryBody::ShardClaim(SessionOpening { member, session, nonce: TAG }.into());
    execute_bodies(&mut chain, members.clone().map(claim));
    for sequence in 0..batch_count {
        let submit = |member| {
            let (sequence_floor, policy_version, records) = (sequence, 1, vec![RECORD; size]);
            EntryBody::Submission(Submission {
                member,
                session,
                sequence,
                sequence_floor,
                policy_version,
                records,
            })
        };
        execute_bodies(&mut chain, members.clone().map(submit));
    }
    chain
}

fn execute_bodies(chain: &mut Chain, bodies: impl IntoIterator<Item = EntryBody>) -> Vec<Event> {
    let entries = Vec::from_iter(bodies.into_iter().map(|body| chain.fixture.sign_entry(body)));
    chain.execute_block(0, &entries).events
}

/// Returns the reports by which 7 auditors acknowledge `batches` of one transaction each.
fn list_acknowledgements(batches: &[u64]) -> Vec<EntryBody> {
    let acknowledge =
        |&batch| Acknowledgement { batch, proof_root: ROOT, indices: IndexSet::from_size(1) };
    let reports = (0..7).map(AuditorId).flat_map(|auditor| {
        batches.chunks(4096).map(move |batches| {
            let (disk_counter, votes) = Default::default();
            let acknowledgements = batches.iter().map(acknowledge).collect();
            EntryBody::Report(Report { auditor, height: 0, disk_counter, acknowledgements, votes })
        })
    });
    reports.collect()
}

fn count_closings(events: &[Event]) -> usize {
    events.iter().filter(|event| matches!(event, Event::Closed { .. })).count()
}

fn advance_time(chain: &mut Chain, second_count: usize) {
    (0..second_count).for_each(|_| drop(chain.execute_block(1000, &[])));
}

fn create_rotation() -> RosterChange {
    let [ledger_key, consensus_key] = [1, 2].map(|seed| create_keystore(seed).public_key());
    RotateLedgerKeys { firm: FIRM, ledger_key, consensus_key }
}

#[test]
fn ledger_node_keeps_its_key_until_the_epoch_from_version_3_on() {
    for (genesis_version, expected) in [(2, [false, true]), (3, [true, false])] {
        let fixture = Fixture::new(&create_config(genesis_version, 7));
        let network = fixture.network.apply_changes(&[create_rotation()]).unwrap();
        let validities =
            [&*fixture.get_keystore(NodeId::Ledger(FIRM)), &create_keystore(1) as &dyn Keystore]
                .map(|keystore| {
                    let body = EntryBody::Time(TimeAttestation { firm: FIRM, time: WallTime(1) });
                    body.sign(&network, keystore).verify(&network).is_ok()
                });
        assert_eq!(validities, expected, "genesis_version is {genesis_version}");
    }
}

#[test]
fn rotation_can_be_withdrawn_from_version_3_on() {
    for (genesis_version, expected) in [(2, false), (3, true)] {
        let network = Fixture::new(&create_config(genesis_version, 7)).network;
        let Firm { ledger_key, consensus_key, .. } = network.genesis().firms[usize::from(FIRM.0)];
        let changes =
            [create_rotation(), RotateLedgerKeys { firm: FIRM, ledger_key, consensus_key }];
        assert_eq!(network.apply_changes(&changes).is_ok(), expected, "{genesis_version}");
    }
}

#[test]
fn tenth_firm_can_leave_until_version_4() {
    for (genesis_version, expected) in [(2, true), (3, true), (4, false)] {
        let network = Fixture::new(&create_config(genesis_version, 10)).network;
        let next = network.apply_changes(&[DrainFirm(FIRM)]).unwrap();
        assert_eq!(check_removal(&network, &next).is_ok(), expected, "{genesis_version}");
    }
}

#[test]
fn replacement_can_name_an_admitted_joiner_from_version_3_on() {
    for (genesis_version, expected) in [(2, false), (3, true)] {
        let config =
            Config { spare_auditor_firms: vec![FIRM], ..create_config(genesis_version, 8) };
        let mut simulation = start_simulation(config);
        simulation.change_auditors(1, &[], Departure::Drain);
        simulation.run_for(2000);
        let joiner = simulation.network().get_auditor_record(AuditorId(8)).unwrap().clone();
        simulation.approve_motion(&Motion::ChangeAuditors(AuditorChange {
            joiners: vec![joiner],
            leavers: vec![AuditorId(1)],
            departure: Departure::Drain,
        }));
        simulation.run_for(2000);
        let results =
            Vec::from_iter(simulation.get_status().decisions.iter().map(|it| it.result.is_ok()));
        assert_eq!(results, [true, expected], "genesis_version is {genesis_version}");
    }
}

#[test]
fn approval_requests_and_receipt_reports_change_the_state_from_version_3_on() {
    let approval = Approval { firm: FIRM, height: 1, motion: Motion::Refresh };
    let indices = IndexSet::from_size(1);
    let report = ReceiptReport { firm: FIRM, batch: 1, indices, proof_root: ROOT };
    let policy = create_policy(3, &mut ChaCha8Rng::seed_from_u64(1));
    let entries = Chain::new().fixture.approve_policy([FIRM], 2, 1, &policy);
    let mut bodies =
        Vec::from_iter(entries.iter().map(|it| codec::decode::<Entry>(it).unwrap().body));
    bodies.retain(|body| matches!(body, EntryBody::ApprovalRequest(_)));
    bodies.extend([EntryBody::ApprovalRequest(approval.into()), EntryBody::ReceiptReport(report)]);
    for body in bodies {
        for (genesis_version, expected) in [(2, false), (3, true)] {
            let [with_entry, without_entry] = [Some(body.clone()), None].map(|body| {
                let mut chain = create_backlog(create_config(genesis_version, 12), 1, 1);
                advance_time(&mut chain, 12);
                execute_bodies(&mut chain, body);
                chain.ledger.to_snapshot()
            });
            assert_eq!(with_entry != without_entry, expected, "{body:?} under {genesis_version}");
        }
    }
}

#[test]
fn epoch_waits_for_the_seals_of_vote_receipts_from_version_4_on() {
    for (genesis_version, expected) in [(2, true), (3, true), (4, false)] {
        let mut chain = create_backlog(create_config(genesis_version, 7), 1, 1);
        assert_eq!(
            count_closings(&execute_bodies(&mut chain, list_acknowledgements(&[1, 2, 3]))),
            3
        );
        chain.ledger.apply_roster_changes(&[AddFirm(FirmId(7), create_firm(7))]).unwrap();
        assert_eq!(chain.ledger.take_epoch_request().is_some(), expected, "{genesis_version}");
    }
}

#[test]
fn reports_close_a_bounded_number_of_batches_from_version_3_on() {
    for (genesis_version, is_bounded) in [(2, false), (3, true)] {
        let config = Config { member_count: 250, ..create_config(genesis_version, 7) };
        let (mut chain, batches) = (create_backlog(config, 30, 1), Vec::from_iter(1..=7500));
        let count = count_closings(&execute_bodies(&mut chain, list_acknowledgements(&batches)));
        assert!(
            count > 0 && (count < batches.len()) == is_bounded,
            "{count} under {genesis_version}"
        );
    }
}

#[test]
fn deadline_closes_a_bounded_number_of_batches_from_version_3_on() {
    for (genesis_version, is_bounded) in [(2, false), (3, true)] {
        let config = Config { member_count: 250, ..create_config(genesis_version, 32) };
        let (mut chain, batches) = (create_backlog(config, 2, 256), (1..).step_by(256).take(500));
        advance_time(&mut chain, 20);
        let count =
            count_closings(&chain.execute_block(0, &chain.create_seals(batches.collect())).events);
        assert!(count > 0 && (count < 500) == is_bounded, "{count} under {genesis_version}");
    }
}

#[test]
fn tombstones_have_their_own_batch_from_version_4_on() {
    for (genesis_version, expected) in [(3, 1), (4, 2)] {
        let mut chain = create_backlog(create_config(genesis_version, 7), 0, 0);
        let submit = |(sequence, content_tag)| {
            let records = vec![TransactionRecord { content_tag, ..RECORD }];
            let (member, session, sequence_floor, policy_version) = (MemberId(0), 1, 0, 1);
            EntryBody::Submission(Submission {
                member,
                session,
                sequence,
                sequence_floor,
                policy_version,
                records,
            })
        };
        let events = execute_bodies(&mut chain, [(0, TAG), (1, TOMBSTONE_TAG)].map(submit));
        let batch_count = events.iter().filter(|it| matches!(it, Event::Ordered(_))).count();
        assert_eq!(batch_count, expected, "genesis_version is {genesis_version}");
    }
}
