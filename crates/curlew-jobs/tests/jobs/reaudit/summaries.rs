//! Jobs that record one signed summary instead of each holder's vote.

use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::maintenance::reaudit::{Endorsement, HolderReport, Recording, Summary};
use curlew_messages::{NodeId, codec};

use super::*;
use crate::support::{crash_auditors, sweep_seeds};

const SUMMARY_ROUND: u32 = REPORT_ROUND + 1;

/// Returns the number of verdicts that summaries have recorded.
fn count_summarized(simulation: &Simulation) -> usize {
    let recordings =
        simulation.list_maintenance_events().filter_map(Recording::from_maintenance_event);
    let summaries = recordings.filter(|it| matches!(it, Recording::Summarized(_)));
    summaries.map(|summary| summary.iter_results(ALL_POSITIONS).count()).sum()
}

#[test]
fn passing_row_adds_under_one_byte_to_the_ledger() {
    let payment_count = 6000;
    let mut simulation = start_with_payments(Config::new(40, 8), payment_count);
    let limit_rows = simulation.policies()[0].limit_rows().to_vec();
    let keys = vec![simulation.get_payment(0).payment.screening_keys[0]];
    put_policy_in_force(&mut simulation, limit_rows, keys);
    let block_count = simulation.blocks().len();
    let status = assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, payment_count);

    let mut byte_count = 0;
    for block in &simulation.blocks()[block_count..] {
        let posts = block.entries.iter().filter(|bytes| {
            matches!(codec::decode(bytes), Ok(Entry { body: EntryBody::Post(_), .. }))
        });
        let events = block.certified.result.list_maintenance_events();
        byte_count += posts.map(|bytes| bytes.len()).sum::<usize>();
        byte_count += events.map(|event| codec::encode(event).len()).sum::<usize>();
    }
    let pass_count = payment_count - status.failure_count as usize;
    assert!(byte_count < pass_count, "{byte_count} bytes for {pass_count} rows");
}

#[test]
fn summary_has_the_verdicts_of_all_rows_with_complete_committees() {
    let mut simulation =
        start_with_new_policy(Config { auditor_counts: vec![3; 8], ..Config::new(41, 8) });
    let rows = simulation.list_rows();
    let lost = rows[&1][0].0;
    let payment_rows = rows.range(..=PAYMENT_COUNT as u64);
    let complete_count = payment_rows.filter(|(_, it)| it.iter().all(|row| row.0 != lost)).count();
    crash_auditors(&mut simulation, &[lost]);
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
    assert_eq!(count_summarized(&simulation), complete_count);
    assert!(complete_count > 0);
}

#[test]
fn three_firms_cannot_change_or_omit_a_verdict_in_a_summary() {
    sweep_seeds(&[0, 1, 2, 3, 4, 5], assert_reaudit_is_exact_despite_false_summaries);
}

fn assert_reaudit_is_exact_despite_false_summaries(seed: u64) {
    let mut simulation = start_with_new_policy(Config::new(seed, 10));
    let network = simulation.fixture().network.clone();
    let keystores = Vec::from_iter(
        network.auditors().map(|id| simulation.fixture().get_keystore(NodeId::Auditor(id))),
    );
    let falsify_summary = move |summary: &mut Summary| {
        let failed = std::mem::take(&mut summary.failed);
        summary.skipped = if seed.is_multiple_of(2) { failed } else { Default::default() };
    };
    // The first 0, 1 or 3 talliers send the false summary, and the first one posts it.
    let (liar_count, mut liars) = ([0, 1, 3][seed as usize % 3], Vec::new());
    simulation.set_fragment_filter(move |sender, _, fragment| {
        if fragment.round == SUMMARY_ROUND && liars.len() < liar_count && !liars.contains(&sender) {
            liars.push(sender);
        }
        if fragment.round == SUMMARY_ROUND && liars.contains(&sender) {
            let mut summary = codec::decode(&fragment.bytes).unwrap();
            falsify_summary(&mut summary);
            fragment.bytes = codec::encode(&summary).into();
        }
        true
    });
    simulation.set_post_filter(move |post| {
        if let PostBody::Reaudit(ReauditPost::Endorsement(Some(endorsement))) = &mut post.body
            && let Endorsement { signature, summary: Some(summary) } = endorsement
        {
            falsify_summary(summary);
            let digest = summary.compute_digest(&network);
            *signature = keystores[usize::from(post.auditor.0)].sign(digest.as_ref());
        }
        true
    });
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
    assert_eq!(count_summarized(&simulation), 0);
}

#[test]
fn false_reports_of_three_firms_only_leave_rows_to_an_itemized_job() {
    let mut simulation = start_with_new_policy(Config::new(42, 10));
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    let mut lies = evaluate_plaintext(&simulation, 10, rule_version);
    lies.iter_mut().for_each(|verdict| verdict.passes ^= true);
    let report = codec::encode(&HolderReport::new(&lies, Default::default()));
    simulation.set_fragment_filter(move |sender, _, fragment| {
        if sender.0 < 3 && fragment.round == REPORT_ROUND {
            fragment.bytes = report.clone().into();
        }
        true
    });
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
    assert!(count_summarized(&simulation) <= PAYMENT_COUNT - lies.len());
    assert_eq!(simulation.get_status().campaigns, []);
}
