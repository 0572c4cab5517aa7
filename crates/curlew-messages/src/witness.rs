//! The seals and quorums of witnessed acceptance.

use curlew_crypto::Digest;
use curlew_crypto::bounded::deserialize_bounded;
use serde::{Deserialize, Serialize};

use crate::{FirmId, IndexSet, Network};

/// The most batches that expire in one block; the others follow. With the next limit, it keeps a
/// block's result within what followers decode.
pub const MAX_EXPIRED_BATCH_COUNT: usize = 512;

/// States that a witness sends no further receipt for `batches`, and that the ledger has accepted
/// all that it did receipt. As a vote seal, it states that of its vote receipts and the ledger's verdicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The witness's firm.
    pub firm: FirmId,
    /// The first positions of the batches.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_EXPIRED_BATCH_COUNT, _, _>")]
    pub batches: Vec<u64>,
}

/// States that a witness cannot seal `batch`: it receipted some transactions before it knew that a
/// holder had lost its shares, or under a proof root that none of their holders may still introduce.
/// It seals the other transactions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptReport {
    /// The witness's firm.
    pub firm: FirmId,
    /// The first position of an expiring batch.
    pub batch: u64,
    /// The transactions that the witness has receipted.
    pub indices: IndexSet,
    /// The root of the receipt.
    pub proof_root: Digest,
}

/// Returns the witnesses of the batches that are ordered under the roster of `network`.
pub fn list_witnesses(network: &Network) -> Vec<FirmId> {
    // A firm that joined and left within one epoch has never had a node.
    let running = network.firms().filter(|&firm| network.get_running_ledger_key(firm).is_some());
    if network.is_epoch_pending() { Vec::new() } else { running.collect() }
}

/// The number of receipts that a holder needs, and of seals that a refusal needs.
pub fn get_witness_quorum(witness_count: usize) -> usize {
    witness_count - curlew_beacon::get_fault_tolerance(witness_count.max(1))
}
