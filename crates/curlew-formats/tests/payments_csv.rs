//! Payments as CSV.

mod common;

use common::{assert_error, read_records};
use curlew_formats::{InputError, PaymentOptions, PaymentWriter, read_payments};
use curlew_rules::{Currency, PaymentRecord, format_amount};
use proptest::prelude::*;
use proptest::{collection, option};

const HEADER: &str =
    "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date";
const ROW: &str = "p1,m01,m02,D1,C1,1250.50,EUR,2027-01-08";

/// Reads a file with one row for each `(amount, date)`.
fn read_cells(separator: &str, cells: &[(&str, &str)]) -> Result<Vec<PaymentRecord>, InputError> {
    let mut text = HEADER.replace(',', separator);
    for (amount, date) in cells {
        let (amount, date) = (format!("\"{amount}\""), format!("\"{date}\""));
        text += &["\np", "m01", "m02", "D1", "C1", &amount, "EUR", &date].join(separator);
    }
    read_records(text)
}

fn read_amounts(separator: &str, amounts: &[&str]) -> Result<Vec<u64>, InputError> {
    let cells: Vec<_> = amounts.iter().map(|&amount| (amount, "2027-01-08")).collect();
    let records = read_cells(separator, &cells)?;
    Ok(records.iter().map(|record| record.validate().unwrap().amount).collect())
}

fn read_dates(dates: &[&str]) -> Result<Vec<String>, InputError> {
    let cells: Vec<_> = dates.iter().map(|&date| ("1", date)).collect();
    Ok(read_cells(",", &cells)?.into_iter().map(|record| record.settlement_date).collect())
}

#[test]
fn saved_variants_equal_the_clean_file() {
    let clean = format!("{HEADER},debtor_name\n{ROW},\"Müller. Ltd\"\n{ROW},Zoë\n");
    let expected = read_records(&clean).unwrap();
    assert_eq!(expected[0].debtor_name.as_deref(), Some("Müller. Ltd"));
    assert_eq!(expected.len(), 2);
    let utf16 =
        format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
    assert_eq!(read_records(utf16).unwrap(), expected);
    for variant in [
        format!("\u{feff}{clean}"),
        clean.trim_end().to_owned(),
        clean.replace('\n', "\r\n"),
        clean.replace('\n', "\r"),
        clean.replace('\n', ",\n,,,\n  \n\n"),
        clean.replace(',', ", "),
        clean.replace(',', "\t"),
        clean.replace(',', "|"),
        format!("sep=;\n{}", clean.replace(',', ";").replace("1250.50", "1.250,50")),
        format!("Payments, January 2027\n\n{clean}"),
        clean.replace("payment_id", "Payment ID ").replace("settlement_date", "SettlementDate"),
        clean.replace("EUR", "eur"),
        format!("{clean}{HEADER},debtor_name\n"),
        format!(",{}", clean.replace("\np1", "\n7,p1")),
    ] {
        assert_eq!(read_records(&variant).as_ref(), Ok(&expected), "{variant:?}");
    }
}

#[test]
fn lines_count_blank_rows_and_quoted_line_breaks() {
    for line_end in ["\n", "\r\n", "\r"] {
        let text = format!("Title\n\n{HEADER},note\n{ROW},\"a\nb\"\n\n{ROW},\n{ROW},")
            .replace('\n', line_end);
        let mut payments = read_payments(text.as_bytes(), PaymentOptions::default()).unwrap();
        let lines: Vec<u64> = payments.by_ref().map(|payment| payment.unwrap().0).collect();
        assert_eq!(lines, [4, 7, 8], "{line_end:?}");
        assert_eq!(payments.get_warnings(), ["column \"note\" is ignored"]);
    }
}

#[test]
fn rows_cross_buffer_boundaries() {
    let rows =
        (0..20_000).map(|index| format!("{ROW},{0}Zoë {index}{0}\r\n", ["", "", "\""][index % 3]));
    let text = format!("{HEADER},debtor_name\r\n{}", String::from_iter(rows));
    let payments = read_payments(text.as_bytes(), PaymentOptions::default()).unwrap();
    let names = payments.map(Result::unwrap).map(|(line, record)| (line, record.debtor_name));
    assert!(names.eq((0..20_000).map(|index| (index + 2, Some(format!("Zoë {index}"))))));
}

#[test]
fn ambiguous_amounts_follow_the_file_or_are_errors() {
    assert_eq!(
        read_amounts(",", &["8.850", "1.25e3", "EUR 5", "0.125e2"]),
        Ok(vec![885, 125_000, 500, 1250])
    );
    assert_eq!(read_amounts(",", &["1,000", "12,34,567.50"]), Ok(vec![100_000, 123_456_750]));
    assert_eq!(read_amounts(";", &["1.000", "12,5"]), Ok(vec![100_000, 1250]));
    assert_eq!(read_amounts(";", &["1.000", "12.5"]), Ok(vec![100, 1250]));
    for (separator, amounts) in [
        (",", &["1,000"][..]),
        (";", &["1.000"]),
        ("\t", &["1.000"]),
        (";", &["1.000", "1.5", "1,5"]),
    ] {
        assert_error(read_amounts(separator, amounts), "line 2: amount: is ambiguous");
    }
    for amount in ["1.23457E+11", "1.23457e+06", "1.2346e+06", "1.235e+06"] {
        assert_error(read_amounts(",", &[amount]), "scientific notation");
    }
    assert_error(read_amounts(",", &["(5.00)"]), "negative");
    for amount in ["1,23,4", "12 34", "1e99999", "5 USD", "n/a"] {
        assert_error(read_amounts(",", &[amount]), "amount: expected a decimal number");
    }
}

#[test]
fn file_that_may_end_within_the_day_of_its_last_date_is_an_error() {
    let read_last_date = |ending: &str| {
        let header =
            "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date";
        let text = format!("{header}\na,m01,m02,D1,C1,5,EUR,{ending}");
        let mut rows = curlew_formats::read_payments(text.as_bytes(), Default::default())?;
        rows.next().unwrap().map(|(_, record)| record.settlement_date)
    };
    for ending in ["2027-01-1", "2027-10-2", "2027/1/3", "2027.01.1"] {
        assert_error(
            read_last_date(ending),
            "line 2: settlement_date: the file ends within a date",
        );
    }
    for ending in
        ["2027-01-1\n", "2027-01-01", "2027/1/8", "2027-02-3", "1.1.2027", "2027-1-1 0:00"]
    {
        assert!(read_last_date(ending).is_ok(), "{ending}");
    }
}

#[test]
fn ambiguous_dates_follow_the_file_or_are_errors() {
    for date in [
        "2027/1/8",
        "08.01.2027",
        "8 Jan 2027",
        "January 8, 2027",
        "20270108",
        "2027-01-08 00:00:00",
    ] {
        assert_eq!(read_dates(&[date]).unwrap(), ["2027-01-08"], "{date}");
    }
    assert_eq!(read_dates(&["1/2/2027", "13/2/2027"]).unwrap(), ["2027-02-01", "2027-02-13"]);
    assert_eq!(read_dates(&["1/2/2027", "2/13/2027"]).unwrap(), ["2027-01-02", "2027-02-13"]);
    assert_error(read_dates(&["1/2/2027"]), "line 2: settlement_date: is ambiguous");
    assert_error(read_dates(&["13/2/2027", "2/13/2027"]), "is ambiguous");
    for date in ["46395", "08/01/27", "27-01-08", "2027-02-30"] {
        assert_error(read_dates(&[date]), "settlement_date: expected a date");
    }
}

#[test]
fn party_in_an_unknown_column_is_an_error() {
    for title in ["Ultimate Debtor", "intermediary_bic", "LEI", "beneficiary"] {
        assert_error(read_records(format!("{HEADER},{title}\n{ROW},x")), "would not be screened");
    }
    let text = format!("{HEADER},extra\n{ROW},DE89370400440532013000");
    assert_error(read_records(text), "line 2: extra: the column seems to name a party");
    let text = format!(
        "{HEADER},debtor_country,memo,other_identifier_1,Other Names\n{ROW},DE,RF18539007547034,A1,B;C"
    );
    let record = read_records(text).unwrap().remove(0);
    assert_eq!(record.other_identifiers, ["A1"]);
    assert_eq!(record.other_names, ["B", "C"]);
}

#[test]
fn corrupt_files_name_the_cause() {
    let named_header = format!("{HEADER},debtor_name");
    for (text, expected) in [
        (" \n".to_owned(), "the file is empty"),
        ("a,b\n1,2".to_owned(), "no header found"),
        ("PK\x03\x04".to_owned(), "workbook"),
        (HEADER.to_owned(), "the file has no payments"),
        (HEADER.replace(",amount", ""), "line 1: the header has no column amount"),
        (format!("{HEADER},Amount\n{ROW},1"), "amount: the column occurs twice"),
        (format!("{ROW}\n{HEADER}\n{ROW}"), "line 1: a data row precedes the header"),
        (format!("{HEADER}\n{ROW},Acme"), "line 2: cell 9 has no column name"),
        (format!("{named_header}\n{ROW}"), "line 2: expected 9 cells, found 8"),
        (format!("{named_header}\n{ROW},\"Acme\n{ROW},B\n"), "line 2: a quote is not closed"),
        (format!("{named_header}\n{ROW},\"Acme\n{ROW},\"B\"\n"), "line 2: a quoted cell spans"),
        (format!("{named_header}\n{ROW},{}\n", "x".repeat(2 << 20)), "longer than 1 MiB"),
        (
            format!("{HEADER}\n{}", ROW.replace("D1", "1.23457E+11")),
            "debtor: is in a spreadsheet's",
        ),
    ] {
        assert_error(read_records(text), expected);
    }
    let latin1 = [format!("{named_header}\n{ROW},M").as_bytes(), b"\xfcller"].concat();
    assert_error(read_records(latin1), "line 2: text is not UTF-8");
}

#[test]
fn writer_keeps_formulas_as_text() {
    let mut record = read_records(format!("{HEADER}\n{ROW}")).unwrap().remove(0);
    record.payment_id = "=1+1".into();
    let mut writer = PaymentWriter::new(Vec::new()).unwrap();
    writer.write_payment(&record).unwrap();
    assert!(String::from_utf8(writer.finish().unwrap()).unwrap().contains("\n'=1+1,m01"));
}

#[test]
fn every_spelling_of_an_amount_shows_the_decimal_mark() {
    for evidence in ["EUR 1.250,50", "1250,50 eur", "+1250,50", "'+1250,50", "1,2505e3"] {
        let amounts = read_amounts(",", &["EUR 250.000", evidence]);
        assert_eq!(amounts, Ok(vec![25_000_000, 125_050]), "{evidence}");
    }
}

#[test]
fn decimal_mark_beyond_the_sample_refutes_an_earlier_reading() {
    let amounts = [&["250.000"][..], &["1"; 10_000], &["1250,50"]].concat();
    assert_error(
        read_amounts(",", &amounts),
        "line 10003: amount: has the decimal mark ',', so the value on line 2 is ambiguous",
    );
}

#[test]
fn payment_above_the_header_is_an_error_in_any_spelling() {
    let table = format!("{HEADER}\n{ROW}\n").replace(',', ";");
    for amount in ["10,50", "EUR 1 250,50", "1'250.50", "€5", ""] {
        let text = format!("p0;m01;m02;D1;C1;{amount};EUR;08.01.2027\n{table}");
        assert_error(read_records(text), "line 1: a data row precedes the header");
    }
    assert_error(read_records(format!("{ROW}\n{table}")), "line 1: a data row precedes");
    for title in ["Payments, January 8, 2027", "Total;;;;;1.250,50", "Id;From;To;Payer;Payee;Sum"] {
        assert_eq!(read_records(format!("{title}\n{table}")).unwrap().len(), 1, "{title}");
    }
}

#[test]
fn unclosed_quote_never_merges_two_rows() {
    let header = format!("{HEADER},debtor_name,creditor_name");
    for text in [
        format!("{header}\n{ROW},A,\"B\n{ROW},OOO \"C\",\n"),
        format!("{header}\n{ROW},A,\"B\n{ROW},C 12\",\n"),
        format!("{header},,\n{ROW},A,\"B\n{ROW},C,D\"\n"),
        format!("{header}\n{ROW},A,\"B\n{ROW}\"\n"),
        format!("{HEADER},\"note\n{ROW},12\"\n{ROW},x\n"),
        format!("\"Title\n{ROW}\"\n{HEADER}\n{ROW}\n"),
    ] {
        assert_error(read_records(text), "a quote is not closed");
    }
    let text = format!("{HEADER},note\n{ROW},\"Unit 1, Quay Street\n12, Leeds, West, UK, LS1\"\n");
    assert_eq!(read_records(text).unwrap().len(), 1);
}

#[test]
fn wallet_in_an_address_column_of_any_title_is_an_error() {
    let read_column = |title, cell| read_records(format!("{HEADER},{title}\n{ROW},{cell}"));
    for title in ["btc_address", "Payout Address", "trxAddr"] {
        assert_error(
            read_column(title, "1A1zP1eP5QGefi2DMPTfTL5SLmv7DivfNa"),
            "would not be screened",
        );
        assert!(read_column(title, "12 Quay Street").is_ok(), "{title}");
    }
}

#[test]
fn quoted_list_of_several_lines_is_one_cell() {
    for cell in [
        "Invoices:\nINV-1, 2027-01-01, 100.00, EUR, paid",
        "Invoices 1, 2, 3, 4, 5,\n6, 7, 8, 9, 10",
        "A-1, 2027-01-01, 1.00, USD, open\r\nA-2, 2027-01-02, 2.00, USD, paid\r\n",
    ] {
        let text = format!("{HEADER},memo\n{ROW},\"{cell}\"\n{ROW},x\n");
        assert_eq!(read_records(text).unwrap().len(), 2, "{cell}");
    }
}

#[test]
fn unclosed_quote_merges_no_rows_with_spaces_after_their_separators() {
    let invalid_row = ROW.replace("EUR", "EURO");
    for text in [
        format!("{HEADER},memo\n{ROW},\"a\n{ROW},b\"\n"),
        format!("{HEADER},memo\n{ROW},\"a\n{ROW}\"\n"),
        format!("{HEADER},memo\n{ROW},\"a\n{invalid_row},b\"\n"),
        format!("{HEADER},memo\n{ROW},\"a\n{invalid_row},b\nc\"\n"),
        format!("memo,{HEADER}\n\"a,{ROW}\nb, c\",{ROW}\n"),
        format!("{HEADER},memo\n{ROW},\"a\n{}\"\n", ROW.replace("D1,", "")),
    ] {
        assert_error(read_records(text.replace(',', ", ")), "a quote is not closed");
    }
}

#[test]
fn paid_by_column_may_hold_only_payment_methods() {
    let read_column = |cell| read_records(format!("{HEADER},Paid by\n{ROW},card\n{ROW},{cell}"));
    for cell in ["Bank transfer", "SEPA_DIRECT_DEBIT", "cheque", "N/A", ""] {
        assert_eq!(read_column(cell).unwrap().len(), 2, "{cell}");
    }
    for cell in ["Ivan Examplov", "Credit Bank", "Card Ltd", "12345678"] {
        assert_error(read_column(cell), "line 3: Paid by: the column seems to name a party");
    }
}

#[test]
fn party_in_an_ignored_column_is_found_in_any_spelling() {
    let read_column = |title, cell| read_records(format!("{HEADER},{title}\n{ROW},{cell}"));
    for title in
        ["beneficiary_wallet_address", "Name and address", "swift_address", "instdAgt", "Pay to"]
    {
        assert_error(read_column(title, "x"), "would not be screened");
    }
    for cell in [
        "DE89 3704 0044 0532 0130 00",
        "de89-3704-0044-0532-0130-00",
        "IBAN: DE 89 370 400 44 0532013000",
        "shrk gb 2l xxx",
        "via SHRKGB2LXXX",
        "LEI TEST00SHRIKE00000119",
        "0x5a1b5a1b5a1b5a1b5a1b5a1b5a1b5a1b5a1b5a1b",
    ] {
        assert_error(read_column("extra", cell), "would not be screened");
    }
    for (title, cell) in
        [("debtor_address", "1 Quay Street"), ("extra", "SUPPLIER RF18 5390 0754 7034")]
    {
        assert!(read_column(title, cell).is_ok(), "{title}");
    }
}

#[test]
fn rounded_party_that_an_earlier_release_accepted_can_be_repeated() {
    for (title, cell) in [("creditor_agent", "1.5E+3"), ("other_identifiers", "1.0277E+12")] {
        let records = read_records(format!("{HEADER},{title}\n{ROW},{cell}")).unwrap();
        assert!(records[0].parse_fields().is_ok() && records[0].validate().is_err(), "{cell}");
    }
}

#[test]
fn rounded_number_is_an_error_in_every_party_column() {
    for title in ["creditor_agent", "other_identifier_1", "other_names"] {
        for cell in ["1.0277E+12", "\"1,0277E+012\"", "1.0277e+12", "1E+12", "1.0277E12"] {
            let result =
                read_records(format!("{HEADER},{title}\n{ROW},{cell}")).and_then(|records| {
                    records[0]
                        .validate()
                        .map(drop)
                        .map_err(|it| InputError::from_payment_error(2, it))
                });
            assert_error(result, "scientific");
        }
    }
    assert!(read_records(format!("{HEADER},other_identifiers\n{ROW},1E12;1.E-TRADE+12")).is_ok());
}

#[test]
fn time_after_a_comma_a_gap_or_a_compact_date_is_ignored() {
    let header = "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date";
    for cell in [
        "1/18/2027, 10:00:00 AM",
        "18.01.2027, 14:30",
        "Jan 18 2027  1:00PM",
        "20270118T103000",
        "20270118T103000+01:00",
    ] {
        let records = read_records(format!("{header}\np,m01,m02,D,C,1,EUR,\"{cell}\"")).unwrap();
        assert_eq!(records[0].settlement_date, "2027-01-18", "{cell}");
    }
}

const TEXT: &str = "[a-z'=@\"é-]([a-zé ,;'\"\n]{0,8}[a-z\"])?";

proptest! {
    #![proptest_config(common::build_config())]

    #[test]
    fn written_payments_read_back(
        rows in collection::vec((TEXT, TEXT, option::of(TEXT), collection::vec("[A-Z+][0-9]{3}", 0..3), 1..1u64 << 48, "EUR|JPY|KWD"), 1..8),
    ) {
        let template = read_records(format!("{HEADER}\n{ROW}")).unwrap().remove(0);
        let mut writer = PaymentWriter::new(Vec::new()).unwrap();
        let mut records = Vec::new();
        for (payment_id, debtor, creditor_name, other_identifiers, amount, currency) in rows {
            let amount = format_amount(amount, currency.parse().unwrap());
            let record = PaymentRecord { payment_id, debtor, creditor_name, other_identifiers, amount, currency, ..template.clone() };
            writer.write_payment(&record).unwrap();
            records.push(record);
        }
        prop_assert_eq!(read_records(writer.finish().unwrap()), Ok(records));
    }

    #[test]
    fn list_values_with_separators_read_back(
        values in collection::vec("[a\";|]([a\";|\n ]{0,4}[a\";|])?", 0..4),
    ) {
        let mut record = read_records(format!("{HEADER}\n{ROW}")).unwrap().remove(0);
        [record.other_identifiers, record.other_names, record.address_lines] = [(); 3].map(|()| values.clone());
        let mut writer = PaymentWriter::new(Vec::new()).unwrap();
        writer.write_payment(&record).unwrap();
        prop_assert_eq!(read_records(writer.finish().unwrap()), Ok(vec![record]));
    }

    #[test]
    fn grouped_amounts_keep_their_value(
        amount in 1..1u64 << 48,
        marks in prop::sample::select(vec![(',', "."), ('.', ","), ('\u{a0}', ","), ('\'', ".")]),
    ) {
        let mut text = format_amount(amount, Currency(*b"EUR")).replace('.', marks.1);
        for index in (1..text.len() - 3).rev().skip(2).step_by(3) {
            text.insert(index, marks.0);
        }
        prop_assert_eq!(read_amounts(";", &[&text]), Ok(vec![amount]));
    }

    #[test]
    fn corrupt_row_gives_a_located_error_or_no_extra_payment(
        index in 0..ROW.len(),
        insertion in "[,;\"\r\n .eE0-9é\u{1a}-]{1,6}",
    ) {
        match read_records(format!("{HEADER}\n{}{insertion}{}\n", &ROW[..index], &ROW[index..])) {
            Ok(records) => prop_assert_eq!(records.len(), 1),
            Err(error) => prop_assert!(error.line() >= Some(2), "{}", error),
        }
    }
}

#[test]
fn unquoted_separator_before_an_empty_last_column_is_an_error() {
    let header = "payment_id,member,counterparty,debtor,creditor,currency,settlement_date";
    let row = "p1,m01,m02,D1,C1,EUR,2027-01-08";
    let read_rows = |columns: &str, rows: &[&str]| {
        let rows = rows.iter().map(|cells| format!("\n{row},{cells}"));
        read_records(format!("{header},{columns}{}", String::from_iter(rows)))
    };
    for (columns, rows, expected) in [
        ("amount,creditor_name", &["250,000.00,"][..], "line 2: amount: the row has 10 cells"),
        ("amount,creditor_name,note", &["250,000.00,,"], "line 2: amount:"),
        ("amount,creditor_name", &["250,50,", "7,25,"], "line 2: amount:"),
        ("amount,creditor_name,note", &["5,Examplov, Ivan,"], "line 2: creditor_name:"),
        ("amount,creditor_name,note", &["\"5\",Examplov, Ivan,"], "line 2: creditor_name:"),
        ("amount,creditor_name,note", &["5,Knot,", "5,Examplov,Ivan,"], "line 3:"),
        ("amount,creditor_name,", &["5,Knot", "250,000.00,"], "line 3: amount:"),
        ("amount,creditor_name", &["5,Knot,", "250,000.00,,"], "line 3: amount:"),
    ] {
        assert_error(read_rows(columns, rows), expected);
    }
    let expected = read_rows("amount,creditor_name", &["5,Knot", "7,3 Quays"]).unwrap();
    for rows in [["5,Knot,", "7,3 Quays,"], ["5,Knot,,", "7,3 Quays,,"]] {
        assert_eq!(read_rows("amount,creditor_name", &rows).unwrap(), expected);
    }
    let mixed_rows = read_records(format!("{HEADER},note\n{ROW},a\n{ROW},a,\n")).unwrap();
    assert_eq!(mixed_rows[0], mixed_rows[1]);
}

#[test]
fn new_payment_id_is_no_error_value_placeholder_or_marked_text() {
    let record = read_records(format!("{HEADER}\n{ROW}")).unwrap().remove(0);
    let create_record = |id: &str| PaymentRecord { payment_id: id.into(), ..record.clone() };
    for id in ["#N/A", "#REF!", "#DIV/0!", "NULL", "n/a", "None", "\u{feff}p1"] {
        let record = create_record(id);
        assert_eq!(record.validate().err().map(|it| it.field()), Some("payment_id"), "{id:?}");
        assert!(record.parse_fields().is_ok(), "an earlier payment may have the id {id:?}");
    }
    assert!(curlew_formats::validate_new_row(&create_record("-")).is_err());
    for id in ["#1", "NA-1", "0", "nullable"] {
        assert!(curlew_formats::validate_new_row(&create_record(id)).is_ok(), "{id:?}");
    }
    let text = format!("{HEADER},original_payment_id\n{ROW},#N/A");
    assert_error(read_records(text), "line 2: original_payment_id: is a spreadsheet's error");
}
