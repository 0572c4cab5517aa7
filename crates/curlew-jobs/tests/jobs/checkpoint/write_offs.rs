//! Transactions that have lost their holders, and the motion that lets checkpoints continue.

use std::collections::{BTreeMap, BTreeSet};

use curlew_api::{StatementCheck, Verdicts, Wait};
use curlew_indexer::holder_reports::count_holders;
use curlew_indexer::listing::read_page;
use curlew_messages::NodeId;
use curlew_messages::byzantine::{AuditorBehaviour, MemberBehaviour};
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{DailyRule, DailyVerdict, RuleMarks};
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::{
    Blockage, Departure, DiskFinding, DiskReport, LostTransaction, MaintenanceEvent, Motion,
    PostBody, TOTALS_START,
};
use curlew_rules::{Currency, MemberId, SettlementDate};
use curlew_sim::{DiskState, Fault};
use curlew_store::vault::{Change, Vault};

use super::harness::*;
use super::totals::{RECEIVER, erase_latest_totals, wait_for_totals};
use crate::reshare::disks::restart_auditors;
use crate::support::{assert_motion_changes_nothing, crash_auditors, decide_motion, erase_disks};

const PAYMENT_COUNT: usize = 60;
const USD: Currency = Currency(*b"USD");
const BYSTANDER: Group = Group { member: MemberId(2), ..GROUP };
const CONSERVATION_ONLY: RuleMarks = RuleMarks::Only(DailyRule::Conservation);

fn describe_transaction(harness: &Harness, position: u64) -> LostTransaction {
    let (first_position, batch) =
        harness.simulation.batches().range(..=position).next_back().unwrap();
    let terms = batch.records[(position - first_position) as usize].terms;
    LostTransaction { position, member: batch.batch.member, terms }
}

pub fn write_off(harness: &mut Harness, positions: &[u64]) -> Result<(), String> {
    let transactions = positions.iter().map(|&it| describe_transaction(harness, it)).collect();
    decide_motion(&mut harness.simulation, &Motion::WriteOff(transactions))
}

#[track_caller]
fn assert_write_off_is_refused(harness: &mut Harness, positions: &[u64]) {
    assert!(write_off(harness, positions).unwrap_err().contains("is not lost"));
}

fn list_holders(harness: &Harness, position: u64) -> Vec<AuditorId> {
    harness.simulation.list_rows()[&position].iter().map(|&(holder, _)| holder).collect()
}

pub fn erase_shares(harness: &Harness, position: u64, share_count: usize) {
    for &holder in &list_holders(harness, position)[..share_count] {
        let vault = harness.simulation.get_vault(holder);
        vault.apply(vault.get_height(), &[Change::Erase(position..position + 1)]).unwrap();
    }
}

/// Requests the close of [`DATE`], and writes off `positions` when the status lists exactly those.
#[track_caller]
fn close_with_write_off(harness: &mut Harness, positions: &[u64]) -> BTreeMap<Group, DailyVerdict> {
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    harness.wait_until(|it| it.simulation.get_status().blockage.lost.iter().eq(positions));
    write_off(harness, positions).unwrap();
    let transactions = positions.iter().map(|&it| describe_transaction(harness, it)).collect();
    assert_motion_changes_nothing(&mut harness.simulation, &Motion::WriteOff(transactions));
    let verdicts = harness.wait_for_close(DATE);
    assert_eq!(harness.simulation.get_status().blockage, Default::default());
    verdicts
}

/// Checks that a payment of [`GROUP`] is written off, and that nothing singles out its receiver.
#[track_caller]
fn assert_receiver_is_hidden(harness: &mut Harness, verdicts: &BTreeMap<Group, DailyVerdict>) {
    let DailyVerdict { exposure, written_off, unauthenticated, .. } = verdicts[&GROUP];
    assert_eq!((exposure, written_off, unauthenticated), (false, RuleMarks::All, RuleMarks::None));
    assert_eq!(verdicts[&BYSTANDER].written_off, CONSERVATION_ONLY);
    assert_eq!(verdicts[&RECEIVER], DailyVerdict { group: RECEIVER, ..verdicts[&BYSTANDER] });
    for group in [RECEIVER, BYSTANDER] {
        assert_eq!(wait_for_totals(harness, group)[0].1, 0);
        let totals = harness.simulation.get_totals(group.member, DATE).unwrap();
        assert_eq!(totals.written_off, [(GROUP.member, EUR)]);
        let check = StatementCheck::new(&harness.create_statement(group, 0), &totals);
        assert!(check.matches_totals && check.written_off);
    }
}

/// Checks that exactly `positions` are written off in every listing and in the sender's lookups, that
/// nothing is pending, and that gateways with empty disks agree.
fn assert_gateways_serve_write_offs(harness: &mut Harness, positions: &[u64]) {
    let members = [GROUP.member, BYSTANDER.member];
    for has_empty_disks in [false, true] {
        if has_empty_disks {
            let crash = Fault::Crash(members.map(NodeId::Gateway).into(), DiskState::Empty);
            let crash = harness.simulation.begin_fault(crash);
            harness.simulation.end_fault(crash);
        }
        harness.run_for(5000);
        let states = (0..PAYMENT_COUNT).map(|it| harness.simulation.get_state(it).unwrap());
        let written_off = states.filter(|state| state.get_verdicts() == Verdicts::WRITTEN_OFF);
        let written_off = written_off.inspect(|state| assert!(state.satisfies(Wait::Verdict)));
        assert!(
            BTreeSet::from_iter(written_off.flat_map(|it| it.get_position())).iter().eq(positions)
        );
        for member in members {
            let listed = read_page(&harness.simulation.get_index(member), 0, usize::MAX)
                .unwrap()
                .transactions;
            assert!(listed.iter().all(|it| it.is_written_off == it.outcome.is_none()));
            assert!(
                listed.iter().filter(|it| it.is_written_off).map(|it| &it.position).eq(positions)
            );
            let (index, network) =
                (harness.simulation.get_index(member), harness.simulation.network());
            let holder_counts =
                count_holders(&index, None, network, &BTreeSet::new(), false).unwrap();
            assert_eq!(holder_counts.get(&0), Some(&(positions.len() as u64)));
            let totals = harness.simulation.get_gateway(member).unwrap().summary().totals;
            let expected = [listed.len(), positions.len()].map(|count| count as u64);
            assert_eq!([totals.accepted_count, totals.written_off_count], expected);
        }
    }
}

#[test]
fn day_closes_after_the_write_off_of_payments_that_accomplices_discarded() {
    let mut config = create_config(0, 10);
    config.faulty_auditors =
        [1, 2, 3].map(|id| (AuditorId(id), AuditorBehaviour::DiscardedShares)).into();
    config.faulty_members.extend([(GROUP.member, MemberBehaviour::WithheldShares)]);
    let mut harness = Harness::start(config);
    (0..PAYMENT_COUNT).for_each(|_| _ = harness.submit_payment(GROUP, 1, 1));
    harness.run_for(20_000);
    let mut undecided = Vec::new();
    for (first_position, batch) in harness.simulation.batches() {
        let indices = batch.get_accepted() - batch.verdicts.indices();
        undecided.extend(indices.iter().map(|index| first_position + index as u64));
    }
    assert_write_off_is_refused(&mut harness, &undecided);
    harness.wait_until(|it| it.simulation.get_status().blockage.lost.iter().eq(&undecided));
    write_off(&mut harness, &undecided).unwrap();
    assert!(harness.simulation.batches().values().all(|batch| batch.is_settled));
    assert_gateways_serve_write_offs(&mut harness, &undecided);
    // They have also discarded their shares of the other payments, which keep 4 holders.
    harness.simulation.change_auditors(
        0,
        &[1, 2, 3].map(AuditorId),
        Departure::Loss { is_forced: true },
    );
    let verdicts = harness.close_day(DATE);
    assert_receiver_is_hidden(&mut harness, &verdicts);
    let rows = harness.simulation.list_rows();
    assert!(!undecided.iter().any(|position| rows.contains_key(position)));
}

#[test]
fn payment_without_a_verdict_is_lost_only_if_its_holders_lack_their_shares() {
    for erased_count in [0, 2, 3] {
        let mut harness = Harness::start(create_config(0, 7).with_substitute_firm());
        harness.run_for(3000);
        // Six holders reach the ledger, but not each other.
        harness.simulation.set_frame_filter(|sender, recipient, _| match (sender, recipient) {
            (NodeId::Auditor(_), NodeId::Auditor(_)) => false,
            (NodeId::Gateway(_), NodeId::Auditor(auditor)) => auditor != AuditorId(6),
            _ => true,
        });
        harness.submit_payment(GROUP, 1, 1);
        harness.run_for(5000);
        let erased = Vec::from_iter((0..erased_count).map(AuditorId));
        let crash = crash_auditors(&mut harness.simulation, &erased);
        erased.iter().for_each(|&auditor| harness.simulation.erase_open_batches(auditor));
        harness.simulation.end_fault(crash);
        let outage = crash_auditors(&mut harness.simulation, &[AuditorId(5)]);
        for is_lost in [false, erased_count == 3] {
            harness.run_for(70_000);
            let blockage = harness.simulation.get_status().blockage;
            let actual = [blockage.lost.contains(&1), blockage.waiting.contains(&1)];
            assert_eq!(actual, [is_lost, !is_lost], "erased_count {erased_count}");
            assert_eq!(write_off(&mut harness, &[1]).is_ok(), is_lost);
            harness.simulation.end_fault(outage);
        }
        harness.simulation.set_frame_filter(|_, _, _| true);
        harness.wait_until(|it| it.simulation.batches()[&1].is_settled);
        assert_eq!(harness.simulation.batches()[&1].verdicts.get(0).is_some(), erased_count < 3);
    }
}

#[test]
fn payment_is_not_lost_while_holders_with_recorded_disk_faults_are_absent() {
    for has_old_vaults in [false, true] {
        let mut harness = Harness::start(create_config(0, 7));
        let faulty = Vec::from_iter((0..4).map(AuditorId));
        faulty.iter().for_each(|&auditor| harness.simulation.back_up_disk(auditor));
        // The restart advances the vaults beyond their backups.
        let crash = crash_auditors(&mut harness.simulation, &faulty);
        harness.simulation.end_fault(crash);
        harness.run_for(3000);
        harness.simulation.set_frame_filter(|sender, recipient, _| {
            !matches!((sender, recipient), (NodeId::Auditor(_), NodeId::Auditor(_)))
        });
        harness.submit_payment(GROUP, 1, 1);
        harness.run_for(5000);
        let simulation = &mut harness.simulation;
        for &auditor in &faulty {
            if has_old_vaults {
                let crash = crash_auditors(simulation, &[auditor]);
                simulation.restore_vault(auditor);
                simulation.end_fault(crash);
            } else {
                let (height, finding) =
                    (simulation.blocks().len() as u64, DiskFinding::Corruption(0..100));
                let report = DiskReport { auditor, height, nonce: u64::MAX, finding };
                simulation
                    .add_entry(simulation.fixture().sign_entry(EntryBody::DiskReport(report)));
            }
        }
        simulation.run_for(3000);
        assert_eq!(simulation.list_maintenance_events().filter_map(|it| it.get_loss()).count(), 4);
        let outage = crash_auditors(simulation, &faulty);
        harness.run_for(70_000);
        harness.wait_until(|it| {
            let Blockage { lost, waiting, .. } = it.simulation.get_status().blockage;
            lost.contains(&1) || waiting.contains(&1)
        });
        assert_write_off_is_refused(&mut harness, &[1]);
        harness.simulation.end_fault(outage);
        harness.simulation.set_frame_filter(|_, _, _| true);
        harness.wait_until(|it| it.simulation.batches()[&1].verdicts.get(0).is_some());
    }
}

#[test]
fn write_off_of_a_settled_payment_names_no_receiver_and_spares_other_currencies() {
    for erased_count in [4, 7] {
        let mut harness = Harness::start(create_config(0, 8));
        harness.set_policy(create_policy(3, &[EUR, USD], DAILY_LIMIT));
        let dollars = Group { currency: USD, ..GROUP };
        let positions = harness.pay([(GROUP, 1, 5), (GROUP, 2, 7), (dollars, 1, 9)]);
        erase_shares(&harness, positions[0], erased_count);
        harness.simulation.approve_motion(&Motion::CutOffDay(DATE));
        harness.wait_until(|it| !it.simulation.get_status().blockage.lost.is_empty());
        assert_write_off_is_refused(&mut harness, &positions[..2]);
        let misnamed =
            LostTransaction { member: MemberId(2), ..describe_transaction(&harness, positions[0]) };
        let refusal = decide_motion(&mut harness.simulation, &Motion::WriteOff(vec![misnamed]));
        assert!(refusal.unwrap_err().contains("another member"));
        write_off(&mut harness, &positions[..1]).unwrap();

        harness.state_balances(
            &[GROUP, RECEIVER, BYSTANDER, dollars].map(|it| harness.create_statement(it, 0)),
        );
        let verdicts = harness.close_day(DATE);
        assert_receiver_is_hidden(&mut harness, &verdicts);
        assert_eq!(verdicts[&dollars].conservation, Some(true));
        let checkpoint = harness.reports.last().unwrap().checkpoint;
        let certificate =
            harness.simulation.create_daily_certificate(checkpoint, RECEIVER).unwrap();
        assert_eq!(certificate.claims.written_off, CONSERVATION_ONLY);
    }
}

#[test]
fn true_statement_of_a_member_that_received_nothing_is_not_evaluated_either() {
    let mut harness = Harness::start(create_config(0, 8));
    let positions = harness.pay([(GROUP, 1, 5)]);
    erase_shares(&harness, positions[0], 4);
    harness.simulation.approve_motion(&Motion::CutOffDay(DATE));
    harness.wait_until(|it| !it.simulation.get_status().blockage.lost.is_empty());
    write_off(&mut harness, &positions).unwrap();
    harness.state_balances(&[RECEIVER, BYSTANDER].map(|it| harness.create_statement(it, 0)));
    let verdicts = harness.close_day(DATE);
    assert_receiver_is_hidden(&mut harness, &verdicts);
}

#[test]
fn payment_is_written_off_after_four_holders_lose_their_disks() {
    let mut harness = Harness::start(create_config(0, 8));
    let positions = harness.pay([(GROUP, 1, 5)]);
    let nodes = list_holders(&harness, positions[0]).into_iter().take(4).map(NodeId::Auditor);
    let crash = harness.simulation.begin_fault(Fault::Crash(nodes.collect(), DiskState::Empty));
    harness.simulation.end_fault(crash);
    let verdicts = close_with_write_off(&mut harness, &positions);
    assert_receiver_is_hidden(&mut harness, &verdicts);
}

#[test]
fn three_liars_and_an_outage_get_no_row_written_off_until_the_absent_are_declared_lost() {
    let mut harness = Harness::start(create_config(0, 12));
    let positions = harness.pay([(GROUP, 1, 5)]);
    let holders = list_holders(&harness, positions[0]);
    crash_auditors(&mut harness.simulation, &holders[3..]);
    let liars = holders[..3].to_vec();
    harness.simulation.set_post_filter(move |post| {
        if let (true, PostBody::Census(held)) = (liars.contains(&post.auditor), &mut post.body) {
            *held = Default::default();
        }
        true
    });
    harness.simulation.approve_motion(&Motion::CutOffDay(DATE));
    harness.wait_until(|it| !it.simulation.get_status().blockage.absent.is_empty());
    let blockage = harness.simulation.get_status().blockage;
    assert_eq!(blockage.waiting, BTreeSet::from([positions[0]]));
    assert_eq!(blockage.absent, holders[3..].iter().copied().collect());
    assert_write_off_is_refused(&mut harness, &positions);
    harness.simulation.change_auditors(0, &holders[3..], Departure::Loss { is_forced: true });
    assert_eq!(close_with_write_off(&mut harness, &positions)[&GROUP].written_off, RuleMarks::All);
}

#[test]
fn folded_payment_is_written_off_if_the_totals_that_include_it_are_lost() {
    let mut harness = Harness::start(create_config(0, 8));
    let positions = harness.pay([(GROUP, 1, 5), (BYSTANDER, 0, 7)]);
    assert!(harness.evaluate_exposure());
    erase_shares(&harness, positions[0], 4);
    erase_latest_totals(&harness);
    let verdicts = close_with_write_off(&mut harness, &positions[..1]);
    assert_receiver_is_hidden(&mut harness, &verdicts);
}

#[test]
fn written_off_statement_marks_only_its_own_conservation() {
    let mut harness = Harness::start(create_config(0, 8));
    harness.pay([(GROUP, 1, 5)]);
    harness.state_balances(&[harness.create_statement(RECEIVER, 0)]);
    harness.state_balances(&[harness.create_statement(GROUP, 0)]);
    harness.run_for(1000);
    let position = harness.simulation.get_status().positions.end - 1;
    erase_shares(&harness, position, 4);
    let verdicts = close_with_write_off(&mut harness, &[position]);
    assert_eq!(verdicts[&GROUP].written_off, CONSERVATION_ONLY);
    assert_eq!(verdicts[&RECEIVER].conservation, Some(true));

    let groups = [GROUP, RECEIVER].map(|it| Group { date: SettlementDate(DATE.0 + 1), ..it });
    for (group, opening_balance) in groups.into_iter().zip([-5, 5000]) {
        harness.state_balances(&[harness.create_statement(group, opening_balance)]);
    }
    let verdicts = harness.close_day(groups[0].date);
    assert!(verdicts[&groups[0]].unverified.is_set(), "its opening balance was not compared");
    assert!(!verdicts[&groups[1]].unverified.is_set());
    assert_eq!(verdicts[&groups[1]].conservation, Some(false));
}

/// The loss hits a closed date, one in its statement window, an open one, and an unfolded payment.
#[test]
fn dates_close_after_lost_totals_are_written_off() {
    let mut harness = Harness::start(create_config(0, 7));
    let groups =
        [0, 1, 2, 3, 4].map(|offset| Group { date: SettlementDate(DATE.0 + offset), ..GROUP });
    let [closed, filing, fixed, open, later] = groups;
    harness.pay([closed, filing, fixed, open].map(|group| (group, 1, 5)));
    harness.state_balances(&[harness.create_statement(closed, 0)]);
    assert_eq!(harness.close_day(closed.date)[&closed].conservation, Some(true));
    harness.state_balances(&[harness.create_statement(filing, -5)]);
    // Two further checkpoints fold the statement.
    harness.fix_totals(fixed.date);
    let refusal = decide_motion(&mut harness.simulation, &Motion::WriteOffTotals(1, Vec::new()));
    assert!(refusal.unwrap_err().contains("not lost"));

    let position = harness.pay([(Group { member: MemberId(2), ..open }, 1, 5)])[0];
    let nodes = (0..4).map(AuditorId).map(NodeId::Auditor);
    let crash = harness.simulation.begin_fault(Fault::Crash(nodes.collect(), DiskState::Empty));
    harness.simulation.end_fault(crash);
    harness.simulation.approve_motion(&Motion::CloseDay(filing.date));
    let expected = BTreeSet::from([Blockage::TOTALS_POSITION, position]);
    harness.wait_until(|it| it.simulation.get_status().blockage.lost == expected);
    harness.pay([(later, 1, 5)]);
    let motion = Motion::WriteOffTotals(1, vec![describe_transaction(&harness, position)]);
    decide_motion(&mut harness.simulation, &motion).unwrap();
    assert_motion_changes_nothing(&mut harness.simulation, &motion);
    let totals = harness.simulation.get_totals(fixed.member, fixed.date);
    assert_eq!(totals.err(), Some(curlew_gateway::TotalsError::NotHeld));

    assert_eq!(harness.wait_for_close(filing.date)[&filing].written_off, RuleMarks::All);
    assert_eq!(harness.close_day(fixed.date)[&fixed].written_off, RuleMarks::All);
    assert_eq!(harness.close_day(open.date)[&open].written_off, RuleMarks::All);
    harness.state_balances(&[harness.create_statement(later, 100)]);
    let verdict = harness.close_day(later.date)[&later];
    assert_eq!((verdict.exposure, verdict.conservation), (true, Some(true)));
    assert_eq!([verdict.written_off, verdict.unauthenticated], [RuleMarks::None; 2]);
    assert_eq!(harness.simulation.get_status().blockage, Default::default());
}

#[test]
fn refresh_finishes_with_five_stopped_auditors_after_a_write_off_before_the_upgrade() {
    let mut config = create_config(0, 8);
    (config.auditor_counts, config.genesis_version) = (vec![2; 8], 2);
    let mut harness = Harness::start(config);
    let positions = harness.pay([(GROUP, 1, 1)]);
    harness.run_for(300);
    erase_shares(&harness, positions[0], 7);
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    harness.wait_until(|it| it.simulation.get_status().blockage.lost.iter().eq(&positions));
    write_off(&mut harness, &positions).unwrap();
    let simulation = &mut harness.simulation;
    crash_auditors(simulation, &[0, 2, 4, 6, 8].map(AuditorId));
    simulation.activate_latest_version();
    decide_motion(simulation, &Motion::Refresh).unwrap();
    harness.wait_until(|it| {
        it.simulation.get_status().campaigns.iter().all(|campaign| campaign.end_time_ms.is_some())
    });
}

#[test]
fn census_follows_the_previous_one_within_thirteen_seconds_on_an_idle_ledger() {
    let mut harness = Harness::start(create_config(0, 10));
    let positions = harness.pay([(GROUP, 1, 1)]);
    harness.run_for(300);
    let holders = list_holders(&harness, positions[0]);
    erase_disks(&mut harness.simulation, &holders[..5]);
    harness.simulation.approve_motion(&Motion::CutOffDay(DATE));
    let count_censuses = |harness: &Harness| {
        let events = harness.simulation.list_maintenance_events();
        events.filter(|it| matches!(it, MaintenanceEvent::Census(_, start) if start.range.start >= TOTALS_START)).count()
    };
    harness.wait_until(|it| count_censuses(it) > 1);
    for census_count in 2..8 {
        assert!(
            harness.run_until(13_000, |it| count_censuses(it) > census_count),
            "census_count is {census_count}"
        );
    }
}

/// Restarts 4 holders of a new payment without their volumes, and waits until its position is listed as lost.
fn detach_volumes(harness: &mut Harness) -> (u64, Vec<AuditorId>) {
    let position = harness.pay([(GROUP, 1, 5)])[0];
    harness.run_for(1000);
    let holders = list_holders(harness, position)[..4].to_vec();
    holders.iter().for_each(|&holder| harness.simulation.back_up_disk(holder));
    restart_auditors(&mut harness.simulation, &holders, DiskState::Empty, 0);
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    harness.wait_until(|it| it.simulation.get_status().blockage.lost.contains(&position));
    (position, holders)
}

#[test]
fn payment_is_not_written_off_once_its_holders_volumes_are_back() {
    let mut harness = Harness::start(create_config(0, 8));
    let (position, holders) = detach_volumes(&mut harness);
    restart_auditors(&mut harness.simulation, &holders, DiskState::Old, 0);
    // The ledger records each of the two starts as a loss.
    let is_loss = |event: &&MaintenanceEvent| matches!(event, MaintenanceEvent::Lost(..));
    harness.wait_until(|it| it.simulation.list_maintenance_events().filter(is_loss).count() > 4);
    assert_write_off_is_refused(&mut harness, &[position]);
    assert_eq!(harness.wait_for_close(DATE)[&GROUP].written_off, RuleMarks::None);
}

#[test]
fn volumes_that_returned_before_the_upgrade_take_part_in_the_repair() {
    let mut harness =
        Harness::start(curlew_sim::Config { genesis_version: 2, ..create_config(0, 8) });
    let (_, holders) = detach_volumes(&mut harness);
    restart_auditors(&mut harness.simulation, &holders, DiskState::Old, 20_000);
    harness.simulation.activate_latest_version();
    assert_eq!(harness.wait_for_close(DATE)[&GROUP].written_off, RuleMarks::None);
}

#[test]
fn refresh_waits_for_no_absent_auditor_because_of_a_written_off_payment() {
    let mut harness = Harness::start(create_config(0, 9));
    let positions = harness.pay([(GROUP, 1, 5)]);
    let holders = list_holders(&harness, positions[0]);
    erase_disks(&mut harness.simulation, &holders[..4]);
    close_with_write_off(&mut harness, &positions);
    crash_auditors(&mut harness.simulation, &holders[..1]);
    decide_motion(&mut harness.simulation, &Motion::Refresh).unwrap();
    harness.wait_until(|it| {
        it.simulation.get_status().campaigns.iter().all(|it| it.end_time_ms.is_some())
    });
}
