//! Exchanges answers under [keys that the witnesses release](curlew_messages::answer_key), so that a
//! holder can vote as soon as it has its receipts.
//!
//! A lost message or a false key share makes the holders exchange [plain answers](crate::answers), so
//! nothing here is stored or sent again.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use curlew_messages::answer_key::{AnswerKey, KeyDeposit, KeyInterpolator, KeyRelease, KeyShare};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::{Answer, MAX_REQUESTED_BATCH_COUNT, Message};
use curlew_messages::report::Acknowledgement;
use curlew_messages::witness::get_witness_quorum;
use curlew_messages::{NodeId, codec};

use crate::Auditor;
use crate::answers::list_following_holders;
use crate::batch::TrackedBatch;
use crate::shares::{Ordering, ShareSet};

/// With this many recipients, every other holder has 4 answers although one holder is late.
const RECIPIENT_COUNT: usize = 4;

/// What a holder has received for one batch.
#[derive(Default)]
pub(crate) struct EncryptedAnswers {
    ciphertexts: BTreeMap<AuditorId, Vec<Answer>>,
    /// The index of each witness that has released shares, in order of arrival, with those shares by holder.
    key_shares: Vec<(usize, Vec<(AuditorId, KeyShare)>)>,
}

impl Auditor {
    /// Sends the encrypted answers and the key shares for `acknowledgements`, which must follow them.
    pub(crate) fn send_encrypted_answers(&mut self, acknowledgements: &[Acknowledgement]) {
        let mut answers = BTreeMap::<_, Vec<_>>::new();
        let mut deposits = BTreeMap::<_, Vec<_>>::new();
        for &Acknowledgement { batch, proof_root, .. } in acknowledgements {
            let tracked = &self.batches[&batch];
            let ordering = tracked.ordering.as_ref().filter(|it| !it.context.witnesses.is_empty());
            let Some((ordering, shares)) = ordering.zip(tracked.shares.as_ref()) else { continue };
            let witnesses = &ordering.context.witnesses;
            let input = codec::encode(&(batch, proof_root));
            let seed = self.keystore.derive_secret("auditor/answer-key", &input);
            let (key, key_shares) = AnswerKey::derive_with_shares(&seed, witnesses.len());
            for (&witness, share) in witnesses.iter().zip(key_shares) {
                deposits.entry(witness).or_default().push(KeyDeposit { batch, proof_root, share });
            }
            // A receipt for the whole batch leaves out its barred transactions.
            for share in shares.select(shares.header.indices - ordering.batch.barred) {
                let answer = key.apply_keystream(share.to_answer(batch));
                for holder in list_following_holders(share.committee, self.id).take(RECIPIENT_COUNT)
                {
                    answers.entry(holder).or_default().push(answer);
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
                let batch = ordering.batch.first_position;
                self.decrypt_answers(batch, holder..=holder);
            }
            answers = &answers[count.max(1)..];
        }
    }

    /// Decrypts with each key that `releases` complete. The receipts that follow them cause the vote.
    pub(crate) fn handle_key_releases(&mut self, witness: FirmId, releases: Vec<KeyRelease>) {
        for KeyRelease { batch, shares } in releases {
            if self.batches.get_mut(&batch).is_some_and(|it| it.add_key_shares(witness, shares)) {
                self.decrypt_answers(batch, ..);
            }
        }
    }

    /// Decrypts the answers of those `holders` whose keys for `batch` have a quorum of shares.
    fn decrypt_answers(&mut self, batch: u64, holders: impl RangeBounds<AuditorId>) {
        let Some(tracked) = self.batches.get_mut(&batch) else { return };
        let evaluated_count = tracked.decrypt_answers(holders, &mut self.key_interpolator);
        self.statistics.evaluated_count += evaluated_count;
        if evaluated_count > 0 {
            self.schedule.voted.insert(batch);
        }
    }
}

impl TrackedBatch {
    /// Keeps the first share of `witness` for each holder of the lane. Returns whether any is new and needed.
    fn add_key_shares(&mut self, witness: FirmId, shares: Vec<(AuditorId, KeyShare)>) -> bool {
        let is_evaluated = |it: &ShareSet| it.outcomes.indices() == it.header.indices;
        let ordering =
            self.ordering.as_ref().filter(|_| !self.shares.as_ref().is_some_and(is_evaluated));
        let Some(Ordering { context, assignment, .. }) = ordering else { return false };
        let Some(index) = context.witnesses.iter().position(|&it| it == witness) else {
            return false;
        };
        let key_shares = &mut self.encrypted_answers.key_shares;
        let rank = key_shares.iter().position(|it| it.0 == index).unwrap_or_else(|| {
            key_shares.push((index, Vec::with_capacity(shares.len())));
            key_shares.len() - 1
        });
        let (_, kept) = &mut key_shares[rank];
        let initial_count = kept.len();
        for (holder, share) in shares {
            if assignment.lane_auditors.contains(&holder) && kept.iter().all(|it| it.0 != holder) {
                kept.push((holder, share));
            }
        }
        kept.len() > initial_count
    }

    /// Adds the answers of `holders` under the keys that the latest quorum of shares gives. Returns the number
    /// of evaluations that they complete.
    fn decrypt_answers(
        &mut self,
        holders: impl RangeBounds<AuditorId>,
        interpolator: &mut KeyInterpolator,
    ) -> u64 {
        let EncryptedAnswers { ciphertexts, key_shares } = &mut self.encrypted_answers;
        let Some((ordering, shares)) = self.ordering.as_ref().zip(self.shares.as_mut()) else {
            return 0;
        };
        let quorum = get_witness_quorum(ordering.context.witnesses.len());
        if key_shares.len() < quorum {
            return 0;
        }
        let (mut evaluated_count, mut points) = (0, Vec::with_capacity(quorum));
        for (&holder, ciphertexts) in ciphertexts.range_mut(holders).filter(|it| !it.1.is_empty()) {
            let own_shares = key_shares.iter().rev().filter_map(|(index, released)| {
                Some((*index, released.iter().find(|it| it.0 == holder)?.1))
            });
            points.clear();
            points.extend(own_shares.take(quorum));
            let key = (points.len() == quorum).then(|| interpolator.combine_shares(&points));
            let Some(key) = key.flatten() else { continue };
            while let Some(&ciphertext) = ciphertexts.last() {
                let index = (ciphertext.position - ordering.batch.first_position) as usize;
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
        }
        evaluated_count
    }
}
