//! Turns the rows of a balance file into one statement for each member, currency and date.

use std::collections::{BTreeMap, HashSet};

use curlew_rules::SettlementDate;

use super::dates::is_weekday;
use super::{BalanceRow, MAX_ROW_COUNT, build_missing_page_error, build_row_count_error};
use crate::InputError;

/// Returns the statements by member, currency and date.
pub(super) fn combine_rows(
    rows: &[BalanceRow],
    warnings: &mut Vec<String>,
) -> Result<Vec<BalanceRow>, InputError> {
    let mut rows_by_key = BTreeMap::<_, Vec<_>>::new();
    for row in rows {
        let key = (row.member.to_ascii_lowercase(), row.currency, row.date);
        rows_by_key.entry(key).or_default().push(row);
    }
    let mut statements: Vec<BalanceRow> = Vec::new();
    for rows in rows_by_key.into_values() {
        let (statement, notices) = join_rows(&order_rows(&rows)?)?;
        warnings.extend(notices);
        statements.push(statement);
    }
    match statements.iter().find(|statement| statement.is_intermediate.contains(&true)) {
        Some(partial) => Err(build_missing_page_error(partial.line)),
        None => Ok(statements),
    }
}

/// Returns `rows` in an order in which each continues or repeats those before it.
pub(super) fn order_rows<'a>(rows: &[&'a BalanceRow]) -> Result<Vec<&'a BalanceRow>, InputError> {
    let sorted_rows = sort_rows(rows);
    // The pages of two statements may have the same numbers, and then only the file orders them.
    join_rows(&sorted_rows).map(|_| sorted_rows).or_else(|_| join_rows(rows).map(|_| rows.to_vec()))
}

/// Returns the distinct `rows` of one day, ordered by the sequence fields that all of them have.
fn sort_rows<'a>(rows: &[&'a BalanceRow]) -> Vec<&'a BalanceRow> {
    let mut seen_rows = HashSet::new();
    let mut rows = rows.to_vec();
    // Without a sequence field, a balance that returns to an earlier value looks like a repetition.
    rows.retain(|&row| {
        row.sequence.iter().all(Option::is_none)
            || seen_rows.insert((&row.account, row.sequence, row.balances, row.is_intermediate))
    });
    rows.sort_by_key(|row| (row.is_intermediate[0], !row.is_intermediate[1]));
    for index in (0..rows[0].sequence.len()).rev() {
        if rows.iter().all(|row| row.sequence[index].is_some()) {
            rows.sort_by_key(|row| row.sequence[index]);
        }
    }
    rows
}

/// Returns the statement that `rows` form in this order, and a warning for each continuation.
fn join_rows(rows: &[&BalanceRow]) -> Result<(BalanceRow, Vec<String>), InputError> {
    let (mut first, mut warnings) = (rows[0].clone(), Vec::new());
    for row in &rows[1..] {
        let (line, first_line) = (row.line, first.line);
        let is_same_account = first.account == row.account;
        if is_same_account && row.account.is_some() && first.balances[1] == row.balances[0] {
            (first.balances[1], first.is_intermediate[1]) =
                (row.balances[1], row.is_intermediate[1]);
            warnings.push(format!(
                "line {line}: the statement continues the one on line {first_line}; they are \
                 submitted as one"
            ));
        } else if !is_same_account || first.balances != row.balances {
            let difference = if is_same_account { "other balances" } else { "another account" };
            let cause =
                format!("line {first_line} has {difference} for this member, currency and date");
            return Err(InputError::new(cause).with_line(line));
        }
    }
    Ok((first, warnings))
}

/// Returns the days without entries that `statements`, in the order of [`combine_rows`], cover: the
/// weekdays of a statement of several days, and then all others.
pub(super) fn list_idle_days(
    statements: &[BalanceRow],
) -> Result<[Vec<BalanceRow>; 2], InputError> {
    let (mut business_days, mut other_days) = (Vec::new(), Vec::new());
    for (index, statement) in statements.iter().enumerate() {
        let Some(idle_days) = statement.idle_days else { continue };
        let mut first_date = idle_days.first_date;
        if let Some(previous) = statements[..index].last()
            && previous.member.eq_ignore_ascii_case(&statement.member)
            && previous.currency == statement.currency
            && previous.date >= first_date
        {
            if previous.balances[1] != statement.balances[0] {
                continue;
            }
            first_date = SettlementDate(previous.date.0 + 1);
        }
        for date in (first_date.0..statement.date.0).map(SettlementDate) {
            let row =
                BalanceRow { date, balances: [statement.balances[0]; 2], ..statement.clone() };
            match idle_days.is_within_period && is_weekday(date) {
                true => business_days.push(row),
                false => other_days.push(row),
            }
        }
        if statements.len() + business_days.len() + other_days.len() > MAX_ROW_COUNT {
            return Err(build_row_count_error(statement.line));
        }
    }
    Ok([business_days, other_days])
}
