//! The shares that a gateway sends to one auditor.

use curlew_crypto::Digest;
use curlew_rules::PublicTerms;
use serde::{Deserialize, Serialize};

use crate::answer_key::AnswerKey;

/// The shares of one batch for one auditor.
#[derive(Serialize, Deserialize)]
pub struct Deal<'a> {
    /// The height of the block that ordered the batch.
    pub height: u64,
    /// The first position of the batch.
    pub batch: u64,
    /// The key with which the auditor encrypts its answers. A substitute has none.
    pub answer_key: Option<AnswerKey>,
    /// The bundles in which the auditor has a share, in ascending order.
    #[serde(borrow)]
    pub bundles: Vec<DealtBundle<'a>>,
    /// The Merkle proof of the shares' commitments under the ordered commitment root.
    pub commitment_siblings: Vec<Digest>,
    /// The Merkle proof from which the holder computes the proof root.
    pub proof_siblings: Vec<Digest>,
}

/// One auditor's shares of consecutive transactions that were proved together.
#[derive(Serialize, Deserialize)]
pub struct DealtBundle<'a> {
    /// Each share's index in the batch and the public part of its payment, by ascending index.
    pub transactions: Vec<(u16, PublicTerms)>,
    /// The shares and the public part of the proofs.
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}
