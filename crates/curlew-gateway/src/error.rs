//! The failures that stop a gateway.

use std::io;

use curlew_crypto::PublicKey;

/// A failure after which the gateway must stop. A restart recovers from the ledger.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    /// The index cannot be read or written.
    #[error("cannot access the gateway's index")]
    Index(#[from] io::Error),
    /// The index was built from another ledger with the same genesis.
    #[error(
        "block {height} of the ledger is not the one that the gateway's index was built from, so \
         the ledger has lost its history or data_directory belongs to another ledger"
    )]
    ForeignIndex {
        /// The height of the index's cursor.
        height: u64,
    },
    /// The gateway has been cut off for longer than the block retention. A restart recovers.
    #[error("the ledger has pruned block {height}, which the gateway's session needs")]
    Pruned {
        /// The first block that the gateway needs.
        height: u64,
    },
    /// An earlier session ordered transactions under a key that the gateway was not given.
    #[error(
        "earlier payments need the former key {0}; add its file to former_key_files or, if it no \
         longer exists, the key to lost_keys"
    )]
    MissingKey(PublicKey),
    /// Another process uses the member's key, and is not configured as a further replica.
    #[error(
        "another gateway with this member's key is running; each process of a member needs the table \
         `replicas`, with an index of its own"
    )]
    Superseded,
}
