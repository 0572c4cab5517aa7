//! The events and posts of one attempt at a checkpoint.

use std::ops::Range;

use curlew_crypto::bounded::deserialize_bounded;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Signature};
use serde::{Deserialize, Serialize};

use super::compat::StartV1;
use super::{DailyOutcomes, Plan};
use crate::ids::{MAX_AUDITOR_COUNT, MAX_FIRM_COUNT};
use crate::maintenance::day::Group;
use crate::maintenance::{DiskCounter, Losses, PositionSet, TOTALS_START};
use crate::{AuditorId, Committee, Draw, FirmId, Network};

/// The rows that an attempt adds up. Any inputs that the ledger chooses give the same totals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inputs {
    /// The totals of an earlier checkpoint.
    pub totals: Range<u64>,
    /// The transactions since that checkpoint.
    pub flows: Range<u64>,
    /// The positions among `flows` that are refused, ill-formed or written off.
    pub skipped: PositionSet,
    /// The number of the other rows in both ranges.
    pub row_count: u64,
}

/// The start of an attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Start {
    /// What to compute.
    pub plan: Plan,
    /// What to compute it from.
    pub inputs: Inputs,
    /// The shares that are gone.
    pub losses: Losses,
    /// The position of the first row of the new totals.
    pub first_total: u64,
    /// How long a committee member waits for one message. It grows from attempt to attempt.
    pub receive_timeout_ms: u64,
    /// How long one member may delay the committee's computation if no other one does.
    pub delay_budget_ms: u64,
    /// The time over which an auditor spreads each scan of its rows, to leave processors to payments.
    pub scan_duration_ms: u64,
}

/// Who takes part in an attempt. The beacon of this event's block draws the committee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Selection {
    /// The auditors that deal, in ascending order.
    pub participants: Vec<AuditorId>,
    /// The auditors left out of the draw, in ascending order.
    pub excluded: Vec<AuditorId>,
}

impl Selection {
    /// Returns the committee. `network` and `beacon` are those of the event's block.
    pub fn draw_committee(&self, network: &Network, beacon: Digest) -> Committee {
        // No transaction has this position, and a block selects at most one committee.
        Draw::new(network, beacon, &self.excluded).get_committee(TOTALS_START - 1)
    }
}

/// A step of an attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum CheckpointEvent {
    /// [`Self::Started`] in the blocks of format version 1.
    StartedV1(Box<StartV1>),
    /// The participants deal their sums and answer with [`CheckpointPost::Dealt`].
    Selected(Selection),
    /// The committee collects the dealings and answers with [`CheckpointPost::Frozen`].
    Dealt,
    /// The beacon of this event's block is the challenge. The participants deal their runs, and the
    /// committee answers with [`CheckpointPost::Vote`].
    Challenged,
    /// Auditors answer with [`CheckpointPost::Ready`].
    Started(Box<Start>),
    /// [`Self::Started`], with the *disputed* positions among [`Inputs::flows`]. Their shares give two
    /// values with valid tags, so each adds no amount, and marks its group.
    StartedWithDisputes(Box<Start>, PositionSet),
    /// [`Self::StartedWithDisputes`] for a *partial* checkpoint, which stores nothing. For each group of
    /// [`Plan::payments`] it has the number of input rows. A group gets a verdict only if all of them are folded.
    StartedPartial(Box<Start>, PositionSet, Vec<u64>),
}

/// Whether an auditor holds rows that have fewer than 6 participating holders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingHolders {
    /// Among [`Inputs::totals`].
    pub in_totals: bool,
    /// Among [`Inputs::flows`].
    pub in_flows: bool,
}

/// Why a committee member has no result. The report guides the next attempt, and proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// A dealing was missing or wrong. The list has the auditors that could be at fault, if known.
    Suspects(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_AUDITOR_COUNT, _, _>")]
        Vec<AuditorId>,
    ),
    /// The committee's computation aborted. The list has the members that were silent or late, if any.
    Aborted(
        #[serde(deserialize_with = "deserialize_bounded::<COMMITTEE_SIZE, _, _>")] Vec<AuditorId>,
    ),
    /// The runs disagree. The list has the firms to try leaving out.
    Runs(#[serde(deserialize_with = "deserialize_bounded::<MAX_FIRM_COUNT, _, _>")] Vec<FirmId>),
    /// The runs agree, and they or the claims of 4 firms cover fewer rows than [`Inputs::row_count`].
    MissingRows,
}

/// An auditor's answer to a [`CheckpointEvent`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckpointPost {
    /// The auditor can take part.
    Ready,
    /// The auditor has sent its dealing.
    Dealt(MissingHolders),
    /// The committee member has every dealing and accepts no other.
    Frozen,
    /// The committee member has stored the new totals.
    Vote {
        /// What the committee opened.
        outcomes: DailyOutcomes,
        /// The signature on the report that the outcomes give.
        signature: Signature,
        /// The store's durable counter, which covers the totals.
        disk_counter: DiskCounter,
    },
    /// The committee member gives up, in place of [`Self::Frozen`] or [`Self::Vote`].
    Abort(Failure),
}

impl CheckpointEvent {
    /// Returns the groups that fail `daily_conservation` for lack of a statement, if the event starts
    /// the checkpoint that closes their date.
    pub fn list_missing_statements(&self) -> Vec<Group> {
        match self {
            Self::StartedV1(start) => start.plan.list_missing_statements(),
            Self::Started(start) => (start.plan.finals.iter())
                .filter(|check| check.revision.is_none() && !check.is_written_off)
                .map(|check| check.group)
                .collect(),
            _ => Vec::new(),
        }
    }
}
