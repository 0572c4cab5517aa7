//! Titles, middle names and legal forms in any position.

use crate::{assert_matches, read_list, read_ofac_entries};

#[test]
fn salutation_matches_in_any_position() {
    assert_matches(
        &read_list("Ploversky, Ivo Petrovich").unwrap(),
        "PLOVERSKY/IVO MR|Ploversky, Dr. Ivo Petrovich|Herr Dipl.-Ing. Ivo Ploversky|Ivo Ploversky, PhD",
        "Ploversky Mr|Ivo D. R. Ploversky|Ivo Sheikh Ploversky",
    );
}

#[test]
fn person_matches_with_any_middle_name_dropped_or_all_abbreviated() {
    assert_matches(
        &read_ofac_entries(&[("Individual", "PLOVER", "<firstName>Ivo Anton Karl</firstName>")]),
        "Ivo Anton Plover|Ivo Karl Plover|PLOVER, Ivo Karl|Ivo A. K. Plover|Ivo A. Plover",
        "Anton Karl Plover|Ivo B. K. Plover",
    );
}

#[test]
fn name_matches_truncated_after_a_title_or_an_abbreviated_form() {
    let person = "Konstantin Vyacheslavovich Ploversky";
    let company = "Redshank Precision Instrument Works";
    let list = read_list(&format!("{person}\n{company} Joint Stock Company")).unwrap();
    for (name, prefixes) in [(person, ["MR", "Dr.", "Prof."]), (company, ["AO", "JSC", "OJSC"])] {
        for prefix in prefixes {
            let text = format!("{prefix} {name}");
            assert_matches(&list, &text[..35], &text[..25]);
        }
    }
}

#[test]
fn spelled_out_form_matches_its_abbreviation() {
    for names in [
        ["Avocet S.L.", "Avocet Sociedad Limitada"],
        ["Avocet S.A.S.", "Avocet Sociedad por Acciones Simplificada"],
        ["Avocet SAL", "Avocet Société Anonyme Libanaise"],
        ["SUE Avocet", "State Unitary Enterprise Avocet"],
        ["ANO Avocet", "Autonomous Non-Commercial Organization Avocet"],
        ["ООО Торговый дом Кулик", "Общество с ограниченной ответственностью Торговый дом Кулик"],
    ] {
        assert_matches(&read_list(names[0]).unwrap(), names[1], "");
        assert_matches(&read_list(names[1]).unwrap(), names[0], "");
    }
}

#[test]
fn initials_match_only_with_a_translation_of_their_form() {
    assert_matches(
        &read_list("JSC QXB\nOOO QXD\nJSC Dunlin").unwrap(),
        "QXB|AO QXB|QXB Public Joint Stock Company|QXD LLC|Dunlin SA|Dunlin Company",
        "QXB SA|QXB Oyj|QXD Co Ltd|QXD GmbH|Dunlin Inc",
    );
}
