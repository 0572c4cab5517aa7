//! What a gateway answers without changing a payment: lookups, certificates, totals and statistics.

pub(crate) mod certificates;
pub(crate) mod lookup;
pub(crate) mod previous_closing;
pub mod recovery;
pub(crate) mod statistics;
pub(crate) mod totals;
