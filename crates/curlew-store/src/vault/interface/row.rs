//! One auditor's share of one transaction, or of one vector of totals.

use std::io;

use curlew_crypto::{Extension, Seat, SecretWords};
use curlew_messages::Committee;
use curlew_messages::codec::Stored;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{Losses, ShareDigest};
use curlew_messages::report::SeatSet;
use curlew_proof::RetainedShare;
use curlew_proof::authenticator::TaggedVector;
use curlew_rules::{MAX_SCREENING_KEY_COUNT, MemberId, Outcome, PublicTerms};
use serde::{Deserialize, Serialize};

use crate::StoredShares;

/// The most words of [`Row::record`], without the authenticator.
pub const MAX_RECORD_WORD_COUNT: usize = 2 + 2 * MAX_SCREENING_KEY_COUNT;

/// Which lying holders could have changed a row in a move, from the strongest assurance to the weakest.
/// Earlier releases stored the first two variants as a `bool`, which has the same encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Provenance {
    /// The row has never been reshared.
    Original,
    /// A change would have needed 3 lying firms.
    Reshared,
    /// The row, or one that was added to it, has moved with the shares of only 4 or 5 holders.
    /// Two lying firms with its member's keys could have changed it undetected.
    FewHolders,
    /// A staged row's move from 4 or 5 holders is its first. The commit decides between the two variants above.
    Uncorroborated,
}

impl Provenance {
    /// Returns the provenance of a staged row once it is activated.
    pub(crate) fn to_committed(self, is_corroborated: bool) -> Self {
        match self {
            Self::Uncorroborated if is_corroborated => Self::Reshared,
            _ => self.min(Self::FewHolders),
        }
    }
}

/// The public part of a row. It is equal for all honest holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowInfo {
    /// The ledger position.
    pub position: u64,
    /// The submitting member.
    pub member: MemberId,
    /// The public part of the payment.
    pub terms: PublicTerms,
    /// The policy that the transaction was first audited under.
    pub policy_version: u64,
    /// The verdicts under that policy.
    pub outcome: Outcome,
    /// The height of the block whose beacon drew `committee`.
    pub generation: u64,
    /// The auditors that were dealt a share, by seat.
    pub committee: Committee,
    /// The seats that acknowledged their shares.
    pub holders: SeatSet,
    /// The weakest move in the row's history.
    pub provenance: Provenance,
    /// Whether the row has moved without a check that shows it unchanged.
    pub is_unverified: bool,
}

impl RowInfo {
    /// Whether a move could have changed the row.
    pub fn is_reshared(&self) -> bool {
        self.provenance != Provenance::Original
    }

    /// Whether `auditor` has a seat, and has acknowledged its share.
    pub fn has_holder(&self, auditor: AuditorId) -> bool {
        self.committee.find_seat(auditor).is_some_and(|seat| self.holders.contains(seat))
    }

    /// Returns the acknowledged seats whose shares are not lost, with their holders.
    pub fn get_live_seats(&self, losses: &Losses) -> impl Iterator<Item = (Seat, AuditorId)> {
        self.committee.seats().filter(move |&(seat, auditor)| {
            self.holders.contains(seat) && !losses.contains(auditor, self.generation)
        })
    }
}

/// A row. Every word is a degree-3 share at the auditor's seat.
#[derive(Clone)]
pub struct Row {
    /// The public part.
    pub info: RowInfo,
    /// Amount and counterparty, each screening key's bucket and fingerprint, and the authenticator.
    /// Totals have the authenticators of their committee instead, or none if release 0.1.0 stored them.
    pub record: Vec<Extension>,
    /// One entry per member, and the authenticator. It is empty once the flow is dropped.
    pub flow: Vec<Extension>,
}

impl Drop for Row {
    fn drop(&mut self) {
        SecretWords::erase(Extension::as_words_mut(&mut self.record));
        SecretWords::erase(Extension::as_words_mut(&mut self.flow));
    }
}

impl Row {
    /// Expands a share of the first generation.
    pub fn expand(info: RowInfo, share: &RetainedShare) -> Self {
        let words = share.expand_words();
        let [record, flow] = TaggedVector::ALL.map(|vector| words.get_vector(vector).to_vec());
        Self { info, record, flow }
    }
}

/// The rows of one settled batch.
pub struct SettledRows {
    /// By ascending position.
    pub rows: Vec<(RowInfo, RetainedShare)>,
    /// See [`StoredShares::is_recorded_as_lost`].
    is_recorded_as_lost: bool,
}

impl SettledRows {
    /// Returns what the ledger adds to the digest of `owner` for the row of `info`.
    pub fn compute_digest(&self, owner: AuditorId, info: &RowInfo) -> ShareDigest {
        let is_counted = !self.is_recorded_as_lost && info.has_holder(owner);
        ShareDigest::from_shares(is_counted.then_some(info.position), info.generation)
    }
}

/// Decodes the archive record of the batch at position `batch` into the first generation's rows.
pub fn read_settled_rows(batch: u64, record: &[u8]) -> io::Result<SettledRows> {
    let StoredShares {
        header,
        transactions,
        missing,
        failures,
        shares: mut bytes,
        is_recorded_as_lost,
    } = StoredShares::from_stored(record).map_err(io::Error::other)?;
    let rows = header.indices.iter().zip(transactions).map(|(index, (terms, committee))| {
        let share = RetainedShare::read(&mut bytes).map_err(io::Error::other)?;
        let is_missing =
            |auditor| missing.iter().any(|(id, at)| *id == auditor && at.contains(index));
        let holders = committee.seats().filter(|&(_, auditor)| !is_missing(auditor));
        let info = RowInfo {
            position: batch + index as u64,
            member: header.member,
            terms,
            policy_version: header.policy_version,
            outcome: failures.get(index).unwrap_or(Outcome::PASS),
            generation: header.height,
            committee,
            holders: holders.map(|(seat, _)| seat).collect(),
            provenance: Provenance::Original,
            is_unverified: false,
        };
        Ok((info, share))
    });
    Ok(SettledRows { rows: rows.collect::<io::Result<_>>()?, is_recorded_as_lost })
}
