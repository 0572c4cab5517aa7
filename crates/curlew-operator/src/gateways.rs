//! The gateways that a command has credentials for.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use curlew_client::{Client, ClientConfig, ClientError};
use curlew_messages::Network;
use curlew_messages::roster::{MemberRecord, Status};
use curlew_rules::{MemberDirectory, MemberId};
use futures::future::join_all;

use crate::Cluster;

/// The time after which a gateway is passed over as a reader. It exceeds a gateway's wait for the ledger.
const STATUS_TIMEOUT: Duration = Duration::from_secs(6);
/// How long a read waits for a gateway that is current, so that a short stall does not fail it.
const RECENCY_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The [retry timeout](Client::with_retry_timeout) of a caller that has its own wait, or of a gateway that is known
/// to lack the ledger. It covers a failure of a connection or a proxy, but no 503 of the gateway.
pub const SHORT_RETRY_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a gateway marks a response as `incomplete`.
pub const INCOMPLETE_CAUSE: &str =
    "the ledger is stalled, or the gateway is catching up or cut off from it";

/// Every gateway of a local cluster, or those that client configurations name.
pub struct Gateways<C> {
    members: MemberDirectory,
    /// Whether the network may have further members.
    are_members_incomplete: bool,
    /// Indexed by member.
    clients: Vec<Option<Client>>,
    /// Whether `members` has only those of the client configurations.
    has_only_own_members: bool,
    /// The removed members of a local cluster, whose gateways can stop at any time.
    leavers: Vec<String>,
    cluster: Option<C>,
}

impl<C: Cluster> Gateways<C> {
    /// Loads the credentials of every member of `cluster`.
    pub fn from_cluster(cluster: C) -> anyhow::Result<Self> {
        cluster.open_gateways()
    }

    /// Loads the credentials of the members of `cluster` that `network` has not retired. `get_config_file`
    /// maps a member's name to its client configuration.
    pub fn from_members(
        cluster: C,
        network: &Network,
        get_config_file: impl Fn(&str) -> PathBuf,
    ) -> anyhow::Result<Self> {
        let (mut clients, mut leavers) = (Vec::new(), Vec::new());
        for (_, MemberRecord { name, status, .. }) in network.member_records() {
            let client = (*status != Status::Retired).then(|| load_client(&get_config_file(name)));
            clients.push(client.transpose()?);
            leavers.extend((*status != Status::Active).then(|| name.clone()));
        }
        let members = MemberDirectory::clone(network.member_directory());
        Ok(Self {
            members,
            are_members_incomplete: false,
            has_only_own_members: false,
            clients,
            leavers,
            cluster: Some(cluster),
        })
    }

    /// Loads the credentials in `config_files`, and asks the first gateway for the membership. The clients get
    /// `retry_timeout`.
    pub async fn from_configs(
        config_files: &[PathBuf],
        retry_timeout: Duration,
    ) -> anyhow::Result<Self> {
        let clients: Vec<_> =
            config_files.iter().map(|file| load_client(file)).collect::<Result<_, _>>()?;
        let first_client = clients.first().context("no client configuration")?;
        let list = first_client.with_retry_timeout(retry_timeout).list_known_members().await?;
        let members = MemberDirectory::new(list.members)?;
        let mut gateways = Self {
            clients: vec![None; members.member_count()],
            members,
            are_members_incomplete: list.incomplete,
            has_only_own_members: false,
            leavers: Vec::new(),
            cluster: None,
        };
        for client in clients {
            let member = gateways.find_member(client.get_member())?;
            gateways.clients[usize::from(member.0)] = Some(client);
        }
        gateways.set_retry_timeout(if list.incomplete {
            SHORT_RETRY_TIMEOUT
        } else {
            retry_timeout
        });
        Ok(gateways)
    }

    /// Sets the [retry timeout](Client::with_retry_timeout) of every client.
    pub fn set_retry_timeout(&mut self, retry_timeout: Duration) {
        for client in self.clients.iter_mut().flatten() {
            *client = client.with_retry_timeout(retry_timeout);
        }
    }

    /// Loads the credentials in `config_files` without a request, so [`Self::members`] has only their members,
    /// under other ids than the ledger's.
    pub fn from_own_configs(config_files: &[PathBuf]) -> anyhow::Result<Self> {
        let clients: Vec<_> =
            config_files.iter().map(|file| load_client(file)).collect::<Result<_, _>>()?;
        Ok(Self {
            members: MemberDirectory::new(clients.iter().map(Client::get_member))?,
            are_members_incomplete: false,
            has_only_own_members: true,
            clients: clients.into_iter().map(Some).collect(),
            leavers: Vec::new(),
            cluster: None,
        })
    }

    /// The members of the network.
    pub fn members(&self) -> &MemberDirectory {
        &self.members
    }

    /// Fails if [`Self::members`] may lack a member.
    pub fn check_members(&self) -> anyhow::Result<()> {
        ensure!(
            !self.are_members_incomplete,
            "the member list may be incomplete: {INCOMPLETE_CAUSE}"
        );
        Ok(())
    }

    /// Waits for up to `timeout` until [`Self::members`] is complete.
    pub async fn wait_for_members(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let deadline = Instant::now() + timeout;
        if let Err(error) = self.check_members() {
            print_notice!("waiting for up to {timeout:?}: {error}");
        }
        while self.are_members_incomplete {
            let client = self.iter_clients().next().context("no client configuration")?;
            match client.list_members().await {
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                names => {
                    (self.members, self.are_members_incomplete) =
                        (MemberDirectory::new(names?)?, false);
                }
            }
        }
        Ok(())
    }

    /// The local cluster, if the gateways are in one.
    pub fn cluster(&self) -> Option<&C> {
        self.cluster.as_ref()
    }

    /// Returns the id of the member called `name`.
    pub fn find_member(&self, name: &str) -> anyhow::Result<MemberId> {
        let member = self.members.get_id(name);
        if member.is_none() {
            self.check_members().with_context(|| format!("cannot find the member {name:?}"))?;
        }
        member.with_context(|| match self.has_only_own_members {
            true => format!("the configuration has no credentials for {name}"),
            false => format!("{name:?} is not a member of the network"),
        })
    }

    /// Returns the member of the only client configuration, or `None` on a local cluster.
    pub fn get_only_member(&self) -> Option<MemberId> {
        let index = self.clients.iter().position(Option::is_some)?;
        (self.cluster.is_none() && self.iter_clients().count() == 1)
            .then_some(MemberId(index as u8))
    }

    /// Returns the client of `member`'s gateway.
    pub fn get_client(&self, member: MemberId) -> anyhow::Result<&Client> {
        let index = usize::from(member.0);
        let name = &self.members.names()[index];
        self.clients[index].as_ref().with_context(|| match self.leavers.contains(name) {
            true => format!("{name} has left the network"),
            false => format!("the configuration has no credentials for {name}"),
        })
    }

    /// Returns the clients of all gateways.
    pub fn iter_clients(&self) -> impl Iterator<Item = &Client> {
        self.clients.iter().flatten()
    }

    /// Returns the gateway that has applied the most blocks, so that a read reflects what any
    /// gateway has reported before. A tie goes to the last member, the least busy one in a bench.
    pub async fn select_reader(&self) -> anyhow::Result<Client> {
        // A status waits for the gateway's periodic query, and a sole client leaves no choice.
        match self.get_only_member() {
            Some(member) => self.get_client(member).cloned(),
            None => self.select_reader_within(Duration::ZERO).await,
        }
    }

    /// Like [`Self::select_reader`], for a read about the present: it first waits for a current gateway.
    pub async fn wait_for_reader(&self) -> anyhow::Result<Client> {
        self.select_reader_within(RECENCY_TIMEOUT).await
    }

    async fn select_reader_within(&self, timeout: Duration) -> anyhow::Result<Client> {
        let (start, is_sole) = (Instant::now(), self.get_only_member().is_some());
        let results = loop {
            let results = join_all(self.iter_clients().map(async |client| {
                // The client tries each of the member's processes before it returns an incomplete status.
                let status_timeout = STATUS_TIMEOUT * client.count_gateways() as u32;
                let status = match is_sole {
                    true => client.get_status().await?,
                    // One that is down must not delay the choice of another.
                    false => {
                        let client = client.with_retry_timeout(Duration::ZERO);
                        tokio::time::timeout(status_timeout, client.get_status()).await??
                    }
                };
                anyhow::Ok(((!status.incomplete, status.ledger_height), client))
            }))
            .await;
            let is_current = results.iter().flatten().map(|((is_current, _), _)| *is_current).max();
            let is_transient =
                |error: &anyhow::Error| error.downcast_ref().is_none_or(ClientError::is_transient);
            let may_recover = !is_sole
                && self.cluster.is_none()
                && results.iter().any(|result| result.as_ref().is_err_and(is_transient));
            let wait = match is_current {
                Some(false) => timeout,
                None if may_recover => Client::RETRY_TIMEOUT,
                _ => Duration::ZERO,
            };
            if start.elapsed() >= wait {
                break results;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        let reader = results.iter().flatten().max_by_key(|(progress, client)| {
            (self.leavers.iter().all(|name| name != client.get_member()), progress)
        });
        match reader {
            Some(((true, _), client)) => return Ok((*client).clone()),
            Some((_, client)) => return Ok(client.with_retry_timeout(SHORT_RETRY_TIMEOUT)),
            None => {}
        }
        let error = results.into_iter().find_map(Result::err).unwrap_or(anyhow!("no members"));
        Err(error.context(match self.cluster {
            Some(_) => "no gateway responds; `curlew cluster up` starts the cluster",
            None => "the gateway does not respond",
        }))
    }
}

fn load_client(config_file: &Path) -> anyhow::Result<Client> {
    Ok(Client::new(&ClientConfig::load(config_file)?)?)
}
