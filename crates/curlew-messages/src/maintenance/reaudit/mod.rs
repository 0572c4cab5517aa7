//! The messages, votes and certificates of re-audits.

mod key_encoding;
mod message;
mod ranges;
mod recording;
mod rule_version;
mod summary;
mod vote;

pub use curlew_rules::ReauditRule as Rule;

pub use self::key_encoding::KeyEncodingStart;
pub use self::message::{
    Baseline, Claim, Endorsement, JobOptions, Plan, ReauditEvent, ReauditPost, ReauditStatus,
    Recorded, Request, Start, SummaryPlan,
};
pub use self::ranges::{list_gaps, merge_ranges};
pub use self::recording::Recording;
pub use self::rule_version::RuleVersion;
pub use self::summary::{HolderReport, SignedSummary, Summary};
pub use self::vote::{
    RuleResult, SEGMENT_LENGTH, SignedVerdicts, Tally, Verdict, Verdicts, Vote, tally_votes,
};
