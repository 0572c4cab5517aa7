//! Decides with the member's totals and previous closing balances whether an ignored column of a
//! balance file holds a sign, in any language or code.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::Context;
use curlew_client::Client;
use curlew_client::api::{DayQuery, ProblemKind, StatementCheck};
use curlew_formats::{BalanceFile, PossibleSign};
use curlew_rules::{Currency, DayStatus, SettlementDate, StatementRecord, parse_balance};
use futures::future::try_join_all;

use crate::day_phases::wait_for_gateway;
use crate::gateways::Gateways;
use crate::payment_file::{PaymentFile, fail_on_errors};
use crate::submit::retry_request;

const REMEDY: &str = "write a debit balance as a negative number, and remove the column";

/// The rows of a table that has ignored columns.
pub(super) struct SignCheck {
    rows: Vec<(u64, StatementRecord)>,
    column_titles: Vec<String>,
    possible_signs: Vec<PossibleSign>,
}

/// What the network's data shows about the signs of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Evidence {
    /// The balances are correct as written, and both are credits.
    Credits,
    /// The balances are correct as written, and only one is a credit.
    OneCredit,
    /// The totals agree with two equal credits and with two equal debits. `follows_debit` is whether the
    /// latest filed closing balance is that debit.
    ZeroNetFlow { follows_debit: bool },
    /// No ignored cell can change what is filed.
    Unaffected,
    /// The data agrees only with a negated balance.
    Negated,
    /// The data does not exclude a negated balance, for this reason.
    Inconclusive(&'static str),
}

/// The lines and the balances of one member and date.
type DayRows = BTreeMap<Currency, (Vec<u64>, [i128; 2])>;

/// The evidence for one member, currency and date.
struct RowEvidence {
    lines: Vec<u64>,
    date: SettlementDate,
    balances: [i128; 2],
    evidence: Evidence,
}

impl SignCheck {
    pub(super) fn new(content: &BalanceFile) -> Self {
        let has_ignored_column = !content.ignored_columns.is_empty();
        Self {
            rows: if has_ignored_column { content.rows.clone() } else { Vec::new() },
            column_titles: content.ignored_columns.clone(),
            possible_signs: content.possible_signs.clone(),
        }
    }

    /// Fails if a row agrees with the network's data only after a balance is negated, or has a possible
    /// sign that the data does not refute.
    pub(super) async fn check_signs(
        self,
        gateways: &Gateways,
        file: &PaymentFile,
        timeout: Duration,
    ) -> anyhow::Result<()> {
        let evidence = self.collect_evidence(gateways, file, timeout).await?;
        let mut causes = BTreeMap::new();
        for PossibleSign { column_index, lines, .. } in &self.possible_signs {
            // A value beside two confirmed credits marks no debit in any row.
            if lines.iter().any(|line| evidence[line] == Evidence::Credits) {
                continue;
            }
            let title = &self.column_titles[*column_index];
            for line in lines {
                let reason = match evidence[line] {
                    Evidence::Inconclusive(reason) => reason,
                    Evidence::ZeroNetFlow { follows_debit: false } => {
                        "neither a net flow nor the previous closing balance shows that both are credits"
                    }
                    _ => continue,
                };
                let cause = format!("the cell may be the sign of a balance, and {reason}");
                causes.insert((*line, title.clone()), cause);
            }
        }
        let negations = [Evidence::Negated, Evidence::ZeroNetFlow { follows_debit: true }];
        for (&line, _) in evidence.iter().filter(|(_, it)| negations.contains(it)) {
            let cause = "an ignored column seems to hold the sign of a balance, since only a negated \
                balance agrees with the member's totals or its previous closing balance";
            causes.insert((line, self.column_titles.join(", ")), cause.to_owned());
        }
        fail_on_errors(Vec::from_iter(causes.into_iter().map(|((line, title), cause)| {
            file.locate_error(line, format_args!("{title}: {cause}; {REMEDY}"))
        })))
    }

    /// Returns the evidence for the line of each row.
    async fn collect_evidence(
        &self,
        gateways: &Gateways,
        file: &PaymentFile,
        timeout: Duration,
    ) -> anyhow::Result<HashMap<u64, Evidence>> {
        let mut groups = BTreeMap::<_, BTreeMap<SettlementDate, DayRows>>::new();
        for (line, record) in &self.rows {
            let currency = record.currency.parse()?;
            let [opening, closing] = [&record.opening_balance, &record.closing_balance]
                .map(|balance| parse_balance(balance, currency));
            let days = groups.entry(gateways.find_member(&record.member)?).or_default();
            let rows = days.entry(record.settlement_date.parse()?).or_default();
            rows.entry(currency).or_insert((Vec::new(), [opening?, closing?])).0.push(*line);
        }
        let mut titles_by_line = HashMap::new();
        for sign in &self.possible_signs {
            let title = &self.column_titles[sign.column_index];
            titles_by_line.extend(sign.lines.iter().map(|&line| (line, title)));
        }
        let requests = groups.into_iter().map(async |(member, days)| {
            let client = gateways.get_client(member)?;
            let mut rows_by_currency = BTreeMap::<_, Vec<_>>::new();
            for (date, rows) in days {
                let mut lines = rows.values().flat_map(|(lines, _)| lines);
                let sign = lines.find_map(|line| titles_by_line.get_key_value(line));
                wait_for_totals(client, date, timeout).await;
                let fetch_evidence = async || compare_rows(client, date, &rows).await;
                let evidence = match sign {
                    Some((&line, title)) => {
                        let cause = format!(
                            "{title}: the cell may be the sign of a balance; to file without the \
                             member's totals, {REMEDY}"
                        );
                        let describe = || file.locate_error(line, &cause);
                        retry_request(timeout, async || {
                            fetch_evidence().await.with_context(describe)
                        })
                        .await?
                    }
                    // These rows must not miss the statement window for a lack of totals. Their
                    // submission reports any other error.
                    None => fetch_evidence().await.unwrap_or_default(),
                };
                for ((currency, (lines, balances)), evidence) in rows.into_iter().zip(evidence) {
                    let row = RowEvidence { lines, date, balances, evidence };
                    rows_by_currency.entry(currency).or_default().push(row);
                }
            }
            let mut results = Vec::new();
            for mut rows in rows_by_currency.into_values() {
                propagate_credits(&mut rows);
                for row in rows {
                    results.extend(row.lines.iter().map(|&line| (line, row.evidence)));
                }
            }
            anyhow::Ok(results)
        });
        Ok(try_join_all(requests).await?.into_iter().flatten().collect())
    }
}

/// Confirms each row without a net flow that shares a balance with a confirmed neighbor. `rows` are those
/// of one member and currency, in ascending order of date.
fn propagate_credits(rows: &mut [RowEvidence]) {
    let forward_pairs = (1..rows.len()).map(|index| (index - 1, index));
    let backward_pairs = (1..rows.len()).rev().map(|index| (index, index - 1));
    for (source, target) in forward_pairs.chain(backward_pairs) {
        let Evidence::ZeroNetFlow { follows_debit } = rows[target].evidence else { continue };
        let (earlier, later) = (&rows[source.min(target)], &rows[source.max(target)]);
        // Between dates that are not consecutive, the filed debit may be the later statement.
        let supersedes_debit = source < target && earlier.date.0 + 1 == later.date.0;
        if matches!(rows[source].evidence, Evidence::Credits | Evidence::OneCredit)
            && earlier.balances[1] == later.balances[0]
            && (!follows_debit || supersedes_debit)
        {
            rows[target].evidence = Evidence::Credits;
        }
    }
}

/// Waits for up to `timeout` while the totals of `date` are being fixed.
pub(super) async fn wait_for_totals(client: &Client, date: SettlementDate, timeout: Duration) {
    tokio::select! {
        _ = wait_for_gateway(client, date, timeout, |status| status != DayStatus::CutOff) => {}
        // Unlike the day's status, its fixed totals are served in a ledger stall.
        Ok(_) = client.get_day_totals(date) => {}
    }
}

/// Returns the evidence for each of `rows`.
async fn compare_rows(
    client: &Client,
    date: SettlementDate,
    rows: &DayRows,
) -> anyhow::Result<Vec<Evidence>> {
    let [records, negated_records] = [1, -1].map(|factor| {
        Vec::from_iter(rows.iter().map(|(&currency, (_, balances))| {
            StatementRecord::new(
                client.get_member(),
                currency,
                date,
                balances.map(|it| factor * it),
            )
        }))
    });
    let checks = match client.check_statements(&records).await {
        Err(error) if error.get_problem().is_some_and(|it| it.kind == ProblemKind::NotFound) => {
            let evidence = match client.get_day_report(date, &DayQuery::default()).await?.status {
                // A closed date takes no new statement.
                DayStatus::Closed => Evidence::Unaffected,
                _ => Evidence::Inconclusive("the date has no totals"),
            };
            return Ok(vec![evidence; rows.len()]);
        }
        // The totals may be fixed before the submission, so the rows still need other evidence.
        Err(error)
            if error.get_problem().is_some_and(|it| it.kind == ProblemKind::TotalsNotFixed) =>
        {
            let reason = "the totals of the date are not fixed by a cut-off yet";
            return Ok(vec![Evidence::Inconclusive(reason); rows.len()]);
        }
        result => result?,
    };
    let negated_checks = client.check_statements(&negated_records).await?;
    (rows.values().zip(checks.iter().zip(&negated_checks)))
        .map(|((_, balances), (check, negated))| classify_row(*balances, check, negated))
        .collect()
}

/// `check` is that of the balances as written, and `negated_check` that of both negated.
fn classify_row(
    [opening, closing]: [i128; 2],
    check: &StatementCheck,
    negated_check: &StatementCheck,
) -> anyhow::Result<Evidence> {
    let net_flow = closing - opening - parse_discrepancy(check)?;
    let (opening_debit, closing_debit) = (-opening.abs(), -closing.abs());
    let changes = [closing - opening_debit, closing_debit - opening, closing_debit - opening_debit];
    // Of the rows that agree with the totals, only two equal credits also do with other signs.
    let is_unique = opening != closing || check.matches_previous_closing;
    Ok(match check.matches_totals {
        _ if opening <= 0 && closing <= 0 => Evidence::Unaffected,
        _ if check.written_off => Evidence::Inconclusive("a write-off has cancelled the totals"),
        false if changes.contains(&net_flow) => Evidence::Negated,
        false => Evidence::Inconclusive("the row disagrees with the member's totals"),
        true if is_unique && opening > 0 && closing > 0 => Evidence::Credits,
        true if is_unique => Evidence::OneCredit,
        true => Evidence::ZeroNetFlow { follows_debit: negated_check.matches_previous_closing },
    })
}

/// Returns the closing balance minus the expected one, in minor units. It may exceed the range of a balance.
fn parse_discrepancy(check: &StatementCheck) -> anyhow::Result<i128> {
    Ok(check.discrepancy.replace('.', "").parse()?)
}

#[cfg(test)]
mod tests {
    use super::Evidence::{Credits, OneCredit, Unaffected, ZeroNetFlow};
    use super::*;

    #[test]
    fn only_a_confirmed_neighbor_with_the_same_balance_confirms_a_row() {
        let [idle, after_debit] = [false, true].map(|follows_debit| ZeroNetFlow { follows_debit });
        for (rows, expected) in [
            ([(1, [4, 5], Credits), (4, [5, 5], idle)], [Credits, Credits]),
            ([(1, [5, 5], idle), (2, [5, 0], OneCredit)], [Credits, OneCredit]),
            ([(1, [5, 6], Credits), (2, [5, 5], idle)], [Credits, idle]),
            ([(1, [4, 5], Unaffected), (2, [5, 5], idle)], [Unaffected, idle]),
            ([(1, [5, 5], idle), (2, [5, 5], idle)], [idle, idle]),
            ([(1, [-5, 5], OneCredit), (2, [5, 5], after_debit)], [OneCredit, Credits]),
            ([(1, [4, 5], Credits), (3, [5, 5], after_debit)], [Credits, after_debit]),
            ([(1, [5, 5], after_debit), (2, [5, 6], Credits)], [after_debit, Credits]),
        ] {
            let mut actual = rows.map(|(day, balances, evidence)| {
                let date = format!("2027-01-0{day}").parse().unwrap();
                RowEvidence { lines: Vec::new(), date, balances, evidence }
            });
            propagate_credits(&mut actual);
            assert_eq!(actual.map(|row| row.evidence), expected, "{rows:?}");
        }
    }
}
