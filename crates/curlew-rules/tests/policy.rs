//! Policies, their encoding and the plaintext evaluation.

mod common;

use common::{EUR, build_record, convert_record};
use curlew_rules::{
    Currency, KeyBasis, LimitRow, ListedKey, MAX_AMOUNT, MAX_BUCKET_SIZE, MAX_SANCTIONS_KEY_COUNT,
    MemberId, Outcome, Payment, PaymentFault, Policy, PolicyDifference, PolicyError, PolicyPart,
    ScreeningKey, SizeClass,
};
use proptest::prelude::*;
use proptest::{collection, option};

fn build_row(member: Option<u8>, counterparty: Option<u8>, limit: u64) -> LimitRow {
    let (member, counterparty) = (member.map(MemberId), counterparty.map(MemberId));
    LimitRow {
        member,
        counterparty,
        currency: EUR,
        transaction_limit: limit,
        daily_limit: limit / 2,
    }
}

fn build_policy(rows: &[LimitRow], keys: &[ScreeningKey]) -> Result<Policy, PolicyError> {
    Policy::new(3, rows.iter().copied(), keys.iter().copied(), SizeClass::Two)
}

fn generate_policy() -> impl Strategy<Value = Policy> {
    let scope = (option::of(0..3u8), option::of(0..3u8), "EUR|JPY");
    let rows = collection::btree_map(scope, prop_oneof![0..1000u64, any::<u64>()], 0..20);
    (rows, collection::vec("[a-z]{3}", 0..200)).prop_map(|(rows, parties)| {
        let rows = Vec::from_iter(rows.into_iter().map(|((member, counterparty, code), limit)| {
            LimitRow { currency: code.parse().unwrap(), ..build_row(member, counterparty, limit) }
        }));
        let keys = Vec::from_iter(parties.iter().map(|party| ScreeningKey::from_name(party)));
        build_policy(&rows, &keys).unwrap()
    })
}

#[test]
fn limit_is_inclusive_and_any_listed_party_fails() {
    let listed_key = ScreeningKey::from_identifier("TESTGB2L");
    let policy = build_policy(&[build_row(None, None, 125_050)], &[listed_key]).unwrap();
    let mut record = build_record();
    assert_eq!(policy.evaluate(&convert_record(&record)), Ok(Outcome::PASS));
    record.amount = "1250.51".into();
    let expected = Outcome::WellFormed { counterparty_limit: false, sanctions: true };
    assert_eq!(policy.evaluate(&convert_record(&record)), Ok(expected));
    record.other_identifiers.push("testgb2lxxx".into());
    let expected = Outcome::WellFormed { counterparty_limit: false, sanctions: false };
    assert_eq!(policy.evaluate(&convert_record(&record)), Ok(expected));
}

#[test]
fn size_class_is_the_smallest_allowed_one_that_fits() {
    use SizeClass::{Eight, FortyEight, Six, Twelve, TwentyFour, Two};
    for (minimum, other_count, expected) in [
        (Two, 0, Two),
        (Two, 1, Six),
        (Two, 4, Six),
        (Two, 5, Eight),
        (Two, 7, Twelve),
        (Two, 11, TwentyFour),
        (Two, 23, FortyEight),
        (Twelve, 5, Twelve),
        (Six, 0, Six),
        (Six, 10, Twelve),
    ] {
        let policy = Policy::new(3, [build_row(None, None, 1)], [], minimum).unwrap();
        let mut record = build_record();
        [record.debtor, record.creditor] = ["D1", "C1"].map(String::from);
        record.other_identifiers = (0..other_count).map(|index| format!("A{index}")).collect();
        assert_eq!(policy.get_public_terms(&convert_record(&record)).unwrap().size_class, expected);
    }
}

#[test]
fn new_payment_has_its_members_class_or_an_error_unless_it_allows_a_larger_one() {
    use SizeClass::*;
    for minimum in SizeClass::ALL {
        let policy = Policy::new(3, [build_row(None, None, 1)], [], minimum).unwrap();
        for other_count in 0..=46 {
            let mut record = build_record();
            [record.debtor, record.creditor] = ["D1", "C1"].map(String::from);
            record.other_identifiers = (0..other_count).map(|index| format!("A{index}")).collect();
            let payment = convert_record(&record);
            let required_class = SizeClass::find_smallest(2 + other_count).unwrap();
            for member_class in [Two, Eight, Twelve, FortyEight] {
                let size_class = member_class.max(minimum);
                let select = |allows| policy.select_size_class(&payment, member_class, allows);
                let expected = match required_class <= size_class {
                    true => Ok(size_class),
                    false => Err(PaymentFault::SizeClassExceeded { size_class, required_class }),
                };
                assert_eq!(select(false).map_err(|error| error.fault()), expected);
                assert_eq!(select(true), Ok(size_class.max(required_class)));
            }
        }
    }
}

#[test]
fn size_class_outlasts_a_lower_minimum_and_is_no_content() {
    let create_policy = |minimum| Policy::new(3, [build_row(None, None, 1)], [], minimum).unwrap();
    let [before, after] = [SizeClass::TwentyFour, SizeClass::Two].map(create_policy);
    let payment = convert_record(&build_record());
    let size_class = before.select_size_class(&payment, SizeClass::Six, false).unwrap();
    let padded = Payment { size_class, ..payment.clone() };
    assert_eq!(after.get_public_terms(&padded).unwrap().size_class, SizeClass::TwentyFour);
    assert_eq!(padded.to_identity_bytes(), payment.to_identity_bytes());
    assert_eq!(padded.to_canonical_bytes(), payment.to_canonical_bytes());
}

#[test]
fn payment_outside_the_policy_is_an_error() {
    let policy = build_policy(&[build_row(None, None, 1)], &[]).unwrap();
    let currency = Currency(*b"USD");
    let payment = Payment { currency, ..convert_record(&build_record()) };
    let error = policy.get_public_terms(&payment).unwrap_err();
    assert_eq!(error.fault(), PaymentFault::CurrencyWithoutLimits(currency));
    let payment = Payment { counterparty: MemberId(3), ..convert_record(&build_record()) };
    assert_eq!(policy.evaluate(&payment).unwrap_err().field(), "counterparty");
}

#[test]
fn invalid_parts_are_rejected() {
    let rows = [build_row(None, None, 1), build_row(None, None, 2)];
    assert_eq!(build_policy(&rows, &[]), Err(PolicyError::ConflictingLimitRows(EUR)));
    assert_eq!(
        build_policy(&[build_row(Some(0), Some(3), 1)], &[]),
        Err(PolicyError::UnknownMember(3))
    );
    assert_eq!(build_policy(&[], &[ScreeningKey::PADDING]), Err(PolicyError::InvalidSanctionsKey));
    let fingerprints = 1..=MAX_BUCKET_SIZE as u64 + 1;
    let keys =
        Vec::from_iter(fingerprints.map(|fingerprint| ScreeningKey { bucket: 7, fingerprint }));
    assert_eq!(build_policy(&[], &keys), Err(PolicyError::BucketTooLarge(keys.len())));
}

#[test]
fn full_list_round_trips_and_one_more_key_is_rejected() {
    let indices = 0..=MAX_SANCTIONS_KEY_COUNT;
    let keys =
        Vec::from_iter(indices.map(|index| ScreeningKey::from_identifier(&index.to_string())));
    assert_eq!(build_policy(&[], &keys), Err(PolicyError::TooManySanctionsKeys(keys.len())));
    let policy =
        Policy::new(256, [build_row(Some(255), None, 1)], keys[1..].to_vec(), SizeClass::Six);
    assert_eq!(Policy::decode(&policy.as_ref().unwrap().encode()), policy);
}

#[test]
fn version_1_policy_keeps_its_encoding_and_digest() {
    let key = ScreeningKey { bucket: 0, fingerprint: 9 };
    let bytes = [&[1, 3, 0, 2, 0, 0, 0, 0, 1, 0][..], &9u64.to_le_bytes(), &[0; 2 * 4095]].concat();
    let policy = Policy::decode(&bytes).unwrap();
    assert_eq!(policy.sanctions_keys(), [key]);
    assert_eq!((policy.digest(), policy.encode()), (Policy::compute_digest(&bytes), bytes));
}

#[test]
fn exemptions_have_one_encoding() {
    let keys = [1, 2, 3].map(|fingerprint| ScreeningKey { bucket: 0, fingerprint });
    let original = build_policy(&[], &keys[..2]).unwrap();
    let policy = original.replace_exemptions([keys[2], keys[1], keys[2]]).unwrap();
    assert_eq!(policy.sanctions_keys(), &keys[..1]);
    assert_eq!(policy.replace_exemptions([]), Ok(original));
    let bytes = policy.encode();
    assert_eq!(Policy::decode(&bytes), Ok(policy));
    // An invalid flag, a repeated key, a key that is in a bucket, and the padding key.
    for (offset_from_end, value) in [(1, 2), (9, 2), (20, 1), (20, 0)] {
        let mut altered_bytes = bytes.clone();
        altered_bytes[bytes.len() - offset_from_end] = value;
        assert!(Policy::decode(&altered_bytes).is_err(), "offset {offset_from_end}: {value}");
    }
}

fn build_classified_policy(bases: [KeyBasis; 2]) -> Policy {
    let keys = ["A", "B"].map(ScreeningKey::from_identifier).into_iter().zip(bases);
    let keys = keys.map(|(key, basis)| ListedKey { key, basis });
    Policy::from_listed_keys(3, [], keys.collect(), SizeClass::Two).unwrap()
}

#[test]
fn bases_survive_encoding_exemptions_and_a_change_of_members() {
    let keys = ["A", "B"].map(ScreeningKey::from_identifier);
    let policy = build_classified_policy([KeyBasis::Stated, KeyBasis::Guessed]);
    let exempt = Policy::decode(&policy.replace_exemptions(keys).unwrap().encode()).unwrap();
    assert_eq!(keys.map(|key| exempt.get_basis(key)), [None; 2]);
    let restored = exempt.replace_exemptions([]).unwrap();
    assert_eq!(restored.replace_members(policy.eligibilities()).unwrap(), policy);
    let bases = keys.map(|key| restored.get_basis(key));
    assert_eq!(bases, [Some(KeyBasis::Stated), Some(KeyBasis::Guessed)]);
}

#[test]
fn change_of_a_basis_is_a_change_of_the_list_that_firms_approve() {
    let previous = build_classified_policy([KeyBasis::Unclassified; 2]);
    let [stated, guessed] = [KeyBasis::Stated, KeyBasis::Guessed]
        .map(|it| build_classified_policy([KeyBasis::Stated, it]));
    let difference = PolicyDifference::compute(Some(&previous), &guessed);
    assert_eq!(
        difference.to_string(),
        "sanctions list: reclassify 2, add 0 and remove 0 of 2 keys"
    );
    assert_eq!(difference.merge_policies(&guessed, &previous).unwrap(), guessed);
    let get_digest = |policy: &Policy| policy.compute_part_digests()[&PolicyPart::SanctionsList];
    assert_ne!(get_digest(&stated), get_digest(&guessed));
    // Proofs, re-audits and the guard on removals read only these.
    assert_eq!(guessed.sanctions_keys(), previous.sanctions_keys());
    assert_eq!(guessed.encode().len(), previous.encode().len());
}

proptest! {
    #![proptest_config(common::build_config())]

    #[test]
    fn limits_follow_the_precedence(policy in generate_policy(), sender in 0..3u8, receiver in 0..3u8) {
        let (member, counterparty) = (Some(MemberId(sender)), Some(MemberId(receiver)));
        for &currency in policy.currencies() {
            let scopes = [(member, counterparty), (member, None), (None, counterparty), (None, None)];
            let row = scopes.iter().find_map(|&(member, counterparty)| {
                policy.limit_rows().iter().find(|row| row.scope() == (currency, member, counterparty))
            });
            let expected = row.map_or(0, |row| row.transaction_limit.min(MAX_AMOUNT));
            let limits = policy.get_transaction_limits(MemberId(sender), currency).unwrap();
            prop_assert_eq!(limits[usize::from(receiver)], expected);
            prop_assert_eq!(policy.get_transaction_limits(MemberId(3), currency), None);
        }
    }

    #[test]
    fn encoding_round_trips_and_ignores_order_and_repetition(policy in generate_policy()) {
        let bytes = policy.encode();
        prop_assert_eq!(Policy::compute_digest(&bytes), policy.digest());
        prop_assert_eq!(Policy::decode(&bytes), Ok(policy.clone()));
        let rows = policy.limit_rows().iter().rev().chain(policy.limit_rows()).copied();
        let keys = policy.sanctions_keys().iter().rev().chain(policy.sanctions_keys()).copied();
        prop_assert_eq!(Policy::new(3, rows, keys, SizeClass::Two), Ok(policy));
    }

    #[test]
    fn decoder_accepts_only_canonical_bytes(
        policy in generate_policy(),
        index in prop_oneof![0..8usize, 0..400usize, 0..8200usize],
        value in prop_oneof![0..4u8, any::<u8>()],
    ) {
        let mut bytes = policy.encode();
        prop_assert!(Policy::decode(&bytes[..index]).is_err());
        prop_assert!(Policy::decode(&[&bytes[..], &[value]].concat()).is_err());
        bytes[index] = value;
        if let Ok(decoded) = Policy::decode(&bytes) {
            let (rows, keys) = (decoded.limit_rows().to_vec(), decoded.iter_listed_keys().collect());
            let rebuilt = Policy::from_listed_keys(decoded.member_count(), rows, keys, decoded.minimum_size_class());
            prop_assert_eq!(rebuilt.unwrap().encode(), bytes);
        }
    }
}
