//! The parts and numbers within a value, and the keys that a transaction stores for them.

use curlew_rules::{KeyEncoding, Payment, PaymentRecord, Policy, SizeClass};

use super::embedded::{build_payments, build_policy};
use super::{assert_matches, read_list, read_payment};

const TYPED_LIST: &str = "type,name,family_name,given_names,identifier
organization,Gazexamplbank,,,7707083893
vessel,Whimbrel,,,IMO 9074729
person,,Examplov,Ivan Petrovich,AB123456
identifier,,,,XBLKGB2L
identifier,,,,pay@example.org
";

/// Reads the fixture's payment with `lines` in the address of a party that has a name.
fn read_message(lines: &[&str]) -> PaymentRecord {
    let lines = String::from_iter(lines.iter().map(|line| format!("<AdrLine>{line}</AdrLine>")));
    let address = format!("Plover Ltd</Nm><PstlAdr>{lines}</PstlAdr>");
    read_payment(&include_str!("../fixtures/pacs008.xml").replace("Plover Ltd</Nm>", &address))
        .unwrap()
}

/// Returns the keys of a transaction of `payment` in the smallest class that it could have.
fn list_stored_keys(policy: &Policy, payment: &Payment) -> Vec<curlew_rules::ScreeningKey> {
    policy.pad_screening_keys(payment, policy.count_needed_keys(payment)).to_vec()
}

#[test]
fn number_matches_beside_any_letter_or_separator() {
    assert_matches(
        &read_list(TYPED_LIST).unwrap(),
        "7707083893/773601001|7707083893EUR|INN7707083893.KPP773601001|Sea Lion IMO No.9074729|X9074729|\
         OOO Romashka, INN/KPP 7707083893/773601001|Tax 770-708-3893/1|Jane Roe passport AB 123456|Beta pay@example.org",
        "77070838931|Quay 90, 74729 Ulm|123456|DE71100000007707083893",
    );
}

#[test]
fn name_matches_beyond_any_separator() {
    assert_matches(
        &read_list(TYPED_LIST).unwrap(),
        "John Doe c/o Gazexamplbank|John Doe (c/o Ivan Examplov)|John Doe,c/o Ivan Examplov|\
         John Doe c/o Examplov, Ivan|John Doe care of Whimbrel|Paris; Whimbrel|Paris, Gazexamplbank|\
         Paris, Ivan Examplov, Rome|John Doe (Gazexamplbank)|Beta Ltd - Examplov, Ivan|1/Whimbrel|\
         Paris\rWhimbrel|Paris\u{2028}Whimbrel",
        "Beta Ltd, Whimbrel|Beta (Gazexamplbank) Trading|Beta (Paris, Gazexamplbank) JSC|Aka Whimbrel|Examplov, Boris",
    );
}

#[test]
fn unlabeled_bic_that_is_spelled_like_a_word_matches_as_a_word() {
    let list = read_list("DEUTDEBEKST").unwrap();
    assert_matches(&list, "Beta Bank DEUTDEBE|via deutdebexxx", "DEUTDEBERG LTD|Jane Deutdebe");
}

#[test]
fn address_line_has_one_verdict_in_every_format() {
    let list = read_list(TYPED_LIST).unwrap();
    let cases: [&[&str]; 6] = [
        &["INN 7707083893"],
        &["Tax ID: 7707083893, Moscow"],
        &["XBLK GB2L"],
        &["Quay 1", "Gazexamplbank JSC"],
        &["Quay 1 c/o Ivan", "Examplov"],
        &["Quay 1", "10115 Berlin"],
    ];
    for (index, lines) in cases.into_iter().enumerate() {
        let keys = read_message(lines).validate().unwrap().screening_keys;
        let is_listed = keys.iter().chain(keys.candidates()).any(|key| list.keys().contains(key));
        assert_eq!(is_listed, index + 1 < cases.len(), "{lines:?}");
    }
}

#[test]
fn transaction_has_the_keys_of_release_0_4_only_before_member_version_5() {
    let [payment, ..] = build_payments("Beta 7707083893/EUR");
    let former_payment = payment.to_encoding(KeyEncoding::V4);
    let list_forms =
        |encoding| Vec::from_iter(payment.iter_derivations(encoding).map(|it| it.into_owned()));
    assert!(*former_payment != payment);
    assert!(list_forms(KeyEncoding::V5) == [payment.clone()]);
    assert!(list_forms(KeyEncoding::V4) == [former_payment.into_owned(), payment.clone()]);
}

#[test]
fn contact_of_a_party_is_screened() {
    let contact = "Plover Ltd</Nm><CtctDtls><EmailAdr>pay@example.org</EmailAdr></CtctDtls>";
    let text = include_str!("../fixtures/pacs008.xml").replace("Plover Ltd</Nm>", contact);
    let keys = read_payment(&text).unwrap().validate().unwrap().screening_keys;
    let list = read_list(TYPED_LIST).unwrap();
    assert!(keys.likely_candidates().iter().any(|key| list.keys().contains(key)));
}

#[test]
fn accounts_with_the_syntax_of_one_bic_are_other_content_from_member_version_5_on() {
    let [first, second] = ["WALLET00001", "WALLET00742"].map(|it| build_payments(it)[1].clone());
    assert_ne!(first.to_identity_bytes(), second.to_identity_bytes());
    let [first, second] = [&first, &second].map(|it| it.to_encoding(KeyEncoding::V4));
    assert_eq!(first.to_identity_bytes(), second.to_identity_bytes());
}

/// Only a key of the family name that no organization has could tell them apart, and earlier lists lack it.
#[test]
#[should_panic(expected = "the person matches the company")]
fn known_issue_declared_person_with_an_unknown_given_name_passes_a_company() {
    let person = "Castillo, Xqzvel</Nm><Id><PrvtId><DtAndPlcOfBirth><BirthDt>1980-01-01</BirthDt>\
                  </DtAndPlcOfBirth></PrvtId></Id>";
    let text = include_str!("../fixtures/pacs008.xml").replace("Plover Ltd</Nm>", person);
    let keys = read_payment(&text).unwrap().validate().unwrap().screening_keys;
    let list = read_list("Castillo S.A.").unwrap();
    let is_listed = keys.candidates().iter().any(|key| list.keys().contains(key));
    assert!(!is_listed, "the person matches the company");
}

/// Release 0.4.0 reads a message without these lines, and has the same payment with the same keys.
#[test]
fn other_address_lines_change_neither_the_content_nor_the_keys_of_release_0_4() {
    let record = read_message(&["INN 7707083893", "XBLK GB2L"]);
    let former_record = PaymentRecord { other_address_lines: Vec::new(), ..record.clone() };
    let [keys, former_keys] =
        [record, former_record].map(|it| it.validate().unwrap().screening_keys);
    assert_eq!(keys.party_digest(), former_keys.party_digest());
    assert!(keys != former_keys);
    assert!(
        keys.to_earlier_encoding(KeyEncoding::V4)
            == former_keys.to_earlier_encoding(KeyEncoding::V4)
    );
}

#[test]
fn reaudit_finds_every_likely_reading_in_the_smallest_class() {
    let before = build_policy(&read_list("# Nobody").unwrap());
    for (listed, value) in [
        ("XEVLFRPP", "Beta Bank XEVLFRPP"),
        ("SHRKGB2L", "INTERNATIONAL PARTNERS REFSHRKGB2L17"),
        ("Havin Bank Limited", "Havin Bank Limited, International Financial Centre, London"),
        ("Ivo Plover", "Ivo Plover, Snipe"),
        ("Gazexamplbank", "Martinez Platinum Ltd, Brussels (c/o Gazexamplbank)"),
        ("7707083893", "OOO Romashka, INN/KPP 7707083893/773601001"),
    ] {
        let after = build_policy(&read_list(listed).unwrap());
        for payment in build_payments(value) {
            assert!(
                list_stored_keys(&before, &payment).iter().any(|&key| after.is_listed(key)),
                "{value}"
            );
        }
    }
}

#[test]
fn listed_candidate_displaces_no_key_and_changes_no_size_class() {
    let [before, after] = ["# Nobody", "XEVLFRPP"].map(|it| build_policy(&read_list(it).unwrap()));
    for payment in build_payments("Havin Bank Limited, London REFXEVLFRPPEUR 7707083893") {
        let (keys, stored_keys) = (&payment.screening_keys, list_stored_keys(&after, &payment));
        assert!(!keys.iter().chain(keys.likely_candidates()).any(|&key| after.is_listed(key)));
        assert!(stored_keys.iter().any(|&key| after.is_listed(key)));
        assert!(keys.iter().chain(keys.likely_candidates()).all(|key| stored_keys.contains(key)));
        assert_eq!(stored_keys.len(), list_stored_keys(&before, &payment).len());
    }
}

#[test]
fn default_class_holds_a_cross_border_payment_with_address_lines() {
    let list_texts = |texts: &str| Vec::from_iter(texts.split('|').map(str::to_owned));
    let record = PaymentRecord {
        debtor: "DE89370400440532013000".into(),
        creditor: "GB29NWBK60161331926819".into(),
        debtor_name: Some("Martinez Platinum Trading GmbH".into()),
        creditor_name: Some("Plover, Dunlin and Knot Ltd".into()),
        other_identifiers: list_texts("529900T8BM49AURSDO55|5493001KJTIIGC8Y1R12|SHRKGB2L"),
        other_names: list_texts("Dr. Ivo Plover"),
        address_lines: list_texts(
            "Quay Street 12, Flat 3|10115 Berlin|1 Mill Lane|London, EC1A 1BB",
        ),
        ..read_message(&[])
    };
    let keys = record.validate().unwrap().screening_keys;
    let key_count = keys.len() + keys.count_candidate_slots();
    assert!((13..=SizeClass::DEFAULT.key_count()).contains(&key_count), "{key_count}");
}

#[test]
fn other_address_lines_have_a_digest_from_member_version_5_on() {
    let read_keys = |lines: &[&str]| read_message(lines).validate().unwrap().screening_keys;
    let keys = read_keys(&["Quay 1", "INN 7707083893"]);
    assert_eq!(keys.line_digest(), read_keys(&["inn7707083893", "QUAY, 1"]).line_digest());
    assert_ne!(keys.line_digest(), read_keys(&["Quay 1", "INN 7707083894"]).line_digest());
    assert_eq!(keys.to_earlier_encoding(KeyEncoding::V4).line_digest(), None);
}
