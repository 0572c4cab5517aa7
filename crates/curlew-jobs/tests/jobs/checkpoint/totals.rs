//! Each member gets its own totals of a fixed date, and keeps getting them.

use std::cell::Cell;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use curlew_gateway::TotalsError;
use curlew_messages::byzantine::MemberBehaviour;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::checkpoint::{MEMBER_VECTOR_CURRENCY, TotalsShare};
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::{Motion, TOTALS_START};
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_rules::{BalanceStatement, Currency, MAX_AMOUNT, MemberId, SettlementDate};
use curlew_sim::{Config, DiskState, Fault};
use curlew_store::vault::{Change, Row, Vault};

use super::harness::*;

/// The receiver in most tests.
pub const RECEIVER: Group = Group { member: MemberId(1), ..GROUP };

const CURRENCIES: [Currency; 5] =
    [EUR, Currency(*b"GBP"), Currency(*b"USD"), Currency(*b"CHF"), Currency(*b"CAD")];

/// The requests for totals and their replies since [`record_traffic`].
#[derive(Default)]
pub struct Traffic {
    pub requesters: Vec<NodeId>,
    pub replies: Vec<(NodeId, TotalsShare)>,
}

pub fn record_traffic(harness: &mut Harness) -> Rc<RefCell<Traffic>> {
    let traffic = Rc::<RefCell<Traffic>>::default();
    let recorded = traffic.clone();
    harness.simulation.set_frame_filter(move |sender, recipient, frame| {
        let Traffic { requesters, replies } = &mut *recorded.borrow_mut();
        match codec::decode(frame) {
            Ok(Message::GetTotals) => requesters.push(sender),
            Ok(Message::Totals(_, shares)) => {
                replies.extend(shares.into_iter().map(|it| (recipient, it)))
            }
            _ => {}
        }
        true
    });
    traffic
}

/// Waits for the gateway of `group`, and returns what it has sent to and received from each member.
#[track_caller]
pub fn wait_for_totals(harness: &mut Harness, group: Group) -> Vec<(i128, i128)> {
    harness.wait_until(|it| it.simulation.get_totals(group.member, group.date).is_ok());
    let totals = harness.simulation.get_totals(group.member, group.date).unwrap();
    totals.currencies[&group.currency].iter().map(|total| (total.sent, total.received)).collect()
}

pub fn restart_gateway(harness: &mut Harness, member: MemberId, disk_state: DiskState) {
    let crash = Fault::Crash(vec![NodeId::Gateway(member)], disk_state);
    let crash = harness.simulation.begin_fault(crash);
    harness.run_for(300);
    harness.simulation.end_fault(crash);
}

/// Returns the holders of each stored copy of the vector of [`RECEIVER`], the latest last.
pub fn list_vector_copies(harness: &Harness) -> Vec<Vec<(AuditorId, Row)>> {
    let expected = Group { currency: MEMBER_VECTOR_CURRENCY, ..RECEIVER };
    let rows = harness.simulation.list_rows().split_off(&TOTALS_START).into_values();
    rows.filter(|it| Group::new(it[0].1.info.member, it[0].1.info.terms) == expected).collect()
}

/// Erases every share of the totals of the latest checkpoint.
pub fn erase_latest_totals(harness: &Harness) {
    let events = harness.simulation.blocks().iter().flat_map(|it| &it.certified.result.events);
    let latest = events.rev().find_map(|event| event.get_checkpoint_completion()).unwrap();
    for auditor in harness.simulation.fixture().network.auditors() {
        let changes = [Change::Discard(latest.job), Change::Erase(latest.totals.clone())];
        harness.simulation.get_vault(auditor).apply(0, &changes).unwrap();
    }
}

#[test]
fn receiver_finds_an_unannounced_cent_in_its_totals_and_passes() {
    let mut harness = Harness::start(create_config(0, 7));
    harness.pay([(GROUP, 1, 1), (GROUP, 2, 1), (RECEIVER, 2, 500)]);
    let get_totals = |harness: &Harness| harness.simulation.get_totals(RECEIVER.member, DATE);
    assert_eq!(get_totals(&harness).err(), Some(TotalsError::NotFixed));
    harness.fix_totals(DATE);
    assert_eq!(wait_for_totals(&mut harness, RECEIVER), [(0, 1), (0, 0), (500, 0)]);

    let booked =
        BalanceStatement { closing_balance: -500, ..harness.create_statement(RECEIVER, 0) };
    let discrepancy = get_totals(&harness).unwrap().compute_discrepancy(&booked);
    assert_eq!(discrepancy, -1);
    harness.state_balances(&[BalanceStatement { closing_balance: -500 - discrepancy, ..booked }]);
    assert_eq!(harness.close_day(DATE)[&RECEIVER].conservation, Some(true));
}

#[test]
fn totals_are_exact_by_date_currency_and_counterparty() {
    let mut harness = Harness::start(create_config(1, 7));
    let (dollars, next_date) = (Currency(*b"USD"), SettlementDate(DATE.0 + 1));
    harness.set_policy(create_policy(3, &[EUR, dollars], DAILY_LIMIT));
    harness.pay([(GROUP, 1, MAX_AMOUNT); 3].into_iter().chain([
        (RECEIVER, 0, 7),
        (Group { currency: dollars, ..RECEIVER }, 2, 8),
        (Group { date: next_date, ..GROUP }, 1, 9),
    ]));
    let empty_date = SettlementDate(DATE.0 - 1);
    [next_date, DATE, empty_date].into_iter().for_each(|date| harness.fix_totals(date));
    let large_total = 3 * i128::from(MAX_AMOUNT);
    for (group, expected) in [
        (GROUP, [(0, 0), (large_total, 7), (0, 0)]),
        (RECEIVER, [(7, large_total), (0, 0), (0, 0)]),
        (Group { currency: dollars, ..GROUP }, [(0, 0); 3]),
        (Group { currency: dollars, ..RECEIVER }, [(0, 0), (0, 0), (8, 0)]),
        (Group { date: next_date, ..RECEIVER }, [(0, 9), (0, 0), (0, 0)]),
    ] {
        assert_eq!(wait_for_totals(&mut harness, group), expected, "{group:?}");
    }
    assert!(harness.simulation.get_totals(GROUP.member, empty_date).unwrap().currencies.is_empty());
}

#[test]
fn every_gateway_fetches_unasked_at_the_cut_off_and_at_each_start() {
    let mut harness = Harness::start(create_config(2, 7));
    harness.pay([(GROUP, 1, 5)]);
    let traffic = record_traffic(&mut harness);
    harness.fix_totals(DATE);
    harness.run_for(2000);
    // Member 2 has neither sent nor received, and its requests do not show that.
    let requesters = traffic.take().requesters;
    let count_requests =
        |member| requesters.iter().filter(|&&it| it == NodeId::Gateway(MemberId(member))).count();
    assert_eq!([0, 1, 2].map(count_requests), [7; 3]);

    for disk_state in [DiskState::Current, DiskState::Empty] {
        // Without replies it has no totals, so they were not on its disk.
        harness.simulation.set_frame_filter(|_, _, frame| {
            !matches!(codec::decode(frame), Ok(Message::Totals(..)))
        });
        restart_gateway(&mut harness, RECEIVER.member, disk_state);
        harness.run_for(3000);
        let error = harness.simulation.get_totals(RECEIVER.member, DATE).err();
        assert_eq!(error, Some(TotalsError::Fetching));
        let traffic = record_traffic(&mut harness);
        assert_eq!(wait_for_totals(&mut harness, RECEIVER)[0], (0, 5));
        traffic.take();
        harness.run_for(20_000);
        assert_eq!(traffic.take().requesters, []);
    }
}

#[test]
fn auditor_serves_a_vector_only_to_its_members_gateway_and_at_a_bounded_rate() {
    let mut harness = Harness::start(create_config(3, 7));
    harness.pay([(GROUP, 1, 5)]);
    harness.fix_totals(DATE);
    harness.run_for(1000);
    let (traffic, gateway) = (record_traffic(&mut harness), NodeId::Gateway(RECEIVER.member));
    for sender in [gateway, gateway, NodeId::Auditor(AuditorId(1)), NodeId::Ledger(FirmId(0))] {
        let request = Message::GetTotals.to_frame();
        harness.simulation.send_frame(sender, NodeId::Auditor(AuditorId(0)), request);
    }
    harness.run_for(1000);
    let replies = traffic.take().replies.into_iter().map(|(node, share)| (node, share.position));
    let expected =
        list_vector_copies(&harness).into_iter().map(|it| (gateway, it[0].1.info.position));
    assert_eq!((expected.len(), Vec::from_iter(replies)), (2, Vec::from_iter(expected)));
}

#[test]
fn totals_outlast_the_close_later_checkpoints_a_refresh_and_restarts() {
    let mut harness = Harness::start(create_config(4, 8));
    harness.pay([(GROUP, 1, 5)]);
    harness.close_day(DATE);
    harness.pay([(Group { date: SettlementDate(DATE.0 + 4), ..GROUP }, 1, 6)]);
    (0..3).for_each(|_| drop(harness.run_checkpoint()));
    harness.simulation.approve_motion(&Motion::Refresh);
    harness
        .wait_until(|it| list_vector_copies(it).iter().flatten().all(|it| it.1.info.is_reshared()));
    let auditors = harness.simulation.fixture().network.auditors().map(NodeId::Auditor).collect();
    let outage = harness.simulation.begin_fault(Fault::Crash(auditors, DiskState::Current));
    restart_gateway(&mut harness, RECEIVER.member, DiskState::Current);
    harness.run_for(3000);
    harness.simulation.end_fault(outage);
    assert_eq!(wait_for_totals(&mut harness, RECEIVER)[0], (0, 5));
}

#[test]
fn totals_outlast_the_loss_of_the_committee_that_tags_or_that_copies_them() {
    for checkpoint_count in [1, 2] {
        let mut harness = Harness::start(create_config(5, 7));
        harness.pay([(GROUP, 1, 5)]);
        harness.simulation.approve_motion(&Motion::CutOffDay(DATE));
        harness.wait_until(|harness| harness.reports.len() == checkpoint_count);
        erase_latest_totals(&harness);
        harness.wait_until(|harness| harness.simulation.has_fixed_totals(DATE));
        harness.state_balances(&[harness.create_statement(RECEIVER, 0)]);
        assert_eq!(harness.close_day(DATE)[&RECEIVER].conservation, Some(true));
        restart_gateway(&mut harness, RECEIVER.member, DiskState::Current);
        assert_eq!(wait_for_totals(&mut harness, RECEIVER)[0], (0, 5));
    }
}

#[test]
fn vectors_of_the_oldest_closed_date_are_erased() {
    let mut harness = Harness::start(create_config(6, 7));
    let dates = Vec::from_iter((DATE.0 - 32..=DATE.0).map(SettlementDate));
    harness.pay(dates.iter().map(|&date| (Group { date, ..GROUP }, 1, 5)));
    dates.iter().for_each(|&date| drop(harness.close_day(date)));
    (0..2).for_each(|_| drop(harness.run_checkpoint()));
    let get_error = |date| harness.simulation.get_totals(RECEIVER.member, date).err();
    assert_eq!([dates[0], dates[1]].map(get_error), [Some(TotalsError::NotHeld), None]);
    let rows = harness.simulation.list_rows().split_off(&TOTALS_START);
    assert_eq!(rows.values().map(|it| it[0].1.info.terms.settlement_date).min(), Some(dates[1]));
}

#[test]
fn vectors_that_are_longer_than_any_transaction_survive_a_refresh() {
    let mut harness = Harness::start(Config { member_count: 128, ..create_config(7, 8) });
    harness.set_policy(create_policy(128, &CURRENCIES, DAILY_LIMIT));
    let groups = CURRENCIES.map(|currency| Group { currency, ..RECEIVER });
    harness.pay(groups.map(|group| (group, 127, 5)));
    harness.state_balances(&groups.map(|group| harness.create_statement(group, 0)));
    harness.simulation.approve_motion(&Motion::Refresh);
    harness
        .wait_until(|it| list_vector_copies(it).iter().flatten().all(|it| it.1.info.is_reshared()));
    restart_gateway(&mut harness, RECEIVER.member, DiskState::Current);
    assert_eq!(groups.map(|group| wait_for_totals(&mut harness, group)[127]), [(5, 0); 5]);
    let verdicts = harness.close_day(DATE);
    assert_eq!(groups.map(|group| verdicts[&group].conservation), [Some(true); 5]);
}

#[test]
fn dealing_beyond_the_usual_mailbox_budget_costs_no_attempt() {
    // Each of 128 auditors has a budget of 8 MiB, and these 800 groups with their vectors take 9.4 MB.
    let mut config =
        Config { member_count: 255, auditor_counts: vec![16; 8], ..create_config(0, 8) };
    // Unauthenticated totals are not compared with limits, which would take most of the test's time.
    let senders = Vec::from_iter((0..160).map(MemberId));
    config.faulty_members.extend(senders.iter().map(|&it| (it, MemberBehaviour::MixedGroupKeys)));
    let mut harness = Harness::start(config);
    harness.set_policy(create_policy(255, &CURRENCIES, DAILY_LIMIT));
    let groups = senders
        .iter()
        .flat_map(|&member| CURRENCIES.map(|currency| Group { member, currency, ..GROUP }));
    harness.pay(groups.flat_map(|group| [(group, 200, 1); 2]));
    harness.unauthenticated_members = senders;
    // A connection's queue is bounded, so at most 8 MiB of a dealing may await an acknowledgement.
    let (mut acknowledged_offsets, max_offset) = (BTreeMap::new(), Rc::new(Cell::new(0)));
    let sent_offset = max_offset.clone();
    harness.simulation.set_fragment_filter(move |sender, recipient, fragment| {
        // An acknowledgement has the round of its message, with this bit.
        let message = (fragment.job, fragment.round | 1 << 29);
        if fragment.bytes.is_empty() && fragment.offset > 0 {
            acknowledged_offsets.insert((message, recipient, sender), fragment.offset);
        } else {
            let acknowledged = acknowledged_offsets.get(&(message, sender, recipient));
            assert!(fragment.offset < acknowledged.unwrap_or(&0) + (8 << 20));
            sent_offset.set(sent_offset.get().max(fragment.offset));
        }
        true
    });
    harness.simulation.approve_motion(&Motion::CutOffDay(DATE));
    harness.wait_until(|it| it.simulation.has_fixed_totals(DATE) || it.list_attempts().len() > 2);
    assert!(harness.list_failed_attempts().is_empty());
    assert!(max_offset.get() >= 8 << 20);
}
