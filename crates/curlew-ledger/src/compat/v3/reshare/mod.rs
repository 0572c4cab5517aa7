//! The resharing rules that only protocol version 3 has, for the replay of its blocks.

pub(super) mod aborts;
pub(super) mod drains;
