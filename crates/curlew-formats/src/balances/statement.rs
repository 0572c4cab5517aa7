//! A camt.053 statement with all of its pages, before its business days are known.

use std::collections::{BTreeMap, HashSet};

use curlew_rules::Currency;

use super::BalanceRow;
use super::combination::order_rows;
use super::dates::{Period, WrittenDate};
use super::entries::EntrySums;
use crate::InputError;

/// The index of the page number in [`BalanceRow::sequence`].
const PAGE_NUMBER_INDEX: usize = 3;

#[derive(Clone)]
pub(super) struct Statement {
    /// One row for each page, with the date of its closing balance. Never empty.
    pub(super) pages: Vec<BalanceRow>,
    /// The opening and the closing balance.
    pub(super) balances: [i128; 2],
    pub(super) period: Option<Period>,
    pub(super) opening: Option<WrittenDate>,
    /// Whether the opening balance is the closing balance of the previous statement.
    pub(super) is_previous_closing: bool,
    pub(super) closing: WrittenDate,
    pub(super) entries: EntrySums,
}

/// The member in lower case, the account's identifier and the currency.
type Account = (String, Option<String>, Currency);

impl Statement {
    /// Whether the booked entries lead from the opening to the closing balance.
    pub(super) fn has_all_entries(&self) -> bool {
        self.entries.reconcile_balances(self.balances, self.pages[0].currency) == Some(true)
    }

    /// Whether the opening and the closing balance are at a page break.
    pub(super) fn get_page_breaks(&self) -> [bool; 2] {
        [self.pages[0].is_intermediate[0], self.pages[self.pages.len() - 1].is_intermediate[1]]
    }

    /// Whether `page` continues this statement or repeats its balances.
    fn has_page(&self, page: &Self) -> bool {
        let has_page_break = self.get_page_breaks()[1] && page.get_page_breaks()[0];
        (has_page_break && self.balances[1] == page.balances[0])
            || (self.period.is_some() && self.period == page.period)
            || (self.period, self.closing, self.balances)
                == (page.period, page.closing, page.balances)
    }

    fn add_page(&mut self, page: Self, has_new_number: bool) {
        let is_continuation = self.balances[1] == page.balances[0];
        if is_continuation || has_new_number {
            self.entries.add_sums(&page.entries);
        }
        if is_continuation {
            (self.balances[1], self.closing) = (page.balances[1], page.closing);
            self.period =
                self.period.map(|own| Period { end: page.period.unwrap_or(own).end, ..own });
        }
        self.pages.extend(page.pages);
    }
}

/// Returns the statements of each account in the order of their dates. Each of `pages` has one row, whose
/// `index` is its index there.
pub(super) fn join_pages(pages: &[Statement]) -> Result<Vec<Vec<Statement>>, InputError> {
    let mut rows_by_account = BTreeMap::<Account, BTreeMap<_, Vec<_>>>::new();
    for page in pages {
        let row = &page.pages[0];
        let account = (row.member.to_ascii_lowercase(), row.account.clone(), row.currency);
        let key = (page.period.map_or(row.date, |period| period.end.date), page.period);
        rows_by_account.entry(account).or_default().entry(key).or_default().push(row);
    }
    let accounts = rows_by_account.into_values().map(|rows_by_period| {
        let (mut statements, mut page_numbers) = (Vec::<Statement>::new(), HashSet::new());
        for rows in rows_by_period.into_values() {
            for row in order_rows(&rows)? {
                let (page, number) = (pages[row.index].clone(), row.sequence[PAGE_NUMBER_INDEX]);
                match statements.last_mut().filter(|statement| statement.has_page(&page)) {
                    Some(statement) => statement.add_page(page, page_numbers.insert(number)),
                    None => {
                        page_numbers = HashSet::from([number]);
                        statements.push(page);
                    }
                }
            }
        }
        Ok(statements)
    });
    accounts.collect()
}
