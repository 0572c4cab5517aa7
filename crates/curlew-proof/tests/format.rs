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
            "4366ee1cade4376ccf1583a4644262bb1a8519e1cf53da8d5c5d58198e5953fb",
            "31fe923a2465d25632d57fc3cd563f763828a9f29c71802fe7f4f8b87fb1692f",
            "14b76c1380636d14366a128b7d1f3ebcd6f993eb0899fd3f33331bb0e75140f6"
        ]
    );
}
