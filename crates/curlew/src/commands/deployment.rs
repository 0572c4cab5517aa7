//! `curlew init` and `curlew genesis`.

use std::io::Write;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand, value_parser};
use curlew_crypto::{Keystore, SoftwareKeystore};
use curlew_messages::genesis::{Genesis, Parameters};
use curlew_messages::roster::{MIN_DEPLOYMENT_FIRM_COUNT, RosterError, check_name};
use curlew_node::config::load_genesis;
use serde::Serialize;
use serde_json::json;

use super::read_document;
use super::schedule::ScheduleOptions;
use crate::cluster::Layout;
use crate::deployment::files::{create_key_file, write_file, write_json, write_secret_file};
use crate::deployment::{
    FirmPlan, Interfaces, MemberPlan, PublicAddress, PublicPart, assemble_genesis,
    ensure_disjoint_ports, provision_auditor, provision_firm, provision_member,
};
use crate::output::{Format, print_if_requested, print_object};

#[derive(Subcommand)]
pub enum InitCommand {
    /// Create the keys and configuration of an audit firm's ledger node, auditors and operator
    Firm {
        #[command(flatten)]
        party: PartyArguments,
        /// The ledger node's address; consensus and monitoring use the next two ports
        #[arg(long, value_name = "HOST:PORT")]
        ledger: PublicAddress,
        /// An auditor's address; monitoring uses the next port. Repeat it for each auditor
        #[arg(long = "auditor", value_name = "HOST:PORT", required = true)]
        auditors: Vec<PublicAddress>,
    },
    /// Create the keys and configuration of a member's gateway and client
    Member {
        #[command(flatten)]
        party: PartyArguments,
        /// The address of the gateway's API; monitoring uses the next port. Repeat it for up to 16
        /// processes, which reach each other on the port after that
        #[arg(long = "gateway", value_name = "HOST:PORT", required = true)]
        gateways: Vec<PublicAddress>,
        /// A further host name for the API's certificate, such as that of a load balancer
        #[arg(long = "tls-name", value_name = "HOST")]
        tls_names: Vec<String>,
    },
    /// Create the key and configuration of an auditor that joins a running network
    Auditor {
        #[command(flatten)]
        party: PartyArguments,
        /// The auditor's address; monitoring uses the next port
        #[arg(long, value_name = "HOST:PORT")]
        address: PublicAddress,
    },
    /// Create a self-signed certificate for a gateway's API, as tls.crt and tls.key
    Certificate {
        /// The directory for the two files
        #[arg(long, value_name = "DIRECTORY")]
        directory: PathBuf,
        /// A host name or IP address at which clients reach the gateway. Repeat it for each
        #[arg(long = "tls-name", value_name = "HOST", required = true)]
        tls_names: Vec<String>,
    },
    /// Create a key file for a rotation, and print its public key
    Key {
        /// The new file
        file: PathBuf,
        /// Also print the consensus key, which a ledger node derives from the file
        #[arg(long)]
        ledger: bool,
    },
}

#[derive(Args)]
pub struct PartyArguments {
    /// The name in the network
    #[arg(value_parser = parse_name)]
    name: String,
    /// The directory for the party's files
    #[arg(long, value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The parent of the nodes' data directories on their machines [default: data beside each configuration]
    #[arg(long, value_name = "DIRECTORY")]
    data_root: Option<PathBuf>,
    /// The local address that the nodes listen on [default: 0.0.0.0, or :: for a node with an IPv6 address]
    #[arg(long, value_name = "IP")]
    listen_ip: Option<IpAddr>,
    /// The local address of the monitoring ports, which have no authentication
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    monitoring_ip: IpAddr,
}

#[derive(Subcommand)]
pub enum GenesisCommand {
    /// Print the genesis of the firms and members whose public parts are given
    Assemble {
        /// The public.json of a firm or a member; the order does not matter
        #[arg(value_name = "FILE", required = true)]
        parts: Vec<PathBuf>,
        /// The time after ordering within which a transaction needs its acknowledgements
        #[arg(long, value_name = "MILLISECONDS", value_parser = value_parser!(u64).range(100..=60_000))]
        #[arg(default_value_t = Parameters::default().acceptance_timeout_ms)]
        acceptance_timeout_ms: u64,
        /// The time that an auditor may lag before it is left out of new committees
        #[arg(long, value_name = "MILLISECONDS", value_parser = value_parser!(u64).range(100..=60_000))]
        #[arg(default_value_t = Parameters::default().silence_timeout_ms)]
        silence_timeout_ms: u64,
        #[command(flatten)]
        schedule: ScheduleOptions,
    },
    /// Check that a genesis lists a party as it published itself, and copy it to its directory
    Install {
        /// The genesis
        file: PathBuf,
        /// The directory that `curlew init` created
        #[arg(long, value_name = "DIRECTORY")]
        directory: PathBuf,
        /// Skip the check, for a firm that joins a running network
        #[arg(long)]
        join: bool,
    },
}

pub fn run_init_command(command: InitCommand, output: Option<Format>) -> anyhow::Result<()> {
    match command {
        InitCommand::Firm { party, ledger, auditors } => {
            let (layout, interfaces, data_root) = party.resolve_paths()?;
            let auditors = auditors.iter().map(|address| interfaces.create_endpoints(address));
            let auditors = auditors.collect::<anyhow::Result<_>>()?;
            let ledger = interfaces.create_endpoints(&ledger)?;
            let plan = FirmPlan { name: party.name, ledger, auditors, data_root };
            ensure_disjoint_ports(plan.ledger.iter().chain(plan.auditors.iter().flatten()))?;
            ensure_absent(&[layout.public_part_file(), layout.genesis_file()])?;
            publish_part(&layout.public_part_file(), &provision_firm(&layout, &plan)?, output)
        }
        InitCommand::Member { party, gateways, tls_names } => {
            let (layout, interfaces, data_root) = party.resolve_paths()?;
            let gateways = gateways.iter().map(|it| interfaces.create_gateway_endpoints(it));
            let gateways = gateways.collect::<anyhow::Result<_>>()?;
            let plan = MemberPlan { name: party.name, gateways, tls_names, data_root };
            ensure_disjoint_ports(plan.gateways.iter().flatten())?;
            ensure_absent(&[layout.public_part_file(), layout.genesis_file()])?;
            publish_part(&layout.public_part_file(), &provision_member(&layout, &plan)?, output)
        }
        InitCommand::Auditor { party, address } => {
            let (layout, interfaces, data_root) = party.resolve_paths()?;
            let PublicPart::Firm { identity, auditors } =
                read_public_part(&layout.public_part_file())?
            else {
                bail!("{} is a member's directory, expected a firm's", layout.0.display());
            };
            let node = layout.describe_auditor(&party.name, &identity.name);
            let part_file = node.directory.join("public.json");
            // The public part is written last. The nodes of `init firm` share that of their firm.
            let is_initial = auditors.iter().any(|it| it.name == node.name)
                || layout.describe_ledger(&identity.name).name == node.name;
            ensure_absent(&[if is_initial { node.config_file() } else { part_file.clone() }])?;
            let endpoints = interfaces.create_endpoints(&address)?;
            let mut part = provision_auditor(node, &endpoints, &data_root)?;
            part.firm = Some(identity.name);
            publish_part(&part_file, &part, output)
        }
        InitCommand::Certificate { directory, tls_names } => {
            let files = ["tls.crt", "tls.key"].map(|name| directory.join(name));
            // The key comes last, so an interrupted run leaves only a certificate that nobody can use.
            ensure_absent(&files[1..])?;
            let (certificate, key) = curlew_http::generate_tls_identity(tls_names)?;
            write_file(&files[0], &certificate)?;
            write_secret_file(&files[1], &key)?;
            print_notice!("Add {} to each client's ca_certificate_file.", files[0].display());
            Ok(())
        }
        InitCommand::Key { file, ledger } => {
            // An interrupted run may not have printed the keys. A repetition fails, since the file can also hold a key in use.
            if let Ok(existing) = SoftwareKeystore::open(&file) {
                let consensus_key = curlew_node::derive_consensus_key(&existing);
                let suffix = if ledger {
                    format!(" and the consensus key {consensus_key}")
                } else {
                    String::new()
                };
                bail!(
                    "{} exists, with the public key {}{suffix}",
                    file.display(),
                    existing.public_key()
                );
            }
            let keystore = create_key_file(&file)?;
            let consensus_key = ledger.then(|| curlew_node::derive_consensus_key(&keystore));
            if let Some(format) = output {
                let keys =
                    json!({ "public_key": keystore.public_key(), "consensus_key": consensus_key });
                return Ok(print_object(format, &keys)?);
            }
            let mut keys = [keystore.public_key()].into_iter().chain(consensus_key);
            Ok(keys.try_for_each(|key| writeln!(std::io::stdout(), "{key}"))?)
        }
    }
}

impl PartyArguments {
    /// Returns the party's files, the local addresses and the absolute `data_root`.
    fn resolve_paths(&self) -> std::io::Result<(Layout, Interfaces, Option<PathBuf>)> {
        Ok((
            Layout(std::path::absolute(&self.directory)?),
            Interfaces { listen_ip: self.listen_ip, monitoring_ip: self.monitoring_ip },
            self.data_root.as_ref().map(std::path::absolute).transpose()?,
        ))
    }
}

fn ensure_absent(files: &[PathBuf]) -> anyhow::Result<()> {
    for file in files {
        ensure!(!file.exists(), "{} exists, so the directory is in use", file.display());
    }
    Ok(())
}

fn publish_part(
    part_file: &Path,
    part: &impl Serialize,
    output: Option<Format>,
) -> anyhow::Result<()> {
    write_json(part_file, part)?;
    print_notice!("Publish {}. Keep the other files private.", part_file.display());
    Ok(print_if_requested(output, &json!({ "public_part_file": part_file.to_string_lossy() }))?)
}

pub fn run_genesis_command(command: GenesisCommand, output: Option<Format>) -> anyhow::Result<()> {
    match command {
        GenesisCommand::Assemble { parts, acceptance_timeout_ms, silence_timeout_ms, schedule } => {
            let parts = parts.iter().map(|file| read_public_part(file));
            let mut parts = parts.collect::<anyhow::Result<Vec<_>>>()?;
            // Every party gets the same genesis from the same parts.
            parts.sort_by(|left, right| left.get_name().cmp(right.get_name()));
            let timeouts =
                Parameters { acceptance_timeout_ms, silence_timeout_ms, ..Parameters::default() };
            let parameters = schedule.override_parameters(timeouts)?;
            let firm_count =
                parts.iter().filter(|it| matches!(it, PublicPart::Firm { .. })).count();
            ensure!(
                firm_count >= MIN_DEPLOYMENT_FIRM_COUNT,
                "the parts have {firm_count} firms, expected at least {MIN_DEPLOYMENT_FIRM_COUNT}, since with \
                 fewer any 3 of them can forge blocks and certificates; for a smaller trial, use `curlew \
                 cluster up --firms`"
            );
            Ok(print_object(output.unwrap_or(Format::Json), &assemble_genesis(parts, parameters)?)?)
        }
        GenesisCommand::Install { file, directory, join } => {
            let genesis = load_genesis(&file)?;
            install_genesis(&Layout(std::path::absolute(directory)?), &genesis, join)
                .with_context(|| format!("cannot install {}", file.display()))?;
            let summary = json!({
                "network_id": genesis.compute_network_id(),
                "firm_count": genesis.firms.len(),
                "auditor_count": genesis.auditors.len(),
                "member_count": genesis.members.len(),
            });
            Ok(print_object(output.unwrap_or(Format::Table), &summary)?)
        }
    }
}

/// A genesis may replace one with other addresses, but not one of another network.
fn install_genesis(layout: &Layout, genesis: &Genesis, is_joining: bool) -> anyhow::Result<()> {
    let part = read_public_part(&layout.public_part_file())?;
    let path = layout.genesis_file();
    if path.exists() {
        let [actual, expected] = [genesis, &load_genesis(&path)?].map(Genesis::compute_network_id);
        ensure!(
            actual == expected,
            "its network id is {actual}, but {} has {expected}",
            path.display()
        );
    } else if !is_joining {
        part.ensure_listed(genesis)?;
    }
    write_json(&path, genesis)
}

fn read_public_part(path: &Path) -> anyhow::Result<PublicPart> {
    read_document(path, "public part")
}

fn parse_name(text: &str) -> Result<String, RosterError> {
    check_name(text).map(|()| text.into())
}
