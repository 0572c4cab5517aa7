//! `curlew gateway rotate-key` and `curlew firm rotate-operator-key`.

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use curlew_crypto::{Keystore, PublicKey};
use curlew_messages::roster::RosterChange;
use serde_json::json;

use super::arguments::OperatorArguments;
use super::node::NodeCommand;
use crate::membership::start_nodes;
use crate::operators::Operators;
use crate::output::{Format, print_object};

#[derive(Subcommand)]
pub enum GatewayCommand {
    #[command(flatten)]
    Node(NodeCommand),
    /// Replace the key with which a member's gateway signs and connects
    RotateKey(RotationArguments),
    /// Complete the log of accepted advices of a stopped gateway that has reported its loss
    RestoreAdvices(super::advice_restoration::RestoreArguments),
}

#[derive(Args)]
pub struct RotationArguments {
    /// The owner of the key
    name: String,
    /// The new key, as `curlew init key` printed it; a local cluster creates its own
    #[arg(
        long,
        value_name = "KEY",
        conflicts_with = "cluster",
        required_unless_present = "cluster"
    )]
    #[arg(value_parser = parse_public_key)]
    public_key: Option<PublicKey>,
    #[command(flatten)]
    operators: OperatorArguments,
}

pub fn parse_public_key(text: &str) -> anyhow::Result<PublicKey> {
    let key: PublicKey = serde_json::from_value(text.into())?;
    ensure!(key.is_valid() && !key.is_weak(), "it is no public key that `curlew init key` prints");
    Ok(key)
}

pub async fn run_gateway_rotation(
    arguments: RotationArguments,
    format: Format,
) -> anyhow::Result<()> {
    let RotationArguments { name, public_key, operators } = arguments;
    let mut operators = operators.connect_operators().await?;
    let member = operators.network().find_member(&name);
    let member = member.with_context(|| format!("the roster has no member {name:?}"))?;
    let public_key = match &operators.cluster {
        Some(cluster) => cluster.stage_node_key(cluster.get_node(&name)?)?.public_key(),
        None => public_key.context("no key was given")?,
    };
    operators.change_roster(vec![RosterChange::RotateGatewayKey { member, public_key }]).await?;
    if let Some(cluster) = &operators.cluster {
        let nodes = cluster.layout().list_gateways(&name);
        start_nodes(&operators, &Vec::from_iter(nodes.iter().map(|node| &node.name))).await?;
    }
    print_roster_version(&operators, format)
}

pub async fn run_operator_rotation(
    arguments: RotationArguments,
    format: Format,
) -> anyhow::Result<()> {
    let RotationArguments { name, public_key, operators } = arguments;
    let mut operators = operators.connect_for_rotation(&name, public_key).await?;
    let firm = operators.find_firm(&name)?;
    operators.avoid_key_of(firm).await?;
    let public_key = match &operators.cluster {
        Some(cluster) => cluster.stage_operator_key(&name)?.public_key(),
        None => public_key.context("no key was given")?,
    };
    operators.change_roster(vec![RosterChange::RotateOperatorKey { firm, public_key }]).await?;
    operators.cluster.iter().try_for_each(|cluster| cluster.install_operator_key(&name))?;
    print_roster_version(&operators, format)
}

pub fn print_roster_version(operators: &Operators, format: Format) -> anyhow::Result<()> {
    Ok(print_object(format, &json!({ "roster_version": operators.network().roster_id().version }))?)
}
