//! A regression vector. Members keep openings, so a change to a commitment breaks them. A change to
//! the leaf or the shares needs a stop of all nodes.

mod common;

use std::sync::Arc;

use common::{CURRENCY, HOLDERS, Network, create_group_key, encode_share, get_proof_leaf};
use curlew_crypto::{Digest, Seat, Secret};
use curlew_proof::{
    BlockChallenge, CompiledPolicy, Opening, OpeningVersion, commit, create_opening, find_opening,
    prove_bundle,
};
use curlew_rules::{
    KeyEncoding, LimitRow, MemberDirectory, MemberId, Payment, PaymentRecord, Policy, ScreeningKey,
    SettlementDate, SizeClass, TransactionKind,
};

/// Returns a policy of encoding version 1, which has no exemption count.
fn create_version_1_policy(keys: &[ScreeningKey]) -> Arc<CompiledPolicy> {
    let row = LimitRow {
        member: None,
        counterparty: None,
        currency: CURRENCY,
        transaction_limit: 900,
        daily_limit: 0,
    };
    let policy = Policy::new(5, [row], keys.to_vec(), SizeClass::Two).unwrap();
    let bytes = policy.encode();
    let policy = Policy::decode(&[&[1], &bytes[1..bytes.len() - 4]].concat()).unwrap();
    Arc::new(CompiledPolicy::new(Arc::new(policy)))
}

#[test]
fn variant_keys_do_not_change_a_stored_commitment_under_a_version_1_policy() {
    let record = PaymentRecord {
        payment_id: "p1".into(),
        member: "m01".into(),
        counterparty: "m01".into(),
        debtor: "GB74SHRK60161331926819".into(),
        creditor: "C1".into(),
        creditor_name: Some("Avocet Shipping Ltd".into()),
        amount: "1".into(),
        currency: CURRENCY.to_string(),
        settlement_date: "2027-01-08".into(),
        ..PaymentRecord::default()
    };
    let payment = record.to_payment(&MemberDirectory::new(["m01"]).unwrap()).unwrap();
    let payment = payment.iter_derivations(KeyEncoding::V3).last().unwrap().into_owned();
    let screening_keys = payment.screening_keys.exact_keys().iter().copied().collect();
    let payments = [Payment { screening_keys, ..payment.clone() }, payment];
    assert_eq!(payments.each_ref().map(|payment| payment.screening_keys.len()), [3, 5]);
    let (policy, seed) = (create_version_1_policy(&[]), Secret::from([1; 32]));
    let [expected, actual] = payments.map(|payment| {
        let version = OpeningVersion::Two;
        let (_, terms, commitment) =
            create_opening(&policy, &payment, &seed, &create_group_key(), version).unwrap();
        (terms, commitment)
    });
    assert_eq!(actual, expected);
}

#[test]
fn commitment_leaf_and_shares_are_stable() {
    let keys = [1, 2, 3].map(|fingerprint| ScreeningKey { bucket: 1234, fingerprint });
    let policy = create_version_1_policy(&keys[..2]);
    let payment = Payment {
        kind: TransactionKind::Payment,
        member: MemberId(1),
        counterparty: MemberId(4),
        amount: 250,
        currency: CURRENCY,
        settlement_date: SettlementDate(20_000),
        screening_keys: [keys[2]].into_iter().collect(),
        id_digest: Some(Digest([3; 32])),
        size_class: SizeClass::Two,
    };
    let committed = commit(&policy, &payment, &Secret::from([1; 32]), &create_group_key()).unwrap();
    let commitment = committed.commitment();
    let [version_1, version_2, version_3] = [
        "f34f09f378b52e95c5c4076f59c5d40f2de2486406f80290ffa029d116c6f7d4",
        "c55aa0209a928a47e3498869c5e917e3df621eaa1fcd61fa668c44adc7811b3f",
        "4afccb83551f903970cca0d9a8dabf947c7f161c22a5e15a91b9934c25f3c2dd",
    ]
    .map(|text| {
        Digest(std::array::from_fn(|it| u8::from_str_radix(&text[2 * it..][..2], 16).unwrap()))
    });
    let find = |commitment| {
        find_opening(&policy, &payment, &Secret::from([1; 32]), &create_group_key(), &commitment)
            .unwrap()
    };
    for (expected, length) in
        [(version_1, 448), (version_2, 449), (version_3, 449), (commitment, 449)]
    {
        let bytes = find(expected).to_bytes();
        let opened = Opening::from_bytes(&bytes).unwrap().compute_commitment(&policy, &payment);
        assert_eq!((bytes.len(), opened), (length, Ok((committed.terms(), expected))));
    }
    let dealing = prove_bundle(
        vec![committed],
        &BlockChallenge::new(policy, &Digest([2; 32])),
        3,
        &[HOLDERS],
    );
    let shares =
        Digest::compute("test/shares", Seat::ALL.map(|seat| encode_share(&dealing, seat)).concat());
    assert_eq!(
        [commitment, get_proof_leaf(&dealing), shares].map(|digest| digest.to_string()),
        [
            "c6add6e35e3db001d31d55927b145dd9146cdad37728ee78f4d68e60d5af7094",
            "fab298766421e4c0b12f8f54f34a69f52ddf0c213745f135119b67ea7ab11f57",
            "a416802eea53ae5f9b0a6a4e87c8e6150eedd7027d3bb67aad0eef177e5c0168"
        ]
    );
}

/// The digest is that of the commitments of release 0.3.0. The payments have padding and a repeated key.
#[test]
fn commitments_of_version_3_are_created_again_in_every_size_class() {
    let mut network = Network::new(40, 50_000);
    let commitments = SizeClass::ALL.map(|size_class| {
        let (mut payment, seed) =
            (network.draw_payment(size_class.key_count() - 1), network.draw_seed());
        *payment.screening_keys.last_mut().unwrap() = payment.screening_keys[0];
        let (policy, version) = (&network.policy, OpeningVersion::Three);
        create_opening(policy, &payment, &seed, &create_group_key(), version).unwrap().2.0
    });
    let digest = Digest::compute("test/commitments", commitments.as_flattened());
    assert_eq!(
        digest.to_string(),
        "5a2fa4ffa2a3f27ca6f7baab5e0a42606a9316e1545a8cb55976cf2805dc6538"
    );
}
