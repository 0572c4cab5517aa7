//! Cryptographic building blocks shared by every Curlew role.

mod block_hash;
pub mod bounded;
mod byte_array;
mod extension;
mod field;
mod hash;
mod keystore;
pub mod marker;
pub mod merkle;
pub mod packing;
pub mod parallel;
mod prg;
mod seat;
mod secret_words;
pub mod sharing;
mod signature;
mod signature_cache;
pub mod vector;

pub use block_hash::{BlockHasher, HashDomain, StripeHashes, hash_records};
#[doc(hidden)]
pub use byte_array::macro_support;
pub use extension::Extension;
pub use field::{Element, MODULUS};
pub use hash::{Digest, Hasher};
pub use keystore::{Keystore, KeystoreError, Secret, SoftwareKeystore};
pub use prg::{IndexedPrg, expand_key};
pub use seat::{COMMITTEE_SIZE, Seat, SeatError, THRESHOLD};
pub use secret_words::SecretWords;
pub use signature::{InvalidSignature, PublicKey, Signature, SignedDigest};
pub use signature_cache::CachedValidity;
