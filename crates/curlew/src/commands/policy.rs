//! `curlew policy`.

use anyhow::Context;
use clap::{ArgGroup, Args, Subcommand};
use curlew_client::api::{PolicySummary, PolicyVersion};
use curlew_indexer::policy_versions::list_policy_versions;

use super::arguments::{OperatorArguments, PolicyArguments, Source, TargetArguments};
use crate::output::{Format, RowWriter, print_object};
use crate::policy::{PolicyPlan, change_policy, write_limit_rows};

#[derive(Subcommand)]
pub enum PolicyCommand {
    /// Propose a policy version and wait until it is in force; an omitted part stays as it is
    Set(SetArguments),
    /// Show the policy in force, or the history of its versions
    Show(ShowArguments),
}

#[derive(Args)]
#[command(group(
    ArgGroup::new("parts").required(true).multiple(true).args(["limits", "sanctions", "exempt", "minimum_size_class"])
))]
pub struct SetArguments {
    #[command(flatten)]
    policy: PolicyArguments,
    #[command(flatten)]
    operators: OperatorArguments,
    /// Print the differences from the policy in force, and propose nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Args)]
pub struct ShowArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// Print the limits instead of the summary
    #[arg(long)]
    limits: bool,
    /// Print every version with its time and its approvers instead
    #[arg(long, conflicts_with = "limits")]
    versions: bool,
}

pub async fn run_policy_command(command: PolicyCommand, format: Format) -> anyhow::Result<()> {
    match command {
        PolicyCommand::Set(SetArguments { policy, operators, dry_run: true }) => {
            let (members, lists) = (operators.load_members().await?, policy.read_lists()?);
            let update = policy.create_update(&members, &lists)?;
            let plan =
                PolicyPlan::prepare_update(&mut operators.connect_operators().await?, &update)
                    .await?;
            print_object(format, &plan.create_preview(&members, &lists))?;
            if let Some(refusal) = plan.refusal {
                print_notice!("warning: {refusal}");
            }
            print_notice!("Dry run: nothing was proposed.");
            Ok(())
        }
        PolicyCommand::Set(SetArguments { policy, operators, dry_run: false }) => {
            let update = policy.read_update(&operators.load_members().await?)?;
            let change = change_policy(&mut operators.connect_operators().await?, &update).await?;
            Ok(print_object(format, &change)?)
        }
        PolicyCommand::Show(ShowArguments { target, versions: true, .. }) => {
            print_versions(&target, format).await
        }
        PolicyCommand::Show(arguments) => run_show(arguments, format).await,
    }
}

async fn run_show(
    ShowArguments { target, limits, .. }: ShowArguments,
    format: Format,
) -> anyhow::Result<()> {
    let (version, policy, members) = match target.connect_operator().await? {
        Some(operators) => {
            let loaded =
                operators.session.ledger.policy().context(curlew_client::api::NO_POLICY_REASON)?;
            let members = (**operators.network().member_directory()).clone();
            (loaded.id.version, loaded.compiled.policy().clone(), members)
        }
        None => {
            let gateways = target.open_gateways().await?;
            let client = gateways.wait_for_reader().await?;
            if !limits {
                return Ok(print_object(format, &client.get_policy_summary().await?)?);
            }
            let (version, policy) = client.get_policy().await?;
            (version, policy.into(), gateways.members().clone())
        }
    };
    match limits {
        true => Ok(write_limit_rows(std::io::stdout(), format, policy.limit_rows(), &members)?),
        false => Ok(print_object(format, &PolicySummary::new(version, &policy))?),
    }
}

async fn print_versions(target: &TargetArguments, format: Format) -> anyhow::Result<()> {
    let versions = match target.open_source().await? {
        Source::Gateways(gateways) => {
            gateways.wait_for_reader().await?.list_policy_versions().await?
        }
        Source::Ledger(mut reader) => reader.read_index(list_policy_versions).await?,
    };
    let mut rows = RowWriter::open_stdout(format, &["version", "time", "approvers", "digest"])?;
    for PolicyVersion { version, digest, time, approvers } in versions {
        let (time, approvers) = (time.map(|it| it.to_string()), approvers.map(|it| it.join(" ")));
        rows.write_row(&[
            version.into(),
            time.as_deref().into(),
            approvers.as_deref().into(),
            digest.as_str().into(),
        ])?;
    }
    Ok(rows.finish()?)
}
