//! `curlew web`.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use curlew_client::api::MAX_VIEWER_TOKEN_SECONDS;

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
}

pub async fn run_web(arguments: WebArguments, output: Option<Format>) -> anyhow::Result<()> {
    let WebArguments { target, member, valid_hours } = arguments;
    let gateways = target.open_gateways().await?;
    let client = match member {
        Some(name) => gateways.get_client(gateways.find_member(&name)?)?.clone(),
        None => gateways.select_reader().await?,
    };
    let member = client.get_member();
    let validity = Duration::from_secs(valid_hours as u64 * HOUR_SECONDS);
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
    let url = format!("{origin}/#token={}", viewer.token);
    let Some(format) = output else { return Ok(writeln!(io::stdout(), "{url}")?) };
    let link = serde_json::json!({ "url": url, "member": member, "valid_hours": valid_hours });
    Ok(print_object(format, &link)?)
}
