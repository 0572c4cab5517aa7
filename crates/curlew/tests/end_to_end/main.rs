//! Tests of the `curlew` executable against clusters of real processes.

mod advice;
mod advice_arrays;
mod approvals;
mod bad_input;
mod certificates;
mod cluster;
mod compliance;
mod days;
mod demo;
mod deployment;
mod disk_renewal;
mod distance;
mod firms;
mod gateway_files;
#[path = "../harness/mod.rs"]
mod harness;
mod idempotency;
mod interruption;
mod members;
mod membership;
mod monitoring;
mod offline;
mod operator_reads;
mod policy;
mod privacy;
mod pruning;
mod reaudit;
mod reaudit_listing;
mod reaudit_stall;
mod refusals;
mod replicas;
mod screening;
mod statements;
mod totals;
mod verdicts;
mod write_off;
