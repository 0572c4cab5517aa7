//! The settlement dates on which each member can be a party to a payment.

use std::collections::BTreeSet;

use super::{LimitRow, Policy, PolicyError};
use crate::{MemberId, Payment, PaymentError, PaymentFault, SettlementDate, TransactionKind};

/// The payments that one member can send and receive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Eligibility {
    /// The earliest settlement date of such a payment.
    pub first_date: SettlementDate,
    /// Whether the member has been removed, so that it sends no further payment.
    pub is_removed: bool,
    /// The latest settlement date on which a removed member receives payments. A removal before protocol
    /// version 4 has none.
    pub last_date: Option<SettlementDate>,
}

impl Eligibility {
    /// The eligibility of a member of the genesis until its removal.
    pub const UNRESTRICTED: Self =
        Self { first_date: SettlementDate(0), is_removed: false, last_date: None };

    /// Whether the member can send a new payment that settles on `date`.
    pub fn can_send(self, date: SettlementDate) -> bool {
        date >= self.first_date && !self.is_removed
    }

    /// Whether the member can receive a new payment that settles on `date`.
    pub fn can_receive(self, date: SettlementDate) -> bool {
        date >= self.first_date && !self.has_left_before(date)
    }

    /// Whether the member has been removed, and receives no payment on `date` or later.
    pub fn has_left_before(self, date: SettlementDate) -> bool {
        self.is_removed && Some(date) > self.last_date
    }
}

impl Policy {
    /// The eligibility of each member, by index.
    pub fn eligibilities(&self) -> &[Eligibility] {
        &self.eligibilities
    }

    /// Returns this policy for one member for each of `eligibilities`. The limit rows stay, so a new
    /// member has the limits of the rows with `*`, and a removed one keeps its own.
    pub fn replace_members(&self, eligibilities: &[Eligibility]) -> Result<Self, PolicyError> {
        let (rows, keys) = (self.limit_rows.clone(), self.iter_active_keys().collect());
        let mut policy =
            Self::from_sorted(eligibilities.len(), rows, keys, self.minimum_size_class)?;
        policy.exemptions.clone_from(&self.exemptions);
        policy.eligibilities = eligibilities.to_vec();
        policy.digest = Self::compute_digest(&policy.encode());
        Ok(policy)
    }

    /// Returns the limit rows that name a removed member and that `new_rows` do not replace. Its open
    /// dates and the re-audits of its payments still read them. A new row for the member and `*` also replaces
    /// the rows that would precede it.
    pub fn list_leavers_rows(&self, new_rows: &[LimitRow]) -> Vec<LimitRow> {
        let scopes: BTreeSet<_> = new_rows.iter().map(LimitRow::scope).collect();
        let mut rows = self.list_leavers_rows_of_other_scopes(new_rows);
        rows.retain(|&LimitRow { member, counterparty, currency, .. }| {
            let is_replaced = |leaver: Option<MemberId>, scope| {
                leaver.is_some_and(|it| self.is_removed(it)) && scopes.contains(&scope)
            };
            !is_replaced(member, (currency, member, None))
                && !is_replaced(counterparty, (currency, None, counterparty))
        });
        rows
    }

    /// Like [`Self::list_leavers_rows`] before protocol version 5, where only an equal scope replaces a row.
    pub fn list_leavers_rows_of_other_scopes(&self, new_rows: &[LimitRow]) -> Vec<LimitRow> {
        let scopes: BTreeSet<_> = new_rows.iter().map(LimitRow::scope).collect();
        let currencies: BTreeSet<_> = new_rows.iter().map(|row| row.currency).collect();
        // A row in a currency that the new limits drop would keep that currency open to payments.
        let is_kept = |row: &LimitRow| {
            [row.member, row.counterparty].into_iter().flatten().any(|it| self.is_removed(it))
                && currencies.contains(&row.currency)
                && !scopes.contains(&row.scope())
        };
        self.limit_rows.iter().copied().filter(is_kept).collect()
    }

    fn is_removed(&self, member: MemberId) -> bool {
        self.eligibilities[usize::from(member.0)].is_removed
    }

    /// Checks that both members of `payment` are eligible on its settlement date. A part of a
    /// statement moves no money, so only the ledger restricts its date.
    pub fn check_eligibility(&self, payment: &Payment) -> Result<(), PaymentError> {
        let date = payment.settlement_date;
        let get_eligibility = |member: MemberId| self.eligibilities.get(usize::from(member.0));
        for (field, is_eligible) in [
            ("member", get_eligibility(payment.member).is_some_and(|it| it.can_send(date))),
            (
                "counterparty",
                get_eligibility(payment.counterparty).is_some_and(|it| it.can_receive(date)),
            ),
        ] {
            if payment.kind == TransactionKind::Payment && !is_eligible {
                return Err(PaymentError::new(field, PaymentFault::IneligibleMember));
            }
        }
        Ok(())
    }
}
