//! Resharing.

mod attacks;
mod blame;
mod blocked_checkpoints;
mod broken_links;
mod campaigns;
pub mod collusion;
pub mod disks;
mod holders;
mod holdings;
mod ledger_nodes;
mod lifecycle;
mod masks;
mod outages;
mod pacing;
mod placement;
mod progress;
mod retries;
mod seven_firms;
mod stranded;
mod stranded_leavers;
mod stuck_rows;
mod sums;
mod support;
mod tags;
mod volume_swaps;
