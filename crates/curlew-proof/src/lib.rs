//! Commitments, verifiable shares and the joint evaluation of the per-transaction rules.
//!
//! A dealer shares a payment and a witness over 7 seats and proves the rules' outcome with a fully
//! linear proof (Boneh, Boyle, Corrigan-Gibbs, Gilboa and Ishai 2019). `docs/internals/proof.md` specifies
//! the construction. The crate does no I/O and draws no randomness.
//!
//! | step | role | call |
//! | --- | --- | --- |
//! | commit | dealer | [`commit`] |
//! | prove, once a block has ordered the commitments | dealer | [`prove_bundle`] |
//! | verify | each holder | [`verify_bundle`] |
//! | decide | any 4 holders | [`Evaluation`] |
//! | check a payment | receiving member | [`Opening::compute_commitment`] |

#[cfg(test)]
extern crate self as curlew_proof;

mod answer;
pub mod authenticator;
mod bundle;
#[cfg(feature = "byzantine")]
pub mod byzantine;
mod challenge;
mod circuit;
mod codec;
mod commitment;
mod compat;
mod dealing;
mod evaluation;
mod hidden;
mod holding;
mod layout;
mod messages;
mod opening;
mod point;
mod policy;
mod prover;
mod query;
mod retained;
mod share_tree;
mod step_tree;
mod term;
#[cfg(test)]
mod tests;
mod transcript;
mod verifier;
mod witness;

pub use answer::ANSWER_LENGTH;
pub use bundle::BUNDLE_SIZE;
pub use challenge::{BlockChallenge, HolderChallenge, HolderPolicy};
pub use codec::DecodeError;
pub use commitment::{CommitError, CommittedPayment, commit};
pub use dealing::{Dealing, get_share_length, prove_bundle};
pub use evaluation::{AnswerError, Evaluation};
pub use holding::Holding;
pub use opening::{OPENING_LENGTH, Opening, OpeningVersion, create_opening, find_opening};
pub use policy::CompiledPolicy;
pub use retained::{RetainedShare, ShareContent, ShareWords, expand_seeded_share};
pub use step_tree::HolderIds;
pub use verifier::{HeldSeat, ShareError, Statement, VerifiedShare, verify_bundle};
