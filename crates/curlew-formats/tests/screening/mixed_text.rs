//! Names and identifiers that share a cell, a line or a remark with other text.

use curlew_formats::read_exemptions;

use crate::common::{assert_error, write_file};
use crate::{CSV_HEADER, assert_matches, format_id, read_list, read_ofac_entries, read_payment};

#[test]
fn iban_or_bic_matches_beside_other_text() {
    assert_matches(
        &read_list("DE89370400440532013000\nSHRKGB2L\nStilt and Knot").unwrap(),
        "DE89370400440532013000 EUR|DE89370400440532013000/EUR|Beta Ltd de89 3704 0044 0532 0130 00|\
         /NL91ABNA0417164300 Stilt & Knot|Beta Bank (SHRKGB2L)|ALFADEFF;SHRKGB2L|SHRKGB2L-001|\
         SHRK-GB-2L|Stilt &amp; Knot|ACCT-SHRKGB2LX",
        "NL91ABNA0417164300 EUR|Beta Bank (SHRKGB3L)|ACCT-SHRKGB3LX",
    );
}

#[test]
fn iban_matches_although_a_shorter_or_longer_reading_has_valid_check_digits() {
    let ibans = Vec::from_iter((0..500_u128).map(|index| {
        let account = 370_400_440_532_013_000 + index * 7919;
        // `DE00` is 131400 in ISO 7064.
        format!("DE{:02}{account}", 98 - (account * 1_000_000 + 131_400) % 97)
    }));
    let list = read_list(&ibans.join("\n")).unwrap();
    for iban in ibans {
        let groups =
            Vec::from_iter(iban.as_bytes().chunks(4).map(String::from_utf8_lossy)).join(" ");
        assert_matches(&list, &format!("IBAN {groups}|{groups} EUR"), "");
    }
}

#[test]
fn plain_list_loads_a_name_beside_any_remark() {
    for line in [
        "a) Ivo Plover",
        "iv. Ivo Plover",
        "1.2. Ivo Plover",
        "1.2 Ivo Plover",
        "No. 4 Ivo Plover",
        "Full name: Ivo Plover",
        "Ivo Plover: fraud case",
        "Ivo Plover (DOB 1970-01-01)",
        "Ivo Plover, born 1970",
        "Ivo Plover, Ruritania",
        "Ivo Plover   Ruritania",
        "Ivo Plover 2026-01-02",
        "Ivo Plover /* note */",
    ] {
        let list = read_list(line).unwrap();
        assert!(list.find_entry("Ivo Plover").is_some(), "{line}");
        assert_matches(&list, "", "Ivo|Ruritania|Full name");
    }
    for (line, listed) in [
        ("Ivo Plover a.k.a. John Snipe", "Ivo Plover|John Snipe"),
        ("Ivo Plover (aka John Snipe)", "Ivo Plover|John Snipe"),
        ("Avocet Ltd t/a Dunlin Foods", "Avocet Ltd|Dunlin Foods"),
        ("SHRKGB2L/SHRKDEFF", "SHRKGB2L|SHRKDEFF"),
        ("shrkdeff Shrike Bank", "SHRKDEFF|Shrike Bank"),
        ("Shrike Bank, SWIFT SHRKDEFF", "SHRKDEFF|Shrike Bank"),
        ("ACCT-99172 Avocet Trading", "ACCT-99172|Avocet Trading"),
    ] {
        assert_matches(&read_list(line).unwrap(), listed, "");
    }
    let list = read_list("Plover, Ivo\nAvocet Trading Co., Ltd.\nIMO 9074729").unwrap();
    assert_matches(&list, "9074729", "");
    assert_eq!(list.coverage().warnings, [""; 0]);
}

#[test]
fn plain_list_loads_a_value_of_one_word_beside_other_text() {
    for (line, listed, unlisted) in [
        ("Shrikeprom SHRKRUMM", "Shrikeprom|SHRKRUMMKST", ""),
        ("SHRKRUMM SHRIKEPROM", "Shrikeprom|SHRKRUMM", ""),
        ("Stilt Knot SHRKRUMM Moscow", "Stilt Knot|SHRKRUMM", "Moscow"),
        ("SHRIKE BANK SHRKRUMM MOSCOW", "Shrike Bank|SHRKRUMM", "Moscow"),
        ("Shrike Bank, BIC SHRKRUMM, Russia", "Shrike Bank|SHRKRUMM", "Russia"),
        ("Shrike Bank - SHRKRUMM - Russia", "Shrike Bank|SHRKRUMM", "Russia"),
        ("Shrikeprom, swift Shrkrumm, Russia", "Shrikeprom|SHRKRUMM", "Russia"),
        ("SHRIKEPROM 7707083893", "Shrikeprom|7707083893", ""),
        ("shrikeprom 7707083893", "Shrikeprom|7707083893", ""),
        ("debtor 000000000000001", "DEBTOR000000000000001", "debtor|000000000000001"),
        ("PAYER 7707083893", "7707083893", "Payer"),
        ("ETH 0x52908400098527886E0F70300698", "0x52908400098527886E0F70300698", ""),
        ("Shrikeprom: DE89370400440532013000", "Shrikeprom|DE89370400440532013000", ""),
        ("Shrikeprom: fraud case", "Shrikeprom JSC", ""),
        ("Entity: Shrikeprom, Moscow", "Shrikeprom", "Entity|Moscow"),
        ("Stilt, Saint Petersburg", "Stilt", ""),
        ("Stilt, Bandar Abbas, Iran", "Stilt", ""),
        ("Stilt, Moscow", "Stilt", "Moscow"),
        ("Shrikeprom   Ruritania", "Shrikeprom", "Ruritania"),
        ("Shrikeprom 2026-01-01", "Shrikeprom", "2026-01-01"),
        ("ACCT123456 2026-01-01", "ACCT123456", ""),
        ("ACCT-17 01.02.2026", "ACCT-17", ""),
        ("12345678 2026-01-01", "12345678", ""),
        ("12345678 / 87654321", "12345678|87654321", ""),
        ("EXAMPLOV, Ivan", "Ivan Examplov", "Ivan"),
    ] {
        assert_matches(&read_list(line).unwrap(), listed, unlisted);
    }
}

#[test]
fn exemption_clears_no_guessed_part_of_its_line() {
    let mut list = read_list("Plover Snipe\nSHRKGB2L").unwrap();
    list.remove_keys(&read_exemptions(write_file("Plover Snipe, Ivo\nSHRKGB2L/12345678")).unwrap());
    assert_matches(&list, "Plover Snipe|SHRKGB2L", "");
}

#[test]
fn remarks_give_every_wallet_and_labeled_number() {
    let wallets = [format!("0x{}", "5a".repeat(20)), format!("bc1q{}", "7x".repeat(19))];
    let list = read_list(&format!(
        r#"<export><sanctionEntity logicalId="1">
        <nameAlias wholeName="Snipe" function="Owns the tanker Stint (IMO: 9074729)."/>
        <remark>OGRN: 1020000000001; INN 7700000001, KPP 770001001. Wallet addresses:
        ETH: {} BTC: {}</remark></sanctionEntity></export>"#,
        wallets[0], wallets[1]
    ));
    let listed = wallets.join("|") + "|9074729|1020000000001|7700000001";
    assert_matches(&list.unwrap(), &listed, "770001001");
}

#[test]
fn error_page_placeholder_or_party_column_of_another_program_is_refused() {
    for text in ["default backend - 404", "Seite nicht gefunden"] {
        assert_error(read_list(text), "failed download");
    }
    let read_row = |title: &str, creditor: &str| {
        read_payment(&format!(
            "{CSV_HEADER},creditor,{title}\np,m01,m02,1,EUR,2027-01-08,A1,{creditor},Avocet"
        ))
    };
    for creditor in [r"\N", "(blank)", "[object Object]"] {
        assert_error(read_row("note", creditor), "line 2: creditor: is");
    }
    for title in ["Empfänger", "Bénéficiaire", "on_behalf_of", "UBO"] {
        assert_error(read_row(title, "B2"), "would not be screened");
    }
}

#[test]
fn plain_list_takes_names_that_resemble_identifiers_or_comments() {
    for (line, listed) in [
        ("EXAMPLOV, Ivan Petrovich", "EXAMPLOV, Ivan|Ivan Examplov"),
        ("MARTINEZ, GABRIELA", "Martinez, Gabriela"),
        ("Shrike Bank, SHRKDEFF, Bonn", "SHRKDEFF|Shrike Bank"),
        ("2904977 Avocet Ltd", "2904977 Avocet Limited|2904977 Avocet"),
        ("Avocet -- Dunlin Works", "Avocet -- Dunlin Works|Avocet"),
    ] {
        assert_matches(&read_list(line).unwrap(), listed, "");
        assert!(read_exemptions(write_file(line)).is_ok(), "{line}");
    }
    assert_matches(&read_list("MARTINEZ, Ivo").unwrap(), "Ivo Martinez", "Martinez Anna");
    assert_matches(&read_list("SHRKGB2L\nN/A\nNULL").unwrap(), "SHRKGB2L", "N/A|null");
}

#[test]
fn listed_contact_matches_as_the_proxy_of_an_account() {
    let (phone, email) = ("+44 (0) 7700 900-123", "pay@shrike.example");
    let ids = format_id("Phone Number", phone) + &format_id("Email Address", email);
    let lists = [
        format!("1,A{},Email Address {email}; alt. Phone Number {phone}.\n\x1a", ",-0-".repeat(9)),
        format!(
            "<export><sanctionEntity logicalId='1'><nameAlias wholeName='A'/><address>\
             <contactInfo value='{phone}; 555 0001'/><contactInfo value='{email}'/>\
             </address></sanctionEntity></export>"
        ),
        format!(
            "Group ID,Name 6,Name 1,Other Information\n\
             1,A,,(Phone number):(1) {phone} (2) 5550001 (Email address):{email}"
        ),
        format!(
            "Unique ID,Name 6,Name 1,Other Information,Phone number,Email address\n1,A,,,{phone},{email}"
        ),
        format!("id,schema,name,aliases,identifiers,phones,emails\n1,Company,A,,,{phone},{email}"),
    ];
    let lists = lists.iter().map(|text| read_list(text).unwrap());
    for list in lists.chain([read_ofac_entries(&[("Entity", "A", &ids)])]) {
        assert_matches(&list, "+447700900123|447700900123|Pay@Shrike.example", "5550001");
    }
}

#[test]
fn recipient_in_an_address_or_a_wrapped_name_is_screened() {
    let list = read_list("Avocet Shipping Ltd").unwrap();
    let format_message = |address| {
        include_str!("../fixtures/pacs008.xml")
            .replace("Plover Ltd</Nm>", &format!("Plover Ltd</Nm><PstlAdr>{address}</PstlAdr>"))
    };
    for text in [
        format_message("<CareOf>Avocet Shipping Ltd</CareOf>"),
        format_message("<CareOf>c/o Avocet Shipping Ltd</CareOf>"),
        format_message("<AdrLine>2/C/O AVOCET SHIPPING LTD</AdrLine>"),
        format_message("<AdrLine>Care of: Avocet Shipping Ltd</AdrLine>"),
        format!(
            "{CSV_HEADER},creditor,other_name\np,m01,m02,1,EUR,2027-01-08,A1,B2,\"Avocet\nShipping Ltd\""
        ),
    ] {
        let keys = read_payment(&text).unwrap().validate().unwrap().screening_keys;
        assert!(keys.iter().any(|key| list.keys().contains(key)), "{text}");
    }
}

#[test]
fn identifier_beside_other_text_matches_in_any_case_width_and_position() {
    assert_matches(
        &read_list("DE89370400440532013000\nSHRKGB2L\nSHRKDEFF\n12345678").unwrap(),
        "beta bank (shrkgb2l)|Beta Bank (Shrkgb2L)|shrkgb2l-001|beta shrkdeffxxx|Bic: Shrkdeff|\
         ALFAGB2L SHRKGB2L|Beta SHRKGB2LAXXX|Beta Bank SHRK GB 2L|Beta (ＳＨＲＫＧＢ２Ｌ)|\
         Beta (SHRK\u{200b}GB2L)|ＩＭＯ　１２３４５６７８|NL91ABNA0417164300 / DE89370400440532013000|\
         NL91ABNA0417164300, gb17shrk60161331926819|Beta DE89  3704  0044  0532  0130  00|\
         Beta Shrkdeff",
        "beta bank (shrkgb3l)|Beta Shrkdefg",
    );
}

#[test]
fn column_makes_no_difference() {
    let names =
        [("Vessel", "KESTREL 7", ""), ("Individual", "ALI HASAN", ""), ("Individual", "NAN", "")];
    assert_matches(
        &read_ofac_entries(&names),
        "Kestrel-7|KESTREL/7|kestrel_7|Nan",
        "Kestrel-8|ALI HASANOVA|alihasanova|nan|NaN",
    );
    assert_matches(
        &read_list("123456789\nA-1-11").unwrap(),
        "12-3456789|Tax ID 12-3456789|a-1-11",
        "A-11-1",
    );
}

#[test]
fn decomposed_name_has_the_keys_of_the_composed_one() {
    let name = "Société Générale des Pêcheries Avocette SA";
    let decomposed = name.replace('é', "e\u{301}").replace('ê', "e\u{302}");
    let list = read_list(&decomposed).unwrap();
    assert!(read_list(name).unwrap().keys().iter().all(|key| list.keys().contains(key)));
}

#[test]
fn listed_bic_before_a_city_covers_its_branches() {
    let list = read_list("SHRKRUMM, Moscow\nSKUADEFF, Frankfurt am Main").unwrap();
    assert_matches(&list, "SHRKRUMMKST|skuadeffber|SKUADEFF500", "SHRKRUMNKST");
}

#[test]
fn comma_separates_a_name_with_a_digit_from_its_legal_form() {
    let list = read_list("Avia2000 Ltd\nK2-Group LLC").unwrap();
    assert_matches(&list, "Avia2000,LLC|K2-Group,Ltd", "Avia2001,LLC");
}

#[test]
fn family_name_with_the_syntax_of_a_bic_matches_no_longer_name() {
    for (line, listed, unlisted) in [
        ("MARTINEZ, Ivo", "Ivo Martinez|MARTINEZ", "Marti Nezana|Martinez Ana"),
        ("GONZALEZ Pedro", "Gonzalez, Pedro|GONZALEZXXX", "GONZALEZ EVA"),
        ("3. ANDERSON, Ivo (born 1970)", "Anderson, Ivo", "Anderson Amy"),
    ] {
        assert_matches(&read_list(line).unwrap(), listed, unlisted);
    }
    for line in ["MARTINEZ", "BIC MARTINEZ", "MARTINEZ, Shrike Bank"] {
        assert_matches(&read_list(line).unwrap(), "MARTINEZANA", "");
    }
}

#[test]
fn rare_family_name_with_the_syntax_of_a_bic_matches_no_longer_name() {
    for line in ["EXAMPLOV, Ivan", "Ivan EXAMPLOV", "2. EXAMPLOV, Ivan Petrovich (born 1970)"] {
        let unlisted = "Examplov Ana|Examplov Ltd|Ivan GmbH";
        assert_matches(&read_list(line).unwrap(), "Ivan Examplov", unlisted);
    }
}

#[test]
fn bic_covers_its_branches_beside_a_bank_or_city_that_is_a_given_name() {
    for line in [
        "SKUAAEAD, Sofia",
        "SKUAAEAD, Saman",
        "SKUAAEAD, Raymond James",
        "Vladimir SKUAAEAD",
        "Ivan (SKUAAEAD)",
        "SKUAAEAD - Ivan",
        "Ivan (owner), SKUAAEAD",
    ] {
        assert_matches(&read_list(line).unwrap(), "SKUAAEADKST", "");
    }
    assert_matches(
        &read_list("SKUARUMM, Ivan\nSKUAIRTH, Ivan").unwrap(),
        "SKUARUMMKST|SKUAIRTHKST",
        "",
    );
}

#[test]
fn recipient_column_holds_a_place_or_a_screened_party() {
    let list = read_list("Shrike Trading Ltd").unwrap();
    for title in ["ship_to", "Bill To", "customer_sold_to", "deliverTo"] {
        for (cell, expected) in [
            ("Hamburg", false),
            ("Quay 1, 20457 Hamburg, Germany", false),
            ("-", false),
            ("Shrike Trading", true),
            ("Shrike Trading Ltd, Hamburg", true),
            ("Shrike, Trading Ltd., Quay 1, Hamburg", true),
            ("Gate 4\nShrike Trading Ltd\nHamburg", true),
        ] {
            let text = format!(
                "{CSV_HEADER},creditor,{title}\np,m01,m02,1,EUR,2027-01-08,D0,C0,\"{cell}\""
            );
            let keys = read_payment(&text).unwrap().validate().unwrap().screening_keys;
            assert_eq!(keys.iter().any(|key| list.keys().contains(key)), expected, "{cell}");
        }
    }
}

#[test]
fn name_nil_is_screened() {
    for line in ["Nil", "NIL"] {
        assert_matches(
            &read_list(line).unwrap(),
            "Nil|NIL|nil|Nil.|/NIL|Nil\u{200b}",
            "<nil>|NULL",
        );
    }
    assert_matches(&read_list("Nan").unwrap(), "Nan.|(NAN)", "nan|NaN");
}

#[test]
fn any_punctuation_separates_a_name_with_a_digit_from_its_legal_form() {
    for name in ["Aviaflight", "Avia2000"] {
        let list = read_list(&format!("{name} Ltd")).unwrap();
        let listed = format!("{name}-LLC|{name}.LLC|{name}_LLC|OOO\"{name}\"");
        assert_matches(&list, &listed, &format!("{name}-17|{name}-EUR"));
    }
    assert_matches(
        &read_list("12345678").unwrap(),
        "12345678|AB-12345678|12345678-SA",
        "AB-123456789|912345678-SA",
    );
}

#[test]
fn name_is_listed_although_one_of_its_words_could_be_a_label_or_a_bic() {
    for (line, name) in [
        ("Shrike Industries Organisation: UNSCR 1737", "Shrike Industries Organisation"),
        ("Plover Party: terrorism", "Plover Party"),
        ("Organization: Plover Workers Party: terrorism", "Plover Workers Party"),
        ("Legal entity: Plover Trading, Moscow", "Plover Trading"),
        ("SHRKATWW - SHRKBANK EUROPE AG", "Shrkbank Europe AG"),
        ("PJSC SHRKBANK of Russia SHRKRUMM", "Shrkbank of Russia"),
        ("STILT BANK DEUTSCHLAND SHRKDEFF", "STILT BANK DEUTSCHLAND"),
        ("SHRKBANK EUROPE AG SHRKATWW", "Shrkbank Europe AG"),
    ] {
        assert_matches(&read_list(line).unwrap(), name, "");
    }
}

#[test]
fn listed_person_matches_no_company_with_that_family_name() {
    for given_names in ["Juan", "JOSÉ", "Juan Carlos", "Jean-Pierre", "John F.", "Пётр Ильгизович"]
    {
        let list = read_list(&format!("Bosch, {given_names}")).unwrap();
        assert_matches(&list, &format!("{given_names} Bosch"), "Bosch GmbH");
        assert_eq!(list.coverage().warnings, [""; 0]);
    }
}

#[test]
fn plain_list_loads_a_name_of_one_word_before_any_place_or_remark() {
    let remarks = "Bandar Abbas|Jebel Ali|Santa Cruz|Juan Rosa Street|Sofia|Ras Al Khaimah|Cayman Brac|\
        Asset Freeze|Mali|International City|Stein, Germany|José C. Paz|Набережные Челны|U.K.|\
        Berg bei Neumarkt in der Oberpfalz";
    for remark in remarks.split('|') {
        for name in ["Exampleflot", "Martinez"] {
            let list = read_list(&format!("{name}, {remark}")).unwrap();
            assert!(list.find_entry(name).is_some(), "{name}, {remark} has no entry");
            assert_matches(&list, &format!("{name} JSC"), "");
            assert_eq!(list.coverage().warnings.len(), 1, "{remark}");
        }
    }
}

#[test]
fn person_with_the_family_name_first_is_listed_before_any_remark() {
    let remarks = ", DOB 02 Jan 1970|, born 2 January 1970| DOB 1970-01-02| DOB: 02/01/1970| 02.01.1970|\
        , Madrid, Spain|: fraud|  Spain|, passport AB1234567| (Spain), DOB 1970| 2 January 1970";
    for (family_name, given_names) in [
        ("Bosch", "Juan Carlos"),
        ("Examplov", "Ivan Petrovich"),
        ("RI", "Yong Chol"),
        ("Stilt Plover", "Qusai"),
    ] {
        for prefix in ["", "3. ", "17 ", "Full name: "] {
            for remark in remarks.split('|') {
                let line = format!("{prefix}{family_name}, {given_names}{remark}");
                let (list, name) =
                    (read_list(&line).unwrap(), format!("{given_names} {family_name}"));
                assert!(list.find_entry(&name).is_some(), "{line} has no entry");
                let listed = format!("{name}|{family_name}, {given_names}");
                assert_matches(&list, &listed, "Madrid|Spain|Madrid, Spain|Juan Carlos Snipe");
            }
        }
    }
    let list = read_list("Ivo Plover a.k.a. Bosch, Juan, DOB 1970").unwrap();
    assert_matches(&list, "Juan Bosch", "Bosch GmbH");
}

#[test]
fn family_name_with_an_article_matches_after_its_given_name() {
    let list = read_list("Al Plover, Qusai").unwrap();
    assert!(list.find_entry("Qusai Al Plover").is_some(), "the given name first has no entry");
}

#[test]
fn alias_is_listed_before_a_remark() {
    for (alias, listed) in [
        ("John Snipe, DOB 02 Jan 1970", "John Snipe"),
        ("Snipe, Qusai Saddam, DOB 02 Jan 1970", "Qusai Saddam Snipe"),
        ("Shrike Trading, Moscow", "Shrike Trading Ltd"),
        ("Exampleflot, Bandar Abbas", "Exampleflot"),
    ] {
        let list = read_list(&format!("Ivo Plover a.k.a. {alias}")).unwrap();
        assert_matches(&list, &format!("Ivo Plover|{listed}"), "Moscow|Bandar Abbas");
    }
}

#[test]
fn text_after_a_slash_may_be_a_person_and_has_a_warning() {
    let list = read_list("Ivo Plover / Snipe, Qusai, Iraq").unwrap();
    assert_matches(&list, "Snipe, Qusai|Qusai Snipe", "Snipe|Iraq");
    assert!(list.coverage().warnings[0].contains("as Snipe, Qusai, Iraq"));
}

#[test]
fn identifier_matches_after_a_hyphenated_attached_or_cyrillic_label() {
    assert_matches(
        &read_list("XEVLFRPP\n7701234567").unwrap(),
        "SWIFT-BIC: XEVLFRPP|Swift-Code: xevlfrpp|BIC: XEVL FR PP|BIC XEVL FRPP|ИНН 7701234567|\
         инн: 7701234567|INN7701234567|IMO № 7701234567|Tax-ID 7701234567|№7701234567|INNXEVLFRPP|\
         ACCT-7701234567|ID7701234567|INN-7701234567",
        "ACCT-77012345678|ID17701234567|INN-7701234568|INNXEVLFRPQ|Swift Xev Lfrpp",
    );
}

#[test]
fn exemption_of_a_name_does_not_clear_its_first_8_letters() {
    for name in ["ALI HASANOVA", "ali hasanova", "Ali HASANOVA", "ALIHASANOVA"] {
        let mut list = read_list("Ali Hasan\nAli Hasanova").unwrap();
        list.remove_keys(&read_exemptions(write_file(name)).unwrap());
        assert_matches(&list, "Ali Hasan|ALI HASAN", name);
    }
}

/// Returns whether the exemptions `text` clear `party` in an identifier field of release 0.2.0.
fn is_stored_identifier_cleared(party: &str, text: &str) -> bool {
    let mut list = read_list(party).unwrap();
    list.remove_keys(&read_exemptions(write_file(text)).unwrap());
    let party_keys = curlew_rules::PartyKeys::derive(party, curlew_rules::PartyKind::Identifier);
    !party_keys.keys().iter().any(|key| list.keys().contains(key))
}

#[test]
fn exemption_of_the_first_8_letters_clears_a_stored_identifier() {
    assert!(is_stored_identifier_cleared("ALI HASANOVA", "ALI HASANOVA\nALIHASAN"));
    assert!(is_stored_identifier_cleared("XEVLFRPPKST", "XEVLFRPPKST\nXEVLFRPP"));
}

/// The stored payment has the only key of `Ali Hasan`, whom the exemption must not clear. Its re-audit is
/// therefore marked `earlier_key_encoding`.
#[test]
fn exemption_of_11_letters_clears_a_new_payment_and_no_stored_identifier() {
    let mut list = read_list("ALI HASANOVA").unwrap();
    list.remove_keys(&read_exemptions(write_file("ALI HASANOVA")).unwrap());
    assert_matches(&list, "", "ALI HASANOVA");
    assert!(!is_stored_identifier_cleared("ALI HASANOVA", "ALI HASANOVA"));
}

/// Release 0.2.0 stored only the hash of the text with its punctuation, so the re-audit is marked
/// `earlier_key_encoding`.
#[test]
fn only_a_new_identifier_matches_without_its_punctuation() {
    let list = read_list("ACCT18").unwrap();
    assert_matches(&list, "ACCT-18", "");
    let party_keys =
        curlew_rules::PartyKeys::derive("ACCT-18", curlew_rules::PartyKind::Identifier);
    assert!(!party_keys.keys().iter().any(|key| list.keys().contains(key)));
}

#[test]
fn name_with_a_digit_may_have_a_comma_before_its_legal_form() {
    assert_matches(
        &read_list("Tech24, Inc.\nB2B, LLC").unwrap(),
        "Tech24 Inc|Tech24|B2B LLC",
        "Inc",
    );
    for line in ["Tech24, Tech25", "ACCT17, Shrike Ltd", "SHRKGB2L, SA"] {
        assert_error(read_list(line), "unrecognized list");
    }
}

#[test]
fn person_with_a_generic_family_name_matches_without_the_middle_name() {
    let list = read_list("Ivo Karl West").unwrap();
    assert!(list.find_entry("Ivo West").is_some(), "the short name has no entry");
}
