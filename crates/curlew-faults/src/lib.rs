//! Fault tests of real clusters, described in `docs/fault-tests.md`.

mod disk;
mod operator;
pub mod phases;
mod proxy;
pub mod readings;
pub mod recorder;
pub mod records;
pub mod run;
pub mod scenarios;
pub mod secrets;
mod stores;
mod testbed;
