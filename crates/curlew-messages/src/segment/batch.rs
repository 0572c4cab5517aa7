//! A settled batch as a segment keeps it, and the proof that the ledger has certified it.

use std::ops::Range;

use curlew_crypto::Digest;
use curlew_crypto::bounded::deserialize_bounded;
use curlew_rules::{MemberId, Outcome};
use serde::{Deserialize, Serialize};

use crate::ids::MAX_AUDITOR_COUNT;
use crate::report::RowVerdict;
use crate::void::Exclusions;
use crate::wall_time::WallTime;
use crate::{AuditorId, Draw, IndexSet, Network, Outcomes, codec};

/// What the batches of one block have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderingBlock {
    /// The block's height.
    pub height: u64,
    /// The policy that the transactions were audited under.
    pub policy_version: u64,
    /// The roster of the draw.
    pub roster_version: u32,
    /// The auditors left out of the draw.
    pub suspended: Vec<AuditorId>,
    /// The beacon of the draw.
    pub beacon: Digest,
    /// The time in the block's annotation.
    pub time: Option<WallTime>,
}

/// What the ledger decided about the transactions of one batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchResult {
    /// The parts of balance statements.
    pub statements: IndexSet,
    /// The transactions that were barred or voided.
    #[serde(rename = "barred")]
    pub exclusions: Exclusions,
    /// The accepted transactions. The others are refused.
    pub accepted: IndexSet,
    /// The seats that were never acknowledged.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_AUDITOR_COUNT, _, _>")]
    pub missing: Vec<(AuditorId, IndexSet)>,
    /// The verdicts.
    pub verdicts: Outcomes,
    /// The accepted transactions that have no verdict.
    pub written_off: IndexSet,
}

impl BatchResult {
    /// Returns the result of `size` payments that all have 7 holders and pass every rule.
    pub fn create_passed(size: u16) -> Self {
        let mut verdicts = Outcomes::default();
        (0..size).for_each(|index| verdicts.insert(index.into(), Outcome::PASS));
        Self { accepted: verdicts.indices(), verdicts, ..Self::default() }
    }

    /// Whether all 7 holders acknowledged the accepted transaction `index`.
    pub fn has_every_holder(&self, index: usize) -> bool {
        self.missing.iter().all(|(_, indices)| !indices.contains(index))
    }
}

/// The final public state of one batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SettledBatch {
    /// The position of the first transaction.
    pub first_position: u64,
    /// The number of transactions.
    pub size: u16,
    /// The submitting member.
    pub member: MemberId,
    /// The block that ordered the batch.
    pub block: OrderingBlock,
    /// The lane of the draw.
    pub lane: u64,
    /// The ledger's decisions.
    pub result: BatchResult,
}

impl SettledBatch {
    /// The positions of the batch.
    pub fn positions(&self) -> Range<u64> {
        self.first_position..self.first_position.saturating_add(self.size.into())
    }

    /// Returns the verdict of `position`, if it is in the batch and has one.
    pub fn get_verdict(&self, position: u64) -> Option<RowVerdict> {
        let index = usize::try_from(position.checked_sub(self.first_position)?).ok()?;
        let outcome = self.result.verdicts.get(index)?;
        Some(RowVerdict { position, policy_version: self.block.policy_version, outcome })
    }

    /// Repeats the batch's draw. `network` must be at the roster of the ordering block.
    pub fn create_draw(&self, network: &Network) -> Draw {
        Draw::for_lane(network, self.block.beacon, &self.block.suspended, self.lane)
    }

    /// Returns the batch's leaf in the tree of its segment's batches.
    pub fn compute_leaf(&self, commitment_root: Digest) -> Digest {
        codec::hash("segment/batch", &(self, commitment_root))
    }
}

/// Returns the leaf in the accumulator of a segment whose batches have the Merkle root `batch_root`.
pub fn hash_accumulator_leaf(batch_root: Digest) -> Digest {
    Digest::compute("segment/leaf", batch_root)
}
