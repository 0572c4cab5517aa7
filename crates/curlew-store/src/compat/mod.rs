//! The readers of the formats of earlier releases.

pub(super) mod column_v1;
