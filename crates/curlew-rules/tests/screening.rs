//! Which texts match each other.

mod common;

use curlew_rules::PartyKind::{Identifier, Name};
use curlew_rules::{
    BUCKET_COUNT, EntryKind, PartyKeys, ScreeningKey, expand_exemption, expand_listed_identifier,
    expand_listed_name,
};
use proptest::prelude::*;

/// Whether `party` matches `listed_keys` as an identifier and as a name.
fn match_in_both_fields(listed_keys: &[ScreeningKey], party: &str) -> [bool; 2] {
    [Identifier, Name].map(|kind| {
        ScreeningKey::derive_all(party, kind).iter().any(|key| listed_keys.contains(key))
    })
}

#[test]
fn key_derivation_matches_the_test_vector() {
    let expected = ScreeningKey { bucket: 2171, fingerprint: 1_959_604_206_500_113_110 };
    assert_eq!(ScreeningKey::from_identifier("testgb2l xxx"), expected);
}

#[test]
fn plain_entry_matches_other_spellings_in_either_field() {
    for (listed, party) in [
        ("TESTGB2L", "test gb 2l xxx"),
        ("TESTGB2L001", "TESTGB2L"),
        ("TESTGB2L", "TESTGB2LABC"),
        ("TESTGBLL", "TEST GBLL ABC"),
        ("DE89370400440532013000", "de89\u{a0}3704 0044\t0532 0130 00"),
        ("ACCT-17", "acct - 17"),
        ("ACCT-17", "acct\u{2013}17"),
        ("ACCT17", "ＡＣＣＴ１７"),
        ("ACCT17", "AC\u{200b}CT\u{ad}17\u{feff}"),
        ("Müller & Söhne, GmbH", "MULLER SO\u{308}HNE GMBH"),
        ("Łódź Straße Ørsted", "lodz strasse orsted"),
        ("Acme 21 Ltd.", "ACME-21, LTD"),
        ("O'Brien", "O\u{2019}BRIEN"),
        ("ООО «Ромашка»", "ооо ромашка"),
        ("Acme™", "ACME TM"),
    ] {
        let keys = ScreeningKey::derive_for_listed_identifier(listed);
        assert_eq!(match_in_both_fields(&keys, party), [true; 2], "{listed} and {party}");
    }
}

#[test]
fn distinct_identifiers_do_not_match() {
    for (listed, party) in [
        ("TESTGB2L", "TESTGB2M"),
        ("12345678001", "12345678002"),
        ("DEBTOR00001", "DEBTOR00002"),
        ("CUSTOMER001", "CUSTOMER002"),
        ("SUPPLIER", "supplier 001"),
        ("Ali Hasan", "Ali Hasanova"),
        ("Ali Hasanova", "Ali Hasan"),
        ("María Santos", "Maria Sandoz"),
        ("A-1-11", "A-11-1"),
        ("王伟", "王薇"),
    ] {
        let keys = ScreeningKey::derive_for_listed_identifier(listed);
        assert_eq!(match_in_both_fields(&keys, party), [false; 2], "{listed} and {party}");
    }
}

#[test]
fn listed_name_with_the_syntax_of_a_bic_matches_only_in_full() {
    let keys = ScreeningKey::derive_for_listed_name("María Santos");
    assert_eq!(match_in_both_fields(&keys, "MARIA SANTOS"), [true; 2]);
    assert_eq!(match_in_both_fields(&keys, "Maria Sandoz"), [false; 2]);
}

#[test]
fn name_field_does_not_match_a_listed_name_by_its_first_8_letters() {
    let keys = ScreeningKey::derive_for_listed_name("ALI HASAN");
    for party in ["Ali Hasanova", "ALI HASANOVA", "alihasanova"] {
        assert!(!match_in_both_fields(&keys, party)[1], "{party}");
    }
}

#[test]
fn ordinary_identifier_has_one_key() {
    for text in ["TESTGB2L", "TESTGB2LXXX", "TESTGB2L001", "party-123", "DE89 3704 0044"] {
        let keys = ScreeningKey::derive_all(text, Identifier);
        assert_eq!(keys[..], [ScreeningKey::from_identifier(text)], "{text}");
    }
}

proptest! {
    #![proptest_config(common::build_config())]

    #[test]
    fn keys_are_in_range(text in any::<String>()) {
        for key in [ScreeningKey::from_identifier(&text), ScreeningKey::from_name(&text)] {
            prop_assert!(usize::from(key.bucket) < BUCKET_COUNT);
            prop_assert!((1..(1 << 61) - 1).contains(&key.fingerprint));
        }
    }

    /// Stored records and earlier lists have only exact keys.
    #[test]
    fn both_sides_keep_their_exact_keys(
        text in "(Ltd|S\\.A\\.|Mr|MV|IBAN|GB74SHRK|[0-9]{7}|[A-Za-zОé]{1,8}|[ (),&/.:]| |\\PC){0,14}",
    ) {
        let exempt_keys = expand_exemption(&text);
        for kind in [Identifier, Name] {
            let exact_keys = ScreeningKey::derive_all(&text, kind);
            prop_assert!(PartyKeys::derive(&text, kind).keys().starts_with(&exact_keys));
            prop_assert!(exact_keys.iter().all(|key| exempt_keys.contains(key)));
        }
        let exact_keys = ScreeningKey::derive_for_listed_identifier(&text);
        prop_assert!(expand_listed_identifier(&text).starts_with(&exact_keys));
        for kind in [EntryKind::Person, EntryKind::Organization] {
            let exact_keys = ScreeningKey::derive_for_listed_name(&text);
            prop_assert!(expand_listed_name(&text, kind).starts_with(&exact_keys));
        }
    }

    #[test]
    fn spacing_and_case_have_no_effect(
        text in "[A-Z]{4}GB[A-Z0-9]{2}([A-Z0-9]{3})?|[A-Z0-9][A-Z0-9 ./-]{0,33}|[A-ZÀ-ÖА-Я][A-Z, -]{0,20}",
        changes in prop::collection::vec(any::<(bool, bool)>(), 34),
    ) {
        let mut party = String::new();
        for (character, (is_lowercase, is_spaced)) in text.chars().zip(changes) {
            party.extend(character.to_lowercase().find(|_| is_lowercase).or(Some(character)));
            party.extend(is_spaced.then_some(' '));
        }
        let plain_keys = ScreeningKey::derive_for_listed_identifier(&text);
        for keys in [&plain_keys[..], &ScreeningKey::derive_for_listed_name(&text)] {
            prop_assert_eq!(match_in_both_fields(keys, &party), [true; 2]);
        }
    }

    #[test]
    fn listed_bic_matches_every_branch_in_any_spacing_and_case(
        listed in "S ?A ?B ?R ?R ?U ?M ?M( ?[A-Z0-9]{3})?|s ?a ?b ?r ?r ?u ?m ?m( ?[a-z]{3})?",
        party in "((?i-u)s ?a ?b ?r ?r ?u ?m ?m(( ?[a-z0-9]){3})?)|Sab Rrumm[a-z]{3}",
    ) {
        let keys = ScreeningKey::derive_for_listed_identifier(&listed);
        prop_assert_eq!(match_in_both_fields(&keys, &party), [true; 2]);
    }
}
