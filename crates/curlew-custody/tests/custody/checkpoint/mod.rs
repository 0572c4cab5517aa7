//! Checkpoints and days, compared with the plaintext evaluation.

mod days;
mod faults;
mod harness;
mod liars;
mod progress;
mod verdicts;
