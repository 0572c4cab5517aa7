//! The formats of earlier releases whose commitments can still be opened.

pub(crate) mod opening_v1;
pub(crate) mod opening_v3;
