//! The states of the items of one request, and the channel of their later states.

use std::collections::BTreeSet;
use std::task::{Context, Poll, ready};

use curlew_api::{PaymentState, RefusalReason};
use tokio::sync::mpsc::UnboundedReceiver;

/// New states, each with the index of its item.
pub type Updates = Vec<(usize, PaymentState)>;

/// The progress of the payments of one request.
pub struct Submission {
    /// The current state of each payment, in request order.
    pub states: Vec<PaymentState>,
    /// The indices of the payments whose results have the mark `earlier_release`.
    pub marked_indices: BTreeSet<usize>,
    /// The indices of the payments whose ids have an attempt of their date under a lost key.
    pub lost_key_indices: BTreeSet<usize>,
    updates: UnboundedReceiver<Updates>,
    /// For each index in `updates`, that in `states`; `None` if they are equal.
    indices: Option<Vec<usize>>,
}

impl Submission {
    /// `updates` closes when every payment is refused or has its verdicts. Dropping the submission
    /// cancels no payment.
    pub fn new(states: Vec<PaymentState>, updates: UnboundedReceiver<Updates>) -> Self {
        Self {
            states,
            marked_indices: BTreeSet::new(),
            lost_key_indices: BTreeSet::new(),
            updates,
            indices: None,
        }
    }

    /// Returns a submission whose `states` do not change.
    pub fn from_final_states(states: Vec<PaymentState>) -> Self {
        Self::new(states, tokio::sync::mpsc::unbounded_channel().1)
    }

    /// Adds the items that were left out of the request. `refusals` has the index of each in the whole
    /// request, in ascending order.
    pub fn insert_refusals(&mut self, refusals: impl IntoIterator<Item = (usize, RefusalReason)>) {
        let mut refusals = refusals.into_iter().peekable();
        if refusals.peek().is_none() {
            return;
        }
        let (mut others, mut indices) = (std::mem::take(&mut self.states).into_iter(), Vec::new());
        loop {
            if let Some((_, reason)) = refusals.next_if(|it| it.0 == self.states.len()) {
                self.states.push(PaymentState::Refused(reason));
            } else if let Some(state) = others.next() {
                indices.push(self.states.len());
                self.states.push(state);
            } else {
                break;
            }
        }
        assert!(refusals.next().is_none(), "the indices of refusals ascend within the request");
        for set in [&mut self.marked_indices, &mut self.lost_key_indices] {
            *set = set.iter().map(|&index| indices[index]).collect();
        }
        self.indices = Some(match self.indices.take() {
            Some(earlier) => earlier.into_iter().map(|index| indices[index]).collect(),
            None => indices,
        });
    }

    /// Returns all the updates that have arrived, or `None` once the channel is closed.
    pub(crate) fn poll_updates(&mut self, context: &mut Context<'_>) -> Poll<Option<Updates>> {
        let Some(mut updates) = ready!(self.updates.poll_recv(context)) else {
            return Poll::Ready(None);
        };
        while let Ok(later_updates) = self.updates.try_recv() {
            updates.extend(later_updates);
        }
        if let Some(indices) = &self.indices {
            updates.iter_mut().for_each(|(index, _)| *index = indices[*index]);
        }
        Poll::Ready(Some(updates))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn updates_skip_the_items_of_each_insertion() {
        let (sender, receiver) = tokio::sync::mpsc::unbounded_channel();
        let mut submission = Submission::new(vec![PaymentState::Pending; 2], receiver);
        submission.marked_indices.insert(1);
        submission.insert_refusals([(1, RefusalReason::PaymentConflict)]);
        submission.insert_refusals([0, 4].map(|index| (index, RefusalReason::InvalidPayment)));
        let rejections = submission.states.iter().map(|state| state.is_rejection());
        assert!(rejections.eq([true, false, true, false, true]));
        assert_eq!(submission.marked_indices, [3].into());
        sender.send(vec![(0, PaymentState::Pending), (1, PaymentState::Pending)]).unwrap();
        let updates = std::future::poll_fn(|context| submission.poll_updates(context)).await;
        assert!(updates.unwrap().into_iter().map(|it| it.0).eq([1, 3]));
    }
}
