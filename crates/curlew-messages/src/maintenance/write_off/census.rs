//! The event that starts a count of each position's holders.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::maintenance::Losses;

/// The start of a job, which each auditor answers with the positions that it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CensusStart {
    /// The positions.
    pub range: Range<u64>,
    /// The shares that are gone.
    pub losses: Losses,
}
