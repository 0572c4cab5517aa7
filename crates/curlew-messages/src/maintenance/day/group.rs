//! The key of a member's totals for one currency and date.

use curlew_rules::{Currency, MemberId, PublicTerms, SettlementDate, StatementPart};
use serde::{Deserialize, Serialize};

/// The subject of a daily verdict. Groups sort by date, then currency, then member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// The settlement date.
    pub date: SettlementDate,
    /// The currency.
    pub currency: Currency,
    /// The sending member.
    pub member: MemberId,
}

impl Group {
    /// Returns the group of a transaction.
    pub fn new(member: MemberId, terms: PublicTerms) -> Self {
        Self { date: terms.settlement_date, currency: terms.currency, member }
    }

    /// Returns the groups of all members in `currencies` on `date`.
    pub fn list_all(
        date: SettlementDate,
        currencies: &[Currency],
        member_count: usize,
    ) -> impl Iterator<Item = Self> {
        currencies.iter().flat_map(move |&currency| {
            let members = (0..=u8::MAX).map(MemberId).take(member_count);
            members.map(move |member| Self { date, currency, member })
        })
    }
}

/// The position of each part of a statement, in the order of [`StatementPart::ALL`].
pub type PartPositions = [Option<u64>; StatementPart::ALL.len()];
