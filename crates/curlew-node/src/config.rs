//! The TOML configuration files of nodes and operators. Relative paths in a file are relative to
//! the directory of that file.

use std::net::SocketAddr;
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use curlew_crypto::{Digest, PublicKey};
use curlew_gateway::ReplicaConfig;
use curlew_messages::genesis::Genesis;
use curlew_messages::shards::{MAX_REPLICA_COUNT, ReplicaId};
use curlew_rules::SizeClass;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The file beside a new key. Without it a node creates no data directory, and a ledger node does not
/// vote for a network's first block.
pub const FIRST_START_FILE_NAME: &str = "first-start";
/// The content of that file, which is only for its reader.
pub const FIRST_START_CONTENT: &str =
    "This node has never run, and may start without data. Leave this file out of backups.\n";

/// The kind of process that a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Orders entries.
    Ledger,
    /// Holds shares and signs verdicts.
    Auditor,
    /// Serves one member's API.
    Gateway,
}

impl Role {
    /// The role's name, which is also its subcommand.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Ledger => "ledger",
            Self::Auditor => "auditor",
            Self::Gateway => "gateway",
        }
    }
}

/// The configuration of `curlew ledger run`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerConfig {
    /// The settings that every role has.
    pub node: NodeConfig,
    /// Where auditors, gateways and operators connect.
    pub listen_address: SocketAddr,
    /// Where the other ledger nodes connect.
    pub consensus_listen_address: SocketAddr,
    /// The least time between blocks. A shorter interval lowers latency and costs CPU on every node.
    #[serde(default = "get_default_block_interval_ms")]
    pub block_interval_ms: u64,
    /// The least time between blocks for each 1,000 payments per second, and twice that for those above
    /// 25,000, up to 200 ms. Set the same value on every ledger node; 0 suits a network whose nodes all
    /// have idle processors.
    #[serde(default = "get_default_block_interval_growth_ms")]
    pub block_interval_growth_ms: u32,
}

/// The default of [`LedgerConfig::block_interval_growth_ms`].
pub const fn get_default_block_interval_growth_ms() -> u32 {
    2
}

/// The default of [`LedgerConfig::block_interval_ms`].
pub const fn get_default_block_interval_ms() -> u64 {
    40
}

/// The configuration of `curlew auditor run`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditorConfig {
    /// The settings that every role has.
    pub node: NodeConfig,
    /// Where gateways and other auditors connect.
    pub listen_address: SocketAddr,
}

/// The configuration of `curlew gateway run`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The settings that every role has.
    pub node: NodeConfig,
    /// Where the member's systems reach the HTTPS API.
    pub api_listen_address: SocketAddr,
    /// The API's certificate chain, in PEM.
    pub tls_certificate_file: PathBuf,
    /// The API's private key, in PEM.
    pub tls_key_file: PathBuf,
    /// The SHA-256 digests of the bearer tokens that the API accepts.
    pub token_digests: Vec<Digest>,
    /// A loopback address on which the web page is also served, over plain HTTP.
    pub web_listen_address: Option<SocketAddr>,
    /// After a rotation of `key_file`, the member's key of the genesis. Id tags still derive from it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tag_key_file: Option<PathBuf>,
    /// The keys between `tag_key_file` and `key_file`, which the payments of their time still need.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_key_files: Vec<PathBuf>,
    /// The former keys that no longer exist.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_keys: Vec<PublicKey>,
    /// The second copy of the accepted advices, which belongs on another disk. The default is
    /// `advice-mirror` in `data_directory`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub advice_mirror_directory: Option<PathBuf>,
    /// The threads for HTTP, the links and the state machine. One uses the least CPU. Proofs and
    /// large bursts of deals have their own.
    #[serde(default = "get_default_thread_count")]
    pub thread_count: NonZeroU8,
    /// The number of screening keys to which every payment is padded, so that its public size says nothing
    /// about its parties. All of the member's processes need the same value.
    #[serde(default = "size_class::get_default", with = "size_class")]
    pub size_class: SizeClass,
    /// The rate at which this process can always send to the auditors. Without it, the process measures its
    /// uplink after each start and after some idle minutes, which delays a first burst by one round.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uplink_megabits_per_second: Option<std::num::NonZeroU32>,
    /// Whether the ledger voids each payment whose first verdict has a failure.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub void_if_failed: bool,
    /// Whether the member can void each payment within the void window.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub voidable: bool,
    /// The table that maps the agents of the ISO 20022 messages in requests to members. All of the member's
    /// processes need the same one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member_codes_file: Option<PathBuf>,
    /// How a gateway with an empty index gets its member's earlier payments.
    #[serde(default, skip_serializing_if = "ImportConfig::is_default")]
    pub import: ImportConfig,
    /// Present if the member runs several gateway processes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replicas: Option<ReplicaAddresses>,
}

/// The table `import` of a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ImportConfig {
    /// A sole gateway whose index lacks more positions admits payments before it has imported them.
    pub max_position_count: u64,
    /// The pause before each step of that import, which limits its share of the disk and the downlink.
    pub pause_ms: u64,
}

impl Default for ImportConfig {
    /// So many positions take at most 2.5 s to import.
    fn default() -> Self {
        Self { max_position_count: 1 << 20, pause_ms: 0 }
    }
}

impl ImportConfig {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// The links between the gateway processes of one member.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaAddresses {
    /// The index of this process in `addresses`, from 0.
    pub index: u8,
    /// Where the processes with a higher index connect.
    pub listen_address: SocketAddr,
    /// The `host:port` of every process, in the same order in each configuration.
    pub addresses: Vec<String>,
}

impl GatewayConfig {
    /// Validates `replicas`, and returns which of the member's processes this is.
    pub(crate) fn to_replica_config(&self) -> anyhow::Result<ReplicaConfig> {
        let Some(ReplicaAddresses { index, addresses, .. }) = &self.replicas else {
            return Ok(ReplicaConfig::default());
        };
        let count = addresses.len();
        ensure!(
            count <= MAX_REPLICA_COUNT,
            "replicas.addresses has {count} entries, expected at most {MAX_REPLICA_COUNT}"
        );
        ensure!(
            usize::from(*index) < count,
            "replicas.index is {index}, expected less than the {count} entries of replicas.addresses"
        );
        Ok(ReplicaConfig { own: ReplicaId(*index), count })
    }
}

/// The default of [`GatewayConfig::thread_count`].
pub const fn get_default_thread_count() -> NonZeroU8 {
    NonZeroU8::MIN
}

/// A [`SizeClass`] as its number of keys.
mod size_class {
    use curlew_rules::SizeClass;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn get_default() -> SizeClass {
        SizeClass::DEFAULT
    }

    pub fn serialize<S: Serializer>(size_class: &SizeClass, sink: S) -> Result<S::Ok, S::Error> {
        size_class.key_count().serialize(sink)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(source: D) -> Result<SizeClass, D::Error> {
        usize::deserialize(source)?.try_into().map_err(serde::de::Error::custom)
    }
}

/// The settings that every role has. A node finds its own name by looking its key up in the roster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The genesis, in JSON.
    pub genesis_file: PathBuf,
    /// The node's software keystore. Keep it outside `data_directory`.
    pub key_file: PathBuf,
    /// Where the node keeps its state.
    pub data_directory: PathBuf,
    /// Where `/health`, `/ready` and `/metrics` are served over plain HTTP.
    pub monitoring_address: SocketAddr,
}

/// The credentials with which one firm approves changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorConfig {
    /// The genesis, in JSON.
    pub genesis_file: PathBuf,
    /// The software keystore of the firm's `operator_key`.
    pub key_file: PathBuf,
}

/// A configuration that is read from a TOML file.
pub trait ConfigFile: DeserializeOwned {
    /// Returns every path in the configuration.
    fn paths_mut(&mut self) -> Vec<&mut PathBuf>;

    /// Reads `path` and resolves the relative paths in it.
    fn load(path: &Path) -> anyhow::Result<Self> {
        let describe = || format!("cannot read configuration file {}", path.display());
        let text = std::fs::read_to_string(path).with_context(describe)?;
        let mut config: Self = toml::from_str(&text).with_context(describe)?;
        let directory = path.parent().unwrap_or(Path::new(""));
        for relative_path in config.paths_mut() {
            *relative_path = directory.join(&relative_path);
        }
        Ok(config)
    }
}

impl NodeConfig {
    /// Reads these settings from the configuration of a node of `role`.
    pub fn load(role: Role, path: &Path) -> anyhow::Result<Self> {
        Ok(match role {
            Role::Ledger => LedgerConfig::load(path)?.node,
            Role::Auditor => AuditorConfig::load(path)?.node,
            Role::Gateway => GatewayConfig::load(path)?.node,
        })
    }

    fn paths_mut(&mut self) -> Vec<&mut PathBuf> {
        vec![&mut self.genesis_file, &mut self.key_file, &mut self.data_directory]
    }
}

impl ConfigFile for LedgerConfig {
    fn paths_mut(&mut self) -> Vec<&mut PathBuf> {
        self.node.paths_mut()
    }
}

impl ConfigFile for AuditorConfig {
    fn paths_mut(&mut self) -> Vec<&mut PathBuf> {
        self.node.paths_mut()
    }
}

impl ConfigFile for GatewayConfig {
    fn paths_mut(&mut self) -> Vec<&mut PathBuf> {
        let mut paths = self.node.paths_mut();
        paths.extend([&mut self.tls_certificate_file, &mut self.tls_key_file]);
        paths.extend(&mut self.tag_key_file);
        paths.extend(&mut self.former_key_files);
        paths.extend(&mut self.advice_mirror_directory);
        paths.extend(&mut self.member_codes_file);
        paths
    }
}

impl ConfigFile for OperatorConfig {
    fn paths_mut(&mut self) -> Vec<&mut PathBuf> {
        vec![&mut self.genesis_file, &mut self.key_file]
    }
}

/// Reads and validates a genesis file.
pub fn load_genesis(path: &Path) -> anyhow::Result<Genesis> {
    let describe = || format!("cannot read genesis file {}", path.display());
    let bytes = std::fs::read(path).with_context(describe)?;
    let genesis: Genesis = serde_json::from_slice(&bytes).with_context(describe)?;
    genesis.validate().with_context(describe)?;
    Ok(genesis)
}
