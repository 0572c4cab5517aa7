//! Where the intake log keeps an item.

use crate::segment::{Label, Location};

/// The name of an intake file, which it keeps when it is recycled.
pub(crate) type FileNumber = u64;

/// Where the current version of an open item is.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct ItemAddress {
    pub(crate) segment: Label,
    pub(crate) location: Location,
}
