//! A page of the listing as a gateway reads it from its index, before members get their names.

use curlew_rules::{Currency, Finality, MemberId, Outcome, SanctionsMatch, SettlementDate};
use jiff::Timestamp;

use crate::verdict::VerdictQuery;
use crate::{LatestReaudits, Transaction, Verdict, Verdicts};

/// An accepted transaction of any member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedTransaction {
    /// The ledger position.
    pub position: u64,
    /// The sending member.
    pub member: MemberId,
    /// The policy version that the transaction is audited against.
    pub policy_version: u64,
    /// The verdicts, or `None` if they are pending or written off.
    pub outcome: Option<Outcome>,
    /// Whether the transaction was written off before it had verdicts.
    pub is_written_off: bool,
    /// Whether the pending verdicts are shown as [`Verdicts::UNKNOWN`].
    pub is_verdict_unknown: bool,
    /// Whether the payment counts toward the daily totals.
    pub finality: Finality,
    /// The latest re-audit verdicts.
    pub reaudits: LatestReaudits,
    /// The settlement date and the currency, if they are known.
    pub terms: Option<(SettlementDate, Currency)>,
    /// When the ledger ordered the transaction, if that is known.
    pub time: Option<Timestamp>,
}

impl ListedTransaction {
    /// Creates a transaction of which nothing else is known.
    pub fn new(
        position: u64,
        member: MemberId,
        policy_version: u64,
        outcome: Option<Outcome>,
    ) -> Self {
        let (is_written_off, is_verdict_unknown, reaudits, terms, time) = Default::default();
        Self {
            position,
            member,
            policy_version,
            outcome,
            is_written_off,
            is_verdict_unknown,
            finality: Finality::Final,
            reaudits,
            terms,
            time,
        }
    }

    /// Whether the verdicts are still to come.
    pub fn is_pending(&self) -> bool {
        self.outcome.is_none() && !self.is_written_off
    }

    /// Returns the transaction as the API shows it, with the name of its `member`.
    pub fn to_transaction(self, member: String) -> Transaction {
        let Self { position, policy_version, outcome, reaudits, time, .. } = self;
        let (settlement_date, currency) = self.terms.unzip();
        let verdicts = match (self.is_written_off, self.is_verdict_unknown) {
            (true, _) => Verdicts::WRITTEN_OFF,
            (false, true) => Verdicts::UNKNOWN,
            (false, false) => outcome.into(),
        };
        Transaction {
            position,
            member,
            policy_version,
            verdicts,
            sanctions_match: SanctionsMatch::select_mark(verdicts.to_outcome(), || None),
            finality: self.finality,
            reaudits,
            settlement_date,
            currency,
            time,
        }
    }
}

/// Selects transactions of a listing. The default value selects all.
#[derive(Clone, Copy, Debug, Default)]
pub struct ListingFilter {
    /// The sender.
    pub member: Option<MemberId>,
    /// The settlement date. An unknown date matches, so that no violation is hidden.
    pub date: Option<SettlementDate>,
    /// Whether to omit those that pass every rule, in the first audit and in the latest re-audits.
    pub omits_passes: bool,
    /// The highest position.
    pub last_position: Option<u64>,
}

impl ListingFilter {
    /// Whether `listed` is selected.
    pub fn matches(&self, listed: &ListedTransaction) -> bool {
        self.member.is_none_or(|member| member == listed.member)
            && self.last_position.is_none_or(|last| listed.position <= last)
            && self.matches_result(listed.terms.map(|it| it.0), listed.outcome, listed.reaudits)
    }

    /// Like [`Self::matches`], without the sender and the position.
    pub fn matches_result(
        &self,
        date: Option<SettlementDate>,
        outcome: Option<Outcome>,
        reaudits: LatestReaudits,
    ) -> bool {
        let mut latest = [reaudits.counterparty_limit, reaudits.sanctions].into_iter().flatten();
        let is_pass =
            outcome == Some(Outcome::PASS) && latest.all(|it| it.verdict == Verdict::Pass);
        !(self.omits_passes && is_pass)
            && self.date.zip(date).is_none_or(|(expected, actual)| expected == actual)
    }
}

/// Consecutive accepted transactions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// Every selected transaction in `from..next`, by ascending position.
    pub transactions: Vec<ListedTransaction>,
    /// The first position that the page does not cover. It equals `from` exactly when the
    /// acceptance of `from` is undecided.
    pub next: u64,
    /// The number of verdicts of all re-audits, at any position. The page reflects at least these.
    pub reaudit_verdict_count: u64,
}

impl Page {
    /// Marks a page that was read at `from` without a proof of recency. Returns `None` if it states an
    /// absence: the end of the listing, or that no re-audit has failed a payment that `filter` omits.
    pub fn into_incomplete(mut self, from: u64, filter: ListingFilter) -> Option<Self> {
        self.transactions.iter_mut().for_each(|listed| listed.reaudits.incomplete = true);
        let is_beyond_filter = filter.last_position.is_some_and(|last| from > last);
        (is_beyond_filter || self.next > from && !filter.omits_passes).then_some(self)
    }
}

impl VerdictQuery {
    /// Returns the filter, given the id of [`Self::member`].
    pub fn to_filter(&self, member: Option<MemberId>) -> ListingFilter {
        ListingFilter { member, date: self.date, omits_passes: self.failed, last_position: self.to }
    }
}
