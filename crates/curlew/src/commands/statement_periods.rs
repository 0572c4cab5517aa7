//! Decides with the network's data which days a camt.053 covers, where the file alone does not.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use curlew_client::Client;
use curlew_client::api::{DayQuery, VerdictQuery};
use curlew_rules::{Currency, DayStatus, SettlementDate, StatementRecord};

use super::statement_signs::wait_for_totals;
use crate::day_phases::wait_for_gateway;
use crate::gateways::Gateways;
use crate::payment_file::{PaymentFile, fail_on_errors};
use crate::submit::retry_request;

/// A statement and the line on which it starts.
type Row = (u64, StatementRecord);

/// Returns the `idle_statements` whose date needs a statement in their currency.
pub(super) async fn select_owed_statements(
    gateways: &Gateways,
    idle_statements: &[Row],
) -> anyhow::Result<Vec<Row>> {
    let mut rows_by_date = BTreeMap::<SettlementDate, Vec<_>>::new();
    for row in idle_statements {
        let currency: Currency = row.1.currency.parse()?;
        rows_by_date.entry(row.1.settlement_date.parse()?).or_default().push((currency, row));
    }
    let mut owed_rows = Vec::new();
    for (date, mut rows) in rows_by_date {
        let reader = gateways.select_reader().await?;
        let report = reader.get_day_report(date, &DayQuery::default()).await?;
        let takes_statements = match report.status {
            DayStatus::CutOff | DayStatus::TotalsFixed => true,
            // The command itself cuts off the dates of a local cluster, perhaps before their first verdict.
            DayStatus::Open if gateways.cluster().is_some() => has_payment(&reader, date).await?,
            DayStatus::Open => !report.verdicts.is_empty(),
            _ => false,
        };
        rows.retain(|(currency, _)| {
            (report.statement_currencies.as_ref())
                .map_or(takes_statements, |it| it.contains(currency))
        });
        owed_rows.extend(rows.into_iter().map(|(_, row)| row.clone()));
    }
    Ok(owed_rows)
}

/// Returns those of the `inferred` statements that replace no filed one. Fails if the member's totals change the
/// balance of an unfiled day, or a filed day does not lead to the next of the `stated` statements.
pub(super) async fn check_inferred_statements(
    gateways: &Gateways,
    file: &PaymentFile,
    inferred: Vec<Row>,
    stated: &[Row],
    timeout: Duration,
) -> anyhow::Result<Vec<Row>> {
    let check_record = async |record: &StatementRecord| {
        let client = gateways.get_client(gateways.find_member(&record.member)?)?;
        wait_for_totals(client, record.settlement_date.parse()?, timeout).await;
        let request = async || Ok(client.check_statements(std::slice::from_ref(record)).await?);
        retry_request(timeout, request).await?.pop().context("the gateway returned no check")
    };
    let (mut kept_rows, mut errors) = (Vec::new(), Vec::new());
    for (line, record) in inferred {
        let (member, currency, date) = (&record.member, &record.currency, &record.settlement_date);
        let read_report = async || {
            Ok(gateways
                .select_reader()
                .await?
                .get_day_report(date.parse()?, &DayQuery::default())
                .await?)
        };
        if retry_request(timeout, read_report).await?.status == DayStatus::Open {
            print_notice!(
                "{member} owes a {currency} statement of {date} too; submit the file again after that day's cut-off."
            );
            continue;
        }
        let check = check_record(&record).await?;
        let later = stated.iter().map(|(_, it)| it).filter(|it| {
            it.member.eq_ignore_ascii_case(&record.member)
                && it.currency == record.currency
                && it.settlement_date > *date
        });
        let is_consistent = match later.min_by_key(|it| &it.settlement_date) {
            _ if !check.replaces_statement => check.matches_totals,
            Some(next) => !check_record(next).await?.differs_from_previous_closing,
            None => true,
        };
        if !is_consistent {
            let conflict = match check.matches_totals {
                true => "the member has filed other balances for that day",
                false => "the member's totals of that day change it",
            };
            let cause = format!(
                "the statement implies an unchanged balance on {date}, but {conflict}. Submit the balances of \
                 each day as CSV"
            );
            errors.push(file.locate_error(line, cause));
        } else if check.replaces_statement {
            print_notice!("The filed {currency} statement of {member} for {date} stays.");
        } else {
            kept_rows.push((line, record));
        }
    }
    fail_on_errors(errors).map(|()| kept_rows)
}

/// Fails if one of `ambiguous_statements` disagrees with the totals of its date, and payments of its
/// earlier day may be the cause. Filing it would fail both days for good.
pub(super) async fn check_ambiguous_statements(
    gateways: &Gateways,
    file: &PaymentFile,
    ambiguous_statements: Vec<(Row, SettlementDate)>,
    timeout: Duration,
) -> anyhow::Result<()> {
    let mut errors = Vec::new();
    for ((line, record), earlier_date) in ambiguous_statements {
        let client = gateways.get_client(gateways.find_member(&record.member)?)?;
        let date = record.settlement_date.parse()?;
        wait_for_gateway(client, date, timeout, |status| status != DayStatus::CutOff).await;
        let may_include_earlier_date = async || {
            let checks = client.check_statements(std::slice::from_ref(&record)).await?;
            Ok(!checks.iter().all(|it| it.matches_totals)
                && has_payment(client, earlier_date).await?)
        };
        if retry_request(timeout, may_include_earlier_date).await? {
            let cause = format!(
                "the statement's day is not certain: it disagrees with the totals of {date} and \
                 may include {earlier_date}. Confirm its day with --date {date}, or submit the balances \
                 of each day as CSV"
            );
            errors.push(file.locate_error(line, cause));
        }
    }
    fail_on_errors(errors)
}

async fn has_payment(client: &Client, date: SettlementDate) -> anyhow::Result<bool> {
    if !client.get_day_report(date, &DayQuery::default()).await?.verdicts.is_empty() {
        return Ok(true);
    }
    let mut query = VerdictQuery { date: Some(date), limit: Some(1), ..VerdictQuery::default() };
    loop {
        let page = client.list_verdicts(&query).await?;
        if !page.transactions.is_empty() || page.next == query.from {
            return Ok(!page.transactions.is_empty());
        }
        query.from = page.next;
    }
}
