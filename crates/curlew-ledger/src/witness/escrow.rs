//! A witness's shares of the holders' [answer keys](curlew_messages::answer_key). They are never stored.

use curlew_messages::answer_key::{KeyDeposit, KeyRelease};
use curlew_messages::block::Acceptance;
use curlew_messages::genesis::AuditorId;

use super::{Witness, WitnessedBatch};

/// The most deposits of one auditor that wait for the blocks of their batches.
const MAX_EARLY_DEPOSIT_COUNT: usize = 512;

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
}

impl WitnessedBatch {
    /// Returns the shares that `receipt` releases. One key opens all of a holder's answers to `batch`,
    /// so the receipt must cover all its transactions, under the holder's root.
    pub(super) fn create_release(&self, batch: u64, receipt: Acceptance) -> Option<KeyRelease> {
        let deposits = self.deposits.iter().filter(|(_, it)| it.proof_root == receipt.proof_root);
        let shares = deposits.map(|(&holder, deposit)| (holder, deposit.share));
        (receipt.indices == self.verifications.admitted)
            .then(|| KeyRelease { batch, shares: shares.collect() })
    }
}
