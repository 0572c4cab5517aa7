//! Byzantine auditors, which run the production state machines and rewrite their output.

mod auditor;
mod collusion;
mod job;

pub use self::auditor::FaultyAuditor;
pub use self::job::{FaultyJobRunner, JobLie};
