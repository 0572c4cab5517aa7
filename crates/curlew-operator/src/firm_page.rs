//! Serves the web page from what an operator reads from the ledger nodes.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use curlew_api::{
    CustodySnapshot, DayReport, HolderSnapshot, Overview, Status, VerdictPage, VerdictQuery,
};
use curlew_http::{BackendError, PageBackend, Server, serve_firm_page};
use curlew_indexer::PaymentAges;
use curlew_indexer::holder_reports::count_holders;
use curlew_indexer::overview::{
    MaintenanceReport, list_failed_days, list_firms, read_violations, summarize_maintenance,
};
use curlew_indexer::staleness::list_stale_days;
use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_rules::SettlementDate;
use tokio::sync::{Mutex, MutexGuard};
use tokio::task::JoinHandle;

use crate::ledger_reader::LedgerReader;

/// The longest time that a request waits while the session receives blocks.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(10);
/// How long a request waits for the proof of recency, and an overview for the ledger's status.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(2);
/// The same without a recent block. The page must then still get its overviews, which name the outage.
const STALLED_LEDGER_TIMEOUT: Duration = Duration::from_millis(250);
/// An idle ledger makes a block each second.
const MAX_BLOCK_AGE: Duration = Duration::from_secs(5);
const HOLDER_COUNT_INTERVAL: Duration = Duration::from_secs(10);

/// A running server of the page.
pub struct FirmPage {
    /// The link, with its viewer token.
    pub url: String,
    backend: Arc<Backend>,
    _server: Server,
}

impl FirmPage {
    /// Starts to serve the page of the firm `firm_name` on the loopback `address`.
    pub fn start(
        reader: LedgerReader,
        firm_name: String,
        address: SocketAddr,
        validity: Duration,
    ) -> anyhow::Result<Self> {
        let state = State {
            reader,
            last_block: (0, Instant::now()),
            holders: None,
            status_query: None,
            maintenance: None,
            silent_auditors: BTreeSet::new(),
        };
        let backend = Arc::new(Backend { firm_name, state: state.into() });
        let (server, token) = serve_firm_page(address, backend.clone(), validity)?;
        Ok(Self {
            url: format!("http://{}/#token={token}", server.get_local_address()),
            backend,
            _server: server,
        })
    }

    /// Receives blocks for as long as it is polled.
    pub async fn follow_ledger(&self) -> std::convert::Infallible {
        loop {
            let State { reader, last_block, .. } = &mut *self.backend.state.lock().await;
            reader.follow_ledger(FOLLOW_INTERVAL).await;
            if reader.session.header().height != last_block.0 {
                *last_block = (reader.session.header().height, Instant::now());
            }
        }
    }
}

struct Backend {
    firm_name: String,
    state: Mutex<State>,
}

impl Backend {
    /// Returns the state, after an attempt to reach every block that is final now.
    async fn lock_state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock().await;
        state.reader.session.discard_recency();
        let timeout = state.get_ledger_timeout();
        state.reader.session.try_synchronize(timeout).await;
        state
    }
}

struct State {
    reader: LedgerReader,
    /// The latest height, and when it was first seen.
    last_block: (u64, Instant),
    /// The latest count, and when it ended.
    holders: Option<(HolderSnapshot, Instant)>,
    /// The latest finding that enough ledger nodes have confirmed.
    silent_auditors: BTreeSet<AuditorId>,
    /// A query that has outlasted its request. A later request takes its result.
    status_query: Option<JoinHandle<StatusReplies>>,
    maintenance: Option<MaintenanceReport>,
}

struct StatusReplies {
    /// The summary of the status, with its height and the time of its arrival.
    status: Option<(CustodySnapshot, u64, Instant)>,
    silent_auditors: Option<BTreeSet<AuditorId>>,
}

impl State {
    fn get_ledger_timeout(&self) -> Duration {
        match self.last_block.1.elapsed() < MAX_BLOCK_AGE {
            true => LEDGER_TIMEOUT,
            false => STALLED_LEDGER_TIMEOUT,
        }
    }

    /// Updates `maintenance` and `silent_auditors` if the ledger nodes answer within the timeout.
    async fn update_status(&mut self) -> anyhow::Result<()> {
        let (timeout, session) = (self.get_ledger_timeout(), &mut self.reader.session);
        let query = self.status_query.get_or_insert_with(|| {
            let (client, network) = (session.client().clone(), session.network().clone());
            let min_height = session.header().height;
            tokio::spawn(async move {
                let fetch_status = async {
                    let (source, status) = client.fetch_status(min_height).await?;
                    let snapshot = summarize_maintenance(&network, source, &status);
                    Some((snapshot, status.height, Instant::now()))
                };
                let (status, silent_auditors) =
                    futures::join!(fetch_status, client.fetch_silent_auditors());
                StatusReplies { status, silent_auditors }
            })
        });
        let Ok(replies) = session.run_query(|_| tokio::time::timeout(timeout, query)).await else {
            return Ok(());
        };
        self.status_query = None;
        let StatusReplies { status, silent_auditors } = replies?;
        if let Some(silent_auditors) = silent_auditors {
            self.silent_auditors = silent_auditors;
        }
        if let Some((snapshot, height, received_at)) = status {
            let block_age = match height <= self.last_block.0 {
                true => received_at.saturating_duration_since(self.last_block.1),
                false => Duration::ZERO,
            };
            let previous = self.maintenance.as_ref();
            self.maintenance =
                Some(MaintenanceReport::new(snapshot, received_at, block_age, previous));
        }
        Ok(())
    }

    async fn read_overview(&mut self, firm_name: String) -> anyhow::Result<Overview> {
        self.update_status().await?;
        let Self { reader, last_block, holders, silent_auditors, maintenance, .. } = self;
        let (header, network) = (reader.session.header().clone(), reader.session.network().clone());
        let ledger_height = header.height;
        let get_name = |&id: &AuditorId| network.get_name(NodeId::Auditor(id));
        if holders.as_ref().is_none_or(|(_, time)| time.elapsed() >= HOLDER_COUNT_INTERVAL) {
            let is_lost = |id: &_| header.suspended.contains(id) || silent_auditors.contains(id);
            let lost = BTreeSet::from_iter(network.auditors().filter(is_lost));
            let unavailable_auditors = lost.iter().map(get_name).collect();
            let counts = reader.read_replay(move |it, network| {
                count_holders(it.index(), it.base(), network, &lost, false)
            });
            let snapshot = HolderSnapshot {
                transactions_by_live_holder_count: counts.await?,
                unavailable_auditors,
                age_ms: 0,
            };
            *holders = Some((snapshot, Instant::now()));
        }
        let (summary, (violations, reaudit_failures)) = reader
            .read_replay(|it, network| {
                Ok((it.summary().clone(), read_violations(it.index(), network, it.summary())?))
            })
            .await?;
        let ages =
            PaymentAges::from_wall_clock(SystemTime::now(), reader.session.check_recency().is_ok());
        let stale_days = reader.read_replay(move |it, _| list_stale_days(it.index(), ages)).await?;
        let failed_days = reader.read_replay(|it, _| list_failed_days(it.index())).await?;
        let firms = list_firms(&network, &summary, &header.suspended, |node| match node {
            NodeId::Auditor(id) => !silent_auditors.contains(&id),
            _ => reader.session.is_connected(node),
        });
        Ok(Overview {
            status: Status {
                member: firm_name,
                ledger_height,
                policy_version: header.policy.map_or(0, |policy| policy.version),
                suspended_auditors: header.suspended.iter().map(get_name).collect(),
                next_position: header.next_position,
                incomplete: reader.session.check_recency().is_err(),
                ..Status::default()
            },
            is_current: last_block.1.elapsed() < MAX_BLOCK_AGE
                && reader.session.check_recency().is_ok(),
            not_ready_reason: header.policy.is_none().then(|| curlew_api::NO_POLICY_REASON.into()),
            next_position: header.next_position,
            ledger_quorum: network.firm_quorum(),
            firms,
            totals: summary.totals,
            violations,
            reaudit_failures,
            stale_days,
            failed_days: Some(failed_days),
            holders: holders.clone().map(|(it, time)| HolderSnapshot {
                age_ms: time.elapsed().as_millis() as u64,
                ..it
            }),
            custody: maintenance.as_ref().map(|report| report.to_snapshot(Instant::now())),
            ..Overview::default()
        })
    }
}

fn convert_error(error: anyhow::Error) -> BackendError {
    BackendError::Unavailable(format!("{error:#}"))
}

impl PageBackend for Backend {
    async fn get_overview(&self) -> Result<Overview, BackendError> {
        self.lock_state().await.read_overview(self.firm_name.clone()).await.map_err(convert_error)
    }

    async fn list_verdicts(&self, query: VerdictQuery) -> Result<VerdictPage, BackendError> {
        self.lock_state().await.reader.list_verdicts(&query).await.map_err(convert_error)
    }

    async fn get_certificate(&self, position: u64) -> Result<serde_json::Value, BackendError> {
        let certificate = self.lock_state().await.reader.get_certificate(position).await;
        Ok(serde_json::json!(
            certificate.map_err(convert_error)?.ok_or(BackendError::VerdictPending)?
        ))
    }

    async fn get_day_report(&self, date: SettlementDate) -> Result<DayReport, BackendError> {
        self.lock_state().await.reader.get_day_report(date, None).await.map_err(convert_error)
    }
}
