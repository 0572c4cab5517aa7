//! `curlew diagnose`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use clap::Args;
use curlew_ledger_client::LedgerSession;
use curlew_messages::diagnosis::Diagnosis;
use curlew_messages::{FirmId, Network, NodeId};
use curlew_operator::diagnosis::{Assessment, Finding, assess_network};

use super::arguments::OperatorArguments;
use crate::output::{Format, RowWriter};
use crate::progress;

/// The time for the connections to the slower ledger nodes.
const CONNECTION_DELAY: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct DiagnoseArguments {
    #[command(flatten)]
    operators: OperatorArguments,
    /// How long to observe the network
    #[arg(long, value_name = "SECONDS", default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..))]
    duration: u16,
}

async fn fetch_diagnoses(
    session: &mut LedgerSession,
    delay: Duration,
) -> BTreeMap<FirmId, Diagnosis> {
    session.follow_ledger(delay).await;
    session.run_query(|context| async move { context.client.fetch_diagnoses().await }).await
}

/// Returns the name of the firm or the member that runs `node`.
fn get_party_name(network: &Network, node: NodeId) -> String {
    let firm = match node {
        NodeId::Ledger(firm) => Some(firm),
        NodeId::Auditor(auditor) => network.get_firm(auditor),
        _ => None,
    };
    let record = firm.and_then(|firm| network.get_firm_record(firm));
    record.map_or_else(|| network.get_name(node), |record| record.name.clone())
}

pub async fn run_diagnose(arguments: DiagnoseArguments, format: Format) -> anyhow::Result<()> {
    let mut reader = arguments.operators.connect_reader().await?;
    let (session, spinner) =
        (reader.session_mut(), progress::create_spinner("observing the network"));
    let earlier = fetch_diagnoses(session, CONNECTION_DELAY).await;
    let mut suspended = session.header().suspended.clone();
    let later = fetch_diagnoses(session, Duration::from_secs(arguments.duration.into())).await;
    drop(spinner);
    suspended.extend(&session.header().suspended);
    ensure!(later.keys().any(|firm| earlier.contains_key(firm)), "no ledger node replies");
    let network = session.network();
    let firms = Vec::from_iter(network.firms());
    let Assessment { block_count, acknowledgement_ms, commit_ms, findings } =
        assess_network(&firms, network.max_faulty_firm_count(), &suspended, &earlier, &later);
    let columns = ["party", "node", "stage", "problem", "excluded", "detail"];
    let mut writer = RowWriter::open_stdout(format, &columns)?;
    for Finding { node, stage, problem, detail, is_excluded } in &findings {
        let is_suspended = matches!(node, Some(NodeId::Auditor(it)) if suspended.contains(it));
        writer.write_row(&[
            node.map(|node| get_party_name(network, node)).as_deref().into(),
            node.map(|node| network.get_name(node)).as_deref().into(),
            (*stage).into(),
            (*problem).into(),
            (*is_excluded || is_suspended).into(),
            detail.as_str().into(),
        ])?;
    }
    writer.finish()?;
    let acknowledgements = match acknowledgement_ms.zip(commit_ms) {
        Some((duration_ms, commit_ms)) => {
            format!(
                "most holders acknowledge {duration_ms} ms after a block, and a commit takes {commit_ms} ms"
            )
        }
        None => "too few payments to time the holders".into(),
    };
    print_notice!("{} findings; {block_count} blocks; {acknowledgements}.", findings.len());
    Ok(())
}
