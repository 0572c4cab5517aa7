//! Converts the settlement dates of `curlew reaudit` to positions.

use std::ops::Range;

use anyhow::ensure;
use clap::Args;
use curlew_indexer::listing::find_payment_range;
use curlew_operator::ledger_reader::LedgerReader;
use curlew_rules::{DayStatus, SettlementDate};

use crate::operators::Operators;

#[derive(Args)]
#[group(conflicts_with_all = ["from", "to", "certificate", "cancel"])]
pub struct DateArguments {
    /// Start at the first payment of this settlement date or a later one
    #[arg(long, value_name = "DATE")]
    from_date: Option<SettlementDate>,
    /// End at the last payment of this settlement date or an earlier one
    #[arg(long, value_name = "DATE")]
    to_date: Option<SettlementDate>,
}

impl DateArguments {
    /// Returns the first and the last date, if either is given.
    pub fn get_bounds(&self) -> Option<[SettlementDate; 2]> {
        self.from_date.or(self.to_date)?;
        Some([
            self.from_date.unwrap_or(SettlementDate(0)),
            self.to_date.unwrap_or(SettlementDate(u16::MAX)),
        ])
    }

    /// Returns the positions that cover the payments of the dates, or `default` if none is given.
    pub async fn select_positions(
        self,
        mut operators: Operators,
        default: Range<u64>,
    ) -> anyhow::Result<(Operators, Range<u64>)> {
        let Some([first, last]) = self.get_bounds() else { return Ok((operators, default)) };
        ensure!(
            first <= last,
            "--from-date is {first}, expected at most --to-date, which is {last}"
        );
        // The last payment of a date is final only once its totals are fixed.
        let can_grow = (operators.get_status().await?.days.dates.iter())
            .any(|it| (first..=last).contains(&it.date) && it.phase < DayStatus::TotalsFixed);
        let mut reader = LedgerReader::new(operators.session.ledger);
        let found =
            reader.read_index(move |index, _| find_payment_range(index, first..=last)).await?;
        operators.session.ledger = reader.into_session();
        Ok((operators, found.map_or(0..0, |it| if can_grow { it.start..u64::MAX } else { it })))
    }
}
