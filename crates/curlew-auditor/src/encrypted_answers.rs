//! Exchanges answers under [keys that the witnesses release](curlew_messages::answer_key), so that a
//! holder can vote as soon as it has its receipts.
//!
//! The plain answers follow the acceptance in any case. A lost message or a false key share therefore
//! costs one hop, and nothing here is stored or sent again.

use std::collections::BTreeMap;

use curlew_messages::answer_key::{AnswerKey, KeyDeposit, KeyRelease};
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
    /// In order of arrival, with the witness's index.
    releases: Vec<(usize, KeyRelease)>,
}

impl Auditor {
    /// Sends the encrypted answers and the key shares for `acknowledgements`, which must follow them.
    pub(crate) fn send_encrypted_answers(&mut self, acknowledgements: &[Acknowledgement]) {
        let mut answers = BTreeMap::<_, Vec<_>>::new();
        let mut deposits = BTreeMap::<_, Vec<_>>::new();
        for &Acknowledgement { batch, proof_root, indices } in acknowledgements {
            let tracked = &self.batches[&batch];
            let Some((ordering, shares)) = tracked.ordering.as_ref().zip(tracked.shares.as_ref())
            else {
                continue;
            };
            let witnesses = &ordering.context.witnesses;
            if witnesses.is_empty() {
                continue;
            }
            let input = codec::encode(&(batch, proof_root));
            let seed = self.keystore.derive_secret("auditor/answer-key", &input);
            let (key, key_shares) = AnswerKey::derive_with_shares(&seed, witnesses.len());
            for (&witness, share) in witnesses.iter().zip(key_shares) {
                deposits.entry(witness).or_default().push(KeyDeposit { batch, proof_root, share });
            }
            // A receipt for the whole batch leaves out its barred transactions.
            for share in shares.select(indices - ordering.batch.barred) {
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
            }
            answers = &answers[count.max(1)..];
        }
    }

    /// Decrypts with the latest quorum of each batch's releases. The receipts that follow them cause
    /// the vote.
    pub(crate) fn handle_key_releases(&mut self, witness: FirmId, releases: Vec<KeyRelease>) {
        for release @ KeyRelease { batch, .. } in releases {
            let Some(TrackedBatch {
                ordering: Some(ordering),
                shares: Some(shares),
                encrypted_answers,
                ..
            }) = self.batches.get_mut(&batch).map(Box::as_mut)
            else {
                continue;
            };
            let EncryptedAnswers { ciphertexts, releases } = encrypted_answers;
            let witnesses = &ordering.context.witnesses;
            let index = witnesses.iter().position(|&other| other == witness);
            let Some(index) = index.filter(|&index| releases.iter().all(|it| it.0 != index)) else {
                continue;
            };
            releases.push((index, release));
            let quorum = get_witness_quorum(witnesses.len());
            if releases.len() < quorum || shares.outcomes.indices() == shares.header.indices {
                continue;
            }
            for (holder, key) in AnswerKey::combine_releases(&releases[releases.len() - quorum..]) {
                for &ciphertext in ciphertexts.get(&holder).into_iter().flatten() {
                    let index = (ciphertext.position - batch) as usize;
                    if shares.outcomes.indices().contains(index) {
                        continue;
                    }
                    // The holder is not blamed for an error, since a witness can falsify its key.
                    match shares.add_answer(index, holder, &key.apply_keystream(ciphertext).bytes) {
                        Ok(true) => {
                            self.statistics.evaluated_count += 1;
                            self.schedule.voted.insert(batch);
                        }
                        Ok(false) => {}
                        Err(_) => break,
                    }
                }
            }
        }
    }
}
