//! Joins submissions into batches, and gives their transactions positions.

use curlew_messages::MAX_BATCH_SIZE;
use curlew_messages::block::{Batch, BatchPart, Event, PolicyId};
use curlew_messages::entry::{Submission, TransactionRecord};

use crate::batch::OpenBatch;
use crate::{Ledger, State};

impl Ledger {
    /// Joins each member's admissible submissions into batches, and returns whether there are any.
    pub(crate) fn order_submissions(
        &mut self,
        mut submissions: Vec<(u32, Submission)>,
        events: &mut Vec<Event>,
    ) -> bool {
        let Some((PolicyId { version, .. }, _)) = self.policy() else { return false };
        submissions.sort_by_key(|(_, submission)| (submission.member, submission.sequence));
        submissions.retain(|(_, submission)| {
            submission.policy_version == version
                && self.get_member(submission.member).admit(submission)
        });
        let has_new_batch = !submissions.is_empty();
        let mut submissions = submissions.into_iter().peekable();
        while let Some(&(_, Submission { member, session, .. })) = submissions.peek() {
            let (mut parts, mut records) = (Vec::new(), Vec::new());
            while let Some((entry_index, submission)) = submissions.next_if(|(_, next)| {
                next.member == member && records.len() + next.records.len() <= MAX_BATCH_SIZE
            }) {
                let size = submission.records.len() as u16;
                parts.push(BatchPart { sequence: submission.sequence, size, entry_index });
                records.extend(submission.records);
            }
            let State { next_position, batches, unclosed, maintenance, members, now, .. } =
                &mut self.state;
            let first_position = *next_position;
            *next_position += records.len() as u64;
            let terms = records.iter().map(|record| record.terms);
            let reasons = maintenance.admit_batch(members.len(), member, first_position, terms);
            let barred = reasons.values().flat_map(|indices| indices.iter()).collect();
            let batch = OpenBatch::new(member, records.len(), barred, version, *now);
            batches.insert(first_position, batch);
            unclosed.insert(first_position);
            events.push(Event::Ordered(Batch {
                first_position,
                member,
                session,
                parts,
                statements: TransactionRecord::find_statements(&records),
                barred,
                commitment_root: TransactionRecord::build_tree(&records).root(),
                tags_digest: TransactionRecord::hash_tags(&records),
            }));
            let explain =
                |(reason, indices)| Event::Barred { batch: first_position, reason, indices };
            events.extend(reasons.into_iter().map(explain));
        }
        has_new_batch
    }
}
