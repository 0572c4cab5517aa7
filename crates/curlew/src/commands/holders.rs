//! `curlew holders`.

use anyhow::Context;
use clap::Args;
use curlew_client::api::{HolderCounts, TransactionHolders};
use curlew_operator::ledger_reader::LedgerReader;

use super::arguments::{Source, TargetArguments};
use crate::cluster::Role;
use crate::output::{Format, print_object};

#[derive(Args)]
pub struct HolderArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// An auditor to count as lost, besides a local cluster's stopped ones; repeat it for several
    #[arg(long, value_name = "AUDITOR")]
    unavailable: Vec<String>,
    /// Show the holders of this transaction instead of the counts
    #[arg(long)]
    position: Option<u64>,
}

pub async fn run_holders(arguments: HolderArguments, format: Format) -> anyhow::Result<()> {
    let HolderArguments { target, mut unavailable, position } = arguments;
    let source = target.open_source().await?;
    if let Source::Gateways(gateways) = &source
        && let Some(cluster) = gateways.cluster()
    {
        let stopped_auditors = cluster.list_stopped_nodes(Role::Auditor)?;
        unavailable.extend(stopped_auditors.into_iter().map(|node| node.name));
    }
    if let Some(position) = position {
        let mut holders = fetch_holders(source, position).await?;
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

async fn fetch_holders(source: Source, position: u64) -> anyhow::Result<TransactionHolders> {
    match source {
        Source::Gateways(gateways) => {
            Ok(gateways.wait_for_reader().await?.get_holders(position).await?)
        }
        Source::Ledger(reader) => reader.get_holders(position).await?.with_context(|| {
            format!("no retained transaction with final holders has position {position}")
        }),
    }
}

async fn count_holders(
    reader: LedgerReader,
    unavailable: &[String],
) -> anyhow::Result<HolderCounts> {
    let find_auditor = |name: &String| {
        reader.network().find_auditor(name).with_context(|| format!("no auditor is named {name}"))
    };
    let lost = unavailable.iter().map(find_auditor).collect::<anyhow::Result<_>>()?;
    Ok(HolderCounts { transactions_by_live_holder_count: reader.count_holders(lost).await? })
}
