//! The payment ids of ISO 20022 transactions.

mod common;

use std::collections::HashMap;

use common::read_records;
use curlew_formats::{PaymentOptions, read_payments};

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
