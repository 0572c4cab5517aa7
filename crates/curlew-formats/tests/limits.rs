//! The limits file.

mod common;

use common::{assert_error, write_file};
use curlew_formats::{InputError, read_limits};
use curlew_rules::{Currency, LimitRow, MemberDirectory, MemberId};

fn read_rows(rows: &str) -> Result<Vec<LimitRow>, InputError> {
    let header = "Limits 2027\nMember;Counterparty;Currency;Transaction Limit;Daily Limit";
    let directory = MemberDirectory::new(["m01", "m02"]).unwrap();
    read_limits(write_file(format!("{header}\n{rows}")), &directory)
}

#[test]
fn rows_are_converted_to_minor_units_and_repeats_are_dropped() {
    let rows = read_rows("*;*;eur;1.000;2.000,50\nM02;m01;JPY;0;5\n*;*;EUR;1000;2000,5").unwrap();
    let default_row = LimitRow {
        member: None,
        counterparty: None,
        currency: Currency(*b"EUR"),
        transaction_limit: 100_000,
        daily_limit: 200_050,
    };
    let pair_row = LimitRow {
        member: Some(MemberId(1)),
        counterparty: Some(MemberId(0)),
        currency: Currency(*b"JPY"),
        transaction_limit: 0,
        daily_limit: 5,
    };
    assert_eq!(rows, [default_row, pair_row]);
}

#[test]
fn invalid_rows_name_the_line_and_field() {
    for (rows, expected) in [
        ("", "no limits"),
        ("m03;*;EUR;1;1", "line 3: member: \"m03\" is neither"),
        ("*;;EUR;1;1", "line 3: counterparty:"),
        ("*;*;EURO;1;1", "line 3: currency:"),
        ("*;*;EUR;-1;1", "line 3: transaction_limit: must not be negative"),
        ("*;*;JPY;1;1,5", "line 3: daily_limit: has a nonzero digit"),
        ("*;*;EUR;1;", "line 3: daily_limit: expected a decimal"),
        ("*;*;EUR;1;1\n*;*;EUR;2;1", "line 4: line 3 has other limits"),
    ] {
        assert_error(read_rows(rows), expected);
    }
}

#[test]
fn limits_are_sampled_like_amounts_and_none_is_taken_for_a_title() {
    let header = "member,counterparty,currency,transaction_limit,daily_limit";
    let row = "*,*,EUR,EUR 1.000,\"EUR 2.000,50\"";
    let directory = MemberDirectory::new(["m01"]).unwrap();
    let read_text = |text: String| read_limits(write_file(text), &directory);
    assert_eq!(read_text(format!("{header}\n{row}")).unwrap()[0].transaction_limit, 100_000);
    assert_error(read_text(format!("{row}\n{header}\n{row}")), "line 1: a data row precedes");
}

#[test]
fn unknown_column_is_an_error_that_names_it() {
    let header = "member,counterparty,currency,transaction_limit,daily_limit";
    let directory = MemberDirectory::new(["m01"]).unwrap();
    let read_text = |text: String| read_limits(write_file(text), &directory);
    for (title, cell) in [("monthly_limit", "5"), ("Valid Until", "2027-01-08"), ("note_limit", "")]
    {
        let expected = format!("line 1: {title}: the column is unknown");
        assert_error(read_text(format!("{header},{title}\n*,*,EUR,1,2,{cell}")), &expected);
        assert_error(read_text(format!("{title},{header}\n{cell},*,*,EUR,1,2")), &expected);
    }
    assert_eq!(read_text(format!("Note,{header},Remarks\na,*,*,EUR,1,2,b")).unwrap().len(), 1);
    // Row numbers and trailing separators have no title.
    assert_eq!(read_text(format!(",{header},,\n0,*,*,EUR,1,2,,")).unwrap().len(), 1);
}
