//! Applies load to gateways through the public API and records every request and response.

mod advices;
mod days;
mod load;
mod readers;
mod voids;

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use curlew_client::Client;
use curlew_client::api::{PaymentRecord, PaymentState};
use curlew_devnet::workload::{Workload, WorkloadOptions, get_current_date};
use curlew_history::{Event, Record, VERDICT_TIMEOUT_MS};
use curlew_messages::genesis::Genesis;
use curlew_rules::{SettlementDate, SizeClass};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::secrets::insert_canary;

/// The promised time from 4 reachable holders to a verdict.
pub const VERDICT_TIMEOUT: Duration = Duration::from_millis(VERDICT_TIMEOUT_MS);

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What the client of one payment knows. Times are Unix milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The index of the sending member's client.
    pub client_index: usize,
    /// When the schedule released the payment.
    pub due_ms: u64,
    /// The last state in the response to its submission.
    pub state: PaymentState,
    /// When its verdict or refusal arrived.
    pub finished_ms: Option<u64>,
}

/// The load of a [`Recording`].
#[derive(Clone, Copy, Debug)]
pub struct LoadOptions {
    /// Payments per second.
    pub rate: f64,
    /// Determines the payments, apart from their ids.
    pub seed: u64,
    /// The number of screening keys of each payment.
    pub size_class: SizeClass,
    /// The fraction of the payments that their senders try to void.
    pub void_fraction: f64,
}

/// The clients, the workload and the history so far.
pub struct Recorder {
    clients: Vec<Client>,
    /// The members whose gateways cheat. Nothing is expected of them.
    cheaters: Vec<String>,
    /// Chooses the senders.
    sender_workload: Workload,
    /// Indexed like `clients`.
    workloads: Vec<Workload>,
    /// The date of the workload.
    settlement_date: SettlementDate,
    /// The end of the listing before the first submission.
    first_position: u64,
    start: (Instant, u64),
    is_paused: AtomicBool,
    records: Mutex<Vec<Record>>,
    /// Indexed by payment.
    payments: Mutex<Vec<Progress>>,
    failures: Mutex<Vec<String>>,
}

/// Load and reads in progress. Dropping it cancels them.
pub struct Recording {
    recorder: Arc<Recorder>,
    load: JoinSet<()>,
    /// The task finishes its voids once the sender is dropped.
    voids: Option<(oneshot::Sender<()>, JoinSet<()>)>,
    readers: JoinSet<()>,
}

/// A finished recording.
pub struct History {
    /// The input of the history checker.
    pub records: Vec<Record>,
    /// The payments of the honest members.
    pub payments: Vec<Progress>,
    /// The requests that an honest gateway failed when it had to answer.
    pub failures: Vec<String>,
}

impl Recording {
    /// Starts the load of `options` through `clients`, which belong to distinct members and
    /// are those members' only clients. Whoever changes the policy must record it.
    pub async fn start(
        clients: Vec<Client>,
        cheaters: Vec<String>,
        options: LoadOptions,
    ) -> anyhow::Result<Self> {
        let LoadOptions { rate, seed, void_fraction, .. } = options;
        let recorder = Arc::new(Recorder::connect(clients, cheaters, options).await?);
        let (mut load, mut readers) = (JoinSet::new(), JoinSet::new());
        load.spawn(recorder.clone().apply_load(rate));
        let (stop_sender, stop_receiver) = oneshot::channel();
        let mut voids = JoinSet::new();
        voids.spawn(recorder.clone().void_payments(void_fraction, seed, stop_receiver));
        readers.spawn(recorder.clone().sample_payments(seed));
        readers.spawn(recorder.clone().exchange_advices());
        for client in recorder.list_readers() {
            readers.spawn(recorder.clone().follow_listing(client.clone()));
            readers.spawn(recorder.clone().follow_stream(client.clone()));
        }
        Ok(Self { recorder, load, voids: Some((stop_sender, voids)), readers })
    }

    /// The recorder, for further requests and for fault records.
    pub fn recorder(&self) -> &Arc<Recorder> {
        &self.recorder
    }

    /// Also reads the day's report and the holder counts periodically.
    pub fn follow_maintenance(&mut self) {
        self.readers.spawn(self.recorder.clone().follow_maintenance());
    }

    /// Stops the load, waits for the outstanding payments, and reads everything back. Every fault
    /// must have ended.
    pub async fn finish(mut self) -> History {
        self.stop_load().await;
        self.recorder.read_back(None).await;
        self.abort()
    }

    /// Stops the load, and waits for the outstanding payments and voids.
    pub async fn stop_load(&mut self) {
        self.load.shutdown().await;
        if let Some((stop_sender, voids)) = self.voids.take() {
            drop(stop_sender);
            voids.join_all().await;
        }
        let recorder = &self.recorder;
        let indices = 0..recorder.count_payments();
        let unfinished_count = recorder.wait_for_payments(indices, is_finished).await;
        if unfinished_count > 0 {
            recorder.add_failure(format!(
                "{unfinished_count} payments have no verdict or refusal {VERDICT_TIMEOUT:?} after \
                 the load stopped"
            ));
        }
    }

    /// Returns the history so far.
    pub fn abort(mut self) -> History {
        self.readers.abort_all();
        let recorder = &self.recorder;
        History {
            records: std::mem::take(&mut lock(&recorder.records)),
            payments: recorder.list_all_payments(),
            failures: lock(&recorder.failures).clone(),
        }
    }
}

impl Recorder {
    async fn connect(
        clients: Vec<Client>,
        cheaters: Vec<String>,
        LoadOptions { seed, size_class, .. }: LoadOptions,
    ) -> anyhow::Result<Self> {
        // The history records each read with its own failure.
        let clients =
            Vec::from_iter(clients.iter().map(|it| it.with_retry_timeout(Duration::ZERO)));
        let reader = clients.first().context("a recording needs at least one client")?;
        let genesis: Genesis = reader.get_genesis().await?;
        let members = genesis.create_member_directory()?;
        let (version, policy) = reader.get_policy().await?;
        let policy = Arc::new(policy);
        let start_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let settlement_date = get_current_date()?;
        let create_workload = |sender| {
            let options = WorkloadOptions {
                seed,
                id_prefix: format!("{start_ms:x}-"),
                settlement_date,
                size_class,
                sender,
            };
            Workload::new(members.clone(), policy.clone(), options)
        };
        let workloads = clients.iter().map(|client| {
            let name = client.get_member();
            create_workload(Some(members.get_id(name).context(format!("{name} is not a member"))?))
        });
        let recorder = Self {
            start: (Instant::now(), start_ms),
            sender_workload: create_workload(None)?,
            workloads: workloads.collect::<anyhow::Result<_>>()?,
            settlement_date,
            first_position: curlew_devnet::bench::find_listing_end(reader).await?,
            is_paused: AtomicBool::new(false),
            clients,
            cheaters,
            records: Mutex::default(),
            payments: Mutex::default(),
            failures: Mutex::default(),
        };
        recorder.add_record(start_ms, Event::Genesis(Box::new(genesis)));
        recorder.add_record(start_ms, Event::Policy { version, content: policy.encode() });
        Ok(recorder)
    }

    /// Returns the Unix time in milliseconds, advanced by a monotonic clock.
    pub fn now_ms(&self) -> u64 {
        self.start.1 + self.start.0.elapsed().as_millis() as u64
    }

    /// Records `event`, which lasted from `start_ms` until now.
    pub fn add_record(&self, start_ms: u64, event: Event) {
        let end_ms = self.now_ms();
        lock(&self.records).push(Record { start_ms, end_ms, event });
    }

    /// Records `event` as lasting from `start_ms` until [`Self::close_record`] gets the result.
    pub fn open_record(&self, start_ms: u64, event: Event) -> usize {
        let mut records = lock(&self.records);
        records.push(Record { start_ms, end_ms: u64::MAX, event });
        records.len() - 1
    }

    /// Ends the record at `index`.
    pub fn close_record(&self, index: usize) {
        // A submission can outlast `Recording::abort`, which takes the records.
        if let Some(record) = lock(&self.records).get_mut(index) {
            record.end_ms = self.now_ms();
        }
    }

    /// Returns the history so far.
    pub fn list_records(&self) -> Vec<Record> {
        lock(&self.records).clone()
    }

    /// The clients, in the order of [`Progress::client_index`].
    pub fn clients(&self) -> &[Client] {
        &self.clients
    }

    /// Returns the number of payments released so far, which is the index of the next one.
    pub fn count_payments(&self) -> usize {
        lock(&self.payments).len()
    }

    /// Returns those of the payments at `indices` that honest members sent.
    pub fn list_payments(&self, indices: Range<usize>) -> Vec<Progress> {
        let is_honest = |payment: &&Progress| self.is_honest(&self.clients[payment.client_index]);
        lock(&self.payments)[indices].iter().filter(is_honest).copied().collect()
    }

    /// Returns all payments that honest members sent.
    pub fn list_all_payments(&self) -> Vec<Progress> {
        self.list_payments(0..self.count_payments())
    }

    /// Waits up to [`VERDICT_TIMEOUT`] until the honest members' payments at `indices` satisfy
    /// `condition`, and returns the number that do not.
    pub async fn wait_for_payments(
        &self,
        mut indices: Range<usize>,
        condition: impl Fn(&Progress) -> bool,
    ) -> usize {
        let deadline = Instant::now() + VERDICT_TIMEOUT;
        let is_waiting = |payment: &Progress| {
            self.is_honest(&self.clients[payment.client_index]) && !condition(payment)
        };
        loop {
            let offset = lock(&self.payments)[indices.clone()].iter().position(is_waiting);
            indices.start += offset.unwrap_or(indices.len());
            if indices.is_empty() || Instant::now() >= deadline {
                return self.list_payments(indices).into_iter().filter(is_waiting).count();
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn is_honest(&self, client: &Client) -> bool {
        !self.is_cheater(client.get_member())
    }

    pub(crate) fn is_cheater(&self, member: &str) -> bool {
        self.cheaters.iter().any(|name| name == member)
    }

    fn generate_payment(&self, index: usize) -> PaymentRecord {
        let workload = &self.workloads[self.select_sender(index)];
        let mut payment = workload.generate_payment(index as u64);
        insert_canary(&mut payment, index as u64);
        payment
    }

    /// Returns the index of the client that sends the payment at `index`.
    fn select_sender(&self, index: usize) -> usize {
        usize::from(self.sender_workload.get_sender(index as u64).0) % self.clients.len()
    }

    /// Adds `description` to [`History::failures`].
    pub fn add_failure(&self, description: String) {
        lock(&self.failures).push(description);
    }
}

/// Whether `payment` has its verdict or is refused.
pub fn is_finished(payment: &Progress) -> bool {
    payment.finished_ms.is_some()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}
