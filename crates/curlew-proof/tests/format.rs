//! A regression vector. Members keep openings, so a change to any of these values breaks them.

mod common;

use std::sync::Arc;

use common::{CURRENCY, create_group_key, encode_share};
use curlew_crypto::{Digest, Seat, Secret};
use curlew_proof::{BlockChallenge, CompiledPolicy, commit};
use curlew_rules::{
    LimitRow, MemberId, Payment, Policy, ScreeningKey, SettlementDate, SizeClass, TransactionKind,
};

#[test]
fn commitment_leaf_and_shares_are_stable() {
    let row = LimitRow {
        member: None,
        counterparty: None,
        currency: CURRENCY,
        transaction_limit: 900,
        daily_limit: 0,
    };
    let keys = [1, 2, 3].map(|fingerprint| ScreeningKey { bucket: 1234, fingerprint });
    let policy = Policy::new(5, [row], keys[..2].to_vec(), SizeClass::Two).unwrap();
    let policy = Arc::new(CompiledPolicy::new(Arc::new(policy)));
    let payment = Payment {
        kind: TransactionKind::Payment,
        member: MemberId(1),
        counterparty: MemberId(4),
        amount: 250,
        currency: CURRENCY,
        settlement_date: SettlementDate(20_000),
        screening_keys: [keys[2]].into_iter().collect(),
    };
    let committed = commit(&policy, &payment, &Secret::from([1; 32]), &create_group_key()).unwrap();
    let commitment = committed.commitment();
    let dealing = committed.prove(&BlockChallenge::new(policy, &Digest([2; 32])), 3);
    let shares =
        Digest::compute("test/shares", Seat::ALL.map(|seat| encode_share(&dealing, seat)).concat());
    assert_eq!(
        [commitment, dealing.proof_leaf(), shares].map(|digest| digest.to_string()),
        [
            "f34f09f378b52e95c5c4076f59c5d40f2de2486406f80290ffa029d116c6f7d4",
            "4fa79a5ccfb02a45b35d8d446043e75911e44edc036b6cd125b41690bbd36fb7",
            "2667f72c40f6b08b76973118184101c80da3ed553ac91d255a5962f402ba5d54"
        ]
    );
}
