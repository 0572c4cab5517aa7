//! Work on stored shares, in the simulator.

mod checkpoint;
mod churn;
mod declared_losses;
mod reaudit;
mod reshare;
mod support;
