//! Three lying firms that have a row left out of the totals. That error is the row's secret value, so
//! the `daily_conservation` of a correct statement would show whether the member has received it.

use std::cell::RefCell;
use std::rc::Rc;

use curlew_crypto::Extension;
use curlew_messages::NodeId;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::checkpoint::{CheckpointPost, Failure};
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::{Motion, PositionSet, PostBody};
use curlew_rules::MemberId;
use curlew_sim::Config;
use curlew_store::vault::{Change, Vault};

use super::dealings::{RUN_ROUND, replace_claimed_flows, shift_dealing};
use super::harness::*;
use crate::support::crash_auditors;

/// The firms 0 to 2 lie.
const LYING_FIRM_COUNT: u8 = 3;
const ROW_COUNT_INDEX: usize = 0;

/// Makes the liars add 1 to the row count in the sums and in every run, and claim every position. A
/// simulated liar cannot change its messages to itself, so the one of each firm without a seat does it.
fn forge_row_count(harness: &mut Harness) {
    let (attempts, network) =
        (harness.attempts.clone(), harness.simulation.fixture().network.clone());
    harness.simulation.set_fragment_filter(move |sender, recipient, fragment| {
        let (attempts, firm) = (attempts.borrow(), network.get_firm(sender).unwrap());
        let Some(attempt) = attempts.get(&fragment.job) else { return true };
        if firm < FirmId(LYING_FIRM_COUNT) && !attempt.list_members().contains(&sender) {
            let shifts_run = |pair: [FirmId; 2]| {
                (0..LYING_FIRM_COUNT).map(FirmId).find(|it| !pair.contains(it)) == Some(firm)
            };
            let (errors, shifts_sum) = ([(ROW_COUNT_INDEX, Extension::ONE)], firm == FirmId(2));
            shift_dealing(&network, attempt, recipient, fragment, &errors, shifts_sum, shifts_run);
            if fragment.round == RUN_ROUND {
                replace_claimed_flows(fragment, &attempt.flows.clone().collect());
            }
        }
        true
    });
}

/// Returns what the members post at the end of the first attempt at a close, in which the only
/// payment has `honest_holder_count` participating holders.
fn observe_close(honest_holder_count: usize) -> Vec<CheckpointPost> {
    let auditor_counts = vec![3, 3, 3, 2, 2, 2, 2];
    let mut harness = Harness::start(Config { auditor_counts, ..create_config(0, 7) });
    let position = harness.pay([(GROUP, 1, DAILY_LIMIT + 1)])[0];
    let rows = harness.simulation.list_rows();
    let holders: Vec<AuditorId> = rows[&position].iter().map(|&(holder, _)| holder).collect();
    crash_auditors(&mut harness.simulation, &holders[..holders.len() - honest_holder_count]);

    forge_row_count(&mut harness);
    let posts = Rc::new(RefCell::new(Vec::new()));
    let recorded = posts.clone();
    harness.simulation.set_post_filter(move |post| match &post.body {
        PostBody::Checkpoint(post @ (CheckpointPost::Vote { .. } | CheckpointPost::Abort(_))) => {
            recorded.borrow_mut().push(post.clone());
            false
        }
        _ => true,
    });
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    harness.wait_until(|_| posts.borrow().len() >= 7);
    posts.take()
}

#[test]
fn three_firms_that_forge_the_row_count_get_no_verdict_without_the_row() {
    // The ledger ignores missing holders that fewer than 3 firms report.
    for honest_holder_count in [2, 0] {
        let expected = vec![CheckpointPost::Abort(Failure::MissingRows); 7];
        assert_eq!(observe_close(honest_holder_count), expected, "{honest_holder_count} holders");
    }
}

#[test]
fn row_at_a_refused_position_replaces_no_accepted_one() {
    let mut harness = Harness::start(create_config(0, 7));
    harness.simulation.set_frame_filter(|sender, recipient, _| {
        !matches!((sender, recipient), (NodeId::Gateway(MemberId(2)), NodeId::Auditor(_)))
    });
    let position = harness.pay([(GROUP, 1, 1)])[0];
    harness.submit_payment(Group { member: MemberId(2), ..GROUP }, 1, 1);
    harness.wait_until(|it| {
        it.simulation.batches().get(&(position + 1)).is_some_and(|it| it.is_settled)
    });
    assert!(harness.simulation.batches()[&(position + 1)].get_accepted().is_empty());
    for (holder, mut row) in harness.simulation.list_rows().remove(&position).unwrap() {
        let vault = harness.simulation.get_vault(holder);
        vault.apply(0, &[Change::Erase(position..position + 1)]).unwrap();
        row.info.position += 1;
        vault.insert_row(row);
    }
    harness.simulation.approve_motion(&Motion::CutOffDay(DATE));
    harness.wait_until(|it| {
        !it.reports.is_empty() || it.simulation.get_status().blockage.lost.contains(&position)
    });
    assert_eq!(harness.reports, []);
}

#[test]
fn two_firms_that_claim_no_row_cost_no_attempt() {
    // With one firm down, most rows have exactly 4 honest holders.
    let mut harness = Harness::start(create_config(0, 8));
    harness.pay_total(DAILY_LIMIT + 1);
    crash_auditors(&mut harness.simulation, &[AuditorId(7)]);
    harness.simulation.set_fragment_filter(|sender, _, fragment| {
        if sender < AuditorId(2) && fragment.round == RUN_ROUND {
            replace_claimed_flows(fragment, &PositionSet::default());
        }
        true
    });
    assert!(!harness.close_day(DATE)[&GROUP].exposure);
    assert!(harness.list_failed_attempts().is_empty());
}

#[test]
fn claim_with_more_positions_than_the_range_is_attributed_to_its_dealer() {
    const LIAR: AuditorId = AuditorId(0);
    let mut harness = Harness::start(create_config(0, 8));
    harness.pay_total(DAILY_LIMIT + 1);
    harness.simulation.set_fragment_filter(|sender, _, fragment| {
        if sender == LIAR && fragment.round == RUN_ROUND {
            replace_claimed_flows(fragment, &(0..100).collect());
        }
        true
    });
    assert!(!harness.close_day(DATE)[&GROUP].exposure);
    assert!(!harness.list_attempts().last().unwrap().is_participant(LIAR));
}
