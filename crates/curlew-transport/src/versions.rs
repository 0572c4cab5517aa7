//! The protocol versions that links offer.

use std::ops::RangeInclusive;

/// The protocol versions that this release can speak. Two peers connect if they have one in common.
pub const PROTOCOL_VERSIONS: RangeInclusive<u8> =
    if cfg!(feature = "next-protocol") { 5..=6 } else { 4..=5 };
