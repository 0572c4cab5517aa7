//! Flows to members that have left or have not joined yet.

use curlew_crypto::{Element, Extension};
use curlew_rules::{
    Eligibility, LimitRow, MemberId, Outcome, Payment, Policy, SettlementDate, SizeClass,
};

use super::common::{CURRENCY, Network, create_group_key};
use super::forgery::{check_forgery, decide_forgery};
use crate::commit;
use crate::layout::Layout;

#[test]
fn flow_to_an_ineligible_member_is_ill_formed() {
    let row = LimitRow {
        member: None,
        counterparty: None,
        currency: CURRENCY,
        transaction_limit: u64::MAX,
        daily_limit: 0,
    };
    let eligibilities = [
        (0, None),
        (20_000, None),
        (20_001, None),
        (0, Some(None)),
        (0, Some(Some(19_999))),
        (0, Some(Some(20_000))),
    ]
    .map(|(date, removal)| Eligibility {
        first_date: SettlementDate(date),
        is_removed: removal.is_some(),
        last_date: removal.flatten().map(SettlementDate),
    });
    let policy = Policy::new(1, [row], [], SizeClass::Two).unwrap();
    let mut network = Network::from_policy(policy.replace_members(&eligibilities).unwrap());
    let payment =
        Payment { member: MemberId(0), counterparty: MemberId(0), ..network.draw_payment(2) };
    let redirect_flow = |receiver: u8| {
        move |layout: &Layout, words: &mut [Element]| {
            words[layout.retained.record.start + 1] = Element::new(receiver.into());
            Extension::from_words_mut(&mut words[layout.retained.flow.clone()])
                .swap(0, receiver.into());
        }
    };
    for receiver in [1, 5] {
        assert_eq!(decide_forgery(&mut network, &payment, redirect_flow(receiver)), Outcome::PASS);
    }
    for receiver in [2, 3, 4] {
        check_forgery(&mut network, &payment, redirect_flow(receiver));
        let (payment, seed) =
            (Payment { counterparty: MemberId(receiver), ..payment.clone() }, network.draw_seed());
        assert!(commit(&network.policy, &payment, &seed, &create_group_key()).is_err());
    }
}
