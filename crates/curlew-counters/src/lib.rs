//! Stores the write count of each gateway's advice log at the ledger nodes, so that a revert of the log shows.
//!
//! A gateway sends a counter at a fixed rate, whether or not it has accepted an advice. In a *direct* round it
//! swaps the counter with every ledger node. In a *collected* round it sends it to one auditor, whose
//! [`Collector`] merges the counters of all gateways into one message for each ledger node.
//!
//! The collector can only delay or drop. A ledger node writes a collected counter only with the gateway's MAC over it
//! and the slot's present value, so no replayed or reordered write lowers a slot, and no write hides a value
//! that the gateway has not sent. The gateway counts a node only by that node's MAC. See journal/idle-cost.md.

mod collector;
mod keys;
mod route;
mod store;

pub use self::collector::Collector;
pub use self::keys::KeyIssuer;
pub use self::route::{CollectedRound, Route};
pub use self::store::{CounterFile, StoreRequest};
