//! A member's removal shows ledger nodes the counterparty of no payment that is in flight.

use std::collections::BTreeMap;

use curlew_api::{PaymentState, RefusalReason, Wait};
use curlew_messages::entry::{EntryBody, TransactionRecord};
use curlew_messages::maintenance::day::WallTime;
use curlew_messages::maintenance::{DayWindows, Motion};
use curlew_rules::{PaymentRecord, SettlementDate};
use curlew_sim::{Config, FIRST_DATE, Simulation};

use crate::final_refusals::drop_submissions;
use crate::idempotency::{admit_payment, create_record, drop_deals, erase_gateway, tag_payment};
use crate::support::*;

const INELIGIBLE: PaymentState = PaymentState::Refused(RefusalReason::MemberNotEligible);

/// Removes [`OTHER_MEMBER`], and runs until the gateways have the policy with its last date.
pub fn remove_member(simulation: &mut Simulation) {
    simulation.remove_member(OTHER_MEMBER);
    simulation.run_for(2000);
    assert!(simulation.network().get_member_record(OTHER_MEMBER).unwrap().last_date.is_some());
}

/// Starts a network whose date window ends `future_day_count` days after [`FIRST_DATE`].
pub fn start_with_window(future_day_count: Option<u16>) -> Simulation {
    let day_windows = Some(DayWindows { future_day_count, ..DayWindows::default() });
    let mut simulation = start_simulation(Config { day_windows, ..Config::new(0, 7) });
    set_today(&mut simulation, 0);
    simulation
}

fn set_today(simulation: &mut Simulation, day_offset: u16) {
    simulation.attest_time(WallTime::from_date(SettlementDate(FIRST_DATE.0 + day_offset), 0));
    simulation.run_for(1000);
}

/// Returns a payment to [`OTHER_MEMBER`] that settles `day_offset` days after [`FIRST_DATE`].
pub fn create_dated_record(
    simulation: &Simulation,
    payment_id: &str,
    day_offset: u16,
) -> PaymentRecord {
    let settlement_date = SettlementDate(FIRST_DATE.0 + day_offset).to_string();
    PaymentRecord { settlement_date, ..create_record(simulation, payment_id) }
}

/// Returns the records that ledger nodes have seen in `frames`, by id tag, under `policy_version` or later.
fn list_submitted(frames: &Frames, policy_version: u64) -> BTreeMap<[u8; 16], TransactionRecord> {
    let frames = frames.borrow();
    let records = frames.iter().flat_map(|frame| match decode_entry(&frame.2) {
        Some(EntryBody::Submission(it)) if it.policy_version >= policy_version => it.records,
        _ => Vec::new(),
    });
    records.map(|record| (record.id_tag.0, record)).collect()
}

fn count_submitted(frames: &Frames) -> usize {
    list_submitted(frames, 0).len()
}

/// No submission reaches a ledger node for 20 s. With `has_restart`, the member then sends its payments again.
#[test]
fn submission_that_a_removal_voids_shows_ledger_nodes_no_counterparty() {
    for has_restart in [false, true] {
        let mut simulation = start_with_window(Some(30));
        let frames = drop_submissions(&mut simulation);
        let mut payments = simulation.submit_payments(MEMBER, 19, 0);
        payments.push(simulation.submit_record(create_dated_record(&simulation, "last", 30)));
        remove_member(&mut simulation);
        simulation.run_for(20_000);
        if has_restart {
            erase_gateway(&mut simulation);
            frames.borrow_mut().clear();
            payments.into_iter().for_each(|index| simulation.resubmit_payment(index));
            simulation.run_for(2000);
        }
        assert_eq!(list_submitted(&frames, 2).len(), 20, "a payment is not submitted again");
        deliver_all_frames(&mut simulation);
        simulation.run_for(3000);
        assert_eq!(count_accepted(&simulation), 20);
        assert_clean(simulation);
    }
}

#[test]
fn payments_beyond_the_window_look_alike_after_a_removal_also_if_it_moves() {
    for (day_offset, reason) in
        [(0, RefusalReason::DateOutsideWindow), (1, RefusalReason::PolicyChanged)]
    {
        let mut simulation = start_with_window(Some(30));
        let frames = drop_submissions(&mut simulation);
        let payments = [1, 2].map(|index| {
            let counterparty = simulation.fixture().members.names()[index].clone();
            let record = create_dated_record(&simulation, &counterparty, 31);
            simulation.submit_record(PaymentRecord { counterparty, ..record })
        });
        remove_member(&mut simulation);
        set_today(&mut simulation, day_offset);
        simulation.change_policy();
        simulation.run_for(2000);
        let records = Vec::from_iter(list_submitted(&frames, 3).into_values());
        assert_eq!(records.len(), 2);
        assert_eq!(
            (records[0].terms, records[0].commitment),
            (records[1].terms, records[1].commitment)
        );
        deliver_all_frames(&mut simulation);
        for payment in payments {
            let state = wait_for_state(&mut simulation, payment, Wait::Accepted);
            assert_eq!(state, PaymentState::Refused(reason));
        }
    }
}

#[test]
fn every_submitted_payment_is_accepted_after_a_removal() {
    for has_policy_change in [false, true] {
        let mut simulation = start_simulation(Config::new(0, 7));
        let frames = drop_submissions(&mut simulation);
        simulation.submit_payments(MEMBER, 19, 0);
        simulation.submit_record(create_record(&simulation, "to-leaver"));
        remove_member(&mut simulation);
        if has_policy_change {
            simulation.change_policy();
            simulation.run_for(2000);
        }
        deliver_all_frames(&mut simulation);
        simulation.run_for(3000);
        assert_eq!((count_submitted(&frames), count_accepted(&simulation)), (20, 20));
        assert_clean(simulation);
    }
}

#[test]
fn attempt_that_is_refused_after_the_removal_of_its_counterparty_is_retried() {
    let mut simulation = start_simulation(Config::new(0, 7));
    drop_deals(&mut simulation);
    let payment = simulation.submit_record(create_record(&simulation, "a"));
    simulation.run_for(2000);
    remove_member(&mut simulation);
    deliver_all_frames(&mut simulation);
    assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    assert!(simulation.batches().len() > 1);
    assert_clean(simulation);
}

#[test]
fn removal_refuses_no_payment_of_a_backlog() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let frames = drop_submissions(&mut simulation);
    let mut payment_count = 0;
    while count_submitted(&frames) == payment_count {
        for _ in 0..256 {
            let record = create_record(&simulation, &payment_count.to_string());
            let payment = tag_payment(&simulation, &record);
            assert_eq!(admit_payment(&mut simulation, payment), Ok(PaymentState::Pending));
            payment_count += 1;
        }
        simulation.run_for(600);
    }
    remove_member(&mut simulation);
    deliver_all_frames(&mut simulation);
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_accepted(it) == payment_count));
}

#[test]
fn leaver_gets_no_payment_after_its_last_date_and_completes_none_of_its_own() {
    let mut simulation = start_with_window(Some(30));
    drop_submissions(&mut simulation);
    let own_payment = submit_payment(&mut simulation, OTHER_MEMBER);
    remove_member(&mut simulation);
    deliver_all_frames(&mut simulation);
    set_today(&mut simulation, 1);
    let payment = tag_payment(&simulation, &create_dated_record(&simulation, "a", 31));
    for _ in 0..2 {
        assert_eq!(admit_payment(&mut simulation, payment.clone()), Ok(INELIGIBLE));
        erase_gateway(&mut simulation);
    }
    assert_eq!(wait_for_state(&mut simulation, own_payment, Wait::Accepted), INELIGIBLE);
    assert_eq!(count_accepted(&simulation), 0);
    assert_clean(simulation);
}

#[test]
fn removal_needs_an_attested_time_and_no_unconfirmed_step() {
    let mut simulation = start_simulation(Config::new(0, 7));
    for day_offsets in [&[][..], &[0, 400]] {
        day_offsets.iter().for_each(|&offset| set_today(&mut simulation, offset));
        simulation.approve_motion(&Motion::RemoveMember(OTHER_MEMBER));
        simulation.run_for(1000);
        assert_eq!(simulation.network().roster_id().version, 0);
    }
    set_today(&mut simulation, 0);
    remove_member(&mut simulation);
    let record = simulation.network().get_member_record(OTHER_MEMBER).unwrap();
    assert_eq!(record.last_date, Some(SettlementDate(FIRST_DATE.0 + 30)));
}

#[test]
fn drain_of_version_3_ends_with_a_last_date_only_after_the_switch() {
    for has_switch in [false, true] {
        let day_windows = Some(DayWindows::default());
        let config = Config { genesis_version: 3, day_windows, ..Config::new(0, 7) };
        let mut simulation = start_simulation(config);
        simulation.remove_member(OTHER_MEMBER);
        simulation.run_for(2000);
        let get_record =
            |it: &Simulation| it.network().get_member_record(OTHER_MEMBER).cloned().unwrap();
        assert!(get_record(&simulation).is_draining);
        if has_switch {
            simulation.activate_latest_version();
        }
        assert!(simulation.run_until(TIMEOUT_MS, |it| !get_record(it).is_draining));
        assert_eq!(get_record(&simulation).last_date.is_some(), has_switch);
    }
}
