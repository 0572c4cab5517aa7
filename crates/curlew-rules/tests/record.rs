//! Payment records and their fields.

mod common;

use common::{EUR, build_directory, build_record, convert_record};
use curlew_rules::{
    AmountError, Currency, DirectoryError, EntryKind, KeyEncoding, LimitRow, MAX_AMOUNT,
    MemberDirectory, MemberId, Payment, PaymentFault, PaymentRecord, Policy, ScreeningKey,
    SettlementDate, SizeClass, expand_listed_name, format_amount, parse_amount,
};
use proptest::prelude::*;

type Edit = fn(&mut PaymentRecord);

fn edit_record(edit: Edit) -> PaymentRecord {
    let mut record = build_record();
    edit(&mut record);
    record
}

#[test]
fn amounts_are_exact() {
    for (text, currency, expected) in [
        ("8.850", "EUR", 885),
        ("1.2", "EUR", 120),
        (".5", "usd", 50),
        ("45000000.00", "JPY", 45_000_000),
        ("1.234", "KWD", 1234),
    ] {
        assert_eq!(parse_amount(text, currency.parse().unwrap()), Ok(expected), "{text}");
    }
    let excess = AmountError::ExcessDecimals { currency: EUR, decimal_count: 2 };
    assert_eq!(parse_amount("500.255", EUR), Err(excess));
    for text in ["", ".", "1,5", "1e3", "1.2.3", "NaN"] {
        assert_eq!(parse_amount(text, EUR), Err(AmountError::NotDecimal), "{text}");
    }
}

#[test]
fn largest_amount_is_accepted() {
    let record = PaymentRecord { amount: format_amount(MAX_AMOUNT, EUR), ..build_record() };
    assert_eq!(convert_record(&record).amount, MAX_AMOUNT);
}

#[test]
fn errors_name_the_field_and_no_value() {
    let cases: [(&str, Edit); 14] = [
        ("payment_id", |record| record.payment_id = " ".into()),
        ("payment_id", |record| record.payment_id = "é".repeat(129)),
        ("payment_id", |record| record.payment_id = "a\nb".into()),
        ("member", |record| record.member = "m777".into()),
        ("counterparty", |record| record.counterparty = "m777".into()),
        ("debtor", |record| record.debtor = "--".into()),
        ("creditor_name", |record| record.creditor_name = Some("7".repeat(513))),
        ("amount", |record| record.amount = "0.00".into()),
        ("amount", |record| record.amount = "-777".into()),
        ("amount", |record| record.amount = "777.777".into()),
        ("amount", |record| record.amount = format_amount(MAX_AMOUNT + 1, EUR)),
        ("amount", |record| record.amount = "7".repeat(40)),
        ("currency", |record| record.currency = "XAU".into()),
        ("settlement_date", |record| record.settlement_date = "2027-02-29".into()),
    ];
    for (field, edit) in cases {
        let error = edit_record(edit).to_payment(&build_directory()).err().expect(field);
        assert_eq!(error.field(), field);
        assert!(!format!("{error} {error:?}").contains("777"), "{error}");
    }
}

#[test]
fn forty_eight_distinct_keys_fit_and_forty_nine_do_not() {
    let mut record = build_record();
    record.other_identifiers = (0..100).map(|index| format!("AGENT{}", index % 46)).collect();
    assert_eq!(convert_record(&record).screening_keys.len(), 48);
    record.other_names.push("One More".into());
    assert_eq!(record.validate().err().unwrap().fault(), PaymentFault::TooManyParties);
}

#[test]
fn canonical_bytes_depend_on_content_and_not_on_spelling() {
    let encode = |edit| convert_record(&edit_record(edit)).to_canonical_bytes();
    let respelled = encode(|record| {
        record.member = " M01".into();
        record.debtor = "debtor-17 ".into();
        record.amount = "01250.500".into();
        record.currency = "eur".into();
        record.debtor_name = Some(String::new());
    });
    assert_eq!(respelled, encode(|_| {}));
    assert_eq!(
        encode(|record| record.other_names = vec!["Ann".into(), "Bob".into()]),
        encode(|record| record.other_names = vec!["BOB".into(), "ANN".into()])
    );
    let edits: [Edit; 7] = [
        |record| record.member = "m03".into(),
        |record| record.counterparty = "m03".into(),
        |record| record.amount = "1250.51".into(),
        |record| record.currency = "USD".into(),
        |record| record.settlement_date = "2027-01-09".into(),
        |record| record.creditor_agent = Some("TESTGB2L".into()),
        |record| std::mem::swap(&mut record.debtor, &mut record.creditor),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        assert_ne!(encode(edit), respelled, "edit {index}");
    }
}

#[test]
fn json_rejects_unknown_fields_and_debug_is_redacted() {
    let mut json = serde_json::to_value(build_record()).unwrap();
    assert_eq!(serde_json::from_value::<PaymentRecord>(json.clone()).unwrap(), build_record());
    json["ultimate_debtor"] = "X1".into();
    assert!(serde_json::from_value::<PaymentRecord>(json).is_err());
    assert_eq!(format!("{:?}", build_record()), "PaymentRecord { .. }");
}

#[test]
fn currency_and_date_are_text_in_json_and_compact_in_binary() {
    let value = (EUR, SettlementDate(20_826));
    let json = serde_json::to_string(&value).unwrap();
    assert_eq!(json, r#"["EUR","2027-01-08"]"#);
    assert_eq!(serde_json::from_str::<(Currency, SettlementDate)>(&json).unwrap(), value);
    let bytes = postcard::to_stdvec(&value).unwrap();
    assert_eq!(bytes.len(), 6);
    assert_eq!(postcard::from_bytes(&bytes), Ok(value));
}

#[test]
fn directory_holds_256_distinct_names() {
    let directory = MemberDirectory::new((0..256).map(|index| format!("m{index}"))).unwrap();
    for id in (0..=u8::MAX).map(MemberId) {
        assert_eq!(directory.get_id(&directory.get_name(id).unwrap().to_uppercase()), Some(id));
    }
    let names = (0..257).map(|index| format!("m{index}"));
    assert_eq!(MemberDirectory::new(names), Err(DirectoryError::MemberCount(257)));
    assert_eq!(MemberDirectory::new(["a", "A"]), Err(DirectoryError::DuplicateName("A".into())));
}

proptest! {
    #![proptest_config(common::build_config())]

    #[test]
    fn check_of_fields_has_the_result_of_their_parsing(
        debtor in "[-É A1]{0,2}",
        creditor_name in prop::option::of("[-É A1]{0,2}"),
        other_names in prop::collection::vec("[A-Z]{6}-[0-9]{3} Ltd", 0..60),
        line in "[,;/ 1aDE]{1,600}",
        line_count in 0..4_usize,
        original_payment_id in prop::option::of("[ a]{0,2}"),
    ) {
        let (creditor, other_address_lines) = (String::new(), vec![line; line_count]);
        let record = PaymentRecord {
            debtor, creditor, creditor_name, other_names, other_address_lines, original_payment_id,
            ..build_record()
        };
        prop_assert_eq!(record.check_fields(), record.parse_fields().map(drop));
    }

    #[test]
    fn amounts_round_trip(amount: u64, code in "JPY|EUR|KWD|CLF") {
        let currency = code.parse().unwrap();
        prop_assert_eq!(parse_amount(&format_amount(amount, currency), currency), Ok(amount));
    }

    #[test]
    fn dates_round_trip(day_count: u16) {
        let date = SettlementDate(day_count);
        prop_assert_eq!(date.to_string().parse(), Ok(date));
    }
}

#[test]
fn payment_has_every_key_of_each_party_or_is_refused() {
    let build_names = |name_count, separator| {
        let mut record = build_record();
        record.other_names =
            (0..name_count).map(|index| format!("Avocet {index}{separator}Ltd")).collect();
        [record.debtor, record.creditor] = [(); 2].map(|()| record.other_names.pop().unwrap());
        record
    };
    let row = LimitRow {
        member: None,
        counterparty: None,
        currency: EUR,
        transaction_limit: 1,
        daily_limit: 1,
    };
    let policy = Policy::new(3, [row], [], SizeClass::Two).unwrap();
    // A name with a legal form has 2 keys, and 3 if it also has a digit and punctuation.
    for (name_count, separator) in [(24, " "), (16, ", ")] {
        let keys = build_names(name_count, separator).validate().unwrap().screening_keys;
        for index in 0..name_count {
            let listed =
                expand_listed_name(&format!("AVOCET {index} LIMITED"), EntryKind::Organization);
            assert!(keys.iter().any(|key| listed.contains(key)), "name {index}");
            assert!(keys.contains(&ScreeningKey::from_name(&format!("AVOCET{index}LTD"))));
        }
        for excess_count in name_count + 1..=25 {
            let error = build_names(excess_count, separator).validate().err().unwrap();
            assert_eq!(error.fault(), PaymentFault::TooManyParties);
        }
    }
    // Release 0.2.0 accepted this payment without a third of its keys.
    let payment = convert_record(&build_names(24, ", "));
    let has_terms =
        payment.iter_derivations(KeyEncoding::V2).map(|it| policy.get_public_terms(&it).is_ok());
    assert_eq!(Vec::from_iter(has_terms), [false, false, true]);
}

#[test]
fn id_that_a_file_would_change_is_refused_only_for_a_new_payment() {
    for payment_id in ["INV-1  ", " INV-1", "INV-1\u{a0}", "'=1"] {
        let record = PaymentRecord { payment_id: payment_id.into(), ..build_record() };
        assert_eq!(record.validate().err().map(|error| error.field()), Some("payment_id"));
        assert!(record.to_payment(&build_directory()).is_ok());
    }
}

#[test]
fn placeholder_has_no_key_and_a_rounded_number_is_refused() {
    let record = edit_record(|record| record.debtor_agent = Some("N/A".into()));
    assert_eq!(
        convert_record(&record).screening_keys[..],
        convert_record(&build_record()).screening_keys[..]
    );
    let error = edit_record(|record| record.creditor = "1.0277E+12".into()).validate().err();
    assert_eq!(error.unwrap().field(), "creditor");
}

#[test]
fn variant_keys_change_neither_the_content_nor_a_stored_version_1_transaction() {
    let payment = convert_record(&edit_record(|record| record.creditor = "Avocet Ltd".into()));
    let expected =
        [ScreeningKey::from_identifier("DEBTOR-17"), ScreeningKey::from_name("AVOCETLTD")];
    let exact_payment =
        Payment { screening_keys: expected.into_iter().collect(), ..payment.clone() };
    assert_eq!(payment.to_canonical_bytes(), exact_payment.to_canonical_bytes());
    let version_1 = Policy::decode(&[&[1, 3, 0, 2][..], &[0; 4 + 2 * 4096]].concat()).unwrap();
    for stored in payment.iter_derivations(KeyEncoding::V2).skip(1) {
        assert_eq!(version_1.get_screening_keys(&stored), expected);
    }
    assert_eq!(*version_1.get_screening_keys(&payment), payment.screening_keys[..]);
    let keys = version_1.replace_exemptions([]).unwrap().get_screening_keys(&payment);
    assert_eq!(
        (keys[0], &keys[1..3], keys.len()),
        (ScreeningKey::from_name("DEBTOR17"), &expected[..], 4)
    );
}

#[test]
fn stored_payment_has_the_keys_of_its_release() {
    let iban = "DE89370400440532013000";
    let record = PaymentRecord {
        debtor: "Bank XEVLFRPP".into(),
        creditor: format!("{iban}EUR"),
        ..build_record()
    };
    let payment = convert_record(&record);
    let policy = Policy::new(3, [], [], SizeClass::Two).unwrap();
    let list_keys = |encoding| {
        let forms = payment.iter_derivations(encoding);
        Vec::from_iter(forms.map(|form| policy.pad_screening_keys(&form, 6).to_vec()))
    };
    let mut stored_keys = vec![ScreeningKey::PADDING; 6];
    stored_keys[..2]
        .copy_from_slice(&[&record.debtor, &record.creditor].map(|it| ScreeningKey::from_name(it)));
    let mut new_keys = stored_keys.clone();
    new_keys[2] = ScreeningKey::from_identifier(iban);
    new_keys[3] = curlew_rules::derive_embedded_bic_key("XEVLFRPP").unwrap();
    let [actual] = &list_keys(KeyEncoding::V5)[..] else { panic!("a new payment has one form") };
    assert_eq!(actual[..4], new_keys[..4]);
    let actual = &list_keys(KeyEncoding::V4)[0];
    assert_eq!(actual[..4], new_keys[..4]);
    assert_eq!(list_keys(KeyEncoding::V3), [actual.clone(), stored_keys]);
    for form in payment.iter_derivations(KeyEncoding::V2) {
        assert_eq!(form.to_canonical_bytes(), payment.to_canonical_bytes());
        assert_eq!(form.to_identity_bytes(), payment.to_identity_bytes());
    }
}

#[test]
fn link_of_a_return_is_content_and_takes_no_screening_key() {
    let [plain, first, second] = [None, Some("a"), Some("A")].map(|id| {
        convert_record(&PaymentRecord { original_payment_id: id.map(Into::into), ..build_record() })
    });
    assert_ne!(first.to_identity_bytes(), plain.to_identity_bytes());
    assert_ne!(first.to_identity_bytes(), second.to_identity_bytes());
    assert_eq!(*first.screening_keys, *plain.screening_keys);
    // No list of parties hashes to the digest of a return, since that has a domain of its own.
    let input = [&plain.screening_keys.party_digest().unwrap().0[..], b"a"].concat();
    let expected = curlew_crypto::Digest::compute("payment/return", input);
    assert_eq!(first.screening_keys.party_digest(), Some(expected));
    for id in [String::new(), " a".into(), "a\n".into(), "a".repeat(129)] {
        let record = PaymentRecord { original_payment_id: Some(id), ..build_record() };
        assert_eq!(record.validate().err().unwrap().field(), "original_payment_id");
    }
}
