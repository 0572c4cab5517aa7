//! The synthetic policy that a local cluster starts with and that sample payments are made for.

use curlew_rules::{Currency, LimitRow, MemberId, ScreeningKey};

/// The number of identifiers on the synthetic sanctions list.
pub const LISTED_PARTY_COUNT: u64 = 100_000;

/// The default transaction limits in minor units, by descending share of the traffic. JPY has no
/// decimals and KWD has 3.
pub const DEFAULT_LIMITS: [(Currency, u64); 7] = [
    (Currency(*b"USD"), 100_000_000),
    (Currency(*b"EUR"), 100_000_000),
    (Currency(*b"GBP"), 80_000_000),
    (Currency(*b"JPY"), 150_000_000),
    (Currency(*b"CHF"), 90_000_000),
    (Currency(*b"SGD"), 130_000_000),
    (Currency(*b"KWD"), 300_000_000),
];

const DAILY_LIMIT_MULTIPLE: u64 = 10_000;

/// Returns the names `m01`, `m02`, ... of `member_count` members.
pub fn generate_member_names(member_count: usize) -> Vec<String> {
    (1..=member_count).map(|number| format!("m{number:02}")).collect()
}

/// Returns a default for each currency, and an exception at each level of precedence among the
/// first 3 members.
pub fn generate_limit_rows(member_count: usize) -> Vec<LimitRow> {
    let [first, second, third] = [0, 1, 2].map(|index| Some(MemberId(index)));
    let percentages =
        [(None, None, 100), (None, third, 25), (second, None, 50), (first, second, 200)];
    let exists =
        |member: Option<MemberId>| member.is_none_or(|id| usize::from(id.0) < member_count);
    let mut rows = Vec::new();
    for (currency, default_limit) in DEFAULT_LIMITS {
        for (member, counterparty, percentage) in percentages {
            if exists(member) && exists(counterparty) {
                let transaction_limit = default_limit / 100 * percentage;
                let daily_limit = transaction_limit * DAILY_LIMIT_MULTIPLE;
                rows.push(LimitRow {
                    member,
                    counterparty,
                    currency,
                    transaction_limit,
                    daily_limit,
                });
            }
        }
    }
    rows
}

/// Returns the identifier at `index` of the synthetic sanctions list.
pub fn format_listed_party(index: u64) -> String {
    format!("LISTED{index:014}")
}

/// Returns the keys of the synthetic sanctions list.
pub fn generate_sanctions_keys() -> Vec<ScreeningKey> {
    let derive_key = |index| ScreeningKey::from_identifier(&format_listed_party(index));
    (0..LISTED_PARTY_COUNT).map(derive_key).collect()
}
