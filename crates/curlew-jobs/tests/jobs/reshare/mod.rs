//! Resharing.

mod attacks;
mod blame;
mod campaigns;
mod disks;
mod holders;
mod ledger_nodes;
mod lifecycle;
mod masks;
mod placement;
mod progress;
mod retries;
mod support;
mod tags;
