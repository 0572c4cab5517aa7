//! The motions by which auditors join and leave, on scripted blocks.

use bytes::Bytes;
use curlew_crypto::{Digest, Keystore};
use curlew_messages::block::{BlockResult, Event};
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::GENESIS_VERSION;
use curlew_messages::genesis::{Auditor, AuditorId, FirmId};
use curlew_messages::maintenance::reshare::Purpose;
use curlew_messages::maintenance::{Approval, AuditorChange, Departure, MaintenanceEvent, Motion};
use curlew_messages::report::{Report, Vote};
use curlew_messages::roster::{RosterChange, RosterChanges, Status};
use curlew_messages::{NodeId, Outcomes};
use curlew_sim::Config;

use crate::ledger::Chain;
use crate::liveness::create_reports;
use crate::roster::create_keystore;
use crate::support::{MEMBER, start_simulation};

const LOSS: Departure = Departure::Loss { is_forced: false };
/// The first auditor that is added to 12 firms with one auditor each.
const ADDED: AuditorId = AuditorId(12);

fn create_motion(joiners: &[Auditor], leavers: &[u16], departure: Departure) -> Motion {
    let leavers = leavers.iter().copied().map(AuditorId).collect();
    Motion::ChangeAuditors(AuditorChange { joiners: joiners.to_vec(), leavers, departure })
}

fn create_joiner(number: u8) -> Auditor {
    let (name, public_key) = (format!("f01-b{number}"), create_keystore(number).public_key());
    Auditor { name, firm: FirmId(0), public_key, address: "host:1".into() }
}

fn create_chain() -> Chain {
    let mut chain = Chain::with_sessions();
    chain.execute_block(0, &[]);
    chain
}

/// Returns a chain whose campaigns never finish, because no auditor answers for its positions.
fn create_chain_with_transactions() -> Chain {
    let mut chain = create_chain();
    assert_eq!(chain.submit_batches(MEMBER, 0..1), 1);
    chain
}

fn sign_approvals(chain: &Chain, firm_count: u8, motion: &Motion) -> Vec<Bytes> {
    let sign = |firm| {
        let approval = Approval { firm, height: chain.height, motion: motion.clone() };
        chain.fixture.sign_entry(EntryBody::ApprovalRequest(approval.into()))
    };
    (0..firm_count).map(FirmId).map(sign).collect()
}

fn list_refusals(result: &BlockResult) -> Vec<Option<String>> {
    let get_refusal = |event: &MaintenanceEvent| match event {
        MaintenanceEvent::Decided(decision) => Some(decision.result.clone().err()),
        _ => None,
    };
    result.list_maintenance_events().filter_map(get_refusal).collect()
}

/// Returns why the ledger refused `motion`, if it did.
fn decide_motion(chain: &mut Chain, motion: Motion) -> Option<String> {
    let entries = sign_approvals(chain, 9, &motion);
    list_refusals(&chain.execute_block(10, &entries)).remove(0)
}

fn get_status(chain: &Chain, index: u16) -> Status {
    chain.ledger.network().get_status(NodeId::Auditor(AuditorId(index))).unwrap()
}

fn list_purposes(chain: &Chain) -> Vec<Purpose> {
    chain.ledger.get_status().campaigns.into_iter().map(|campaign| campaign.purpose).collect()
}

#[test]
fn change_needs_a_quorum() {
    let (mut chain, motion) = (create_chain(), create_motion(&[], &[0], Departure::Drain));
    let entries = sign_approvals(&chain, 9, &motion);
    assert_eq!(chain.execute_block(10, &entries[..8]).header.roster.version, 0);
    assert_eq!(chain.execute_block(10, &entries[8..]).header.roster.version, 1);
}

#[test]
fn leaver_is_retired_only_after_its_drain() {
    for (mut chain, expected) in
        [(create_chain(), Status::Retired), (create_chain_with_transactions(), Status::Leaving)]
    {
        assert_eq!(decide_motion(&mut chain, create_motion(&[], &[0], Departure::Drain)), None);
        assert_eq!(list_purposes(&chain), [Purpose::Drain(vec![AuditorId(0)])]);
        let retirement = RosterChanges(vec![RosterChange::RetireAuditor(AuditorId(0))]);
        let refusal = decide_motion(&mut chain, Motion::ChangeRoster(retirement));
        assert!(refusal.unwrap().contains("only after its drain"));
        chain.advance_time(&[1000; 60]);
        assert_eq!(get_status(&chain, 0), expected);
    }
}

#[test]
fn replaced_auditor_stays_active_until_its_replacement_reports() {
    let mut chain = create_chain();
    let create_replacement =
        |number| create_motion(&[create_joiner(number)], &[0], Departure::Drain);
    assert_eq!(decide_motion(&mut chain, create_replacement(1)), None);
    assert!(decide_motion(&mut chain, create_replacement(2)).unwrap().contains("already waits"));
    assert_eq!((get_status(&chain, 0), list_purposes(&chain)), (Status::Active, vec![]));

    chain.execute_block(10, &create_reports(&chain, 0..12, &[]));
    assert_eq!(get_status(&chain, 0), Status::Leaving);
}

#[test]
fn removing_a_silent_replacement_cancels_the_replacement() {
    let mut chain = create_chain();
    decide_motion(&mut chain, create_motion(&[create_joiner(1)], &[0], Departure::Drain));
    assert_eq!(decide_motion(&mut chain, create_motion(&[], &[ADDED.0], Departure::Drain)), None);
    chain.advance_time(&[1000; 10]);
    assert_eq!([0, ADDED.0].map(|id| get_status(&chain, id)), [Status::Active, Status::Retired]);
}

#[test]
fn motions_of_one_block_cannot_together_leave_six_firms() {
    let mut chain = create_chain();
    let motions = [[0, 1, 2], [3, 4, 5]].map(|ids| create_motion(&[], &ids, Departure::Drain));
    let entries = motions.map(|motion| sign_approvals(&chain, 9, &motion)).concat();
    let result = chain.execute_block(10, &entries);
    let expected = "6 firms would have an active auditor, expected at least 7";
    assert_eq!(list_refusals(&result), [None, Some(expected.into())]);
    assert_eq!(result.header.roster.version, 3);
}

#[test]
fn fourth_firm_with_an_unrepaired_loss_needs_force() {
    let mut chain = create_chain_with_transactions();
    assert_eq!(decide_motion(&mut chain, create_motion(&[], &[0, 1], LOSS)), None);
    assert_eq!(decide_motion(&mut chain, create_motion(&[], &[2], LOSS)), None);
    let refusal = decide_motion(&mut chain, create_motion(&[], &[3], LOSS)).unwrap();
    assert!(refusal.contains("could have 3 holders"), "{refusal}");
    assert_eq!([2, 3].map(|index| get_status(&chain, index)), [Status::Retired, Status::Active]);
    let forced = create_motion(&[], &[3], Departure::Loss { is_forced: true });
    assert_eq!(decide_motion(&mut chain, forced), None);
    assert_eq!(list_purposes(&chain).len(), 3);
}

#[test]
fn leaver_that_is_declared_lost_is_retired_at_once() {
    let mut chain = create_chain_with_transactions();
    decide_motion(&mut chain, create_motion(&[], &[0], Departure::Drain));
    assert_eq!(decide_motion(&mut chain, create_motion(&[], &[0], LOSS)), None);
    assert_eq!(get_status(&chain, 0), Status::Retired);
}

#[test]
fn report_of_a_retired_auditor_is_not_authenticated() {
    let mut chain = create_chain_with_transactions();
    chain.advance_time(&[1000; 12]);
    decide_motion(&mut chain, create_motion(&[], &[0], LOSS));
    // A vote on a settled batch makes the ledger repeat its `Settled` event.
    let event_counts = [0, 1].map(|index| {
        let (proof_root, outcomes) = (Digest([0; 32]), Outcomes::default());
        let vote = Vote { batch: 1, proof_root, policy_version: 1, outcomes };
        let (auditor, acknowledgements) = (AuditorId(index), Vec::new());
        let report = Report {
            auditor,
            height: 0,
            disk_counter: Default::default(),
            acknowledgements,
            votes: vec![vote],
        };
        let entry = chain.fixture.sign_entry(EntryBody::Report(report));
        let events = chain.execute_block(0, &[entry]).events;
        events.iter().filter(|it| matches!(it, Event::Settled { .. })).count()
    });
    assert_eq!(event_counts, [0, 1]);
}

#[test]
fn motion_drains_a_firm_but_cannot_start_an_epoch() {
    let mut chain = create_chain_with_transactions();
    let mut decide_change =
        |change| decide_motion(&mut chain, Motion::ChangeRoster(RosterChanges(vec![change])));
    assert_eq!(decide_change(RosterChange::DrainFirm(FirmId(11))), None);
    assert!(decide_change(RosterChange::StartEpoch(1)).unwrap().contains("only when consensus"));
    let purposes: Vec<_> =
        chain.ledger.get_status().campaigns.into_iter().map(|it| it.purpose).collect();
    assert!(purposes.contains(&Purpose::Drain(vec![AuditorId(11)])), "{purposes:?}");
}

#[test]
fn removals_leave_ten_firms() {
    let mut chain = create_chain();
    let mut remove_firms = |firms: &[u8]| {
        let changes = firms.iter().map(|&index| RosterChange::DrainFirm(FirmId(index))).collect();
        decide_motion(&mut chain, Motion::ChangeRoster(RosterChanges(changes)))
    };
    assert!(remove_firms(&[9, 10, 11]).unwrap().contains("9 firms would remain"));
    assert_eq!(remove_firms(&[10, 11]), None);
    assert!(remove_firms(&[9]).unwrap().contains("9 firms would remain"));
}

#[test]
fn loss_of_a_firm_from_before_the_upgrade_is_recognized_when_it_is_repeated() {
    for genesis_version in [2, GENESIS_VERSION] {
        let simulation = start_simulation(Config { genesis_version, ..Config::new(0, 8) });
        let (network, lost) = (simulation.network(), AuditorId(0));
        let mut joiner = network.get_auditor_record(lost).unwrap().clone();
        (joiner.name, joiner.address) = ("later".into(), "later:1".into());
        joiner.public_key = create_keystore(1).public_key();
        let firm = joiner.firm;
        let mut changes = vec![RosterChange::DrainAuditor(lost), RosterChange::RetireAuditor(lost)];
        changes.extend(
            (genesis_version == 2).then_some(RosterChange::StartRevisedRules { first_position: 1 }),
        );
        changes.push(RosterChange::AddAuditor(joiner));
        let network = network.apply_changes(&changes).unwrap();
        let may_repeat_loss = |leaver, firm| {
            let departure = Departure::Loss { is_forced: false };
            let change = AuditorChange { joiners: Vec::new(), leavers: vec![leaver], departure };
            change.may_repeat_unrecorded_loss(&network, firm)
        };
        assert_eq!(
            may_repeat_loss(network.find_auditor("later").unwrap(), firm),
            genesis_version == 2
        );
        assert!(!may_repeat_loss(lost, firm));
        assert!(!may_repeat_loss(AuditorId(1), network.get_firm(AuditorId(1)).unwrap()));

        // Before the switch, no loss has a record.
        changes.retain(|it| !matches!(it, RosterChange::StartRevisedRules { .. }));
        let network = simulation.network().apply_changes(&changes).unwrap();
        let (leavers, departure) =
            (vec![network.find_auditor("later").unwrap()], Departure::Loss { is_forced: false });
        let change = AuditorChange { joiners: Vec::new(), leavers, departure };
        assert_eq!(change.may_repeat_unrecorded_loss(&network, firm), genesis_version == 2);
    }
}
