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

#[test]
fn particles_stay_with_the_family_name_in_any_order() {
    let particles = "Al |al-|El |el-|de |De La |del |van |van der |von |bin |Ben |Abu |La |Le |Di |dos |Ag |As-";
    for particle in particles.split('|') {
        let family = format!("{particle}Plover");
        let listed = format!(
            "Ivo Karl Anton {family}|Ivo {family}|{family}, Ivo|{family}, Ivo Karl Anton|Ivo K. {family}"
        );
        for line in [
            format!("{family}, Ivo Karl Anton"),
            format!("{family}, Ivo Karl Anton, DOB 02 Jan 1970"),
            format!("Ivo Karl Anton {family}"),
            format!("Ivo Karl Anton {family}").to_uppercase(),
        ] {
            let list = read_list(&line).unwrap();
            assert!(list.find_entry(&format!("{family}, Ivo")).is_some(), "{line}");
            assert_matches(&list, &listed, &format!("Karl {family}|Ivo Otto {family}"));
        }
        assert_matches(
            &read_list(&format!("Ivo {family}")).unwrap(),
            &format!("{family}, Ivo"),
            "",
        );
    }
}

#[test]
fn person_matches_although_a_part_of_the_name_is_a_business_term() {
    for (line, listed) in [
        ("Le, Van Minh", "Van Minh Le"),
        ("Le, Qusai Minh, DOB 1970", "Qusai Minh Le"),
        ("Plover, Ivo Karl de la", "de la Plover, Ivo|Ivo de la Plover"),
        ("Xu, Bo", "Bo Xu"),
        ("O, Ivo Karl", "Ivo Karl O"),
        ("Plover, J. Ivo", "J. Ivo Plover"),
        ("West, Ivo Karl", "Ivo West"),
        ("Plover West, Ivo", "Ivo Plover West"),
        ("Plover, Sue Ann", "Sue Ann Plover"),
        ("Plover, Ivo I.", "Ivo Plover"),
        ("Dunlin y Plover, Maria de Jesus", "Maria Dunlin y Plover"),
    ] {
        assert_matches(&read_list(line).unwrap(), listed, "");
    }
    let list = read_list("Stilt Al Plover Trading\nAS Knot Dunlin\nTere, S.A. de C.V.").unwrap();
    assert_matches(&list, "", "Stilt Trading|AS Dunlin|Teresa");
}

#[test]
fn listed_title_is_no_part_of_the_name() {
    for line in [
        "Dr. Ivo Karl Plover",
        "General Ivo Karl Plover",
        "Ivo Karl Plover Jr.",
        "Ivo Karl Plover, PhD",
        "Plover Jr., Ivo Karl",
        "Plover, Dr. Ivo Karl",
    ] {
        assert_matches(&read_list(line).unwrap(), "Ivo Plover|Plover, Ivo", "Karl Plover");
    }
}

#[test]
fn middle_initials_match_with_the_family_name_first() {
    let list = read_list("Ivo Karl Anton Plover").unwrap();
    assert_matches(&list, "Plover, Ivo K.|PLOVER IVO K A", "Plover, Ivo B.");
}

/// Asserts that each layout of a listed person matches each documented variant.
#[track_caller]
fn assert_person_variants(first: &str, middle: &str, family: &str) {
    let initial = &middle[..1];
    let listed = format!(
        "{first} {family}|{family}, {first}|{first} {initial}. {family}|\
         {family}, {first} {initial}.|{family}, {first} {middle}"
    );
    let name = format!("{first} {middle} {family}");
    let inverted = format!("{family}, {first} {middle}");
    let decorated = [format!("Dr. {name}"), format!("{name} Jr."), format!("{name}, DOB 1970")];
    for line in [name.to_uppercase(), name, inverted].into_iter().chain(decorated) {
        let list = read_list(&line).unwrap();
        for query in listed.split('|') {
            assert!(list.find_entry(query).is_some(), "{query} passes {line}");
        }
        assert_matches(&list, &listed, &format!("{first} Otto {family}|Otto {family}"));
    }
}

#[test]
fn given_name_may_be_a_particle_or_a_title() {
    for family in ["Plover", "Al Plover", "van der Avocet", "de la Dunlin"] {
        for first in ["Ivo", "Abdul", "Ben", "Al", "Imam", "Major"] {
            for middle in ["Karl", "Ben", "Abu"] {
                assert_person_variants(first, middle, family);
            }
        }
    }
    assert_matches(&read_list("Ben van der Avocet").unwrap(), "van der Avocet, Ben", "");
    let list = read_list("Avocet, Ben Karl van der\nDunlin, Ivo Ben de la").unwrap();
    assert_matches(&list, "Ben van der Avocet|Ben K. van der Avocet|Ivo B. de la Dunlin", "");
    let list = read_ofac_entries(&[("Individual", "Abdul Karim Al Plover", "")]);
    assert_matches(&list, "Al Plover, Abdul", "Al Plover, Karim");
}

#[test]
fn any_part_of_a_name_may_be_a_business_term() {
    for term in ["West", "Islam", "Power", "Marine", "Steel", "Sue", "Ngo", "Vos"] {
        assert_person_variants(term, "Qusai", "Plover");
        assert_person_variants("Qusai", term, "Plover");
        assert_person_variants("Qusai", "Karl", term);
        assert_person_variants("Qusai", "Karl", &format!("de {term}"));
    }
    assert_person_variants("Islam", "Karl", "Çelik");
}

#[test]
fn word_after_known_given_names_is_a_family_name() {
    let list = read_list("Person: Ivo Karl Bank\nAnna Greta Sa\nPerson: OTTO K. WORKS").unwrap();
    assert_matches(&list, "Ivo Bank|Bank, Ivo K.|Anna Sa|Otto Works", "Karl Bank");
    let list = read_list("Ivo Karl Ltd\nAnna Greta SA\nNorth West Power\nStilt Plover Shipping");
    assert_matches(&list.unwrap(), "", "Ivo Ltd|Anna SA|North Power|Stilt Shipping");
    let list = read_list("type,name\norganization,Stilt Plover Bank\norganization,Ivo Dunlin Bank");
    assert_matches(&list.unwrap(), "", "Stilt Bank|Ivo Bank");
}

#[test]
fn short_words_and_bare_initials_are_parts_of_a_name() {
    assert_person_variants("Bo", "Yi", "Xu");
    for line in ["Ivo K Plover", "IVO K PLOVER", "IVO K. PLOVER", "PLOVER Ivo K"] {
        assert_matches(&read_list(line).unwrap(), "Ivo Plover|Plover, Ivo K.", "");
    }
}

#[test]
fn family_name_is_found_in_any_letter_case() {
    for line in ["IVO KARL McPLOVER", "Ivo Karl McPLOVER", "Ivo كارل McPlover"] {
        assert_matches(&read_list(line).unwrap(), "Ivo McPlover|McPlover, Ivo", "Karl McPlover");
    }
}

#[test]
fn generational_suffix_is_no_family_name() {
    for suffix in [" III", ", III", " Sr.", " Snr"] {
        let list = read_list(&format!("Ivo Karl Plover{suffix}")).unwrap();
        let listed = format!("Ivo Plover|Plover, Ivo|Ivo Plover{suffix}|Ivo K. Plover{suffix}");
        assert_matches(&list, &listed, "Karl Plover|Ivo Plover IV");
    }
    assert_matches(&read_list("Plover III, Ivo Karl").unwrap(), "Ivo Plover", "");
    assert_matches(&read_list("type,name\nvessel,Avocet Star III").unwrap(), "", "Avocet Star");
}

#[test]
fn name_of_one_word_with_a_number_matches_with_a_legal_form() {
    for name in ["Tech24", "Pay24", "AVOCETPAY24", "Avocet-2000", "Web3Pay", "4Avocet", "1xPay"] {
        let list = read_list(name).unwrap();
        assert_matches(&list, &format!("{name}|{name} GmbH|LLC {name}"), "Tech25 GmbH|Avocet LLC");
    }
    for identifier in ["ACCT-17", "PAYER0017", "AB1234", "XBLKGB22"] {
        let other_name = format!("{}9 Ltd", identifier.replace("GB22", "GB23"));
        assert_matches(&read_list(identifier).unwrap(), identifier, &other_name);
        assert!(read_list(identifier).unwrap().keys().len() <= 2, "{identifier}");
    }
}

#[test]
fn family_name_in_capitals_may_have_one_letter_or_no_case() {
    for (line, listed) in [
        ("Maria Luisa PLOVER E DUNLIN", "Maria Plover e Dunlin|Plover e Dunlin, Maria Luisa"),
        ("O PLOVER Sean Patrick", "Sean Patrick O'Plover|Sean O'Plover"),
        ("Jean Paul D AVOCET", "D'Avocet, Jean"),
        ("王明 Ivo Karl", "Ivo 王明"),
    ] {
        assert_matches(&read_list(line).unwrap(), listed, "");
    }
}

/// The line also has the syntax of a vessel's name.
#[test]
fn person_with_one_given_name_matches_without_a_numeral() {
    assert_matches(&read_list("Ivo Plover III").unwrap(), "Ivo Plover", "Plover");
}

/// The initials also have the syntax of a family name in capitals.
#[test]
fn person_matches_without_joined_middle_initials() {
    assert_matches(&read_list("Ivo KL Plover").unwrap(), "Ivo Plover", "Plover");
}
