//! Answers an operator's queries about verdicts, certificates and holders from the ledger nodes.
//!
//! It verifies every block, applies the ones that a query needs to an index in memory, and reads
//! that index with the gateway's functions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Context;
use curlew_api::{
    DayReport, DayStatus, ExposurePage, ListedTransaction, Page, PaymentState, TransactionHolders,
};
use curlew_follower::FIRST_HEIGHT;
use curlew_indexer::day_reports;
use curlew_indexer::holder_reports::{CLOSING_TIMEOUT, count_holders, get_holders};
use curlew_indexer::listing::read_page;
use curlew_indexer::replay::Replay;
use curlew_ledger_client::{LedgerSession, wait_for_response};
use curlew_messages::Network;
use curlew_messages::block::CertifiedBlock;
use curlew_messages::certificate::Certificate;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{CheckpointEvent, DailyCertificate};
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::{LostTransaction, MaintenanceEvent};
use curlew_messages::message::MAX_BLOCK_COUNT;
use curlew_rules::{MemberId, Outcome, SettlementDate};

/// The positions whose batches are in memory together while holders are counted.
const COUNTED_POSITION_COUNT: u64 = 1 << 20;
/// How many of the latest blocks are searched first for the final verdicts of a day.
const FIRST_DAY_SEARCH_BLOCK_COUNT: u64 = 4096;
/// The factor by which that number grows until the search succeeds or covers the ledger.
const DAY_SEARCH_GROWTH: u64 = 8;
/// How long new blocks are awaited before open batches are read again.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A session with the batches that its last query read.
pub struct LedgerReader {
    session: LedgerSession,
    replay: Replay,
    /// The replay has the batches that end at or after this position, up to `next_height`.
    first_position: u64,
    /// The next block to apply, unless no batch has been read.
    next_height: Option<u64>,
    /// The replay has the re-audit verdicts of its batches up to this block.
    reaudit_height: u64,
}

impl LedgerReader {
    /// Wraps a `session` that is synchronized.
    pub fn new(session: LedgerSession) -> Self {
        Self {
            session,
            replay: Replay::default(),
            first_position: 0,
            next_height: None,
            reaudit_height: 0,
        }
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
        let member = self.network().find_member(name);
        member.with_context(|| format!("{name:?} is not a member of the network"))
    }

    /// Receives new blocks for about `duration`.
    pub async fn follow_ledger(&mut self, duration: Duration) {
        self.session.follow_ledger(duration).await;
    }

    /// Returns the payments at `positions`, up to the first undecided position. Positions below them
    /// stay available to [`Self::get_transaction`] from `retained_position` on.
    pub async fn list_transactions(
        &mut self,
        positions: Range<u64>,
        retained_position: u64,
    ) -> anyhow::Result<Page> {
        self.load_batches(retained_position..positions.end).await?;
        self.load_reaudits().await?;
        let limit = (positions.end - positions.start) as usize;
        let mut page = read_page(self.replay.index(), positions.start, limit)?;
        page.transactions.retain(|transaction| transaction.position < positions.end);
        page.next = page.next.min(positions.end);
        Ok(page)
    }

    /// Returns the current state of a payment that [`Self::list_transactions`] has listed.
    pub fn get_transaction(&self, position: u64) -> anyhow::Result<Option<ListedTransaction>> {
        Ok(read_page(self.replay.index(), position, 1)?.transactions.pop())
    }

    /// Returns the verified certificate of the payment at `position`, or `None` while its verdict
    /// is pending.
    pub async fn get_certificate(&mut self, position: u64) -> anyhow::Result<Option<Certificate>> {
        self.load_batches(position..position.saturating_add(1)).await?;
        let batch = self.replay.index().get_batch(position)?;
        let batch = batch.filter(|batch| !batch.is_statement(position));
        match batch.as_ref().map(|batch| (batch, batch.get_state(position))) {
            Some((batch, PaymentState::Accepted { outcome: Some(_), .. })) => {
                wait_for_response(self.session.get_certificate(batch, position)).await.map(Some)
            }
            Some((_, PaymentState::Accepted { .. } | PaymentState::Pending)) => Ok(None),
            Some((_, PaymentState::WrittenOff { .. })) => {
                anyhow::bail!("position {position} was written off without a verdict")
            }
            _ => anyhow::bail!("no accepted transaction has position {position}"),
        }
    }

    /// Returns the accepted payment or part of a statement at `position`, as a write-off names it.
    pub async fn describe_lost_transaction(
        &mut self,
        position: u64,
    ) -> anyhow::Result<LostTransaction> {
        self.load_batches(position..position.saturating_add(1)).await?;
        let batch = self.replay.index().get_batch(position)?.filter(|batch| {
            let state = batch.get_state(position);
            state.get_position().is_some() && state.get_outcome() != Some(Outcome::IllFormed)
        });
        let batch = batch.with_context(|| {
            format!("no accepted, well-formed transaction has position {position}")
        })?;
        let terms = wait_for_response(self.session.get_terms(&batch, position)).await?;
        Ok(LostTransaction { position, member: batch.member, terms })
    }

    /// Returns the wrapped session.
    pub fn into_session(self) -> LedgerSession {
        self.session
    }

    /// Counts the retained payments by their live holders outside `lost`, and calls
    /// `report_progress` with the numbers of read and of all positions.
    pub async fn count_holders(
        mut self,
        lost: &BTreeSet<AuditorId>,
        report_progress: impl Fn(u64, u64),
    ) -> anyhow::Result<BTreeMap<u8, u64>> {
        let positions = self.load_holder_events().await?..self.get_next_position();
        let mut counts = BTreeMap::new();
        for start in positions.clone().step_by(COUNTED_POSITION_COUNT as usize) {
            report_progress(start - positions.start, positions.end - positions.start);
            let part = start..positions.end.min(start + COUNTED_POSITION_COUNT);
            self.load_closed_batches(part.clone()).await?;
            count_holders(self.replay.index(), self.network(), lost, part, &mut counts)?;
        }
        Ok(counts)
    }

    /// Returns the holders of the payment at `position`, if it is retained and its batch is closed.
    pub async fn get_holders(
        mut self,
        position: u64,
    ) -> anyhow::Result<Option<TransactionHolders>> {
        self.load_holder_events().await?;
        anyhow::ensure!(
            self.load_closed_batches(position..position.saturating_add(1)).await?,
            "the ledger has not recorded the holders of position {position} yet"
        );
        Ok(get_holders(self.replay.index(), self.network(), position)?)
    }

    /// Returns the latest verdicts of `date`, of all members or of `member`.
    pub async fn get_day_report(
        mut self,
        date: SettlementDate,
        member: Option<MemberId>,
    ) -> anyhow::Result<DayReport> {
        self.load_latest_verdicts(date).await?;
        Ok(day_reports::read_report(self.replay.index(), self.network(), date, member)?)
    }

    /// Returns the intraday verdicts of `date` from checkpoint `from` on. A `from` other than 0
    /// continues the previous call.
    pub async fn list_exposure_verdicts(
        &mut self,
        date: SettlementDate,
        member: Option<MemberId>,
        from: u64,
    ) -> anyhow::Result<ExposurePage> {
        if from == 0 {
            self.load_day(date, 0).await?;
        }
        let index = self.replay.index();
        Ok(day_reports::read_exposure_page(index, self.network(), date, member, from)?)
    }

    /// Returns the certificate of the verdict on `group` at `checkpoint`, or else of its latest one.
    pub async fn get_daily_certificate(
        mut self,
        group: Group,
        checkpoint: Option<u64>,
    ) -> anyhow::Result<DailyCertificate> {
        match checkpoint {
            Some(_) => self.load_day(group.date, 0).await?,
            None => self.load_latest_verdicts(group.date).await?,
        }
        let [selection, completion] =
            day_reports::read_events(self.replay.index(), group, checkpoint)?
                .context("the member has no such verdict in this currency on this date")?;
        let beacon_key = self.session.beacon_key();
        Ok(DailyCertificate::assemble(self.network(), beacon_key, selection, completion, group)?)
    }

    /// Loads the batches at `positions`, and returns whether all close within [`CLOSING_TIMEOUT`].
    async fn load_closed_batches(&mut self, positions: Range<u64>) -> anyhow::Result<bool> {
        self.load_batches(positions.clone()).await?;
        let deadline = Instant::now() + CLOSING_TIMEOUT;
        while self.replay.has_open_batch(positions.clone()) {
            if Instant::now() >= deadline {
                return Ok(false);
            }
            self.follow_ledger(POLL_INTERVAL).await;
            self.load_batches(positions.clone()).await?;
        }
        Ok(true)
    }

    /// Applies blocks until the batches at `positions` are settled or no block is left, and discards
    /// the earlier batches.
    async fn load_batches(&mut self, positions: Range<u64>) -> anyhow::Result<()> {
        anyhow::ensure!(positions.start >= self.first_position, "the reader cannot move backward");
        self.first_position = positions.start;
        let mut height = match self.next_height {
            Some(height) => height,
            None => {
                // A transaction is re-audited after the block that ordered it.
                self.reaudit_height = self.find_ordering_height(positions.start).await?;
                self.reaudit_height
            }
        };
        let latest_height = self.session.header().height;
        while height <= latest_height && self.replay.get_first_unsettled_position() < positions.end
        {
            for block in self.get_blocks(height, MAX_BLOCK_COUNT).await? {
                self.replay.apply_batch_events(&block)?;
                height += 1;
            }
        }
        self.next_height = Some(height);
        self.replay.discard_batches(positions.start);
        Ok(())
    }

    /// Returns the height of the block that ordered `position`, or else that of the latest block.
    async fn find_ordering_height(&mut self, position: u64) -> anyhow::Result<u64> {
        let (mut low, mut high) = (FIRST_HEIGHT, self.session.header().height);
        while low < high {
            let middle = low.midpoint(high);
            let header = &self.get_blocks(middle, 1).await?[0].result.header;
            // Positions start at 1, so the blocks without any are skipped also for position 0.
            if header.next_position > position.max(1) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        Ok(low)
    }

    /// Applies the re-audit events after `reaudit_height`.
    async fn load_reaudits(&mut self) -> anyhow::Result<()> {
        let is_selected = |event: &MaintenanceEvent| {
            matches!(event, MaintenanceEvent::Reaudited(_) | MaintenanceEvent::ReauditAdvanced(_))
        };
        let (replay, latest_height) = (&mut self.replay, self.session.header().height);
        let apply = |block| Ok(replay.apply_maintenance_events(&block, is_selected)?);
        self.session.visit_maintenance_blocks(self.reaudit_height, apply).await?;
        self.reaudit_height = latest_height;
        Ok(())
    }

    /// Applies every move, loss and expiry, and returns the first retained position.
    async fn load_holder_events(&mut self) -> anyhow::Result<u64> {
        let is_selected = |event: &MaintenanceEvent| {
            matches!(
                event,
                MaintenanceEvent::Reshare(..)
                    | MaintenanceEvent::Expired(_)
                    | MaintenanceEvent::Lost(..)
                    | MaintenanceEvent::DiskRecorded(_)
            )
        };
        let replay = &mut self.replay;
        let apply = |block| Ok(replay.apply_maintenance_events(&block, is_selected)?);
        self.session.visit_maintenance_blocks(0, apply).await?;
        Ok(self.replay.index().get_retained_start()?)
    }

    /// The final verdicts of a day are in one event, so the search for them starts at the ledger's
    /// end. Those of an open day need every checkpoint.
    async fn load_latest_verdicts(&mut self, date: SettlementDate) -> anyhow::Result<()> {
        let mut block_count = FIRST_DAY_SEARCH_BLOCK_COUNT;
        loop {
            let after_height = self.session.header().height.saturating_sub(block_count);
            self.load_day(date, after_height).await?;
            let (status, verdicts) = self.replay.index().get_day(date)?;
            let is_complete = |checkpoint| self.replay.index().get_checkpoint_events(checkpoint);
            let events = verdicts.values().next().map(|indexed| is_complete(indexed.checkpoint));
            let is_final = status == DayStatus::Closed && events.transpose()?.flatten().is_some();
            if is_final || after_height == 0 {
                return Ok(());
            }
            block_count *= DAY_SEARCH_GROWTH;
        }
    }

    /// Replaces the index by the calendar and the checkpoints that judge `date` after `after_height`.
    async fn load_day(&mut self, date: SettlementDate, after_height: u64) -> anyhow::Result<()> {
        let is_selection = |event: &MaintenanceEvent| {
            matches!(event, MaintenanceEvent::Checkpoint(_, CheckpointEvent::Selected(_)))
        };
        let is_judgement = |event: &MaintenanceEvent| {
            matches!(event, MaintenanceEvent::Checkpointed(completion)
                if completion.report.closed_date == Some(date)
                    || completion.report.verdicts.iter().any(|it| it.group.date == date))
        };
        // One attempt runs at a time, so a checkpoint's committee is the latest that was drawn.
        let (mut replay, mut selection) = (Replay::default(), None);
        let apply = |block: CertifiedBlock| {
            replay.apply_maintenance_events(&block, |event| {
                is_judgement(event) || matches!(event, MaintenanceEvent::Day(_))
            })?;
            if block.result.list_maintenance_events().any(is_judgement)
                && let Some(selection) = &selection
            {
                replay.apply_maintenance_events(selection, is_selection)?;
            }
            if block.result.list_maintenance_events().any(is_selection) {
                selection = Some(block);
            }
            Ok(())
        };
        self.session.visit_maintenance_blocks(after_height, apply).await?;
        (self.replay, self.next_height) = (replay, None);
        Ok(())
    }

    async fn get_blocks(
        &mut self,
        first_height: u64,
        count: usize,
    ) -> anyhow::Result<Vec<CertifiedBlock>> {
        wait_for_response(self.session.get_blocks(first_height, count)).await
    }
}
