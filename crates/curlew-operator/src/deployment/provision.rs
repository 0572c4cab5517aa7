//! Creates the keys, credentials and configuration files of one firm or one member. Keys of an
//! interrupted attempt are reused.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use curlew_client::ClientConfig;
use curlew_crypto::{Keystore, SoftwareKeystore};
use curlew_messages::genesis::{Firm, Member};
use curlew_messages::shards::{MAX_REPLICA_COUNT, ReplicaId};
use curlew_node::config::{
    AuditorConfig, FIRST_START_CONTENT, FIRST_START_FILE_NAME, GatewayConfig, LedgerConfig,
    NodeConfig, OperatorConfig, ReplicaAddresses, get_default_block_interval_growth_ms,
    get_default_block_interval_ms, get_default_thread_count,
};
use curlew_rules::SizeClass;

use super::files::{copy_file, create_key_file, write_file, write_secret_file, write_toml};
use super::public_part::PublicAuditor;
use super::{Endpoint, Layout, Node, PublicPart};

const KEY_FILE_NAME: &str = "node.key";

/// The nodes of an audit firm.
#[derive(Debug)]
pub struct FirmPlan {
    /// The firm's name, which starts the name of each node.
    pub name: String,
    /// The ledger node's service, consensus and monitoring endpoints.
    pub ledger: [Endpoint; 3],
    /// Each auditor's service and monitoring endpoints.
    pub auditors: Vec<[Endpoint; 2]>,
    /// The parent of each node's data directory, which is otherwise beside its configuration.
    pub data_root: Option<PathBuf>,
}

/// The gateway processes of a member.
#[derive(Debug)]
pub struct MemberPlan {
    /// The member's name.
    pub name: String,
    /// Each process's API, monitoring and replica endpoints. A sole process does not use the last.
    pub gateways: Vec<[Endpoint; 3]>,
    /// Further host names for the API's certificate, such as that of a load balancer.
    pub tls_names: Vec<String>,
    /// The parent of each node's data directory, which is otherwise beside its configuration.
    pub data_root: Option<PathBuf>,
}

/// Writes the files of a firm's ledger node, auditors and operator.
pub fn provision_firm(layout: &Layout, plan: &FirmPlan) -> anyhow::Result<PublicPart> {
    let FirmPlan { name, ledger: [service, consensus, monitoring], auditors, data_root } = plan;
    let node = layout.describe_ledger(name);
    let ledger_config = LedgerConfig {
        node: create_node_config(&node, monitoring, data_root),
        listen_address: service.listen_address,
        consensus_listen_address: consensus.listen_address,
        block_interval_ms: get_default_block_interval_ms(),
        block_interval_growth_ms: get_default_block_interval_growth_ms(),
    };
    write_toml(&node.config_file(), &ledger_config)?;
    let ledger_keystore = open_node_keystore(&node)?;

    let operator_file = layout.operator_config_file(name);
    let key_file = PathBuf::from(format!("{name}.key"));
    let operator_config = OperatorConfig { genesis_file: "../genesis.json".into(), key_file };
    write_toml(&operator_file, &operator_config)?;
    let operator_keystore = open_keystore(&operator_file.with_file_name(operator_config.key_file))?;

    let identity = Firm {
        name: name.clone(),
        operator_key: operator_keystore.public_key(),
        ledger_key: ledger_keystore.public_key(),
        consensus_key: curlew_node::derive_consensus_key(&ledger_keystore),
        ledger_address: service.public_address.to_string(),
        consensus_address: consensus.public_address.to_string(),
    };
    let auditors = auditors.iter().zip(1..).map(|(endpoints, number)| {
        let node = layout.describe_auditor(&format!("{name}-a{number}"), name);
        provision_auditor(node, endpoints, data_root)
    });
    Ok(PublicPart::Firm { identity, auditors: auditors.collect::<anyhow::Result<_>>()? })
}

/// Writes the files of one auditor.
pub fn provision_auditor(
    node: Node,
    [service, monitoring]: &[Endpoint; 2],
    data_root: &Option<PathBuf>,
) -> anyhow::Result<PublicAuditor> {
    let listen_address = service.listen_address;
    let config =
        AuditorConfig { node: create_node_config(&node, monitoring, data_root), listen_address };
    write_toml(&node.config_file(), &config)?;
    Ok(PublicAuditor {
        public_key: open_node_keystore(&node)?.public_key(),
        name: node.name,
        address: service.public_address.to_string(),
        firm: None,
    })
}

/// Writes the files of a member's gateway processes and of its client. Each process gets a copy of the
/// same keys, so that its directory is complete.
pub fn provision_member(layout: &Layout, plan: &MemberPlan) -> anyhow::Result<PublicPart> {
    let MemberPlan { name, gateways, tls_names, data_root } = plan;
    ensure!(
        (1..=MAX_REPLICA_COUNT).contains(&gateways.len()),
        "{name} has {} gateways, expected 1 to {MAX_REPLICA_COUNT}",
        gateways.len()
    );
    let host_names = (gateways.iter().map(|[api, ..]| api.public_address.get_host_name()))
        .chain(tls_names.iter().map(String::as_str))
        .chain(["localhost"]);
    let (certificate, tls_key) =
        curlew_http::generate_tls_identity(BTreeSet::from_iter(host_names))?;
    let token = curlew_http::generate_token();
    let first_key_file = layout.describe_gateway(name).directory.join(KEY_FILE_NAME);
    for (index, [api, monitoring, link]) in (0..).zip(gateways) {
        let node = layout.describe_gateway(&ReplicaId(index).format_name(name));
        let gateway_config = GatewayConfig {
            node: create_node_config(&node, monitoring, data_root),
            api_listen_address: api.listen_address,
            tls_certificate_file: "tls.crt".into(),
            tls_key_file: "tls.key".into(),
            token_digests: vec![curlew_http::hash_token(&token)],
            web_listen_address: None,
            tag_key_file: None,
            former_key_files: Vec::new(),
            lost_keys: Vec::new(),
            // With a `data_root`, the directory of the configuration may be read-only.
            advice_mirror_directory: data_root.is_none().then(|| "advice-mirror".into()),
            thread_count: get_default_thread_count(),
            size_class: SizeClass::DEFAULT,
            uplink_megabits_per_second: None,
            import: Default::default(),
            void_if_failed: false,
            voidable: false,
            member_codes_file: None,
            replicas: (gateways.len() > 1).then(|| ReplicaAddresses {
                index,
                listen_address: link.listen_address,
                addresses: gateways.iter().map(|[.., it]| it.public_address.to_string()).collect(),
            }),
        };
        write_toml(&node.config_file(), &gateway_config)?;
        write_file(&node.directory.join(gateway_config.tls_certificate_file), &certificate)?;
        write_secret_file(&node.directory.join(gateway_config.tls_key_file), &tls_key)?;
        allow_first_start(&node)?;
        match index {
            0 => drop(open_keystore(&first_key_file)?),
            _ => copy_file(&first_key_file, &node.directory.join(KEY_FILE_NAME))?,
        }
    }

    let client_file = layout.client_config_file(name);
    let format_url = |[api, ..]: &[Endpoint; 3]| format!("https://{}", api.public_address);
    let client_config = ClientConfig {
        url: format_url(&gateways[0]),
        replica_urls: gateways[1..].iter().map(format_url).collect(),
        ca_certificate_file: format!("{name}.crt").into(),
        token_file: format!("{name}.token").into(),
        member: name.clone(),
    };
    write_toml(&client_file, &client_config)?;
    write_file(&client_file.with_file_name(client_config.ca_certificate_file), &certificate)?;
    write_secret_file(
        &client_file.with_file_name(client_config.token_file),
        &format!("{token}\n"),
    )?;
    let public_key = open_keystore(&first_key_file)?.public_key();
    Ok(PublicPart::Member(Member { name: name.clone(), public_key }))
}

/// Paths within the directory are relative, so that it can be moved.
fn create_node_config(
    node: &Node,
    monitoring: &Endpoint,
    data_root: &Option<PathBuf>,
) -> NodeConfig {
    let data_directory = data_root.as_ref().map(|root| root.join(&node.name));
    NodeConfig {
        genesis_file: "../../genesis.json".into(),
        key_file: KEY_FILE_NAME.into(),
        data_directory: data_directory.unwrap_or(Node::DATA_DIRECTORY_NAME.into()),
        monitoring_address: monitoring.listen_address,
    }
}

fn open_node_keystore(node: &Node) -> anyhow::Result<SoftwareKeystore> {
    allow_first_start(node)?;
    open_keystore(&node.directory.join(KEY_FILE_NAME))
}

/// Call it before the node's key is created. A key that exists may be restored, and have data.
fn allow_first_start(node: &Node) -> anyhow::Result<()> {
    if !node.directory.join(KEY_FILE_NAME).exists() {
        write_file(&node.directory.join(FIRST_START_FILE_NAME), FIRST_START_CONTENT)?;
    }
    Ok(())
}

/// Opens `key_file`, or creates it if it is absent.
pub fn open_keystore(key_file: &Path) -> anyhow::Result<SoftwareKeystore> {
    let exists = key_file.try_exists().with_context(|| key_file.display().to_string())?;
    if exists { Ok(SoftwareKeystore::open(key_file)?) } else { create_key_file(key_file) }
}
