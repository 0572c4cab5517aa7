//! Starts the cluster that release 0.1.0 filled, in `fixtures/0.1.0`, under the current executable.

mod fixture;
#[path = "../harness/mod.rs"]
mod harness;
mod history;
mod interruptions;
mod lost_payments;
mod members;
mod stuck_reaudits;
