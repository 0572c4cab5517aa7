//! What only upgrades the data of earlier releases, or serves their payments and advices.
//!
//! The files in `gateway/` use the gateway's private items, so it declares them as its child module.

pub(crate) mod barrier;
pub(crate) mod idle_check;
