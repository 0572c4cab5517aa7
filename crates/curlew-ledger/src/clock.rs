//! The ledger's two measures of time.
//!
//! Validators let a proposer claim up to 250 ms more than has passed. With short blocks, Byzantine
//! proposers can therefore make ledger time run several times too fast. A timeout that an honest
//! auditor must meet after waiting on its own clock uses the confirmed time instead. That can still
//! run too fast while honest blocks differ in length, which a [`Stopwatch`] cannot.
//! Both can be far too slow, so the windows that users set have [timers](crate::timers) instead.

use std::collections::{BTreeMap, VecDeque};

use curlew_messages::Network;
use serde::{Deserialize, Serialize};

/// A point in the ledger's history.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Instant {
    pub(crate) height: u64,
    /// The sum of the proposers' claims.
    pub(crate) time_ms: u64,
    /// The same sum, with each claim cut to the greatest that `f + 1` recent blocks reach.
    pub(crate) confirmed_ms: u64,
}

/// The claims of the latest blocks, one for each firm.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Clock(VecDeque<u32>);

impl Clock {
    /// Returns the instant of the block at `height`, which claims `elapsed_ms` since `previous`.
    pub(crate) fn advance(
        &mut self,
        network: &Network,
        previous: Instant,
        height: u64,
        elapsed_ms: u32,
    ) -> Instant {
        self.0.push_front(elapsed_ms);
        self.0.truncate(network.firms().count());
        let mut claims_ms = Vec::from_iter(self.0.iter().copied());
        claims_ms.sort_unstable();
        let limit_ms = claims_ms.into_iter().nth_back(network.max_faulty_firm_count());
        Instant {
            height,
            time_ms: previous.time_ms + u64::from(elapsed_ms),
            confirmed_ms: previous.confirmed_ms + u64::from(elapsed_ms.min(limit_ms.unwrap_or(0))),
        }
    }
}

/// A lower bound of the real time since its creation, whatever `f` proposers claim.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Stopwatch {
    previous: Instant,
    /// The sum of each proposer's claims.
    claimed_ms: BTreeMap<u16, u64>,
}

impl Stopwatch {
    pub(crate) fn new(now: Instant) -> Self {
        Self { previous: now, claimed_ms: BTreeMap::new() }
    }

    /// Adds the claim of the block at `now`. It is unknown, and ignored, unless the previous block was recorded.
    pub(crate) fn record_block(&mut self, now: Instant, proposer: u16) {
        let previous = std::mem::replace(&mut self.previous, now);
        if now.height == previous.height + 1 {
            *self.claimed_ms.entry(proposer).or_default() += now.time_ms - previous.time_ms;
        }
    }

    /// Returns the sum of the claims, without the `f` proposers that have claimed the most.
    pub(crate) fn compute_elapsed_ms(&self, network: &Network) -> u64 {
        let mut sums_ms = Vec::from_iter(self.claimed_ms.values().copied());
        sums_ms.sort_unstable();
        sums_ms.into_iter().rev().skip(network.max_faulty_firm_count()).sum()
    }
}
