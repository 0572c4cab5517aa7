//! What keeps a payment recognizable that an earlier release has accepted.

pub(crate) mod former_fields;
