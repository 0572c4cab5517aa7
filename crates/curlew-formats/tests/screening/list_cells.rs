//! Every part of a list's entry is listed or reported.

use curlew_formats::{SanctionsList, read_exemptions, read_sanctions};

use super::{CSV_HEADER, assert_error, assert_matches, read_list, read_payment, write_file};

/// Reads a UK list of one bank that has `cell` in `column`.
fn read_uk_cell(column: &str, cell: &str) -> SanctionsList {
    read_list(&format!(
        "Unique ID,Name 6,Name 1,Name type,Designation Type,Other Information,{column}\n\
         1,Plover Credit Bank,,Primary Name,Entity,{}\"{cell}\"{}\n",
        if column == "Note" { "" } else { "," },
        if column == "Note" { "," } else { "" },
    ))
    .unwrap()
}

fn read_numbers(cell: &str) -> SanctionsList {
    read_uk_cell("Business registration number (s)", cell)
}

fn read_remarks(text: &str) -> SanctionsList {
    read_uk_cell("Note", text)
}

fn read_typed_rows(rows: &str) -> Result<SanctionsList, curlew_formats::InputError> {
    read_list(&format!("type,name,family_name,given_names,identifier\n{rows}\n"))
}

#[test]
fn identifier_is_listed_beside_any_label_or_separator() {
    for (text, expected) in [
        ("Tax number - 7700654321 SWIFT/BIC – XDNLRUMM", "7700654321|XDNLRUMM"),
        ("INN: 7700123456OGRN: 1027700654321", "7700123456|1027700654321"),
        ("Issue code: 99881234SWIFT: XPLVRUMMWebsite: none", "99881234|XPLVRUMM"),
        ("SWIFT code — XPLVRUMMOGRN1027700654321", "XPLVRUMM|1027700654321"),
        ("BIC XPLVRUMM (Moscow), XPLVCY2L and DEUTDEBE", "XPLVRUMM|XPLVCY2L|DEUTDEBE"),
        ("Bank code: XPLVRUMM. INN/KPP 7700123456/770101001", "XPLVRUMM|7700123456|770101001"),
        (
            "Account DE89 3704 0044 0532 0130 00, mail pay@example.org",
            "DE89370400440532013000|pay@example.org",
        ),
        ("Kennung529900T8BM49AURSDO55Sitz", "529900T8BM49AURSDO55"),
        (
            "Crypto: 0x52908400098527886E0F7030069857D2E4169EE7Tron 1A1zP1eP5QGefi2DMPTfTL5SLmv7DivfNa.",
            "0x52908400098527886E0F7030069857D2E4169EE7|1A1zP1eP5QGefi2DMPTfTL5SLmv7DivfNa",
        ),
    ] {
        assert_matches(&read_numbers(text), expected, "");
        assert_matches(&read_remarks(text), expected, "");
    }
    assert_matches(
        &read_numbers("Register: HRB 12345; tax 770 012 3456"),
        "HRB12345|7700123456",
        "",
    );
}

#[test]
fn name_amount_or_date_in_prose_is_no_identifier() {
    let list = read_remarks(
        "Associate of Ivan KOVALENK and of SHRIKE HOLDINGS since 01.02.2020. Paid USD 25000000. \
         Holds passport AB1234567. ARABIC LANGUAGE name unknown.",
    );
    assert_matches(&list, "AB1234567", "KOVALENK|HOLDINGS|01022020|25000000|1234567|LANGUAGE");
}

#[test]
fn omitted_value_is_reported_with_its_entry() {
    for (cell, expected) in
        [("on request", "entry 1: \"on request\""), ("48213", "48213 (entry 1)")]
    {
        let warnings = read_numbers(cell).coverage().warnings.join("\n");
        assert!(warnings.contains(expected), "{warnings}");
    }
}

#[test]
fn part_of_a_name_is_no_placeholder() {
    let list = read_typed_rows("person,,Zhang,Na,\nperson,,Na,Kyung,\nperson,,Null,Ivo,").unwrap();
    assert_matches(&list, "Zhang Na|Na Zhang|Zhang, Na|Na Kyung|Ivo Null", "Mr Zhang|Kyung|Ivo");
    assert_eq!(list.coverage().warnings, [""; 0]);
    let list = read_typed_rows("person,,ZHUGE,NA,\nperson,,Plover,N/A,").unwrap();
    assert_matches(&list, "Na Zhuge|Zhuge|Plover", "");
    assert_eq!(list.coverage().warnings.len(), 1);
    assert_error(read_typed_rows("person,,NULL,NULL,"), "family_name: is empty");
}

#[test]
fn name_part_of_one_character_matches_in_either_order() {
    let typed_list =
        read_typed_rows("person,,林,示例,\nperson,,李,例,\nperson,,Smith,J.,").unwrap();
    for list in [typed_list, read_list("林 示例\n李 例\nSmith, J.").unwrap()] {
        assert_matches(&list, "林示例|示例 林|例 李|J. Smith", "示例");
    }
}

#[test]
fn typed_cell_lists_each_value() {
    for (cell, expected) in [
        ("48213", "48213"),
        ("XPLVGB2L; XPLVFRPP", "XPLVGB2L|XPLVFRPP"),
        ("XPLVGB2L XPLVFRPP", "XPLVGB2L|XPLVFRPP"),
        ("7700123456\n1027700654321", "7700123456|1027700654321"),
        ("ACME|48213", "ACME|48213"),
        ("INN7707083893", "7707083893"),
    ] {
        assert_matches(
            &read_typed_rows(&format!("identifier,,,,\"{cell}\"")).unwrap(),
            expected,
            "",
        );
    }
    let list = read_typed_rows("organization,\"Plover Ltd\nDunlin Corp AKA Knot Inc\",,,").unwrap();
    assert_matches(&list, "Plover Ltd|Dunlin Corp|Knot Inc", "");
    assert_error(read_typed_rows("person,,Plover; Dunlin,Ivo,"), "family_name: has several names");
}

#[test]
fn plain_line_lists_each_value() {
    for (line, expected) in [
        ("Plover Ltd AKA Dunlin Corp", "Plover Ltd|Dunlin Corp"),
        ("Plover Ltd pay@example.org", "Plover Ltd|pay@example.org"),
        ("Plover Ltd INN7707083893", "Plover Ltd|7707083893"),
        ("7707083893/773601001", "7707083893|773601001"),
        ("770-708-3893", "7707083893"),
    ] {
        assert_matches(&read_list(line).unwrap(), expected, "");
    }
}

#[test]
fn name_before_the_label_of_an_identifier_is_listed() {
    for name in [
        "Acme Ltd",
        "Ivo Plover",
        "PLOVER LTD",
        "Gazexampl",
        "Plover Inn Ltd",
        "Plover Dunlin Trading Ltd",
    ] {
        for (label, identifier) in [
            ("IBAN:", "DE89370400440532013000"),
            ("IBAN:", "GB29 NWBK 6016 1331 9268 19"),
            ("account:", "NL91 ABNA 0417 1643 00"),
            ("IBAN no.:", "DE89370400440532013000"),
            ("LEI:", "5493001KJTIIGC8Y1R12"),
            ("BIC:", "XBLKGB2L"),
        ] {
            let list = read_list(&format!("{name} {label} {identifier}")).unwrap();
            assert_matches(&list, &format!("{name}|{identifier}"), "GB29 NWBK|NL91 ABNA");
        }
    }
}

#[test]
fn remark_in_a_typed_cell_is_no_identifier() {
    for (cell, listed, unlisted) in [
        ("HRB 12345, Hamburg", "HRB 12345", "Hamburg"),
        ("HRB 12345, 20095 Hamburg; 48213", "HRB 12345|48213", "20095 Hamburg|Hamburg"),
        ("Passport 712345678, Germany, 2019, 01.02.2020", "712345678", "Germany|2019|01.02.2020"),
        ("Reg. No. 2233445 / Cyprus", "2233445", "Cyprus"),
        ("2233445\tCyprus", "2233445", "Cyprus"),
        ("30,111,222", "30111222", "30|111|222"),
        ("DE89370400440532013000, Plover Bank", "DE89370400440532013000", "Plover Bank"),
        ("48213, Hamburg", "48213", "Hamburg"),
        ("48213,48214 / acct-17", "48213|48214|acct-17", ""),
        ("XPLVGB2L, XPLVFRPP", "XPLVGB2L|XPLVFRPP", ""),
    ] {
        let list = read_typed_rows(&format!("organization,Acme Ltd,,,\"{cell}\"")).unwrap();
        assert_matches(&list, listed, unlisted);
    }
}

#[test]
fn name_of_a_related_party_is_no_bic() {
    for (text, listed, unlisted) in [
        ("(Linked To: KARIMOVA, Gulnara)", "", "Maria Karimova"),
        ("(Linked To: TAJIDEEN, Kassim; Linked To: ANTONOVA)", "", "Tajideen Bello|Olga Antonova"),
        ("Linked To: ZORNATZK, Ivo.", "", "ZORNATZK"),
        ("SWIFT/BIC XPLVRUMM; Linked To: ANTONOVA.", "XPLVRUMM", "Olga Antonova"),
        ("Linked To: ANTONOVA. Bank code: XPLVRUMM", "XPLVRUMM", "Olga Antonova"),
        ("Linked To: PLOVER BANK, BIC XPLVRUMM and DEUTDEBE", "XPLVRUMM|DEUTDEBE", ""),
        ("(Linked To: ACME (PVT) - ANTONOVA)", "", "Olga Antonova"),
        ("Family name: KARIMOVA. A.k.a.: ANTONOVA", "", "Maria Karimova|Olga Antonova"),
        ("Son of Ivo AL-TAJIDEEN. Bank code-DEUTDEBE", "DEUTDEBE", "Tajideen Bello"),
        ("Director: KARIMOVA, Gulnara.", "", "Maria Karimova"),
        ("Wife: KARIMOVA (Gulnara)", "", "Maria Karimova"),
        (
            "Beneficial owner - KARIMOVA. Contact: ANTONOVA (Irina)",
            "",
            "Maria Karimova|Olga Antonova",
        ),
        ("Correspondent: DEUTDEBE, Berlin", "DEUTDEBE", ""),
        (
            "Intermediary: DEUTDEBE (Berlin). Nostro account: DEUTDEHA, Hamburg",
            "DEUTDEBE|DEUTDEHA",
            "",
        ),
        ("SWIFT XPLVRUMM; owner - ANTONOVA, Irina", "XPLVRUMM", "Olga Antonova"),
        ("Correspondent: XPLVRUMM, Moscow. Bank code: DEUTDEBE, Berlin", "XPLVRUMM|DEUTDEBE", ""),
    ] {
        assert_matches(&read_remarks(text), listed, unlisted);
        let row = format!("1,\"PLOVER LTD\",-0- ,\"SDGT\",{}\"{text}\"\r\n", "-0- ,".repeat(7));
        let directory = tempfile::tempdir().unwrap();
        let files =
            [("sdn.csv", &*row), ("alt.csv", ""), ("add.csv", ""), ("sdn_comments.csv", "")];
        for (name, content) in files {
            std::fs::write(directory.path().join(name), format!("{content}\x1a")).unwrap();
        }
        let list = read_sanctions(directory.path()).unwrap();
        assert_matches(&list, listed, unlisted);
    }
}

#[test]
fn spreadsheet_error_is_refused() {
    for row in ["identifier,,,,#REF!", "organization,#NAME?,,,", "person,,Plover,#N/A,"] {
        assert_error(read_typed_rows(row), "is a spreadsheet's error value");
    }
    assert_error(read_list("Plover Ltd\n#REF!"), "line 2: is a spreadsheet's error value");
}

#[test]
fn bic_that_starts_like_a_label_lists_its_accounts() {
    let list = read_list("BIC: IMOQNL2AXXX\nBIC: IMOQFRPPXXX").unwrap();
    assert_matches(&list, "NL00IMOQ0123456789|Beta Bank IMOQFRPP", "");
}

#[test]
fn printed_iban_is_not_ambiguous() {
    for line in [
        "NL91 ABNA 0417 1643 00",
        "IBAN: NL91 ABNA 0417 1643 00",
        "NL91 ABNA 0417 1643 00 Plover Ltd",
    ] {
        let list = read_list(line).unwrap();
        assert_matches(&list, "NL91ABNA0417164300", "NL91 ABNA");
        assert_eq!(list.coverage().warnings, [""; 0], "{line}");
    }
}

#[test]
fn value_that_lost_its_letters_is_refused() {
    assert_error(read_list("Plover Ltd\n??? ??????"), "line 2: has `??`");
    assert_error(read_typed_rows("person,,??????,Ivo,"), "family_name: has `??`");
    for (column, cell, expected) in [
        ("creditor_name", "OOO ??????", "creditor_name: has `??`"),
        ("ship_to", "#REF!", "is a spreadsheet's error value"),
        ("address_lines", "1.0277E+12", "is in scientific notation"),
    ] {
        let text =
            format!("{CSV_HEADER},creditor,{column}\np,m01,m02,1,EUR,2027-01-08,D0,C0,{cell}");
        assert_error(read_payment(&text), expected);
    }
}

#[test]
fn comment_of_an_exemption_clears_nobody() {
    let mut list = read_list("40702810\nPlover Snipe").unwrap();
    let text = "Plover Snipe -- not the holder of account 40702810";
    list.remove_keys(&read_exemptions(write_file(text)).unwrap());
    assert_matches(&list, "40702810", "Plover Snipe");
    assert_error(read_exemptions(write_file("#40702810")), "may be an exemption or a comment");
}

#[test]
fn name_in_capitals_with_the_letters_of_a_bic_is_no_bank() {
    let list = read_list("ALI HASAN\nXEVL FR PP").unwrap();
    assert_matches(&list, "Ali Hasan|XEVLFRPPKST", "Ali Hasanova|ALI HASANOVA");
}

/// The payment's only key is that of the first 8 characters, and a list of an earlier release has no other.
#[test]
#[should_panic(expected = "TRADERS0001")]
fn known_issue_serial_number_with_the_syntax_of_a_bic_matches_no_other() {
    assert_matches(&read_list("TRADERS0002").unwrap(), "TRADERS0002", "TRADERS0001");
}

/// Accounts have only the key of their bank code and country, which both BICs have.
#[test]
fn exemption_of_another_location_clears_no_account_of_a_listed_bank() {
    const ACCOUNT: &str = "GB74XBLK60161331926819";
    for (listed, exempt, is_cleared) in [
        ("XBLKGB2L", "XBLKGB3M", false),
        ("XBLKGB2LKST", "BIC: xblk gb 3m", false),
        ("XBLKGB2L\nXBLKGB3M", "XBLKGB3MXXX", false),
        ("XBLKGB2L\nXBLKGB3M", "XBLKGB3M\nXBLKGB2L", true),
        ("XBLKGB2L", "XBLKGB2L", true),
    ] {
        let mut list = read_list(listed).unwrap();
        list.remove_keys(&read_exemptions(write_file(exempt)).unwrap());
        assert_eq!(list.find_entry(ACCOUNT).is_none(), is_cleared, "{listed} without {exempt}");
    }
    // The exemption precedes the listing.
    let keys = read_exemptions(write_file("XBLKGB3M")).unwrap().select_keys(|_| false);
    let mut list = read_list("XBLKGB2L").unwrap();
    list.remove_keys(&keys.into_iter().collect());
    assert_matches(&list, ACCOUNT, "");
}
