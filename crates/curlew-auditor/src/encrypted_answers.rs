//! Exchanges answers under [keys that the witnesses release](curlew_messages::answer_key), so that a
//! holder can vote as soon as it has its receipts.
//!
//! A lost message or a false key share makes the holders exchange [plain answers](crate::answers), so
//! nothing here is stored or sent again.

use std::collections::BTreeMap;

use curlew_messages::answer_key::{AnswerKey, KeyDeposit, KeyRelease, KeyShare, hash_proof_roots};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::{Answer, MAX_REQUESTED_BATCH_COUNT, Message};
use curlew_messages::report::Acknowledgement;
use curlew_messages::witness::get_witness_quorum;
use curlew_messages::{NodeId, codec};

use crate::Auditor;
use crate::answers::list_following_holders;
use crate::batch::TrackedBatch;

/// With this many recipients, every other holder has 4 answers although one holder is late.
const RECIPIENT_COUNT: usize = 4;

/// What a holder has received for one batch.
#[derive(Default)]
pub(crate) struct EncryptedAnswers {
    ciphertexts: BTreeMap<AuditorId, Vec<Answer>>,
    /// The shares of each holder's key that starts at this batch, in order of arrival and with the
    /// witness's index.
    key_shares: BTreeMap<AuditorId, Vec<(usize, KeyShare)>>,
    /// The holders whose keys have decrypted no invalid answer, and need no further share.
    used_keys: Vec<AuditorId>,
}

impl Auditor {
    /// Sends the encrypted answers and the key shares for `acknowledgements`, which must follow them.
    pub(crate) fn send_encrypted_answers(&mut self, acknowledgements: &[Acknowledgement]) {
        let mut answers = BTreeMap::<_, Vec<_>>::new();
        let mut deposits = BTreeMap::<_, Vec<_>>::new();
        let held = acknowledgements.iter().filter_map(|Acknowledgement { batch, .. }| {
            let tracked = &self.batches[batch];
            let ordering = tracked.ordering.as_ref().filter(|it| !it.context.witnesses.is_empty());
            ordering.zip(tracked.shares.as_ref())
        });
        // A key is released with its last batch, so members whose acceptances are late get another one.
        let (late, timely): (Vec<_>, Vec<_>) =
            held.partition(|(ordering, _)| self.acceptance_arrivals.is_late(ordering.batch.member));
        let lanes = [&timely, &late].into_iter().flat_map(|held| {
            held.chunk_by(|(left, _), (right, _)| {
                left.context.height == right.context.height
                    && left.assignment.lane_auditors == right.assignment.lane_auditors
            })
        });
        for lane in lanes.flat_map(|lane| lane.chunks(MAX_REQUESTED_BATCH_COUNT)) {
            let witnesses = &lane[0].0.context.witnesses;
            let (batches, proof_roots): (Vec<_>, Vec<_>) = (lane.iter())
                .map(|(ordering, shares)| (ordering.batch.first_position, shares.header.proof_root))
                .unzip();
            let roots_digest = hash_proof_roots(&proof_roots);
            let input = codec::encode(&(&batches, roots_digest));
            let seed = self.keystore.derive_secret("auditor/answer-key", &input);
            let (key, key_shares) = AnswerKey::derive_with_shares(&seed, witnesses.len());
            for (&witness, share) in witnesses.iter().zip(key_shares) {
                let deposit = KeyDeposit { batches: batches.clone(), roots_digest, share };
                deposits.entry(witness).or_default().push(deposit);
            }
            for (ordering, shares) in lane {
                // A receipt for the whole batch leaves out its barred transactions.
                for share in shares.select(shares.header.indices - ordering.batch.barred) {
                    let answer =
                        key.apply_keystream(share.to_answer(ordering.batch.first_position));
                    for holder in
                        list_following_holders(share.committee, self.id).take(RECIPIENT_COUNT)
                    {
                        answers.entry(holder).or_default().push(answer);
                    }
                }
            }
        }
        for (witness, deposits) in deposits {
            for deposits in deposits.chunks(MAX_REQUESTED_BATCH_COUNT) {
                self.outbox.send(NodeId::Ledger(witness), &Message::KeyDeposits(deposits.to_vec()));
            }
        }
        for (holder, answers) in answers {
            self.outbox.send(NodeId::Auditor(holder), &Message::EncryptedAnswers(answers));
        }
    }

    /// Keeps the `answers` of a lane's `holder`, at most as many as their batch has transactions.
    pub(crate) fn handle_encrypted_answers(&mut self, holder: AuditorId, mut answers: &[Answer]) {
        while let Some(first) = answers.first() {
            let tracked =
                self.batches.range_mut(..=first.position).next_back().map(|it| &mut **it.1);
            let Some(TrackedBatch { ordering: Some(ordering), encrypted_answers, .. }) = tracked
            else {
                answers = &answers[1..];
                continue;
            };
            let is_in_batch =
                |answer: &&Answer| ordering.batch.find_index(answer.position).is_some();
            let count = answers.iter().take_while(is_in_batch).count();
            if count > 0 && ordering.assignment.lane_auditors.contains(&holder) {
                let kept = &answers[..count.min(ordering.batch.size())];
                encrypted_answers.ciphertexts.insert(holder, kept.to_vec());
            }
            answers = &answers[count.max(1)..];
        }
    }

    /// Decrypts with each key that `releases` complete. The receipts that follow them cause the vote.
    pub(crate) fn handle_key_releases(&mut self, witness: FirmId, releases: Vec<KeyRelease>) {
        for release @ KeyRelease { holder, first_batch, last_batch, .. } in releases {
            let tracked = self.batches.get_mut(&first_batch);
            let Some(key) = tracked.and_then(|it| it.add_key_share(witness, &release)) else {
                continue;
            };
            let (batches, mut is_valid) = (self.batches.range_mut(first_batch..), true);
            for (&batch, tracked) in batches.take_while(|(batch, _)| **batch <= last_batch) {
                let evaluated_count = tracked.decrypt_answers(batch, holder, key);
                self.statistics.evaluated_count += evaluated_count;
                if evaluated_count > 0 {
                    self.schedule.voted.insert(batch);
                }
                is_valid &= !tracked.needs_plain_answers;
            }
            if is_valid && let Some(tracked) = self.batches.get_mut(&first_batch) {
                tracked.encrypted_answers.used_keys.push(holder);
            }
        }
    }
}

impl TrackedBatch {
    /// Returns the key that the latest quorum of shares gives, if the share of `witness` is new.
    fn add_key_share(&mut self, witness: FirmId, release: &KeyRelease) -> Option<AnswerKey> {
        if self.encrypted_answers.used_keys.contains(&release.holder) {
            return None;
        }
        let ordering = self
            .ordering
            .as_ref()
            .filter(|it| it.assignment.lane_auditors.contains(&release.holder))?;
        let witnesses = &ordering.context.witnesses;
        let shares = self.encrypted_answers.key_shares.entry(release.holder).or_default();
        let index = witnesses.iter().position(|&other| other == witness);
        shares.push((index.filter(|&index| shares.iter().all(|it| it.0 != index))?, release.share));
        let start_index = shares.len().checked_sub(get_witness_quorum(witnesses.len()))?;
        AnswerKey::combine_shares(&shares[start_index..])
    }

    /// Adds the answers of `holder`, and returns the number of evaluations that they complete.
    fn decrypt_answers(&mut self, batch: u64, holder: AuditorId, key: AnswerKey) -> u64 {
        let ciphertexts = self.encrypted_answers.ciphertexts.get_mut(&holder);
        let Some((shares, ciphertexts)) = self.shares.as_mut().zip(ciphertexts) else { return 0 };
        let mut evaluated_count = 0;
        while let Some(&ciphertext) = ciphertexts.last() {
            let index = (ciphertext.position - batch) as usize;
            if !shares.outcomes.indices().contains(index) {
                // A witness can falsify the key, so only the holder's plain answer can get it blamed.
                let answer = key.apply_keystream(ciphertext);
                let Ok(is_evaluated) = shares.add_answer(index, holder, &answer.bytes) else {
                    self.needs_plain_answers = true;
                    break;
                };
                evaluated_count += u64::from(is_evaluated);
            }
            ciphertexts.pop();
        }
        evaluated_count
    }
}
