//! Returns suspended auditors to the draw when payments need them.
//!
//! An accused auditor may have recovered, or may never have failed. Its penalty must not give its seats to
//! auditors that are down, or that fail without being accused. If it still fails, it is accused again.

use std::collections::BTreeSet;

use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::Network;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::liveness::Condition;
use curlew_messages::roster::Status;

use super::{AuditorState, Suspensions};
use crate::Instant;

/// So many eligible firms include a committee of working ones, whichever 3 are faulty.
const MIN_RESILIENT_FIRM_COUNT: usize = COMMITTEE_SIZE + 3;

impl AuditorState {
    fn is_reachable(&self) -> bool {
        self.condition < Some(Condition::Unreachable)
    }

    fn get_penalty_start_ms(&self) -> u64 {
        self.penalty_end_ms.saturating_sub(self.penalty_ms)
    }

    fn end_penalty(&mut self, now: Instant) {
        self.penalty_end_ms = self.penalty_end_ms.min(now.time_ms);
        (self.is_penalized, self.penalty_due_ms) = (false, None);
    }
}

impl Suspensions {
    fn list_active<'a>(
        &'a self,
        network: &'a Network,
    ) -> impl Iterator<Item = (AuditorId, FirmId, &'a AuditorState)> {
        let records = network.auditor_records().zip(&self.states);
        records.filter_map(|((auditor, record, status), state)| {
            (status == Status::Active).then_some((auditor, record.firm, state))
        })
    }

    /// Returns the firms that have an active auditor that is not [suspended](Self::is_suspended).
    pub(super) fn list_eligible_firms(&self, network: &Network) -> BTreeSet<FirmId> {
        let eligible = self.list_active(network).filter(|(.., state)| !state.is_suspended());
        eligible.map(|(_, firm, _)| firm).collect()
    }

    /// Returns the reachable auditors of the ineligible firms, if fewer than `min_firm_count` are eligible.
    fn list_reserves(&self, network: &Network, min_firm_count: usize) -> Vec<AuditorId> {
        if !network.protocol().lifts_exclusions {
            return Vec::new();
        }
        let eligible = self.list_eligible_firms(network);
        let reserves = self.list_active(network).filter(|(_, firm, state)| {
            eligible.len() < min_firm_count && !eligible.contains(firm) && state.is_reachable()
        });
        reserves.map(|(auditor, ..)| auditor).collect()
    }

    /// Returns the suspended auditors that a draw needs in order to prefer them to unreachable ones.
    fn list_needed_auditors(&self, network: &Network) -> Vec<AuditorId> {
        match self.list_active(network).all(|(.., state)| state.is_reachable()) {
            true => Vec::new(),
            false => self.list_reserves(network, COMMITTEE_SIZE),
        }
    }

    /// Returns the auditors that are drawn although they lag.
    pub(super) fn list_needed_lagging_auditors(&self, network: &Network) -> Vec<AuditorId> {
        let mut auditors = self.list_needed_auditors(network);
        auditors.retain(|auditor| !self.states[usize::from(auditor.0)].is_accused());
        auditors
    }

    /// Ends the penalties that would give seats of the block's new batches to unreachable auditors.
    pub(crate) fn prepare_draw(&mut self, network: &Network, now: Instant) {
        for auditor in self.list_needed_auditors(network) {
            self.states[usize::from(auditor.0)].end_penalty(now);
        }
    }

    pub(crate) fn record_acceptance(&mut self, now: Instant) {
        self.acceptance_height = now.height;
    }

    /// Handles a refusal in a batch that was `ordered_at`. If nothing was accepted since, the eligible
    /// auditors may be unable to store any transaction, which leaves no evidence against them.
    pub(crate) fn record_refusal(&mut self, network: &Network, ordered_at: Instant, now: Instant) {
        if self.acceptance_height > ordered_at.height {
            return;
        }
        for auditor in self.list_reserves(network, MIN_RESILIENT_FIRM_COUNT) {
            let state = &mut self.states[usize::from(auditor.0)];
            if state.is_penalized && state.get_penalty_start_ms() <= ordered_at.time_ms {
                state.end_penalty(now);
            }
        }
    }

    /// Returns whether a further auditor may be accused. At the limit the oldest penalty ends for it, unless
    /// that is as recent as the new evidence, which is otherwise more likely to name a faulty auditor.
    pub(super) fn reserve_accusation(&mut self, network: &Network, now: Instant) -> bool {
        if network.protocol().lifts_exclusions && self.count_remaining_accusations(network) == 0 {
            let timeout_ms = network.genesis().parameters.acceptance_timeout_ms;
            let oldest = (self.states.iter_mut().filter(|state| state.is_penalized))
                .min_by_key(|state| state.get_penalty_start_ms())
                .filter(|state| state.get_penalty_start_ms() + timeout_ms < now.time_ms);
            if let Some(state) = oldest {
                state.end_penalty(now);
            }
        }
        self.count_remaining_accusations(network) > 0
    }
}
