//! A seeded simulator that runs the protocol's state machines under faults.
//!
//! Auditors, gateways and ledger nodes are the production code, with real proofs and
//! signatures. Links, disks, clocks, Simplex's votes and clients are models in virtual time, and one
//! seed fixes all of them. [`run_seed`] draws a network and a fault schedule; a test scripts its own with
//! [`Simulation`]. `docs/internals/simulation.md` describes the models and the checks.

#![cfg(feature = "byzantine")]

mod acceptance_faults;
mod announcements;
mod archiver;
mod auditor;
mod client;
mod config;
mod consensus;
mod days;
mod faults;
mod faulty_feeds;
mod final_checks;
mod fixture;
mod gateway;
mod generations;
mod invariants;
mod job_liars;
mod latency;
mod ledger_host;
mod ledger_node;
mod links;
mod maintenance;
mod members;
mod membership;
mod ordering;
mod paths;
mod pauses;
mod privacy;
mod random_jobs;
mod random_replicas;
mod random_run;
mod reaudits;
mod relay;
mod requests;
mod restoration;
mod scheduler;
mod segment_faults;
mod simulation;
mod skipped_log;
mod staleness;
mod store;
mod totals;
mod truth;
mod vault;
mod voids;
mod vote_faults;
mod voting;
mod witness;
mod workload;

pub use acceptance_faults::AcceptanceFaults;
pub use config::{Config, PlantedBug};
pub use consensus::Block;
pub use curlew_timers::PausePattern;
pub use faults::{DiskState, Fault, FaultId};
pub use faulty_feeds::FeedBehaviour;
pub use final_checks::RunResult;
pub use fixture::Fixture;
pub use invariants::{Invariant, Violation};
pub use job_liars::{JobBehaviour, JobLiar};
pub use latency::{LatencyReport, Load};
pub use maintenance::reconstruct;
pub use paths::LinkConditions;
pub use random_run::{
    run_pruned_seed, run_replicated_seed, run_seed, run_slow_seed, run_upgraded_seed,
    run_voided_seed,
};
pub use requests::RequestHandle;
pub use simulation::Simulation;
pub use truth::BatchTruth;
pub use workload::{FIRST_DATE, create_policy};
