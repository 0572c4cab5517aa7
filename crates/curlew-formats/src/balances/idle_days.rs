//! The days on which a camt.053 statement has no entry.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use curlew_rules::SettlementDate;

use super::dates::is_weekday;
use super::{BalanceRow, MAX_ROW_COUNT, build_row_count_error};
use crate::InputError;

/// Returns the days without entries that `rows` cover and `statements`, their combination, lack: the weekdays of a
/// statement of several days, and then all others, with the `inferred_rows` of a table.
pub(super) fn list_idle_days(
    rows: &[&BalanceRow],
    statements: &[BalanceRow],
    inferred_rows: &[&BalanceRow],
) -> Result<[Vec<BalanceRow>; 2], InputError> {
    let mut known = BTreeMap::from_iter(statements.iter().map(|it| (it.get_key(), it.clone())));
    let [mut business_days, mut other_days] = [Vec::new(), Vec::new()];
    // A statement states each day of its period, so another one of such a day must agree.
    for &row in rows {
        let Some(idle_days) = row.idle_days.filter(|it| it.is_within_period) else { continue };
        for day in list_days_before(row, idle_days.first_date) {
            match known.entry(day.get_key()) {
                Entry::Occupied(other) => check_agreement(&day, other.get())?,
                Entry::Vacant(entry) => {
                    entry.insert(day.clone());
                    if is_weekday(day.date) { &mut business_days } else { &mut other_days }
                        .push(day);
                }
            }
        }
        if known.len() > MAX_ROW_COUNT {
            return Err(build_row_count_error(row.line));
        }
    }
    for statement in statements {
        let Some(idle_days) = statement.idle_days.filter(|it| !it.is_within_period) else {
            continue;
        };
        let (member, currency, date) = statement.get_key();
        let dates =
            (member.clone(), currency, idle_days.first_date.min(date))..(member, currency, date);
        let first_date = match known.range(dates).next_back() {
            Some((_, previous)) if previous.balances[1] != statement.balances[0] => continue,
            Some((_, previous)) => SettlementDate(previous.date.0 + 1),
            None => idle_days.first_date,
        };
        other_days.extend(list_days_before(statement, first_date));
        if statements.len() + business_days.len() + other_days.len() > MAX_ROW_COUNT {
            return Err(build_row_count_error(statement.line));
        }
    }
    for &row in inferred_rows {
        if let Entry::Vacant(entry) = known.entry(row.get_key()) {
            other_days.push(entry.insert(row.clone()).clone());
        }
    }
    Ok([business_days, other_days])
}

/// Returns a row with the opening balance of `row` for each earlier day from `first_date` on.
fn list_days_before(
    row: &BalanceRow,
    first_date: SettlementDate,
) -> impl Iterator<Item = BalanceRow> {
    let dates = (first_date.0..row.date.0).map(SettlementDate);
    dates.map(|date| BalanceRow { date, balances: [row.balances[0]; 2], ..row.clone() })
}

fn check_agreement(day: &BalanceRow, other: &BalanceRow) -> Result<(), InputError> {
    let difference = match (day.account == other.account, day.balances == other.balances) {
        (true, true) => return Ok(()),
        (true, false) => "other balances",
        (false, _) => "another account",
    };
    let cause = format!(
        "line {} has {difference} for this member and currency on {}",
        other.line, day.date
    );
    Err(InputError::new(cause).with_line(day.line))
}
