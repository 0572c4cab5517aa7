//! The dates whose totals the auditors hold for the members, which `docs/guides/totals.md` specifies.
//!
//! For each such date, every member has a *member vector*: what it sent and received, followed by an
//! authenticator that a committee computed. Later checkpoints copy the vectors like any other total.

use bytes::Bytes;
use curlew_rules::{Currency, MemberId, SettlementDate};
use serde::{Deserialize, Serialize};

use crate::Committee;
use crate::maintenance::day::Group;

/// The currency in the terms of a member vector's row. It is ISO 4217's code for no currency, which
/// the ledger admits in no transaction.
pub const MEMBER_VECTOR_CURRENCY: Currency = Currency(*b"XXX");

/// A member that has sent payments in a currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sender {
    /// The currency.
    pub currency: Currency,
    /// The member.
    pub member: MemberId,
    /// Whether its totals did not match their authenticator. They count for its receivers all the same.
    pub is_unauthenticated: bool,
    /// Whether one of its payments is written off. Its entries are then zero for every receiver.
    pub is_written_off: bool,
}

/// The public description of the member vectors of one date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FixedTotals {
    /// The settlement date.
    pub date: SettlementDate,
    /// The first row of the checkpoint that tagged the vectors. Rows of the date below it are from an
    /// abandoned attempt to fix it.
    pub first_position: u64,
    /// The number of member vectors.
    pub member_count: usize,
    /// By currency, then member.
    pub senders: Vec<Sender>,
}

impl FixedTotals {
    /// The owners of the vectors, in ascending order.
    pub fn list_members(&self) -> impl Iterator<Item = MemberId> + use<> {
        (0..=u8::MAX).map(MemberId).take(self.member_count)
    }

    /// Returns the sender and the receiver of each entry of the vector of `member`.
    pub fn list_entries(&self, member: MemberId) -> impl Iterator<Item = (Sender, MemberId)> {
        let last_index = (self.member_count - 1) as u8;
        self.senders.iter().flat_map(move |&sender| {
            let indices =
                if sender.member == member { 0..=last_index } else { member.0..=member.0 };
            indices.map(move |index| (sender, MemberId(index)))
        })
    }

    /// Returns the number of elements in the vector of `member`, with its authenticator.
    pub fn count_elements(&self, member: MemberId) -> usize {
        self.list_entries(member).count() + 1
    }

    /// Returns the group of the payments of `sender`.
    pub fn get_group(&self, sender: Sender) -> Group {
        Group { date: self.date, currency: sender.currency, member: sender.member }
    }

    /// Whether the totals of `group` did not match their authenticator at the cut-off.
    pub fn is_unauthenticated(&self, group: Group) -> bool {
        self.senders
            .iter()
            .any(|&sender| sender.is_unauthenticated && self.get_group(sender) == group)
    }

    /// Returns the number of entries that the date adds to the ledger's list of held totals.
    pub fn count_entries(&self) -> usize {
        self.senders.len() * (2 * self.member_count - 1)
    }
}

/// One holder's share of a member vector.
#[derive(Clone, Serialize, Deserialize)]
pub struct TotalsShare {
    /// The position of the row.
    pub position: u64,
    /// The generation of the row.
    pub generation: u64,
    /// The holders of that generation.
    pub committee: Committee,
    /// The packed shares of the entries and of the authenticator.
    pub words: Bytes,
}

impl TotalsShare {
    /// An auditor can hold a vector in the latest totals and in those that they were computed from.
    pub const MAX_COPY_COUNT: usize = 2;
    /// An auditor ignores a member's request for this long after its previous one.
    pub const MIN_REPLY_INTERVAL_MS: u64 = 200;
}
