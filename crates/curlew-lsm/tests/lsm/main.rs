//! Tests of the store against a model, on real files.

mod corruption;
mod model;
mod operations;
mod pacing;
mod removals;
mod write_log;
