//! Joins submissions into batches, and gives their transactions positions.

use curlew_messages::MAX_BATCH_SIZE;
use curlew_messages::block::{Annotation, Batch, BatchPart, BatchTerms, Event, PolicyId};
use curlew_messages::entry::{Submission, TransactionRecord};
use curlew_messages::void::VoidTerms;
use curlew_rules::MemberId;

use crate::batch::OpenBatch;
use crate::parallel::map_items;
use crate::{Ledger, State};

/// The submissions of one batch.
struct JoinedBatch {
    member: MemberId,
    session: u64,
    void_terms: VoidTerms,
    parts: Vec<BatchPart>,
    records: Vec<TransactionRecord>,
}

/// Joins consecutive `submissions` of one session, each given with its entry's index, while they fit.
/// Tombstones have no shares, so with `has_tombstones` they share no batch with a commitment.
fn join_submissions(
    submissions: Vec<(u32, Submission, VoidTerms)>,
    has_tombstones: bool,
) -> Vec<JoinedBatch> {
    let mut batches = Vec::<JoinedBatch>::new();
    for (entry_index, Submission { member, session, sequence, records, .. }, void_terms) in
        submissions
    {
        let part = BatchPart::new(sequence, records.len() as u16, entry_index);
        let has_capacity =
            |last: &JoinedBatch| last.records.len() + records.len() <= MAX_BATCH_SIZE;
        match batches.last_mut() {
            Some(last)
                if (last.member, last.session, last.void_terms)
                    == (member, session, void_terms)
                    && has_capacity(last)
                    && !(has_tombstones
                        && last.records[0].is_tombstone() != records[0].is_tombstone()) =>
            {
                last.parts.push(part);
                last.records.extend(records);
            }
            _ => batches.push(JoinedBatch {
                member,
                session,
                void_terms,
                parts: vec![part],
                records,
            }),
        }
    }
    batches
}

impl Ledger {
    /// Joins each session's admissible submissions into batches, and returns whether there are any.
    pub(crate) fn order_submissions(
        &mut self,
        mut submissions: Vec<(u32, Submission, VoidTerms)>,
        events: &mut Vec<Event>,
    ) -> bool {
        let Some((PolicyId { version, .. }, _)) = self.policy() else { return false };
        submissions.sort_by_key(|(_, it, _)| (it.member, it.session, it.sequence));
        let now_ms = self.state.now.time_ms;
        submissions.retain(|(_, submission, _)| {
            submission.policy_version == version
                && self.state.members[usize::from(submission.member.0)].admit(now_ms, submission)
        });
        let joined = join_submissions(submissions, self.network.protocol().has_voids);
        let transaction_count = joined.iter().map(|batch| batch.records.len()).sum();
        let digests = map_items(&joined, transaction_count, |JoinedBatch { records, .. }| {
            (TransactionRecord::build_tree(records).root(), TransactionRecord::hash_tags(records))
        });
        let has_new_batch = !joined.is_empty();
        if has_new_batch {
            let encode_terms =
                |batch: &JoinedBatch| BatchTerms::new(batch.records.iter().map(|it| it.terms));
            events.push(Event::Annotated(Annotation {
                time: self.state.maintenance.estimate_time(&self.network, now_ms),
                batches: joined.iter().map(encode_terms).collect(),
            }));
        }
        for (batch, (commitment_root, tags_digest)) in joined.into_iter().zip(digests) {
            let JoinedBatch { member, session, void_terms, parts, records } = batch;
            let State { next_position, batches, unclosed, maintenance, members, now, .. } =
                &mut self.state;
            let first_position = *next_position;
            *next_position += records.len() as u64;
            let terms = records.iter().map(|record| record.terms);
            let reasons = maintenance.admit_batch(members.len(), member, first_position, terms);
            let barred = reasons.values().flat_map(|indices| indices.iter()).collect();
            let mut batch = OpenBatch::new(member, session, records.len(), barred, version, *now);
            batch.first_sequence = parts.first().map(|part| part.sequence);
            batches.insert(first_position, batch);
            unclosed.insert(first_position);
            let ordered = Batch {
                first_position,
                member,
                session,
                parts,
                statements: TransactionRecord::find_statements(&records),
                barred,
                commitment_root,
                tags_digest,
            };
            events.push(Event::Ordered(self.state.apply_void_terms(
                &self.network,
                ordered,
                void_terms,
            )));
            let explain =
                |(reason, indices)| Event::Barred { batch: first_position, reason, indices };
            events.extend(reasons.into_iter().map(explain));
        }
        has_new_batch
    }
}
