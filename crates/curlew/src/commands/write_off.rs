//! `curlew write-off`.

use std::collections::BTreeSet;

use anyhow::{anyhow, ensure};
use clap::Args;
use curlew_messages::maintenance::{
    Blockage, LostTransaction, MAX_WRITE_OFF_COUNT, Motion, Status,
};
use curlew_messages::{Network, NodeId};
use curlew_operator::ledger_reader::LedgerReader;
use curlew_rules::TransactionKind;
use serde_json::{Value, json};

use super::arguments::OperatorArguments;
use crate::output::{Format, RowWriter};

const COLUMNS: [&str; 5] = ["position", "member", "kind", "currency", "settlement_date"];

#[derive(Args)]
pub struct WriteOffArguments {
    /// The lost positions that `curlew status` lists, where 0 stands for the totals. Every firm names the same ones
    #[arg(value_name = "POSITION", required = true)]
    positions: Vec<u64>,
    #[command(flatten)]
    operators: OperatorArguments,
}

pub async fn run_write_off(arguments: WriteOffArguments, format: Format) -> anyhow::Result<()> {
    let mut positions = BTreeSet::from_iter(arguments.positions);
    let count = positions.len();
    ensure!(
        count <= MAX_WRITE_OFF_COUNT,
        "position count is {count}, expected at most {MAX_WRITE_OFF_COUNT}"
    );
    let mut operators = arguments.operators.connect_operators().await?;
    let Status { blockage: Blockage { mut lost, .. }, checkpoints, stranded_positions, .. } =
        operators.get_status().await?;
    lost.extend(stranded_positions);
    let create_error = |position: u64| {
        anyhow!(
            "position {position} is not lost, or is already written off; `curlew status` lists the \
             lost positions"
        )
    };
    let has_totals = positions.remove(&Blockage::TOTALS_POSITION);
    let mut validation =
        positions.difference(&lost).next().map_or(Ok(()), |&it| Err(create_error(it)));
    let (mut reader, mut transactions) = (LedgerReader::new(operators.session.ledger), Vec::new());
    for position in positions {
        transactions.push(match reader.describe_lost_transaction(position).await {
            Err(error) if !lost.contains(&position) => {
                return Err(error.context(create_error(position)));
            }
            transaction => transaction?,
        });
    }
    operators.session.ledger = reader.into_session();
    let motion = if has_totals {
        let is_lost = lost.contains(&Blockage::TOTALS_POSITION);
        validation = validation
            .and(is_lost.then_some(()).ok_or_else(|| create_error(Blockage::TOTALS_POSITION)));
        Motion::WriteOffTotals(
            checkpoints.totals_write_off_count + u64::from(is_lost),
            transactions.clone(),
        )
    } else {
        Motion::WriteOff(transactions.clone())
    };
    operators.approve_validated_motion(motion, validation).await?;
    let mut rows = RowWriter::open_stdout(format, &COLUMNS)?;
    if has_totals {
        rows.write_row(&[
            Blockage::TOTALS_POSITION.into(),
            "".into(),
            "totals".into(),
            "".into(),
            "".into(),
        ])?;
    }
    for LostTransaction { position, member, terms } in transactions {
        rows.write_row(&[
            position.into(),
            operators.network().get_name(NodeId::Gateway(member)).as_str().into(),
            if terms.kind == TransactionKind::Payment { "payment" } else { "statement" }.into(),
            terms.currency.to_string().as_str().into(),
            terms.settlement_date.to_string().as_str().into(),
        ])?;
    }
    Ok(rows.finish()?)
}

/// Returns the positions that hold back checkpoints and the operators' next step, if there are any.
pub fn describe_blockage(network: &Network, blockage: &Blockage) -> Option<Value> {
    let Blockage { lost, waiting, claimants, absent, .. } = blockage;
    let get_name = |&auditor| network.get_name(NodeId::Auditor(auditor));
    let absent = Vec::from_iter(absent.iter().map(get_name));
    let first_position = lost.first().or(waiting.first())?;
    let remedy = if !lost.is_empty() {
        format!("curlew write-off {}", Vec::from_iter(lost.iter().map(u64::to_string)).join(" "))
    } else if let Some(name) = absent.first() {
        format!(
            "start {name}, or if its disk is gone, run `curlew auditor replace {name} --lost`; if it \
             runs and stays absent, check its links, then replace it without --lost"
        )
    } else if claimants.is_empty() {
        "wait for the holders' votes, and check the links between them".into()
    } else {
        format!(
            "only {} claim position {first_position}; keep their disks, and if no repair follows, add a \
             firm with an auditor, or replace a suspect without --lost",
            Vec::from_iter(claimants.iter().map(get_name)).join(", ")
        )
    };
    Some(json!({
        "lost_positions": lost,
        "waiting_positions": waiting,
        "absent_auditors": absent,
        "remedy": remedy,
    }))
}

#[cfg(test)]
mod tests {
    use curlew_messages::AuditorId;

    use super::*;

    /// Returns the remedy for a waiting row with `claimant_count` claimants.
    fn get_remedy(claimant_count: u16, absent: &[AuditorId]) -> String {
        let genesis = serde_json::from_str(include_str!("../../../../fixtures/0.1.0/genesis.json"));
        let network = Network::new(genesis.unwrap()).unwrap();
        let claimants = (0..claimant_count).map(AuditorId).collect();
        let absent = absent.iter().copied().collect();
        let blockage = Blockage { waiting: [1].into(), claimants, absent, ..Blockage::default() };
        describe_blockage(&network, &blockage).unwrap()["remedy"].to_string()
    }

    #[test]
    fn remedy_for_an_absent_holder_covers_one_that_runs() {
        let remedy = get_remedy(4, &[AuditorId(4)]);
        assert!(remedy.contains("replace it without --lost"), "{remedy}");
    }

    #[test]
    fn remedy_for_a_row_with_five_claimants_declares_no_loss() {
        let remedy = get_remedy(5, &[]);
        assert!(!remedy.replace("without --lost", "").contains("lost"), "{remedy}");
    }
}
