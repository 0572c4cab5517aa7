//! camt.053 statements whose period is, or seems to be, longer than a day.

mod common;

use common::assert_error;
use curlew_formats::{BalanceFile, BalanceOptions, InputError, read_balances};

/// Days are those of March 2027, which starts on a Monday.
fn format_balance(code: &str, day: u8, amount: u32) -> String {
    format!(
        "<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp><Amt Ccy='JPY'>{amount}</Amt>\
         <CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>2027-03-{day:02}</Dt></Dt></Bal>"
    )
}

fn format_entry(day: u8, amount: u32) -> String {
    format!(
        "<Ntry><Amt Ccy='JPY'>{amount}</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts>BOOK</Sts>\
         <BookgDt><Dt>2027-03-{day:02}</Dt></BookgDt></Ntry>"
    )
}

fn format_period(start: &str, end: &str) -> String {
    format!(
        "<FrToDt><FrDtTm>2027-03-{start}:00Z</FrDtTm><ToDtTm>2027-03-{end}:00+01:00</ToDtTm></FrToDt>"
    )
}

/// Returns balances from 500 on `opening_day` to 530 on day 8, with `period` and `entries`.
fn format_statement(period: &str, code: &str, opening_day: u8, entries: &[(u8, u32)]) -> String {
    let entries = String::from_iter(entries.iter().map(|&(day, amount)| format_entry(day, amount)));
    [period, &format_balance(code, opening_day, 500), &format_balance("CLBD", 8, 530), &entries]
        .concat()
}

fn read_statements(statements: &[String]) -> Result<BalanceFile, InputError> {
    let account = "<Acct><Id><Othr><Id>m01</Id></Othr></Id></Acct>";
    let body = String::from_iter(statements.iter().map(|it| format!("<Stmt>{account}{it}</Stmt>")));
    let text = format!("<Document><BkToCstmrStmt>{body}</BkToCstmrStmt></Document>");
    read_balances(text.as_bytes(), &BalanceOptions::default())
}

fn format_days(file: &BalanceFile) -> Vec<String> {
    let records = file.statements.iter().map(|(_, record)| record);
    records
        .map(|it| {
            format!("{} {} {}", &it.settlement_date[8..], it.opening_balance, it.closing_balance)
        })
        .collect()
}

#[test]
fn statement_of_several_days_gives_the_balances_of_each() {
    let period = format_period("04T00:00", "08T23:59");
    for (period, code, opening_day) in
        [(&*period, "OPBD", 4), (&period, "OPBD", 8), ("", "OPBD", 4), ("", "PRCD", 3)]
    {
        let statement = format_statement(period, code, opening_day, &[(5, 7), (4, 20), (5, 3)]);
        let file = read_statements(&[statement]).unwrap();
        assert_eq!(format_days(&file), ["04 500 520", "05 520 530", "08 530 530"]);
        assert!(file.warnings[0].contains("covers several days"), "{:?}", file.warnings);
    }
}

#[test]
fn pages_of_several_days_are_combined_wherever_they_break() {
    let period = format_period("04T00:00", "08T23:59");
    let format_break =
        |code| format_balance(code, 8, 520).replace("</Tp>", "<SubTp><Cd>INTM</Cd></SubTp></Tp>");
    for (day, expected) in [(4, ["04 500 530", "08 530 530"]), (8, ["04 500 520", "08 520 530"])] {
        let pages = [
            [format_balance("OPBD", 4, 500), format_break("CLBD"), format_entry(4, 20)],
            [format_break("OPBD"), format_balance("CLBD", 8, 530), format_entry(day, 10)],
        ];
        let pages = pages.map(|parts| period.clone() + &parts.concat());
        assert_eq!(format_days(&read_statements(&pages).unwrap()), expected);
        assert_error(read_statements(&pages[..1]), "lacks the first or the last");
    }
}

#[test]
fn statement_of_several_days_is_refused_unless_its_entries_give_each_balance() {
    for statement in [
        format_statement(&format_period("07T00:00", "08T23:59"), "OPBD", 7, &[]),
        format_statement(&format_period("07T00:00", "08T00:00"), "OPBD", 7, &[]),
        format_statement("", "OPBD", 1, &[]),
        format_statement("", "PRCD", 4, &[(8, 10)]),
        format_statement("", "OPBD", 7, &[(7, 10), (8, 10)]),
        format_statement("", "OPBD", 8, &[(5, 20), (8, 10)]),
        format_statement("", "OPBD", 8, &[(8, 20), (9, 10)]),
    ] {
        assert_error(
            read_statements(&[statement]),
            "Stmt: the statement's period covers several days",
        );
    }
}

#[test]
fn one_business_day_may_start_on_an_earlier_date() {
    let night_cycle = format_statement("", "OPBD", 8, &[(5, 30)]).replace(
        "<Dt>2027-03-05</Dt></BookgDt>",
        "<DtTm>2027-03-05T19:40:00</DtTm></BookgDt><ValDt><Dt>2027-03-08</Dt></ValDt>",
    );
    for (statement, expected_warning_count) in [
        (night_cycle, 0),
        (
            format_statement(
                &format_period("07T20:00", "08T19:59"),
                "OPBD",
                7,
                &[(7, 20), (8, 10)],
            ),
            0,
        ),
        (format_statement(&format_period("08T00:00", "09T00:00"), "PRCD", 1, &[]), 0),
        (format_statement("", "OPBD", 1, &[(8, 30)]), 0),
        (format_statement("", "PRCD", 5, &[]), 0),
        (format_statement("", "OPBD", 7, &[]), 1),
    ] {
        let file = read_statements(std::slice::from_ref(&statement)).unwrap();
        assert_eq!(format_days(&file), ["08 500 530"], "{statement}");
        assert_eq!(file.warnings.len(), expected_warning_count, "{statement}");
    }
}
