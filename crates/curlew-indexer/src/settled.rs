//! Converts between the index's record of a batch and what a segment keeps of it.

use curlew_messages::segment::{BatchResult, Floor, OrderingBlock, SettledBatch};
use curlew_messages::void::{BatchVoids, Exclusions};

use crate::index::BatchRecord;

impl BatchRecord {
    /// Whether no later event changes the batch.
    pub fn is_settled(&self) -> bool {
        self.has_all_verdicts() && !self.exclusions.voids.terms.voidable
    }

    /// Whether only voids can change the batch.
    pub fn has_all_verdicts(&self) -> bool {
        self.is_closed && (self.accepted - self.verdicts.indices() - self.written_off).is_empty()
    }

    /// Whether [`Self::heights`] has the parts of the batch's certificates, in blocks from `floor` on.
    pub fn has_evidence_blocks(&self, floor: Floor) -> bool {
        self.heights[0] >= floor.height && !self.is_from_segment
    }

    /// Returns what a segment keeps of the batch, if it is settled.
    pub fn to_settled(&self) -> Option<SettledBatch> {
        let &Self { policy_version, roster_version, beacon, statements, accepted, .. } = self;
        // Without its terms, a batch without a failure keeps the shortest encoding.
        let voided = self.exclusions.voids.list_voided(&self.verdicts) - statements;
        let voids = BatchVoids { voided, ..BatchVoids::default() };
        self.is_settled().then(|| SettledBatch {
            first_position: self.first_position,
            size: self.size as u16,
            member: self.member,
            block: OrderingBlock {
                height: self.heights[0],
                policy_version,
                roster_version,
                suspended: self.suspended.clone(),
                beacon,
                time: self.time,
            },
            lane: self.lane,
            result: BatchResult {
                statements,
                exclusions: Exclusions { barred: self.exclusions.barred.clone(), voids },
                accepted,
                missing: self.missing.clone(),
                verdicts: self.verdicts,
                written_off: self.written_off,
            },
        })
    }
}

impl From<SettledBatch> for BatchRecord {
    fn from(
        SettledBatch { first_position, size, member, block, lane, result }: SettledBatch,
    ) -> Self {
        Self {
            first_position,
            size: size.into(),
            member,
            origin: None,
            policy_version: block.policy_version,
            beacon: block.beacon,
            roster_version: block.roster_version,
            lane,
            suspended: block.suspended,
            heights: vec![block.height],
            is_from_segment: true,
            statements: result.statements,
            exclusions: result.exclusions,
            accepted: result.accepted,
            is_closed: true,
            missing: result.missing,
            verdicts: result.verdicts,
            written_off: result.written_off,
            time: block.time,
            terms: Default::default(),
            commitment_root: None,
        }
    }
}
