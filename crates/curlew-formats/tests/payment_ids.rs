//! The payment ids of ISO 20022 transactions.

mod common;

use std::collections::HashMap;

use common::read_records;
use curlew_formats::{LocatedPayment, PaymentOptions, read_payments};

/// Returns the ids of a message with one transaction for each content of `PmtId`.
fn read_ids(business_id: &str, message_id: &str, references: &[&str]) -> Vec<String> {
    let agent = "<FinInstnId><BICFI>ALFADEFF</BICFI></FinInstnId>";
    let transactions = String::from_iter(references.iter().map(|references| {
        format!(
            "<CdtTrfTxInf><PmtId>{references}</PmtId><IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt>
            <Dbtr>{agent}</Dbtr><Cdtr>{agent}</Cdtr></CdtTrfTxInf>"
        )
    }));
    let records = read_records(format!(
        "<Envelope><AppHdr><BizMsgIdr>{business_id}</BizMsgIdr></AppHdr><FICdtTrf><GrpHdr>
        <MsgId>{message_id}</MsgId><NbOfTxs>{}</NbOfTxs><IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>
        </GrpHdr>{transactions}</FICdtTrf></Envelope>",
        references.len()
    ));
    records.unwrap().into_iter().map(|record| record.payment_id).collect()
}

#[test]
fn separators_in_references_give_no_equal_ids() {
    let parts = ["", "/", "//", "2", "%", "%2F", "%25"];
    let mut texts = Vec::from_iter(parts.iter().flat_map(|first| {
        parts.iter().flat_map(move |last| [format!("2{first}{last}"), format!("{first}2{last}")])
    }));
    texts.sort();
    texts.dedup();
    let mut sources_by_id = HashMap::new();
    for message_id in &texts {
        for reference in &texts {
            let element = format!("<EndToEndId>{reference}</EndToEndId>");
            for id in read_ids("B", message_id, &[&element, &element]) {
                let other = sources_by_id.insert(id, (message_id, reference));
                assert_eq!(other, None, "{message_id} and {reference}");
            }
        }
    }
}

#[test]
fn any_other_reference_distinguishes_the_payments_of_a_constant_message_id() {
    for (message_id, reference) in
        [("NONREF", "NOTPROVIDED"), ("NOTPROVIDED", "INV-1"), ("000", "INV-1"), ("TREASURY", "n/a")]
    {
        let read_id = |business_id: &str, name: &str, value: &str| {
            let references =
                format!("<EndToEndId>{reference}</EndToEndId><{name}>{value}</{name}>");
            read_ids(business_id, message_id, &[&references]).remove(0)
        };
        for name in ["InstrId", "TxId", "UETR"] {
            for prefix in [String::new(), "x".repeat(130)] {
                let [first, second] = [1, 2].map(|it| read_id("B", name, &format!("{prefix}{it}")));
                assert_ne!(first, second, "{message_id}: {name}");
            }
        }
        assert_ne!(read_id("B1", "InstrId", "1"), read_id("B2", "InstrId", "1"));
        assert_eq!(read_id("B1", "UETR", "1"), read_id("", "UETR", "1"));
    }
}

#[test]
fn unambiguous_id_is_the_message_id_and_the_end_to_end_id() {
    let references = ["INV/7 50%", "NOTPROVIDED", "NOTPROVIDED"]
        .map(|it| format!("<InstrId>1</InstrId><EndToEndId>{it}</EndToEndId><UETR>2</UETR>"));
    assert_eq!(
        read_ids("B", "M-1", &references.each_ref().map(String::as_str)),
        ["M-1/INV/7 50%", "M-1/NOTPROVIDED", "M-1/NOTPROVIDED//2"]
    );
}

#[test]
fn former_record_has_the_address_lines_of_release_0_2_0() {
    let address = "<PstlAdr><CareOf>Knot</CareOf><AdrLine>c/o Stilt</AdrLine></PstlAdr>";
    let text = include_str!("fixtures/pacs008.xml")
        .replace("Godwit Inc</Nm>", &format!("Godwit Inc</Nm>{address}"));
    let mut reader = read_payments(text.as_bytes(), PaymentOptions::default()).unwrap();
    assert!(reader.read_with_origin().unwrap().unwrap().1.former_records.is_empty());
    let ((_, record), origin) = reader.read_with_origin().unwrap().unwrap();
    assert_eq!(record.address_lines, ["Stilt", "Knot"]);
    assert_eq!(origin.former_records[0].address_lines, ["Stilt"]);
}

#[test]
fn former_record_of_a_table_has_the_lists_of_release_0_2_0() {
    let header = "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date,ship_to,other_names";
    for (cell, expected) in [("A\nB", ["A", "B"]), (r#"""A;B"""#, ["\"A", "B\""])] {
        let text = format!("{header}\np,m01,m02,D,C,1,EUR,2027-01-08,Hamburg,\"{cell}\"");
        let mut reader = read_payments(text.as_bytes(), PaymentOptions::default()).unwrap();
        let former = reader.read_with_origin().unwrap().unwrap().1.former_records.remove(0);
        assert_eq!(former.other_names, expected);
        assert!(former.address_lines.is_empty());
    }
}

const UETR: &str = "174c245f-2682-4291-ad67-2a41e530cd27";

/// Returns the payment of a message of type `element` from `ALFADEFF`.
fn read_transaction(element: &str, header: &str, ids: &str, receiver: &str) -> LocatedPayment {
    let [debtor, creditor] =
        ["ALFADEFF", receiver].map(|bic| format!("<FinInstnId><BICFI>{bic}</BICFI></FinInstnId>"));
    let text = format!(
        "<{element}><GrpHdr>{header}<NbOfTxs>1</NbOfTxs><IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt></GrpHdr>
        <CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId>{ids}</PmtId><IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt>
        <Dbtr>{debtor}</Dbtr><Cdtr>{creditor}</Cdtr></CdtTrfTxInf></{element}>"
    );
    let mut reader = read_payments(text.as_bytes(), PaymentOptions::default()).unwrap();
    reader.read_with_origin().unwrap().unwrap()
}

#[test]
fn transaction_in_another_message_is_the_same_payment() {
    let read_message = |message_id: &str, uetr: &str| {
        let ids = format!("<InstrId>{message_id}</InstrId><UETR>{uetr}</UETR>");
        read_transaction("FICdtTrf", &format!("<MsgId>{message_id}</MsgId>"), &ids, "BETAGB2L")
    };
    let ((_, expected), origin) = read_message("M-1", UETR);
    assert_eq!(expected.payment_id, format!("pacs.009:{UETR}"));
    for uetr in [
        UETR.into(),
        UETR.to_uppercase(),
        UETR.replace('-', ""),
        format!("{{{UETR}}}"),
        format!("urn:uuid:{UETR}"),
    ] {
        assert_eq!(read_message("M-2", &uetr).0.1, expected, "{uetr}");
    }
    let former = origin.get_message_record(&expected).unwrap();
    assert_eq!(
        [&*former.payment_id, &former.message_references],
        ["M-1/E", &format!("M-1/M-1/{UETR}")]
    );
    for uetr in ["", "NOTPROVIDED", "00000000-0000-4000-8000-000000000000", &"0".repeat(32)] {
        assert_eq!(read_message("M-1", uetr).0.1.payment_id, "M-1/E", "{uetr}");
    }
}

#[test]
fn covers_and_internal_hops_of_one_uetr_are_distinct_payments() {
    let ids = [
        ("FIToFICstmrCdtTrf", "COVE", "BETAGB2L"),
        ("FIToFICstmrCdtTrf", "INDA", "ALFADEFF"),
        ("FICdtTrf", "COVE", "BETAGB2L"),
        ("FICdtTrf", "INDA", "BETAGB2L"),
    ]
    .map(|(element, method, receiver)| {
        let header =
            format!("<MsgId>M-1</MsgId><SttlmInf><SttlmMtd>{method}</SttlmMtd></SttlmInf>");
        let ((_, record), _) =
            read_transaction(element, &header, &format!("<UETR>{UETR}</UETR>"), receiver);
        record.payment_id.replace(UETR, "U")
    });
    assert_eq!(ids, ["pacs.008:U", "pacs.008:U:internal", "pacs.009.adv:U", "pacs.009:U"]);
}

#[test]
fn uetr_that_a_message_repeats_has_conflicting_references() {
    let text = include_str!("fixtures/pacs008.xml")
        .replace("</PmtId>", &format!("<UETR>{UETR}</UETR></PmtId>"));
    let records = read_records(text).unwrap();
    assert_eq!(records[0].payment_id, records[1].payment_id);
    assert_ne!(records[0].message_references, records[1].message_references);
}

#[test]
fn former_record_has_the_byte_order_mark_that_release_0_2_0_kept() {
    let header = "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date";
    for (cell, expected_id, expected_former_id) in [
        ("\u{feff}a", "a", "\u{feff}a"),
        ("\u{feff} b ", "b", "\u{feff} b"),
        ("\u{feff}\"c\"", "c", "\u{feff}\"c\""),
    ] {
        let text = format!("{header}\n{cell},m01,m02,D,C,7,EUR,2027-01-07");
        let mut reader = read_payments(text.as_bytes(), PaymentOptions::default()).unwrap();
        let ((_, record), origin) = reader.read_with_origin().unwrap().unwrap();
        assert_eq!(record.payment_id, expected_id);
        assert_eq!(origin.former_records[0].payment_id, expected_former_id);
        assert!(origin.needs_former_fields(&record));
        let former_fields = curlew_formats::format_former_fields(&record, &origin.former_records);
        let actual = curlew_formats::parse_former_fields(&former_fields, &record).unwrap();
        assert_eq!(actual, origin.former_records);
    }
}
