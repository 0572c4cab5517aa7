//! The index's row for one batch.

use curlew_api::{PaymentState, RefusalReason};
use curlew_crypto::Digest;
use curlew_messages::block::BatchTerms;
use curlew_messages::codec::Stored;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::day::WallTime;
use curlew_messages::void::{BatchVoids, Exclusions};
use curlew_messages::{IndexSet, Outcomes};
use curlew_rules::{Finality, MemberId, Outcome};
use serde::{Deserialize, Serialize};

/// The session that has submitted a batch. Of a segment, only the member's own log has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchOrigin {
    /// The number of the session, which is positive.
    pub session: u64,
    /// Whether a process of the gateway's own member found the submitting one failed before the batch
    /// closed. Its refusals are then not final.
    pub is_orphaned: bool,
}

/// Encodes `None` as session 0.
mod origin_encoding {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::BatchOrigin;

    pub fn serialize<S: Serializer>(
        origin: &Option<BatchOrigin>,
        sink: S,
    ) -> Result<S::Ok, S::Error> {
        origin.unwrap_or(BatchOrigin { session: 0, is_orphaned: false }).serialize(sink)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        source: D,
    ) -> Result<Option<BatchOrigin>, D::Error> {
        Ok(Some(BatchOrigin::deserialize(source)?).filter(|origin| origin.session > 0))
    }
}

/// The public state of one batch of any member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchRecord {
    /// The position of the first transaction.
    pub first_position: u64,
    /// The number of transactions.
    pub size: usize,
    /// The submitting member.
    pub member: MemberId,
    /// `None` if the record is from a segment's chunk of batches. See [`Index::is_orphaned`](crate::index::Index::is_orphaned).
    #[serde(with = "origin_encoding")]
    pub origin: Option<BatchOrigin>,
    /// The policy that the transactions are audited under.
    pub policy_version: u64,
    /// The beacon of the draw.
    pub beacon: Digest,
    /// The roster of the draw.
    pub roster_version: u32,
    /// The lane of the draw.
    pub lane: u64,
    /// The auditors left out of the draw.
    pub suspended: Vec<AuditorId>,
    /// The blocks that hold parts of the certificates, starting with the ordering block.
    pub heights: Vec<u64>,
    /// Whether the record is from a segment, so that `heights` lacks those blocks.
    pub is_from_segment: bool,
    /// The parts of balance statements, which no listing shows.
    pub statements: IndexSet,
    /// The transactions that are barred or voided.
    pub exclusions: Exclusions,
    /// The accepted transactions.
    pub accepted: IndexSet,
    /// Whether the others are refused.
    pub is_closed: bool,
    /// The seats that were never acknowledged; known once the batch is closed.
    pub missing: Vec<(AuditorId, IndexSet)>,
    /// The verdicts.
    pub verdicts: Outcomes,
    /// The accepted transactions that were written off without a verdict.
    pub written_off: IndexSet,
    /// When the batch was ordered.
    pub time: Option<WallTime>,
    /// The dates and currencies. A record from a segment or of release 0.1.0 has none.
    pub terms: BatchTerms,
    /// The root of the commitments, unless the record is from a segment.
    pub commitment_root: Option<Digest>,
}

impl Stored<'_> for BatchRecord {
    const FORMAT_VERSION: u8 = 2;

    fn estimate_length(&self) -> usize {
        // Two digests, the small fields, and the bitmaps of the acceptances and the verdicts.
        144 + self.size / 2
    }
}

impl BatchRecord {
    /// The positions of the batch.
    pub fn positions(&self) -> std::ops::Range<u64> {
        self.first_position..self.first_position + self.size as u64
    }

    /// Returns the state of the transaction at `position`, which is in the batch.
    pub fn get_state(&self, position: u64) -> PaymentState {
        let index = (position - self.first_position) as usize;
        if self.written_off.contains(index) {
            // No verdict can void it any more.
            let finality = self.get_finality(index, Some(Outcome::PASS));
            PaymentState::WrittenOff { position, policy_version: self.policy_version, finality }
        } else if self.accepted.contains(index) {
            let (policy_version, outcome) = (self.policy_version, self.verdicts.get(index));
            let finality = self.get_finality(index, outcome);
            PaymentState::Accepted { position, policy_version, outcome, finality }
        } else if self.is_closed && self.exclusions.voids.voided.contains(index) {
            PaymentState::Refused(RefusalReason::Voided)
        } else if self.is_closed {
            let barred =
                self.exclusions.barred.iter().rfind(|(_, indices)| indices.contains(index));
            PaymentState::Refused(
                barred.map_or(RefusalReason::TooFewAuditors, |barred| barred.0.into()),
            )
        } else {
            PaymentState::Pending
        }
    }

    fn get_finality(&self, index: usize, outcome: Option<Outcome>) -> Finality {
        match self.statements.contains(index) {
            true => Finality::Final,
            false => self.exclusions.voids.get_finality(index, outcome),
        }
    }

    /// Whether a certificate that states `finality` for `position` is behind this record. A ledger node can
    /// omit the end of the void window from its evidence.
    pub fn supersedes_finality(&self, position: u64, finality: Option<Finality>) -> bool {
        finality == Some(Finality::Voidable) && !self.get_state(position).is_voidable()
    }

    /// Whether the member has voided the payment at `position`, and only the [event](crate::VoidEvents) of that
    /// void proves it so far.
    pub fn needs_void_event(&self, position: u64) -> bool {
        let index = (position - self.first_position) as usize;
        let proven = BatchVoids::from(self.exclusions.voids.terms);
        let finality = proven.get_finality(index, self.verdicts.get(index));
        self.supersedes_finality(position, Some(finality))
    }

    /// Returns the session of a batch that is not closed.
    pub(crate) fn get_open_session(&self) -> Option<u64> {
        self.origin.filter(|_| !self.is_closed).map(|origin| origin.session)
    }

    /// Whether the transaction at `position`, which is in the batch, is a part of a statement.
    pub fn is_statement(&self, position: u64) -> bool {
        self.statements.contains((position - self.first_position) as usize)
    }

    pub(crate) fn add_height(&mut self, height: u64) {
        if self.heights.last() != Some(&height) {
            self.heights.push(height);
        }
    }
}

/// The transactions of one batch whose state an event or a vote changed.
pub struct Change<'a> {
    /// The batch after the change.
    pub record: &'a BatchRecord,
    /// The transactions that changed.
    pub indices: IndexSet,
}
