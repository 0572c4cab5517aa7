//! A name has one reading where its input shows its type. Elsewhere it is refused, or has both readings, and a
//! match by only one of them is marked.

use curlew_formats::MatchAssumption::{EntryReading, EntryVariant, WholeName};
use curlew_formats::SanctionsList;
use curlew_rules::SanctionsMatch::{Ambiguous, Unambiguous, Unclassified};
use curlew_rules::{KeyBasis, PaymentRecord, Policy, SanctionsMatch, SizeClass};

use crate::common::assert_error;
use crate::{assert_matches, read_list, read_ofac_entries, read_payment};

/// Each name with what it matches only as a person's.
const BUSINESS_NAMES: [(&str, &str); 9] = [
    ("Volksbank Knot Dunlin", "Volksbank Dunlin"),
    ("Deutsche Snipe Bank", "Deutsche Bank"),
    ("DEUTSCHE SNIPE BANK", "DEUTSCHE BANK"),
    ("Qusai Zaid Bank", "Qusai Bank"),
    ("Morgan Stanley Bank", "Morgan Bank"),
    ("Ivo Karl Trading", "Ivo Trading"),
    ("Bank Ivo Karl", "Bank Karl"),
    ("Wren O'Dunlin-Knot Group", "Wren Group"),
    ("Tárnok Čížek Fund", "Tárnok Fund"),
];

#[test]
fn plain_line_of_a_bank_is_no_person() {
    for (name, shortened_name) in BUSINESS_NAMES {
        for line in ["{}", "2. {}", "Name: {}", "{}, London", "SHRKGB2L {}", "Stilt Ltd aka {}"] {
            let line = line.replace("{}", name);
            let error = read_list(&format!("SHRKDEFF\n{line}")).expect_err(&line).to_string();
            let expected = format!("line 2: is ambiguous: it matches {shortened_name:?}");
            assert!(error.contains(&expected) && error.contains("`Organization: `"), "{error}");
        }
        for line in ["Organization: {}", "2. ORGANISATION: {}", "Organization: {}, London"] {
            let list = read_list(&line.replace("{}", name)).unwrap();
            assert_matches(&list, &format!("{name}|{name} AG"), shortened_name);
        }
        for line in ["Person: {}", "2. individual: {}", "Person: {}, DOB 02 Jan 1970"] {
            let list = read_list(&line.replace("{}", name)).unwrap();
            assert_matches(&list, &format!("{name}|{shortened_name}"), "");
            assert_eq!(list.find_assumption(shortened_name), Some(EntryVariant), "{name}");
        }
    }
}

#[test]
fn type_label_keeps_a_generic_name_and_an_identifier() {
    for label in ["Organization", "Person"] {
        for value in ["Commercial Bank", "First National Bank", "SHRKDEFF", "ACCT-17", "Bo Xu"] {
            assert_matches(&read_list(&format!("{label}: {value}")).unwrap(), value, label);
        }
    }
}

#[test]
fn refusal_names_every_line_that_needs_a_type() {
    let text = "Stilt Plover Bank\nIvo Karl Plover\nWren Knot Group\nQusai Zaid Bank";
    assert_error(read_list(text), "Further such lines (2): 3, 4");
}

#[test]
fn business_name_with_one_reading_needs_no_type() {
    for line in [
        "Snipe Bank",
        "SHRKDEFF Snipe Bank",
        "Name: Snipe Bank",
        "Snipe Bank - added in May",
        "Snipe Bank 12345678",
        "Stilt Plover Bank AG",
        "Stilt Savings Bank",
        "Bank, Qusai Zaid",
        "Jane Mary West",
        "General Jane Mary Doe",
    ] {
        assert_eq!(read_list(line).err(), None, "{line}");
    }
    let official = read_ofac_entries(&[("Entity", "DEUTSCHE SNIPE BANK", "")]);
    assert_matches(&official, "Deutsche Snipe Bank", "Deutsche Bank");
}

#[test]
fn label_declares_no_type_for_a_line_with_several_names() {
    for separator in ["aka", "/"] {
        let read_line = |name| read_list(&format!("Organization: Stilt Ltd {separator} {name}"));
        assert_matches(&read_line("Ivo Karl Plover").unwrap(), "Ivo Plover", "");
        assert_error(read_line("Ivo Karl Bank"), "is ambiguous");
    }
}

#[test]
fn place_with_a_particle_is_no_given_name() {
    let list = read_ofac_entries(&[("Individual", "SUHARTO", "")]);
    for place in [
        "Santiago de Cuba",
        "SANTA CRUZ DE LA SIERRA",
        "Santa María del Tule",
        "Felipe Ángeles (Los Ángeles)",
    ] {
        assert_matches(&list, &format!("Suharto, {place}"), "Suharto, Maria del Carmen");
        let list = read_list(&format!("Exampleflot/{place}")).unwrap();
        assert_matches(&list, "Exampleflot", "");
    }
}

/// Asserts a bound of the security model: one line needs opposite answers for its two types.
#[test]
fn untyped_line_without_a_business_term_matches_as_a_person_and_says_so() {
    let header = "type,name,family_name,given_names";
    let [person, organization] =
        ["person,,Dunlin,Avocet Knot", "organization,Avocet Knot Dunlin,,"]
            .map(|row| read_list(&format!("{header}\n{row}")).unwrap());
    assert_matches(&person, "Avocet Dunlin", "");
    assert_matches(&organization, "", "Avocet Dunlin");
    assert_matches(&read_list("Organization: Avocet Knot Dunlin").unwrap(), "", "Avocet Dunlin");
    assert_eq!(person.find_assumption("Avocet Dunlin"), Some(EntryVariant));

    let list = read_list("Avocet Knot Dunlin\nPlover, Ivo Karl\nStilt Snipe Ltd").unwrap();
    assert_matches(&list, "Avocet Dunlin|Ivo Plover", "");
    assert_eq!(list.coverage().untyped_entry_count, 1);
    for (query, expected) in [
        ("Avocet Dunlin", Some(EntryReading)),
        ("Avocet Knot Dunlin", None),
        ("Ivo Plover", Some(EntryReading)),
        ("Nobody Listed", None),
    ] {
        assert_eq!(list.find_assumption(query), expected, "{query}");
    }
}

fn read_message(name: &str, id: &str) -> PaymentRecord {
    let party = format!("{name}</Nm><Id><PrvtId>{id}</PrvtId></Id>");
    read_payment(&include_str!("../fixtures/pacs008.xml").replace("Plover Ltd</Nm>", &party))
        .unwrap()
}

fn is_listed(line: &str, record: &PaymentRecord) -> bool {
    let (list, keys) = (read_list(line).unwrap(), record.validate().unwrap().screening_keys);
    keys.iter().chain(keys.candidates()).any(|key| list.keys().contains(key))
}

const BIRTH: &str = "<DtAndPlcOfBirth><BirthDt>1970-01-02</BirthDt></DtAndPlcOfBirth>";

#[test]
fn family_name_of_a_declared_person_is_no_company() {
    let format_id =
        |code| format!("<Othr><Id>X1234567</Id><SchmeNm><Cd>{code}</Cd></SchmeNm></Othr>");
    for name in ["Castillo, Maria del Carmen", "Castillo, Maria", "CASTILLO/MARIA"] {
        for id in [BIRTH.to_owned(), format_id("CCPT")] {
            let record = read_message(name, &id);
            assert!(!is_listed("Castillo S.A.", &record), "{name}");
            assert!(is_listed("Maria del Carmen Castillo", &record), "{name}");
        }
        assert!(is_listed("Castillo S.A.", &read_message(name, &format_id("CUST"))), "{name}");
    }
    assert!(is_listed("Suharto", &read_message("Suharto, Jakarta", BIRTH)));
    assert!(is_listed("XEVLFRPP", &read_message("XEVLFRPP, Maria", BIRTH)));
}

#[test]
fn declared_person_keeps_the_required_keys_and_the_content() {
    // The last one has the syntax of a BIC without its comma.
    for name in ["Castillo, Maria del Carmen", "Castillo, Dr. Maria", "Alihas, Maria"] {
        let [declared, undeclared] =
            [BIRTH, ""].map(|id| read_message(name, id).validate().unwrap().screening_keys);
        assert!(*declared == *undeclared, "{name}");
        assert_eq!(declared.exact_keys(), undeclared.exact_keys(), "{name}");
        assert_eq!(declared.party_digest(), undeclared.party_digest(), "{name}");
    }
}

/// Asserts a bound of the security model: the text is a person, or the listed company with its contact.
#[test]
fn undeclared_family_name_matches_a_company_and_says_so() {
    let official = read_ofac_entries(&[
        ("Entity", "CASTILLO S.A.", ""),
        ("Individual", "CASTILLO", "<firstName>Ivo</firstName>"),
    ]);
    for list in [official, read_list("Castillo S.A.\nIvo Castillo").unwrap()] {
        assert_eq!(list.coverage().single_name_entry_count, 1);
        for query in ["Castillo, Maria del Carmen", "CASTILLO/MARIA", "Castillo, Qusai"] {
            assert_matches(&list, query, "");
            assert_eq!(list.find_assumption(query), Some(WholeName), "{query}");
        }
        assert_matches(&list, "", "Maria del Carmen Castillo|Qusai Castillo");
        assert_classes(&list, "Castillo|Castillo S.A., Maria", "Castillo, S.A.");
        assert_ne!(list.find_assumption("Castillo, Ivo"), Some(WholeName));
    }
}

/// Returns the class of a payment to `names` under the decoded policy of `list`.
pub(crate) fn classify_payment(list: &SanctionsList, names: &[&str]) -> Option<SanctionsMatch> {
    create_payment(names).classify_match(&create_policy(list))
}

pub(crate) fn create_policy(list: &SanctionsList) -> Policy {
    let policy = Policy::from_listed_keys(2, [], list.iter_listed_keys().collect(), SizeClass::Two);
    Policy::decode(&policy.unwrap().encode()).unwrap()
}

pub(crate) fn create_payment(names: &[&str]) -> PaymentRecord {
    let other_names = names.iter().map(|&name| name.to_owned()).collect();
    PaymentRecord { other_names, ..read_message("Nobody Listed", "") }
}

/// Asserts that all names match, that only `ambiguous_names` are marked, and that `screen` agrees.
#[track_caller]
pub(crate) fn assert_classes(list: &SanctionsList, ambiguous_names: &str, unambiguous_names: &str) {
    for (names, expected) in [(ambiguous_names, Ambiguous), (unambiguous_names, Unambiguous)] {
        for name in names.split_terminator('|') {
            assert_matches(list, name, "");
            assert_eq!(classify_payment(list, &[name]), Some(expected), "{name}");
            assert_eq!(list.find_assumption(name).is_some(), expected == Ambiguous, "{name}");
        }
    }
}

/// No word of the line is a known business term.
#[test]
fn match_with_a_guessed_type_of_an_entry_is_marked() {
    let exact_names = "Sparkasse Knot Dunlin|SPARKASSE KNOT-DUNLIN";
    let list = read_list("Sparkasse Knot Dunlin").unwrap();
    assert_classes(
        &list,
        "Sparkasse Dunlin|Dunlin Sparkasse|Sparkasse Knot Dunlin AG",
        exact_names,
    );
    let list = read_list("Organization: Sparkasse Knot Dunlin").unwrap();
    assert_classes(&list, "Sparkasse Knot Dunlin AG", exact_names);
    assert_eq!(classify_payment(&list, &["Sparkasse Dunlin"]), None);
    let list = read_list("Person: Avocet Knot Dunlin").unwrap();
    assert_classes(
        &list,
        "Avocet Knot|Avocet Knot Dunlin AG|Avocet Dunlin|Dunlin, Avocet K.",
        "Avocet Knot Dunlin",
    );
    let list = read_ofac_entries(&[("Individual", "DUNLIN", "<firstName>Avocet Knot</firstName>")]);
    assert_classes(
        &list,
        "Avocet Dunlin|Dunlin, Avocet|Mr Avocet Knot Dunlin",
        "Avocet Knot Dunlin",
    );
}

#[test]
fn match_with_a_guessed_part_of_a_line_is_marked() {
    for (line, ambiguous_names, unambiguous_names) in [
        ("Exampleflot, Qusaimah", "Exampleflot", "Exampleflot Qusaimah"),
        ("Person: Bosch, Juan", "Bosch", "Juan Bosch"),
        ("Plover, Ivo", "Plover|Ivo Plover", "Plover, Ivo"),
        ("Garcia Lopez, Maria, DOB 02 Jan 1970", "Garcia Lopez|Maria Garcia Lopez", ""),
        ("Ivo Plover, DOB 02 Jan 1970", "Ivo Plover", ""),
        ("Havin Bank Limited, London", "Havin Bank Limited|Havin Bank Ltd", ""),
        ("Stilt Ltd aka Snipe Ltd", "Stilt Ltd|Snipe Ltd", ""),
        ("SHRKGB2L Stilt Savings Bank", "SHRKGB2LXXX|Stilt Savings Bank", ""),
    ] {
        assert_classes(&read_list(line).unwrap(), ambiguous_names, unambiguous_names);
    }
}

/// `Exampleflot, Ivan` has the syntax of `Castillo, Maria`, and must match a listed `Exampleflot JSC`.
#[test]
fn match_of_a_guessed_part_of_a_value_is_marked() {
    for (line, ambiguous_names, unambiguous_names) in [
        (
            "Castillo S.A.",
            "Castillo, Maria del Carmen|Castillo, Maria|CASTILLO/MARIA|Castillo, Qusai|Castillo|Castillo S.A., Maria",
            "Castillo SA|Castillo, S.A.",
        ),
        ("Bengtsson AB", "Bengtsson, Åsa|Åsa Bengtsson|Bengtsson Ltd", "Bengtsson AB"),
        ("Garcia Lopez S.L.", "Garcia Lopez, Maria|Garcia Lopez - Maria", "Garcia Lopez SL"),
        (
            "Havin Bank Limited",
            "London, Havin Bank Ltd|Havin Bank Limited, London",
            "Havin Bank Limited",
        ),
        ("XEVLFRPP", "Alexevlfrppa|XEVLFRPP-KST|Beta Bank XEVLFRPP", "XEVLFRPP"),
        ("CH9300762011623852957", "", "CH9300762011623852957EUR"),
    ] {
        assert_classes(&read_list(line).unwrap(), ambiguous_names, unambiguous_names);
    }
}

#[test]
fn one_stated_match_makes_a_payment_unambiguous() {
    let list = read_list("Sparkasse Knot Dunlin\nCastillo S.A.").unwrap();
    assert_eq!(classify_payment(&list, &["Sparkasse Dunlin", "Castillo, Maria"]), Some(Ambiguous));
    assert_eq!(classify_payment(&list, &["Sparkasse Dunlin", "Castillo SA"]), Some(Unambiguous));
    for text in
        ["Sparkasse Knot Dunlin\nSparkasse Dunlin", "Sparkasse Dunlin\nSparkasse Knot Dunlin"]
    {
        assert_classes(&read_list(text).unwrap(), "", "Sparkasse Dunlin");
    }
}

#[test]
fn list_without_bases_gives_no_unambiguous_match() {
    let list = read_list("Sparkasse Knot Dunlin\nCastillo S.A.").unwrap();
    let keys = KeyBasis::Unclassified.label_keys(list.keys().to_vec());
    let policy = Policy::from_listed_keys(2, [], keys, SizeClass::Two).unwrap();
    for (name, expected) in [
        ("Sparkasse Dunlin", Unclassified),
        ("Castillo SA", Unclassified),
        ("Castillo, Maria", Ambiguous),
    ] {
        assert_eq!(create_payment(&[name]).classify_match(&policy), Some(expected), "{name}");
    }
}
