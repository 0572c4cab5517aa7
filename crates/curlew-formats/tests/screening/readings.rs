//! Every reading of a plain list's line, the typed list that has one, and names before a remark.

use curlew_formats::read_exemptions;

use crate::common::{assert_error, write_file};
use crate::{assert_matches, read_list, read_ofac_entries};

#[test]
fn plain_line_is_listed_in_every_reading_of_a_person() {
    for (line, listed, unlisted) in [
        ("Ivo Plover", "Plover, Ivo|PLOVER IVO", "Plover|Ivo"),
        ("Ivo Plover 3rd", "Ivo Plover|Plover, Ivo", "Plover"),
        ("IVO PLOVER VI", "Ivo Plover", "Plover"),
        ("Ivo Plover Junior", "Ivo Plover", "Plover"),
        ("Ivo KLM Plover II", "Ivo Plover|Ivo K. Plover|Plover, Ivo K. L. M.", "Otto Plover"),
        ("PLOVER Ivo KL", "Ivo Plover|Ivo K. L. Plover", "Plover"),
        ("Ivo KARL Plover", "Ivo Plover", "Plover"),
        ("Plover Ivo Karl", "Ivo Plover|Ivo Karl Plover|Plover, Ivo K.", "Ivo Karl"),
        ("Kim Ivo Karl", "Ivo Karl Kim", "Ivo Karl"),
        ("Ivo Karl Plover", "Ivo Plover", "Ivo Karl"),
        ("Maria Plover Dunlin", "Maria Plover|Maria Dunlin", "Plover Dunlin"),
        (
            "Ivo Karl Plover Dunlin",
            "Plover Dunlin, Ivo Karl|Plover Dunlin, Ivo|Ivo Plover",
            "Plover Dunlin",
        ),
        ("Plover Dunlin Ivo Karl", "Ivo Karl Plover Dunlin|Ivo Plover Dunlin", "Ivo Karl"),
        ("Ivo Plover 5th", "Ivo Plover", "Plover"),
        ("Person: Qusai Zaid Bank", "Qusai Bank|Bank, Qusai Z.", "Bank"),
        ("Person: Bank Ivo Karl", "Ivo Bank|Bank, Ivo", "Bank"),
        ("Bank Snipe Ruritania", "Bank Snipe Ruritania", "Bank Ruritania|Ruritania Bank"),
        ("Global Snipe Equity Fund", "Global Snipe Equity Fund", "Global Equity Fund"),
        ("Snipe Fund 15-78 LLC", "Snipe Fund 15-78", "Snipe Fund 15-70 LLC"),
        ("Oil Plover Bank", "Oil Plover Bank", "Oil Bank"),
        ("PAY24", "Pay24 GmbH", "Pay25 GmbH"),
        ("tech24", "Tech24 LLC", ""),
    ] {
        assert_matches(&read_list(line).unwrap(), listed, unlisted);
    }
}

#[test]
fn plain_line_is_listed_before_a_joined_remark() {
    for (line, listed) in [
        ("Havin Bank Limited/London", "Havin Bank Ltd"),
        ("Havin Bank Limited-London", "Havin Bank Ltd"),
        ("Ivo Plover–Ruritania", "Ivo Plover"),
        ("Exampleflot/Moscow", "Exampleflot"),
        ("SHRKFRPP-KST", "SHRKFRPP|SHRKFRPPABC|Beta SHRKFRPP"),
    ] {
        assert_matches(&read_list(line).unwrap(), listed, "London|Moscow|Ruritania");
    }
}

#[test]
fn listed_name_matches_before_a_place_or_remark() {
    let names = [
        ("Entity", "HAVIN BANK LIMITED", ""),
        ("Entity", "EXAMPLEFLOT JSC", ""),
        ("Individual", "PLOVER", "<firstName>Ivo Karl</firstName>"),
    ];
    let remarks = ", London|,London|, 1 Quay Street, London| - London branch| – in liquidation|/London|\
        \u{20}/ UK| (London)| (London), UK|; London|: blocked|, Sofia|, Jebel Ali|, Trinidad and Tobago";
    for list in [
        read_ofac_entries(&names),
        read_list("Havin Bank Limited\nExampleflot JSC\nIvo Karl Plover").unwrap(),
    ] {
        for name in [
            "Havin Bank Limited",
            "HAVIN BANK, LTD.",
            "Exampleflot",
            "Plover, Ivo",
            "Mr Ivo Plover",
        ] {
            for remark in remarks.split('|') {
                assert_matches(&list, &format!("{name}{remark}"), &format!("Beta Bank{remark}"));
            }
        }
        assert_matches(
            &list,
            "Havin Bank Limited-London|Havin Bank Ltd (London) Branch|London, Havin Bank Ltd|\
             Beta Ltd / Ivo Plover|Beta (Havin Bank Ltd)|Name: Ivo Plover",
            "Havin Bank Holdings, London",
        );
    }
}

#[test]
fn listed_name_matches_beside_another_name_a_number_or_a_line_break() {
    assert_matches(
        &read_list("Havin Bank Limited\nIvo Plover").unwrap(),
        "Ivo Plover, Maria|Ivo Plover, D|Havin Bank Ltd\nZürich|Havin Bank Ltd\r\n\r\nZürich|\
         Ivo Plover c/o Beta Ltd|Beta Ltd t/a Havin Bank Ltd|Beta Ltd AKA Havin Bank|\
         /12345678 Havin Bank Limited, London|Ivo Plover DE89370400440532013000EUR",
        "Ivo Snipe c/o Plover Ltd|Havin Bank Holdings 12345678",
    );
}

/// `Bosch, Juan` has the same syntax, so whether the given names are known makes no difference.
#[test]
fn name_of_one_word_matches_before_a_given_name() {
    let remarks =
        ", Ivan|/IVAN MR|, Dr. Juan Carlos|, J.|, Maria del Carmen|, Oil and Gas|, Ivan, Moscow";
    for (kind, entry, name) in [
        ("Entity", "Exampleflot JSC", "Exampleflot"),
        ("Entity", "LLC Mars", "Mars"),
        ("Entity", "De Snipe BV", "de Snipe"),
        ("Entity", "Dunlin-Aero Ltd", "Dunlin-Aero"),
        ("Vessel", "Whimbrel", "Whimbrel"),
    ] {
        for list in [read_list(entry).unwrap(), read_ofac_entries(&[(kind, entry, "")])] {
            for remark in remarks.split('|') {
                assert_matches(&list, &format!("{name}{remark}"), &format!("Stilt{remark}"));
            }
        }
    }
}

#[test]
fn family_name_matches_no_other_person() {
    let official = read_ofac_entries(&[
        ("Individual", "BOSCH", "<firstName>Maria</firstName>"),
        ("Individual", "BOSCH", ""),
    ]);
    for list in [official, read_list("Bosch, Maria\nMaria Bosch").unwrap()] {
        assert_matches(
            &list,
            "Bosch, Maria",
            "Bosch, Juan|BOSCH/JUAN MR|Bosch, J.|Bosch, Maria del Carmen",
        );
    }
}

#[test]
fn exemption_of_a_person_clears_no_spelling_of_a_company_with_that_family_name() {
    for person in ["Castillo, Juan", "Castillo, Maria del Carmen"] {
        let mut list = read_list("Castillo S.A.").unwrap();
        assert_matches(&list, person, "");
        list.remove_keys(&read_exemptions(write_file(person)).unwrap());
        assert_matches(&list, "Castillo S.A.|Castillo Ltd|Castillo", person);
    }
}

#[test]
fn part_of_an_ordinary_name_matches_nobody() {
    let list =
        read_list("Bosch GmbH\nLLC Avocet\nIvo Plover\nSanta Cruz\nVictoria\nPAYER\nDe Snipe BV")
            .unwrap();
    assert_matches(
        &list,
        "",
        "Bosch-Meier, Anna|Avocet, Inc.|Avocet (UK) Inc|Ivo Plover-Snipe|Beta Ltd, Santa Cruz|\
         Beta Ltd - Victoria|Victoria (Vicky) Snipe|PAYER/123456",
    );
}

#[test]
fn exemption_clears_a_name_before_a_remark() {
    let mut list = read_list("Plover Snipe\nDunlin JSC").unwrap();
    assert_matches(&list, "Dunlin, Qusai", "");
    list.remove_keys(&read_exemptions(write_file("Dunlin, Qusai")).unwrap());
    assert_matches(&list, "Dunlin JSC|Plover Snipe, London", "Dunlin, Qusai");
}

#[test]
fn typed_list_has_one_reading_of_each_name() {
    let list = read_list(
        "Type;Name;Family Name;Given Names;Identifier;Comment\n\
         person;;Plover Trading;Qusai Zaid;;a director\n\
         Organization;Stilt Plover Bank;;;SHRKDEFF;\n\
         vessel;Avocet Star III;;;IMO 9074729;\n\
         identifier;;;;MARTINEZ;\n",
    )
    .unwrap();
    assert_matches(
        &list,
        "Qusai Zaid Plover Trading|Qusai Plover Trading|Plover Trading, Qusai Z.|Stilt Plover Bank AG|\
         Beta SHRKDEFF|MV Avocet Star III|9074729|MARTINEZ-KST|BIC1MARTINEZ",
        "Qusai Trading|Stilt Bank|Avocet Star|Avocet Star III GmbH|a director",
    );
    let coverage = list.coverage();
    assert_eq!((coverage.entry_count, coverage.name_count, coverage.bic_count), (4, 3, 2));
}

#[test]
fn typed_list_names_the_line_and_column_of_an_error() {
    for (text, expected) in [
        ("type,name\ncompany,Avocet", "line 2: type: is unknown"),
        (
            "type,name\nperson,Ivo Plover",
            "line 2: name: has a value, and type person takes family_name",
        ),
        ("type,name,identifier\nvessel,,9074729", "line 2: name: is empty"),
        ("type,identifier\nidentifier,1.0277E+12", "line 2: identifier: "),
        ("type,name,alias\nvessel,Avocet,Dunlin", "line 1: the column alias is unknown"),
        ("type,name\n", "has no entries"),
        ("Ivo Plover;Avocet Ltd", "the columns type, name, family_name"),
    ] {
        assert_error(read_list(text), expected);
    }
}

#[test]
fn plain_list_counts_its_names_and_identifiers() {
    let text = "SHRKDEFF\nIvan Petrovich Examplov\nAli Hasan\nACCT-17\nSHRKGB2L Shrike Bank";
    let coverage = read_list(text).unwrap().coverage().clone();
    assert_eq!(
        (coverage.name_count, coverage.bic_count, coverage.other_identifier_count),
        (3, 2, 1)
    );
}
