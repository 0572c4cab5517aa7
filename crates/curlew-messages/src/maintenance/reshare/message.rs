//! The events and posts of a resharing job.

use std::ops::Range;

use curlew_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::AuditorId;
use crate::maintenance::{DiskCounter, Losses, PositionSet};

/// Which rows of a job's range are to move. Holders evaluate it on their own rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Selector {
    /// A row moves if it has at most this many holders that are neither lost nor avoided.
    pub max_holder_count: u8,
    /// Rows of later generations have already moved.
    pub max_generation: u64,
    /// The shares that are gone.
    pub losses: Losses,
    /// Auditors that get no new seat, in ascending order. They still take part as old holders.
    pub avoided: Vec<AuditorId>,
    /// If present, only these rows move.
    pub positions: Option<PositionSet>,
}

/// The start of a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Start {
    /// The positions, all of them settled.
    pub range: Range<u64>,
    /// The rows to move.
    pub selector: Selector,
    /// Whether flows move with the records.
    pub has_flows: bool,
}

/// What a job moves. The beacon of this event's block draws the dealers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The positions that the auditors of at least 4 firms claimed.
    pub positions: PositionSet,
    /// The auditors that take part as old holders, in ascending order.
    pub holders: Vec<AuditorId>,
    /// The auditors that get no new seat, in ascending order.
    pub excluded: Vec<AuditorId>,
    /// Holders that deal only if too few others remain, in ascending order.
    pub suspects: Vec<AuditorId>,
    /// Whether participants also send the values that attribute a failure.
    pub is_diagnostic: bool,
    /// The auditors that count as absent although they are not lost, in ascending order.
    pub evicted: Vec<AuditorId>,
    /// The auditors whose claim is empty, in ascending order. By their own word they hold none of
    /// the positions, also where a row still names them.
    pub non_holders: Vec<AuditorId>,
    /// The auditors that have reported corrupt rows, each with the positions that it claimed. They
    /// hold none of the others.
    pub partial_claims: Vec<(AuditorId, PositionSet)>,
    /// The auditors that count as absent on evidence that 2 liars could have fabricated: some
    /// evicted ones (see [`Blame::ambiguous`]), and those that only this attempt excludes. They still
    /// deal their shares for the tag check.
    pub ambiguous: Vec<AuditorId>,
    /// What happens to a row with 4 running holders and a fifth that is only away.
    #[serde(rename = "urgency")]
    pub repair_mode: RepairMode,
    /// How long an auditor waits for the messages of one round.
    pub receive_timeout_ms: u64,
}

impl Plan {
    /// Whether the plan's beacon draws the new committees. That is only for rows whose evaluation has
    /// aborted, which a re-audit lists in `selector`. It lists incomplete rows too, so there is no
    /// draw while an auditor's own report of a loss or of corruption can be the cause.
    pub fn is_redrawn(&self, selector: &Selector) -> bool {
        let Selector { positions, losses, .. } = selector;
        positions.is_some()
            && losses.iter().all(|(auditor, _)| losses.is_permanent(auditor))
            && self.partial_claims.is_empty()
    }
}

/// How far a job goes to move a row whose fifth holder is only away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RepairMode {
    /// The row waits.
    #[default]
    Normal,
    /// It moves if it is a transaction and its tags match.
    CheckTags,
    /// It moves as if the other holders were lost, even if its tags do not match.
    AssumeLoss,
    /// It waits, unless the plan omits that holder, which then still deals for the tag check. Only a plan
    /// has this mode, and it is not compared with the others.
    CheckOmittedHolder,
}

/// The result of a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Commit {
    /// The height of the plan, which is the generation of the new shares.
    pub generation: u64,
    /// The seed of the [`Placement`](super::Placement): the network's id, or the beacon of the plan.
    pub seed: Digest,
    /// [`Plan::excluded`].
    pub excluded: Vec<AuditorId>,
    /// The positions that have at least 6 new holders.
    pub positions: PositionSet,
    /// Those with only 6, by the auditor that is missing.
    pub missing: Vec<(AuditorId, PositionSet)>,
    /// Those that moved without a check that shows them unchanged. Their previous shares are kept.
    pub unverified: PositionSet,
    /// Positions whose tags did not match.
    pub failed_tags: PositionSet,
}

/// A step of a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum ReshareEvent {
    /// Auditors answer with [`ResharePost::Claim`].
    Started(Box<Start>),
    /// Dealers deal, and auditors answer with [`ResharePost::Frozen`].
    Planned(Box<Plan>),
    /// The beacon of this event's block is the challenge. The participants exchange their check
    /// values and answer with [`ResharePost::Stored`].
    Challenged {
        /// The auditors whose inputs were frozen before the beacon, in ascending order.
        participants: Vec<AuditorId>,
    },
    /// The new holders check the authenticators' tags and answer with [`ResharePost::TagsChecked`].
    TagCheckStarted {
        /// The rows that need the check, and that all 7 new holders have stored.
        positions: PositionSet,
        /// The auditors that stored their rows, in ascending order.
        participants: Vec<AuditorId>,
    },
    /// The new generation replaces the old one.
    Committed(Box<Commit>),
    /// These rows of the commit in this block have passed the tag check, and all their new holders have
    /// posted [`ResharePost::OldSharesReceived`]. Two liars cannot have changed them.
    Corroborated(PositionSet),
    /// Like [`Self::Challenged`], but the participants exchange sums over all rows, and answer with
    /// [`ResharePost::SumsChecked`]. Unless all of them pass, [`Self::Challenged`] follows, and this
    /// event's beacon remains the challenge.
    SumCheckStarted {
        /// All holders and receivers of the plan, in ascending order.
        participants: Vec<AuditorId>,
    },
}

/// What a new holder holds responsible for the rows that failed its check.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blame {
    /// Participants that withheld a value, or sent a wrong one that no dealer accounts for.
    pub accused: Vec<AuditorId>,
    /// Pairs of a participant and a dealer, one of which lies about what was dealt.
    pub disputes: Vec<(AuditorId, AuditorId)>,
    /// Auditors that the failures point to without proof.
    pub suspected: Vec<AuditorId>,
    /// Auditors that are accused or in dispute because of an outlier among only 6 values. Two
    /// liars among the other 5 can make an honest value that outlier.
    pub ambiguous: Vec<AuditorId>,
}

impl Blame {
    /// Returns a copy with at most `max_count` items in each list.
    pub fn truncate(&self, max_count: usize) -> Self {
        let copy = |ids: &[AuditorId]| ids.iter().copied().take(max_count).collect();
        Self {
            accused: copy(&self.accused),
            disputes: self.disputes.iter().copied().take(max_count).collect(),
            suspected: copy(&self.suspected),
            ambiguous: copy(&self.ambiguous),
        }
    }
}

/// A new holder's acknowledgement.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// The positions drawn for this auditor that failed its check. All others are durable.
    pub failed: PositionSet,
    /// The stored rows that came from too few holders, and await the check of their tags.
    pub tagged: PositionSet,
    /// The stored rows that came from too few holders, and move even if no such check passes.
    pub unverified: PositionSet,
    /// The cause of the failures.
    pub blame: Blame,
    /// The store's durable counter, which covers the stored rows.
    pub disk_counter: DiskCounter,
}

/// The old holders among which a new holder has found wrong values that it cannot attribute.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inconsistency {
    /// Those that are in the most rows whose 5 values are on no cubic. A lone liar is in all of them.
    pub single_candidates: Vec<AuditorId>,
    /// Those of the first row whose 6 or 7 values give no secret. Two of them can be lying.
    pub pair_candidates: Vec<AuditorId>,
}

/// A new holder's result of checking tags. An inconclusive row is in no set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagResults {
    /// The rows that are unchanged.
    pub passed: PositionSet,
    /// The rows with a tag that does not match.
    pub failed: PositionSet,
    /// The rows whose tags match, but whose old shares also give a different value with matching
    /// tags. That takes the member's keys. They move as unverified, unless they are in `failed` too.
    pub conflicting: PositionSet,
    /// The peers whose message was missing or malformed, in the first round with such a failure.
    pub unresponsive: Vec<AuditorId>,
}

/// An auditor's answer to a [`ReshareEvent`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResharePost {
    /// The selected rows that the auditor holds.
    Claim(PositionSet),
    /// The auditor accepts no further dealing.
    Frozen,
    /// The auditor has checked and stored its new rows.
    Stored(Box<Stored>),
    /// The passed and the failed rows of format version 1. The ledger ignores it.
    TagsCheckedV1(PositionSet, PositionSet),
    /// The auditor has checked the tags.
    TagsChecked(TagResults),
    /// [`Self::Stored`], with the old holders of rows whose values are on no cubic.
    StoredWithInconsistency(Box<Stored>, Inconsistency),
    /// For the tag check of these rows, the auditor has the dealings of all old holders, which are 6 or 7
    /// with the omitted ones. No step waits for this post.
    OldSharesReceived(PositionSet),
    /// These rows await the tag check, have 5 old values on one cubic, and have no further holder. No step
    /// waits for this post.
    NoFurtherHolder(PositionSet),
    /// If the sums have passed the auditor's check, the store's durable counter, which covers all its new rows.
    SumsChecked(
        #[serde(deserialize_with = "crate::codec::since_v4::deserialize_variant")]
        Option<DiskCounter>,
    ),
}
