//! `curlew demo`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use curlew_client::api::Wait;
use curlew_formats::{read_limits, read_sanctions};
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

use super::arguments::TopologyArguments;
use super::certificate::fetch_certificate;
use super::payments::submit_and_print;
use super::{day, statement};
use crate::cluster::{LocalCluster, NodeGuard, Topology};
use crate::day_report::write_report;
use crate::gateways::Gateways;
use crate::operators::Operators;
use crate::output::Format;
use crate::payment_file::PaymentFile;
use crate::policy::PolicyUpdate;
use crate::submit::SubmitOptions;

const PAYMENTS: &[u8] = include_bytes!("../../../../examples/payments.csv");
const BALANCES: &[u8] = include_bytes!("../../../../examples/balances.csv");
const LIMITS: &[u8] = include_bytes!("../../../../examples/limits.csv");
const SANCTIONS: &[u8] = include_bytes!("../../../../examples/sanctions.txt");

/// The smallest network, with the members that the samples name.
const SMALL_TOPOLOGY: Topology =
    Topology { firm_count: 7, auditors_per_firm: 1, member_count: 3, gateways_per_member: 1 };

const FULL_TOPOLOGY_CORE_COUNT: usize = 8;
const FULL_TOPOLOGY_MEMORY_BYTES: u64 = 6 << 30;

const VERDICT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Args)]
pub struct DemoArguments {
    #[command(flatten)]
    topology: TopologyArguments,
}

pub async fn run_demo(arguments: DemoArguments, format: Format) -> anyhow::Result<()> {
    let topology = arguments.topology.override_topology(select_topology());
    let member_count = SMALL_TOPOLOGY.member_count;
    ensure!(topology.member_count >= member_count, "the samples need {member_count} members");
    let directory = tempfile::Builder::new().prefix("curlew-demo-").tempdir()?;
    print_notice!("Starting {topology}, each node in its own process.");
    let cluster = LocalCluster::open_or_create(directory.path(), topology).await?;
    // Declared after `directory`, so that the nodes stop before their files are deleted.
    let _nodes = NodeGuard(cluster.nodes().to_vec());
    cluster.start_all_nodes(read_sample_policy(&cluster)?).await?;

    print_notice!(
        "Submitting sample payments. Each is split among 7 auditors, who see no amount or party."
    );
    let genesis = cluster.genesis().clone();
    let gateways = Arc::new(Gateways::from_cluster(cluster)?);
    let file = PaymentFile::from_bytes("payments.csv", PAYMENTS);
    let options = SubmitOptions {
        wait: Wait::Verdict,
        rate: None,
        timeout: VERDICT_TIMEOUT,
        allow_larger_size_class: false,
    };
    let last_position = submit_and_print(gateways.clone(), &file, options, format).await?;

    let position = last_position.context("the network refused every payment")?;
    let certificate = fetch_certificate(&gateways, position).await?;
    let claims = certificate.verify(&genesis).context("the certificate is invalid")?;
    print_notice!(
        "Verified the certificate of position {position} offline, with only the genesis."
    );
    print_notice!("  committee: {}", claims.committee.join(" "));
    print_notice!("  signed by: {}", claims.signers.join(" "));
    audit_day(&gateways, LocalCluster::open(directory.path())?, format).await?;
    print_notice!("Stopping the cluster.");
    Ok(())
}

/// Submits the sample balances, closes their day and prints its verdicts.
async fn audit_day(
    gateways: &Gateways,
    cluster: LocalCluster,
    format: Format,
) -> anyhow::Result<()> {
    print_notice!(
        "Submitting balance statements and closing the day. No auditor sees a balance or a total."
    );
    let file = PaymentFile::from_bytes("balances.csv", BALANCES);
    let content = statement::read_file(&file, None, None)?;
    let results = statement::submit_file(gateways, &file, content, VERDICT_TIMEOUT).await?;
    let date = results[0].1.settlement_date;
    Operators::from_cluster(cluster, VERDICT_TIMEOUT).await?.close_day(date).await?;
    let mut report = day::fetch_report(gateways, date, None).await?;
    let sample_members = &gateways.members().names()[..SMALL_TOPOLOGY.member_count];
    report.verdicts.retain(|verdicts| sample_members.contains(&verdicts.member));
    // CSV and JSON on stdout stay one table.
    match format {
        Format::Table => write_report(io::stdout(), format, &report)?,
        Format::Csv | Format::Json => drop(write_report(io::stderr(), Format::Table, &report)),
    }
    print_notice!(
        "m02's EUR statement is one cent off, m03 has no KWD statement, and m03 exceeded a USD limit."
    );
    Ok(())
}

fn select_topology() -> Topology {
    let memory = MemoryRefreshKind::nothing().with_ram();
    let system = System::new_with_specifics(RefreshKind::nothing().with_memory(memory));
    let memory_limit = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let is_large = core_count >= FULL_TOPOLOGY_CORE_COUNT
        && system.available_memory().min(memory_limit) >= FULL_TOPOLOGY_MEMORY_BYTES;
    if is_large { Topology::default() } else { SMALL_TOPOLOGY }
}

fn read_sample_policy(cluster: &LocalCluster) -> anyhow::Result<PolicyUpdate> {
    let write_sample = |name, content| {
        let path = cluster.layout().0.join(name);
        std::fs::write(&path, content).map(|()| path)
    };
    Ok(PolicyUpdate {
        limit_rows: Some(read_limits(write_sample("limits.csv", LIMITS)?, cluster.members())?),
        sanctions_keys: Some(
            read_sanctions(write_sample("sanctions.txt", SANCTIONS)?)?.iter_listed_keys().collect(),
        ),
        ..PolicyUpdate::default()
    })
}
