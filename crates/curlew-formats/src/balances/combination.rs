//! Turns the rows of a balance file into one statement for each member, currency and date.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::{BalanceRow, build_missing_page_error};
use crate::InputError;

/// Returns the statements by member, currency and date.
pub(super) fn combine_rows(
    rows: &[&BalanceRow],
    warnings: &mut Vec<String>,
) -> Result<Vec<BalanceRow>, InputError> {
    let mut rows_by_key = BTreeMap::<_, Vec<_>>::new();
    for &row in rows {
        rows_by_key.entry(row.get_key()).or_default().push(row);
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
    let mut creation_times = HashMap::<_, HashSet<_>>::new();
    let mut rows = rows.to_vec();
    rows.sort_by_key(|row| row.is_copy);
    rows.retain(|&row| {
        let [start, electronic_number, legal_number, page, creation_time] = row.sequence;
        let numbers = [start, electronic_number, legal_number, page];
        let times = creation_times
            .entry((&row.account, numbers, row.balances, row.is_intermediate))
            .or_default();
        // A bank resends a statement with a later creation time. Otherwise, a balance that returns to an earlier
        // value looks like a repetition, and only that time tells them apart.
        let is_identified = row.is_copy
            || electronic_number.or(legal_number).is_some()
            || (start.is_some() && row.balances[0] == row.balances[1]);
        let is_first = times.is_empty();
        let has_new_time = times.insert(creation_time) || row.sequence.iter().all(Option::is_none);
        is_first || (has_new_time && !is_identified)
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
