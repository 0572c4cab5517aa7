//! Checkpoints and days, compared with the plaintext evaluation.

mod authenticators;
mod close_order;
mod days;
mod dealings;
mod delays;
mod earlier_policies;
mod faults;
mod five_holders;
mod forged_flows;
mod forged_totals;
mod harness;
mod liars;
mod lost_posts;
mod lost_votes;
mod members;
mod moved_inputs;
mod omissions;
mod owed_statements;
mod partial_write_offs;
mod phases;
mod progress;
mod slow_links;
mod totals;
mod totals_liars;
mod verdicts;
mod write_offs;
