//! Balance tables and camt.053 statements.

mod common;

use common::{assert_error, build_config, write_file};
use curlew_formats::{
    BalanceFile, BalanceOptions, InputError, is_balance_file, read_balances, read_member_codes,
};
use curlew_rules::{Currency, MAX_BALANCE, StatementRecord, format_amount};
use proptest::prelude::*;

const HEADER: &str = "member,currency,settlement_date,opening_balance,closing_balance";
const CAMT053: &str = include_str!("fixtures/camt053.xml");

fn read_file(text: &str) -> Result<BalanceFile, InputError> {
    read_balances(text.as_bytes(), &BalanceOptions::default())
}

fn format_records(records: &[(u64, StatementRecord)]) -> Vec<String> {
    let format_record = |(_, record): &(u64, StatementRecord)| {
        let StatementRecord { member, currency, settlement_date, opening_balance, closing_balance } =
            record;
        format!("{member},{currency},{settlement_date},{opening_balance},{closing_balance}")
    };
    records.iter().map(format_record).collect()
}

fn read_opening_balance(cell: &str) -> Result<String, InputError> {
    let file = read_file(&format!("{HEADER}\nm01,EUR,2027-01-08,\"{cell}\",0\n"))?;
    Ok(file.statements[0].1.opening_balance.clone())
}

#[test]
fn every_spelling_of_a_debit_balance_is_negative() {
    for cell in [
        "-1234.5",
        "\u{2212}1234.50",
        "(1,234.50)",
        "1.234,50-",
        "1234.50 DR",
        "1234.5dr",
        "'-1234.50",
        "EUR -1,234.50",
        "-EUR 1 234,50",
        "(1,234.50) EUR",
        "(EUR 1,234.50)",
        "1234.50 EUR DR",
        "- 1234.50",
        "-1.2345e3",
    ] {
        assert_eq!(read_opening_balance(cell).unwrap(), "-1234.50", "{cell}");
    }
    assert_eq!(read_opening_balance("1,234.50 CR").unwrap(), "1234.50");
    assert_eq!(read_opening_balance("-0").unwrap(), "0.00");
}

#[test]
fn currency_code_that_ends_like_a_debit_mark_is_not_a_sign() {
    let file = read_file(&format!("{HEADER}\nm01,IDR,2027-01-08,5 IDR,5 idr\n")).unwrap();
    assert_eq!(format_records(&file.statements), ["m01,IDR,2027-01-08,5.00,5.00"]);
}

#[test]
fn invalid_balance_names_its_line_and_column() {
    for cell in ["(-5)", "--5", "-5 CR", "5 IDR", "(5", "-", "1.001e-1", "-1,234", ""] {
        assert_error(read_opening_balance(cell), "line 2: opening_balance: ");
    }
    let too_large = format_amount(-MAX_BALANCE - 1, Currency(*b"EUR"));
    assert_error(read_opening_balance(&too_large), "below 2^94");
}

#[test]
fn negative_cell_shows_the_decimal_mark_of_the_file() {
    let text = format!("{}\nm01;EUR;08.01.2027;1.234;(0,50)\n", HEADER.replace(',', ";"));
    assert_eq!(
        format_records(&read_file(&text).unwrap().statements),
        ["m01,EUR,2027-01-08,1234.00,-0.50"]
    );
}

#[test]
fn repeated_row_counts_once_and_other_balances_conflict() {
    let text = format!("{HEADER}\nm01,EUR,2027-01-08,1,2\nM01,eur,2027-01-08,1.00,2\n");
    assert_eq!(read_file(&text).unwrap().statements.len(), 1);
    assert_error(
        read_file(&format!("{text}m01,EUR,2027-01-08,2,3\n")),
        "line 4: line 2 has other balances",
    );
    assert_error(read_file(HEADER), "no balances");
}

#[test]
fn debit_mark_is_rejected_as_a_phrase_and_in_other_languages() {
    let read_column =
        |title, cell| read_file(&format!("{HEADER},{title}\nm01,EUR,2027-01-08,1,2,{cell}"));
    for cell in ["Af", "Débiteur", "Overdraft", "DEBIT BAL", "Dr. Bal.", "Saldo deudor", "in debit"]
    {
        assert_error(read_column("type", cell), "line 2: type: the column seems to hold the sign");
    }
    for (title, cell) in [("country", "AF"), ("product", "Overdraft"), ("note", "debit card")] {
        assert!(read_column(title, cell).is_ok(), "{title}");
    }
}

#[test]
fn dash_under_a_descriptive_title_is_an_empty_cell() {
    for title in ["cost_center", "Kostenstelle", "project code", "approver", "account_type"] {
        let file = read_file(&format!("{HEADER},{title}\nm01,EUR,2027-01-08,1,2,-")).unwrap();
        assert_eq!(format_records(&file.statements), ["m01,EUR,2027-01-08,1.00,2.00"]);
        assert_eq!(file.ignored_columns, [title]);
    }
}

/// Returns the possible signs among `cells`, which are in the column `title` of consecutive rows.
fn list_possible_signs(title: &str, cells: &[&str], opening_balance: i32) -> Vec<String> {
    let rows = (cells.iter().enumerate())
        .map(|(index, cell)| format!("m{index},EUR,2027-01-08,{opening_balance},2,{cell}\n"));
    let file = read_file(&format!("{HEADER},{title}\n{}", String::from_iter(rows))).unwrap();
    file.possible_signs.into_iter().map(|sign| sign.cell).collect()
}

#[test]
fn short_cell_under_an_unknown_title_is_a_possible_sign() {
    for title in ["osasto", "etumerkki", "strona"] {
        for cell in ["-", "D", "S", "Wn", "Tartozik", "Má dáti", "借", "40", "*"] {
            assert_eq!(list_possible_signs(title, &[cell, "", cell], 1), [cell]);
        }
        for cell in ["CR", "final", "2027-01-08", "4711", "0.5", "checked against the ledger"] {
            assert_eq!(list_possible_signs(title, &[cell], 1), [""; 0]);
        }
    }
    assert_eq!(list_possible_signs("cost_center", &["A", "D", "S", "-"], 1), ["D", "S"]);
}

#[test]
fn possible_sign_is_read_without_its_spreadsheet_escape() {
    assert_eq!(list_possible_signs("factor", &["'-1"], 1), ["-1"]);
}

#[test]
fn title_with_a_sign_word_and_an_attribute_has_possible_signs() {
    for title in ["account_side", "Bank Side", "net_polarity"] {
        assert_eq!(list_possible_signs(title, &["Wn"], 1), ["Wn"], "{title}");
    }
}

#[test]
fn turnover_or_weekday_is_no_possible_sign() {
    for (title, cell) in [("sent", "0"), ("amount_received", "0"), ("weekday", "Mon")] {
        assert_eq!(list_possible_signs(title, &[cell], 1), [""; 0], "{title}");
    }
}

#[test]
fn many_values_or_a_negative_balance_leave_only_debit_symbols_as_possible_signs() {
    assert_eq!(list_possible_signs("osasto", &["A", "B", "E", "F", "G", "D"], 1), ["D"]);
    assert_eq!(list_possible_signs("osasto", &["A", "D"], -1), ["D"]);
}

#[test]
fn dash_is_a_sign_beside_a_plus_or_under_a_title_that_may_describe_a_balance() {
    for title in ["type", "Closing balance side", "VZ", "Vorzeichen", "sign_2", "Знак", "polarity"]
    {
        let result = read_file(&format!("{HEADER},{title}\nm01,EUR,2027-01-08,1,2,-"));
        assert_error(result, "seems to hold the sign");
    }
    for [first, second] in [["+", "-"], ["-", "+"]] {
        let rows = format!("m01,EUR,2027-01-08,1,2,{first}\nm01,USD,2027-01-08,1,2,{second}");
        assert_error(read_file(&format!("{HEADER},approver\n{rows}")), "line 3: approver: ");
    }
}

#[test]
fn sign_column_holds_only_known_credit_marks() {
    let read_column =
        |title, cell| read_file(&format!("{HEADER},{title}\nm01,EUR,2027-01-08,1,2,{cell}"));
    for title in ["D/C", "af_bij", "closing_dc", "Sens", "+/-"] {
        for cell in ["Дт", "Wn", "2"] {
            assert_error(read_column(title, cell), "seems to hold the sign");
        }
        for cell in ["C", "Bij", "Credit balance", "+", ""] {
            assert!(read_column(title, cell).is_ok(), "{title} {cell}");
        }
    }
}

#[test]
fn separate_sign_column_is_rejected() {
    assert_error(read_file(&format!("{HEADER},Dr/Cr\nm01,EUR,2027-01-08,1,2,DR\n")), "Dr/Cr: ");
}

#[test]
fn debit_mark_in_an_ignored_column_is_rejected_under_any_title() {
    let read_column =
        |title, cell| read_file(&format!("{HEADER},{title}\nm01,EUR,2027-01-08,1,2,{cell}"));
    for (title, cell) in [
        ("CdtDbtInd", "DBIT"),
        ("Debit/Credit flag", "1"),
        ("side", "Debit"),
        ("D/C", "D"),
        ("S/H", "S"),
        ("+/-", "-"),
        ("type", "Dr."),
    ] {
        assert_error(read_column(title, cell), "seems to hold the sign");
    }
    for (title, cell) in [
        ("total_debits", "5"),
        ("credit_limit", "5"),
        ("note", "-"),
        ("D/C", "C"),
        ("overdraft_limit", "-"),
        ("interest", "-"),
        ("branch", "-"),
        ("bank", "DB"),
    ] {
        assert!(read_column(title, cell).is_ok(), "{title}");
    }
}

#[test]
fn balance_above_the_header_is_an_error() {
    let row = "m01;EUR;08.01.2027;1,50;(2,50)";
    let text = format!("{row}\n{}\n{row}", HEADER.replace(',', ";"));
    assert_error(read_file(&text), "line 1: a data row precedes the header");
}

#[test]
fn statement_in_another_form_is_not_skipped() {
    for (text, expected) in [
        (format!("{CAMT053}:20:1\n:60F:C270108EUR1,00\n"), "text that is not XML"),
        (format!("<a>{CAMT053}<b><![CDATA[{CAMT053}]]></b></a>"), "holds a message as text"),
        (format!("{CAMT053}<Document><BkToCstmrAcctRpt/></Document>"), "expected camt.053"),
        (CAMT053.replace("</BkToCstmrStmt>", "<Rpt/></BkToCstmrStmt>"), "Rpt: is not part"),
    ] {
        assert_error(read_file(&text), expected);
    }
}

#[test]
fn addressee_applies_only_to_its_own_message() {
    let message = CAMT053.replace("MsgRcpt", "AddtlInf");
    let header = "<AppHdr><To><BICFI>BBBBDEFF</BICFI></To></AppHdr>";
    let file = read_file(&format!("<a>{header}{message}</a>{message}")).unwrap();
    let members = Vec::from_iter(file.statements.iter().map(|(_, record)| &record.member));
    assert_eq!(members, ["BBBBDEFF", "ACCOUNT-1"]);
}

#[test]
fn pages_of_a_statement_are_combined() {
    let file = read_file(CAMT053).unwrap();
    assert_eq!(
        format_records(&file.rows),
        ["AAAADEFF,EUR,2027-01-08,10.50,4.00", "AAAADEFF,EUR,2027-01-08,4.00,-0.25"]
    );
    assert_eq!(format_records(&file.statements), ["AAAADEFF,EUR,2027-01-08,10.50,-0.25"]);
    assert_eq!(file.warnings.len(), 1, "{:?}", file.warnings);
    let unbalanced = read_file(&CAMT053.replace("4.25", "4.26")).unwrap();
    assert!(unbalanced.warnings[0].starts_with("line 15: the booked entries"));
}

#[test]
fn member_of_a_statement_comes_from_the_options() {
    let codes = write_file("member,identifier\nm07,account-1\nm08,AAAADEFF\n");
    let member_codes = Some(read_member_codes(codes.path()).unwrap());
    for (member_codes, expected) in [(member_codes, "m07"), (None, "m01")] {
        let options = BalanceOptions { member_codes, member: Some("m01".into()), days: None };
        assert_eq!(
            read_balances(CAMT053.as_bytes(), &options).unwrap().statements[0].1.member,
            expected
        );
    }
}

#[test]
fn incomplete_or_foreign_message_is_rejected() {
    let (first_page, _) = CAMT053.split_once("</Stmt>").unwrap();
    for (text, expected) in [
        (format!("{first_page}</Stmt></BkToCstmrStmt></Document>"), "lacks the first or the last"),
        (format!("{first_page}</Stmt>"), "truncated"),
        (CAMT053.replacen("ACCOUNT-1", "ACCOUNT-2", 1), "line 8 has another account"),
        (CAMT053.replace("PRCD", "OPAV"), "no opening booked balance"),
        (CAMT053.replace("CLAV", "CLBD"), "CLBD occurs twice"),
        (CAMT053.replace("10.500", "10.505"), "line 10: Amt: has a nonzero digit"),
        (CAMT053.replace("BkToCstmrStmt", "BkToCstmrAcctRpt"), "expected camt.053"),
    ] {
        assert_error(read_file(&text), expected);
    }
}

#[test]
fn balance_files_are_told_from_payment_files() {
    assert!(is_balance_file(CAMT053.as_bytes()) && is_balance_file(HEADER.as_bytes()));
    assert!(!is_balance_file(&include_bytes!("fixtures/pacs008.xml")[..]));
    assert!(!is_balance_file(&b"payment_id,member,closing_balance"[..]));
}

proptest! {
    #![proptest_config(build_config())]

    #[test]
    fn formatted_balance_is_read_back(
        balance in prop_oneof![-MAX_BALANCE..=MAX_BALANCE, -2000i128..2000],
        code in prop::sample::select(vec!["JPY", "EUR", "KWD"]),
    ) {
        let text = format_amount(balance, code.parse().unwrap());
        let row = format!("m01,{code},2027-01-08,{text},{text}");
        let file = read_file(&format!("{HEADER}\n{row}")).unwrap();
        prop_assert_eq!(format_records(&file.statements), [row]);
    }
}
