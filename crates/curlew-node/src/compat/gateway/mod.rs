//! What only serves the payments and advices of earlier releases.

pub(super) mod advice_file;
pub(super) mod commitment_copy;
pub(super) mod former_payments;
pub(super) mod index_v1;
