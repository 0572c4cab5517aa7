//! The gateway's cryptography, packaged as jobs that can run on any thread and in any order.

use std::collections::BTreeMap;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::thread;

use bytes::Bytes;
use curlew_crypto::merkle::MerkleTree;
use curlew_crypto::{Digest, Keystore, Secret};
use curlew_indexer::SessionId;
use curlew_messages::entry::{EntryBody, Submission, Tag, TransactionRecord};
use curlew_messages::genesis::AuditorId;
use curlew_messages::{Assignment, Draw, Network, codec};
use curlew_proof::{BlockChallenge, CommitError, CommittedPayment, CompiledPolicy, Dealing};
use curlew_rules::Payment;

use crate::dealer::{Dealer, group_seats_by_holder};
use crate::keys::GroupKeys;
use crate::tags::TaggedPayment;

/// A larger batch is dealt on several threads, so that its acknowledgements can make the next block.
const MAX_TRANSACTIONS_PER_THREAD: usize = 128;
/// The batches of one block are dealt at the same time, and divide this many threads among them.
const MAX_THREAD_COUNT: usize = 4;

/// CPU-bound work for [`Job::run`].
pub enum Job {
    /// Shares payments and signs the submission of their commitments.
    Commit(CommitJob),
    /// Proves the transactions of an ordered batch and encodes each holder's deal.
    Deal(DealJob),
}

/// The input of [`Gateway::handle_job_output`](super::Gateway::handle_job_output).
pub struct JobOutput(pub(crate) Output);

pub(crate) enum Output {
    Committed(Committed),
    Dealt(Dealt),
}

impl Job {
    /// Returns the number of payments that the work is proportional to.
    pub fn count_payments(&self) -> usize {
        match self {
            Self::Commit(job) => job.payments.len(),
            Self::Deal(job) => job.payments.len(),
        }
    }

    /// Does the work.
    pub fn run(self, network: &Network, keystore: &dyn Keystore) -> JobOutput {
        JobOutput(match self {
            Self::Commit(job) => {
                Output::Committed(job.run(network, keystore, curlew_proof::commit))
            }
            Self::Deal(job) => Output::Dealt(job.run()),
        })
    }
}

/// The input of [`Job::Commit`].
pub struct CommitJob {
    /// Without its records.
    pub(crate) submission: Submission,
    pub(crate) session: SessionId,
    pub(crate) policy: Arc<CompiledPolicy>,
    pub(crate) group_keys: Arc<GroupKeys>,
    pub(crate) payments: Vec<TaggedPayment>,
}

pub(crate) struct Committed {
    pub(crate) sequence: u64,
    pub(crate) entry: Vec<u8>,
    pub(crate) records: Vec<TransactionRecord>,
    pub(crate) payments: Vec<CommittedPayment>,
    /// Payments that the policy no longer permits.
    pub(crate) invalid_tags: Vec<Tag>,
}

impl CommitJob {
    pub(crate) fn run(
        mut self,
        network: &Network,
        keystore: &dyn Keystore,
        commit: impl Fn(
            &CompiledPolicy,
            &Payment,
            &Secret,
            &Secret,
        ) -> Result<CommittedPayment, CommitError>,
    ) -> Committed {
        let (session, sequence) = (self.session, self.submission.sequence);
        let (mut payments, mut invalid_tags) =
            (Vec::with_capacity(self.payments.len()), Vec::new());
        let mut group_keys = BTreeMap::new();
        for tagged @ &TaggedPayment { id_tag, content_tag, .. } in &self.payments {
            let seed = tagged.derive_seed(keystore, session, sequence);
            let group_key = (group_keys.entry(tagged.get_group()))
                .or_insert_with_key(|&group| self.group_keys.derive_key(network, keystore, group));
            let Ok(committed) = commit(&self.policy, &tagged.payment, &seed, group_key) else {
                invalid_tags.push(id_tag);
                continue;
            };
            let (terms, commitment) = (committed.terms(), committed.commitment());
            self.submission.records.push(TransactionRecord {
                id_tag,
                content_tag,
                terms,
                commitment,
            });
            payments.push(committed);
        }
        let records = self.submission.records.clone();
        let entry = codec::encode(&EntryBody::Submission(self.submission).sign(network, keystore));
        Committed { sequence, entry, records, payments, invalid_tags }
    }
}

/// The input of [`Job::Deal`].
pub struct DealJob {
    pub(crate) height: u64,
    pub(crate) batch: u64,
    /// The beacon of the block that ordered the batch. With an earlier one, the gateway would know
    /// the proof's challenges before it commits.
    pub(crate) beacon: Digest,
    pub(crate) draw: Draw,
    /// The number of the member's batches in that block.
    pub(crate) batch_count: usize,
    pub(crate) policy: Arc<CompiledPolicy>,
    pub(crate) records: Vec<TransactionRecord>,
    pub(crate) commitment_tree: MerkleTree,
    pub(crate) payments: Vec<CommittedPayment>,
}

pub(crate) struct Dealt {
    pub(crate) batch: u64,
    pub(crate) dealer: Box<Dealer>,
    pub(crate) assignment: Assignment,
    pub(crate) frames: Vec<(AuditorId, Bytes)>,
}

impl DealJob {
    pub(crate) fn run(mut self) -> Dealt {
        let challenge = BlockChallenge::new(self.policy.clone(), &self.beacon);
        let thread_count = self.count_threads();
        let payments = std::mem::take(&mut self.payments).into_iter().zip(self.batch..).collect();
        let prove =
            |(payment, position): (CommittedPayment, _)| payment.prove(&challenge, position);
        self.encode_deals(map_in_parallel(payments, thread_count, prove))
    }

    /// Encodes each holder's deal from the `dealings` of the batch's transactions.
    pub(crate) fn encode_deals(&self, dealings: Vec<Dealing>) -> Dealt {
        let assignment = self.draw.assign_batch(self.batch, dealings.len());
        let dealer = Box::new(Dealer::new(self, dealings));
        let holders = group_seats_by_holder(&assignment.committees).into_iter().collect();
        let encode_frame =
            |(holder, seats): (AuditorId, Vec<_>)| (holder, dealer.encode_holder_deal(&seats));
        let frames = map_in_parallel(holders, self.count_threads(), encode_frame);
        Dealt { batch: self.batch, frames, dealer, assignment }
    }

    fn count_threads(&self) -> usize {
        let max_count = MAX_THREAD_COUNT.div_ceil(self.batch_count);
        self.records.len().div_ceil(MAX_TRANSACTIONS_PER_THREAD).min(max_count)
    }
}

/// Maps `items` in order, on the calling thread and `thread_count - 1` others.
fn map_in_parallel<T: Send, U: Send>(
    mut items: Vec<T>,
    thread_count: usize,
    function: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    let map_chunk = |chunk: Vec<T>| chunk.into_iter().map(&function).collect::<Vec<_>>();
    thread::scope(|scope| {
        let later_chunks = (2..=thread_count).rev().map(|remaining_count| {
            let chunk = items.split_off(items.len() - items.len() / remaining_count);
            scope.spawn(|| map_chunk(chunk))
        });
        let threads: Vec<_> = later_chunks.collect();
        let mut outputs = map_chunk(items);
        for thread in threads.into_iter().rev() {
            outputs.extend(thread.join().unwrap_or_else(|panic| resume_unwind(panic)));
        }
        outputs
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parallel_map_keeps_the_order_for_any_number_of_threads() {
        for (item_count, thread_count) in [(0, 0), (1, 4), (7, 1), (7, 3), (512, 4)] {
            let outputs = map_in_parallel((0..item_count).collect(), thread_count, |item| 2 * item);
            assert!(outputs.into_iter().eq((0..item_count).map(|item| 2 * item)));
        }
    }
}
