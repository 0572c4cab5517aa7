//! Fault tests of real clusters, described in `docs/internals/fault-tests.md`.

pub mod disk;
mod operator;
pub mod phases;
pub mod proxy;
pub mod readings;
pub mod recorder;
pub mod records;
pub mod run;
pub mod scenarios;
pub mod secrets;
mod stores;
mod testbed;
