//! Statements that generated banks write are read for their true business days, or refused.

mod common;

use curlew_formats::{BalanceFile, BalanceOptions, InputError, read_balances};
use jiff::ToSpan;
use jiff::civil::{Date, DateTime, Weekday, date};
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::Config;

/// How a bank dates its balances.
#[derive(Clone, Copy, Debug, PartialEq)]
enum BalanceDates {
    OwnDay,
    PreviousOpening,
    PreviousClosing,
    /// The closing balance has the date after its day.
    NextDate,
    Instants,
    /// The dates of the period's ends, without their times.
    PeriodDates,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum EntryDates {
    BusinessDay,
    Instant,
    InstantAndValueDate,
    NoEntries,
}

#[derive(Clone, Copy, Debug)]
struct Bank {
    offset_hours: i64,
    writes_utc: bool,
    /// The local hours at which a statement's day starts and ends, from midnight of its date.
    hours: [i64; 2],
    /// Whether a period ends one second early.
    has_inclusive_end: bool,
    has_period: bool,
    balance_dates: BalanceDates,
    entry_dates: EntryDates,
}

/// A weekday, and the amount of each entry with the percentage of the day that has passed.
type Day = (Date, Vec<(i64, i64)>);

impl Bank {
    fn get_time(&self, day: Date, percentage: i64) -> DateTime {
        let [start, end] = self.hours.map(|hour| hour * 3600);
        let shift = if self.writes_utc { self.offset_hours * 3600 } else { 0 };
        DateTime::from(day) + (start + (end - start) * percentage / 100 - shift).seconds()
    }

    fn format_time(&self, time: DateTime) -> String {
        match self.writes_utc {
            true => format!("{time}Z"),
            false => format!("{time}{:+03}:00", self.offset_hours),
        }
    }

    /// Returns the `Stmt` elements of one statement of `days`, with `page_size` entries in each.
    fn format_statement(&self, days: &[Day], balance: &mut i64, page_size: usize) -> String {
        let (first, last) = (days[0].0, days[days.len() - 1].0);
        let start = self.get_time(first, 0);
        let end = self.get_time(last, 100) - i64::from(self.has_inclusive_end).seconds();
        let format_date = |date: Date| format!("<Dt>{date}</Dt>");
        let format_instant = |time| format!("<DtTm>{}</DtTm>", self.format_time(time));
        let previous = first - if first.weekday() == Weekday::Monday { 3 } else { 1 }.days();
        let (code, [opening, closing]) = match self.balance_dates {
            BalanceDates::OwnDay => ("OPBD", [first, last].map(format_date)),
            BalanceDates::PreviousOpening => ("OPBD", [previous, last].map(format_date)),
            BalanceDates::PreviousClosing => ("PRCD", [previous, last].map(format_date)),
            BalanceDates::NextDate => ("OPBD", [first, last + 1.day()].map(format_date)),
            BalanceDates::Instants => ("OPBD", [start, end].map(format_instant)),
            BalanceDates::PeriodDates => ("OPBD", [start.date(), end.date()].map(format_date)),
        };
        let [start, end] = [start, end].map(|time| self.format_time(time));
        let period = format!("<FrToDt><FrDtTm>{start}</FrDtTm><ToDtTm>{end}</ToDtTm></FrToDt>");
        let entries = days.iter().flat_map(|(day, entries)| entries.iter().map(|&it| (*day, it)));
        let entries = Vec::from_iter(entries.map(|(day, (amount, percentage))| {
            let instant = format_instant(self.get_time(day, percentage));
            let dates = match self.entry_dates {
                EntryDates::NoEntries => return (amount, String::new()),
                EntryDates::BusinessDay => format!("<BookgDt><Dt>{day}</Dt></BookgDt>"),
                EntryDates::Instant => format!("<BookgDt>{instant}</BookgDt>"),
                EntryDates::InstantAndValueDate => {
                    format!("<BookgDt>{instant}</BookgDt><ValDt><Dt>{day}</Dt></ValDt>")
                }
            };
            (amount, format!("<Ntry>{}<Sts>BOOK</Sts>{dates}</Ntry>", format_amount(amount)))
        }));
        let page_count = entries.len().div_ceil(page_size).max(1);
        let pages = (0..page_count).map(|index| {
            let entries = entries.iter().skip(index * page_size).take(page_size);
            let opening = format_balance(code, index > 0, *balance, &opening);
            *balance += entries.clone().map(|(amount, _)| amount).sum::<i64>();
            let closing = format_balance("CLBD", index + 1 < page_count, *balance, &closing);
            let entries = String::from_iter(entries.map(|(_, text)| text.as_str()));
            let period = if self.has_period { &period } else { "" };
            format!("<Stmt>{period}{opening}{closing}{entries}</Stmt>")
        });
        pages.collect()
    }
}

fn format_amount(amount: i64) -> String {
    format!("<Amt Ccy='JPY'>{amount}</Amt><CdtDbtInd>CRDT</CdtDbtInd>")
}

fn format_balance(code: &str, is_page_break: bool, amount: i64, date: &str) -> String {
    let subtype = if is_page_break { "<SubTp><Cd>INTM</Cd></SubTp>" } else { "" };
    let amount = format_amount(amount);
    format!(
        "<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry>{subtype}</Tp>{amount}<Dt>{date}</Dt></Bal>"
    )
}

fn generate_bank() -> impl Strategy<Value = Bank> {
    use {BalanceDates::*, EntryDates::*};
    let hours = select(vec![[0, 24], [-6, 18], [-9, 15], [-4, 20], [6, 30], [8, 18], [-5, 0]]);
    let balance_dates =
        select(vec![OwnDay, PreviousOpening, PreviousClosing, NextDate, Instants, PeriodDates]);
    let entry_dates = select(vec![BusinessDay, Instant, InstantAndValueDate, NoEntries]);
    let fields = (-10..=13i64, any::<[bool; 3]>(), hours, balance_dates, entry_dates);
    fields.prop_map(
        |(
            offset_hours,
            [writes_utc, has_inclusive_end, has_period],
            hours,
            balance_dates,
            entry_dates,
        )| {
            // A false date without a time is a false statement if nothing in the file contradicts it.
            let has_period = has_period || matches!(balance_dates, NextDate | PeriodDates);
            let balance_dates = match (balance_dates, hours[1] - hours[0] < 24) {
                (PeriodDates, true) => Instants,
                _ => balance_dates,
            };
            Bank {
                offset_hours,
                writes_utc,
                hours,
                has_inclusive_end,
                has_period,
                balance_dates,
                entry_dates,
            }
        },
    )
}

fn generate_days(max_count: usize) -> impl Strategy<Value = Vec<Day>> {
    let entries = prop::collection::btree_map(0..100i64, 1..50i64, 0..4);
    (0..5usize, prop::collection::vec(entries, 1..=max_count)).prop_map(
        |(skipped_count, entries)| {
            let dates = date(2027, 3, 1).series(1.day());
            let weekdays = dates.filter(|date| date.weekday().to_monday_zero_offset() < 5);
            let entries = entries
                .into_iter()
                .map(|it| it.into_iter().map(|(at, amount)| (amount, at)).collect());
            weekdays.skip(skipped_count).zip(entries).collect()
        },
    )
}

/// Returns the true rows of `days`.
fn list_rows(days: &[Day]) -> Vec<String> {
    let mut balance = 500;
    let rows = days.iter().map(|(day, entries)| {
        let opening = balance;
        balance += entries.iter().map(|(amount, _)| amount).sum::<i64>();
        format!("{day} {opening} {balance}")
    });
    rows.collect()
}

fn read_file(statements: &str, days: Option<[Date; 2]>) -> Result<BalanceFile, InputError> {
    let days = days.map(|[first, last]| format!("{first}..{last}").parse().unwrap());
    let options = BalanceOptions { member: Some("m01".into()), member_codes: None, days };
    let text = format!("<BkToCstmrStmt>{statements}</BkToCstmrStmt>");
    read_balances(text.as_bytes(), &options)
}

fn read_rows(statements: &str, days: Option<[Date; 2]>) -> Result<Vec<String>, InputError> {
    let records = read_file(statements, days)?.statements.into_iter();
    let format_row = |(_, it): (u64, curlew_rules::StatementRecord)| {
        format!("{} {} {}", it.settlement_date, it.opening_balance, it.closing_balance)
    };
    Ok(records.map(format_row).collect())
}

proptest! {
    #![proptest_config(Config { cases: 5000, ..common::build_config() })]

    #[test]
    fn daily_statements_have_their_days_or_need_and_accept_them(
        bank in generate_bank(), days in generate_days(3), page_size in 1..5usize,
    ) {
        let mut balance = 500;
        let text = String::from_iter(days.chunks(1).map(|it| bank.format_statement(it, &mut balance, page_size)));
        let (expected, range) = (list_rows(&days), [days[0].0, days[days.len() - 1].0]);
        match read_rows(&text, None) {
            Ok(rows) => prop_assert_eq!(&rows, &expected, "{}", text),
            Err(error) => {
                prop_assert!(error.to_string().contains("with --date"), "{error} {text}");
                let is_ordinary = bank.hours[0] >= 0 && bank.hours[1] <= 24 && !bank.writes_utc
                    && matches!(bank.balance_dates, BalanceDates::OwnDay | BalanceDates::PreviousClosing);
                prop_assert!(!is_ordinary, "{error} {text}");
            }
        }
        prop_assert_eq!(read_rows(&text, Some(range)), Ok(expected), "{}", text);
        for shift in [-7, 7] {
            prop_assert!(read_rows(&text, Some(range.map(|it| it + shift.days()))).is_err(), "{text}");
        }
    }

    #[test]
    fn statement_of_several_days_gives_no_wrong_row(
        bank in generate_bank(), days in generate_days(4), page_size in 1..9usize,
    ) {
        // No statement consists of several nights without their days.
        let bank = Bank { hours: if bank.hours[1] == 0 { [-5, 19] } else { bank.hours }, ..bank };
        let text = bank.format_statement(&days, &mut 500, page_size);
        let (expected, range) = (list_rows(&days), [days[0].0, days[days.len() - 1].0]);
        // `statement submit` refuses an ambiguous statement that has payments of its earlier day.
        if let Ok(rows) = read_rows(&text, None)
            && (days.len() == 1 || read_file(&text, None).unwrap().ambiguous_statements.is_empty())
        {
            // The idle days before a statement without a period are filed only if they are owed.
            prop_assert!(expected.ends_with(&rows), "{rows:?} {expected:?} {text}");
        }
        match read_rows(&text, Some(range)) {
            Ok(rows) => prop_assert!(expected.ends_with(&rows), "{rows:?} {expected:?} {text}"),
            Err(error) => prop_assert!(bank.entry_dates != EntryDates::BusinessDay, "{error} {text}"),
        }
    }
}
