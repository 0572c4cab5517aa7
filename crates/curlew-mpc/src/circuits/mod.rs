//! The rules as circuits. Each opens only its outcome bits, and `true` means that the rule passes.

pub mod authenticators;
pub mod daily;
pub mod limit;
pub mod sanctions;
