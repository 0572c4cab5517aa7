//! The main path of an admitted payment: it is committed, ordered and dealt, and its votes are counted.

pub(crate) mod deal_frame;
pub(crate) mod dealer;
pub(crate) mod jobs;
pub(crate) mod own_batch;
pub(crate) mod payments;
pub(crate) mod pipeline;
pub(crate) mod placeholders;
pub(crate) mod substitutes;
pub(crate) mod votes;
pub(crate) mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use curlew_messages::genesis::AuditorId;

use self::jobs::Job;
use self::own_batch::OwnBatch;
use self::payments::Payments;
use self::votes::VoteQueue;
use crate::keys::GroupKeys;

/// The payments and batches of this process.
#[derive(Default)]
pub(crate) struct Submissions {
    /// Loaded when the session opens.
    pub(crate) group_keys: Arc<GroupKeys>,
    pub(crate) payments: Payments,
    /// The unsettled batches of this process, by first position.
    pub(crate) own_batches: BTreeMap<u64, OwnBatch>,
    vote_queue: VoteQueue,
    /// The auditors that witnesses found late, until a vote of theirs precedes its verdict.
    late_auditors: BTreeSet<AuditorId>,
    pub(crate) publication_due_ms: u64,
    pub(crate) jobs: Vec<Job>,
}
