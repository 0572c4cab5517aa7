//! Honest-majority multi-party computation with abort, on degree-3 Shamir shares of 7 seats.
//!
//! Multiplication is the degree reduction of Gennaro, Rabin and Rabin (PODC 1998), checked with a
//! secret MAC key as in Chida et al. (CRYPTO 2018). Against 3 malicious seats, a lane either
//! aborts or yields the correct result, except with probability about 2^-60 per check. The many
//! comparisons of [`evaluate_exposure`] have no MACs, and share one recursive check.
//!
//! A [`Session`] runs many *lanes* in lockstep, each with its own committee. All parties of a
//! session must make the same calls in the same order, and the 7 parties of a lane must supply
//! equally many values for it. `docs/internals/mpc.md` specifies the protocol.

mod arithmetic;
mod circuits;
mod comparison;
mod dealing;
mod lanes;
mod mesh;
mod opening;
mod partitions;
mod session;
mod share;
#[cfg(feature = "testing")]
pub mod testing;
mod wide;

pub use arithmetic::ZeroTest;
pub use circuits::authenticators::{
    AuthenticatedSum, create_authenticators, prepare_authenticator_tests, verify_authenticators,
};
pub use circuits::daily::{
    INTEGER_LIMB_COUNT, LIMB_BIT_COUNT, evaluate_exposure, evaluate_integer_equalities,
    prepare_exposure_tests,
};
pub use circuits::limit::{LimitInput, LimitTable, evaluate_limit};
pub use circuits::sanctions::{ScreeningList, evaluate_sanctions};
pub use comparison::MAX_MAGNITUDE_BIT_COUNT;
pub use lanes::Lanes;
pub use mesh::{Abort, CommitteeError, Exchange};
pub use opening::Opened;
pub use partitions::{PartitionExchange, run_partitions};
pub use session::Session;
pub use share::{Field, Product, Share};
pub use wide::MAX_PASS_LENGTH;
