//! Holds the reports of a lane until one of them completes it.
//!
//! The witness then verifies their signatures in one batch. The counts here are unverified, and decide only
//! when the witness sees a report. See journal/ledger-cost.md.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::{ACCEPTANCE_QUORUM, IndexSet};

/// The longest that a report waits for the others of its lane, while it can have no effect without them.
const MAX_WAIT_MS: u64 = 100;
/// The same once a transaction has 4 votes, or 6 verified seats.
const EFFECTIVE_WAIT_MS: u64 = 3;
/// The most reports that wait.
const MAX_REPORT_COUNT: usize = 64;

/// A report with its encoding, and the time of its arrival.
pub(super) type ReceivedEntry = (Entry, Bytes, u64);

/// Element `n` of each array has the transactions that more than `n` reports name.
#[derive(Default)]
struct ReportCounts {
    verifications: [IndexSet; COMMITTEE_SIZE],
    votes: [IndexSet; THRESHOLD],
}

/// What a report means for its transactions. A later variant takes precedence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    /// They were complete without it.
    Surplus,
    Complete,
    Incomplete,
    /// The witness lacks one of the batches.
    Unknown,
}

fn count_indices(indices: IndexSet, levels: &mut [IndexSet]) -> Progress {
    let surplus = indices.add_to_levels(levels);
    if !(indices - levels[levels.len() - 1]).is_empty() {
        Progress::Incomplete
    } else if surplus == indices {
        Progress::Surplus
    } else {
        Progress::Complete
    }
}

#[derive(Default)]
pub(super) struct ReportBuffer {
    /// By the first position of each unsettled batch.
    counts: BTreeMap<u64, Box<ReportCounts>>,
    entries: Vec<ReceivedEntry>,
    /// When `entries` stop waiting.
    due_ms: Option<u64>,
}

impl ReportBuffer {
    /// Keeps counts for exactly the keys of `batches`.
    pub(super) fn set_batches<T>(&mut self, batches: &BTreeMap<u64, T>) {
        self.counts.retain(|batch, _| batches.contains_key(batch));
        batches.keys().for_each(|&batch| _ = self.counts.entry(batch).or_default());
    }

    /// Adds a report, and appends those that need wait no longer to `output`.
    pub(super) fn add_entry(&mut self, received: ReceivedEntry, output: &mut Vec<ReceivedEntry>) {
        let (progress, wait_ms) = self.count_report(&received.0.body);
        if progress == Progress::Surplus {
            return output.push(received);
        }
        self.entries.push(received);
        let due_ms = self.entries[0].2 + wait_ms;
        self.due_ms = Some(self.due_ms.map_or(due_ms, |it| it.min(due_ms)));
        if progress != Progress::Incomplete || self.entries.len() == MAX_REPORT_COUNT {
            self.due_ms = None;
            output.append(&mut self.entries);
        }
    }

    /// Returns the progress of a report, and how long it lets the oldest report wait.
    fn count_report(&mut self, body: &EntryBody) -> (Progress, u64) {
        let (mut progress, mut wait_ms) = (Progress::Surplus, MAX_WAIT_MS);
        let mut count = |batch: u64, indices: IndexSet, is_vote: bool| {
            let Some(counts) = self.counts.get_mut(&batch) else {
                progress = Progress::Unknown;
                return;
            };
            let (levels, effective_count): (&mut [_], _) = match is_vote {
                true => (&mut counts.votes, THRESHOLD),
                false => (&mut counts.verifications, ACCEPTANCE_QUORUM),
            };
            progress = progress.max(count_indices(indices, levels));
            if !(indices & levels[effective_count - 1]).is_empty() {
                wait_ms = EFFECTIVE_WAIT_MS;
            }
        };
        match body {
            EntryBody::Report(report) => {
                report.acknowledgements.iter().for_each(|it| count(it.batch, it.indices, false));
                report.votes.iter().for_each(|it| count(it.batch, it.outcomes.indices(), true));
            }
            EntryBody::SubstituteReport(report) => {
                report
                    .attestations
                    .iter()
                    .for_each(|it| count(it.batch, it.seats.indices(), false));
            }
            _ => {}
        }
        (progress, wait_ms)
    }

    pub(super) fn get_due_time(&self) -> Option<u64> {
        self.due_ms
    }

    /// Returns all reports once the oldest has waited long enough.
    pub(super) fn take_due_entries(&mut self, now_ms: u64) -> Vec<ReceivedEntry> {
        let due_ms = self.due_ms.take_if(|due_ms| now_ms >= *due_ms);
        due_ms.map(|_| std::mem::take(&mut self.entries)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::{Digest, Signature};
    use curlew_messages::report::{Acknowledgement, Report, Vote};
    use curlew_messages::{AuditorId, Outcomes};
    use curlew_rules::Outcome;

    use super::*;

    const BATCH: u64 = 1;

    /// Adds a report of acknowledgements or votes on `indices` of `batch`, and returns how many it releases.
    fn add_report(
        buffer: &mut ReportBuffer,
        batch: u64,
        indices: &[usize],
        is_vote: bool,
    ) -> usize {
        let (proof_root, mut outcomes) = (Digest([0; 32]), Outcomes::default());
        indices.iter().for_each(|&index| outcomes.insert(index, Outcome::IllFormed));
        let acknowledgement = Acknowledgement { batch, proof_root, indices: outcomes.indices() };
        let vote = Vote { batch, proof_root, policy_version: 1, outcomes };
        let report = Report {
            auditor: AuditorId(0),
            height: 1,
            disk_counter: Default::default(),
            acknowledgements: Vec::from_iter((!is_vote).then_some(acknowledgement)),
            votes: Vec::from_iter(is_vote.then_some(vote)),
        };
        let entry = Entry { body: EntryBody::Report(report), signature: Signature([0; 64]) };
        let mut output = Vec::new();
        buffer.add_entry((entry, Bytes::new(), 100), &mut output);
        output.len()
    }

    fn create_buffer() -> ReportBuffer {
        let mut buffer = ReportBuffer::default();
        buffer.set_batches(&BTreeMap::from([(BATCH, ())]));
        buffer
    }

    #[test]
    fn report_that_completes_its_transactions_releases_the_others() {
        for (is_vote, required_count) in [(false, COMMITTEE_SIZE), (true, THRESHOLD)] {
            let buffer = &mut create_buffer();
            assert_eq!(add_report(buffer, BATCH, &[0], is_vote), 0);
            (1..required_count)
                .for_each(|_| assert_eq!(add_report(buffer, BATCH, &[0, 1], is_vote), 0));
            // A surplus report neither waits nor releases another.
            assert_eq!(add_report(buffer, BATCH, &[0], is_vote), 1);
            assert_eq!(add_report(buffer, BATCH, &[1], is_vote), required_count + 1);
            assert_eq!(add_report(buffer, BATCH + 1, &[1], is_vote), 1);
            assert_eq!(buffer.get_due_time(), None);
        }
    }

    #[test]
    fn wait_shortens_once_a_report_can_have_an_effect() {
        for (is_vote, effective_count) in [(false, ACCEPTANCE_QUORUM), (true, THRESHOLD)] {
            let buffer = &mut create_buffer();
            for count in 1..=effective_count {
                assert_eq!(add_report(buffer, BATCH, &[0, count], is_vote), 0);
                let expected_ms =
                    if count < effective_count { MAX_WAIT_MS } else { EFFECTIVE_WAIT_MS };
                assert_eq!(buffer.get_due_time(), Some(100 + expected_ms));
            }
        }
    }

    #[test]
    fn wait_and_count_of_incomplete_reports_are_bounded() {
        let buffer = &mut create_buffer();
        let released =
            (0..=MAX_REPORT_COUNT).map(|index| add_report(buffer, BATCH, &[index], true));
        assert_eq!(released.sum::<usize>(), MAX_REPORT_COUNT);
        assert!(buffer.take_due_entries(99 + MAX_WAIT_MS).is_empty());
        assert_eq!(buffer.take_due_entries(100 + MAX_WAIT_MS).len(), 1);
    }
}
