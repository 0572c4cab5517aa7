//! A fixed subset of the seeds, and the planted bugs that show that each check can fail.

use curlew_api::{PaymentState, RefusalReason};
use curlew_history::Promise::*;
use curlew_history::{Event, check_history, read_records, write_records};
use curlew_sim::Invariant::{self, *};
use curlew_sim::{PlantedBug, RunResult, run_replicated_seed, run_seed};

const SEED_COUNT: u64 = 40;

fn encode_history(seed: u64) -> Vec<u8> {
    let mut lines = Vec::new();
    write_records(&run_seed(seed, None).history, &mut lines).unwrap();
    lines
}

/// Runs every fourth seed from `first_seed`, so that 4 tests share the work.
fn assert_seeds_pass(first_seed: u64) -> Vec<RunResult> {
    let seeds = (first_seed..SEED_COUNT).step_by(4);
    let results: Vec<_> = seeds.clone().map(|seed| run_seed(seed, None)).collect();
    for (seed, result) in seeds.zip(&results) {
        assert_eq!(result.violations, [], "seed {seed}");
    }
    let has_nonzero =
        |get_count: fn(&RunResult) -> usize| results.iter().any(|it| get_count(it) > 0);
    assert!(has_nonzero(|result| result.report.evaluated_count));
    assert!(has_nonzero(|result| result.report.daily_verdict_count));
    assert!(has_nonzero(|result| result.report.reaudit_verdict_count));
    assert!(has_nonzero(|result| result.moved_count));
    assert!(has_nonzero(|result| result.receipted_count));
    assert!(results.iter().any(|result| result.is_within_bounds));
    results
}

#[test]
fn fixed_seeds_from_0_keep_every_invariant() {
    assert!(assert_seeds_pass(0).iter().any(|result| result.report.refused_count > 0));
}

#[test]
fn fixed_seeds_from_1_keep_every_invariant() {
    assert_seeds_pass(1);
}

#[test]
fn fixed_seeds_from_2_keep_every_invariant() {
    assert_seeds_pass(2);
}

#[test]
fn fixed_seeds_from_3_keep_every_invariant() {
    assert_seeds_pass(3);
}

#[test]
fn takeovers_and_partitions_between_replicas_keep_every_invariant() {
    for seed in 0..9 {
        assert_eq!(run_replicated_seed(seed).violations, [], "seed {seed}");
    }
}

#[test]
fn slow_and_busy_hosts_keep_every_invariant() {
    for seed in 0..4 {
        assert_eq!(curlew_sim::run_slow_seed(seed).violations, [], "seed {seed}");
    }
}

/// A cheater's batches keep the auditors' slow disks busy until the timeout of quiescence.
#[test]
fn writes_for_a_cheaters_latest_batches_are_no_violation_of_quiescence() {
    assert_eq!(curlew_sim::run_slow_seed(1000879).violations, []);
}

#[test]
fn update_is_never_older_than_an_earlier_lookup() {
    for seed in [2711, 2995, 8020, 9105] {
        assert_eq!(run_seed(seed, None).violations, [], "seed {seed}");
    }
}

/// Position 34 is accepted with 6 holders, of which 2 lose their disks and 1 denies the row.
#[test]
fn reaudit_may_strand_a_row_with_a_missing_seat_two_losses_and_a_liar() {
    assert_eq!(run_replicated_seed(103).violations, []);
}

#[test]
fn seed_determines_the_history() {
    assert!(encode_history(1) == encode_history(1));
    assert!(encode_history(1) != encode_history(2));
}

#[test]
fn history_gives_the_same_report_from_json_lines_in_any_order() {
    let mut records = read_records(&encode_history(3)[..]).unwrap();
    records.reverse();
    assert_eq!(check_history(&records).unwrap(), run_seed(3, None).report);
}

fn assert_detected(bug: PlantedBug, expected: &[Invariant]) {
    let mut undetected = expected.to_vec();
    for seed in 0..SEED_COUNT {
        let violations = run_seed(seed, Some(bug)).violations;
        undetected.retain(|&invariant| violations.iter().all(|found| found.invariant != invariant));
        if undetected.is_empty() {
            return;
        }
    }
    panic!("no seed below {SEED_COUNT} reports {undetected:?} for {bug:?}");
}

macro_rules! test_planted_bugs {
    ($($name:ident: $bug:ident => $($invariant:expr),+;)+) => {$(
        #[test]
        fn $name() {
            assert_detected(PlantedBug::$bug, &[$($invariant),+]);
        }
    )+};
}

test_planted_bugs! {
    early_acknowledgement_is_detected: EarlyAcknowledgement => DurableAcceptance;
    unlogged_receipts_are_detected: UnloggedReceipts => DurableVerdicts;
    skipped_erasure_is_detected: SkippedErasure => RefusedSharesErased;
    double_votes_are_detected: DoubleVotes => ConsistentVotes;
    plaintext_in_index_is_detected: PlaintextInIndex => Privacy;
    corrupted_answers_are_detected: CorruptedAnswers => History(TimelyVerdicts), Quiescence;
    false_votes_are_detected: FalseVotes => History(CorrectVerdicts);
    forgotten_payments_are_detected: ForgottenPayments => History(AcceptedOnce);
    early_lookup_is_detected: EarlyLookup => History(NoRegression);
    early_refusal_is_detected: EarlyRefusal => History(RefusalIsFinal);
    omitted_pending_is_detected: OmittedPending => History(CompleteListings);
    false_listing_is_detected: FalseListing => History(NoConflict);
    three_signatures_are_detected: ThreeSignatures => History(ValidCertificates);
    unreported_statements_are_detected: UnreportedStatements => History(CorrectDailyVerdicts);
    unstored_rows_are_detected: UnstoredRows => DurableGenerations;
    changed_records_are_detected: ChangedRecords => RecordsPreserved;
    kept_generations_are_detected: KeptGenerations => OldSharesErased;
    unchecked_disks_are_detected: UncheckedDisks => HoldersRestored;
    dropped_fragments_are_detected: DroppedFragments => JustifiedBlame;
    ignored_reaudits_are_detected: IgnoredReaudits => JobsFinish;
}

#[test]
fn seeds_with_pruning_keep_every_invariant() {
    for seed in [3, 16, 102, 114] {
        assert_eq!(curlew_sim::run_pruned_seed(seed).violations, [], "seed {seed}");
    }
}

/// Beside 2 liars among 7 ledger nodes, 2 that have receipted undecided batches crash with empty disks.
#[test]
fn position_with_an_honest_vote_is_not_refused() {
    assert_eq!(run_replicated_seed(120449).violations, []);
}

/// One auditor corrupts its rows and 3 ledger nodes lie.
#[test]
fn breach_is_timely_with_corrupted_rows_and_lying_ledger_nodes() {
    assert_eq!(run_seed(9640, None).violations, []);
}

/// Three ledger nodes lie, and blocks are pruned after 1 s.
#[test]
fn replica_becomes_ready_with_lying_ledger_nodes_and_pruning() {
    assert_eq!(curlew_sim::run_pruned_seed(151_411).violations, []);
}

#[test]
fn seeds_with_voids_keep_every_invariant() {
    let (mut voided_count, mut ended_id_count) = (0, 0);
    for seed in 0..12 {
        let RunResult { violations, report, .. } = curlew_sim::run_voided_seed(seed, None);
        assert_eq!(violations, [], "seed {seed}");
        voided_count += report.voided_count;
        ended_id_count += report.ended_id_count;
    }
    assert!(voided_count > 12 && ended_id_count > 12, "{voided_count}, {ended_id_count}");
}

#[test]
fn early_void_is_detected() {
    let mut results =
        (0..12).map(|it| curlew_sim::run_voided_seed(it, Some(PlantedBug::EarlyVoid)));
    assert!(results.any(|it| it.violations.iter().any(|it| it.invariant == History(OneFinality))));
}

/// A gateway process that is 25 blocks behind resumes two payments to a new member, which another process has queued.
#[test]
fn payment_refused_by_a_lagging_replica_as_ineligible_is_never_accepted() {
    let history = curlew_sim::run_pruned_seed(1_001_239).history;
    let states = history.iter().filter_map(|record| match &record.event {
        Event::State { member, payment_id, state } => Some(((member, payment_id), (*state)?)),
        _ => None,
    });
    let refusal = PaymentState::Refused(RefusalReason::MemberNotEligible);
    for (key, _) in states.clone().filter(|&(_, state)| state == refusal) {
        let is_accepted = states.clone().any(|it| it.0 == key && it.1.get_position().is_some());
        assert!(!is_accepted, "payment {key:?} is refused as member_not_eligible and accepted");
    }
}

#[test]
fn plan_omits_no_holder_without_a_fault_or_a_liar() {
    assert_eq!(curlew_sim::run_upgraded_seed(1001978).violations, []);
}
