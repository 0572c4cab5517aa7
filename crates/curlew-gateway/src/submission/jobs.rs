//! The gateway's cryptography, packaged as jobs that can run on any thread and in any order.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::merkle::MerkleTree;
use curlew_crypto::parallel::map_in_parallel;
use curlew_crypto::{Digest, Keystore, Secret};
use curlew_indexer::SessionId;
use curlew_messages::answer_key::{BatchKey, KeyDeposit};
use curlew_messages::entry::{EntryBody, Submission, Tag, TransactionRecord};
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::{Message, Outbox};
use curlew_messages::void::VoidTerms;
use curlew_messages::witness::list_witnesses;
use curlew_messages::{Assignment, Draw, Network, NodeId, codec};
use curlew_proof::{
    BUNDLE_SIZE, BlockChallenge, CommitError, CommittedPayment, CompiledPolicy, Dealing, HolderIds,
    prove_bundle,
};
use curlew_rules::{Payment, PaymentFault};

use super::dealer::{Dealer, group_seats_by_holder};
use super::placeholders::create_placeholder;
use crate::keys::GroupKeys;
use crate::tags::TaggedPayment;

/// The fewest payments that repay the wake-up of another thread. See journal/serial-work.md.
const MIN_PAYMENTS_PER_THREAD: usize = 16;

/// CPU-bound work for [`Job::run`].
pub enum Job {
    /// Shares payments and signs the submission of their commitments.
    Commit(CommitJob),
    /// Proves the transactions of an ordered batch and encodes each holder's deal.
    Deal(DealJob),
}

/// The input of [`Gateway::handle_job_output`](crate::Gateway::handle_job_output).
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
    pub(crate) void_terms: VoidTerms,
    pub(crate) session: SessionId,
    pub(crate) policy: Arc<CompiledPolicy>,
    pub(crate) group_keys: Arc<GroupKeys>,
    pub(crate) payments: Vec<TaggedPayment>,
    /// The payments that are known to belong in [`Committed::invalid_tags`].
    pub(crate) invalid_tags: Vec<Tag>,
    /// Whether the submission gets the placeholders of `payments`.
    pub(crate) has_placeholders: bool,
}

pub(crate) struct Committed {
    pub(crate) session: u64,
    pub(crate) sequence: u64,
    pub(crate) entry: Vec<u8>,
    /// The seed of the [`BatchKey`] of a batch that starts with this submission.
    pub(crate) key_seed: Secret,
    pub(crate) records: Vec<TransactionRecord>,
    pub(crate) payments: Vec<CommittedPayment>,
    /// Payments that get a placeholder, such as those in a currency that the policy has dropped.
    pub(crate) invalid_tags: Vec<Tag>,
    /// Payments from or to an ineligible member. That refusal is permanent, and a placeholder would show
    /// everyone the counterparty.
    pub(crate) ineligible_tags: Vec<Tag>,
}

impl Committed {
    /// Sends each witness its share of the key. A lost share costs the batch at most one hop, so none is repeated.
    pub(crate) fn deposit_key(&self, network: &Network, outbox: &mut Outbox) {
        // Placeholders and tombstones have no answers.
        if self.payments.is_empty() {
            return;
        }
        let witnesses = list_witnesses(network);
        let shares = BatchKey::derive_shares(&self.key_seed, witnesses.len());
        for (witness, share) in witnesses.into_iter().zip(shares) {
            let deposit = KeyDeposit { session: self.session, sequence: self.sequence, share };
            outbox.send(NodeId::Ledger(witness), &Message::KeyDeposit(deposit));
        }
    }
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
        ) -> Result<CommittedPayment, CommitError>
        + Sync,
    ) -> Committed {
        if self.has_placeholders {
            self.submission
                .records
                .extend(self.payments.drain(..).map(|it| create_placeholder(&it)));
        }
        let (session, sequence) = (self.session, self.submission.sequence);
        let (mut payments, mut invalid_tags, mut ineligible_tags) =
            (Vec::with_capacity(self.payments.len()), self.invalid_tags, Vec::new());
        let mut group_keys = BTreeMap::new();
        for tagged in &self.payments {
            (group_keys.entry(tagged.get_group()))
                .or_insert_with_key(|&group| self.group_keys.derive_key(network, keystore, group));
        }
        let commit_payment = |tagged: &TaggedPayment| {
            let seed = tagged.derive_seed(keystore, session, sequence);
            commit(&self.policy, &tagged.payment, &seed, &group_keys[&tagged.get_group()])
        };
        let results = map_in_parallel(
            self.payments.iter().collect(),
            MIN_PAYMENTS_PER_THREAD,
            commit_payment,
        );
        for (&TaggedPayment { id_tag, content_tag, .. }, result) in
            self.payments.iter().zip(results)
        {
            let Ok(committed) = result else {
                let is_ineligible = matches!(result, Err(CommitError::Payment(error))
                    if error.fault() == PaymentFault::IneligibleMember);
                let tags = if is_ineligible { &mut ineligible_tags } else { &mut invalid_tags };
                tags.push(id_tag);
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
        // The ledger orders a sequence number of a session at most once, so no two batches share a key.
        let key_seed =
            keystore.derive_secret("gateway/batch-key", &codec::encode(&(session, sequence)));
        let entry = codec::encode(
            &EntryBody::from_submission(self.submission, self.void_terms).sign(network, keystore),
        );
        Committed {
            session: session.number,
            sequence,
            entry,
            key_seed,
            records,
            payments,
            invalid_tags,
            ineligible_tags,
        }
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
    pub(crate) key: BatchKey,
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

/// The payments of a [`DealJob`] that are proved together.
pub(crate) struct Bundle {
    pub(crate) first_position: u64,
    pub(crate) payments: Vec<CommittedPayment>,
    pub(crate) committees: Vec<HolderIds>,
}

impl DealJob {
    pub(crate) fn run(mut self) -> Dealt {
        let challenge = BlockChallenge::new(self.policy.clone(), &self.beacon);
        let prove = |Bundle { first_position, payments, committees }| {
            prove_bundle(payments, &challenge, first_position, &committees)
        };
        let dealings = map_in_parallel(self.take_bundles(), 1, prove);
        self.encode_deals(dealings)
    }

    /// Removes the payments, and returns each bundle of them.
    pub(crate) fn take_bundles(&mut self) -> Vec<Bundle> {
        let mut payments = std::mem::take(&mut self.payments).into_iter();
        let positions = (self.batch..).take(payments.len()).step_by(BUNDLE_SIZE);
        let take_bundle = |first_position| {
            let payments: Vec<_> = payments.by_ref().take(BUNDLE_SIZE).collect();
            let positions = (first_position..).take(payments.len());
            let committees = positions.map(|it| self.draw.get_committee(it).to_numbers()).collect();
            Bundle { first_position, payments, committees }
        };
        positions.map(take_bundle).collect()
    }

    /// Encodes each holder's deal from the `dealings` of the batch's bundles.
    pub(crate) fn encode_deals(&self, dealings: Vec<Dealing>) -> Dealt {
        let assignment = self.draw.assign_batch(self.batch, self.records.len());
        let terms = self.records.iter().map(|record| record.terms).collect();
        let commitment_tree = self.commitment_tree.clone();
        let dealer = Box::new(Dealer::new(
            self.height,
            self.batch,
            self.key,
            terms,
            commitment_tree,
            dealings,
        ));
        let holders = group_seats_by_holder(&assignment.committees).into_iter().collect();
        let encode_frame = |(holder, seats): (AuditorId, Vec<_>)| {
            (holder, dealer.encode_holder_deal(holder, &seats))
        };
        // One holder's deal takes about 1/40 of the time of the batch's proofs.
        let min_holder_count = (40 * MIN_PAYMENTS_PER_THREAD).div_ceil(self.records.len());
        let frames = map_in_parallel(holders, min_holder_count, encode_frame);
        Dealt { batch: self.batch, frames, dealer, assignment }
    }
}
