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
        message_references: "MSG-7".into(),
        original_payment_id: None,
        former_fields: String::new(),
        allow_larger_size_class: false,
        address_lines: Vec::new(),
        address_words: Vec::new(),
        other_address_lines: Vec::new(),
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
    assert_error(read_records(format!("<a><![CDATA[{COVER}]]></a>")), "a: holds a message as text");
    assert_error(read_records("<a>text</a>"), "holds no pacs.008");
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

#[test]
fn message_in_another_form_is_not_skipped() {
    let mt103 = "{1:F01ALFADEFFAXXX}{4:\n:20:1\n:32A:270108EUR1,00\n-}";
    let escaped = COVER.replace('<', "&lt;");
    let transaction = "<CdtTrfTxInf><IntrBkSttlmAmt>1</IntrBkSttlmAmt></CdtTrfTxInf>";
    let supplement = format!("<SplmtryData>{COVER}</SplmtryData></FIToFICstmrCdtTrf>");
    for (text, expected) in [
        (format!("{COVER}{mt103}"), "text that is not XML"),
        (format!("{COVER}p1,m01,m02,1.00\n{COVER}"), "text that is not XML"),
        (format!("<a>{mt103}{COVER}</a>"), "text that is not XML"),
        (TRANSFERS.replace("</GrpHdr>", &format!("</GrpHdr>{mt103}")), "text that is not XML"),
        (format!("<a>{COVER}<b>{mt103}</b></a>"), "b: holds a message as text"),
        (format!("<a>{COVER}<b><![CDATA[{COVER}]]></b></a>"), "b: holds a message as text"),
        (format!("<a>{COVER}<b>{escaped}</b></a>"), "b: holds a message as text"),
        (format!("<a>{COVER}<b>{}</b></a>", "PERvY3Vt".repeat(90)), "b: holds a message as text"),
        (format!("<a>{COVER}{transaction}</a>"), "CdtTrfTxInf: unsupported"),
        (format!("<a>{COVER}<LqdtyCdtTrf><Amt Ccy='EUR'>1</Amt></LqdtyCdtTrf></a>"), "unsupported"),
        (format!("<a><AppHdr/>{TRANSFERS}</a><a><AppHdr/><b href='2'/></a>"), "AppHdr: occurs 2"),
        (TRANSFERS.replace("</FIToFICstmrCdtTrf>", &supplement), "is nested in SplmtryData"),
    ] {
        assert_error(read_records(text), expected);
    }
    let signature = format!("<SignatureValue>{}</SignatureValue>", "QUJD".repeat(200));
    let envelope = format!("<a><Ref>R-1</Ref>{signature}{COVER}</a>");
    assert_eq!(read_records(format!("{envelope}\n$\n\u{feff}{envelope}\x1a")).unwrap().len(), 2);
}

#[test]
fn signed_content_is_not_skipped_as_a_signature() {
    let read_envelope = |name: &str, text: &str| {
        read_records(format!("<a>{COVER}<{name}>{}</{name}></a>", text.repeat(200)))
    };
    for (name, text) in [("SignedPayload", "QUJD"), ("SignedData", "QUJD"), ("Token", "PERvY3Vt")] {
        assert_error(read_envelope(name, text), "holds a message as text");
    }
}

#[test]
fn long_parts_of_a_signature_are_skipped() {
    for name in [
        "EncapsulatedTimeStamp",
        "EncapsulatedCRLValue",
        "EncapsulatedOCSPValue",
        "PayloadSignature",
    ] {
        let text = format!("<a>{COVER}<{name}>{}</{name}></a>", "QUJD".repeat(200));
        assert!(read_records(text).is_ok(), "{name}");
    }
}

#[test]
fn json_in_an_envelope_is_skipped_unless_it_may_hold_an_amount() {
    let read_envelope = |json| read_records(format!("<a><Meta>{json}</Meta>{COVER}</a>"));
    for json in [r#"{"queue":"out"}"#, r#"{"retries":3,"route":["a","b"]}"#] {
        assert_eq!(read_envelope(json).unwrap().len(), 1, "{json}");
    }
    for json in [r#"{"amount":5}"#, r#"{ "IntrBkSttlmAmt": 5 }"#, r#"{"v":"EUR5.00"}"#] {
        assert_error(read_envelope(json), "Meta: holds a message as text");
    }
}

#[test]
fn envelope_header_may_repeat_the_amount_of_its_message() {
    let header = "<Header><Message><Amount Ccy='EUR'>1</Amount></Message><Fee Ccy='EUR'/></Header>";
    let envelope = format!("<DataPDU>{header}<Body>{COVER}</Body></DataPDU>");
    assert_eq!(read_records(envelope.repeat(2)).unwrap().len(), 2);
    let text = format!("{envelope}<DataPDU>{header}<Body href='2'/></DataPDU>");
    assert_error(read_records(text), "2 envelope headers have an amount");
    let text = format!("<a>{header}<Body><Amt Ccy='EUR'>1</Amt></Body>{COVER}</a>");
    assert_error(read_records(text), "Amt: unsupported");
}

#[test]
fn batch_may_have_its_own_application_header() {
    let payload = format!("<Pyld><AppHdr/>{COVER}</Pyld>");
    let batch = format!("<Xchg><AppHdr/>{payload}{payload}</Xchg>");
    assert_eq!(read_records(batch.repeat(2)).unwrap().len(), 4);
    for text in [
        format!("<Xchg><AppHdr/><AppHdr/>{COVER}</Xchg>"),
        format!("<Xchg><AppHdr/><Body href='1'/>{payload}</Xchg>"),
        format!("<Xchg><AppHdr/></Xchg><Xchg>{payload}</Xchg>"),
        format!("<Xchg><AppHdr/><Pyld><AppHdr/></Pyld>{payload}</Xchg>"),
    ] {
        assert_error(read_records(text), "AppHdr: occurs 2");
    }
}

#[test]
fn name_that_is_latin_in_two_encodings_is_read_as_declared() {
    let text = TRANSFERS.replace("UTF-8", "windows-1250").replace("Godwit Inc", "PÄŤ HVIEZD");
    let records = read_records(encoding_rs::WINDOWS_1250.encode(&text).0).unwrap();
    let name = records[1].creditor_name.as_deref();
    assert_eq!(name, Some("PÄŤ HVIEZD"), "the declared encoding applies");
}

#[test]
fn non_latin_name_that_is_valid_utf8_is_read_as_declared() {
    for (label, name) in
        [("GBK", "毛伟"), ("GBK", "谢强"), ("windows-1251", "Ні"), ("windows-1251", "Лі Ці")]
    {
        let encoding = encoding_rs::Encoding::for_label(label.as_bytes()).unwrap();
        let text = TRANSFERS.replace("UTF-8", label).replace("Godwit Inc", name);
        let encoded_text = encoding.encode(&text).0;
        assert!(str::from_utf8(&encoded_text).is_ok(), "{name}");
        for bytes in [&*encoded_text, text.as_bytes()] {
            assert_eq!(read_records(bytes).unwrap()[1].creditor_name.as_deref(), Some(name));
        }
    }
}

#[test]
fn second_encoding_in_a_file_is_an_error() {
    let encode_message = |label: &str, name: &str| {
        let text = TRANSFERS.replace("UTF-8", label).replace("Godwit", name);
        encoding_rs::Encoding::for_label(label.as_bytes()).unwrap().encode(&text).0.into_owned()
    };
    let latin = encode_message("ISO-8859-1", "Hêtre");
    let undeclared = TRANSFERS.split_once("?>").unwrap().1.replace("Godwit", "Möwe");
    let utf16 =
        Vec::from_iter(format!("\u{feff}{COVER}").encode_utf16().flat_map(u16::to_le_bytes));
    for parts in [
        [&latin, &encode_message("UTF-8", "Möwe")],
        [&latin, &encode_message("windows-1251", "Кулик")],
        [&latin, &undeclared.into()],
        [&encode_message("Shift_JIS", "千鳥"), &encode_message("UTF-8", "千鳥")],
        [&utf16, &COVER.into()],
    ] {
        assert_error(read_records([&parts[0][..], parts[1]].concat()), "encoding");
    }
    for second in [&latin, &encode_message("UTF-8", "Godwit")] {
        assert_eq!(read_records([&latin[..], second].concat()).unwrap().len(), 4);
    }
}

#[test]
fn single_byte_name_that_is_valid_utf8_is_read_as_declared() {
    for (label, name) in [
        ("windows-1250", "ORLEN SPÓŁKA AKCYJNA"),
        ("ISO-8859-2", "RŮŽENA"),
        ("windows-1250", "MATÚŠ"),
        ("windows-1250", "Plášť"),
        ("windows-1250", "VÍŠEK"),
        ("windows-1250", "PÄŤ HVIEZD"),
        ("windows-1252", "JOSÉ’S BAR"),
        ("windows-1252", "Groß–Gerau"),
    ] {
        let encoding = encoding_rs::Encoding::for_label(label.as_bytes()).unwrap();
        for comment in ["", "<!-- Möwe -->"] {
            let text = TRANSFERS.replace("UTF-8", label).replace("Godwit Inc", name) + comment;
            // An editor may save the file as UTF-8, and keep its declaration.
            for bytes in [&*encoding.encode(&text).0, text.as_bytes()] {
                assert_eq!(read_records(bytes).unwrap()[1].creditor_name.as_deref(), Some(name));
            }
        }
    }
}

#[test]
fn long_message_is_streamed_and_still_checked() {
    let start = TRANSFERS.rfind("<CdtTrfTxInf>").unwrap();
    let end = TRANSFERS.find("</FIToFICstmrCdtTrf>").unwrap();
    let text =
        [&TRANSFERS[..start], &TRANSFERS[start..end].repeat(10_000), &TRANSFERS[end..]].concat();
    let mut input = std::io::Cursor::new(&text);
    let first = read_payments(&mut input, PaymentOptions::default()).unwrap().next();
    assert!(input.position() < text.len() as u64 / 2 && first.unwrap().is_ok());
    assert_error(read_records(text), "NbOfTxs is 2, but the transaction count is 10001");
}

#[test]
fn party_is_identified_by_any_of_its_values() {
    let absent_id = "<Id><OrgId><Othr><Id>NOTPROVIDED</Id></Othr></OrgId></Id>";
    let account = "<CdtrAcct><Id><IBAN>NL91ABNA0417164300</IBAN></Id></CdtrAcct>";
    let address = "<PstlAdr><AdrLine>1/Stilt Ltd</AdrLine><AdrLine>Leeds</AdrLine></PstlAdr>";
    for (creditor, expected) in [
        (format!("{absent_id}</Cdtr>{account}"), ("NL91ABNA0417164300", None)),
        (format!("{address}</Cdtr>"), ("", Some("Stilt Ltd"))),
        (format!("<Nm>NOTPROVIDED</Nm>{address}</Cdtr>"), ("", Some("Stilt Ltd"))),
    ] {
        let records = read_records(TRANSFERS.replace("<Nm>Godwit Inc</Nm></Cdtr>", &creditor));
        let record = records.unwrap().remove(1);
        assert_eq!((&*record.creditor, record.creditor_name.as_deref()), expected);
    }
}

#[test]
fn directory_code_matches_as_a_spreadsheet_saves_it_or_is_an_error() {
    let directory = "member,bic,routing_number\nm01,ALFADEFF,N/A\nm02,BETAGB2L,N/A\nm03,";
    for number in ["11000099", "11000099.0", "'011000099", "0110-0009-9"] {
        assert_eq!(read_members(&format!("{directory},{number}")).unwrap()[1], ["m01", "m03"]);
    }
    for (cells, expected) in [
        (",1.1E+07", "line 4: routing_number: is in a spreadsheet's"),
        (",#N/A", "routing_number: expected one"),
        (",011000099 021000021", "routing_number: expected one"),
        ("GAMMFRPP;GAMMDEFF,", "bic: expected one"),
        ("GAMMFRP,", "bic: expected one"),
    ] {
        assert_error(read_members(&format!("{directory}{cells}")), expected);
    }
    assert_error(read_members("m01,ALFADEFF\nmember,bic\nm02,BETAGB2L"), "line 1: a data row");
    assert_error(read_members("member,bic,ABA\nm01,ALFADEFF,011000099"), "line 2: ABA: the column");
    let titled = "Members, January 2027\nExported,2027-01-08\nmember,bic,name\nm01,ALFADEFF,Alfa";
    assert!(read_member_codes(write_file(titled)).is_ok());
}

#[test]
fn number_of_another_clearing_system_selects_no_member() {
    let read_counterparties = |rows: &str, number: &str, systems: &[&str]| {
        let directory =
            write_file(format!("member,identifier\nm01,ALFADEFF\nm02,BETAGB2L\n{rows}"));
        let text = String::from_iter(systems.iter().map(|system| {
            let code = format!("<ClrSysId><Cd>{system}</Cd></ClrSysId><MmbId>{number}");
            TRANSFERS.replace("<MmbId>011000099", &code)
        }));
        let options = PaymentOptions { member_codes: Some(read_member_codes(directory)?) };
        let payments = read_payments(text.as_bytes(), options)?;
        Result::<Vec<_>, InputError>::from_iter(payments.map(|it| Ok(it?.1.counterparty)))
    };
    assert_error(read_counterparties("m03,021000021", "021000021", &["RUCBC"]), "is ambiguous");
    assert_error(read_counterparties("m03,400515", "400515", &["GBDSC", "AUBSB"]), "is ambiguous");
    for rows in ["m03,400515", "m03,400515\nm03,GAMAGB2L"] {
        assert_error(read_counterparties(rows, "400515", &["AUBSB"]), "is ambiguous");
    }
    let rows = "m03,400515\nm03,GAMAGB2L";
    assert_eq!(read_counterparties(rows, "400515", &["GBDSC"]).unwrap()[1], "m03");
    let rows = format!("{rows}\nm03,GAMAAU2S");
    assert_error(read_counterparties(&rows, "400515", &["AUBSB"]), "is ambiguous");
    assert_eq!(read_counterparties("m03,021000021", "021000021", &["USABA"]).unwrap()[1], "m03");
    let members =
        read_counterparties("m03,GBDSC400515\nm04,AUBSB400515", "400515", &["GBDSC", "AUBSB"]);
    assert_eq!(members.unwrap(), ["m02", "m03", "m02", "m04"]);
}

#[test]
fn origin_has_the_record_that_an_earlier_release_read() {
    let creditor = "NOTPROVIDED</Nm><PstlAdr><AdrLine>Stilt Ltd</AdrLine></PstlAdr>";
    let text = TRANSFERS.replace("Godwit Inc</Nm>", creditor).replace("MSG-7", "MSG/7");
    let mut payments = read_payments(text.as_bytes(), PaymentOptions::default()).unwrap();
    payments.next();
    let former = payments.read_with_origin().unwrap().unwrap().1.former_records.remove(0);
    assert_eq!(former.payment_id, "MSG/7/NOTPROVIDED//2");
    assert_eq!(former.creditor_name.as_deref(), Some("NOTPROVIDED"));
}

#[test]
fn no_column_of_a_member_directory_is_ignored_silently() {
    let read_column = |title| {
        curlew_formats::read_member_codes(write_file(format!("member,bic,{title}\nm01,ALFADEFF,x")))
    };
    for title in ["valid_until", "Status", "isActive", "currency"] {
        assert_error(read_column(title), &format!("line 1: {title}: the column seems to be a"));
    }
    assert!(read_column("bank name").unwrap().iter_ignored_columns().eq(["bank name"]));
}
