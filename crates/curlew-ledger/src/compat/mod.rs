//! What only reads the snapshots or replays the blocks of earlier releases.
//!
//! `v1/` has the state of release 0.1.0 and the rules of its idle ledger. `v3/` has rules that ended
//! with protocol version 3. These files build and read the private fields of a part of the state, so
//! that part declares each one as its child module, with `#[path]`.

mod entries;
pub(crate) mod idle_check;
#[path = "v1/state.rs"]
pub(crate) mod state_v1;
