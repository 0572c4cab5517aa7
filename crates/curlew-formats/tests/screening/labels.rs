//! The spelling of a label does not change whom a line of a plain list names.

use curlew_formats::read_exemptions;

use curlew_formats::MatchAssumption;

use crate::common::{assert_error, write_file};
use crate::{assert_matches, read_list};

const SEPARATORS: [&str; 11] =
    [": ", ":", " :", " : ", ":   ", "::", "：", "： ", ":\u{a0}", "\u{202f}:\u{200b}", ":\t"];

const VALUES: [&str; 8] = [
    "Snipe Ltd",
    "Ivan Plover",
    "Plover, Ivan",
    "Exampleflot",
    "Ольга Примерова",
    "XEVLFRPP",
    "DE89370400440532013000",
    "7707083893",
];

#[test]
fn type_label_declares_its_type_in_every_spelling() {
    for separator in SEPARATORS.into_iter().chain([" - ", "=", " = "]) {
        for mark in ["", "2. ", "2.", "• "] {
            let read_line =
                |label| read_list(&format!("{mark}{label}{separator}Deutsche Snipe Bank"));
            for label in ["Organization", "ORGANISATION", "organization"] {
                assert_matches(&read_line(label).unwrap(), "Deutsche Snipe Bank", "Deutsche Bank");
            }
            for label in ["Person", "INDIVIDUAL"] {
                let list = read_line(label).unwrap();
                assert_matches(&list, "Deutsche Snipe Bank|Deutsche Bank", "");
                assert_eq!(
                    list.find_assumption("Deutsche Bank"),
                    Some(MatchAssumption::EntryVariant)
                );
            }
            assert_error(read_line("Name"), "is ambiguous");
        }
    }
}

#[test]
fn value_is_listed_after_any_label() {
    let known_labels = ["Organization", "person", "NAME", "Customer name", "Account no."];
    let unknown_labels = [
        "Company",
        "Org",
        "Organizaton",
        "Co-owner",
        "Legal_name",
        "Alias 1",
        "Name (Latin)",
        "Designated entity or person",
        "Наименование",
        "名称",
    ];
    for label in known_labels.into_iter().chain(unknown_labels) {
        for (separator, value) in SEPARATORS.iter().flat_map(|it| VALUES.map(|value| (it, value))) {
            let line = format!("{label}{separator}{value}");
            let list = read_list(&line).expect(&line);
            assert!(list.find_entry(value).is_some(), "{line:?}");
            assert_eq!(list.coverage().entry_count, 1, "{line:?}");
        }
    }
}

#[test]
fn long_unknown_label_is_reported() {
    for separator in SEPARATORS {
        let list = read_list(&format!("Subject of the asset freeze{separator}Snipe Ltd")).unwrap();
        assert!(!list.coverage().warnings.is_empty(), "{separator:?}");
    }
}

#[test]
fn colon_within_a_value_keeps_that_value_listed() {
    for (line, listed, unlisted) in [
        ("Re:Source Ltd", "Re:Source Ltd", ""),
        ("Snipe Ltd BIC:XEVLFRPP", "Snipe Ltd|XEVLFRPP", ""),
        ("Snipe Ltd BIC: XEVLFRPP", "Snipe Ltd|XEVLFRPP", ""),
        ("Ivan Plover INN : 7707083893", "Ivan Plover|7707083893", ""),
        ("person:000017", "person:000017", ""),
        ("customer:17", "customer:17", "17"),
        ("https://example.org/snipe", "https://example.org/snipe", ""),
        ("Name:3M Snipe Ltd", "3M Snipe Ltd", ""),
    ] {
        assert_matches(&read_list(line).unwrap(), listed, unlisted);
    }
    let list = read_list("Re:Source Ltd").unwrap();
    assert!(list.coverage().warnings.iter().any(|it| it.contains("unknown label")));
}

#[test]
fn exemption_has_the_same_keys_in_every_spelling_of_a_known_label() {
    let read_keys = |line: &str| read_exemptions(write_file(line)).unwrap();
    for separator in SEPARATORS {
        assert_eq!(
            read_keys(&format!("Name{separator}Ivan Plover")),
            read_keys("Name: Ivan Plover")
        );
    }
    assert_ne!(read_keys("customer:000017"), read_keys("customer: 000017"));
}
