//! A witness's shares of the holders' [answer keys](curlew_messages::answer_key). They are never stored.

use curlew_messages::answer_key::{KeyDeposit, KeyRelease};
use curlew_messages::block::Acceptance;
use curlew_messages::genesis::AuditorId;

use super::Witness;

/// The most deposits of one auditor that wait for the blocks of their batches.
const MAX_EARLY_DEPOSIT_COUNT: usize = 1024;

impl Witness {
    pub(super) fn handle_deposits(&mut self, holder: AuditorId, deposits: Vec<KeyDeposit>) {
        for deposit in deposits {
            if let Some(witnessed) = self.batches.get_mut(&deposit.batch) {
                if witnessed.verifications.assignment.lane_auditors.contains(&holder) {
                    witnessed.deposits.insert(holder, deposit);
                }
            } else if deposit.batch >= self.view.next_position {
                let early = self.early_deposits.entry(holder).or_default();
                early.truncate(MAX_EARLY_DEPOSIT_COUNT - 1);
                early.push(deposit);
            }
        }
    }

    /// Adds the shares that the receipts so far release to the output of the next log write. One key
    /// opens all its answers, so the receipt must cover its whole batch.
    pub(super) fn release_deposits(&mut self) {
        let Self { batches, view, obligations, unwritten, .. } = self;
        for (&batch, witnessed) in batches.iter_mut().filter(|it| !it.1.deposits.is_empty()) {
            let is_whole = |receipt: &Acceptance| receipt.indices == view.batches[&batch].admitted;
            let Some(receipt) = obligations.get_receipt(batch).filter(is_whole) else { continue };
            let released =
                witnessed.deposits.extract_if(.., |_, it| it.proof_root == receipt.proof_root);
            let shares = Vec::from_iter(released.map(|(holder, deposit)| (holder, deposit.share)));
            if !shares.is_empty() {
                let lane_auditors = witnessed.verifications.assignment.lane_auditors.clone();
                unwritten
                    .releases
                    .entry(lane_auditors)
                    .or_default()
                    .push(KeyRelease { batch, shares });
            }
        }
    }
}
