//! Waiting for the payments of a submission.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::HttpBody;
use bytes::Bytes;
use curlew_api::{PaymentState, PaymentUpdate, Wait};
use hyper::body::Frame;
use tokio::time::{Sleep, sleep};

use super::admission::{Matches, Rejections};
use super::encode_lines;
use crate::Submission;

/// A submission that is followed until every payment satisfies `wait`, the timeout passes or the
/// backend closes the channel. As a response body, it is the stream of state changes.
pub(super) struct Progress {
    submission: Submission,
    wait: Wait,
    timer: Pin<Box<Sleep>>,
    unfinished_count: usize,
    unsent_updates: Vec<(usize, PaymentState)>,
    /// Those that the stream has yet to send.
    rejections: Rejections,
    matches: Matches,
}

impl Progress {
    pub fn new(submission: Submission, wait: Wait, timeout: Duration) -> Self {
        Self {
            unfinished_count: submission.states.iter().filter(|s| !s.satisfies(wait)).count(),
            unsent_updates: Vec::new(),
            rejections: Rejections::new(),
            matches: Matches::default(),
            submission,
            wait,
            timer: Box::pin(sleep(timeout)),
        }
    }

    /// Returns the state of each payment at the end of the wait.
    pub async fn wait_for_states(mut self) -> Vec<PaymentState> {
        while poll_fn(|context| self.poll_updates(context)).await.is_some() {}
        self.submission.states
    }

    /// Returns the stream of states once it has a line or has ended. The response head then shares
    /// a write with the first line, and the client wakes once less (journal/gateway-api.md).
    pub async fn wait_for_stream(mut self, rejections: Rejections, matches: Matches) -> Self {
        (self.rejections, self.matches) = (rejections, matches);
        let states = self.submission.states.iter().copied().enumerate();
        self.unsent_updates = states
            .filter(|(_, state)| *state != PaymentState::Pending || state.satisfies(self.wait))
            .collect();
        poll_fn(|context| self.poll_unsent_updates(context)).await;
        self
    }

    /// Returns the state that each payment has reached so far.
    pub fn get_states(&self) -> &[PaymentState] {
        &self.submission.states
    }

    /// Returns the indices of the payments whose results have the mark `earlier_release`.
    pub fn get_marked_indices(&self) -> &BTreeSet<usize> {
        &self.submission.marked_indices
    }

    /// Waits until `unsent_updates` is not empty or the wait has ended.
    fn poll_unsent_updates(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while self.unsent_updates.is_empty() {
            let Some(updates) = ready!(self.poll_updates(context)) else { break };
            self.unsent_updates = updates;
        }
        Poll::Ready(())
    }

    /// Applies and returns all the updates that have arrived, or `None` at the end of the wait.
    fn poll_updates(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Option<Vec<(usize, PaymentState)>>> {
        if self.unfinished_count == 0 {
            return Poll::Ready(None);
        }
        let updates = match self.submission.poll_updates(context) {
            Poll::Ready(Some(updates)) => updates,
            Poll::Ready(None) => return Poll::Ready(None),
            Poll::Pending => return self.timer.as_mut().poll(context).map(|()| None),
        };
        for &(index, state) in &updates {
            let previous = std::mem::replace(&mut self.submission.states[index], state);
            self.unfinished_count += usize::from(!state.satisfies(self.wait));
            self.unfinished_count -= usize::from(!previous.satisfies(self.wait));
        }
        Poll::Ready(Some(updates))
    }
}

impl HttpBody for Progress {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        ready!(self.poll_unsent_updates(context));
        let updates = std::mem::take(&mut self.unsent_updates);
        if updates.is_empty() {
            return Poll::Ready(None);
        }
        let lines = updates.into_iter().map(|(index, state)| {
            let problem = self.rejections.remove(&index).map(|it| it.into_item_problem(index));
            PaymentUpdate {
                index,
                state,
                problem,
                sanctions_match: self.matches.select_mark(index, state),
                earlier_release: self.get_marked_indices().contains(&index),
            }
        });
        Poll::Ready(Some(Ok(Frame::data(encode_lines(lines)))))
    }

    // The last update then carries END_STREAM, so the client has no open stream to reset.
    fn is_end_stream(&self) -> bool {
        self.unsent_updates.is_empty() && self.unfinished_count == 0
    }
}
