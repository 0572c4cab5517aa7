//! A member's sent totals during a day, compared with its daily limits.

use std::collections::BTreeSet;

use curlew_rules::{
    Currency, MemberDirectory, MemberId, Policy, SentTotals, SettlementDate, format_amount,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What the gateway's member has sent on an open day, and what it can still send.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DayHeadroom {
    /// The day.
    #[schema(value_type = String, format = Date)]
    pub settlement_date: SettlementDate,
    /// The source of the daily limits: the version in force, or from the day's cut-off on that of its verdicts.
    pub policy_version: u64,
    /// The totals have the member's final payments up to this position, and no later one. Absent if they cover no position.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_position: Option<u64>,
    /// By member and then currency. A pair without a limit, or the member itself, is listed only where the member has paid it.
    pub counterparties: Vec<CounterpartyHeadroom>,
    /// The currencies in which a payment of the member is written off. Their totals are unknown, and are not listed.
    #[schema(value_type = Vec<String>)]
    pub written_off: Vec<Currency>,
}

/// The exposure to one counterparty in one currency. Amounts are decimals in major units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CounterpartyHeadroom {
    /// The name of the other member.
    pub counterparty: String,
    /// The currency.
    #[schema(value_type = String, example = "EUR")]
    pub currency: Currency,
    /// The sum of the payments to the counterparty.
    #[schema(example = "18250.40")]
    pub sent: String,
    /// The greatest sum that passes `daily_exposure`.
    #[schema(example = "20000.00")]
    pub daily_limit: String,
    /// `daily_limit` minus `sent`. It is negative after a breach.
    #[schema(example = "1749.60")]
    pub headroom: String,
}

impl DayHeadroom {
    /// Compares the `totals` of `member` with the daily limits of `policy`.
    pub fn new(
        directory: &MemberDirectory,
        member: MemberId,
        settlement_date: SettlementDate,
        totals: &SentTotals,
        policy_version: u64,
        policy: &Policy,
    ) -> Self {
        let currencies =
            BTreeSet::from_iter(policy.currencies().iter().chain(totals.currencies.keys()));
        let (written_off, currencies): (Vec<Currency>, Vec<_>) = currencies
            .into_iter()
            .partition(|it| totals.currencies.get(it).is_some_and(Option::is_none));
        let mut counterparties = Vec::new();
        for (index, name) in directory.names().iter().enumerate() {
            for &currency in &currencies {
                let sent = totals.currencies.get(&currency).and_then(|it| it.as_ref()?.get(index));
                let sent = sent.copied().unwrap_or(0);
                let limit = policy
                    .get_daily_limits(member, currency)
                    .get(index)
                    .map_or(0, |&it| i128::from(it));
                if sent != 0 || (limit != 0 && index != usize::from(member.0)) {
                    let [sent, daily_limit, headroom] =
                        [sent, limit, limit - sent].map(|it| format_amount(it, currency));
                    let counterparty = name.clone();
                    counterparties.push(CounterpartyHeadroom {
                        counterparty,
                        currency,
                        sent,
                        daily_limit,
                        headroom,
                    });
                }
            }
        }
        let last_position = totals.end_position.checked_sub(1);
        Self { settlement_date, policy_version, last_position, counterparties, written_off }
    }
}
