//! Returns as pacs.004 and as a column.

use curlew_formats::{
    InputError, PaymentOptions, PaymentWriter, read_payment_messages, read_payments,
};
use curlew_rules::PaymentRecord;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const UETR: &str = "174c245f-2682-4291-ad67-2a41e530cd27";
const CHAIN: &str = "<RtrChain><Dbtr><Pty><Nm>Stilt</Nm></Pty></Dbtr>\
    <Cdtr><Pty><Nm>Knot</Nm></Pty></Cdtr></RtrChain>";

fn read_records(text: impl AsRef<[u8]>) -> Result<Vec<PaymentRecord>, InputError> {
    read_payments(text.as_ref(), PaymentOptions::default())?.map(|row| Ok(row?.1)).collect()
}

fn format_agent(role: &str, code: &str) -> String {
    format!("<{role}><FinInstnId><BICFI>{code}</BICFI></FinInstnId></{role}>")
}

/// Returns a pacs.004 from BETAGB2L to ALFADEFF with a return of EUR 5 for each of `transactions`.
fn format_message(group: &str, transactions: &[&str]) -> String {
    let agents = format_agent("InstgAgt", "BETAGB2LXXX") + &format_agent("InstdAgt", "ALFADEFF");
    let count = transactions.len();
    let transactions = String::from_iter(transactions.iter().map(|content| {
        format!("\n<TxInf>{content}<RtrdIntrBkSttlmAmt Ccy='EUR'>5</RtrdIntrBkSttlmAmt></TxInf>")
    }));
    format!(
        "<Document><PmtRtr><GrpHdr><MsgId>R-1</MsgId><NbOfTxs>{count}</NbOfTxs>\
         <TtlRtrdIntrBkSttlmAmt Ccy='EUR'>{}</TtlRtrdIntrBkSttlmAmt>\
         <IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>{agents}</GrpHdr>{group}{transactions}</PmtRtr></Document>",
        5 * count
    )
}

fn format_group(message_id: &str, name: &str) -> String {
    format!(
        "<OrgnlGrpInf><OrgnlMsgId>{message_id}</OrgnlMsgId><OrgnlMsgNmId>{name}</OrgnlMsgNmId></OrgnlGrpInf>"
    )
}

fn read_return(content: &str) -> PaymentRecord {
    read_records(format_message("", &[content])).unwrap().remove(0)
}

#[test]
fn return_has_the_returned_amount_and_the_parties_of_its_chain() {
    let content = format!(
        "<RtrId>7</RtrId><OrgnlUETR>{UETR}</OrgnlUETR>\
         <OrgnlIntrBkSttlmAmt Ccy='USD'>9</OrgnlIntrBkSttlmAmt><OrgnlIntrBkSttlmDt>2027-01-04</OrgnlIntrBkSttlmDt>\
         {CHAIN}<RtrRsnInf><Orgtr><Nm>Dunlin</Nm></Orgtr></RtrRsnInf>\
         <OrgnlTxRef><IntrBkSttlmDt>2027-01-04</IntrBkSttlmDt><UltmtDbtr><Pty><Nm>Ruff</Nm></Pty></UltmtDbtr>\
         <Dbtr><Pty><Nm>Knot Ltd</Nm></Pty></Dbtr><DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct></OrgnlTxRef>"
    );
    let expected = serde_json::json!({
        "payment_id": format!("return:alfadeff:pacs.008:{UETR}//7"),
        "original_payment_id": format!("pacs.008:{UETR}"),
        "member": "BETAGB2L", "counterparty": "ALFADEFF",
        "amount": "5", "currency": "EUR", "settlement_date": "2027-01-08",
        "debtor": "", "debtor_name": "Stilt",
        "creditor": "DE89370400440532013000", "creditor_name": "Knot",
        "other_identifiers": ["BETAGB2LXXX", "ALFADEFF"],
        "other_names": ["Dunlin", "Ruff", "Knot Ltd"],
        "message_references": "1",
    });
    assert_eq!(serde_json::json!(read_return(&content)), expected);
}

#[test]
fn every_party_of_the_chain_and_of_the_original_is_screened() {
    let parties = ["UltmtDbtr", "Dbtr", "InitgPty", "Cdtr", "UltmtCdtr"];
    let agents = ["DbtrAgt", "PrvsInstgAgt1", "IntrmyAgt3", "CdtrAgt"];
    let (mut content, mut expected) = (format!("<OrgnlUETR>{UETR}</OrgnlUETR>"), Vec::new());
    for (parent, letter) in [("RtrChain", 'C'), ("OrgnlTxRef", 'O')] {
        content += &format!("<{parent}>");
        for role in parties {
            let [name, id] = ["Name", "ID"].map(|kind| format!("{kind}{letter}{role}"));
            content += &format!(
                "<{role}><Pty><Nm>{name}</Nm><Id><OrgId><Othr><Id>{id}</Id></Othr></OrgId></Id></Pty></{role}>"
            );
            expected.extend([name, id]);
        }
        for (index, role) in agents.into_iter().enumerate() {
            expected.push(format!("BNK{letter}DE2{index}"));
            content += &format_agent(role, expected.last().unwrap());
        }
        for role in ["DbtrAcct", "CdtrAcct"] {
            let id = format!("ID{letter}{role}");
            content += &format!("<{role}><Id><Othr><Id>{id}</Id></Othr></Id></{role}>");
            expected.push(id);
        }
        content += &format!("</{parent}>");
    }
    let record = read_return(&content);
    expected.retain(|value| record.iter_parties().all(|(.., text)| text != value));
    assert_eq!(expected, [""; 0], "these values are not screened");
}

/// As in SEPA: no chain, no `Pty`, and the members only as the agents of the original.
#[test]
fn parties_and_agents_of_the_original_change_their_roles() {
    let agents = format_agent("DbtrAgt", "GAMMFRPP") + &format_agent("CdtrAgt", "DELTITMM");
    let content = format!(
        "<OrgnlEndToEndId>INV/7</OrgnlEndToEndId><OrgnlTxRef><Dbtr><Nm>Knot</Nm></Dbtr>{agents}\
         <Cdtr><Nm>Stilt</Nm></Cdtr></OrgnlTxRef>"
    );
    let message = format_message(&format_group("M-1", "pacs.008.001.02"), &[&content]);
    let record =
        read_records(message.replace("Instg", "X").replace("Instd", "Y")).unwrap().remove(0);
    assert_eq!([record.member, record.counterparty], ["DELTITMM", "GAMMFRPP"]);
    assert_eq!([record.debtor_name, record.creditor_name].map(Option::unwrap), ["Stilt", "Knot"]);
    assert_eq!(record.original_payment_id.unwrap(), "M-1/INV/7//?");
}

#[test]
fn end_to_end_id_without_a_message_is_the_id_of_the_original() {
    let record = read_return(&format!("<OrgnlEndToEndId>inv-1</OrgnlEndToEndId>{CHAIN}"));
    assert_eq!(record.original_payment_id.unwrap(), "inv-1");
}

#[test]
fn original_with_a_uetr_has_the_type_that_its_name_or_its_parties_show() {
    let bank = format_agent("Agt", "GAMMFRPP");
    let banks = format!("<RtrChain><Dbtr>{bank}</Dbtr><Cdtr>{bank}</Cdtr></RtrChain>");
    for (name, chain, expected) in [
        ("pacs.008.001.08", &*banks, "pacs.008"),
        ("PACS.009.001.08", CHAIN, "pacs.009"),
        ("MT202", CHAIN, "pacs.009"),
        ("", &banks, "pacs.009"),
        ("", CHAIN, "pacs.008"),
    ] {
        let (group, uetr) = (format_group("M-1", name), UETR.to_uppercase());
        let record = read_return(&format!("{group}<OrgnlUETR>{uetr}</OrgnlUETR>{chain}"));
        assert_eq!(
            record.original_payment_id.unwrap(),
            format!("{expected}:{UETR}"),
            "{name} {chain}"
        );
    }
}

#[test]
fn resent_return_is_a_repetition_and_another_return_id_is_another_payment() {
    let content = |id: &str| format!("<RtrId>{id}</RtrId><OrgnlUETR>{UETR}</OrgnlUETR>{CHAIN}");
    let first = read_return(&content("7"));
    let resent = format_message("", &[&content("7")]).replace("R-1", "R-2");
    assert_eq!(read_records(resent).unwrap(), std::slice::from_ref(&first));
    let copy = read_records(format_message("", &[&*content("7"); 2])).unwrap().remove(1);
    assert_eq!(copy.payment_id, first.payment_id);
    assert_ne!(copy.message_references, first.message_references);
    assert_ne!(read_return(&content("8")).payment_id, first.payment_id);
    for absent in ["", "NOTPROVIDED"] {
        assert_eq!(
            read_return(&content(absent)).payment_id,
            format!("return:alfadeff:pacs.008:{UETR}")
        );
    }
}

#[test]
fn returns_without_an_end_to_end_id_differ_by_their_transaction_id() {
    let contents = ["T1", "T2"].map(|id| {
        format!("<OrgnlEndToEndId>NOTPROVIDED</OrgnlEndToEndId><OrgnlTxId>{id}</OrgnlTxId>{CHAIN}")
    });
    let message = format_message(&format_group("M-1", "pacs.008"), &[&contents[0], &contents[1]]);
    let ids = Vec::from_iter(read_records(message).unwrap().into_iter().map(|it| it.payment_id));
    assert_eq!(ids, ["T1", "T2"].map(|it| format!("return:alfadeff:M-1/NOTPROVIDED//{it}")));
}

#[test]
fn invalid_return_names_its_cause() {
    let valid = format_message("", &[&format!("<OrgnlUETR>{UETR}</OrgnlUETR>{CHAIN}")]);
    let group = format_group("M-1", "pacs.008");
    for (text, expected) in [
        (valid.replace(UETR, ""), "line 2: OrgnlUETR, OrgnlEndToEndId: none identifies"),
        (
            valid.replace("<RtrdIntrBkSttlmAmt Ccy='EUR'>5", "<RtrdIntrBkSttlmAmt Ccy='EUR'>6"),
            "TtlRtrdIntrBkSttlmAmt differs",
        ),
        (
            valid.replace("<RtrdIntr", "<OrgnlIntr").replace("</RtrdIntr", "</OrgnlIntr"),
            "line 2: RtrdIntrBkSttlmAmt: is missing",
        ),
        (valid.replace(CHAIN, ""), "line 2: RtrChain/Dbtr: is missing"),
        (valid.replace("Knot", ""), "line 2: creditor"),
        (valid.replace("TxInf", "CdtTrfTxInf"), "CdtTrfTxInf: is not part of the message"),
        (valid.replace("PmtRtr", "FICdtTrf"), "TxInf: is not part of the message"),
        (format_message(&group, &[]), "TxInf: is missing; the return of a whole group"),
        (
            valid.replace("</GrpHdr>", &format!("</GrpHdr>{group}{group}")),
            "OrgnlGrpInf: is not part",
        ),
    ] {
        let error = read_records(text).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn reader_of_messages_bounds_a_transaction_and_takes_no_table() {
    let read = |text: &str| {
        let mut reader =
            read_payment_messages(text.as_bytes(), PaymentOptions::default(), 4 << 10)?;
        reader.try_for_each(|row| row.map(drop))
    };
    let content = |count| format!("<OrgnlUETR>{UETR}</OrgnlUETR>{CHAIN}{}", "<a/>".repeat(count));
    assert_eq!(read(&format_message("", &[&*content(800); 3])), Ok(()));
    let error = read(&format_message("", &[&content(1100)])).unwrap_err().to_string();
    assert!(error.contains("longer than 4 KiB"), "{error}");
    assert!(read("payment_id,member\n").unwrap_err().to_string().contains("expected ISO 20022"));
}

#[test]
fn column_makes_only_the_rows_with_an_id_returns() {
    let read_cell = |cell: &str| {
        let text = format!(
            "payment_id;member;counterparty;debtor;creditor;amount;currency;settlement_date;Original Payment ID\n\
             r;m02;m01;D1;C1;5,00;EUR;08.01.2027;{cell}\n"
        );
        read_records(text).map(|mut it| it.remove(0).original_payment_id)
    };
    for (cell, expected) in
        [(" inv-1 ", Some("inv-1")), ("'=1", Some("=1")), ("", None), ("NULL", None)]
    {
        assert_eq!(read_cell(cell).unwrap().as_deref(), expected);
    }
    assert_eq!(read_cell("1,23457E+11").unwrap_err().field(), Some("original_payment_id"));
}

#[test]
fn written_return_keeps_its_link() {
    let record = read_return(&format!("<OrgnlUETR>{UETR}</OrgnlUETR>{CHAIN}"));
    let mut writer = PaymentWriter::new(Vec::new()).unwrap();
    writer.write_payment(&record).unwrap();
    let copy = read_records(writer.finish().unwrap()).unwrap().remove(0);
    assert_eq!(copy.original_payment_id, record.original_payment_id);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn link_is_the_id_of_the_original_transfer_or_has_an_unknown_number(
        message_id in "NONREF|MSG|[A-Z1-9][A-Z0-9/%]{0,34}",
        reference in "NOTPROVIDED|[A-Z1-9][A-Z0-9/%]{0,34}",
        transaction_id in "[A-Z0-9/]{0,9}",
        uetr in "|[0-9a-f]{32}",
    ) {
        let agents = format_agent("InstgAgt", "ALFADEFF") + &format_agent("InstdAgt", "BETAGB2L");
        let original = format!(
            "<FIToFICstmrCdtTrf><GrpHdr><MsgId>{message_id}</MsgId><NbOfTxs>1</NbOfTxs>{agents}</GrpHdr>\
             <CdtTrfTxInf><PmtId><EndToEndId>{reference}</EndToEndId><TxId>{transaction_id}</TxId>\
             <UETR>{uetr}</UETR></PmtId><IntrBkSttlmAmt Ccy='EUR'>5</IntrBkSttlmAmt>\
             <IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt><Dbtr><Nm>Knot</Nm></Dbtr><Cdtr><Nm>Stilt</Nm></Cdtr>\
             </CdtTrfTxInf></FIToFICstmrCdtTrf>"
        );
        let content = format!(
            "{}<OrgnlEndToEndId>{reference}</OrgnlEndToEndId><OrgnlTxId>{transaction_id}</OrgnlTxId>\
             <OrgnlUETR>{uetr}</OrgnlUETR>{CHAIN}",
            format_group(&message_id, "pacs.008.001.08")
        );
        let records = read_records(original + &format_message("", &[&content])).unwrap();
        let (link, id) = (records[1].original_payment_id.as_ref().unwrap(), &records[0].payment_id);
        match uetr.is_empty() {
            false => prop_assert_eq!(link, id),
            true if id.len() <= 125 => prop_assert_eq!(link, &format!("{id}//?")),
            true => prop_assert!(link.len() <= 128 && link.ends_with("//?")),
        }
    }

    #[test]
    fn truncated_return_is_an_error(cut: prop::sample::Index) {
        let text = format_message("", &[&format!("<OrgnlUETR>{UETR}</OrgnlUETR>{CHAIN}")]);
        prop_assert!(read_records(&text[..cut.index(text.len())]).is_err());
    }
}
