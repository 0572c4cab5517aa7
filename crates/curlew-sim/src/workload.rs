//! Random policies and payments.

use curlew_rules::{
    Currency, LimitRow, MAX_AMOUNT, MemberDirectory, MemberId, PaymentRecord, Policy, ScreeningKey,
    SettlementDate, SizeClass, format_amount,
};
use rand::Rng;
use rand::seq::IndexedRandom;

pub(crate) const CURRENCY: Currency = Currency(*b"EUR");

/// The settlement date of the first random payments: 2027-01-08.
pub const FIRST_DATE: SettlementDate = SettlementDate(20_826);

/// The parties that a policy may list. Each policy lists about half of them.
const SUSPECT_COUNT: u64 = 16;

/// Draws a policy for `member_count` members.
pub fn create_policy(member_count: usize, random: &mut impl Rng) -> Policy {
    let limit_rows: Vec<_> = (0..member_count as u8)
        .map(|index| LimitRow {
            member: None,
            counterparty: Some(MemberId(index)),
            currency: CURRENCY,
            transaction_limit: random.random_range(MAX_AMOUNT / 2..MAX_AMOUNT),
            daily_limit: MAX_AMOUNT * (1 + u64::from(index)),
        })
        .collect();
    let size_class = if random.random_ratio(1, 8) { SizeClass::Six } else { SizeClass::Two };
    let listed = (0..SUSPECT_COUNT).filter(|_| random.random());
    let keys = listed.map(|number| ScreeningKey::from_identifier(&format_party(number)));
    Policy::new(member_count, limit_rows, keys, size_class)
        .expect("the policy is within the limits")
}

/// Returns the class to which `member` pads its payments. Those with more keys take a larger one.
pub(crate) fn get_size_class(member: MemberId) -> SizeClass {
    [SizeClass::Two, SizeClass::Twelve, SizeClass::Six][usize::from(member.0) % 3]
}

/// Draws a payment of `member`. Amounts and unlisted parties are long random values, so that a
/// search of stored state for them has no false matches.
pub(crate) fn create_payment(
    members: &MemberDirectory,
    member: MemberId,
    payment_id: String,
    settlement_date: SettlementDate,
    random: &mut impl Rng,
) -> PaymentRecord {
    let other_count = *[0, 0, 0, 0, 2, 7].choose(random).expect("6 choices");
    let mut draw_party = || match random.random_ratio(1, 6) {
        true => format_party(random.random_range(0..SUSPECT_COUNT)),
        false => format_party(random.random()),
    };
    PaymentRecord {
        payment_id,
        member: members.names()[usize::from(member.0)].clone(),
        debtor: draw_party(),
        creditor: draw_party(),
        other_identifiers: (0..other_count).map(|_| draw_party()).collect(),
        counterparty: members.names().choose(random).expect("a network has members").clone(),
        amount: format_amount(random.random_range(MAX_AMOUNT / 8..=MAX_AMOUNT), CURRENCY),
        currency: CURRENCY.to_string(),
        settlement_date: settlement_date.to_string(),
        ..PaymentRecord::default()
    }
}

fn format_party(number: u64) -> String {
    format!("{number:020}")
}
