//! Exchanges answers under [keys that the witnesses release](curlew_messages::answer_key), so that a
//! holder can vote as soon as it has its receipts.
//!
//! A lost message or a false key share makes the holders exchange [plain answers](crate::answers), so
//! nothing here is stored or sent again.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use curlew_messages::NodeId;
use curlew_messages::answer_key::{AnswerKey, BatchKey, KeyInterpolator, KeyShare};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::{Answer, Message};
use curlew_messages::report::Acknowledgement;
use curlew_messages::witness::get_witness_quorum;

use crate::Auditor;
use crate::answers::list_following_holders;
use crate::batch::TrackedBatch;
use crate::shares::{Ordering, ShareSet};

/// With this many recipients, every other holder has 4 answers although one holder is late.
const RECIPIENT_COUNT: usize = 4;

/// What a holder has received for one batch.
#[derive(Default)]
pub(crate) struct EncryptedAnswers {
    /// The key of the own answers, from the deal. It is not stored.
    pub(crate) own_key: Option<AnswerKey>,
    ciphertexts: BTreeMap<AuditorId, Vec<Answer>>,
    /// The index of each witness that has released its share, with that share, in order of arrival.
    key_shares: Vec<(usize, KeyShare)>,
    /// What the latest quorum of those gives.
    batch_key: Option<BatchKey>,
}

impl Auditor {
    /// Sends the encrypted answers for `acknowledgements`.
    pub(crate) fn send_encrypted_answers(&mut self, acknowledgements: &[Acknowledgement]) {
        let mut answers = BTreeMap::<_, Vec<_>>::new();
        for &Acknowledgement { batch, .. } in acknowledgements {
            let tracked = &self.batches[&batch];
            let ordering = tracked.ordering.as_ref().filter(|it| !it.context.witnesses.is_empty());
            let Some((ordering, shares)) = ordering.zip(tracked.shares.as_ref()) else { continue };
            let Some(key) = tracked.encrypted_answers.own_key else { continue };
            // A receipt for the whole batch leaves out its barred transactions.
            for share in shares.select(shares.header.indices - ordering.batch.barred) {
                let answer = key.apply_keystream(share.to_answer(batch));
                for holder in list_following_holders(share.committee, self.id).take(RECIPIENT_COUNT)
                {
                    answers.entry(holder).or_default().push(answer);
                }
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
                let batch = ordering.batch.first_position;
                self.decrypt_answers(batch, holder..=holder);
            }
            answers = &answers[count.max(1)..];
        }
    }

    /// Decrypts with each key that `releases` complete. The receipts that follow them cause the vote.
    pub(crate) fn handle_key_releases(&mut self, witness: FirmId, releases: Vec<(u64, KeyShare)>) {
        for (batch, share) in releases {
            let Some(tracked) = self.batches.get_mut(&batch) else { continue };
            if tracked.add_key_share(witness, share, &mut self.key_interpolator) {
                self.decrypt_answers(batch, ..);
            }
        }
    }

    /// Decrypts the answers of `holders` for `batch`, if its key has a quorum of shares.
    fn decrypt_answers(&mut self, batch: u64, holders: impl RangeBounds<AuditorId>) {
        let Some(tracked) = self.batches.get_mut(&batch) else { return };
        let evaluated_count = tracked.decrypt_answers(holders);
        self.statistics.evaluated_count += evaluated_count;
        if evaluated_count > 0 {
            self.schedule.voted.insert(batch);
        }
    }
}

impl TrackedBatch {
    /// Keeps the first `share` of `witness`. Returns whether it gives a new key that is still needed.
    fn add_key_share(
        &mut self,
        witness: FirmId,
        share: KeyShare,
        interpolator: &mut KeyInterpolator,
    ) -> bool {
        let is_evaluated = |it: &ShareSet| it.outcomes.indices() == it.header.indices;
        let ordering =
            self.ordering.as_ref().filter(|_| !self.shares.as_ref().is_some_and(is_evaluated));
        let Some(Ordering { context, .. }) = ordering else { return false };
        let EncryptedAnswers { key_shares, batch_key, .. } = &mut self.encrypted_answers;
        let index = context.witnesses.iter().position(|&it| it == witness);
        let Some(index) = index.filter(|&index| key_shares.iter().all(|it| it.0 != index)) else {
            return false;
        };
        key_shares.push((index, share));
        let start_index = key_shares.len().checked_sub(get_witness_quorum(context.witnesses.len()));
        let key = start_index.and_then(|it| interpolator.combine_shares(&key_shares[it..]));
        std::mem::replace(batch_key, key) != key
    }

    /// Adds the answers of `holders` if the key is known. Returns the number of evaluations that they complete.
    fn decrypt_answers(&mut self, holders: impl RangeBounds<AuditorId>) -> u64 {
        let EncryptedAnswers { ciphertexts, batch_key, .. } = &mut self.encrypted_answers;
        let (Some(ordering), Some(shares), Some(batch_key)) =
            (&self.ordering, &mut self.shares, batch_key)
        else {
            return 0;
        };
        let mut evaluated_count = 0;
        for (&holder, ciphertexts) in ciphertexts.range_mut(holders).filter(|it| !it.1.is_empty()) {
            let key = batch_key.derive_answer_key(ordering.batch.first_position, holder);
            while let Some(&ciphertext) = ciphertexts.last() {
                let index = (ciphertext.position - ordering.batch.first_position) as usize;
                if !shares.outcomes.indices().contains(index) {
                    // A witness or the dealer can falsify the key, so only the holder's plain answer can get it blamed.
                    let answer = key.apply_keystream(ciphertext);
                    let Ok(is_evaluated) = shares.add_answer(index, holder, &answer.bytes) else {
                        self.needs_plain_answers = true;
                        break;
                    };
                    evaluated_count += u64::from(is_evaluated);
                }
                ciphertexts.pop();
            }
        }
        evaluated_count
    }
}
