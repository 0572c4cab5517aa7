//! The messages, votes and certificates of re-audits.

mod certificate;
mod key_encoding;
mod message;
mod ranges;
mod recording;
mod summary;
mod vote;

pub use curlew_rules::ReauditRule as Rule;

pub use self::certificate::{
    ReauditCertificate, ReauditClaims, ReauditProof, ReauditScope, VoteRequest,
};
pub use self::key_encoding::KeyEncodingStart;
pub use self::message::{
    Baseline, Claim, Endorsement, JobOptions, Plan, ReauditEvent, ReauditPost, ReauditStatus,
    Recorded, Request, RuleVersion, Start, SummaryPlan,
};
pub use self::ranges::{list_gaps, merge_ranges};
pub use self::recording::{Recording, RuleResult};
pub use self::summary::{HolderReport, SignedSummary, Summary};
pub use self::vote::{SEGMENT_LENGTH, SignedVerdicts, Tally, Verdict, Verdicts, Vote, tally_votes};
