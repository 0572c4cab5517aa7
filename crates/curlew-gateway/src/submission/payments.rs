//! The states of a member's payments, and the changes to publish.

use std::ops::Range;

use curlew_api::PaymentState;
use curlew_follower::stages::Stage;
use curlew_indexer::Change;
use curlew_messages::entry::{Tag, TransactionRecord};
use curlew_messages::maintenance::day::Calendar;
use curlew_rules::{Currency, SettlementDate, TransactionKind};
use foldhash::HashMap;

use super::own_batch::OwnBatch;
use super::pipeline::Pipeline;
use super::placeholders::{NO_PAYMENT_DATE, explain_placeholder};

/// Counts since the start of the process.
#[derive(Clone, Copy, Debug, Default)]
pub struct GatewayStatistics {
    /// Transactions that the ledger accepted.
    pub accepted_count: u64,
    /// Transactions that the ledger refused, retried ones included.
    pub refused_count: u64,
    /// Accepted transactions whose verdicts are final.
    pub verdict_count: u64,
    /// Rounds of updates, each of which follows a write of the index.
    pub publication_count: u64,
}

/// The member's payments and the changes of their states.
#[derive(Default)]
pub(crate) struct Payments {
    pub(crate) pipeline: Pipeline,
    /// Payments of other processes whose verdicts a client waits for, by position.
    pub(crate) watched: HashMap<u64, Tag>,
    /// By statement, the latest `as_of` with which the member has repeated the current revision.
    pub(crate) confirmed_positions: HashMap<(SettlementDate, Currency), u64>,
    /// By position, the acceptances of own payments that are reported as pending until they have a verdict or
    /// are [flushed](crate::verdict_durability).
    pub(crate) unreported_acceptances: HashMap<u64, (Tag, PaymentState)>,
    /// The attempts whose transient refusal this process does not report, until it has told the member's other processes.
    pub(crate) retriable_positions: Vec<Range<u64>>,
    pub(super) updates: Vec<(Tag, PaymentState)>,
    pub(crate) statistics: GatewayStatistics,
}

impl Payments {
    pub(crate) fn add_retriable_position(&mut self, position: u64) {
        match self.retriable_positions.last_mut() {
            Some(last) if last.end == position => last.end += 1,
            _ => self.retriable_positions.push(position..position + 1),
        }
    }

    /// Reports the acceptance at `position`, if it is unreported.
    pub(crate) fn release_acceptance(&mut self, position: u64) {
        self.updates.extend(self.unreported_acceptances.remove(&position));
    }

    /// Handles changed transactions; `own_batch` is present if this process dealt them.
    pub(crate) fn apply_change(
        &mut self,
        now_ms: u64,
        calendar: &Calendar,
        Change { record, indices }: Change<'_>,
        own_batch: Option<&OwnBatch>,
    ) {
        for index in indices.iter() {
            let position = record.first_position + index as u64;
            let Some(own_batch) = own_batch else {
                let id_tag = self.watched.remove(&position);
                self.updates.extend(id_tag.map(|id_tag| (id_tag, record.get_state(position))));
                continue;
            };
            let TransactionRecord { id_tag, content_tag, terms, .. } = own_batch.records[index];
            let state = explain_placeholder(content_tag, record.get_state(position));
            let state = state
                .explain_refusal(|| calendar.check_admission(terms.kind, terms.settlement_date));
            self.release_acceptance(position);
            let is_superseded =
                || state.get_finality().is_none() && self.pipeline.is_superseded(id_tag, position);
            match state {
                PaymentState::Accepted { outcome: None, .. } => {
                    self.statistics.accepted_count += 1;
                    self.pipeline.remove_payment(id_tag);
                    if terms.kind == TransactionKind::Payment {
                        self.unreported_acceptances.insert(position, (id_tag, state));
                        continue;
                    }
                }
                PaymentState::Accepted { .. } => {
                    self.statistics.verdict_count += 1;
                    self.pipeline.stage_times.record(Stage::Audit, 1, now_ms - own_batch.dealt_ms);
                    let latency_ms = now_ms - own_batch.admission_times_ms[index];
                    self.pipeline.stage_times.verdict_latencies.record_latencies(1, latency_ms);
                }
                PaymentState::WrittenOff { .. } | PaymentState::VerdictUnknown { .. } => {}
                PaymentState::Refused(reason) if !reason.is_transient() && !is_superseded() => {
                    self.statistics.refused_count +=
                        u64::from(terms.settlement_date != NO_PAYMENT_DATE);
                    self.pipeline.remove_payment(id_tag);
                }
                PaymentState::Pending | PaymentState::Refused(_) => {
                    self.statistics.refused_count += 1;
                    let is_orphaned = record.origin.is_some_and(|origin| origin.is_orphaned);
                    let is_counted = !is_orphaned && !own_batch.is_uplink_late && !is_superseded();
                    if self.pipeline.retry_payment(id_tag, is_counted) {
                        self.add_retriable_position(position);
                        continue;
                    }
                }
            }
            self.updates.push((id_tag, state));
        }
    }
}
