//! A range of positions with the state of its retries.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::RetryState;
use crate::maintenance::UnsettledBatch;

/// A protocol's part of a [`RangeTask`].
pub(crate) trait TaskDetails {
    /// Returns the details of the positions from `position` on, and keeps those of the others.
    fn split_off(&mut self, position: u64) -> Self;
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RangeTask<T> {
    pub(crate) range: Range<u64>,
    pub(crate) retry: RetryState,
    pub(crate) details: T,
}

impl<T: TaskDetails> RangeTask<T> {
    pub(crate) fn new(range: Range<u64>, details: T) -> Self {
        Self { range, retry: RetryState::default(), details }
    }

    pub(crate) fn len(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// Ends the task at `position`, and returns the remainder if there is one.
    pub(crate) fn split_off(&mut self, position: u64) -> Option<Self> {
        (position < self.range.end).then(|| Self {
            range: position..std::mem::replace(&mut self.range.end, position),
            retry: self.retry.clone(),
            details: self.details.split_off(position),
        })
    }

    /// Returns the first boundary of the ascending `batches` after the task's start, or `u64::MAX`, and
    /// the batch that contains that start.
    pub(crate) fn find_batch_boundary<'a>(
        &self,
        batches: impl IntoIterator<Item = &'a UnsettledBatch>,
    ) -> (u64, Option<&'a UnsettledBatch>) {
        match batches.into_iter().find(|batch| batch.positions.end > self.range.start) {
            Some(batch) if batch.positions.start > self.range.start => {
                (batch.positions.start, None)
            }
            Some(batch) => (batch.positions.end, Some(batch)),
            None => (u64::MAX, None),
        }
    }
}
