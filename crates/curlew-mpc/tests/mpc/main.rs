//! The circuits against plaintext references, with honest and with lying parties.

mod attacks;
mod authenticators;
mod daily;
mod exposure_attacks;
mod partitions;
mod records;
mod session;
mod support;
