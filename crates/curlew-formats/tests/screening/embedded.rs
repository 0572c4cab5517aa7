//! A BIC, IBAN, LEI or wallet is screened whatever surrounds it.

use curlew_formats::{SanctionsList, read_exemptions};
use curlew_rules::{MemberDirectory, Payment, PaymentRecord, Policy, SizeClass};
use proptest::prelude::*;

use crate::common::write_file;
use crate::{assert_matches, format_id, read_list, read_ofac_entries};

const BICS: [&str; 3] = ["XEVLFRPP", "SHRKGB2L", "ALFARUMM"];

/// IBANs of a country in the registry and of one outside it, an LEI, and the examples of BIP 173 and of
/// Base58Check.
const CHECKED_IDENTIFIERS: [&str; 7] = [
    "DE89370400440532013000",
    "FR1420041010050500013M02606",
    "IR580540105180021273113007",
    "5493001KJTIIGC8Y1R12",
    "0x1f2e3d4c5b6a79880716253443526170f9e8d7c6",
    "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4",
    "1BvBMSEYstWetqTFn5Au4m4GFg7xJaNVN2",
];

/// Wallets without a checksum that Curlew can verify, and an IBAN with wrong check digits.
const UNCHECKED_IDENTIFIERS: [&str; 3] = [
    "TShrike7aLLetAddress4fNoChecksumX9",
    "7Shrike5So1anaAddressQ2w3e4r5t6y7u8i9oPaSdFg",
    "NL00SHRK0417164300",
];

fn iter_identifiers() -> impl Iterator<Item = &'static str> {
    BICS.into_iter().chain(CHECKED_IDENTIFIERS).chain(UNCHECKED_IDENTIFIERS)
}

pub(super) fn build_policy(list: &SanctionsList) -> Policy {
    Policy::new(1, [], list.keys().iter().copied(), SizeClass::Two).unwrap()
}

/// Returns a payment with `value` in each party field in turn.
pub(super) fn build_payments(value: &str) -> [Payment; 9] {
    let edits: [fn(&mut PaymentRecord, String); 9] = [
        |record, value| record.debtor = value,
        |record, value| record.creditor = value,
        |record, value| record.debtor_name = Some(value),
        |record, value| record.creditor_name = Some(value),
        |record, value| record.debtor_agent = Some(value),
        |record, value| record.creditor_agent = Some(value),
        |record, value| record.other_identifiers.push(value),
        |record, value| record.other_names.push(value),
        |record, value| record.address_lines.push(value),
    ];
    edits.map(|edit| {
        let mut record = PaymentRecord {
            payment_id: "p".into(),
            member: "m01".into(),
            counterparty: "m01".into(),
            debtor: "D0".into(),
            creditor: "C0".into(),
            amount: "1".into(),
            currency: "EUR".into(),
            settlement_date: "2027-01-08".into(),
            ..PaymentRecord::default()
        };
        edit(&mut record, value.to_owned());
        record.validate().unwrap();
        record.to_payment(&MemberDirectory::new(["m01"]).unwrap()).unwrap()
    })
}

#[test]
fn identifier_matches_beside_any_affix() {
    let affixes = [
        ("", "-KST"),
        ("", "EUR"),
        ("ETH ", ""),
        ("ethereum:", "?x=1"),
        ("REF", "0001"),
        ("счёт", "руб"),
    ];
    for identifier in iter_identifiers() {
        let official = read_ofac_entries(&[("Entity", "SNIPE", &format_id("Wallet", identifier))]);
        for list in [read_list(identifier).unwrap(), official] {
            for (prefix, suffix) in affixes {
                let text = format!("{prefix}{identifier}{suffix}");
                assert_matches(&list, &text, &format!("{prefix}{}{suffix}", &identifier[1..7]));
            }
        }
    }
}

#[test]
fn identifier_of_any_length_matches_within_a_word() {
    let wallets = [27, 47, 56, 58, 64, 103, 106].map(|length| {
        String::from_iter(
            (0..length).map(|it: u32| char::from_digit(it.pow(3) % 211 % 36, 36).unwrap()),
        )
    });
    // Hexadecimal digits, an LEI with wrong check digits, and a BIC with digits in its first part.
    let others = ["5be5543ff73456ab9f2d207887e2af87", "5493001KJTIIGC8Y1R13", "E097AEXX"];
    for identifier in wallets.iter().map(String::as_str).chain(others) {
        let official = read_ofac_entries(&[("Entity", "SNIPE", &format_id("Wallet", identifier))]);
        for list in [read_list(identifier).unwrap(), official] {
            let format_texts = |it: &str| format!("USDT{it}TRC20|1{it}|{it}1|é{it}é|x {it}EUR");
            let other = format!("{}ZZ", &identifier[..identifier.len() - 2]);
            assert_matches(&list, &format_texts(identifier), &format_texts(&other));
        }
    }
}

#[test]
fn bic_matches_with_a_combining_mark_or_a_lookalike_letter() {
    let listed = "Beta XE\u{332}VLFRPP|Beta X\u{415}VLFRPP|XEVLFR\u{420}\u{420}-KST";
    assert_matches(&read_list("XEVLFRPP").unwrap(), listed, "Beta X\u{416}VLFRPP");
}

#[test]
fn number_matches_as_a_word_of_other_text() {
    assert_matches(
        &read_list("7707083893\n9074729\n119991").unwrap(),
        "7707083893 RUB|Beta Ltd 7707083893|7707083893, Moscow|MV Beta (IMO:9074729)",
        "Beta Ltd 17707083893|Beta Ltd, 119991 Moscow",
    );
}

#[test]
fn common_word_of_a_listed_name_is_no_bic_within_other_names() {
    let list = read_list(
        "SNIPE RETAIL LIMITED PARTNERSHIP\nPerson: PLATINUM SNIPE TRUST\nCAMPBELL SNIPE LTD\nEMERGING\n\
         ALFARUMM ALFA BANK\nShrike Bank SHRKFRPP-KST\nBIC: MANAGERS\nSUPPLY TRADE",
    );
    assert_matches(
        &list.unwrap(),
        "Platinum Snipe Trust|Emerging|Beta ALFARUMM|SHRKFRPP|Beta SHRKFRPP|Beta MANAGERS",
        "STILT CAPITAL PARTNERS LLP|DB Platinum Fund|Tyler Campbell|GLOBAL EMERGING MARKETS FUND|Beta Supply & Trading",
    );
}

#[test]
fn grouped_identifier_matches_beside_other_text() {
    for identifier in BICS.iter().chain(&CHECKED_IDENTIFIERS) {
        let groups = Vec::from_iter(identifier.as_bytes().chunks(4).map(String::from_utf8_lossy));
        for separator in [" ", "-", "."] {
            let text = groups.join(separator);
            assert_matches(
                &read_list(identifier).unwrap(),
                &format!("Beta{text}EUR|x {text} 7"),
                "",
            );
        }
    }
}

#[test]
fn address_line_of_a_named_party_is_screened_if_it_has_an_identifier() {
    let read_message = |line: &str| {
        let address = format!("Plover Ltd</Nm><PstlAdr><AdrLine>{line}</AdrLine></PstlAdr>");
        let text = include_str!("../fixtures/pacs008.xml").replace("Plover Ltd</Nm>", &address);
        crate::read_payment(&text).unwrap().validate().unwrap().screening_keys
    };
    let lines = CHECKED_IDENTIFIERS
        .iter()
        .flat_map(|it| [(*it, it.to_string()), (it, format!("Acct {it} EUR"))]);
    let bic_lines = [
        ("SHRKGB2L", "via shrkgb2l"),
        ("XEVLFRPP", "BIC: XEVLFRPP"),
        ("XEVLFRPP", "XEVLFRPPXXX"),
        ("XEVLFRPP", "XEVLFRPP"),
        ("XEVLFRPP", "Quay 1, via XEVLFRPP-KST"),
        ("XEVLFRPP", "XEVLFRPPKST Paris"),
        ("SHRKGB2L", "REFSHRKGB2L7"),
        ("SHRKGB22", "via SHRKGB22"),
        ("XEVLFRPP", "Xevlfrpp Lane"),
        ("XEVLFRPP", "via Xevlfrppkst"),
        ("XEVLFRPP", "Quay 1, REFXEVLFRPPEUR"),
        ("SHRKGB2L", "via Shrkgb2l"),
        ("BIC: CAMPBELL", "12 CAMPBELL STREET"),
    ];
    for (identifier, line) in lines.chain(bic_lines.map(|(bic, line)| (bic, line.into()))) {
        let (list, keys) = (read_list(identifier).unwrap(), read_message(&line));
        assert!(
            keys.iter().chain(keys.candidates()).any(|key| list.keys().contains(key)),
            "{line}"
        );
    }
    // A payment that is sent again with such a word must not get the first one's verdict.
    let [first, second] = ["Quay 1", "Xevlfrpp Lane"].map(|it| read_message(it).party_digest());
    assert_ne!(first, second);
    for line in [
        "12 CAMPBELL STREET, INTERNATIONAL PARK",
        "HIGH ST 12",
        "FLAT NO 14",
        "H.No. 53, Dalal Street",
        "Xevlfrpp Lane",
    ] {
        let keys = read_message(line);
        assert!(*keys == *read_message("Quay 1"), "{line}");
        let names = read_list("Campbell\nCAMPBELL\nXevlfrpp Inc\nInternational Park").unwrap();
        let is_listed = keys.candidates().iter().any(|key| names.keys().contains(key));
        assert_eq!(is_listed, line.ends_with(", INTERNATIONAL PARK"), "{line}");
        assert_eq!(is_listed, names.find_entry(line).is_some(), "{line}");
    }
}

#[test]
fn reaudit_finds_an_identifier_that_is_listed_later() {
    let empty_policy = build_policy(&read_list("# Nobody").unwrap());
    for identifier in BICS.iter().chain(&CHECKED_IDENTIFIERS) {
        let policy = build_policy(&read_list(identifier).unwrap());
        for text in [
            format!("{identifier}-KST"),
            format!("Beta Bank {identifier}"),
            format!("REF{identifier}EUR"),
        ] {
            for payment in build_payments(&text) {
                let stored_keys = empty_policy.pad_screening_keys(&payment, 12);
                assert!(stored_keys.iter().any(|&key| policy.is_listed(key)), "{text}");
            }
        }
    }
}

#[test]
fn reaudit_finds_a_name_before_a_comma_only_if_its_class_has_room() {
    let empty_policy = build_policy(&read_list("# Nobody").unwrap());
    let policy = build_policy(&read_list("Havin Bank Limited").unwrap());
    for payment in build_payments("Havin Bank Limited, International Financial Centre, London") {
        let required_count = payment.screening_keys.len();
        let results = [required_count, required_count + 2].map(|key_count| {
            empty_policy
                .pad_screening_keys(&payment, key_count)
                .iter()
                .any(|&key| policy.is_listed(key))
        });
        assert_eq!(results, [false, true]);
    }
}

/// Whether a re-audit finds `listed` in payments of `value` whose class has `free_count` unused keys.
fn is_found_by_reaudit(listed: &str, value: &str, free_count: usize) -> bool {
    let [before, after] = ["# Nobody", listed].map(|it| build_policy(&read_list(it).unwrap()));
    build_payments(value).iter().all(|payment| {
        let keys = before.pad_screening_keys(payment, payment.screening_keys.len() + free_count);
        keys.iter().any(|&key| after.is_listed(key))
    })
}

/// A full class has one key for all unlikely candidates, and this value has two.
#[test]
#[should_panic(expected = "the re-audit passes a listed BIC")]
fn known_issue_reaudit_finds_an_unlikely_candidate_in_a_full_class() {
    let before = build_policy(&read_list("# Nobody").unwrap());
    for payment in build_payments("REFXEVLFRPPQQQQ REFXPLVRUMMQQQQ") {
        let keys = before.pad_screening_keys(&payment, before.count_needed_keys(&payment));
        for bic in ["XEVLFRPP", "XPLVRUMM"] {
            let after = build_policy(&read_list(bic).unwrap());
            assert!(after.has_listed_party(&payment), "the first verdict passes {bic}");
            let is_found = keys.iter().any(|&key| after.is_listed(key));
            assert!(is_found, "the re-audit passes a listed BIC");
        }
    }
}

#[test]
fn one_unused_key_holds_the_likeliest_candidate() {
    for (listed, value) in [
        ("Havin Bank Limited", "Havin Bank Limited, London"),
        ("Havin Bank Ltd", "HAVIN BANK LIMITED, STREET 12 BRUSSELS"),
        ("Ivo Plover", "Ivo Plover, Platinum Tower"),
        ("XEVLFRPP", "PLATINUM PARTNERS BANK XEVLFRPP"),
    ] {
        assert!(is_found_by_reaudit(listed, value, 1), "{value}");
    }
}

#[test]
fn reaudit_finds_a_listed_reading_unless_the_payment_has_unstored_keys() {
    let before = build_policy(&read_list("# Nobody").unwrap());
    for (listed, value) in [
        ("XEVLFRPP", "Beta Bank XEVLFRPP"),
        ("XEVLFRPP", "INTERNATIONAL PARTNERS REFXEVLFRPP17"),
        ("Havin Bank Limited", "Havin Bank Limited, International Financial Centre, London"),
    ] {
        let after = build_policy(&read_list(listed).unwrap());
        for payment in build_payments(value) {
            assert!(after.has_listed_party(&payment), "{value}");
            let keys = &payment.screening_keys;
            let total_count = keys.len() + keys.candidates().len();
            for key_count in keys.len()..=total_count {
                let unstored_count = before.count_unstored_keys(&payment, key_count);
                assert_eq!(unstored_count, total_count - key_count, "{value}");
                let stored_keys = before.pad_screening_keys(&payment, key_count);
                let is_found = stored_keys.iter().any(|&key| after.is_listed(key));
                assert!(is_found || unstored_count > 0, "{value}");
            }
        }
    }
}

/// Asserts a bound of the security model: no re-audit of these records can be right for both payments.
#[test]
fn listed_and_unlisted_payment_can_have_equal_keys_in_a_full_class() {
    let [before, after] =
        ["# Nobody", "Ivo Plover"].map(|it| build_policy(&read_list(it).unwrap()));
    let [[listed, ..], [unlisted, ..]] =
        ["Ivo Plover, Snipe", "Ivo Plover Snipe"].map(build_payments);
    assert!(after.has_listed_party(&listed) && !after.has_listed_party(&unlisted));
    let key_count = listed.screening_keys.len();
    assert_eq!(
        before.pad_screening_keys(&listed, key_count),
        before.pad_screening_keys(&unlisted, key_count)
    );
}

#[test]
fn ordinary_name_takes_no_further_key_and_matches_no_name_within_it() {
    let list =
        read_list("Sberbank\nANDERSON\nALI HASAN\nKALASHNIKOV\nMartinez\nMEMBER01\nSUPPLIER\nGröttner\nPhillips Inc\nKlingelhofer")
            .unwrap();
    assert_matches(
        &list,
        "Sberbank|Anderson|Kalashnikov",
        "Sberbank Europe AG|John Anderson|SANDERSON TRADING|Khalihasanov|MARIA KALASHNIKOVA|\
         IVO MARTINEZ|MEMBER012|Eva Gröttner|Chevron Phillips|Eva Klingelhofer|SUPPLIER 0012",
    );
    let [payment, ..] = build_payments("INTERNATIONAL TELECOMMUNICATIONS HOLDINGS LIMITED, LONDON");
    assert!(!payment.screening_keys.candidates().is_empty());
    assert_eq!(build_policy(&list).get_screening_keys(&payment).len(), 3);
}

#[test]
fn exemption_clears_the_letters_of_a_bic_within_a_name_and_not_the_bic() {
    let mut list = read_list("ALFARUMM\nSHRKGB2L").unwrap();
    assert_matches(&list, "Alfarummel Ltd", "");
    list.remove_keys(&read_exemptions(write_file("Alfarummel Ltd\nREFSHRKGB2L7")).unwrap());
    assert_matches(&list, "ALFARUMM|ALFARUMMKST|SHRKGB2L", "Alfarummel Ltd");
    let mut list = read_list("ALFARUMM").unwrap();
    list.remove_keys(&read_exemptions(write_file("ALFARUMM")).unwrap());
    assert_matches(&list, "", "ALFARUMM|ALFARUMM-KST|Beta ALFARUMM");
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(0), ..ProptestConfig::default() })]

    #[test]
    fn listed_identifier_decides_the_verdict_in_every_field(
        identifier in prop::sample::select(Vec::from_iter(iter_identifiers())),
        prefix in "[A-Za-z0-9 :/,(é-]{0,14}",
        suffix in "[A-Za-z0-9 :/,)Ж-]{0,14}",
        is_lowercase: bool,
    ) {
        let policy = build_policy(&read_list(identifier).unwrap());
        let text = format!("{prefix}{identifier}{suffix}");
        for payment in build_payments(&if is_lowercase { text.to_lowercase() } else { text }) {
            prop_assert!(policy.has_listed_party(&payment));
            // The required keys fill the first class.
            for key_count in [payment.screening_keys.len(), 12] {
                let keys = policy.pad_screening_keys(&payment, key_count);
                prop_assert!(keys.iter().any(|&key| policy.is_listed(key)));
            }
        }
    }
}
