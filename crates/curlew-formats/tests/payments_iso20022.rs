//! Payments as ISO 20022 messages.

mod common;

use common::{assert_error, read_records, write_file};
use curlew_formats::{InputError, PaymentOptions, read_member_codes, read_payments};
use curlew_rules::PaymentRecord;
use proptest::prelude::*;

const TRANSFERS: &str = include_str!("fixtures/pacs008.xml");
const COVER: &str = include_str!("fixtures/pacs009-cover.xml");

fn read_members(directory: &str) -> Result<Vec<[String; 2]>, InputError> {
    let options = PaymentOptions { member_codes: Some(read_member_codes(write_file(directory))?) };
    let payments = read_payments(TRANSFERS.as_bytes(), options)?;
    payments
        .map(|payment| payment.map(|(_, record)| [record.member, record.counterparty]))
        .collect()
}

#[test]
fn customer_transfer_has_the_settled_amount_and_every_party() {
    let records = read_records(TRANSFERS).unwrap();
    let expected = PaymentRecord {
        address_lines: Vec::new(),
        payment_id: "MSG-7/NOTPROVIDED".into(),
        member: "ALFADEFF".into(),
        counterparty: "BETAGB2L".into(),
        debtor: "DE89370400440532013000".into(),
        creditor: "REG-4711".into(),
        amount: "1250.50".into(),
        currency: "EUR".into(),
        settlement_date: "2027-01-08".into(),
        debtor_name: Some("Müller & Sohn".into()),
        creditor_name: Some("Plover Ltd".into()),
        debtor_agent: Some("ALFADEFF".into()),
        creditor_agent: Some("BETAGB2L001".into()),
        other_identifiers: vec!["MIDDCHZZ".into(), "55501234".into(), "ALFADEFFXXX".into()],
        other_names: vec!["Tern Holding".into()],
    };
    assert_eq!(records[0], expected);
    assert_eq!(records[1].payment_id, "MSG-7/NOTPROVIDED//2");
    assert_eq!(records[1].validate().unwrap().amount, 5000);
}

#[test]
fn cover_payment_counts_once_and_names_the_underlying_parties() {
    let [record] = read_records(COVER).unwrap().try_into().unwrap();
    assert_eq!(
        [&record.member, &record.amount, &record.settlement_date],
        ["ALFADEFF", "900000", "2027-01-08"]
    );
    assert_eq!(record.other_identifiers, ["GAMMJPJT"]);
    assert_eq!(record.other_names, ["Dunlin AG", "Snipe KK"]);
}

#[test]
fn every_message_of_a_batch_is_read_or_reported() {
    assert_eq!(read_records(format!("<Batch>{COVER}{COVER}</Batch>")).unwrap().len(), 2);
    let status = "<Document><FIToFIPmtStsRpt/></Document>";
    assert_error(
        read_records(format!("<Batch>{COVER}{status}</Batch>")),
        "unsupported message type",
    );
    assert_error(read_records(format!("<a><![CDATA[{COVER}]]></a>")), "holds no pacs.008");
}

#[test]
fn missing_settlement_date_uses_the_creation_date_with_a_warning() {
    let text = TRANSFERS.replace("<IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>", "");
    let mut payments = read_payments(text.as_bytes(), PaymentOptions::default()).unwrap();
    let (line, record) = payments.next().unwrap().unwrap();
    assert_eq!((line, record.settlement_date.as_str()), (14, "2027-01-07"));
    assert!(payments.get_warnings()[0].contains("IntrBkSttlmDt is missing in 2"));
}

#[test]
fn invalid_message_yields_no_payment() {
    let own_date = "50</IntrBkSttlmAmt><IntrBkSttlmDt>2027-01-09</IntrBkSttlmDt>";
    for (original, replacement, expected) in [
        ("<NbOfTxs>2", "<NbOfTxs>3", "NbOfTxs is 3"),
        ("1300.5<", "1300.6<", "CtrlSum differs"),
        ("1300.50", "1300.51", "TtlIntrBkSttlmAmt differs"),
        ("\"EUR\">50", "\"USD\">50", "differ in currency"),
        ("50</IntrBkSttlmAmt>", own_date, "a transaction has 2027-01-09"),
        (">50<", ">50.005<", "line 29: IntrBkSttlmAmt: has a nonzero digit"),
        (" Ccy=\"EUR\">50", ">50", "IntrBkSttlmAmt/@Ccy"),
        ("InstdAmt", "IntrBkSttlmAmt", "IntrBkSttlmAmt: occurs twice"),
        ("<Nm>Godwit Inc</Nm>", "", "line 27: creditor:"),
        ("CLRG", &"<a/>".repeat(1000), "GrpHdr: has more than 1000 elements"),
        ("MSG-7", "", "MsgId: is missing"),
        ("&amp;", "&custom;", "undefined entity"),
        ("</Cdtr>", "</Dbtr>", "malformed"),
        ("Godwit Inc", &"<a>".repeat(100), "nested more than 64"),
        ("Godwit Inc", &"x".repeat(9 << 20), "longer than 8 MiB"),
    ] {
        let text = TRANSFERS.replace(original, replacement);
        let mut payments = read_payments(text.as_bytes(), PaymentOptions::default()).unwrap();
        assert_error(payments.next().unwrap(), expected);
        assert!(payments.next().is_none());
    }
}

#[test]
fn header_mismatch_is_reported_before_an_invalid_payment() {
    let text = TRANSFERS.replace("<Nm>Godwit Inc</Nm>", "").replace("1300.5<", "1300.6<");
    assert_error(read_records(text), "CtrlSum differs");
}

#[test]
fn directory_maps_bics_branches_and_routing_numbers() {
    let directory = "member,bic,routing_number\nm01,alfadeff,\nm02,BETAGB2LXXX,\nm03,,011000099\n";
    assert_eq!(read_members(directory).unwrap(), [["m01", "m02"], ["m01", "m03"]]);
    assert_eq!(read_members(&format!("{directory}m04,BETAGB2L001,")).unwrap()[0], ["m01", "m04"]);
    assert_error(
        read_members(&format!("{directory}m04,BETAGB2L,")),
        "line 5: bic: BETAGB2L already",
    );
    assert_error(
        read_members("member,identifier\nm01,ALFADEFF"),
        "line 14: InstdAgt, CdtrAgt, Cdtr:",
    );
}

proptest! {
    #![proptest_config(common::build_config())]

    #[test]
    fn truncated_message_is_an_error(length in 0..TRANSFERS.trim_end().len()) {
        prop_assert!(read_records(&TRANSFERS[..length]).is_err());
    }

    #[test]
    fn corrupt_message_never_loses_a_payment(index in 0..TRANSFERS.len(), byte: u8) {
        let mut bytes = TRANSFERS.as_bytes().to_vec();
        bytes[index] = byte;
        prop_assert_eq!(read_records(bytes).map_or(2, |records| records.len()), 2);
    }
}

#[test]
fn header_text_that_each_payment_copies_is_bounded() {
    let long_text = "M".repeat(100_000);
    let message = TRANSFERS.replacen("<MsgId>", &format!("<MsgId>{long_text}"), 1);
    assert_error(read_records(message), "MsgId: has 100");
    for content in [
        format!("<Nm>{long_text}</Nm>"),
        format!("<BICFI>{long_text}</BICFI>"),
        format!("<PstlAdr><AdrLine>{long_text}</AdrLine></PstlAdr>"),
        format!("<PstlAdr>{}</PstlAdr>", "<AdrLine>a</AdrLine>".repeat(900)),
    ] {
        let agent = format!("<InstgAgt><FinInstnId>{content}</FinInstnId></InstgAgt></GrpHdr>");
        assert_error(read_records(TRANSFERS.replacen("</GrpHdr>", &agent, 1)), "GrpHdr: has ");
    }
}

#[test]
fn declared_encoding_gives_the_same_payments_as_utf_8() {
    let body = TRANSFERS
        .split_once("?>")
        .map_or(TRANSFERS, |(_, body)| body)
        .replace(|it: char| !it.is_ascii(), "");
    for (label, name) in [
        ("ISO-8859-1", "Müller Søn"),
        ("iso-8859-15", "Œuvre €"),
        ("windows-1251", "Кулик"),
        ("Shift_JIS", "千鳥"),
    ] {
        let body = body.replacen("<Nm>", &format!("<Nm>{name} "), 1);
        let expected = read_records(&body).unwrap();
        assert!(expected.iter().flat_map(|it| it.iter_parties()).any(|it| it.2.starts_with(name)));
        let text = format!("<?xml version='1.0' encoding='{label}'?>{body}");
        let (bytes, ..) = encoding_rs::Encoding::for_label(label.as_bytes()).unwrap().encode(&text);
        assert_eq!(read_records(bytes).unwrap(), expected, "{label}");
        assert_eq!(read_records(&text).unwrap(), expected, "{label} saved as UTF-8");
    }
}
