//! camt.053 statements whose period is, or seems to be, longer than a day.

mod common;

use common::assert_error;
use curlew_formats::{BalanceFile, BalanceOptions, InputError, read_balances};

const NOT_CERTAIN: &str = "Stmt: the statement's day is not certain";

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
    read_with_days(statements, "")
}

/// `days` is empty, a day, or the first and the last day.
fn read_with_days(statements: &[String], days: &str) -> Result<BalanceFile, InputError> {
    let days = format!("2027-03-{}", days.replace("..", "..2027-03-")).parse().ok();
    let account = "<Acct><Id><Othr><Id>m01</Id></Othr></Id></Acct>";
    let body = String::from_iter(statements.iter().map(|it| format!("<Stmt>{account}{it}</Stmt>")));
    let text = format!("<Document><BkToCstmrStmt>{body}</BkToCstmrStmt></Document>");
    read_balances(text.as_bytes(), &BalanceOptions { days, ..BalanceOptions::default() })
}

/// Asserts that `statements` give the `expected` rows with `--date`, and without it those or a refusal.
#[track_caller]
fn assert_days(statements: &[String], expected: &[&str]) -> BalanceFile {
    match read_statements(statements) {
        Ok(file) => assert_eq!(format_days(&file), expected, "{statements:?}"),
        result => assert_error(result, NOT_CERTAIN),
    }
    let days = format!("{}..{}", &expected[0][..2], &expected[expected.len() - 1][..2]);
    let file = read_with_days(statements, &days).unwrap();
    assert_eq!(format_days(&file), expected, "{statements:?}");
    file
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
        assert_eq!(read_statements(std::slice::from_ref(&statement)).is_ok(), !period.is_empty());
        let file = assert_days(&[statement], &["04 500 520", "05 520 530", "08 530 530"]);
        assert!(file.warnings[0].contains("covers several days"), "{:?}", file.warnings);
    }
}

#[test]
fn pages_of_several_days_are_combined_wherever_they_break() {
    let period = format_period("04T00:00", "08T23:59");
    let format_break =
        |code| format_balance(code, 8, 520).replace("</Tp>", "<SubTp><Cd>INTM</Cd></SubTp></Tp>");
    for (day, expected) in [
        (4, ["04 500 530", "05 530 530", "08 530 530"]),
        (8, ["04 500 520", "05 520 520", "08 520 530"]),
    ] {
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
        format_statement("", "OPBD", 8, &[(5, 20), (8, 9)]),
        format_statement("", "OPBD", 8, &[(8, 20), (9, 10)]),
    ] {
        let statements = [statement];
        assert_error(read_statements(&statements), NOT_CERTAIN);
        for days in ["01..08", "05..08", "07..08", "08..09"] {
            assert_error(read_with_days(&statements, days), "contradicts the statement");
        }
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
        (format_statement("", "OPBD", 7, &[(8, 29)]), 1),
    ] {
        let file = assert_days(std::slice::from_ref(&statement), &["08 500 530"]);
        assert_eq!(file.warnings.len(), expected_warning_count, "{statement}");
    }
}

#[test]
fn day_without_entries_has_unchanged_balances() {
    let expected = ["02 500 500", "03 500 530", "04 530 530", "05 530 530", "08 530 530"];
    for start in ["02T00:00", "01T19:00"] {
        let statement = format_statement(&format_period(start, "08T23:59"), "OPBD", 2, &[(3, 30)]);
        let file = assert_days(&[statement], &expected);
        let weekend = BalanceFile { statements: file.idle_statements, ..BalanceFile::default() };
        assert_eq!(format_days(&weekend), ["06 530 530", "07 530 530"]);
    }
    let statement = format_statement(&format_period("05T00:00", "08T23:59"), "OPBD", 5, &[(8, 30)]);
    assert_eq!(format_days(&read_statements(&[statement]).unwrap()), ["05 500 500", "08 500 530"]);
}

#[test]
fn two_business_days_are_never_read_as_one() {
    let entries = [(7, 20), (8, 10)];
    let statement = format_statement(&format_period("07T08:00", "08T09:00"), "OPBD", 7, &entries);
    for statement in [
        statement,
        format_statement("", "OPBD", 8, &[(5, 20), (8, 10)]),
        format_statement("", "OPBD", 7, &[]),
        format_statement("", "OPBD", 5, &[]),
        format_statement(&format_period("07T08:00", "08T07:00"), "OPBD", 7, &[]),
        format_statement(&format_period("07T13:00", "08T13:00"), "OPBD", 7, &entries),
    ] {
        assert_error(read_statements(&[statement]), NOT_CERTAIN);
    }
}

#[test]
fn entry_of_the_first_evening_gives_no_row_for_that_date() {
    let format_statements = |start: &str, entries: &[(u8, Option<u8>, u32)]| {
        let entries = String::from_iter(entries.iter().map(|&(day, value_day, amount)| {
            let value_date = value_day.map(|it| format!("<ValDt><Dt>2027-03-{it:02}</Dt></ValDt>"));
            format_entry(day, amount)
                .replace("</Ntry>", &(value_date.unwrap_or_default() + "</Ntry>"))
        }));
        let statement = format_statement(&format_period(start, "08T18:00"), "OPBD", 8, &[]);
        [statement + &entries]
    };
    for entries in [
        [(5, Some(8), 20), (8, None, 10)],
        [(5, None, 20), (8, None, 10)],
        [(5, Some(5), 20), (5, Some(9), 10)],
        [(6, Some(8), 20), (7, Some(8), 10)],
    ] {
        assert_days(&format_statements("05T18:00", &entries), &["08 500 530"]);
    }
    let statements = format_statements("03T18:00", &[(3, Some(4), 20), (4, Some(5), 10)]);
    assert_error(read_statements(&statements), NOT_CERTAIN);
    assert_error(read_with_days(&statements, "04..08"), "do not give the balances of each");
    for (start, first_day, second_day) in
        [("03T18:00", 3, 4), ("05T18:00", 5, 6), ("05T13:00", 5, 8)]
    {
        let statements = format_statements(start, &[(first_day, None, 20), (second_day, None, 10)]);
        assert_error(read_statements(&statements), NOT_CERTAIN);
    }
}

/// Returns the balances of day 8, after `header`.
fn format_page(header: &str, codes: [&str; 2], [opening, closing]: [u32; 2]) -> String {
    [header, &format_balance(codes[0], 8, opening), &format_balance(codes[1], 8, closing)].concat()
}

#[test]
fn every_announced_page_is_required() {
    for element in ["MsgPgntn", "StmtPgntn"] {
        let read_pages = |numbers: &[u32]| {
            let text = String::from_iter(numbers.iter().map(|&number| {
                let is_last = number == 3;
                let pagination = format!(
                    "<{element}><PgNb>{number}</PgNb><LastPgInd>{is_last}</LastPgInd></{element}>"
                );
                let page = format_page(&pagination, ["OPBD", "CLBD"], [number, number + 1]);
                format!(
                    "<BkToCstmrStmt><GrpHdr><MsgId>1</MsgId>{pagination}</GrpHdr>\
                     <Stmt>{page}</Stmt></BkToCstmrStmt>"
                )
            }));
            let options =
                BalanceOptions { member: Some("m01".into()), ..BalanceOptions::default() };
            read_balances(text.as_bytes(), &options)
        };
        for numbers in [&[1, 2, 3][..], &[3, 1, 2], &[1, 2, 3, 1, 2, 3]] {
            assert_eq!(format_days(&read_pages(numbers).unwrap()), ["08 1 4"]);
        }
        for numbers in [&[1][..], &[2], &[3], &[1, 2], &[2, 3], &[1, 3]] {
            assert_error(read_pages(numbers), &format!("{element}: this is page"));
        }
    }
}

#[test]
fn page_may_end_with_an_interim_balance() {
    let pages = [
        format_page("", ["OPBD", "ITBD"], [1, 2]),
        format_page("", ["ITBD", "ITBD"], [2, 3]),
        format_page("", ["ITBD", "CLBD"], [3, 4]),
    ];
    assert_eq!(format_days(&read_statements(&pages).unwrap()), ["08 1 4"]);
    assert_error(read_statements(&pages[..2]), "lacks the first or the last");
}

#[test]
fn statements_of_one_day_join_in_the_order_of_their_sequence() {
    for headers in [
        [9, 10].map(|number| format!("<ElctrncSeqNb>{number}</ElctrncSeqNb>")),
        ["12:00:00+02:00", "11:00:00Z"].map(|time| format!("<CreDtTm>2027-03-08T{time}</CreDtTm>")),
    ] {
        let earlier = format_page(&headers[0], ["OPBD", "CLBD"], [500, 530]);
        let later = format_page(&headers[1], ["OPBD", "CLBD"], [530, 500]);
        assert_eq!(format_days(&read_statements(&[later, earlier]).unwrap()), ["08 500 500"]);
    }
}

#[test]
fn closing_balance_after_the_end_of_the_period_adds_no_day() {
    let forward_entry = format_entry(4, 30).replace(
        "<Dt>2027-03-04</Dt></BookgDt>",
        "<DtTm>2027-03-04T10:00:00</DtTm></BookgDt><ValDt><Dt>2027-03-05</Dt></ValDt>",
    );
    for end in ["05T00:00", "04T23:59", "04T24:00"] {
        for (date, entries) in [
            ("<DtTm>2027-03-05T00:00:00</DtTm>", format_entry(4, 30)),
            ("<DtTm>2027-03-05T00:00:00</DtTm>", forward_entry.clone()),
            ("<DtTm>2027-03-05T02:00:00Z</DtTm>", String::new()),
            ("<Dt>2027-03-05</Dt>", format_entry(4, 30)),
        ] {
            let closing = format_balance("CLBD", 5, 530).replace("<Dt>2027-03-05</Dt>", date);
            let parts =
                [format_period("04T00:00", end), format_balance("OPBD", 4, 500), closing, entries];
            let file = assert_days(&[parts.concat()], &["04 500 530"]);
            assert!(file.idle_statements.is_empty());
        }
    }
}

#[test]
fn period_may_end_at_hour_24() {
    let week = format_statement(&format_period("02T00:00", "08T24:00"), "OPBD", 8, &[]);
    assert_error(read_statements(std::slice::from_ref(&week)), NOT_CERTAIN);
    assert_error(read_with_days(&[week], "08"), "several days");
    let day = format_statement(&format_period("08T00:00", "08T24:00"), "OPBD", 7, &[]);
    assert_eq!(format_days(&read_statements(&[day]).unwrap()), ["08 500 530"]);
}

#[test]
fn statement_of_a_night_cycle_keeps_the_date_of_its_balances() {
    let entry = format_entry(4, 30).replace(
        "<Dt>2027-03-04</Dt></BookgDt>",
        "<DtTm>2027-03-04T22:00:00</DtTm></BookgDt><ValDt><Dt>2027-03-05</Dt></ValDt>",
    );
    for end in ["04T23:59", "05T00:00"] {
        let balances = format_balance("OPBD", 5, 500) + &format_balance("CLBD", 5, 530);
        assert_days(&[format_period("04T19:30", end) + &balances + &entry], &["05 500 530"]);
    }
}

/// Each date is a day, or a day and a time. Each entry has an amount of 10, a booking date and, unless
/// that is empty, a value date.
fn format_dated_statement(
    [start, end]: [&str; 2],
    [code, opening_date, closing_date]: [&str; 3],
    opening_balance: u32,
    entries: &[[&str; 2]],
) -> String {
    let format_date = |name: &str, date: &str| match date.len() {
        0 => String::new(),
        2 => format!("<{name}><Dt>2027-03-{date}</Dt></{name}>"),
        _ => format!("<{name}><DtTm>2027-03-{date}</DtTm></{name}>"),
    };
    let format_dated_balance = |code, date, amount| {
        format_balance(code, 1, amount).replace(&format_date("Dt", "01"), &format_date("Dt", date))
    };
    let mut statement =
        format!("<FrToDt><FrDtTm>2027-03-{start}</FrDtTm><ToDtTm>2027-03-{end}</ToDtTm></FrToDt>");
    statement += &format_dated_balance(code, opening_date, opening_balance);
    statement +=
        &format_dated_balance("CLBD", closing_date, opening_balance + 10 * entries.len() as u32);
    for [booking_date, value_date] in entries {
        let dates = format_date("BookgDt", booking_date) + &format_date("ValDt", value_date);
        statement += &format_entry(1, 10).replace(&format_date("BookgDt", "01"), &dates);
    }
    statement
}

/// Like [`assert_days`], for one statement of [`format_dated_statement`], which opens with 500.
#[track_caller]
fn assert_dated_days(
    period: [&str; 2],
    balances: [&str; 3],
    entries: &[[&str; 2]],
    expected: &[&str],
) {
    assert_days(&[format_dated_statement(period, balances, 500, entries)], expected);
}

#[test]
fn business_day_from_an_evening_in_utc_gives_no_row_for_its_first_date() {
    for (start, day) in [("03", "04"), ("05", "08")] {
        let [start_time, end_time] = [start, day].map(|it| format!("{it}T09:00:00Z"));
        let (period, evening) = ([&*start_time, &end_time], format!("{start}T10:00:00Z"));
        let timed_balances = ["OPBD", &start_time, &end_time];
        for balances in
            [["OPBD", day, day], ["PRCD", start, day], ["OPBD", start, day], timed_balances]
        {
            for entries in
                [&[][..], &[[day, day]], &[[&*evening, day], [day, ""]], &[[&evening, ""]]]
            {
                let expected = format!("{day} 500 {}", 500 + 10 * entries.len());
                assert_dated_days(period, balances, entries, &[&expected]);
            }
        }
    }
}

#[test]
fn business_day_from_a_midnight_in_utc_gives_no_row_for_its_last_date() {
    for period in [
        ["04T05:00:00Z", "05T04:59:59Z"],
        ["04T05:00:00Z", "05T05:00:00Z"],
        ["04T04:00:00Z", "05T04:59:59Z"],
        ["04T05:00:00Z", "05T03:59:59Z"],
        ["04T08:00:00+01:00", "05T08:00:00+01:00"],
    ] {
        for balances in [["OPBD", period[0], period[1]], ["OPBD", "04", "05"]] {
            for (entries, expected) in [
                (&[][..], "04 500 500"),
                (&[["04", "04"]], "04 500 510"),
                (&[["04", "05"]], "04 500 510"),
                (&[["04T15:00:00Z", "04"], ["05T02:00:00Z", "04"]], "04 500 520"),
                (&[["04T15:00:00Z", ""], ["05T02:00:00Z", ""]], "04 500 520"),
            ] {
                assert_dated_days(period, balances, entries, &[expected]);
            }
        }
    }
    let period = ["06T05:00:00Z", "09T04:59:59Z"];
    assert_dated_days(period, ["OPBD", period[0], period[1]], &[["08", "08"]], &["08 500 510"]);
}

#[test]
fn night_cycle_needs_no_value_date() {
    for (evening, day, end) in
        [("04", "05", "04T23:59:59"), ("04", "05", "05T00:00:00"), ("05", "08", "05T23:59:59")]
    {
        let [start, booking_time] = ["19:30", "22:00"].map(|time| format!("{evening}T{time}:00"));
        for (entries, closing_balance) in
            [(&[][..], 500), (&[[&*booking_time, ""]], 510), (&[[evening, day]], 510)]
        {
            let expected = format!("{day} 500 {closing_balance}");
            assert_dated_days([&start, end], ["OPBD", day, day], entries, &[&expected]);
        }
    }
}

#[test]
fn night_cycle_may_have_timed_balances() {
    for period in [["04T19:30:00", "05T00:00:00"], ["04T19:30:00", "04T23:59:59"]] {
        for (value_date, expected) in [("05", "05 500 510"), ("04", "04 500 510")] {
            let balances = ["OPBD", period[0], period[1]];
            assert_dated_days(period, balances, &[["04T22:00:00", value_date]], &[expected]);
        }
    }
}

#[test]
fn next_date_of_a_closing_balance_gets_no_row_whatever_the_entries() {
    for (day, next_day) in [("04", "05"), ("05", "06"), ("05", "08")] {
        let midnight = format!("{:02}T00:00:00", day.parse::<u8>().unwrap() + 1);
        for (start, end) in
            [("00", format!("{day}T23:59:59")), ("08", format!("{day}T18:00:00")), ("00", midnight)]
        {
            let start = format!("{day}T{start}:00:00");
            for (entries, closing_balance) in [(&[][..], 500), (&[[day, next_day]], 510)] {
                let expected = format!("{day} 500 {closing_balance}");
                assert_dated_days([&start, &end], ["OPBD", day, next_day], entries, &[&expected]);
            }
        }
    }
}

/// A bank at UTC-5 has the same dates as one at UTC+13 whose day ends at 18:00.
#[test]
fn statement_in_utc_without_value_dates_is_filed_for_its_business_day() {
    let period = ["04T05:00:00Z", "05T05:00:00Z"];
    let balances = ["OPBD", period[0], period[1]];
    let statements = [format_dated_statement(period, balances, 500, &[["05T02:00:00Z", ""]])];
    let remedy = "may be 2027-03-04 or 2027-03-05. Give its business day with --date";
    assert_error(read_statements(&statements), remedy);
    assert_days(&statements, &["04 500 510"]);
    assert_days(&statements, &["05 500 510"]);
    for days in ["03", "06", "04..05"] {
        assert_error(read_with_days(&statements, days), "contradicts the statement");
    }
}

#[test]
fn period_from_a_sunday_evening_in_utc_keeps_its_last_day() {
    let period = ["07T09:00:00Z", "10T09:00:00Z"];
    for balances in [["OPBD", "08", "10"], ["PRCD", "05", "10"], ["OPBD", period[0], period[1]]] {
        let entries = [["08", "08"], ["09T11:00:00Z", "10"]];
        assert_dated_days(period, balances, &entries, &["08 500 510", "09 510 510", "10 510 520"]);
        assert_dated_days(
            period,
            balances,
            &entries[..1],
            &["08 500 510", "09 510 510", "10 510 510"],
        );
    }
    let period = ["07T10:00:00Z", "08T10:00:00Z"];
    assert_dated_days(period, ["OPBD", period[0], period[1]], &[], &["08 500 500"]);
}

#[test]
fn night_cycle_in_utc_follows_the_previous_closing_balance() {
    for (entries, expected) in [
        (&[][..], "09 500 500"),
        (&[["08T11:00:00Z", "09"]], "09 500 510"),
        (&[["08T11:00:00Z", ""]], "09 500 510"),
    ] {
        let period = ["08T09:00:00Z", "08T14:30:00Z"];
        assert_dated_days(period, ["PRCD", "08", "09"], entries, &[expected]);
    }
}

#[test]
fn business_day_in_utc_may_have_under_24_hours() {
    let period = ["03T10:00:00Z", "04T07:00:00Z"];
    assert_dated_days(period, ["OPBD", "04", "04"], &[["04", "04"]], &["04 500 510"]);
}

#[test]
fn business_day_from_an_afternoon_in_utc_gives_no_row_for_its_first_date() {
    for (period, day, expected) in [
        (["02T06:00:00Z", "03T06:00:00Z"], "03", &["03 500 510"][..]),
        (["02T06:00:00Z", "04T06:00:00Z"], "04", &["03 500 500", "04 500 510"]),
        (["02T04:00:00Z", "03T04:00:00Z"], "03", &["03 500 510"]),
    ] {
        assert_dated_days(period, ["OPBD", "02", day], &[[day, day]], expected);
    }
}

#[test]
fn late_entry_in_utc_does_not_move_a_statement_to_the_next_day() {
    let period = ["02T08:00:00Z", "03T07:59:59Z"];
    let entries = [["02T18:00:00Z", "02"], ["03T00:30:00Z", "02"]];
    assert_dated_days(period, ["OPBD", period[0], period[1]], &entries[1..], &["02 500 510"]);
    assert_dated_days(period, ["OPBD", period[0], period[1]], &entries, &["02 500 520"]);
}

/// Returns two pages from day 2 to day 4, with one entry on day 3 and one on `last_day`.
fn format_two_pages(time: &str, opening_date: &str, last_day: &str) -> [String; 2] {
    let [start, end] = ["02", "04"].map(|day| format!("{day}T{time}"));
    let format_page = |balances, opening_balance, day, code: &str| {
        let balance_type = format!("<Cd>{code}</Cd></CdOrPrtry>");
        format_dated_statement([&start, &end], balances, opening_balance, &[[day, day]])
            .replace(&balance_type, &format!("{balance_type}<SubTp><Cd>INTM</Cd></SubTp>"))
    };
    [
        format_page(["OPBD", opening_date, "03"], 500, "03", "CLBD"),
        format_page(["OPBD", "03", last_day], 510, last_day, "OPBD"),
    ]
}

#[test]
fn first_page_has_the_first_date_only_if_the_last_page_lacks_the_last() {
    for opening_date in ["02", "02T09:00:00Z", "03", "03T00:00:00"] {
        assert_days(
            &format_two_pages("09:00:00Z", opening_date, "04"),
            &["03 500 510", "04 510 520"],
        );
    }
    assert_days(&format_two_pages("08:00:00Z", "02", "03"), &["02 500 500", "03 500 520"]);
}

#[test]
fn first_page_from_an_early_hour_in_utc_gives_no_row_for_its_first_date() {
    let pages = format_two_pages("04:00:00Z", "02", "04");
    assert_days(&pages, &["03 500 510", "04 510 520"]);
    assert_error(read_with_days(&pages, "02..04"), "it starts on another day");
}

#[test]
fn ordinary_statement_needs_no_date_and_contradicts_any_other() {
    let format_timed = |opening: &str, closing: &str| {
        format_statement("", "OPBD", 7, &[(8, 30)])
            .replace("<Dt>2027-03-07</Dt>", &format!("<DtTm>2027-03-{opening}</DtTm>"))
            .replacen("<Dt>2027-03-08</Dt>", &format!("<DtTm>2027-03-{closing}</DtTm>"), 1)
    };
    let old_period = format_period("01T08:00", "01T12:30").replace("2027", "2007");
    for statement in [
        format_statement("", "OPBD", 8, &[]),
        format_statement("", "OPBD", 5, &[(8, 30)]),
        format_statement("", "OPBD", 5, &[(8, 29)]),
        format_statement("", "PRCD", 5, &[]),
        format_statement(&old_period, "OPBD", 7, &[(8, 30)]),
        format_statement(&format_period("08T00:00", "08T23:59"), "OPBD", 5, &[]),
        format_statement(&format_period("07T23:59", "08T23:59"), "OPBD", 7, &[]),
        format_statement(&format_period("07T18:00", "08T18:00"), "OPBD", 8, &[(7, 20), (8, 10)]),
        format_timed("08T00:00:00Z", "08T23:59:59Z"),
        format_timed("08T00:00:00", "08T00:00:00"),
        format_timed("08T08:00:00+01:00", "08T18:00:00+01:00"),
        format_timed("05T23:59:59+01:00", "08T23:59:59+01:00"),
    ] {
        let statements = [statement];
        assert_eq!(
            format_days(&read_statements(&statements).expect(&statements[0])),
            ["08 500 530"]
        );
        assert_days(&statements, &["08 500 530"]);
        for days in ["05", "07", "09"] {
            assert_error(read_with_days(&statements, days), "whose day is 2027-03-08");
        }
    }
}

#[test]
fn each_of_several_closing_balances_ends_a_day() {
    let closings = [(5, 530), (4, 520), (5, 530)].map(|(day, it)| format_balance("CLBD", day, it));
    let (period, entries) =
        (format_period("04T00:00", "05T23:59"), format_entry(4, 20) + &format_entry(5, 10));
    let opening = format_balance("OPBD", 4, 500);
    let openings = opening.clone() + &format_balance("OPBD", 5, 520);
    for start in [opening.clone(), period + &opening, openings, format_balance("PRCD", 3, 500)] {
        for entries in ["", &entries] {
            let file =
                read_statements(&[format!("{start}{}{entries}", closings.concat())]).unwrap();
            assert_eq!(format_days(&file), ["04 500 520", "05 520 530"]);
            assert_eq!(file.warnings, [""; 0]);
        }
    }
}

#[test]
fn stated_days_also_check_a_table() {
    let text =
        "member,currency,settlement_date,opening_balance,closing_balance\nm01,EUR,2027-03-08,1,2";
    let read_table = |days: &str| {
        let options = BalanceOptions { days: days.parse().ok(), ..BalanceOptions::default() };
        read_balances(text.as_bytes(), &options)
    };
    assert!(read_table("2027-03-08").is_ok());
    assert_error(
        read_table("2027-03-09"),
        "line 2: settlement_date: is 2027-03-08, which contradicts",
    );
}

#[test]
fn balances_with_the_date_of_an_end_of_the_period_need_a_stated_day() {
    for (period, date) in [
        (["09T00:00:01", "10T00:00:01"], "10"),
        (["09T06:00:00", "10T06:00:00"], "10"),
        (["09T05:00:00Z", "10T05:00:00Z"], "10"),
        (["08T18:00:00", "09T18:00:00"], "08"),
        (["08T23:00:00Z", "09T22:59:59Z"], "08"),
    ] {
        for entries in [&[][..], &[["09", ""]]] {
            let statements = [format_dated_statement(period, ["OPBD", date, date], 500, entries)];
            assert_error(read_statements(&statements), NOT_CERTAIN);
            assert_days(&statements, &[&format!("09 500 {}", 500 + 10 * entries.len())]);
        }
    }
}

#[test]
fn day_from_the_previous_evening_needs_no_date_after_the_previous_balance() {
    for (period, balances) in [
        (["08T23:00:00Z", "09T22:59:59Z"], ["PRCD", "08", "09"]),
        (["08T23:00:00Z", "09T22:59:59Z"], ["OPBD", "08", "09"]),
        (["08T18:00:00", "09T18:00:00"], ["PRCD", "08", "09"]),
        (["05T18:00:00", "08T18:00:00"], ["PRCD", "05", "08"]),
        (["05T18:00:00", "08T18:00:00"], ["OPBD", "08", "08"]),
    ] {
        let day = balances[2];
        let file = read_statements(&[format_dated_statement(period, balances, 500, &[[day, day]])]);
        assert_eq!(format_days(&file.unwrap()), [format!("{day} 500 510")], "{period:?}");
    }
}

#[test]
fn one_stated_day_contradicts_the_statements_of_two() {
    let statements = [(["08", "09"], 500), (["09", "10"], 510)].map(|(days, balance)| {
        let [start, end] = days.map(|day| format!("{day}T06:00:00Z"));
        format_dated_statement([&start, &end], ["OPBD", &start, &end], balance, &[[days[0], ""]])
    });
    assert_error(read_with_days(&statements, "09"), "they cover several days");
    assert_days(&statements, &["08 500 510", "09 510 520"]);
}

fn format_idle_days(file: &BalanceFile) -> Vec<String> {
    format_days(&BalanceFile { statements: file.idle_statements.clone(), ..BalanceFile::default() })
}

#[test]
fn resent_statement_counts_once_although_its_balances_are_equal() {
    let format_copy = |hour: u8, fields: &str| {
        let withdrawal = format_entry(2, 30).replace("CRDT", "DBIT");
        let balances = format_balance("OPBD", 1, 500) + &format_balance("CLBD", 2, 500);
        let period = format_period("01T00:00", "02T23:59");
        format!(
            "{fields}<CreDtTm>2027-03-03T0{hour}:00:00</CreDtTm>{period}{balances}{}{withdrawal}",
            format_entry(1, 30)
        )
    };
    for fields in ["", "<ElctrncSeqNb>7</ElctrncSeqNb>", "<CpyDplctInd>DUPL</CpyDplctInd>"] {
        let file = read_statements(&[format_copy(1, fields), format_copy(9, fields)]).unwrap();
        assert_eq!(format_days(&file), ["01 500 530", "02 530 500"], "{fields}");
    }
}

#[test]
fn duplicate_continues_no_statement_that_has_restored_its_opening_balance() {
    let format_part = |hour: u8, mark: &str, opening, closing| {
        let balances = format_balance("OPBD", 8, opening) + &format_balance("CLBD", 8, closing);
        format!("<CreDtTm>2027-03-08T0{hour}:00:00</CreDtTm>{mark}{balances}")
    };
    for (mark, expected) in [("<CpyDplctInd>DUPL</CpyDplctInd>", "08 500 500"), ("", "08 500 530")]
    {
        let parts = [
            format_part(1, "", 500, 530),
            format_part(2, "", 530, 500),
            format_part(3, mark, 500, 530),
        ];
        assert_eq!(format_days(&read_statements(&parts).unwrap()), [expected]);
    }
}

#[test]
fn statement_of_a_monday_implies_its_weekend_with_any_period() {
    for (period, code, opening_day) in [
        (String::new(), "PRCD", 5),
        (format_period("08T00:00", "08T23:59"), "PRCD", 5),
        (format_period("05T18:45", "08T18:00"), "PRCD", 5),
        (format_period("05T18:45", "08T18:00"), "OPBD", 8),
    ] {
        let file =
            read_statements(&[format_statement(&period, code, opening_day, &[(8, 30)])]).unwrap();
        assert_eq!(format_days(&file), ["08 500 530"], "{period}");
        assert_eq!(format_idle_days(&file), ["06 500 500", "07 500 500"], "{period}");
    }
}

#[test]
fn statement_within_a_longer_one_removes_no_day_and_must_agree() {
    let week =
        format_statement(&format_period("01T00:00", "08T23:59"), "OPBD", 1, &[(1, 10), (5, 20)]);
    let expected = format_days(&read_statements(std::slice::from_ref(&week)).unwrap());
    let format_day =
        |day, balance| format_balance("OPBD", day, balance) + &format_balance("CLBD", day, balance);
    for (day, balance) in [(2, 510), (3, 510), (4, 510), (8, 530)] {
        for mut statements in
            [[week.clone(), format_day(day, balance)], [format_day(day, balance), week.clone()]]
        {
            let file = read_statements(&statements).unwrap();
            let mut actual = format_days(&file);
            actual.sort();
            assert_eq!((&actual, file.idle_statements.len()), (&expected, 2), "day {day}");
            statements = [week.clone(), format_day(day, 999)];
            assert_error(read_statements(&statements), "has other balances");
        }
    }
}

#[test]
fn closing_balance_that_repeats_the_previous_one_gives_no_row() {
    let statement = format_balance("CLBD", 5, 500) + &format_statement("", "PRCD", 5, &[(8, 30)]);
    assert_eq!(format_days(&read_statements(&[statement]).unwrap()), ["08 500 530"]);
}

#[test]
fn entry_whose_date_depends_on_a_change_of_the_offset_is_not_guessed() {
    let period = "<FrToDt><FrDtTm>2027-03-04T00:00:00+02:00</FrDtTm><ToDtTm>2027-03-08T23:59:59+01:00</ToDtTm></FrToDt>";
    let read_with_time = |time: &str| {
        let statement = format_statement(period, "OPBD", 4, &[(5, 30)]);
        read_statements(&[
            statement.replace("<Dt>2027-03-05</Dt>", &format!("<DtTm>2027-03-04T{time}</DtTm>"))
        ])
    };
    assert_eq!(format_days(&read_with_time("23:30:00Z").unwrap())[1], "05 500 530");
    assert_error(read_with_time("22:30:00Z"), NOT_CERTAIN);
}

#[test]
fn days_that_an_error_names_are_accepted() {
    let statements = [format_statement("", "PRCD", 5, &[(6, 10), (8, 20)])];
    assert_error(
        read_statements(&statements),
        "it starts on 2027-03-06, and its last day may be 2027-03-08",
    );
    assert_eq!(
        format_days(&read_with_days(&statements, "06..08").unwrap()),
        ["06 500 510", "08 510 530"]
    );
}

#[test]
fn inferred_row_of_a_table_is_idle_and_yields_to_a_stated_one() {
    let table = "member,currency,settlement_date,opening_balance,closing_balance,inferred\n\
        m01,JPY,2027-03-06,500,500,TRUE\nm01,JPY,2027-03-07,500,500,true\nm01,JPY,2027-03-07,500,510,\n";
    let file = read_balances(table.as_bytes(), &BalanceOptions::default()).unwrap();
    assert_eq!([format_days(&file), format_idle_days(&file)], [["07 500 510"], ["06 500 500"]]);
    assert!(file.warnings.is_empty(), "{:?}", file.warnings);
}
