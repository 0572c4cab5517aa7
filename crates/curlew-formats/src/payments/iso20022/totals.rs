//! Checks a message's group header against its transactions.

use std::collections::BTreeSet;

use curlew_rules::{Currency, SettlementDate, parse_amount};

use super::{get_required, parse_amount_element, parse_date_element};
use crate::InputError;
use crate::xml::Element;

/// `CtrlSum` adds amounts whatever their currency, so sums are kept at the scale of this currency,
/// which has the most decimals in ISO 4217.
const FINEST_CURRENCY: Currency = Currency(*b"CLF");

#[derive(Default)]
pub(super) struct Totals {
    /// The element with the amount of a transaction. The header's total has the prefix `Ttl`.
    pub(super) amount_name: &'static str,
    pub(super) transaction_count: usize,
    sum: u128,
    currencies: BTreeSet<Currency>,
    dates: BTreeSet<SettlementDate>,
}

impl Totals {
    pub(super) fn new(amount_name: &'static str) -> Self {
        Self { amount_name, ..Self::default() }
    }

    pub(super) fn add_transaction(
        &mut self,
        amount: u64,
        currency: Currency,
        date: SettlementDate,
    ) {
        self.transaction_count += 1;
        self.sum += convert_to_finest_scale(amount, currency);
        self.currencies.insert(currency);
        self.dates.insert(date);
    }

    /// Reports every mismatch in one error.
    pub(super) fn check_header(&self, header: &Element) -> Result<(), InputError> {
        let (mut mismatches, name) = (Vec::new(), self.amount_name);
        let stated_count: usize = (get_required(header, "NbOfTxs")?.text().parse())
            .map_err(|_| header.build_error("NbOfTxs", "is not a whole number"))?;
        if stated_count != self.transaction_count {
            let count = self.transaction_count;
            mismatches
                .push(format!("NbOfTxs is {stated_count}, but the transaction count is {count}"));
        }
        if let Some(control_sum) = header.find("CtrlSum")
            && parse_amount(control_sum.text(), FINEST_CURRENCY).map(u128::from) != Ok(self.sum)
        {
            mismatches.push(format!("CtrlSum differs from the sum of {name}"));
        }
        if let Some(total) = header.find(&format!("Ttl{name}")) {
            let (amount, currency) = parse_amount_element(total)?;
            if self.currencies.iter().any(|&other| other != currency) {
                mismatches.push(format!("Ttl{name} and a transaction differ in currency"));
            } else if convert_to_finest_scale(amount, currency) != self.sum {
                mismatches.push(format!("Ttl{name} differs from the sum of {name}"));
            }
        }
        if let Some(date) = header.find("IntrBkSttlmDt").map(parse_date_element).transpose()?
            && let Some(other) = self.dates.iter().find(|&&other| other != date)
        {
            mismatches.push(format!("IntrBkSttlmDt is {date}, but a transaction has {other}"));
        }
        if mismatches.is_empty() {
            return Ok(());
        }
        let cause = format!("mismatch with the transactions: {}", mismatches.join("; "));
        Err(header.build_error("GrpHdr", cause))
    }
}

fn convert_to_finest_scale(minor_units: u64, currency: Currency) -> u128 {
    let get_decimal_count = |currency: Currency| currency.get_decimal_count().unwrap_or(0);
    let shift = get_decimal_count(FINEST_CURRENCY) - get_decimal_count(currency);
    u128::from(minor_units) * 10u128.pow(shift)
}
