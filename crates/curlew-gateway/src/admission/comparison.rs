//! Compares a payment with the one that has its id, so that a void or a lookup concerns no other.

use curlew_api::{PaymentState, RefusalReason};
use curlew_messages::void::TOMBSTONE_TAG;

use crate::error::GatewayError;
use crate::reads::Reader;
use crate::tags::TaggedPayment;

/// What the id of a payment stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContentMatch {
    /// No payment.
    Unknown,
    /// This payment, or a void without content.
    Equal,
    /// Another payment.
    Different,
}

impl ContentMatch {
    /// Converts the `state` that the admission of a [repetition](TaggedPayment::is_repetition_only) gives.
    pub fn from_repetition(state: PaymentState) -> Self {
        match state.get_refusal_reason() {
            Some(RefusalReason::InvalidPayment) => Self::Unknown,
            Some(RefusalReason::PaymentConflict) => Self::Different,
            _ => Self::Equal,
        }
    }
}

impl Reader<'_> {
    /// Compares `payment` as its admission would. Returns `None` if only the owner of its shard can tell.
    pub(crate) fn compare_content(
        &self,
        payment: &TaggedPayment,
    ) -> Result<Option<ContentMatch>, GatewayError> {
        let attempt = match self.ledger.follower.policy() {
            Some(policy) => self.find_binding_attempt(policy, payment)?,
            None => self.find_attempt(payment)?,
        };
        if self.ledger.is_replicated() && attempt.and_then(|it| it.state.get_position()).is_none() {
            return Ok(None);
        }
        Ok(Some(attempt.map_or(ContentMatch::Unknown, |attempt| {
            let is_equal = [payment.content_tag, TOMBSTONE_TAG].contains(&attempt.content_tag)
                || attempt.state == PaymentState::Refused(RefusalReason::Voided);
            if is_equal { ContentMatch::Equal } else { ContentMatch::Different }
        })))
    }
}
