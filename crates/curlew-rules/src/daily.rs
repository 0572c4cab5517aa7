//! The plaintext evaluation of the daily rules, over exact integers.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    BalanceStatement, Currency, MemberId, Payment, Policy, SettlementDate, TransactionKind,
    combine_balance,
};

/// The subject of the daily rules on one day.
pub type Account = (MemberId, Currency);

/// The final verdicts of one account on one day; `true` is a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DailyOutcome {
    /// Whether the total sent to every counterparty is at most the daily limit.
    pub exposure: bool,
    /// Whether there is a statement, and it agrees with the day's payments and with the previous
    /// closing balance.
    pub conservation: bool,
    /// The result of `conservation` without that comparison, if it spans a missing statement. A committee that
    /// lacks the balance or the flows since gives this one, marked as unverified.
    pub uncompared_conservation: Option<bool>,
}

impl DailyOutcome {
    /// Returns the expected `daily_conservation` of a committee that has given `verdict`, with the mark if `is_unverified`.
    pub fn select_conservation(self, verdict: Option<bool>, is_unverified: bool) -> bool {
        let is_uncompared = is_unverified && verdict == Some(true);
        self.uncompared_conservation.filter(|_| is_uncompared).unwrap_or(self.conservation)
    }
}

#[derive(Clone, Default)]
struct Day {
    /// By currency, sender and receiver.
    totals: BTreeMap<(Currency, MemberId, MemberId), u128>,
    /// The amounts of the parts, by revision.
    statements: BTreeMap<Account, BTreeMap<u16, [Option<u64>; 4]>>,
    /// The members that were removed while the day had transactions.
    leavers: BTreeSet<MemberId>,
}

/// The totals and statements of the open days, in plaintext. A checkpoint committee reaches the
/// same verdicts on shares; only tests and tools have the input of this type.
#[derive(Clone, Default)]
pub struct DailyEvaluator {
    days: BTreeMap<SettlementDate, Day>,
    closing_balances: BTreeMap<Account, i128>,
    /// The accounts whose latest verdicts had no statement.
    gap_accounts: BTreeSet<Account>,
}

impl DailyEvaluator {
    /// Adds an accepted, well-formed transaction: a payment or a part of a statement.
    pub fn add_transaction(&mut self, transaction: &Payment) {
        let &Payment { member, counterparty, amount, currency, .. } = transaction;
        let day = self.days.entry(transaction.settlement_date).or_default();
        match transaction.kind {
            TransactionKind::Payment => {
                *day.totals.entry((currency, member, counterparty)).or_default() +=
                    u128::from(amount);
            }
            TransactionKind::Statement { revision, part } => {
                let revisions = day.statements.entry((member, currency)).or_default();
                revisions.entry(revision).or_default()[part as usize].get_or_insert(amount);
            }
        }
    }

    /// Adds all transactions of `statement` as its next revision.
    pub fn add_statement(&mut self, statement: &BalanceStatement) {
        let day = self.days.entry(statement.settlement_date).or_default();
        let revisions = day.statements.get(&(statement.member, statement.currency));
        let latest = revisions.and_then(BTreeMap::last_key_value);
        for transaction in statement.to_transactions(latest.map_or(0, |(latest, _)| latest + 1)) {
            self.add_transaction(&transaction);
        }
    }

    /// Records that `date` had transactions when `member` was removed without a last date, so that it keeps
    /// its verdicts.
    pub fn add_leaver(&mut self, date: SettlementDate, member: MemberId) {
        self.days.entry(date).or_default().leavers.insert(member);
    }

    /// Evaluates `daily_exposure` on the payments added so far.
    pub fn evaluate_exposure(
        &self,
        policy: &Policy,
        date: SettlementDate,
        account: Account,
    ) -> bool {
        self.days.get(&date).is_none_or(|day| day.evaluate_exposure(policy, account))
    }

    /// Returns the final verdicts of `date` and removes the day. Days close in ascending order.
    ///
    /// Every member that could be a party to the day's payments has verdicts in each of their
    /// currencies. In another currency, only a member with a statement has.
    /// The opening balance is compared with the closing balance of
    /// the account's last statement, plus the net inflow of the days since.
    pub fn close_day(
        &mut self,
        policy: &Policy,
        date: SettlementDate,
    ) -> BTreeMap<Account, DailyOutcome> {
        let day = self.days.remove(&date).unwrap_or_default();
        let mut evaluate_account = |account| {
            let previous_closing = self.closing_balances.remove(&account);
            let balances = day.get_balances(account);
            let inflow = day.compute_net_inflow(account);
            let closing =
                balances.map(|[_, closing]| closing).or(previous_closing.map(|it| it + inflow));
            self.closing_balances.extend(closing.map(|closing| (account, closing)));
            let follows_gap = self.gap_accounts.remove(&account);
            self.gap_accounts.extend(balances.is_none().then_some(account));
            let is_balanced =
                balances.is_some_and(|[opening, closing]| closing - opening == inflow);
            let is_continuous =
                balances.zip(previous_closing).is_none_or(|([opening, _], it)| it == opening);
            DailyOutcome {
                exposure: day.evaluate_exposure(policy, account),
                conservation: is_balanced && is_continuous,
                uncompared_conservation: follows_gap.then_some(is_balanced),
            }
        };
        let accounts = day.list_accounts(policy, date);
        accounts.into_iter().map(|account| (account, evaluate_account(account))).collect()
    }

    /// Returns what `account` has received on `date` minus what it has sent.
    pub fn compute_net_inflow(&self, date: SettlementDate, account: Account) -> i128 {
        self.days.get(&date).map_or(0, |day| day.compute_net_inflow(account))
    }
}

impl Day {
    fn list_accounts(&self, policy: &Policy, date: SettlementDate) -> BTreeSet<Account> {
        let currencies: BTreeSet<_> = self.totals.keys().map(|&(currency, ..)| currency).collect();
        let members =
            (0..=u8::MAX).map(MemberId).zip(policy.eligibilities()).filter_map(|(member, it)| {
                let has_left = it.has_left_before(date) && !self.leavers.contains(&member);
                (date >= it.first_date && !has_left).then_some(member)
            });
        (members.flat_map(|member| currencies.iter().map(move |&currency| (member, currency))))
            .chain(self.statements.keys().copied().filter(|&key| self.get_balances(key).is_some()))
            .collect()
    }

    fn get_total(&self, currency: Currency, sender: MemberId, receiver: MemberId) -> u128 {
        self.totals.get(&(currency, sender, receiver)).copied().unwrap_or(0)
    }

    fn evaluate_exposure(&self, policy: &Policy, (member, currency): Account) -> bool {
        let limits = policy.get_daily_limits(member, currency);
        limits.iter().zip(0..=u8::MAX).all(|(&limit, receiver)| {
            self.get_total(currency, member, MemberId(receiver)) <= limit.into()
        })
    }

    fn compute_net_inflow(&self, (member, currency): Account) -> i128 {
        let get_total = |sender, receiver| self.get_total(currency, sender, receiver).cast_signed();
        let others = (0..=u8::MAX).map(MemberId);
        others.map(|other| get_total(other, member) - get_total(member, other)).sum()
    }

    /// Returns the opening and closing balance of the highest complete revision.
    fn get_balances(&self, account: Account) -> Option<[i128; 2]> {
        self.statements.get(&account)?.values().rev().find_map(|parts| {
            Some([combine_balance(parts[0]?, parts[1]?), combine_balance(parts[2]?, parts[3]?)])
        })
    }
}
