//! XML text whose bytes are valid both in its declared encoding and in UTF-8.

use curlew_formats::{PaymentOptions, read_payments, read_sanctions};
use encoding_rs::Encoding;

use crate::common::{read_records, write_file};
use crate::{assert_matches, read_list};

const TRANSFERS: &str = include_str!("../fixtures/pacs008.xml");

/// Each name is valid UTF-8 in the encoding beside it.
const AMBIGUOUS_NAMES: [(&str, &str); 8] = [
    ("windows-1250", "PÄŤ HVIEZD"),
    ("windows-1250", "pÄŤ hviezd"),
    ("windows-1250", "MATÚŠ EXAMPLOV"),
    ("windows-1252", "IRMÃ’S BAR"),
    ("windows-1252", "MAMÃ® Foods"),
    // In UTF-8, this has a Cyrillic look-alike of `a`.
    ("ISO-8859-1", "EXÐ°MPLE"),
    ("windows-1251", "Ві Examplov"),
    ("GBK", "毛茅"),
];

fn encode_text(label: &str, text: &str) -> Vec<u8> {
    let encoding = Encoding::for_label(label.as_bytes()).unwrap();
    encoding.encode(&text.replace("UTF-8", label)).0.into_owned()
}

fn list_readings(label: &str, name: &str) -> [String; 2] {
    [name.to_owned(), String::from_utf8(encode_text(label, name)).unwrap()]
}

fn has_listed_party(content: &[u8], listed_name: &str) -> bool {
    let list = read_list(listed_name).unwrap();
    read_records(content).unwrap().iter().any(|record| {
        record.validate().unwrap().screening_keys.iter().any(|key| list.keys().contains(key))
    })
}

#[test]
fn party_is_screened_in_both_readings() {
    for (label, name) in AMBIGUOUS_NAMES {
        let text = TRANSFERS.replace("Godwit Inc", name);
        let message = encode_text(label, &text);
        let long_comment = format!("?><!--{}-->", " ".repeat(300 << 10));
        let contents = [
            [TRANSFERS.as_bytes(), &message].concat(),
            [b"\xef\xbb\xbf", TRANSFERS.as_bytes(), &message].concat(),
            encode_text(label, &TRANSFERS.replace("Godwit Inc", &format!("<![CDATA[{name}]]>"))),
            message,
        ];
        let late_content = encode_text(label, &text.replace("?>", &long_comment));
        for reading in list_readings(label, name) {
            for (index, content) in contents.iter().enumerate() {
                assert!(has_listed_party(content, &reading), "{reading}: content {index}");
            }
            match read_records(&late_content) {
                Ok(_) => assert!(has_listed_party(&late_content, &reading), "{reading}"),
                Err(error) => assert!(error.to_string().contains("save all of it as UTF-8")),
            }
        }
    }
}

#[test]
fn character_reference_is_equal_in_both_readings() {
    let content = encode_text("windows-1250", &TRANSFERS.replace("Godwit Inc", "&#321;PÄŤ&amp;X"));
    assert!(has_listed_party(&content, "ŁPÄŤ&X") && has_listed_party(&content, "ŁPč&X"));
}

#[test]
fn list_entry_is_loaded_in_both_readings() {
    for (label, name) in AMBIGUOUS_NAMES {
        for root in [
            format!(
                "<sdnList><sdnEntry><uid>1</uid><lastName>{name}</lastName></sdnEntry></sdnList>"
            ),
            format!(
                "<export><sanctionEntity logicalId='1'><nameAlias wholeName='{name}'/></sanctionEntity></export>"
            ),
        ] {
            let text = format!("<?xml version='1.0' encoding='UTF-8'?>{root}");
            let list = read_sanctions(write_file(encode_text(label, &text))).unwrap();
            assert_matches(&list, &list_readings(label, name).join("|"), "");
            assert_eq!(list.coverage().entry_count, 1);
        }
    }
}

#[test]
fn former_record_is_the_utf8_reading() {
    let text = TRANSFERS.replace("Godwit Inc", "PÄŤ HVIEZD").replace("</MsgId>", "ÚŠ</MsgId>");
    let content = encode_text("windows-1250", &text);
    let utf8_text = str::from_utf8(&content).unwrap().replace("windows-1250", "UTF-8");
    let mut reader = read_payments(&content[..], PaymentOptions::default()).unwrap();
    for expected in read_records(utf8_text).unwrap() {
        let former = reader.read_with_origin().unwrap().unwrap().1.former_records.remove(0);
        assert_eq!(former.payment_id, expected.payment_id);
        assert!(former.iter_parties().eq(expected.iter_parties()));
        assert_eq!(former.address_lines, expected.address_lines);
    }
    assert!(reader.get_warnings()[0].contains("both readings"));
}

#[test]
fn byte_order_mark_excludes_the_declared_encoding() {
    let text = TRANSFERS.replace("Godwit Inc", "Pč HVIEZD");
    let marked_text = format!("\u{feff}{}", text.replace("UTF-8", "windows-1250"));
    assert_eq!(read_records(marked_text).unwrap(), read_records(text).unwrap());
}

#[test]
fn byte_order_mark_of_a_row_is_removed_across_the_end_of_a_buffer() {
    let header = "payment_id,member,counterparty,amount,currency,settlement_date,debtor,creditor";
    let row = "p,m01,m02,1,EUR,2027-01-08,D0,C0";
    let expected = read_records(format!("{header}\n{row}")).unwrap();
    for offset in [(256 << 10) - 2, (256 << 10) - 1, (320 << 10) - 1] {
        let text = format!("{header}{}\u{feff}{row}", "\n".repeat(offset - header.len()));
        assert_eq!(read_records(text).unwrap()[0].payment_id, expected[0].payment_id, "{offset}");
    }
}
