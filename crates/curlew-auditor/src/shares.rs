//! An auditor's shares of one batch: their verification, joint evaluation and stored forms.

use std::sync::{Arc, OnceLock};

use curlew_crypto::{Digest, InvalidSignature, Keystore, Seat, merkle};
use curlew_follower::LoadedPolicy;
use curlew_messages::block::Batch;
use curlew_messages::codec::{DecodeError, Stored};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::{Answer, Deal, DealtBundle};
use curlew_messages::report::SignedVote;
use curlew_messages::verdict_votes::VerdictVotes;
use curlew_messages::{Assignment, Committee, IndexSet, Network, Outcomes, codec, entry};
use curlew_proof::{
    AnswerError, BUNDLE_SIZE, Evaluation, HeldSeat, HolderChallenge, HolderPolicy, Holding,
    ShareError, Statement, verify_bundle,
};
use curlew_rules::{Outcome, PublicTerms};
use curlew_store::{ShareSetHeader, StoredShares};

/// What the batches of one block are verified with.
pub(crate) struct BlockContext {
    pub(crate) height: u64,
    pub(crate) beacon: Digest,
    pub(crate) witnesses: Vec<FirmId>,
    pub(crate) policy: LoadedPolicy,
    pub(crate) holder_policy: Arc<HolderPolicy>,
    /// Computed at the first deal, because a block may have none for this auditor.
    pub(crate) challenge: OnceLock<HolderChallenge>,
}

/// What the deals of one batch are verified with.
pub(crate) struct Ordering {
    pub(crate) batch: Batch,
    pub(crate) assignment: Assignment,
    pub(crate) context: Arc<BlockContext>,
}

/// The auditor's private projection of the latest policy that it has verified shares under.
#[derive(Default)]
pub(crate) struct HolderPolicyCache(Option<(Digest, Arc<HolderPolicy>)>);

impl HolderPolicyCache {
    pub(crate) fn get_or_create(
        &mut self,
        policy: &LoadedPolicy,
        keystore: &dyn Keystore,
    ) -> Arc<HolderPolicy> {
        let digest = policy.id.digest;
        self.0.take_if(|(cached_digest, _)| *cached_digest != digest);
        let create = || {
            let private_seed = keystore.derive_secret("auditor/challenge", digest.as_ref());
            (digest, Arc::new(HolderPolicy::new(policy.compiled.clone(), &private_seed)))
        };
        self.0.get_or_insert_with(create).1.clone()
    }
}

/// The reason that a deal is dropped.
#[derive(Debug, thiserror::Error)]
pub(crate) enum DealError {
    #[error("this auditor has no seat at position {0}")]
    NoSeat(u64),
    #[error("the bundle at position {0} is invalid: {1}")]
    Share(u64, ShareError),
    #[error("the bundles are empty or do not ascend")]
    BundleOrder,
    #[error("the shares are not under the ordered commitment root")]
    CommitmentRoot,
    #[error("the proof of the proof root has the wrong length")]
    ProofRoot,
}

/// A stored batch that cannot be loaded.
#[derive(Debug, thiserror::Error)]
pub enum StoredSharesError {
    /// The envelope is malformed.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The shares do not match the envelope.
    #[error("a stored share is malformed")]
    Share,
}

pub(crate) struct HeldShare {
    pub(crate) index: usize,
    pub(crate) committee: Committee,
    holding: Holding,
    terms: PublicTerms,
    evaluation: Evaluation,
}

impl HeldShare {
    fn new(index: usize, committee: Committee, terms: PublicTerms, holding: Holding) -> Self {
        Self { index, committee, evaluation: Evaluation::new(&holding), holding, terms }
    }

    /// `batch` is the first position of the share's batch.
    pub(crate) fn to_answer(&self, batch: u64) -> Answer {
        Answer { position: batch + self.index as u64, bytes: self.holding.answer() }
    }
}

pub(crate) struct ShareSet {
    pub(crate) header: ShareSetHeader,
    /// By ascending index.
    shares: Vec<HeldShare>,
    pub(crate) outcomes: Outcomes,
    /// The votes that the gateway has asked the auditor to store.
    pub(crate) verdict_votes: VerdictVotes,
}

impl ShareSet {
    /// Checks every share and its proof, and that the commitments are those of `batch`. `find_seat`
    /// gives the seat to verify for a transaction's index.
    pub(crate) fn verify(
        Ordering { batch, assignment, context }: &Ordering,
        deal: &Deal<'_>,
        find_seat: impl Fn(usize) -> Option<Seat>,
    ) -> Result<Self, DealError> {
        let challenge = (context.challenge)
            .get_or_init(|| HolderChallenge::new(&context.holder_policy, &context.beacon));
        let share_count = deal.bundles.iter().map(|bundle| bundle.transactions.len()).sum();
        let share_count = batch.size().min(share_count);
        let mut shares = Vec::with_capacity(share_count);
        let mut commitment_leaves = Vec::with_capacity(share_count);
        let mut proof_leaves = Vec::with_capacity(share_count);
        let get_position = |index: usize| batch.first_position + index as u64;
        let mut previous_end = 0;
        for DealtBundle { transactions, bytes } in &deal.bundles {
            let mut seats = Vec::with_capacity(transactions.len().min(BUNDLE_SIZE));
            for &(index, terms) in transactions {
                let (index, position) = (usize::from(index), get_position(index.into()));
                let seat = assignment.committees.get(index).and(find_seat(index));
                seats.push(HeldSeat {
                    position,
                    terms,
                    seat: seat.ok_or(DealError::NoSeat(position))?,
                });
            }
            // The ledger's batch size also determines the bundles.
            let start = transactions
                .first()
                .map(|&(index, _)| usize::from(index) / BUNDLE_SIZE * BUNDLE_SIZE);
            let start =
                start.filter(|&start| start >= previous_end).ok_or(DealError::BundleOrder)?;
            previous_end = batch.size().min(start + BUNDLE_SIZE);
            let committees = assignment.committees.get(start..previous_end).unwrap_or_default();
            let statement = Statement {
                first_position: get_position(start),
                committees: committees.iter().map(Committee::to_numbers).collect(),
                member: batch.member,
                seats,
            };
            let verified = verify_bundle(challenge, &statement, bytes)
                .map_err(|error| DealError::Share(get_position(start), error))?;
            for (&(index, terms), verified) in transactions.iter().zip(verified) {
                let index = usize::from(index);
                commitment_leaves.push((index, entry::hash_leaf(terms, verified.commitment)));
                proof_leaves.push((index, verified.proof_leaf));
                shares.push(HeldShare::new(
                    index,
                    assignment.committees[index],
                    terms,
                    verified.holding,
                ));
            }
        }
        // Both trees take their shape from the ledger's batch size, never from the gateway.
        merkle::compute_root(batch.size(), commitment_leaves, &deal.commitment_siblings)
            .filter(|&root| root == batch.commitment_root)
            .ok_or(DealError::CommitmentRoot)?;
        let proof_root = merkle::compute_root(batch.size(), proof_leaves, &deal.proof_siblings)
            .ok_or(DealError::ProofRoot)?;
        let header = ShareSetHeader {
            height: context.height,
            member: batch.member,
            policy_version: context.policy.id.version,
            proof_root,
            indices: shares.iter().map(|share| share.index).collect(),
            #[cfg(feature = "next-protocol")]
            roster_version: None,
        };
        let (outcomes, verdict_votes) = Default::default();
        Ok(Self { header, shares, outcomes, verdict_votes })
    }

    /// Loads the output of [`Self::to_open_record`].
    pub(crate) fn from_open_record(record: &[u8]) -> Result<Self, StoredSharesError> {
        let StoredShares { header, transactions, shares: mut bytes, .. } =
            StoredShares::from_stored(record)?;
        let shares = header.indices.iter().zip(transactions).map(|(index, (terms, committee))| {
            Some(HeldShare::new(index, committee, terms, Holding::read(&mut bytes).ok()?))
        });
        let shares = (shares.collect::<Option<Vec<_>>>())
            .filter(|shares| shares.len() == header.indices.len())
            .ok_or(StoredSharesError::Share)?;
        let verdict_votes =
            if bytes.is_empty() { VerdictVotes::default() } else { codec::decode(bytes)? };
        Ok(Self { header, shares, outcomes: Outcomes::default(), verdict_votes })
    }

    /// Encodes all that the auditor needs to answer and vote after a restart.
    pub(crate) fn to_open_record(&self) -> Vec<u8> {
        let mut bytes = self.encode_holdings(self.header.indices, Holding::write);
        if !self.verdict_votes.indices.is_empty() {
            bytes = codec::append(&self.verdict_votes, bytes);
        }
        self.create_record(self.header.indices, &bytes).to_stored()
    }

    /// Encodes what the auditor keeps of the transactions with `verdicts`.
    pub(crate) fn to_archive_record(
        &self,
        missing: Vec<(AuditorId, IndexSet)>,
        verdicts: Outcomes,
        is_recorded_as_lost: bool,
    ) -> Vec<u8> {
        let is_failure = |&index: &usize| verdicts.get(index) != Some(Outcome::PASS);
        let indices = self.header.indices & verdicts.indices();
        let failures = verdicts.select(indices.iter().filter(is_failure).collect());
        let bytes = self.encode_holdings(indices, Holding::write_retained);
        StoredShares {
            missing,
            failures,
            is_recorded_as_lost,
            ..self.create_record(indices, &bytes)
        }
        .to_stored()
    }

    fn encode_holdings(
        &self,
        indices: IndexSet,
        write_holding: impl Fn(&Holding, &mut Vec<u8>),
    ) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.shares.len() * 1024);
        self.select(indices).for_each(|share| write_holding(&share.holding, &mut bytes));
        bytes
    }

    /// Returns the record with the encoded `shares` at `indices`, without the fields of an archived batch.
    fn create_record<'a>(&self, indices: IndexSet, shares: &'a [u8]) -> StoredShares<'a> {
        let transactions = self.select(indices).map(|it| (it.terms, it.committee)).collect();
        let header = ShareSetHeader { indices, ..self.header };
        let (missing, failures, is_recorded_as_lost) = Default::default();
        StoredShares { header, transactions, missing, failures, shares, is_recorded_as_lost }
    }

    /// Adds those `votes` on `batch` that make a verdict for a further held transaction, and returns whether
    /// there is one.
    pub(crate) fn add_verdict_votes(
        &mut self,
        network: &Network,
        batch: u64,
        mut votes: Vec<SignedVote>,
    ) -> Result<bool, InvalidSignature> {
        let ShareSetHeader { proof_root, policy_version, indices, .. } = self.header;
        votes.retain(|SignedVote { vote, .. }| {
            (vote.batch, vote.proof_root, vote.policy_version)
                == (batch, proof_root, policy_version)
        });
        let find_seat =
            |index, voter| self.shares[indices.find_rank(index)?].committee.find_seat(voter);
        self.verdict_votes.add_votes(network, votes, find_seat)
    }

    /// Drops the shares outside `indices`, and returns whether there were any.
    pub(crate) fn retain(&mut self, indices: IndexSet) -> bool {
        let previous_count = self.shares.len();
        self.shares.retain(|share| indices.contains(share.index));
        self.header.indices = self.header.indices & indices;
        self.shares.len() < previous_count
    }

    pub(crate) fn select(&self, indices: IndexSet) -> impl Iterator<Item = &HeldShare> {
        self.shares.iter().filter(move |share| indices.contains(share.index))
    }

    /// One more than the greatest index that is held.
    pub(crate) fn get_index_limit(&self) -> usize {
        self.shares.last().map_or(0, |share| share.index + 1)
    }

    /// Adds the answer of `holder` for transaction `index`, and returns whether it completed the
    /// evaluation.
    pub(crate) fn add_answer(
        &mut self,
        index: usize,
        holder: AuditorId,
        answer: &[u8],
    ) -> Result<bool, AnswerError> {
        // The shares are those of the header's indices, in order.
        let Some(share_index) = self.header.indices.find_rank(index) else { return Ok(false) };
        let share = &mut self.shares[share_index];
        let Some(seat) = share.committee.find_seat(holder) else { return Ok(false) };
        let Some(outcome) = share.evaluation.add_answer(seat, answer)? else { return Ok(false) };
        let is_new = !self.outcomes.indices().contains(index);
        self.outcomes.insert(index, outcome);
        Ok(is_new)
    }
}
