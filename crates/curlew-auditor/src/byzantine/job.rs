//! An auditor that follows the main path, and lies in resharing, checkpoints and re-audits.

use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::Keystore;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::maintenance::checkpoint::{CheckpointPost, Failure};
use curlew_messages::maintenance::reaudit::ReauditPost;
use curlew_messages::maintenance::reshare::ResharePost;
use curlew_messages::maintenance::{Post, PostBody};
use curlew_messages::message::Message;
use curlew_messages::{Network, codec};

/// The bytes of an extension element. Most job messages end with one.
const ELEMENT_BYTES: usize = 16;

/// An auditor's deviation in jobs. It parses from its name, for example `tampered-round-1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobLie {
    /// Changes one bit of each fragment of this round, or of every round.
    TamperedRound(Option<u32>),
    /// Sends no fragment of this round.
    WithheldRound(u32),
    /// Takes on every job, and posts nothing after that.
    WithheldPosts,
    /// Accuses every other auditor, and aborts each checkpoint whose committee it is on.
    FalsePosts,
    /// Computes with changed shares. The node applies it when it reads its vault.
    WrongShares,
}

impl FromStr for JobLie {
    type Err = ();

    fn from_str(name: &str) -> Result<Self, ()> {
        match (name, name.split_once("-round-")) {
            ("wrong-job-messages", _) => Ok(Self::TamperedRound(None)),
            ("withheld-posts", _) => Ok(Self::WithheldPosts),
            ("false-posts", _) => Ok(Self::FalsePosts),
            ("wrong-shares", _) => Ok(Self::WrongShares),
            (_, Some(("tampered", round))) => {
                Ok(Self::TamperedRound(Some(round.parse().map_err(drop)?)))
            }
            (_, Some(("withheld", round))) => round.parse().map(Self::WithheldRound).map_err(drop),
            _ => Err(()),
        }
    }
}

/// Rewrites the job fragments and posts of an auditor.
pub struct FaultyJobRunner {
    /// The auditor's network.
    pub network: Arc<Network>,
    /// The auditor's keys.
    pub keystore: Arc<dyn Keystore>,
    /// The deviation.
    pub lie: JobLie,
}

impl FaultyJobRunner {
    /// Returns the frame to send instead of `frame`, if any.
    pub fn rewrite_frame(&self, frame: &Bytes) -> Option<Bytes> {
        match (self.lie, codec::decode(frame).ok()?) {
            (JobLie::WithheldRound(round), Message::JobFragment(it)) if it.round == round => None,
            (JobLie::TamperedRound(round), Message::JobFragment(mut it))
                if round.is_none_or(|round| it.round == round) =>
            {
                let mut bytes = it.bytes.to_vec();
                let index = bytes.len().saturating_sub(ELEMENT_BYTES);
                bytes.get_mut(index).into_iter().for_each(|byte| *byte ^= 1);
                it.bytes = bytes.into();
                Some(Message::JobFragment(it).to_frame())
            }
            (JobLie::WithheldPosts | JobLie::FalsePosts, Message::Entry(entry)) => {
                let EntryBody::Post(post) = codec::decode::<Entry>(entry).ok()?.body else {
                    return Some(frame.clone());
                };
                let entry =
                    EntryBody::Post(self.rewrite_post(post)?).sign(&self.network, &*self.keystore);
                Some(Message::Entry(&codec::encode(&entry)).to_frame())
            }
            _ => Some(frame.clone()),
        }
    }

    fn rewrite_post(&self, mut post: Post) -> Option<Post> {
        let others = self.network.auditors().filter(|&other| other != post.auditor).collect();
        match &mut post.body {
            PostBody::Reshare(ResharePost::Claim(_))
            | PostBody::Checkpoint(CheckpointPost::Ready)
            | PostBody::Reaudit(ReauditPost::Claim(_) | ReauditPost::Endorsement(_)) => {}
            _ if self.lie == JobLie::WithheldPosts => return None,
            PostBody::Reshare(
                ResharePost::Stored(stored) | ResharePost::StoredWithInconsistency(stored, _),
            ) => stored.blame.accused = others,
            PostBody::Checkpoint(body @ CheckpointPost::Frozen) => {
                *body = CheckpointPost::Abort(Failure::Suspects(others));
            }
            PostBody::Reaudit(ReauditPost::Vote { unresponsive, .. }) => *unresponsive = others,
            _ => {}
        }
        Some(post)
    }
}
