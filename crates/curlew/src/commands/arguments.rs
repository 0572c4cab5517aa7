//! Arguments that several commands share.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;
use clap::builder::{PossibleValuesParser, RangedU64ValueParser, TypedValueParser};
use clap::{ArgGroup, Args};
use curlew_client::Client;
use curlew_crypto::COMMITTEE_SIZE;
use curlew_crypto::PublicKey;
use curlew_formats::{
    PaymentOptions, SanctionsList, read_exemptions, read_limits, read_member_codes,
};
use curlew_messages::genesis::{MAX_AUDITOR_COUNT, MAX_FIRM_COUNT};
use curlew_messages::shards::MAX_REPLICA_COUNT;
use curlew_node::config::{ConfigFile, OperatorConfig};
use curlew_operator::ledger_reader::LedgerReader;
use curlew_rules::{MAX_MEMBER_COUNT, MemberDirectory, SizeClass};

use crate::cluster::{LocalCluster, Topology};
use crate::gateways::Gateways;
use crate::operators::Operators;
use crate::payment_file::PaymentFile;
use crate::policy::{PolicyUpdate, read_sanctions_lists};

/// The longest wait for the ledger of a command that approves nothing.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);

/// Where a command reads from.
pub enum Source {
    /// With a local cluster or a member's client configuration.
    Gateways(Box<Gateways>),
    /// With a firm's operator configuration.
    Ledger(Box<LedgerReader>),
}

/// The gateways that a command talks to. Some commands read from the ledger nodes instead.
#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct TargetArguments {
    /// The directory of a local cluster
    #[arg(long, value_name = "DIRECTORY")]
    cluster: Option<PathBuf>,
    /// A member's client configuration, repeated for several; for reading, also an operator's
    #[arg(long, value_name = "FILE")]
    config: Vec<PathBuf>,
}

impl TargetArguments {
    /// Returns the operator configuration that `--config` names, if it is one.
    fn load_operator_config(&self) -> Option<OperatorConfig> {
        OperatorConfig::load(self.config.first()?).ok()
    }

    /// Connects to the ledger if `--config` names an operator configuration.
    pub async fn connect_operator(&self) -> anyhow::Result<Option<Operators>> {
        let Some(config) = self.load_operator_config() else { return Ok(None) };
        Operators::connect(&[config], CONNECTION_TIMEOUT).await.map(Some)
    }

    /// Loads a member's credentials, or connects to the ledger with an operator's.
    pub async fn open_source(&self) -> anyhow::Result<Source> {
        Ok(match self.load_operator_config() {
            Some(config) => {
                Source::Ledger(LedgerReader::connect(config, CONNECTION_TIMEOUT).await?.into())
            }
            None => Source::Gateways(self.open_gateways().await?.into()),
        })
    }

    /// Loads the credentials.
    pub async fn open_gateways(&self) -> anyhow::Result<Gateways> {
        self.open_gateways_with_retries(Client::RETRY_TIMEOUT).await
    }

    /// Like [`Self::open_gateways`], with this [retry timeout](Client::with_retry_timeout).
    pub async fn open_gateways_with_retries(
        &self,
        retry_timeout: Duration,
    ) -> anyhow::Result<Gateways> {
        if self.cluster.is_some() {
            let mut gateways = self.load_own_gateways()?;
            gateways.set_retry_timeout(retry_timeout);
            return Ok(gateways);
        }
        self.reject_operator_config()?;
        Gateways::from_configs(&self.config, retry_timeout).await
    }

    /// Like [`Self::open_gateways`], without a request. With `--config`, it knows only those members.
    pub fn load_own_gateways(&self) -> anyhow::Result<Gateways> {
        if let Some(directory) = &self.cluster {
            return Gateways::from_cluster(LocalCluster::open(directory)?);
        }
        self.reject_operator_config()?;
        Gateways::from_own_configs(&self.config)
    }

    fn reject_operator_config(&self) -> anyhow::Result<()> {
        ensure!(
            self.load_operator_config().is_none(),
            "{} is a firm's operator configuration, expected a member's client configuration: \
             this command talks to a gateway",
            self.config[0].display()
        );
        Ok(())
    }
}

/// The firms that a command acts for.
#[derive(Args)]
#[command(group(ArgGroup::new("operators").required(true).args(["cluster", "config"])))]
pub struct OperatorArguments {
    /// The directory of a local cluster, whose firms all approve
    #[arg(long, value_name = "DIRECTORY")]
    cluster: Option<PathBuf>,
    /// An operator configuration, whose firm approves; repeat it for several
    #[arg(long, value_name = "FILE")]
    config: Vec<PathBuf>,
    /// The longest wait for the ledger and the other firms' approvals
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = parse_seconds)]
    timeout: Duration,
    /// Propose a change anew, although a command up to this block has proposed it before
    #[arg(long, value_name = "HEIGHT")]
    supersede: Option<u64>,
}

impl OperatorArguments {
    /// Returns the members of the network. For a local cluster it needs no running node.
    pub async fn load_members(&self) -> anyhow::Result<MemberDirectory> {
        if let Some(directory) = &self.cluster {
            return Ok(LocalCluster::open(directory)?.members().clone());
        }
        Ok(MemberDirectory::clone(self.connect_operators().await?.network().member_directory()))
    }

    /// Connects with the first key, to read final facts, which needs no quorum of ledger nodes.
    pub async fn connect_reader(&self) -> anyhow::Result<LedgerReader> {
        let config = match &self.cluster {
            Some(path) => LocalCluster::open(path)?.load_operators()?.swap_remove(0),
            None => load_operator_config(&self.config[0])?,
        };
        LedgerReader::connect(config, self.timeout).await
    }

    /// Loads the credentials and connects to the ledger.
    pub async fn connect_operators(&self) -> anyhow::Result<Operators> {
        let operators = match &self.cluster {
            Some(path) => Operators::from_cluster(LocalCluster::open(path)?, self.timeout).await?,
            None => Operators::connect(&self.load_configs()?, self.timeout).await?,
        };
        Ok(Operators { superseded_height: self.supersede, ..operators })
    }

    /// Like [`Self::connect_operators`], for a command that can give `firm_name` a new `operator_key`.
    pub async fn connect_for_rotation(
        &self,
        firm_name: &str,
        operator_key: Option<PublicKey>,
    ) -> anyhow::Result<Operators> {
        let Some(key) = operator_key else { return self.connect_operators().await };
        let configs = self.load_configs()?;
        let operators =
            Operators::connect_for_rotation(&configs, self.timeout, firm_name, key).await?;
        Ok(Operators { superseded_height: self.supersede, ..operators })
    }

    fn load_configs(&self) -> anyhow::Result<Vec<OperatorConfig>> {
        self.config.iter().map(|file| load_operator_config(file)).collect()
    }
}

fn load_operator_config(file: &Path) -> anyhow::Result<OperatorConfig> {
    ensure!(
        curlew_client::ClientConfig::load(file).is_err(),
        "{} is a member's client configuration, expected a firm's operator configuration: \
         this command talks to the ledger nodes",
        file.display()
    );
    OperatorConfig::load(file)
}

/// A payments file.
#[derive(Args)]
pub struct PaymentFileArguments {
    /// Payments as CSV or ISO 20022 XML; `-` is stdin
    file: PathBuf,
    /// A table that maps the agents and accounts of ISO 20022 messages to members
    #[arg(long, value_name = "FILE")]
    member_codes: Option<PathBuf>,
}

impl PaymentFileArguments {
    /// Opens the file.
    pub fn open_file(&self) -> anyhow::Result<PaymentFile> {
        let member_codes = self.member_codes.as_ref().map(read_member_codes).transpose()?;
        for (codes, path) in member_codes.iter().zip(&self.member_codes) {
            for title in codes.iter_ignored_columns() {
                print_notice!("warning: {}: column {title:?} is ignored", path.display());
            }
        }
        PaymentFile::open(&self.file, PaymentOptions { member_codes })
    }
}

/// The size of a cluster.
#[derive(Args)]
pub struct TopologyArguments {
    /// The number of audit firms, each with one ledger node [default: 12]
    #[arg(long, value_name = "COUNT", value_parser = parse_count(COMMITTEE_SIZE, MAX_FIRM_COUNT))]
    firms: Option<usize>,
    /// The number of auditors in each firm [default: 5]
    #[arg(long, value_name = "COUNT", value_parser = parse_count(1, MAX_AUDITOR_COUNT / COMMITTEE_SIZE))]
    auditors_per_firm: Option<usize>,
    /// The number of members [default: 40]
    #[arg(long, value_name = "COUNT", value_parser = parse_count(1, MAX_MEMBER_COUNT))]
    members: Option<usize>,
    /// The number of gateway processes of each member, named m01, m01-g2 and so on [default: 1]
    #[arg(long, value_name = "COUNT", value_parser = parse_count(1, MAX_REPLICA_COUNT))]
    gateways_per_member: Option<usize>,
}

impl TopologyArguments {
    /// Returns `default` with the counts that were given.
    pub fn override_topology(&self, default: Topology) -> Topology {
        Topology {
            firm_count: self.firms.unwrap_or(default.firm_count),
            auditors_per_firm: self.auditors_per_firm.unwrap_or(default.auditors_per_firm),
            member_count: self.members.unwrap_or(default.member_count),
            gateways_per_member: self.gateways_per_member.unwrap_or(default.gateways_per_member),
        }
    }
}

/// The parts of a policy.
#[derive(Args)]
pub struct PolicyArguments {
    /// A limits file, which replaces all limits
    #[arg(long, value_name = "FILE")]
    limits: Option<PathBuf>,
    /// A sanctions list; repeat it for several. Together they replace the whole list
    #[arg(long, value_name = "FILE")]
    sanctions: Vec<PathBuf>,
    /// Names or identifiers that are cleared as false positives, one a line. It replaces all exemptions
    #[arg(long, value_name = "FILE")]
    exempt: Option<PathBuf>,
    /// The fewest screening keys that a transaction carries, whatever its member's size class
    #[arg(long, value_name = "KEYS", value_parser = parse_size_class())]
    minimum_size_class: Option<SizeClass>,
    /// Allow the new sanctions list to lack up to this many of the keys in force
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    allow_removal: usize,
    /// Allow any removal, also of more than a tenth of a sanctions list of 1,000 or more keys
    #[arg(long)]
    allow_large_removal: bool,
}

impl PolicyArguments {
    /// Reads the files.
    pub fn read_update(&self, members: &MemberDirectory) -> anyhow::Result<PolicyUpdate> {
        self.create_update(members, &self.read_lists()?)
    }

    /// Reads the sanctions lists.
    pub fn read_lists(&self) -> anyhow::Result<Vec<SanctionsList>> {
        read_sanctions_lists(&self.sanctions)
    }

    /// Reads the other files, and combines them with the result of [`Self::read_lists`].
    pub fn create_update(
        &self,
        members: &MemberDirectory,
        lists: &[SanctionsList],
    ) -> anyhow::Result<PolicyUpdate> {
        Ok(PolicyUpdate {
            limit_rows: self.limits.as_ref().map(|path| read_limits(path, members)).transpose()?,
            sanctions_keys: (!lists.is_empty())
                .then(|| lists.iter().flat_map(SanctionsList::iter_listed_keys).collect()),
            exemptions: self.exempt.as_ref().map(read_exemptions).transpose()?,
            minimum_size_class: self.minimum_size_class,
            max_removed_key_count: self.allow_removal,
            allows_large_removal: self.allow_large_removal,
        })
    }
}

/// Parses an integer in `minimum..=maximum`.
pub fn parse_count(minimum: usize, maximum: usize) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(minimum as u64..=maximum as u64)
}

/// Parses the key count of a size class.
pub fn parse_size_class() -> impl TypedValueParser<Value = SizeClass> {
    PossibleValuesParser::new(["2", "6", "8", "12", "24", "48"]).map(|text| {
        let key_count: usize = text.parse().expect("each value is a number");
        key_count.try_into().expect("each value is a class")
    })
}

/// Parses payments per second.
pub fn parse_rate(text: &str) -> Result<f64, &'static str> {
    let rate = text.parse().ok().filter(|rate| (0.001..=1e7).contains(rate));
    rate.ok_or("expected a number of payments per second from 0.001 to 10000000")
}

/// Parses a number of seconds.
pub fn parse_seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.001..=1e6).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected a number of seconds from 0.001 to 1000000")
}
