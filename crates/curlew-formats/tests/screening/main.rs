//! A listed party is found however its name, its identifier, the list or the payment is written.

mod ambiguity;
#[path = "../common/mod.rs"]
mod common;
mod embedded;
mod encodings;
mod labels;
mod list_cells;
mod mixed_text;
mod name_parts;
mod parts;
mod properties;
mod readings;
mod stated_keys;

use common::{assert_error, write_file};
use curlew_formats::{
    InputError, PaymentOptions, SanctionsList, read_exemptions, read_payments, read_sanctions,
};
use curlew_rules::PaymentRecord;

const CSV_HEADER: &str = "payment_id,member,counterparty,amount,currency,settlement_date,debtor";

fn read_list(text: &str) -> Result<SanctionsList, InputError> {
    read_sanctions(write_file(text))
}

/// Reads an OFAC list with one entry for each type, family name and further elements.
fn read_ofac_entries(entries: &[(&str, &str, &str)]) -> SanctionsList {
    let entries = entries.iter().enumerate().map(|(uid, (kind, name, rest))| {
        format!("<sdnEntry><uid>{uid}</uid><sdnType>{kind}</sdnType><lastName>{name}</lastName>{rest}</sdnEntry>")
    });
    read_list(&format!("<sdnList>{}</sdnList>", String::from_iter(entries))).unwrap()
}

fn format_id(label: &str, value: &str) -> String {
    format!("<idList><id><idType>{label}</idType><idNumber>{value}</idNumber></id></idList>")
}

/// Asserts the result of the queries in `listed` and `unlisted`, separated by `|`, in either field.
#[track_caller]
fn assert_matches(list: &SanctionsList, listed: &str, unlisted: &str) {
    for (queries, expected) in [(listed, true), (unlisted, false)] {
        for query in queries.split_terminator('|') {
            let actual = ["creditor_agent", "creditor_name"].map(|column| {
                let cell = query.replace('"', "\"\"");
                let record = read_payment(&format!(
                    "{CSV_HEADER},creditor,{column}\np,m01,m02,1,EUR,2027-01-08,D0,C0,\"{cell}\""
                ));
                let keys = record.unwrap().validate().unwrap().screening_keys;
                keys.iter().chain(keys.candidates()).any(|key| list.keys().contains(key))
            });
            assert_eq!(actual, [expected; 2], "{query}");
            assert_eq!(list.find_entry(query).is_some(), expected, "{query}");
        }
    }
}

fn read_payment(text: &str) -> Result<PaymentRecord, InputError> {
    let (line, record) =
        read_payments(text.as_bytes(), PaymentOptions::default())?.next().unwrap()?;
    record.validate().map_err(|error| InputError::from_payment_error(line, error))?;
    Ok(record)
}

#[test]
fn legal_form_matches_in_any_spelling_and_position() {
    let name = "SHRIKEBANK JOINT STOCK COMPANY";
    for list in [read_ofac_entries(&[("Entity", name, "")]), read_list(name).unwrap()] {
        assert_matches(
            &list,
            "Shrikebank JSC|Shrikebank|J.S.C. \"Shrikebank\"|AO Shrikebank|Shrikebank, Société Anonyme|\
             Shrikebank (Joint-Stock Company)|The Shrikebank|M/s Shrikebank Ltd|Shrikebank (Moscow) JSC",
            "Shrikebank Leasing JSC|Joint Stock Company|Shrike JSC",
        );
    }
    let list = read_list("LLC Avocet\nDunlin\nGodwit Co., Ltd.").unwrap();
    assert_matches(
        &list,
        "Avocet Limited Liability Company|OOO Avocet|Avocet|Dunlin PJSC|Godwit Company Limited|Godwit Co",
        "Avocet Inc|Avocet AG",
    );
}

#[test]
fn generic_remainder_is_no_key() {
    let names =
        ["COMMERCIAL BANK JSC", "GLOBAL TRADING (SHRIKE) LTD", "APS HOLDINGS LTD", "LLC K2"];
    assert_matches(
        &read_ofac_entries(&names.map(|name| ("Entity", name, ""))),
        "Joint Stock Company Commercial Bank|Global Trading Shrike Limited|APS Holdings Limited|K2 LLC",
        "Commercial Bank|Commercial Bank Ltd|Global Trading|Global Trading Ltd|OSK Holdings Bhd|K2",
    );
}

#[test]
fn person_matches_with_a_title_or_without_middle_names() {
    let whole_name = r#"<export><sanctionEntity logicalId="1"><subjectType code="person"/>
        <nameAlias wholeName="Ivo Petrovich PLOVERSKY"/></sanctionEntity></export>"#;
    let lists = [whole_name, "Ploversky, Ivo Petrovich", "Ploversky Ivo Petrovich"];
    let ofac =
        read_ofac_entries(&[("Individual", "PLOVERSKY", "<firstName>Ivo Petrovich</firstName>")]);
    for list in lists.map(|text| read_list(text).unwrap()).iter().chain([&ofac]) {
        assert_matches(
            list,
            "MR IVO PETROVICH PLOVERSKY|Ivo Ploversky|PLOVERSKY, Ivo|Ivo P. Ploversky|Prof. Dr. Ivo Ploversky",
            "Ploversky|Mr Ploversky|Ivo Petrovich|Ivo Sergeyevich Ploversky",
        );
    }
}

#[test]
fn vessel_matches_with_a_prefix_and_not_with_a_legal_form() {
    let list = read_ofac_entries(&[("Vessel", "WHIMBREL", ""), ("Vessel", "CAPTAIN SNIPE", "")]);
    assert_matches(&list, "MV WHIMBREL|M/T Whimbrel|m.v. Captain Snipe", "Whimbrel GmbH|Snipe");
}

#[test]
fn name_matches_truncated_and_with_either_conjunction() {
    let names = [
        "REDSHANK OVERSEAS SHIPPING AND TRADING LTD",
        "JOINT STOCK COMPANY STILT &amp; KNOT PRECISION INSTRUMENT WORKS",
    ];
    assert_matches(
        &read_ofac_entries(&names.map(|name| ("Entity", name, ""))),
        "REDSHANK OVERSEAS SHIPPING AND TRAD|REDSHANK OVERSEAS SHIPPING & TRADIN|\
         Redshank Overseas Shipping & Trading Limited|Stilt and Knot Precision Instrument Works|\
         JSC STILT & KNOT PRECISION INSTRUME|JOINT STOCK COMPANY STILT & KNOT PR",
        "REDSHANK OVERSEAS SHIPPING|REDSHANK OVERSEAS SHIPPING AND TRADE FINANCE",
    );
    let list = read_list("Sanderling Marine LLC").unwrap();
    assert_matches(
        &list,
        "SANDERLING MARINE LIMITED LIABILITY|SANDERLING MARINE JOINT STOCK COMPA",
        "",
    );
}

#[test]
fn look_alike_letters_match_on_either_side() {
    let list = read_list("\u{41e}\u{41e}\u{41e} Lapwing Pulp\nTurnst\u{43e}ne Oil\nМiкалай Кулік")
        .unwrap();
    assert_matches(
        &list,
        "OOO Lapwing Pulp|L\u{430}pwing Pulp|Turnstone Oil|М\u{456}калай Кулік",
        "",
    );
}

#[test]
fn identifier_matches_with_a_label_or_marks_and_otherwise_exactly() {
    let list = read_list("SHRKGB2L\nDE89370400440532013000\n12345678\n7654321\n044525999").unwrap();
    assert_matches(
        &list,
        "SHRKGB2LAXXX|SHRKGB2L.|SWIFT/BIC: SHRKGB2L|IBAN DE89 3704 0044 0532 0130 00|\
         /DE89370400440532013000|DE89-3704-0044-0532-0130-00|12345678.0|'12345678|=\"12345678\"|\
         Account no. 12345678|IMO 7654321|IMO7654321|GB74SHRK60161331926819|\
         IBAN: gb74 shrk 6016 1331 9268 19|RU0204452599940702810412345678901|ACCOUNT-12345678",
        "012345678|123456780|ACCOUNT-123456789|GB74SHRX60161331926819|IE29SHRK93115212345678",
    );
}

#[test]
fn annotated_plain_list_loads_the_values_of_each_line() {
    for (line, listed, unlisted) in [
        ("SHRKGB2L # added in May; see <ticket>", "SHRKGB2L", "added in May"),
        ("SHRKGB2L\t// note", "SHRKGB2L", "note"),
        ("SHRKDEFF Shrike Savings Bank", "SHRKDEFF001|Shrike Savings Bank", ""),
        ("Shrike Savings Bank (SHRKDEFF)", "SHRKDEFF|Shrike Savings Bank", ""),
        ("SHRKGB2L Commercial Bank", "SHRKGB2L", "Commercial Bank"),
        ("SHRKGB2L SHRKDEFF", "SHRKGB2L|SHRKDEFF", ""),
        ("BIC: SHRKFRPP", "SHRKFRPP", "BIC"),
        ("IBAN DE89 3704 0044 0532 0130 00", "DE89370400440532013000", "IBAN"),
        ("DE89 3704 0044 0532 0130 00 Ivo Plover", "DE89370400440532013000|Ivo Plover", ""),
        ("Account # 12345678", "12345678", "Account"),
        ("1. Avocet Shipping Ltd", "Avocet Shipping Ltd", "1"),
        ("- Name: Avocet Shipping Ltd", "Avocet Shipping", "Name"),
        ("Avocet Shipping Ltd - added in May", "Avocet Shipping Ltd", ""),
        ("123456 654321", "123456654321", "123456"),
        ("payer 000017", "PAYER000017", "payer|000017"),
        ("Shrikebank 000017", "Shrikebank|000017", ""),
        ("SHRKGB2L#note", "SHRKGB2L", ""),
        ("bic shrkdeff", "SHRKDEFF|bic: shrkdeff", ""),
        ("MV Ocean Fulmar IMO 9074729", "Ocean Fulmar|9074729", ""),
        ("3 Avocet Shipping Ltd", "1/AVOCET SHIPPING LTD", ""),
        ("Special Industries Group (SIG)", "Special Industries Group", ""),
        ("SHRKROMBANK JSC", "Shrkrombank", "JSC"),
    ] {
        assert_matches(&read_list(line).unwrap(), listed, unlisted);
    }
}

#[test]
fn official_list_loses_no_name_or_identifier() {
    let wallet = "TShrikeWaLLetAddressOfLettersOnLyX";
    let elements = format_id("Digital Currency Address - TRX", wallet)
        + &format_id("Aircraft Tail Number", "EP-XYZ")
        + "<vesselInfo><callSign>9XYZ7</callSign></vesselInfo>";
    let list = read_ofac_entries(&[("Vessel", "WHIMBREL", &elements)]);
    assert_matches(&list, &format!("{wallet}|EP-XYZ|9XYZ7"), "");
    let list = read_list(
        "1,\"WHIMBREL\",\"vessel\",\"T\",-0- ,\"9XYZ7\",-0- ,-0- ,-0- ,-0- ,-0- ,-0- \n\x1a",
    );
    assert_matches(&list.unwrap(), "9XYZ7", "0");
    let list = read_list(
        "<CONSOLIDATED_LIST><ENTITIES><ENTITY><REFERENCE_NUMBER>1</REFERENCE_NUMBER>
        <FIRST_NAME>SNIPE AIRLINES (SNA) ; SNIPE LAKE CARGO</FIRST_NAME>
        <COMMENTS1>IMO number: 1234568. Also owns (a) Stint 9074729. Phone 5550001.</COMMENTS1>
        </ENTITY></ENTITIES></CONSOLIDATED_LIST>",
    );
    assert_matches(&list.unwrap(), "Snipe Airlines|Snipe Lake Cargo|1234568|9074729", "5550001");
}

#[test]
fn renamed_element_is_reported() {
    let unnamed = "<sdnList><sdnEntry><uid>7</uid><surname>SNIPE</surname></sdnEntry></sdnList>";
    assert_error(read_list(unnamed), "entry 7 has no name");
    let entry = r#"<sanctionEntity logicalId="1"><nameAlias wholeName="Snipe"/></sanctionEntity>"#;
    let renamed = entry.replace("sanctionEntity", "subject");
    assert_error(
        read_list(&format!("<export>{entry}{renamed}</export>")),
        "subject: is not an entry",
    );
    let list = read_ofac_entries(&[("Entity", "SNIPE", "<aliases/>")]);
    assert!(list.coverage().warnings[0].contains("element aliases is unknown"));
}

#[test]
fn short_number_of_an_official_list_matches_no_account() {
    let ids = ["103", "1-04", "99999", "100000"].map(|id| format_id("Registration Number", id));
    let list = read_ofac_entries(&[("Entity", "SNIPE", &ids.concat()), ("Entity", "LLC 105", "")]);
    assert_matches(&list, "100000", "103|104|105|99999");
    assert!(list.coverage().warnings[0].ends_with("the list has 3"));
    assert_matches(&read_list("103").unwrap(), "103", "");
}

#[test]
fn failed_download_is_no_list() {
    for text in [
        "404: Not Found",
        "Forbidden",
        "503 Service Unavailable\nNo server can handle this request.",
        "error code: 1020",
        "no healthy upstream",
        "HTTP/1.1 301\nLocation: /sdn.xml",
        "version https://git-lfs.github.com/spec/v1\noid sha256:4d7a\nsize 12345",
    ] {
        assert_error(read_list(text), "failed download");
    }
    for text in
        ["", "{\"message\": \"x\"}", "<!DOCTYPE html><html><p>x", "<Error/>", "<sdnList><sdn"]
    {
        assert!(read_list(text).is_err(), "{text}");
    }
    let directory = tempfile::tempdir().unwrap();
    for path in ["sdn.xml", "SDN.CSV", "ConList.csv"].map(|name| directory.path().join(name)) {
        std::fs::write(&path, "Seite nicht gefunden").unwrap();
        assert_error(read_sanctions(path), "download may have failed");
    }
    assert_matches(&read_list("Forbidden City Trading").unwrap(), "Forbidden City Trading", "");
    assert_matches(&read_list("# Internal\nError Ltd").unwrap(), "Error Ltd", "");
}

#[test]
fn exemption_clears_its_text_and_keeps_the_listed_spelling() {
    let mut list =
        read_list("Ivo Petrovich Ploversky\nSanderling JSC\nSHRKGB2L\nSHRKDEFF").unwrap();
    let exemptions =
        "Ivo Ploversky # a customer\nSanderling GmbH\nGB74SHRK60161331926819\nSHRKDEFF Avocet Bank";
    list.remove_keys(&read_exemptions(write_file(exemptions)).unwrap());
    assert_matches(
        &list,
        "Ivo Petrovich Ploversky|Sanderling JSC|Sanderling|SHRKGB2L|GB11SHRK60161300000001|SHRKDEFF",
        "IVO PLOVERSKY|Mr Ivo Ploversky|Sanderling GmbH",
    );
}

#[test]
fn name_in_an_address_line_is_screened_and_is_not_content() {
    let read_creditor = |name: &str, lines: &[&str]| {
        let lines =
            String::from_iter(lines.iter().map(|line| format!("<AdrLine>{line}</AdrLine>")));
        let agent = "<FinInstnId><BICFI>ALFADEFF</BICFI></FinInstnId>";
        let record = read_payment(&format!(
            "<FIToFICstmrCdtTrf><GrpHdr><MsgId>1</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf>
            <PmtId><EndToEndId>1</EndToEndId></PmtId><IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt>
            <IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt><Dbtr><Nm>Alfa</Nm></Dbtr>
            <DbtrAgt>{agent}</DbtrAgt><CdtrAgt>{agent}</CdtrAgt>
            <Cdtr><Nm>{name}</Nm><PstlAdr>{lines}</PstlAdr></Cdtr>
            <CdtrAcct><Id><Othr><Id>4711</Id></Othr></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf>"
        ));
        record.unwrap().validate().unwrap().screening_keys
    };
    let list = read_list("Avocet Shipping Ltd").unwrap();
    for (name, lines, expected) in [
        ("", &["Avocet Shipping Ltd"][..], true),
        ("NOTPROVIDED", &["1/AVOCET", "1/SHIPPING LIMITED", "2/1 Quay Street"], true),
        ("Beta", &["1 Quay Street", "c/o Avocet Shipping"], true),
        ("LIMITED LIABILITY COMPANY", &["AVOCET SHIPPING", "1 Quay Street"], true),
        ("LIMITED LIABILITY COMPANY AVOCET SH", &["IPPING"], true),
        ("", &["Beta", "1 Quay Street"], false),
    ] {
        let keys = read_creditor(name, lines);
        assert_eq!(keys.iter().any(|key| list.keys().contains(key)), expected, "{lines:?}");
        assert_eq!(keys.exact_keys(), read_creditor(name, &[]).exact_keys());
    }
}

#[test]
fn placeholder_or_unscreened_column_is_refused() {
    let read_row = |titles: &str, cells: &str| {
        read_payment(&format!("{CSV_HEADER},{titles}\np,m01,m02,1,EUR,2027-01-08,A1,{cells}"))
    };
    for cell in ["#N/A", "#REF!", "#NAME?", "#DIV/0!", "#NV", "n/a", "NULL", "nan", "Not provided"]
    {
        assert_error(read_row("creditor", cell), "line 2: creditor: is");
    }
    assert_error(
        read_row("creditor,creditor_name", "B2,#N/A"),
        "creditor_name: is a spreadsheet's",
    );
    assert!(read_row("creditor,creditor_name", "N/A,Beta").is_ok());
    for title in ["consignee", "Shipper", "importer", "exporter", "Notify", "end_user", "IMO"] {
        assert_error(read_row(&format!("creditor,{title}"), "B2,Avocet"), "would not be screened");
    }
}
