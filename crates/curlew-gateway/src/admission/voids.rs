//! The step by which the owner of a shard advances the void of a payment id.
//!
//! A step keeps no request. The caller repeats it until the id is voided or final, also at the next owner, and
//! both results are facts of the ledger.

use curlew_api::{PaymentState, RefusalReason};
use curlew_messages::entry::Tag;
use curlew_messages::shards::Shard;
use curlew_messages::void::BatchVoids;

use super::{Admitter, Rejection};
use crate::error::GatewayError;
use crate::reads::lookup::FOREIGN_SHARD_REASON;
use crate::submission::pipeline::MAX_PENDING_COUNT;
use crate::submission::placeholders::create_tombstone;

impl Admitter<'_> {
    /// Ends the attempts of `id_tags`, and voids the ordered ones. Returns the state of each, which has no
    /// finality or is voidable while the void is undecided. Its verdicts may be outdated.
    pub(crate) fn void_payments(
        &mut self,
        now_ms: u64,
        id_tags: &[Tag],
    ) -> Result<Result<Vec<PaymentState>, Rejection>, GatewayError> {
        let shards = self.ledger.get_writable_shards();
        if let Err(reason) = self.ledger.check_admission(now_ms) {
            return Ok(Err(Rejection::NotReady(reason)));
        } else if !self.ledger.network.protocol().has_voids {
            return Ok(Err(Rejection::NotReady("the ledger's protocol version has no voids yet")));
        } else if !id_tags.iter().all(|&id_tag| shards.contains(Shard::from_id_tag(id_tag))) {
            return Ok(Err(Rejection::NotReady(FOREIGN_SHARD_REASON)));
        }
        // A failed lookup rejects the request, so it precedes every change.
        id_tags.iter().try_for_each(|&it| self.reader().find_payment(it).map(drop))?;
        let states = Result::from_iter(id_tags.iter().map(|&it| self.void_payment(now_ms, it)));
        self.submissions.payments.pipeline.stop_attempts(id_tags);
        states.map(Ok)
    }

    fn void_payment(&mut self, now_ms: u64, id_tag: Tag) -> Result<PaymentState, GatewayError> {
        let state = self.reader().find_payment(id_tag)?.map(|attempt| attempt.state);
        let has_ended = |state: &PaymentState| {
            state.get_refusal_reason().is_some_and(|reason| reason != RefusalReason::Voided)
        };
        let Some(state) = state.filter(|state| !has_ended(state)) else {
            // Without a record on the ledger, a delayed submission or a new attempt could revive the id. An
            // overloaded gateway adds it at a later step.
            if self.submissions.pending_count() < 2 * MAX_PENDING_COUNT {
                let tombstone = create_tombstone(self.ledger.member, id_tag);
                let pipeline = &mut self.submissions.payments.pipeline;
                pipeline.add_payment(now_ms, tombstone, &self.ledger.calendar);
            }
            return Ok(PaymentState::Pending);
        };
        // The window runs from the ordering, so the void does not wait for the acceptance.
        if let Some(row) = self.ledger.index_writer.index().get_payment(id_tag)? {
            self.ledger.index_writer.read_batch(row.position, |batch| {
                let index = (row.position - batch.first_position) as usize;
                let BatchVoids { terms, voided } = batch.exclusions.voids;
                let is_refused = batch.is_closed && !batch.accepted.contains(index);
                if terms.voidable && !voided.contains(index) && !is_refused {
                    self.submissions.voids.add_transaction(now_ms, batch.first_position, index);
                }
            })?;
        }
        Ok(state)
    }
}
