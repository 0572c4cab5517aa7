//! Decides what a request does with each of its payments or statements, and queues the new ones.

pub(crate) mod payments;
pub(crate) mod positions;
pub(crate) mod statements;
