//! A witness's shares of the holders' [answer keys](curlew_messages::answer_key). They are never stored.

use curlew_messages::answer_key::{KeyDeposit, KeyRelease, hash_proof_roots};
use curlew_messages::block::Acceptance;
use curlew_messages::genesis::AuditorId;

use super::Witness;

/// The most deposits of one auditor that wait for the blocks of their batches.
const MAX_EARLY_DEPOSIT_COUNT: usize = 64;

impl Witness {
    pub(super) fn handle_deposits(&mut self, holder: AuditorId, deposits: Vec<KeyDeposit>) {
        for deposit in deposits {
            let Some(&first_batch) = deposit.batches.first() else { continue };
            if let Some(witnessed) = self.batches.get_mut(&first_batch) {
                if witnessed.verifications.assignment.lane_auditors.contains(&holder) {
                    witnessed.deposits.insert(holder, deposit);
                }
            } else if first_batch >= self.view.next_position {
                let early = self.early_deposits.entry(holder).or_default();
                early.truncate(MAX_EARLY_DEPOSIT_COUNT - 1);
                early.push(deposit);
            }
        }
    }

    /// Adds the shares that the receipts so far release to the output of the next log write. One key
    /// opens all its answers, so the receipts must cover each of its batches wholly.
    pub(super) fn release_deposits(&mut self) {
        let Self { batches, view, obligations, unwritten, .. } = self;
        let find_receipted_root = |batch: &u64| {
            let Acceptance { proof_root, indices } = obligations.get_receipt(*batch)?;
            (indices == view.batches.get(batch)?.admitted).then_some(proof_root)
        };
        let is_released = |_: &AuditorId, deposit: &mut KeyDeposit| {
            let roots: Option<Vec<_>> = deposit.batches.iter().map(find_receipted_root).collect();
            roots.is_some_and(|roots| hash_proof_roots(&roots) == deposit.roots_digest)
        };
        for (&first_batch, witnessed) in batches {
            for (holder, KeyDeposit { batches, share, .. }) in
                witnessed.deposits.extract_if(.., is_released)
            {
                let release = KeyRelease {
                    holder,
                    first_batch,
                    last_batch: batches[batches.len() - 1],
                    share,
                };
                for &recipient in &witnessed.verifications.assignment.lane_auditors {
                    unwritten.releases.entry(recipient).or_default().push(release.clone());
                }
            }
        }
    }
}
