//! `curlew web`.

use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use curlew_client::api::MAX_VIEWER_TOKEN_SECONDS;
use curlew_operator::firm_page::FirmPage;
use curlew_operator::ledger_reader::LedgerReader;

use super::arguments::{TargetArguments, parse_count};
use crate::output::{Format, print_object};

const HOUR_SECONDS: u64 = 3600;
const MAX_VALID_HOURS: usize = (MAX_VIEWER_TOKEN_SECONDS / HOUR_SECONDS) as usize;

#[derive(Args)]
pub struct WebArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// The member whose gateway serves the page [default: any whose gateway responds]
    #[arg(long, value_name = "NAME")]
    member: Option<String>,
    /// The time after which the link expires
    #[arg(long, value_name = "HOURS", default_value_t = 12)]
    #[arg(value_parser = parse_count(1, MAX_VALID_HOURS))]
    valid_hours: usize,
    /// With an operator's configuration, the port on 127.0.0.1 that serves the page [default: a free one]
    #[arg(long, value_name = "PORT", conflicts_with_all = ["cluster", "member"])]
    port: Option<u16>,
}

pub async fn run_web(arguments: WebArguments, output: Option<Format>) -> anyhow::Result<()> {
    let WebArguments { target, member, valid_hours, port } = arguments;
    let validity = Duration::from_secs(valid_hours as u64 * HOUR_SECONDS);
    let print_link = |url: &str, role: &str, name: &str| match output {
        Some(format) => print_object(
            format,
            &serde_json::json!({ "url": url, role: name, "valid_hours": valid_hours }),
        ),
        None => writeln!(io::stdout(), "{url}"),
    };
    if let Some(operator) = target.connect_operator().await? {
        ensure!(member.is_none(), "--member selects a gateway, and an operator's page uses none");
        let own = operator.network().firm_records().find(|it| it.0 == operator.session.firm());
        let name = own.context("the operator's firm is not in the roster")?.1.name.clone();
        let (reader, address) =
            (LedgerReader::new(operator.session.ledger), (Ipv4Addr::LOCALHOST, port.unwrap_or(0)));
        let page = FirmPage::start(reader, name.clone(), address.into(), validity)?;
        print_notice!(
            "This link to the page of {name} is valid for {valid_hours} h, or until Ctrl-C:"
        );
        print_link(&page.url, "firm", &name)?;
        return tokio::select! {
            result = curlew_operator::process::wait_for_interruption() => Ok(result?),
            never = page.follow_ledger() => match never {},
        };
    }
    ensure!(
        port.is_none(),
        "--port needs an operator's configuration; a gateway serves its own page"
    );
    let gateways = target.open_gateways().await?;
    let client = match member {
        Some(name) => gateways.get_client(gateways.find_member(&name)?)?.clone(),
        None => gateways.select_reader().await?,
    };
    let member = client.get_member();
    let viewer = (client.create_viewer_token(validity).await)
        .with_context(|| format!("cannot get a viewer token from the gateway of {member}"))?;
    // Only a local cluster is known to run on the machine of the browser.
    let origin = match viewer.loopback_address.filter(|_| gateways.cluster().is_some()) {
        Some(address) => format!("http://{address}"),
        None => client.get_url().to_owned(),
    };
    print_notice!(
        "This link to the gateway of {member} is read-only and valid for {valid_hours} h:"
    );
    Ok(print_link(&format!("{origin}/#token={}", viewer.token), "member", member)?)
}
