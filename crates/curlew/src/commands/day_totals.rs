//! `curlew day totals` and `curlew exposure`.

use anyhow::Context;
use clap::Args;
use curlew_client::Client;
use curlew_client::api::MarkedSender;
use curlew_rules::SettlementDate;

use super::arguments::TargetArguments;
use crate::output::{Cell, Format, RowWriter};

const TOTALS_COLUMNS: [&str; 4] = ["counterparty", "currency", "sent", "received"];
const EXPOSURE_COLUMNS: [&str; 6] =
    ["counterparty", "currency", "sent", "daily_limit", "headroom", "last_position"];

#[derive(Args)]
pub struct TotalsArguments {
    /// The settlement date, as YYYY-MM-DD
    date: SettlementDate,
    #[command(flatten)]
    target: TargetArguments,
    /// The member whose gateway is asked [default: the member of --config]
    #[arg(long, value_name = "NAME")]
    member: Option<String>,
}

impl TotalsArguments {
    fn open_client(self) -> anyhow::Result<Client> {
        let gateways = self.target.load_own_gateways()?;
        let member = match self.member {
            Some(name) => gateways.find_member(&name)?,
            None => (gateways.get_only_member())
                .context("totals are private to one member; name it with --member")?,
        };
        Ok(gateways.get_client(member)?.clone())
    }
}

pub async fn print_exposure(arguments: TotalsArguments, format: Format) -> anyhow::Result<()> {
    let date = arguments.date;
    let day = arguments.open_client()?.get_day_headroom(date).await?;
    let mut writer = RowWriter::open_stdout(format, &EXPOSURE_COLUMNS)?;
    for row in &day.counterparties {
        writer.write_row(&[
            row.counterparty.as_str().into(),
            row.currency.to_string().as_str().into(),
            Cell::Decimal(&row.sent),
            Cell::Decimal(&row.daily_limit),
            Cell::Decimal(&row.headroom),
            day.last_position.into(),
        ])?;
    }
    writer.finish()?;
    for currency in &day.written_off {
        print_notice!(
            "warning: a {currency} payment is written off, so the {currency} totals are unknown and not listed."
        );
    }
    Ok(())
}

pub async fn print_totals(arguments: TotalsArguments, format: Format) -> anyhow::Result<()> {
    let date = arguments.date;
    let day = arguments.open_client()?.get_day_totals(date).await?;
    let mut writer = RowWriter::open_stdout(format, &TOTALS_COLUMNS)?;
    for total in &day.totals {
        writer.write_row(&[
            total.counterparty.as_str().into(),
            total.currency.to_string().as_str().into(),
            Cell::Decimal(&total.sent),
            Cell::Decimal(&total.received),
        ])?;
    }
    writer.finish()?;
    for MarkedSender { member, currency } in &day.written_off {
        print_notice!(
            "warning: a {currency} payment of {member} is written off. All its {currency} payments count \
             as zero here, and daily_conservation is not evaluated in {currency}."
        );
    }
    for MarkedSender { member, currency } in &day.unauthenticated {
        print_notice!(
            "warning: the {currency} totals of {member} do not match their authenticator. They count as \
             listed, and are right unless 3 firms have lied."
        );
    }
    Ok(())
}
