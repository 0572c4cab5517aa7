//! Auditors that follow the main path, and lie in resharing, checkpoints and re-audits.

use curlew_crypto::{Element, Extension};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::checkpoint::{CheckpointPost, Failure, MissingHolders};
use curlew_messages::maintenance::reaudit::ReauditPost;
use curlew_messages::maintenance::reshare::{Blame, ResharePost, TagResults};
use curlew_messages::maintenance::{JobId, PositionSet, Post, PostBody};
use curlew_messages::message::JobFragment;
use rand::Rng;

use crate::{PlantedBug, Simulation};

/// How an auditor deviates in jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobBehaviour {
    /// Changes one bit of a message.
    TamperedFragments,
    /// Does not send a message.
    WithheldFragments,
    /// Does not submit a post.
    WithheldPosts,
    /// Claims or denies rows, blames others, and reports failures that did not occur.
    FalsePosts,
    /// Changes a word of a row that it holds, and then computes honestly.
    CorruptedRows,
}

impl JobBehaviour {
    /// Every behaviour.
    pub const ALL: [Self; 5] = [
        Self::TamperedFragments,
        Self::WithheldFragments,
        Self::WithheldPosts,
        Self::FalsePosts,
        Self::CorruptedRows,
    ];
}

/// An auditor's behaviour in jobs.
#[derive(Clone, Copy, Debug)]
pub struct JobLiar {
    /// The deviation.
    pub behaviour: JobBehaviour,
    /// The probability that it affects a given message, post or row.
    pub probability: f64,
}

impl Simulation {
    /// Whether `sender` has withheld a fragment of `job` by [`JobBehaviour::WithheldFragments`].
    pub fn has_withheld_fragment(&self, sender: AuditorId, job: JobId) -> bool {
        self.withholding_senders.contains(&(sender, job))
    }

    /// Lets a lying `sender` change `fragment`, and returns whether it is sent.
    pub(crate) fn falsify_fragment(
        &mut self,
        sender: AuditorId,
        fragment: &mut JobFragment,
    ) -> bool {
        match self.draw_deviation(sender) {
            _ if sender.0 == 0 && self.config.has_bug(PlantedBug::DroppedFragments) => {
                return false;
            }
            Some(JobBehaviour::WithheldFragments) => {
                self.withholding_senders.insert((sender, fragment.job));
                return false;
            }
            Some(JobBehaviour::TamperedFragments) if !fragment.bytes.is_empty() => {
                let (mut bytes, random) = (fragment.bytes.to_vec(), &mut self.scheduler.random);
                bytes[random.random_range(0..fragment.bytes.len())] ^=
                    1 << random.random_range(0..8);
                fragment.bytes = bytes.into();
            }
            _ => {}
        }
        true
    }

    /// Lets a lying author change `post`, and returns whether it is submitted.
    pub(crate) fn falsify_post(&mut self, post: &mut Post) -> bool {
        let is_reaudit = matches!(post.body, PostBody::Reaudit(_));
        match self.draw_deviation(post.auditor) {
            _ if is_reaudit && self.config.has_bug(PlantedBug::IgnoredReaudits) => return false,
            Some(JobBehaviour::WithheldPosts) => return false,
            Some(JobBehaviour::FalsePosts) => self.replace_content(&mut post.body),
            _ => {}
        }
        true
    }

    /// Lets a liar change the current rows that it has not seen before.
    pub(crate) fn corrupt_new_rows(&mut self, auditor: AuditorId) {
        if self.config.job_liars.get(&auditor).map(|liar| liar.behaviour)
            != Some(JobBehaviour::CorruptedRows)
        {
            return;
        }
        let vault = self.auditors[usize::from(auditor.0)].writer.store().vault.clone();
        for info in vault.list_all_rows().iter().map(|row| row.info) {
            let mut is_current = false;
            vault
                .edit_row(info.position, |row| is_current = row.info.generation == info.generation);
            let seen = &mut self.auditors[usize::from(auditor.0)].seen_rows;
            if is_current
                && seen.insert((info.position, info.generation))
                && self.draw_deviation(auditor).is_some()
            {
                let random = &mut self.scheduler.random;
                vault.edit_row(info.position, |row| {
                    let index = random.random_range(0..row.record.len() + row.flow.len());
                    let word = row.record.iter_mut().chain(&mut row.flow).nth(index);
                    let delta = Element::new(random.random_range(1..1 << 60));
                    *word.expect("the index is in range") += Extension::new(delta, Element::ZERO);
                });
            }
        }
    }

    fn draw_deviation(&mut self, auditor: AuditorId) -> Option<JobBehaviour> {
        let JobLiar { behaviour, probability } = *self.config.job_liars.get(&auditor)?;
        self.scheduler.random.random_bool(probability).then_some(behaviour)
    }

    fn replace_content(&mut self, body: &mut PostBody) {
        let (end, auditor_count) = (self.truth.get_next_position(), self.auditors.len() as u16);
        let (firm_count, random) =
            (self.config.auditor_counts.len() as u8, &mut self.scheduler.random);
        let [positions, other_positions]: [PositionSet; 2] = [(); 2].map(|()| {
            let density = f64::from(random.random_range(0..3u8)) / 2.0;
            (0..end).filter(|_| random.random_bool(density)).collect()
        });
        // Ids one past the roster are included.
        let [first, second] = [(); 2].map(|()| AuditorId(random.random_range(0..=auditor_count)));
        match body {
            PostBody::UnreachablePeers { unreachable, .. } => *unreachable = vec![first, second],
            PostBody::Census(held) => *held = Default::default(),
            PostBody::VaultReport(report) => report.positions = Vec::from_iter(positions.iter()),
            PostBody::Reshare(
                ResharePost::Claim(claim)
                | ResharePost::OldSharesReceived(claim)
                | ResharePost::NoFurtherHolder(claim),
            ) => *claim = positions,
            PostBody::Reshare(ResharePost::Frozen | ResharePost::TagsCheckedV1(..)) => {}
            PostBody::Reshare(
                ResharePost::Stored(stored) | ResharePost::StoredWithInconsistency(stored, _),
            ) => {
                let (accused, suspected) = (vec![first], vec![second]);
                stored.blame = Blame {
                    accused,
                    disputes: vec![(first, second)],
                    suspected,
                    ambiguous: vec![first],
                };
                match random.random_range(0..3) {
                    0 => stored.failed = positions,
                    1 => stored.tagged = positions,
                    _ => stored.unverified = positions,
                }
            }
            PostBody::Reshare(ResharePost::SumsChecked(counter)) => {
                *counter = counter.xor(Some(Default::default()));
            }
            PostBody::Reshare(ResharePost::TagsChecked(results)) => {
                *results = TagResults {
                    passed: positions,
                    conflicting: other_positions.clone(),
                    failed: other_positions,
                    unresponsive: vec![first, second],
                };
            }
            PostBody::Checkpoint(CheckpointPost::Ready) => {}
            PostBody::Checkpoint(CheckpointPost::Dealt(missing_holders)) => {
                *missing_holders =
                    MissingHolders { in_totals: random.random(), in_flows: random.random() };
            }
            PostBody::Checkpoint(post) => {
                *post = CheckpointPost::Abort(match random.random_range(0..4) {
                    0 => Failure::Suspects(vec![first, second]),
                    1 => Failure::Aborted(vec![first]),
                    2 => Failure::Runs(vec![FirmId(random.random_range(0..=firm_count))]),
                    _ => Failure::MissingRows,
                });
            }
            PostBody::Reaudit(ReauditPost::Claim(claim)) => match random.random() {
                true => claim.positions = positions,
                false => claim.budget_end = random.random_range(0..end),
            },
            PostBody::Reaudit(ReauditPost::Vote { unresponsive, .. }) => {
                *unresponsive = vec![first, second]
            }
            PostBody::Reaudit(ReauditPost::Endorsement(endorsement)) => {
                match endorsement.as_mut().and_then(|it| it.summary.as_mut()) {
                    Some(summary) => summary.failed = positions,
                    None => *endorsement = None,
                }
            }
        }
    }
}
