//! What the three processes share: their identity, data directory, clock and shutdown.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use curlew_crypto::marker::{decode_marker, encode_marker};
use curlew_crypto::{Keystore, SoftwareKeystore};
use curlew_disk::write_durably;
use curlew_messages::genesis::Auditor;
use curlew_messages::{Network, NodeId, ProtocolVersion};
use curlew_transport::moderate_wake_ups;
use futures::future::{BoxFuture, FutureExt, Shared};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::compat::barrier::{DATA_VERSION, pass_barrier};
use crate::config::{NodeConfig, Role};
use crate::data_directory::{DataDirectory, OWNER_FILE_NAME};
use crate::membership::{load_network, load_roster, store_roster, wait_for_admission};

/// Every stored policy is checked this often, besides at the start.
pub(crate) const POLICY_SCRUB_INTERVAL: Duration = Duration::from_hours(1);

/// A member of a network, with its keys.
#[derive(Clone)]
pub(crate) struct Identity {
    pub(crate) network: Arc<Network>,
    pub(crate) node: NodeId,
    pub(crate) keystore: Arc<dyn Keystore>,
}

impl Identity {
    /// Finds the node's key in the latest roster that it has on disk, or else waits until the
    /// ledger admits the key. Returns `None` if the process is told to stop first.
    /// `instance` distinguishes several processes with the same key.
    pub(crate) fn load_or_join(
        config: &NodeConfig,
        role: Role,
        instance: u8,
    ) -> anyhow::Result<Option<Self>> {
        let network = load_later_roster(load_network(&config.genesis_file)?.into(), config)?;
        let keystore = Arc::new(SoftwareKeystore::open(&config.key_file)?);
        // Without its volume, a node may lack the roster that has its key.
        DataDirectory::new(config, role).require_data(&network)?;
        // Consensus needs the previous key of a ledger node until the epoch with its new key starts.
        let is_serving =
            |&firm: &_| network.get_serving_ledger_key(firm) == Some(keystore.public_key());
        let serving_node = network.firms().find(is_serving).map(NodeId::Ledger);
        if let Some(node) = network.find_node(keystore.public_key()).or(serving_node) {
            return Ok(Some(Self { network, node, keystore }));
        }
        let is_own =
            |(_, auditor, _): &(_, &Auditor, _)| auditor.public_key == keystore.public_key();
        if let Some((_, auditor, _)) = network.auditor_records().find(is_own) {
            bail!("{} is retired; destroy its key_file and data_directory", auditor.name);
        }
        if let Some((_, member)) =
            network.member_records().find(|(_, it)| it.public_key == keystore.public_key())
        {
            bail!("{} has left the network, so its gateway cannot run", member.name);
        }
        let is_former_ledger_key =
            |firm| network.list_ledger_keys(firm).contains(&keystore.public_key());
        if let Some((firm, ..)) = network.firm_records().find(|it| is_former_ledger_key(it.0)) {
            let name = network.get_name(NodeId::Ledger(firm));
            bail!("{name} is retired or has a later key; destroy {}", config.key_file.display());
        }
        Builder::new_current_thread().enable_all().build()?.block_on(async {
            tokio::select! {
                identity = wait_for_admission(network, keystore, instance) => identity.map(Some),
                result = wait_for_shutdown() => result.map(|()| None),
            }
        })
    }

    /// Returns the identity at the roster that the process has stored since its start.
    pub(crate) fn reload_roster(&self, config: &NodeConfig) -> anyhow::Result<Self> {
        Ok(Self { network: load_later_roster(self.network.clone(), config)?, ..self.clone() })
    }

    pub(crate) fn get_name(&self) -> String {
        self.network.get_name(self.node)
    }

    /// The error for a key of another role than `expected_role`.
    pub(crate) fn create_role_error(&self, expected_role: &str) -> anyhow::Error {
        anyhow::anyhow!("key_file holds the key of {}, expected {expected_role}", self.get_name())
    }

    /// Returns the version that the node's files may have under `network`. Fails if this release lacks it.
    pub(crate) fn get_data_version(&self, network: &Network) -> anyhow::Result<u32> {
        let (required, latest) =
            (network.versions().get_required_version(self.node), ProtocolVersion::LATEST);
        ensure!(
            required <= latest.into(),
            "upgrade required: the network needs protocol version {required} of {}, and this release \
             has {latest}. Start the later release; the data is intact",
            self.get_name()
        );
        Ok(DATA_VERSION.max(required.into()))
    }

    /// From here on, a release without `data_version` refuses `directory`.
    pub(crate) fn write_owner(&self, directory: &Path, data_version: u32) -> io::Result<()> {
        let marker = encode_marker(&self.format_owner(data_version));
        write_durably(&directory.join(OWNER_FILE_NAME), marker.as_bytes())
    }

    fn format_owner(&self, data_version: u32) -> String {
        format!("curlew-data-{data_version} {} {}", self.network.id(), self.get_name())
    }

    /// Marks a new data directory as this node's, or checks that an existing one is. If it is of
    /// the previous release, waits until the ledger is upgraded. The caller may then migrate it.
    pub(crate) fn claim_data_directory(&self, config: &NodeConfig) -> anyhow::Result<()> {
        self.claim_data_directory_with(config, |_| pass_barrier(self, None))
    }

    /// Like [`Self::claim_data_directory`], with `prepare_upgrade` in place of the wait. It gets the
    /// version of the data, or `None` if the `owner` file is lost and the data may be of any release.
    pub(crate) fn claim_data_directory_with(
        &self,
        config: &NodeConfig,
        prepare_upgrade: impl FnOnce(Option<u32>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let data_version = self.get_data_version(&self.network)?;
        let owner = self.format_owner(data_version);
        let role = match self.node {
            NodeId::Ledger(_) => Role::Ledger,
            NodeId::Auditor(_) => Role::Auditor,
            _ => Role::Gateway,
        };
        let (directory, disk) = (&config.data_directory, DataDirectory::new(config, role));
        let path = directory.join(OWNER_FILE_NAME);
        let claim = || {
            let content = match fs::read(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
                result => result?,
            };
            let stored = load_roster(&self.network, directory)?;
            let marker = decode_marker(&content);
            let find_version = |actual: &str| {
                (1..=ProtocolVersion::LATEST as u32).find(|&it| actual == self.format_owner(it))
            };
            let stored_version = marker.and_then(find_version);
            if let (Some(actual), None) = (&marker, stored_version) {
                bail!(
                    "it is marked `{actual}`, expected `{owner}`; a higher number means that the \
                     network has moved to a later release, which this node needs"
                );
            }
            disk.refuse_replaced_disk()?;
            // Only releases since the barrier store a roster with such a protocol version.
            let may_be_earlier = || {
                io::Result::Ok(
                    stored.protocol_version() < ProtocolVersion::FIRST_ROLLING
                        && disk.has_store()?,
                )
            };
            if stored_version.map_or_else(may_be_earlier, |it| Ok(it < DATA_VERSION))? {
                prepare_upgrade(stored_version)?;
            }
            if stored_version < Some(data_version) {
                self.write_owner(directory, data_version)?;
            }
            // An auditor does so once it has opened its store.
            if role != Role::Auditor {
                disk.record_use()?;
            }
            if stored.roster_id().version < self.network.roster_id().version {
                store_roster(&self.network, directory)?;
            }
            anyhow::Ok(())
        };
        claim().with_context(|| disk.describe_failure())
    }
}

/// Returns the later of `network` and the roster in the node's data directory.
fn load_later_roster(network: Arc<Network>, config: &NodeConfig) -> anyhow::Result<Arc<Network>> {
    let stored = load_roster(&network, &config.data_directory)?.into();
    Ok(std::cmp::max_by_key(stored, network, |it| it.roster_id().version))
}

/// The nice value of a background thread.
#[derive(Clone, Copy)]
pub(crate) enum ThreadPriority {
    /// About a quarter of a processor that the main path competes for.
    Low = 5,
    /// About 1.5% of such a processor.
    Lowest = 19,
}

/// Lowers the calling thread to `priority` on Linux, which keeps a nice value for each thread.
pub(crate) fn lower_thread_priority(priority: ThreadPriority) {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(priority as i32);
    }
}

/// Returns the builder of a single-threaded runtime for links and the state machine that they feed.
pub(crate) fn configure_event_loop() -> Builder {
    let mut builder = Builder::new_current_thread();
    moderate_wake_ups(&mut builder).enable_all();
    builder
}

/// Runs `future` with `runtime` on a new thread. Dropping the returned future cancels it.
pub(crate) async fn run_on_thread<T: Send + 'static>(
    name: &str,
    mut runtime: Builder,
    future: impl Future<Output = anyhow::Result<T>> + Send + 'static,
) -> anyhow::Result<T> {
    let (mut sender, result) = oneshot::channel();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        let output = runtime.build().map_err(Into::into).and_then(|runtime| {
            // A task is polled without the further system call that follows a wake-up of `block_on`.
            let task = runtime.spawn(future);
            let output = runtime.block_on(async {
                tokio::select! {
                    output = task => output?,
                    () = sender.closed() => bail!("the thread is cancelled"),
                }
            });
            runtime.shutdown_background();
            output
        });
        let _ = sender.send(output);
    })?;
    result.await?
}

/// The monotonic time that the state machines run on.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    start: Instant,
    /// The wall clock's reading at `start`.
    start_unix_ms: u64,
}

impl Clock {
    pub(crate) fn start() -> Self {
        let start_unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { start: Instant::now(), start_unix_ms }
    }

    /// Starts a clock whose multiples of `interval_ms` are the wall clock's, so it first reads up to that much.
    /// The periodic work of its state machine then shares wake-ups with that of other tasks and processes.
    pub(crate) fn start_aligned(interval_ms: u64) -> Self {
        let (now, unix_time) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
        let start_unix_ms = unix_time.as_millis() as u64 / interval_ms * interval_ms;
        Self { start: now - (unix_time - Duration::from_millis(start_unix_ms)), start_unix_ms }
    }

    pub(crate) fn now_ms(self) -> u64 {
        self.start.elapsed().as_millis() as u64
    }

    /// Returns the wall clock's reading at the start, plus the monotonic time since.
    pub(crate) fn get_unix_ms(self) -> u64 {
        self.start_unix_ms + self.now_ms()
    }

    /// Returns the first tick after `now_ms` of a timer with `interval_ms`, whose phase is the wall clock's
    /// at the start. Periodic messages of all processes then reach a node together, and share a wake-up.
    pub(crate) fn get_next_tick_ms(self, now_ms: u64, interval_ms: u64) -> u64 {
        now_ms + interval_ms - (self.start_unix_ms + now_ms) % interval_ms
    }

    pub(crate) async fn sleep_until(self, time_ms: u64) {
        tokio::time::sleep_until(self.start + Duration::from_millis(time_ms)).await;
    }
}

/// Sleeps until the wall clock's next multiple of `interval`, so that periodic tasks share their wake-ups.
pub(crate) async fn wait_for_tick(interval: Duration) {
    let interval_ms = interval.as_millis() as u64;
    Clock::start_aligned(interval_ms).sleep_until(interval_ms).await;
}

/// Completes once the process has had a SIGTERM or SIGINT since the first call.
pub(crate) async fn wait_for_shutdown() -> anyhow::Result<()> {
    // The handlers stay installed, so a signal between two calls would otherwise be lost.
    static SHUTDOWN: OnceLock<Shared<BoxFuture<'static, ()>>> = OnceLock::new();
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let shutdown = async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    };
    SHUTDOWN.get_or_init(|| shutdown.boxed().shared()).clone().await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use rustix::process::{Signal, getpid, kill_process};

    use super::*;

    #[test]
    fn ticks_of_clocks_with_different_starts_coincide() {
        for start_unix_ms in [1000, 1001, 1249] {
            let clock = Clock { start_unix_ms, ..Clock::start() };
            let first_ms = clock.get_next_tick_ms(0, 250);
            let ticks_ms = [first_ms, clock.get_next_tick_ms(first_ms, 250)];
            assert_eq!(ticks_ms.map(|tick_ms| start_unix_ms + tick_ms), [1250, 1500]);
        }
    }

    #[test]
    fn aligned_clock_has_its_ticks_at_its_own_multiples() {
        let clock = Clock::start_aligned(250);
        assert_eq!(
            [0, 249, 250].map(|now_ms| clock.get_next_tick_ms(now_ms, 250)),
            [250, 250, 500]
        );
    }

    #[test]
    fn signal_between_two_waits_ends_the_second() {
        let wait_for_signal = |timeout| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let wait = async { tokio::time::timeout(timeout, wait_for_shutdown()).await };
            runtime.unwrap().block_on(wait).is_ok()
        };
        assert!(!wait_for_signal(Duration::ZERO));
        kill_process(getpid(), Signal::TERM).unwrap();
        std::thread::sleep(Duration::from_millis(100));
        // Any runtime dispatches the signal to the listeners that exist.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async { tokio::time::sleep(Duration::from_millis(100)).await });
        assert!(wait_for_signal(Duration::from_secs(30)), "the signal is lost");
    }
}
