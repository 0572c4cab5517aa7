//! A lying auditor, as a filter over the output of an honest one.

use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::Keystore;
use curlew_messages::byzantine::AuditorBehaviour;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{PositionSet, Post, PostBody};
use curlew_messages::message::{Answer, Message};
use curlew_messages::report::{Report, SignedVote, Vote};
use curlew_messages::{Network, NodeId, Outcomes, codec};
use curlew_rules::{MemberId, Outcome};

use super::collusion;
use super::collusion::AccompliceOutput;
use crate::StoreCommand;

/// Rewrites the output of an [`Auditor`](crate::Auditor).
pub struct FaultyAuditor {
    network: Arc<Network>,
    keystore: Arc<dyn Keystore>,
    behaviour: AuditorBehaviour,
    accomplice: collusion::Accomplice,
}

impl FaultyAuditor {
    /// Creates the filter of the auditor that owns `keystore`.
    pub fn new(
        network: Arc<Network>,
        keystore: Arc<dyn Keystore>,
        behaviour: AuditorBehaviour,
    ) -> Self {
        Self { network, keystore, behaviour, accomplice: collusion::Accomplice::default() }
    }

    /// Sees a frame that the auditor receives.
    pub fn observe_frame(&self, frame: &Bytes) {
        if self.behaviour == AuditorBehaviour::Accomplice {
            self.accomplice.observe_frame(frame);
        }
    }

    /// Returns the frames to send instead of the output of `poll_frames`.
    pub fn filter_frames(&self, frames: Vec<(NodeId, Bytes)>) -> Vec<(NodeId, Bytes)> {
        let rewrite = |(recipient, frame)| Some((recipient, self.rewrite_frame(recipient, frame)?));
        frames.into_iter().filter_map(rewrite).chain(self.poll_accomplice_frames()).collect()
    }

    fn poll_accomplice_frames(&self) -> Vec<(NodeId, Bytes)> {
        let Some(NodeId::Auditor(id)) = self.network.find_node(self.keystore.public_key()) else {
            return Vec::new();
        };
        let AccompliceOutput { entries, mut frames } = self.accomplice.poll_output(id);
        for body in entries {
            let entry = codec::encode(&body.sign(&self.network, &*self.keystore));
            let frame = Message::Entry(&entry).to_frame();
            frames.extend(self.network.firms().map(|firm| (NodeId::Ledger(firm), frame.clone())));
        }
        frames
    }

    /// Returns the commands to run instead of the output of `poll_store_commands`.
    pub fn filter_store_commands(
        &self,
        commands: Vec<(u64, StoreCommand)>,
    ) -> Vec<(u64, StoreCommand)> {
        if self.behaviour != AuditorBehaviour::DiscardedShares {
            return commands;
        }
        // The `Put` stays, because its completion triggers the acknowledgement.
        (commands.into_iter().filter(|(_, command)| matches!(command, StoreCommand::Put(_))))
            .flat_map(|(batch, put)| [(batch, put), (batch, StoreCommand::Remove)])
            .collect()
    }

    fn rewrite_frame(&self, recipient: NodeId, frame: Bytes) -> Option<Bytes> {
        use AuditorBehaviour::*;
        let has_odd_index = match recipient {
            NodeId::Auditor(AuditorId(index)) => index % 2 == 1,
            NodeId::Gateway(MemberId(index)) => index % 2 == 1,
            _ => false,
        };
        match (self.behaviour, codec::decode(&frame).ok()?) {
            (SelectiveSilence, _) if has_odd_index => None,
            (
                DiscardedShares,
                Message::Answers(_) | Message::EncryptedAnswers(_) | Message::Votes(_),
            ) => None,
            (WrongAnswers, Message::Answers(mut answers)) => {
                answers.iter_mut().for_each(falsify_answer);
                Some(Message::Answers(answers).to_frame())
            }
            (WrongAnswers, Message::EncryptedAnswers(mut answers)) => {
                answers.iter_mut().for_each(falsify_answer);
                Some(Message::EncryptedAnswers(answers).to_frame())
            }
            (WrongVotes | EquivocatingVotes, Message::Votes(votes)) => {
                Some(Message::Votes(self.rewrite_direct_votes(&votes)?).to_frame())
            }
            (_, Message::Entry(entry)) => match codec::decode::<Entry>(entry).ok()?.body {
                EntryBody::Report(report) => {
                    Some(Message::Entry(&codec::encode(&self.rewrite_report(report))).to_frame())
                }
                EntryBody::Post(post @ Post { body: PostBody::Census(_), .. })
                    if self.behaviour == DiscardedShares =>
                {
                    let post = Post { body: PostBody::Census(PositionSet::default()), ..post };
                    let entry = EntryBody::Post(post).sign(&self.network, &*self.keystore);
                    Some(Message::Entry(&codec::encode(&entry)).to_frame())
                }
                EntryBody::SubstituteReport(_) if self.behaviour == WithheldAcknowledgements => {
                    None
                }
                _ => Some(frame.clone()),
            },
            _ => Some(frame.clone()),
        }
    }

    fn rewrite_direct_votes(&self, votes: &[SignedVote]) -> Option<Vec<SignedVote>> {
        let entry = self.rewrite_report(Report {
            auditor: votes.first()?.auditor,
            height: 0,
            disk_counter: Default::default(),
            acknowledgements: Vec::new(),
            votes: votes.iter().map(|signed| signed.vote).collect(),
        });
        let EntryBody::Report(report) = &entry.body else { return None };
        Some(report.detach_votes(entry.signature).collect())
    }

    fn rewrite_report(&self, mut report: Report) -> Entry {
        use AuditorBehaviour::*;
        let votes = &mut report.votes;
        match self.behaviour {
            WrongAnswers | Accomplice => {}
            WrongVotes => *votes = votes.iter().map(falsify_vote).collect(),
            EquivocatingVotes => {
                *votes = votes.iter().flat_map(|vote| [falsify_vote(vote), *vote]).collect();
            }
            // An empty vote still asks whether the batch is settled.
            DiscardedShares | SelectiveSilence => {
                votes.iter_mut().for_each(|vote| vote.outcomes = Outcomes::default());
            }
            WithheldAcknowledgements => report.acknowledgements.clear(),
        }
        EntryBody::Report(report).sign(&self.network, &*self.keystore)
    }
}

fn falsify_answer(answer: &mut Answer) {
    answer.bytes[answer.position as usize % answer.bytes.len()] ^= 1;
}

/// Fails every transaction that passes, and passes every other.
fn falsify_vote(vote: &Vote) -> Vote {
    let mut outcomes = Outcomes::default();
    for (index, outcome) in vote.outcomes.iter() {
        let passes = outcome == Outcome::PASS;
        outcomes.insert(index, if passes { Outcome::IllFormed } else { Outcome::PASS });
    }
    Vote { outcomes, ..*vote }
}
