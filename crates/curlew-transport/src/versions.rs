//! The protocol versions that links offer.

use std::ops::RangeInclusive;

/// The protocol versions that this release can speak. Two peers connect if they have one in common.
pub const PROTOCOL_VERSIONS: RangeInclusive<u8> = 4..=4 + cfg!(feature = "next-protocol") as u8;
