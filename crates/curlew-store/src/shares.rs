//! The record of one batch in the intake log.

use curlew_crypto::Digest;
use curlew_messages::codec::{self, DecodeError, Stored};
use curlew_messages::genesis::AuditorId;
use curlew_messages::protocol::ProtocolVersion;
use curlew_messages::{Committee, IndexSet, Outcomes};
use curlew_rules::{MemberId, PublicTerms};
use serde::{Deserialize, Serialize};

/// The public facts about an auditor's shares of one batch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShareSetHeader {
    /// The height of the block that ordered the batch.
    pub height: u64,
    /// The submitting member.
    pub member: MemberId,
    /// The policy that the transactions are encoded for.
    pub policy_version: u64,
    /// The root of the proofs that the shares were verified with.
    pub proof_root: Digest,
    /// The transactions that the auditor holds.
    pub indices: IndexSet,
    /// The roster at the time of the deal; `None` until the version is in force.
    #[cfg(feature = "next-protocol")]
    #[serde(with = "codec::since_v6")]
    pub roster_version: Option<u32>,
}

/// The stored form of an auditor's shares of one batch.
#[derive(Serialize, Deserialize)]
pub struct StoredShares<'a> {
    /// The batch.
    pub header: ShareSetHeader,
    /// For each of the header's indices, the transaction's terms and holders.
    pub transactions: Vec<(PublicTerms, Committee)>,
    /// Once archived, the transactions that have 6 holders, by the auditor that is missing.
    pub missing: Vec<(AuditorId, IndexSet)>,
    /// Once archived, the outcomes of the transactions that fail a rule.
    pub failures: Outcomes,
    /// For each of the header's indices, a `Holding` while the batch is open, and a
    /// `RetainedShare` once it is archived. The holdings of an open batch may be followed by its
    /// `VerdictVotes`.
    #[serde(with = "serde_bytes")]
    pub shares: &'a [u8],
    /// Once archived, whether the ledger recorded the shares as lost while the batch was unsettled.
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub is_recorded_as_lost: bool,
}

impl<'a> Stored<'a> for StoredShares<'a> {
    const FORMAT_VERSION: u8 = 2 + cfg!(feature = "next-protocol") as u8;

    /// Until the activation, the previous release must be able to read the record.
    #[cfg(feature = "next-protocol")]
    fn to_stored(&self) -> Vec<u8> {
        match self.header.roster_version {
            Some(_) => codec::append(self, vec![Self::FORMAT_VERSION]),
            None => codec::with_fields_of(ProtocolVersion::V5, || codec::append(self, vec![2])),
        }
    }

    fn from_earlier_version(version: u8, record: &'a [u8]) -> Option<Result<Self, DecodeError>> {
        let fields = match version {
            1 => ProtocolVersion::V2,
            #[cfg(feature = "next-protocol")]
            2 => ProtocolVersion::V5,
            _ => return None,
        };
        Some(codec::with_fields_of(fields, || codec::decode(record)))
    }

    fn estimate_length(&self) -> usize {
        self.shares.len() + 32 * self.transactions.len() + 384
    }
}
