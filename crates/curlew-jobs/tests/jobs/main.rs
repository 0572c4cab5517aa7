//! Work on stored shares, in the simulator.

mod checkpoint;
mod churn;
mod reaudit;
mod reshare;
mod support;
