//! Auditors that lie. Each scenario has a total one unit above its limit, which a liar would hide.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use curlew_crypto::{Element, Extension, Seat, packing};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::checkpoint::{
    CheckpointPost, DailyOutcomes, Failure, MissingHolders, RuleOutcome, SubjectOutcome,
};
use curlew_messages::maintenance::{Motion, PostBody};
use curlew_messages::message::JobFragment;
use curlew_sim::{Config, reconstruct};

use super::dealings::{
    FIRST_AUTHENTICATOR_ROUND, FIRST_COMPARISON_ROUND, FIRST_TAG_ROUND, POWER_ROUND, RUN_ROUND,
    SUM_ROUND, TOTAL_INDEX, shift_dealing,
};
use super::delays::REPORT_BYTES;
use super::harness::*;
use crate::support::crash_auditors;

const ABSENT: AuditorId = AuditorId(8);
const LIAR: AuditorId = AuditorId(4);
const LIAR_FIRM: FirmId = FirmId(4);

/// Makes `sum_liar` lower the total by one unit. For each run, `select_liar` names the auditor that
/// matches that in its term.
fn falsify_total(
    harness: &mut Harness,
    sum_liar: Option<AuditorId>,
    select_liar: impl Fn([FirmId; 2]) -> Option<AuditorId> + 'static,
) {
    let (attempts, network) =
        (harness.attempts.clone(), harness.simulation.fixture().network.clone());
    harness.simulation.set_fragment_filter(move |sender, recipient, fragment| {
        if let Some(attempt) = attempts.borrow().get(&fragment.job) {
            let errors = [(TOTAL_INDEX, -Extension::ONE)];
            let shifts_run = |pair| select_liar(pair) == Some(sender);
            let shifts_sum = Some(sender) == sum_liar;
            shift_dealing(&network, attempt, recipient, fragment, &errors, shifts_sum, shifts_run);
        }
        true
    });
}

fn falsify_posts(
    harness: &mut Harness,
    mut edit: impl FnMut(&mut CheckpointPost) -> bool + 'static,
) {
    harness.simulation.set_post_filter(move |post| match &mut post.body {
        PostBody::Checkpoint(body) if post.auditor == LIAR => edit(body),
        _ => true,
    });
}

/// Passes the liar's messages of `round` through `edit`, with the seat index of their recipient.
fn falsify_round(harness: &mut Harness, round: u32, edit: fn(usize, &mut JobFragment) -> bool) {
    let attempts = harness.attempts.clone();
    harness.simulation.set_fragment_filter(move |sender, recipient, fragment| {
        let members = attempts.borrow().get(&fragment.job).map(Attempt::list_members);
        let seat_index = members.and_then(|members| members.iter().position(|&id| id == recipient));
        sender != LIAR
            || fragment.round != round
            || seat_index.is_none_or(|index| edit(index, fragment))
    });
}

pub fn flip_bit(fragment: &mut JobFragment) -> bool {
    let mut bytes = fragment.bytes.to_vec();
    let index = bytes.len() / 2;
    bytes.get_mut(index).into_iter().for_each(|byte| *byte ^= 1);
    fragment.bytes = bytes.into();
    true
}

/// Closes the day with one of 12 firms down after `lie` has set up the liar, and returns the harness
/// and the virtual time that the close took.
fn close_with_liar(seed: u64, lie: impl FnOnce(&mut Harness)) -> (Harness, u64) {
    let mut harness = Harness::start(create_config(seed, 12));
    harness.pay_total(DAILY_LIMIT + 1);
    crash_auditors(&mut harness.simulation, &[ABSENT]);
    lie(&mut harness);
    let duration_ms = harness.close_with_breach();
    (harness, duration_ms)
}

/// Runs `lie` with seeds until it has failed an attempt with the liar on the committee, and with
/// at least `CURLEW_SEED_COUNT` of them. With 30 s between checkpoints, 30 s for all attempts show a
/// breach within 60 s.
#[track_caller]
fn assert_liar_is_bypassed(lie: impl Fn(&mut Harness)) {
    let min_seed_count = std::env::var("CURLEW_SEED_COUNT").map_or(0, |text| text.parse().unwrap());
    let mut has_failed_attempt = false;
    for seed in 0.. {
        if has_failed_attempt && seed >= min_seed_count {
            return;
        }
        assert!(has_failed_attempt || seed < 16, "the lie has no effect");
        let (harness, duration_ms) = close_with_liar(seed, &lie);
        assert!(duration_ms < 30_000, "seed {seed}: {duration_ms} ms of virtual time");
        let attempts = harness.list_failed_attempts();
        has_failed_attempt |= attempts.first().is_some_and(|it| it.list_members().contains(&LIAR));
    }
}

#[test]
fn false_sums_are_attributed_to_their_dealer() {
    assert_liar_is_bypassed(|harness| falsify_total(harness, Some(LIAR), |_| None));
}

#[test]
fn false_sums_with_matching_runs_are_detected() {
    assert_liar_is_bypassed(|harness| falsify_total(harness, Some(LIAR), |_| Some(LIAR)));
}

#[test]
fn holder_that_changes_its_stored_share_is_detected() {
    assert_liar_is_bypassed(|harness| {
        for position in 1..=24 {
            harness
                .simulation
                .get_vault(LIAR)
                .edit_row(position, |row| row.flow[1] += -Extension::ONE);
        }
    });
}

#[test]
fn dealings_that_are_withheld_or_no_cubics_are_detected() {
    for round in [SUM_ROUND, RUN_ROUND] {
        assert_liar_is_bypassed(|harness| falsify_round(harness, round, |seat, _| seat != 5));
        assert_liar_is_bypassed(|harness| {
            falsify_round(harness, round, |seat, fragment| seat != 1 || flip_bit(fragment));
        });
    }
}

#[test]
fn committee_member_that_lies_or_falls_silent_is_replaced() {
    for round in
        [3, 6, 9, FIRST_AUTHENTICATOR_ROUND + 13, FIRST_TAG_ROUND + 10, FIRST_COMPARISON_ROUND + 13]
    {
        assert_liar_is_bypassed(|harness| falsify_round(harness, round, |_, it| flip_bit(it)));
    }
    assert_liar_is_bypassed(|harness| falsify_round(harness, POWER_ROUND, |seat, _| seat != 2));
}

#[test]
fn committee_member_that_lies_only_about_conservation_is_replaced() {
    // Without a statement, the authenticators' session ends before this round.
    const ROUND: u32 = FIRST_AUTHENTICATOR_ROUND + 33;
    for edit in [|seat, _: &mut _| seat != 2, |_, fragment: &mut _| flip_bit(fragment)] {
        assert_liar_is_bypassed(|harness| {
            harness.state_balances(&[harness.create_statement(GROUP, 0)]);
            falsify_round(harness, ROUND, edit);
        });
    }
}

#[test]
fn auditor_that_also_lies_in_the_repairs_is_bypassed() {
    assert_liar_is_bypassed(|harness| {
        harness.simulation.set_fragment_filter(|sender, _, it| sender != LIAR || flip_bit(it));
    });
}

#[test]
fn firm_that_is_silent_in_the_computation_is_on_one_committee_at_most() {
    for seed in 0..4 {
        let config = Config { auditor_counts: vec![5; 8], ..create_config(seed, 8) };
        let mut harness = Harness::start(config);
        harness.pay_total(DAILY_LIMIT + 1);
        let is_liar = |auditor: &AuditorId| auditor.0 < 5;
        harness
            .simulation
            .set_fragment_filter(move |sender, _, it| !is_liar(&sender) || it.round != POWER_ROUND);
        assert!(!harness.evaluate_exposure(), "seed {seed}");
        let committees = harness.list_attempts().into_iter().map(|it| it.list_members());
        assert!(
            committees.filter(|members| members.iter().any(is_liar)).count() <= 1,
            "seed {seed}"
        );
    }
}

#[test]
fn false_and_withheld_posts_are_bypassed() {
    assert_liar_is_bypassed(|harness| {
        falsify_posts(harness, |post| !matches!(post, CheckpointPost::Dealt(_)))
    });
    for failure in [
        Failure::Suspects((0..12).map(AuditorId).collect()),
        Failure::Suspects(vec![AuditorId(0), AuditorId(4000)]),
        Failure::Runs(vec![FirmId(0)]),
        Failure::MissingRows,
    ] {
        assert_liar_is_bypassed(|harness| {
            let failure = failure.clone();
            falsify_posts(harness, move |post| {
                if *post == CheckpointPost::Frozen {
                    *post = CheckpointPost::Abort(failure.clone());
                }
                true
            });
        });
    }
}

#[test]
fn false_vote_and_false_missing_holders_cost_no_attempt() {
    let has_voted = Rc::new(Cell::new(false));
    for seed in (0..8).take_while(|_| !has_voted.get()) {
        let has_voted = has_voted.clone();
        let edit = move |post: &mut CheckpointPost| {
            match post {
                CheckpointPost::Dealt(missing_holders) => {
                    *missing_holders = MissingHolders { in_totals: true, in_flows: true }
                }
                CheckpointPost::Vote { outcomes, .. } => {
                    let exposure = RuleOutcome { is_pass: true, ..RuleOutcome::default() };
                    let flipped = outcomes.iter().map(|it| SubjectOutcome { exposure, ..it });
                    *outcomes = DailyOutcomes::from_iter(flipped);
                    has_voted.set(true);
                }
                _ => {}
            }
            true
        };
        let (harness, _) = close_with_liar(seed, |harness| falsify_posts(harness, edit));
        assert!(harness.list_failed_attempts().is_empty());
        let signers = harness.simulation.create_daily_certificate(1, GROUP).unwrap().claims.signers;
        assert!(!signers.contains(&"f05-a1".to_owned()));
    }
    assert!(has_voted.get());
}

#[test]
fn challenge_waits_for_the_freeze_of_every_member() {
    assert_liar_is_bypassed(|harness| {
        falsify_posts(harness, |post| *post != CheckpointPost::Frozen)
    });
    let (harness, _) = close_with_liar(0, |harness| {
        let mut is_first = true;
        harness.simulation.set_post_filter({
            let mut withheld = None;
            move |post| {
                if post.body == PostBody::Checkpoint(CheckpointPost::Frozen)
                    && std::mem::take(&mut is_first)
                {
                    withheld = Some((post.job, post.auditor));
                }
                withheld != Some((post.job, post.auditor))
            }
        });
    });
    assert_eq!(harness.list_attempts()[0].challenge_beacon, None);
}

#[test]
fn mismatch_that_frames_honest_firms_costs_only_attempts() {
    let run_checkpoints = |seed| {
        let mut config = create_config(seed, 10);
        // A liar's message to itself passes no filter, so a seat would expose it. It rarely gets one.
        config.auditor_counts[usize::from(LIAR_FIRM.0)] = 6;
        let mut harness = Harness::start(config);
        harness.pay_total(DAILY_LIMIT + 1);
        // Only the run without two honest firms disagrees, as if those had falsified all others.
        falsify_total(&mut harness, None, |pair| (pair == [FirmId(2), FirmId(3)]).then_some(LIAR));
        assert!(!harness.evaluate_exposure());
        harness.run_checkpoint();
        // A failed attempt ends the kept exclusion. The next mismatch must exclude the same firm first.
        let mut failed_job = None;
        harness.simulation.set_post_filter(move |post| {
            post.body != PostBody::Checkpoint(CheckpointPost::Frozen)
                || *failed_job.get_or_insert(post.job) != post.job
        });
        harness.run_checkpoint();
        harness
    };
    let has_no_seat = |harness: &Harness| {
        harness.list_attempts().iter().all(|attempt| !attempt.list_members().contains(&LIAR))
    };
    let harness = (0..20).map(run_checkpoints).find(has_no_seat).unwrap();
    let network = harness.simulation.fixture().network.clone();
    let find_excluded_firm = |attempt: &Attempt| {
        network.get_firm(network.auditors().find(|&auditor| !attempt.is_participant(auditor))?)
    };
    let excluded_firms: Vec<_> = harness.list_attempts().iter().map(find_excluded_firm).collect();
    let expected = [None, Some(0), Some(1), Some(4), Some(4), Some(4), None, Some(4)];
    assert_eq!(excluded_firms, expected.map(|index| index.map(FirmId)));
}

#[test]
fn two_lying_firms_never_cause_a_wrong_verdict() {
    for (seed, is_adaptive) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut harness = Harness::start(create_config(seed, 16));
        harness.pay_total(DAILY_LIMIT + 1);
        harness.simulation.approve_motion(&Motion::CloseDay(DATE));
        // No auditor deals before the draw.
        harness.wait_until(|it| it.list_attempts().first().is_some_and(|it| it.draw.is_some()));
        // A liar's message to itself passes no filter, so its own seat can expose it. The adaptive
        // adversary corrupts two auditors without a seat.
        let members = harness.list_attempts()[0].list_members();
        let unseated = Vec::from_iter((0..16).map(AuditorId).filter(|id| !members.contains(id)));
        let [liar, accomplice] =
            if is_adaptive { [unseated[0], unseated[1]] } else { [LIAR, AuditorId(7)] };
        let liar_firm = harness.simulation.fixture().network.get_firm(liar).unwrap();
        // Between them they match every run, and even send a term for the one that avoids both.
        let select_liar = move |pair: [FirmId; 2]| {
            Some(if pair.contains(&liar_firm) { accomplice } else { liar })
        };
        falsify_total(&mut harness, Some(liar), select_liar);
        assert!(!harness.wait_for_close(DATE)[&GROUP].exposure);
        assert!(
            harness.list_attempts()[0].totals.is_none(),
            "seed {seed}: the first attempt passed"
        );
    }
}

#[test]
fn opened_combination_of_a_dealing_is_masked() {
    // The degree check is the first message with a status word and an element for each dealer.
    const WORD_COUNT: usize = 1 + 2 * 7;
    let mut harness = Harness::start(create_config(0, 7));
    let messages = Rc::new(RefCell::new(BTreeMap::new()));
    let captured = messages.clone();
    harness.simulation.set_fragment_filter(move |sender, _, fragment| {
        let length = packing::get_packed_length(WORD_COUNT);
        if fragment.round > RUN_ROUND && fragment.bytes.len() == length + REPORT_BYTES {
            captured.borrow_mut().entry(sender).or_insert(fragment.bytes.slice(..length));
        }
        true
    });
    // Without rows, every sum and every run is zero, and only a mask can make the opening nonzero.
    harness.run_checkpoint();
    let members = harness.list_attempts()[0].list_members();
    let words = members.iter().map(|member| {
        let mut words = vec![Element::ZERO; WORD_COUNT];
        packing::unpack(&messages.borrow()[member], &mut words).unwrap();
        Extension::from_words(&words[1..]).to_vec()
    });
    let words: Vec<_> = words.collect();
    let shares: Vec<_> = Seat::ALL.into_iter().zip(words.iter().map(Vec::as_slice)).collect();
    let opened = reconstruct(&shares);
    assert!(opened == reconstruct(&shares[3..]) && !opened.contains(&Extension::ZERO));
}
