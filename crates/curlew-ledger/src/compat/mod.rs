//! What only reads the snapshots or replays the blocks of earlier releases.

mod entries;
pub(crate) mod idle_check;
#[path = "v1/state.rs"]
pub(crate) mod state_v1;
