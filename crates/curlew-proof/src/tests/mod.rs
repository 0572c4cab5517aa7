//! Tests that need the layout of the vector. Those of the public interface are in `tests/`.

mod bundle;
#[path = "../../tests/common/mod.rs"]
mod common;
mod eligibility;
mod false_proof;
mod forgery;
mod privacy;
mod tags;
