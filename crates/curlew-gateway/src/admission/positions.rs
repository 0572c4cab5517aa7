//! Queues the [placeholders](crate::submission::placeholders) that make the ledger assign a position.

use curlew_messages::shards::Shard;

use super::{Admitter, Rejection};
use crate::reads::lookup::FOREIGN_SHARD_REASON;
use crate::submission::pipeline::MAX_PENDING_COUNT;
use crate::submission::placeholders::create_empty_payment;
use crate::tags::TaggedPayment;

impl Admitter<'_> {
    /// Has the ledger assign the next position, and returns the rejection of a request for statements
    /// that waits for that.
    pub(crate) fn request_position(&mut self, now_ms: u64) -> Rejection {
        if let Err(reason) = self.ledger.check_admission(now_ms) {
            return Rejection::NotReady(reason);
        } else if !self.ledger.get_writable_shards().contains(Shard::STATEMENTS) {
            return Rejection::NotReady(FOREIGN_SHARD_REASON);
        }
        if !self.submissions.payments.pipeline.has_unordered_payments() {
            if self.submissions.pending_count() >= MAX_PENDING_COUNT {
                return Rejection::Overloaded;
            }
            let placeholder = self.tag_placeholder();
            if self.submissions.payments.pipeline.get_content_tag(placeholder.id_tag).is_none() {
                self.submissions.payments.pipeline.add_payment(
                    now_ms,
                    placeholder,
                    &self.ledger.calendar,
                );
            }
        }
        Rejection::PositionPending
    }

    /// Returns a placeholder in the shard of the statements. Its tags depend on the process and the next position.
    fn tag_placeholder(&self) -> TaggedPayment {
        let name = (self.ledger.nonce.0, self.ledger.next_position());
        let payment = create_empty_payment(self.ledger.member);
        let tag_payment = |counter: u64| {
            // No valid payment id has a control character.
            let payment_id = format!("\0{name:?}\0{counter}");
            TaggedPayment::new(&self.ledger.network, self.keys, &payment_id, payment.clone())
        };
        ((0..).map(tag_payment))
            .find(|it| it.get_shard() == Shard::STATEMENTS)
            .expect("the range is unbounded")
    }
}
