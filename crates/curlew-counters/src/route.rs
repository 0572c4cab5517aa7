//! Chooses how a gateway sends each counter. The choice depends only on the clock and on other nodes' replies.

use std::collections::BTreeMap;

use curlew_messages::advice_counter::{
    CollectionRequest, CounterKey, CounterReceipt, SealedCounter,
};
use curlew_messages::{AuditorId, FirmId, Network, NodeId};
use curlew_rules::MemberId;

use crate::keys::{compute_receipt_mac, compute_write_mac, is_same_mac};

/// Each period has another collector. It starts with a direct round, which renews the keys and repairs
/// a ledger node that has missed a counter.
const PERIOD_MS: u64 = 10_000;
/// After failures in consecutive periods, up to this many are direct.
const MAX_SKIPPED_PERIOD_COUNT: u64 = 6;
/// The members of one collector. With all their processes, they fit in one message.
const MEMBER_GROUP_SIZE: usize = 64;
/// A collected round may take 3 times as long as a direct one, and this much more.
const TIMEOUT_MARGIN_MS: u64 = 200;
/// Where a collected round could need longer, all are direct.
pub(crate) const MAX_TIMEOUT_MS: u64 = 1000;

/// The state of one gateway process. Its times are Unix times, so that all gateways choose the same collector.
#[derive(Clone, Default)]
pub struct Route {
    keys: BTreeMap<FirmId, CounterKey>,
    /// The counter of the latest round, and that round's period.
    previous: Option<(SealedCounter, u64)>,
    /// `None` unless the latest direct round was timely.
    timeout_ms: Option<u64>,
    /// Earlier periods are direct.
    first_collected_period: u64,
    /// The consecutive periods with a failed round.
    failed_period_count: u64,
}

/// A counter on its way through a collector.
#[derive(Clone)]
pub struct CollectedRound {
    /// The auditor to send `request` to.
    pub collector: AuditorId,
    /// The message.
    pub request: CollectionRequest,
    /// How long to wait for the reply.
    pub timeout_ms: u64,
    period: u64,
}

impl Route {
    /// Records the `key` that the ledger node of `firm` has sent on its own connection.
    pub fn handle_key(&mut self, firm: FirmId, key: CounterKey) {
        self.keys.insert(firm, key);
    }

    /// Returns the round of `counter`, or `None` if the caller must swap it with the ledger nodes itself.
    /// No counter may take both routes: its direct copy could replace a later counter.
    pub fn start_round(
        &mut self,
        now_ms: u64,
        network: &Network,
        member: MemberId,
        request_id: u64,
        counter: SealedCounter,
        is_connected: impl Fn(NodeId) -> bool,
    ) -> Option<CollectedRound> {
        let period = now_ms / PERIOD_MS;
        let (previous, previous_period) = self.previous.replace((counter, period))?;
        let timeout_ms = self.timeout_ms?;
        if period != previous_period || period < self.first_collected_period {
            return None;
        }
        let mut candidates = list_collectors(network, member, period);
        let collector = candidates.find(|&it| is_connected(NodeId::Auditor(it)))?;
        let compute_mac =
            |firm| Some((firm, compute_write_mac(self.keys.get(&firm)?, &previous, &counter)));
        let macs = network.firms().filter_map(compute_mac).collect();
        let request = CollectionRequest { request_id, counter, macs };
        Some(CollectedRound { collector, request, timeout_ms, period })
    }

    /// Records how long a direct round took to reach a quorum of ledger nodes, or `None` if it did not.
    pub fn finish_direct_round(&mut self, duration_ms: Option<u64>) {
        let timeout_ms = duration_ms.map(|duration_ms| 3 * duration_ms + TIMEOUT_MARGIN_MS);
        self.timeout_ms = timeout_ms.filter(|&it| it <= MAX_TIMEOUT_MS);
    }

    /// Verifies the `receipts` of `round`, which are none after its timeout. If a quorum of ledger nodes has stored
    /// the counter, returns their heights.
    pub fn finish_collected_round(
        &mut self,
        network: &Network,
        round: &CollectedRound,
        receipts: &[CounterReceipt],
    ) -> Option<Vec<(FirmId, u64)>> {
        let is_valid = |receipt: &&CounterReceipt| {
            let compute_mac =
                |key| compute_receipt_mac(key, &round.request.counter, receipt.height);
            network.is_current(NodeId::Ledger(receipt.firm))
                && self
                    .keys
                    .get(&receipt.firm)
                    .is_some_and(|key| is_same_mac(compute_mac(key), receipt.mac))
        };
        let heights =
            BTreeMap::from_iter(receipts.iter().filter(is_valid).map(|it| (it.firm, it.height)));
        if heights.len() >= network.firm_quorum() {
            if round.period > self.first_collected_period {
                self.failed_period_count = 0;
            }
            return Some(
                heights.into_iter().filter_map(|(firm, height)| Some((firm, height?))).collect(),
            );
        }
        if round.period >= self.first_collected_period {
            let skipped_count = self.failed_period_count.min(MAX_SKIPPED_PERIOD_COUNT);
            self.first_collected_period = round.period + 1 + skipped_count;
            self.failed_period_count += 1;
        }
        None
    }
}

/// Returns all auditors, in the order in which they are the collector of `member` in `period`.
fn list_collectors(
    network: &Network,
    member: MemberId,
    period: u64,
) -> impl Iterator<Item = AuditorId> {
    let mut auditors = Vec::from_iter(network.auditors());
    // A large prime, so that consecutive periods do not stay in one firm.
    let index = (period + (usize::from(member.0) / MEMBER_GROUP_SIZE) as u64) * 1_000_003;
    let start = index.checked_rem(auditors.len() as u64).unwrap_or(0);
    auditors.rotate_left(start as usize);
    auditors.into_iter()
}
