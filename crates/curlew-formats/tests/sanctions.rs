//! Sanctions lists. Every fixture lists the same invented bank (101) and person (102).

mod common;

use std::fs;

use common::{assert_error, get_fixture_path, write_file};
use curlew_formats::{InputError, ListDifference, ListFormat, SanctionsList, read_sanctions};
use curlew_rules::ScreeningKey;
use proptest::prelude::*;

const LEI: &str = "TEST00SHRIKE00000119";

const OFFICIAL_LISTS: [(&str, ListFormat); 8] = [
    ("ofac.xml", ListFormat::OfacXml),
    ("eu.xml", ListFormat::EuXml),
    ("un.xml", ListFormat::UnXml),
    ("ofac", ListFormat::OfacCsv),
    ("ofac/alt.csv", ListFormat::OfacCsv),
    ("uk-ofsi.csv", ListFormat::UkCsv),
    ("uk.csv", ListFormat::UkCsv),
    ("opensanctions.csv", ListFormat::OpenSanctionsCsv),
];

fn read_fixture(name: &str) -> String {
    fs::read_to_string(get_fixture_path(name)).unwrap()
}

fn read_text(text: &str) -> Result<SanctionsList, InputError> {
    read_sanctions(write_file(text))
}

/// Reads a directory with the OFAC CSV files `names`, of which `edited_name` is passed to `edit`.
fn read_ofac_files(
    names: &[&str],
    edited_name: &str,
    edit: impl Fn(&str) -> &str,
) -> Result<SanctionsList, InputError> {
    let directory = tempfile::tempdir().unwrap();
    for &name in names {
        let text = read_fixture(&format!("ofac/{name}"));
        let text = if name == edited_name { edit(&text) } else { &text };
        fs::write(directory.path().join(name.to_uppercase()), text).unwrap();
    }
    read_sanctions(directory.path())
}

#[test]
fn every_official_format_gives_the_same_matches() {
    for (name, format) in OFFICIAL_LISTS {
        let list = read_sanctions(get_fixture_path(name)).unwrap();
        let coverage = list.coverage();
        assert_eq!(coverage.format, format);
        let counts = [
            coverage.entry_count,
            coverage.entries_with_bic_or_lei,
            coverage.bic_count,
            coverage.lei_count,
        ];
        assert_eq!(counts, [2, 1, 1, 1], "{name}");
        let get_reference = |query| list.find_entry(query).map(|entry| entry.reference.as_str());
        for query in ["shrkgb2l001", LEI, "Shrike Bank Ltd", "Bütcherbird Credit"] {
            assert_eq!(get_reference(query), Some("101"), "{name}: {query}");
        }
        for query in ["Ivo Exampleson", "EXAMPLESON, Ivo", "p7654321"] {
            assert_eq!(get_reference(query), Some("102"), "{name}: {query}");
        }
        for query in ["1972", "Exampleson", "Shrike", "SHRKGB2M", "5550001", ""] {
            assert_eq!(get_reference(query), None, "{name}: {query}");
        }
        // The UN list has no field for registration numbers.
        let expected = (format != ListFormat::UnXml).then_some("101");
        assert_eq!(["77.123.456-0", "771234560"].map(get_reference), [expected; 2], "{name}");
        assert_eq!(list.find_entry(LEI).unwrap().to_string(), "SHRIKE BANK, LTD. (101)", "{name}");
    }
}

#[test]
fn invalid_identifier_is_loaded_and_reported() {
    let list = read_sanctions(get_fixture_path("ofac.xml")).unwrap();
    assert_eq!(
        list.coverage().warnings,
        ["entry 101: Legal Entity Number 85160000 is not a valid LEI"]
    );
    assert!(list.find_entry("85160000").is_some());
}

#[test]
fn remarks_may_list_several_bics() {
    let remark = "SWIFT codes: SHRKGB2L (London), SHRK DE FF and SHRKFRPP123; BANKRUPT";
    let list = read_text(&read_fixture("un.xml").replace("SWIFT/BIC: SHRKGB2L", remark)).unwrap();
    assert!(["SHRKGB2L", "SHRKDEFF", "SHRKFRPP"].iter().all(|bic| list.find_entry(bic).is_some()));
}

#[test]
fn incomplete_official_list_is_refused() {
    assert_error(read_text(&read_fixture("ofac.xml").replace(">2<", ">3<")), "Record_Count: is 3");
    assert_error(read_text("<sdnList/>"), "has no entries");
    assert_error(read_text("<html><body>Not found</body></html>"), "unrecognized list");
    assert_error(read_text(&read_fixture("uk-ofsi.csv")[..120]), "truncated");
    fn keep_first_row(text: &str) -> &str {
        text.split_inclusive('\n').next().unwrap()
    }
    assert_error(read_ofac_files(&["sdn.csv"], "sdn.csv", keep_first_row), "may be truncated");
    assert_error(
        read_ofac_files(&["sdn.csv", "add.csv"], "sdn.csv", keep_first_row),
        "entry 102 is not",
    );
    assert_error(
        read_ofac_files(&["sdn.csv", "alt.csv"], "alt.csv", keep_first_row),
        "may be truncated",
    );
}

#[test]
fn ofac_csv_reports_a_missing_alias_file() {
    let list = read_ofac_files(&["sdn.csv", "add.csv", "sdn_comments.csv"], "sdn.csv", |text| {
        text.trim_end_matches('\x1a')
    });
    let list = list.unwrap();
    assert_eq!(
        list.coverage().warnings,
        ["alt.csv is not beside the file, so aliases are missing"]
    );
    assert!(list.find_entry("Shriko").is_some());
}

#[test]
fn plain_list_takes_identifiers_names_and_comments() {
    let list = read_text("\u{feff}Identifier\r\n# note\r\n\r\n shrk\tgb2l \r\n\"Acme, Ltd.\",,\r\n#123\r\nSHRKGB2LXXX").unwrap();
    assert_eq!(list.find_entry("SHRKGB2L001").unwrap().to_string(), "shrk gb2l");
    assert_eq!(list.get_entries(ScreeningKey::from_identifier("SHRKGB2L")).count(), 2);
    assert!(list.find_entry("ACME LTD").is_some() && list.find_entry("#123").is_some());
    assert!(list.find_entry("identifier").is_none() && list.find_entry("note").is_none());
    assert_eq!(read_text("# Nobody is listed.\n").unwrap().keys(), []);
}

#[test]
fn other_files_are_not_plain_lists() {
    for text in ["name,country", "A1, B2", "A1\tAcme", "Id;Name", "{\"id\": 1}", "%PDF-1.7"] {
        assert_error(read_text(text), "line 1: unrecognized list");
    }
    assert_error(read_text("\n"), "the file is empty");
    assert_error(read_text("identifier\n"), "no entries");
    assert_error(read_text("A1\n1.02774E+12"), "line 2: is in a spreadsheet's");
}

#[test]
fn directory_loses_no_list() {
    let directory = tempfile::tempdir().unwrap();
    let write_list = |file_name: &str, uid: u32, name: &str| {
        let row = format!("{uid},{name}{}\n\x1a", ",-0-".repeat(10));
        fs::write(directory.path().join(file_name), row).unwrap();
    };
    write_list("sdn.csv", 1, "SHRIKE");
    write_list("CONS_PRIM.CSV", 2, "SKUA");
    write_list("README.txt", 3, "SNIPE");
    let list = read_sanctions(directory.path()).unwrap();
    assert!(list.find_entry("Shrike").is_some() && list.find_entry("Skua").is_some());
    write_list("internal.csv", 4, "STILT");
    assert_error(read_sanctions(directory.path()), "internal.csv, which would not be loaded");
}

#[test]
fn entry_outside_the_layout_is_not_skipped() {
    assert_error(read_text(&(read_fixture("un.xml") + "Skua Ltd\n")), "text that is not XML");
    let table = read_fixture("opensanctions.csv");
    let text = format!("{}\n{table}", table.lines().nth(1).unwrap().replace("\"1", "\"Q"));
    assert_error(read_text(&text), "a data row precedes the header");
    let cells = ",-0-".repeat(9);
    assert_error(
        read_text(&format!("1,A{cells},\"x\n2,B{cells},y\"\n\x1a")),
        "quote is not closed",
    );
    let utf16 = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for line in ["Skua Trading", "Skua Limited\r\n", "Кулик\n"] {
        let bytes = [utf16("\u{feff}Shrike Bank\r\n"), line.into()].concat();
        assert_error(read_sanctions(write_file(bytes)), "not in the encoding");
    }
    for name in ["Кулик", "上海千鳥有限公司"] {
        let list = read_sanctions(write_file(utf16(&format!("\u{feff}{name}")))).unwrap();
        assert!(list.find_entry(name).is_some());
    }
}

#[test]
fn difference_counts_added_and_removed_keys() {
    let [current, proposed] = ["A1\nB2\nC3", "C3\nD4"].map(|text| read_text(text).unwrap());
    let expected = ListDifference { added_key_count: 1, removed_key_count: 2 };
    assert_eq!(ListDifference::compute(current.keys(), proposed.keys()), expected);
}

proptest! {
    #![proptest_config(common::build_config())]

    #[test]
    fn truncated_list_is_an_error(
        name in prop::sample::select(vec!["ofac.xml", "eu.xml", "un.xml", "ofac/sdn.csv"]),
        index: prop::sample::Index,
    ) {
        let text = read_fixture(name);
        // A cut inside the first entry number leaves a valid plain list.
        let length = index.index(text.trim_end().len()).max("101,\"S".len());
        prop_assert!(read_text(&text[..length]).is_err(), "{:?}", &text[..length]);
    }

    #[test]
    fn plain_list_has_the_key_of_every_line(lines in prop::collection::vec("[a-z0-9][a-zA-Z0-9 /.-]{0,30}[0-9]", 1..20)) {
        let list = read_text(&lines.join("\n")).unwrap();
        for line in &lines {
            prop_assert!(list.keys().binary_search(&ScreeningKey::from_identifier(line)).is_ok());
        }
    }
}
