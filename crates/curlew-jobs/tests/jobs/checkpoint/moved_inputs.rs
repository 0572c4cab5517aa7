//! Daily verdicts whose inputs a lying auditor forces through resharing, alone or with a member.

use std::cell::Cell;
use std::rc::Rc;

use curlew_crypto::Extension;
use curlew_messages::byzantine::MemberBehaviour;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{CheckpointPost, DailyVerdict};
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::reshare::ReshareEvent;
use curlew_messages::maintenance::{MaintenanceEvent, PostBody, TOTALS_START};
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_proof::authenticator::TaggedVector;
use curlew_rules::MemberId;
use curlew_sim::{Config, JobBehaviour, JobLiar};

use super::delays::REPORT_BYTES;
use super::harness::*;
use super::progress::list_seeds;

const LIAR: AuditorId = AuditorId(4);
const CHEATER: MemberId = MemberId(2);

fn get_group(member: u8) -> Group {
    Group { member: MemberId(member), ..GROUP }
}

fn skip_roll_calls(harness: &mut Harness) {
    harness.simulation.set_post_filter(|post| {
        post.auditor != LIAR || post.body != PostBody::Checkpoint(CheckpointPost::Ready)
    });
}

/// Leaves the payments of [`CHEATER`] without their seats at the first auditor.
fn withhold_one_seat(harness: &mut Harness) {
    harness.simulation.set_frame_filter(|sender, recipient, frame| {
        (sender, recipient) != (NodeId::Gateway(CHEATER), NodeId::Auditor(AuditorId(0)))
            || !matches!(codec::decode(frame), Ok(Message::Deal(_)))
    });
}

/// Closes the day, and asserts the breach of [`GROUP`] and that only `cheater` ever has a mark.
#[track_caller]
fn assert_unmarked_close(mut harness: Harness, cheater: Option<MemberId>, case: &str) {
    assert!(!harness.close_day(DATE)[&GROUP].exposure, "{case}");
    let verdicts = harness.reports.iter().flat_map(|report| &report.verdicts);
    for verdict in verdicts.filter(|verdict| Some(verdict.group.member) != cheater) {
        assert!(
            !verdict.unverified.is_set() && !verdict.unauthenticated.is_set(),
            "{case}: {verdict:?}"
        );
    }
}

/// Runs checkpoints until the totals of the last `count` have 6 holders that include [`LIAR`]. It
/// changes one bit of its last message to one committee member, which then aborts alone.
fn remove_seats_of_totals(harness: &mut Harness, count: usize) {
    let (is_armed, mut last_round) = (Rc::new(Cell::new(false)), 0);
    let (trigger, attempts) = (is_armed.clone(), harness.attempts.clone());
    harness.simulation.set_fragment_filter(move |sender, _, fragment| {
        if attempts.borrow().contains_key(&fragment.job) {
            last_round = fragment.round.max(last_round);
            if (sender, fragment.round) == (LIAR, last_round) && trigger.replace(false) {
                let mut bytes = fragment.bytes.to_vec();
                let index = bytes.len() - REPORT_BYTES - 4;
                bytes[index] ^= 1;
                fragment.bytes = bytes.into();
            }
        }
        true
    });
    let mut consecutive_count = 0;
    while consecutive_count < count {
        let report_count = harness.reports.len();
        assert!(report_count < 50, "no committee member aborts");
        harness.pay([(GROUP, 1, DAILY_LIMIT), (get_group(1), 2, 5), (get_group(2), 0, 5)]);
        harness.wait_until(|harness| harness.reports.len() > report_count);
        harness.run_for(200);
        let (_, holders) = harness.simulation.list_rows().pop_last().unwrap();
        let has_missing_seat = holders.len() == 6 && holders.iter().any(|it| it.0 == LIAR);
        consecutive_count = if has_missing_seat { consecutive_count + 1 } else { 0 };
        is_armed.set(consecutive_count < count);
    }
}

/// Whether some totals had so few holders in a move that their tags were checked.
pub(super) fn has_checked_tags_of_totals(harness: &Harness) -> bool {
    harness.simulation.list_maintenance_events().any(|event| match event {
        MaintenanceEvent::Reshare(_, ReshareEvent::TagCheckStarted { positions, .. }) => {
            positions.iter().any(|position| position >= TOTALS_START)
        }
        _ => false,
    })
}

/// Has [`LIAR`] use wrong shares of totals with 6 holders, and returns whether they moved from 5.
fn run_attack_on_totals(seed: u64, checkpoint_count: usize, interval_ms: u64) -> bool {
    let mut config = Config::new(seed, 12).with_short_day_windows();
    config.schedule.checkpoint_interval_ms = interval_ms;
    let mut harness = Harness::start(config);
    remove_seats_of_totals(&mut harness, checkpoint_count);
    let vault = harness.simulation.get_vault(LIAR);
    for row in vault.list_all_rows().iter().filter(|row| row.info.position >= TOTALS_START) {
        vault.edit_row(row.info.position, |row| row.flow[0] += Extension::ONE);
    }
    skip_roll_calls(&mut harness);
    let (start_ms, report_count) = (harness.simulation.now_ms(), harness.reports.len());
    harness.pay([(GROUP, 1, 1)]);
    harness.wait_until(|harness| harness.reports.len() > report_count);
    let case = format!("{checkpoint_count} checkpoints, seed {seed}");
    assert!(harness.simulation.now_ms() - start_ms < 30_000, "{case}");
    let has_moved = has_checked_tags_of_totals(&harness);
    assert_unmarked_close(harness, None, &case);
    has_moved
}

#[test]
fn liar_among_six_holders_of_the_totals_marks_no_verdict() {
    // Two checkpoints within the delay of a missing-seat repair leave no complete fallback either.
    for (checkpoint_count, interval_ms) in [(1, 25_000), (2, 2000)] {
        // An earlier repair can restore the seventh holder first. Such a run does not count.
        let seeds = (0..8 * list_seeds().end)
            .filter(|&seed| run_attack_on_totals(seed, checkpoint_count, interval_ms));
        assert_eq!(seeds.take(list_seeds().count()).count(), list_seeds().count());
    }
}

/// [`LIAR`] skips roll calls, so that every row of which it is one of 6 holders must move.
fn assert_breach_shows_in_time(seed: u64, liar: JobLiar, behaviour: Option<MemberBehaviour>) {
    let mut config = Config {
        job_liars: [(LIAR, liar)].into(),
        ..Config::new(seed, 12).with_short_day_windows()
    };
    config.faulty_members.extend(behaviour.map(|behaviour| (CHEATER, behaviour)));
    let mut harness = Harness::start(config);
    harness.unauthenticated_members = vec![CHEATER];
    skip_roll_calls(&mut harness);
    withhold_one_seat(&mut harness);
    let start_ms = harness.simulation.now_ms();
    harness.pay_total(DAILY_LIMIT + 1);
    harness.pay((0..16).map(|_| (get_group(CHEATER.0), 1, 1)));
    let is_breach = |verdict: &DailyVerdict| verdict.group == GROUP && !verdict.exposure;
    harness.wait_until(|it| it.reports.iter().flat_map(|report| &report.verdicts).any(is_breach));
    let (duration_ms, case) =
        (harness.simulation.now_ms() - start_ms, format!("{liar:?}, {behaviour:?}, seed {seed}"));
    assert!(duration_ms < 60_000, "{case}: {duration_ms} ms of virtual time");
    assert_unmarked_close(harness, behaviour.and(Some(CHEATER)), &case);
}

#[test]
fn liar_among_six_holders_of_payments_delays_no_breach_and_marks_no_verdict() {
    for behaviour in JobBehaviour::ALL {
        for seed in list_seeds() {
            let probability = [1.0, 0.3][seed as usize % 2];
            assert_breach_shows_in_time(seed, JobLiar { behaviour, probability }, None);
        }
    }
}

#[test]
fn member_and_liar_delay_no_other_breach_and_mark_no_other_verdict() {
    let liar = JobLiar { behaviour: JobBehaviour::CorruptedRows, probability: 1.0 };
    let wrong_tags = TaggedVector::ALL.map(MemberBehaviour::WrongAuthenticators);
    for behaviour in wrong_tags.into_iter().chain([MemberBehaviour::MixedGroupKeys]) {
        list_seeds().for_each(|seed| assert_breach_shows_in_time(seed, liar, Some(behaviour)));
    }
}

#[test]
fn failing_repair_of_missing_seats_delays_no_checkpoint() {
    let mut harness = Harness::start(Config::new(0, 12).with_short_day_windows());
    withhold_one_seat(&mut harness);
    let attempts = harness.attempts.clone();
    harness.simulation.set_fragment_filter(move |_, _, it| attempts.borrow().contains_key(&it.job));
    harness.pay((0..16).map(|_| (get_group(CHEATER.0), 1, 1)));
    harness.wait_until(|harness| !harness.reports.is_empty());
    let status = harness.simulation.get_status();
    assert!(status.campaigns[0].exception_count > 0);
    assert!(status.time_ms < status.schedule.checkpoint_interval_ms + 3000, "{status:?}");
}
