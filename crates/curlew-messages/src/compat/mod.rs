//! The layouts in which earlier releases stored types that have changed since.

pub mod schedule_v1;
