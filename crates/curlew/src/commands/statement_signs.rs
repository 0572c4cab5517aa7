//! Decides with the member's totals whether an ignored column of a balance file holds a sign, in
//! any language or code.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_client::api::{ProblemKind, StatementCheck};
use curlew_formats::BalanceFile;
use curlew_rules::{DayStatus, StatementRecord, parse_balance};

use crate::day_phases::wait_for_gateway;
use crate::gateways::Gateways;
use crate::payment_file::{PaymentFile, fail_on_errors};
use crate::submit::retry_request;

/// The statements of a table that has ignored columns.
pub(super) struct SignCheck {
    statements: Vec<(u64, StatementRecord)>,
    column_titles: String,
}

impl SignCheck {
    pub(super) fn new(content: &BalanceFile) -> Option<Self> {
        (!content.ignored_columns.is_empty()).then(|| Self {
            statements: content.statements.clone(),
            column_titles: content.ignored_columns.join(", "),
        })
    }

    /// Fails if a statement agrees with its member's totals only after a balance is negated.
    pub(super) async fn check_signs(
        self,
        gateways: &Gateways,
        file: &PaymentFile,
        timeout: Duration,
    ) -> anyhow::Result<()> {
        let mut groups = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (line, record) in self.statements {
            let key = (gateways.find_member(&record.member)?, record.settlement_date.parse()?);
            groups.entry(key).or_default().extend([(line, record)]);
        }
        let cause = format!(
            "{}: an ignored column seems to hold the sign of a balance, since only a negated balance \
             agrees with the member's totals; write a debit balance as a negative number, and remove \
             the column",
            self.column_titles
        );
        let mut errors = Vec::new();
        for ((member, date), (lines, records)) in groups {
            let client = gateways.get_client(member)?;
            wait_for_gateway(client, date, timeout, |status| status != DayStatus::CutOff).await;
            let fetch_checks = async || {
                Ok(client.check_statements(&records).await.or_else(|error| {
                    match error.get_problem().map(|problem| problem.kind) {
                        // A date without totals takes no new statement.
                        Some(ProblemKind::TotalsNotFixed | ProblemKind::NotFound) => Ok(Vec::new()),
                        _ => Err(error),
                    }
                })?)
            };
            let checks = retry_request(timeout, fetch_checks).await?;
            for ((line, record), check) in lines.into_iter().zip(&records).zip(&checks) {
                if lacks_sign(record, check)? {
                    errors.push(file.locate_error(line, &cause));
                }
            }
        }
        fail_on_errors(errors)
    }
}

fn lacks_sign(record: &StatementRecord, check: &StatementCheck) -> anyhow::Result<bool> {
    let opening = parse_balance(&record.opening_balance, check.currency)?;
    let closing = parse_balance(&record.closing_balance, check.currency)?;
    let net_flow = closing - opening - parse_discrepancy(check)?;
    let (opening_debit, closing_debit) = (-opening.abs(), -closing.abs());
    let changes = [closing - opening_debit, closing_debit - opening, closing_debit - opening_debit];
    Ok(!check.matches_totals && changes.contains(&net_flow))
}

/// Returns the closing balance minus the expected one, in minor units. It may exceed the range of a balance.
fn parse_discrepancy(check: &StatementCheck) -> anyhow::Result<i128> {
    Ok(check.discrepancy.replace('.', "").parse()?)
}
