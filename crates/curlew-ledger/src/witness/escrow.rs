//! A witness's shares of the batches' [keys](curlew_messages::answer_key). They are never stored.

use std::collections::BTreeMap;

use curlew_messages::NodeId;
use curlew_messages::answer_key::{KeyDeposit, KeyShare};
use curlew_messages::block::Acceptance;

use super::Witness;

/// The most deposits of one gateway process; the oldest are dropped. Only a batch's first is ever released.
const MAX_DEPOSIT_COUNT: usize = 256;

/// By gateway process, and by the session and the sequence number of the submission.
pub(super) type Deposits = BTreeMap<NodeId, BTreeMap<(u64, u64), KeyShare>>;

impl Witness {
    pub(super) fn handle_deposit(&mut self, gateway: NodeId, deposit: KeyDeposit) {
        let shares = self.deposits.entry(gateway).or_default();
        shares.insert((deposit.session, deposit.sequence), deposit.share);
        if shares.len() > MAX_DEPOSIT_COUNT {
            shares.pop_first();
        }
    }

    /// Adds the shares that the receipts so far release to the output of the next log write. One key
    /// opens all answers of a batch, so the receipt must cover the whole batch.
    pub(super) fn release_deposits(&mut self) {
        for (&batch, undecided) in &self.view.batches {
            let is_whole = |receipt: Acceptance| receipt.indices == undecided.admitted;
            if self.obligations.get_receipt(batch).is_some_and(is_whole)
                && let Some(submission) = undecided.first_submission
                && let Some(shares) = self.deposits.get_mut(&undecided.gateway)
                && let Some(share) = shares.remove(&submission)
            {
                let lane_auditors = undecided.assignment.lane_auditors.clone();
                self.unwritten.releases.entry(lane_auditors).or_default().push((batch, share));
            }
        }
    }
}
