//! A match is unambiguous only if neither side discards or reinterprets a part of its text, unless a declared
//! type or a checksum makes the reading certain.

use curlew_rules::PaymentRecord;
use curlew_rules::SanctionsMatch::{Ambiguous, Unambiguous};
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

use crate::ambiguity::{assert_classes, classify_payment, create_payment, create_policy};
use crate::{format_id, read_list, read_ofac_entries};

/// Asserts the ambiguous and the unambiguous values of each line.
fn assert_line_classes(cases: &[(&str, &str, &str)]) {
    for (line, ambiguous_values, unambiguous_values) in cases {
        assert_classes(&read_list(line).unwrap(), ambiguous_values, unambiguous_values);
    }
}

#[test]
fn line_with_the_syntax_of_a_bic_states_no_institution() {
    assert_line_classes(&[
        // The only key of both texts is their first 8 characters.
        ("TRADERS0002", "TRADERS0001|TRADERS0002|TRADERS0", ""),
        ("PARTNER0017", "PARTNER0018", ""),
        ("ACCTNO12345", "ACCTNO12999", ""),
        ("BIC: MARTINEZ", "Martinez Ana", "MARTINEZ"),
        ("BIC: ALIHASAN", "Ali Hasanova", "ALIHASAN"),
        ("BIC: DEUTDEFFKST", "DEUTDEFF", "DEUTDEFFKST"),
        ("BIC: XBLKGB2L", "", "XBLKGB2L|XBLKGB2LXXX|BIC: XBLKGB2L"),
        ("XBLKGB2LXXX", "", "XBLKGB2L|XBLKGB2LXXX"),
        ("Stilt Ltd, SWIFT: XBLKGB2L500", "", "SWIFT: XBLKGB2L500"),
    ]);
}

#[test]
fn line_states_no_key_without_a_part_of_its_name() {
    assert_line_classes(&[
        ("Organization: Kestrelia GmbH", "Mrs Kestrelia|Kestrelia (Juan)", "KESTRELIA G.m.b.H."),
        ("Person: Maria Elena Garcia Lopez", "Maria Lopez", "María Elena García-López"),
        ("Person: Dr. Juan Plover", "Juan Plover", "Dr Juan Plover"),
        ("Vessel: Plover (Star)", "Plover", "Plover Star"),
        ("Stilt Ltd CH93 0076 2011 6238 5295 7", "Stilt Ltd", "CH9300762011623852957"),
    ]);
}

#[test]
fn official_entry_states_only_its_whole_values() {
    let [bic, number, passport] = [
        ("SWIFT/BIC", "XBLKGB2L500"),
        ("Tax ID No.", "TRADERS0002"),
        ("Passport", "1234567 (Cuba)"),
    ]
    .map(|(label, value)| format_id(label, value));
    let list = read_ofac_entries(&[
        ("Entity", "KESTRELIA GMBH / STILT SNIPE", &bic),
        ("Entity", "AVOCET KNOT / WREN DUNLIN", &number),
        ("Entity", "WREN DUNLIN", "<remarks>SWIFT/BIC SHRKDEFF500</remarks>"),
        ("Individual", "PLOVER", &format!("<firstName>Juan Karl</firstName>{passport}")),
    ]);
    assert_classes(
        &list,
        "Stilt Snipe|Kestrelia|TRADERS0001|Juan Plover|1234567",
        "Wren Dunlin|Juan Karl Plover|Plover, Juan Karl|BIC: XBLKGB2L500|BIC: SHRKDEFF500",
    );
}

#[test]
fn remedy_names_no_label_for_an_entry_with_a_type() {
    let official = read_ofac_entries(&[("Entity", "KESTRELIA GMBH", "")]);
    let read_line = |line| read_list(line).unwrap();
    for (list, query, expected) in [
        (read_line("Person: Ivo Plover"), "Ivo Plover Ltd", false),
        (read_line("Person: Bosch, Juan"), "Bosch", false),
        (read_line("Organization: Stilt Ltd aka Snipe Ltd"), "Snipe Ltd", false),
        (official, "Kestrelia", false),
        (read_line("Sparkasse Knot Dunlin"), "Sparkasse Dunlin", true),
    ] {
        let remedy = list.find_assumption(query).unwrap().to_string();
        assert_eq!(remedy.contains("`Person: `"), expected, "{query}: {remedy}");
    }
}

#[test]
fn line_that_declares_a_bic_has_no_warning() {
    for line in ["BIC: XBLKGB2L", "BIC:XBLKGB2L", "BIC: MARTINEZ", "2. SWIFT: XBLKGB2L500"] {
        let coverage = read_list(line).unwrap().coverage().clone();
        assert_eq!((coverage.warnings, coverage.bic_count), (vec![], 1), "{line}");
    }
}

/// No name has the syntax of a BIC with a digit, and none is a reordering of another.
const NAMES: [&str; 8] = [
    "Kestrelia",
    "Juan Plover",
    "Maria Lopez",
    "Maria Elena Garcia Lopez",
    "Martinez",
    "Martinez Ana",
    "Ali Hasanova",
    "Stilt & Snipe",
];
const PREFIXES: [&str; 7] = ["", "Mrs ", "Dr. ", "M/V ", "The ", "OOO ", "1/"];
const SUFFIXES: [&str; 9] =
    ["", " GmbH", " Ltd", " Limited", " (Holdings) Ltd", " (Juan)", " Jr", " - London", " 1234567"];

fn generate_affixes() -> impl Strategy<Value = (&'static str, &'static str)> {
    (prop_oneof![Just(""), select(&PREFIXES)], prop_oneof![Just(""), select(&SUFFIXES)])
}

/// Returns the letters and digits of the ASCII `text`, in upper case.
fn normalize_text(text: &str) -> String {
    text.replace(|character: char| !character.is_alphanumeric(), "").to_uppercase()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    })]

    #[test]
    fn match_is_unambiguous_exactly_if_both_texts_are_equal(
        label in select(&["", "Person: ", "Organization: "]),
        name in select(&NAMES),
        other_name in prop::option::weighted(0.2, select(&NAMES)),
        (listed_prefix, listed_suffix) in generate_affixes(),
        (prefix, suffix) in generate_affixes(),
        is_uppercase: bool,
    ) {
        let listed_text = format!("{listed_prefix}{name}{listed_suffix}");
        let list = read_list(&format!("{label}{listed_text}"));
        prop_assume!(list.is_ok());
        let list = list.unwrap();
        let value = format!("{prefix}{}{suffix}", other_name.unwrap_or(name));
        let value = if is_uppercase { value.to_uppercase() } else { value };
        let expected = match normalize_text(&value) == normalize_text(&listed_text) {
            true => Some(Unambiguous),
            false => list.find_entry(&value).map(|_| Ambiguous),
        };
        prop_assert_eq!(classify_payment(&list, &[&value]), expected, "{}: {}", listed_text, value);
    }
}

#[test]
fn value_states_no_key_without_a_part_of_its_text() {
    assert_line_classes(&[
        (
            "Person: Juan Plover",
            "Juan Plover (Holdings) Ltd|M/V Juan Plover|Mr Juan Plover|Juan Plover S.L.",
            "JUAN PLOVER|Juán-Plover",
        ),
        ("TRADERS0", "TRADERS0001|Acme TRADERS0|TRADERS0AXXX", "TRADERS0"),
        ("BIC: XBLKGB2L", "XBLKGB2L500|Beta Bank XBLKGB2L", "Beta Bank, BIC XBLKGB2L"),
        ("BIC: MARTINEZ", "Swift Martinez", "SWIFT code: MARTINEZ"),
        ("12345678", "Passport 12345678|Stilt Ltd 12345678", "1234 5678"),
        ("CH9300762011623852957", "", "IBAN CH93 0076 2011 6238 5295 7|CH9300762011623852957"),
    ]);
}

#[test]
fn field_of_an_agent_declares_a_bic_and_an_address_declares_nothing() {
    let list = read_list("BIC: XBLKGB2L500\nBIC: MARTINEZ\nCH9300762011623852957").unwrap();
    let policy = create_policy(&list);
    let classify_record = |record: PaymentRecord| record.classify_match(&policy);
    let (bic, record) = ("XBLKGB2L500".to_owned(), create_payment(&[]));
    let agent_record = PaymentRecord { creditor_agent: Some(bic.clone()), ..record.clone() };
    assert_eq!(classify_record(agent_record), Some(Unambiguous));
    assert_eq!(classify_record(PaymentRecord { creditor: bic, ..record.clone() }), Some(Ambiguous));
    for (word, expected) in [("MARTINEZ", Ambiguous), ("CH9300762011623852957", Unambiguous)] {
        let words = vec![word.to_owned()];
        let line_record = PaymentRecord { address_lines: words.clone(), ..record.clone() };
        assert_eq!(classify_record(line_record), Some(expected), "{word}");
        let word_record = PaymentRecord { address_words: words, ..record.clone() };
        assert_eq!(classify_record(word_record), Some(expected), "{word}");
    }
}
