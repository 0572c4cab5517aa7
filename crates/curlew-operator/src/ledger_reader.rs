//! Answers an operator's queries about verdicts, certificates and holders from the ledger nodes.
//!
//! It applies the verified blocks after the latest certified segment to an index in memory, and reads
//! that index with the gateway's functions. Older rows come from the segments, with their proofs.
//!
//! Without [`LedgerSession::check_recency`], it answers only with final facts.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use curlew_api::{
    DayReport, DayStatus, ExposurePage, ListedTransaction, ListingFilter, MAX_PAGE_LENGTH,
    PaymentState, Transaction, TransactionHolders, VerdictPage, VerdictQuery,
};
use curlew_indexer::holder_reports::{CLOSING_TIMEOUT, count_holders, get_holders};
use curlew_indexer::index::{BatchRecord, Index};
use curlew_indexer::listing::{read_filtered_page, read_transactions};
use curlew_indexer::replay::Replay;
use curlew_indexer::{PaymentAges, day_reports};
use curlew_ledger_client::{LedgerSession, QueryContext, RemoteBlobs, wait_for_response};
use curlew_messages::block::CertifiedEvent;
use curlew_messages::certificate::{DailyCertificate, ReauditCertificate, TransactionCertificate};
use curlew_messages::evidence::Evidence;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::LostTransaction;
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::reaudit::KeyEncodingStart;
use curlew_messages::maintenance::reaudit::Recording;
use curlew_messages::message::MAX_BLOCK_COUNT;
use curlew_messages::segment::{Floor, MAX_SEGMENT_BLOCK_COUNT};
use curlew_messages::{Network, NodeId};
use curlew_node::config::OperatorConfig;
use curlew_rules::{MemberId, Outcome, SettlementDate};
use curlew_segments::History;

use crate::session::Session;
use crate::{POLL_INTERVAL, progress};

/// With more blocks after its segment, the reader asks for a later segment.
const USUAL_BLOCK_COUNT: u64 = 2 * MAX_SEGMENT_BLOCK_COUNT;
/// The most blocks that the reader applies in memory.
const MAX_APPLIED_BLOCK_COUNT: u64 = 64 * MAX_SEGMENT_BLOCK_COUNT;
/// How long a new reader waits for the proof of recency before it reads only final facts.
const RECENCY_TIMEOUT: Duration = Duration::from_secs(10);

/// A session with the index that its last query read.
pub struct LedgerReader {
    pub(crate) session: LedgerSession,
    blobs: Arc<RemoteBlobs>,
    replay: Option<Replay>,
    /// The ledger's height when `replay` was opened.
    opening_height: u64,
}

impl LedgerReader {
    /// Connects with the key of `config`. Unlike a [`Session`], it needs only one ledger node, which must
    /// send a block within `timeout`.
    pub async fn connect(config: OperatorConfig, timeout: Duration) -> anyhow::Result<Self> {
        let (_spinner, configs) = (progress::create_spinner("connecting to the ledger"), [config]);
        let connection = Session::connect_with_timeout(&configs, RECENCY_TIMEOUT.min(timeout / 2));
        let session =
            tokio::time::timeout(timeout, connection).await.ok().with_context(|| {
                format!(
                    "no ledger node sent a block within {timeout:?}: the ledger is down or \
                 unreachable, or its roster lacks the operator's key"
                )
            })??;
        Ok(Self::new(session.ledger))
    }

    /// Wraps a `session` that has a block.
    pub fn new(session: LedgerSession) -> Self {
        Self {
            blobs: RemoteBlobs::new(session.client().clone()),
            session,
            replay: None,
            opening_height: 0,
        }
    }

    /// The wrapped session.
    pub fn session_mut(&mut self) -> &mut LedgerSession {
        &mut self.session
    }

    /// Returns the wrapped session.
    pub fn into_session(self) -> LedgerSession {
        self.session
    }

    /// The network at the roster of the latest block.
    pub fn network(&self) -> &Network {
        self.session.network()
    }

    /// Returns the first position that the latest block has not ordered.
    pub fn get_next_position(&self) -> u64 {
        self.session.header().next_position
    }

    /// Returns the member called `name`.
    pub fn find_member(&self, name: &str) -> anyhow::Result<MemberId> {
        let member = self.network().member_directory().get_id(name);
        if member.is_none() {
            self.session.check_recency()?;
        }
        member.with_context(|| format!("{name:?} is not a member of the network"))
    }

    /// Receives new blocks for about `duration`.
    pub async fn follow_ledger(&mut self, duration: Duration) {
        self.session.follow_ledger(duration).await;
    }

    /// Calls `read` with the index of all history up to the ledger's latest block.
    pub async fn read_index<T: Send + 'static>(
        &mut self,
        read: impl FnOnce(&Index, &Network) -> io::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        self.session.check_recency()?;
        self.read_prefix(read).await
    }

    /// Like [`Self::read_index`], but the ledger may have later blocks.
    async fn read_prefix<T: Send + 'static>(
        &mut self,
        read: impl FnOnce(&Index, &Network) -> io::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        self.read_replay(|replay, network| read(replay.index(), network)).await
    }

    /// Returns at most `limit` payments that `filter` selects, from `from` up to the first undecided position.
    pub async fn list_transactions(
        &mut self,
        from: u64,
        limit: usize,
        filter: ListingFilter,
    ) -> anyhow::Result<VerdictPage> {
        let mut page = self
            .read_prefix(move |index, network| {
                read_filtered_page(
                    index,
                    KeyEncodingStart::from_network(network),
                    from,
                    limit,
                    filter,
                )
            })
            .await?;
        if let Err(error) = self.session.check_recency() {
            page = page.into_incomplete(from, filter).ok_or(error)?;
        }
        let transactions = page.transactions.into_iter().map(|it| self.describe_transaction(it));
        Ok(VerdictPage { transactions: transactions.collect(), next: page.next })
    }

    /// Returns the page that a gateway serves for `query`.
    pub async fn list_verdicts(&mut self, query: &VerdictQuery) -> anyhow::Result<VerdictPage> {
        let member = query.member.as_deref().map(|name| self.find_member(name)).transpose()?;
        let limit = query.limit.unwrap_or(MAX_PAGE_LENGTH);
        self.list_transactions(query.from, limit, query.to_filter(member)).await
    }

    /// Returns `listed` with the name of its member.
    pub fn describe_transaction(&self, listed: ListedTransaction) -> Transaction {
        listed.to_transaction(self.network().get_name(NodeId::Gateway(listed.member)))
    }

    /// Returns the accepted payments among `positions`.
    pub async fn get_transactions(
        &mut self,
        positions: Vec<u64>,
    ) -> anyhow::Result<Vec<ListedTransaction>> {
        self.read_prefix(move |index, network| {
            read_transactions(index, KeyEncodingStart::from_network(network), &positions)
        })
        .await
    }

    /// Returns the verified certificate of the payment at `position`, or `None` while its verdict
    /// is pending.
    pub async fn get_certificate(
        &mut self,
        position: u64,
    ) -> anyhow::Result<Option<TransactionCertificate>> {
        let batch = self.get_batch(position).await?.filter(|batch| !batch.is_statement(position));
        let batch = match batch.as_ref().map(|batch| (batch, batch.get_state(position))) {
            Some((batch, PaymentState::Accepted { outcome: Some(_), .. })) => batch,
            Some((_, PaymentState::Accepted { .. } | PaymentState::Pending)) => return Ok(None),
            Some((_, PaymentState::WrittenOff { .. })) => {
                bail!("position {position} was written off without a verdict")
            }
            _ => {
                self.session.check_recency()?;
                bail!("no accepted transaction has position {position}")
            }
        };
        let find_void = move |replay: &Replay, network: &Network| {
            Ok(replay.void_events().find_event(network, position))
        };
        let void = &self.read_replay(find_void).await?;
        if batch.needs_void_event(position) && void.is_none() {
            return Ok(None);
        }
        let fetch = |QueryContext { client, network, beacon_key, .. }| async move {
            let assemble = |mut evidence: Evidence| {
                evidence.window_end = void.clone().or(evidence.window_end);
                (evidence.assemble(&network, &beacon_key, position))
                    .filter(|certificate| !certificate.claims.provisional)
                    .filter(|it| !batch.supersedes_finality(position, it.claims.finality))
            };
            let floor = Floor::default();
            client
                .fetch_certificate(&network, &beacon_key, (batch, position), floor, assemble)
                .await
        };
        wait_for_response(self.session.retry_query(fetch)).await.map(Some)
    }

    /// Returns the accepted payment or part of a statement at `position`, as a write-off names it.
    pub async fn describe_lost_transaction(
        &mut self,
        position: u64,
    ) -> anyhow::Result<LostTransaction> {
        let batch = self.get_batch(position).await?.filter(|batch| {
            let state = batch.get_state(position);
            state.get_position().is_some() && state.get_outcome() != Some(Outcome::IllFormed)
        });
        let batch = batch.with_context(|| {
            format!("no accepted, well-formed transaction has position {position}")
        })?;
        let chunk = self.read_replay(move |replay, _| {
            replay.base().map_or(Ok(None), |history| history.read_commitments(position))
        });
        let terms = match chunk.await? {
            Some((_, commitments)) => commitments.get_row(position).0,
            None => wait_for_response(self.session.get_terms(&batch, position)).await?,
        };
        Ok(LostTransaction { position, member: batch.member, terms })
    }

    /// Returns the member that submitted each of `positions`, all of which are ordered.
    pub async fn list_senders(&mut self, positions: Range<u64>) -> anyhow::Result<Vec<MemberId>> {
        wait_for_response(async {
            while self.get_next_position() < positions.end {
                self.follow_ledger(POLL_INTERVAL).await;
            }
        })
        .await?;
        self.read_prefix(move |index, _| index.list_senders(positions)).await
    }

    /// Counts the accepted payments at the disjoint `ranges` of positions.
    pub async fn count_payments(&mut self, ranges: Vec<Range<u64>>) -> anyhow::Result<u64> {
        self.read_prefix(move |index, _| {
            let mut payment_count = 0;
            for range in ranges {
                for batch in index.scan_batches(range.start) {
                    let BatchRecord { first_position, accepted, statements, .. } = batch?;
                    if first_position >= range.end {
                        break;
                    }
                    let is_in_range = |&it: &usize| range.contains(&(first_position + it as u64));
                    payment_count +=
                        (accepted - statements).iter().filter(is_in_range).count() as u64;
                }
            }
            Ok(payment_count)
        })
        .await
    }

    /// Returns the verified certificate of the re-audit verdict that `recording` has for `position`.
    pub async fn get_reaudit_certificate(
        &mut self,
        recording: &CertifiedEvent,
        position: u64,
    ) -> anyhow::Result<ReauditCertificate> {
        let certificate = match Recording::from_event(&recording.event) {
            Some(Recording::Summarized(signed)) => {
                let senders = self.list_senders(signed.summary.get_sender_chunk(position)).await?;
                let (network, beacon_key) = (self.network(), self.session.beacon_key());
                ReauditCertificate::from_summary(network, beacon_key, recording, &senders, position)
            }
            _ => {
                wait_for_response(self.session.get_reaudit_certificate(recording, position)).await?
            }
        };
        certificate.with_context(|| format!("the event has no verdict of position {position}"))
    }

    /// Counts the retained payments by their live holders outside `lost`.
    pub async fn count_holders(
        mut self,
        lost: BTreeSet<AuditorId>,
    ) -> anyhow::Result<BTreeMap<u8, u64>> {
        let are_closed = self.wait_until_closed(0..self.get_next_position()).await?;
        self.read_replay(move |it, network| {
            count_holders(it.index(), it.base(), network, &lost, !are_closed)
        })
        .await
    }

    /// Returns the holders of the payment at `position`, if it is retained and its batch is closed.
    pub async fn get_holders(
        mut self,
        position: u64,
    ) -> anyhow::Result<Option<TransactionHolders>> {
        ensure!(
            self.wait_until_closed(position..position.saturating_add(1)).await?,
            "the ledger has not recorded the holders of position {position} yet"
        );
        self.read_index(move |index, network| get_holders(index, network, position)).await
    }

    /// Returns the latest verdicts of `date`, of all members or of `member`.
    pub async fn get_day_report(
        &mut self,
        date: SettlementDate,
        member: Option<MemberId>,
    ) -> anyhow::Result<DayReport> {
        self.read_day(date, move |index, network| {
            let ages = PaymentAges::from_wall_clock(SystemTime::now(), true);
            day_reports::read_report(index, network, ages, date, member)
        })
        .await
    }

    /// Returns the intraday verdicts of `date` from checkpoint `from` on.
    pub async fn list_exposure_verdicts(
        &mut self,
        date: SettlementDate,
        member: Option<MemberId>,
        from: u64,
    ) -> anyhow::Result<ExposurePage> {
        let read = move |index: &_, network: &_| {
            day_reports::read_exposure_page(index, network, date, member, from)
        };
        // An intraday verdict is final, so only the end of the listing needs a recent block.
        match self.read_prefix(read).await? {
            page if page.next > from => Ok(page),
            _ => self.read_day(date, read).await,
        }
    }

    /// Returns the certificate of the verdict on `group` at `checkpoint`, or else of its latest one.
    pub async fn get_daily_certificate(
        mut self,
        group: Group,
        checkpoint: Option<u64>,
    ) -> anyhow::Result<DailyCertificate> {
        let read = move |index: &_, _: &_| day_reports::read_events(index, group, checkpoint);
        let events = match self.read_prefix(read).await? {
            Some(events) if checkpoint.is_some() => Some(events),
            _ => self.read_day(group.date, read).await?,
        };
        let [selection, completion] =
            events.context("the member has no such verdict in this currency on this date")?;
        let beacon_key = self.session.beacon_key();
        Ok(DailyCertificate::assemble(self.network(), beacon_key, selection, completion, group)?)
    }

    /// Calls `read`, which reads about `date`. Only a closed day needs no proof of recency.
    async fn read_day<T: Send + 'static>(
        &mut self,
        date: SettlementDate,
        read: impl FnOnce(&Index, &Network) -> io::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        if let Err(error) = self.session.check_recency()
            && self.read_prefix(move |index, _| index.get_day(date)).await?.0 != DayStatus::Closed
        {
            return Err(error);
        }
        self.read_prefix(read).await
    }

    async fn get_batch(&mut self, position: u64) -> anyhow::Result<Option<BatchRecord>> {
        self.read_prefix(move |index, _| index.get_batch(position)).await
    }

    /// Returns whether the batches at `positions` close within [`CLOSING_TIMEOUT`].
    async fn wait_until_closed(
        &mut self,
        Range { start, end }: Range<u64>,
    ) -> anyhow::Result<bool> {
        self.session.check_recency()?;
        let deadline = Instant::now() + CLOSING_TIMEOUT;
        while self.read_replay(move |replay, _| Ok(replay.has_open_batch(start..end))).await? {
            if Instant::now() >= deadline {
                return Ok(false);
            }
            self.follow_ledger(POLL_INTERVAL).await;
        }
        Ok(true)
    }

    /// Applies the blocks up to the session's latest one, and calls `read`.
    pub(crate) async fn read_replay<T: Send + 'static>(
        &mut self,
        read: impl FnOnce(&Replay, &Network) -> io::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let height = self.session.header().height;
        let mut replay = match self.replay.take() {
            Some(replay) if height - self.opening_height < USUAL_BLOCK_COUNT => replay,
            _ => self.open_replay(height.saturating_sub(USUAL_BLOCK_COUNT)).await?,
        };
        let replay = wait_for_response(async {
            while replay.height() < height {
                replay = self.advance_replay(replay).await?;
            }
            // The session must know the roster of every applied block.
            while self.session.header().height < replay.height() {
                self.session.poll().await;
            }
            anyhow::Ok(replay)
        })
        .await??;
        let network = self.session.network().clone();
        let output;
        (output, self.replay) =
            self.run_blocking(move || Ok((read(&replay, &network)?, Some(replay)))).await?;
        Ok(output)
    }

    /// Starts from a segment that covers `min_height`, or else from the latest that any node shows.
    async fn open_replay(&mut self, min_height: u64) -> anyhow::Result<Replay> {
        self.opening_height = self.session.header().height;
        let latest = self.session.run_query(|context| async move {
            context.client.fetch_latest_segment(&context.verifier, min_height).await
        });
        let header = latest.await.map(|segment| segment.header);
        let (covered_height, height) = (header.map_or(0, |it| it.last_height), self.opening_height);
        ensure!(
            height <= covered_height + MAX_APPLIED_BLOCK_COUNT,
            "the ledger nodes have built the segments of only {covered_height} of {height} blocks; \
             try again later, or ask a member's gateway"
        );
        let base = header.map(|header| History { header, source: self.blobs.clone() });
        self.run_blocking(|| Replay::open(base)).await
    }

    /// Applies the next blocks. If no node has them, they may be pruned, so it starts again.
    async fn advance_replay(&mut self, mut replay: Replay) -> anyhow::Result<Replay> {
        let height = replay.height() + 1;
        let blocks = self.session.run_query(|context| async move {
            context.client.fetch_blocks(&context.verifier, height, MAX_BLOCK_COUNT).await
        });
        let Some(blocks) = blocks.await else {
            self.follow_ledger(POLL_INTERVAL).await;
            return self.open_replay(u64::MAX).await;
        };
        let apply =
            move || blocks.iter().try_for_each(|it| replay.apply_block(it)).map(|()| replay);
        self.run_blocking(apply).await
    }

    /// Calls `function` on another thread, and routes the replies that it waits for.
    async fn run_blocking<T: Send + 'static>(
        &mut self,
        function: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        Ok(self.session.run_query(|_| tokio::task::spawn_blocking(function)).await??)
    }
}
