//! `curlew holders`.

use std::collections::BTreeSet;

use anyhow::Context;
use clap::Args;
use curlew_client::api::{HolderCounts, TimeRange, TransactionHolders};
use curlew_ledger_client::wait_for_response;
use curlew_messages::{AuditorId, NodeId};
use curlew_operator::ledger_reader::LedgerReader;

use super::arguments::{Source, TargetArguments};
use crate::cluster::Role;
use crate::output::{Format, print_object};

#[derive(Args)]
pub struct HolderArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// An auditor to count as lost, besides the stopped ones; repeat it for several
    #[arg(long, value_name = "AUDITOR", value_delimiter = ',')]
    unavailable: Vec<String>,
    /// Show the holders of this transaction instead of the counts
    #[arg(long)]
    position: Option<u64>,
}

pub async fn run_holders(arguments: HolderArguments, format: Format) -> anyhow::Result<()> {
    let HolderArguments { target, mut unavailable, position } = arguments;
    let named_count = unavailable.len();
    let mut source = target.open_source().await?;
    unavailable.extend(list_stopped_auditors(&mut source).await?);
    if let Some(position) = position {
        let mut holders = fetch_holders(source, position, &unavailable[..named_count]).await?;
        holders.live_holders.retain(|name| !unavailable.contains(name));
        return Ok(print_object(format, &holders)?);
    }
    let counts = match source {
        Source::Gateways(gateways) => {
            gateways.wait_for_reader().await?.count_holders(&unavailable).await?
        }
        Source::Ledger(reader) => count_holders(*reader, &unavailable).await?,
    };
    Ok(print_object(format, &counts)?)
}

/// Returns the names of the auditors that do not run, as far as `source` can tell. One that is suspended
/// and runs still serves its shares.
async fn list_stopped_auditors(source: &mut Source) -> anyhow::Result<Vec<String>> {
    Ok(match source {
        Source::Gateways(gateways) if let Some(cluster) = gateways.cluster() => {
            cluster.list_stopped_nodes(Role::Auditor)?.into_iter().map(|node| node.name).collect()
        }
        Source::Gateways(gateways) => {
            let reader = gateways.wait_for_reader().await?;
            let firms = reader.get_overview(TimeRange::default()).await?.firms;
            let auditors = firms.into_iter().flat_map(|firm| firm.auditors);
            auditors.filter(|node| !node.is_connected).map(|node| node.name).collect()
        }
        Source::Ledger(reader) => {
            let query = reader
                .session_mut()
                .retry_query(|it| async move { it.client.fetch_silent_auditors().await });
            let silent = wait_for_response(query).await?.into_iter();
            silent.map(|auditor| reader.network().get_name(NodeId::Auditor(auditor))).collect()
        }
    })
}

/// Fails unless each of `names` is an auditor.
async fn fetch_holders(
    source: Source,
    position: u64,
    names: &[String],
) -> anyhow::Result<TransactionHolders> {
    match source {
        Source::Gateways(gateways) => {
            let reader = gateways.wait_for_reader().await?;
            let holders = reader.get_holders(position).await?;
            // Only the request for the counts has the gateway look names up in its roster.
            if names.iter().any(|name| !holders.live_holders.contains(name)) {
                reader.count_holders(names).await?;
            }
            Ok(holders)
        }
        Source::Ledger(reader) => {
            let validation = find_auditors(&reader, names);
            let holders = reader.get_holders(position).await?;
            validation?;
            holders.with_context(|| {
                format!("no retained transaction with final holders has position {position}")
            })
        }
    }
}

fn find_auditors(reader: &LedgerReader, names: &[String]) -> anyhow::Result<BTreeSet<AuditorId>> {
    let find_auditor = |name: &String| {
        reader.network().find_auditor(name).with_context(|| format!("no auditor is named {name}"))
    };
    names.iter().map(find_auditor).collect()
}

async fn count_holders(
    reader: LedgerReader,
    unavailable: &[String],
) -> anyhow::Result<HolderCounts> {
    let lost = find_auditors(&reader, unavailable)?;
    Ok(HolderCounts { transactions_by_live_holder_count: reader.count_holders(lost).await? })
}
