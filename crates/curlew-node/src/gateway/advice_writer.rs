//! The task that applies the state machine's commands to the advice log, and sends the log's write count
//! to the ledger nodes, or else to the auditors.
//!
//! A revert of the whole disk looks like a crash, so only state outside the member can reveal it. The
//! count is encrypted and sent at times that depend only on the public ledger, whether or not an advice was accepted.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use curlew_gateway::{
    AdviceCommand, AdviceResult, FIRST_ALIAS, IDLE_TICK_INTERVAL_MS, Presentation,
};
use curlew_ledger_client::{CounterGroup, LedgerClient};
use curlew_messages::FirmId;
use curlew_rules::MemberId;
use futures::future::Either;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::advice_log::{AdviceLog, StoredCounters};
use super::driver::{Driver, DriverHandle};
use super::storage::Storage;
use crate::process::Clock;

/// An acceptance waits for the next counter. See journal/idle-cost.md.
const COUNTER_INTERVAL_MS: u64 = 100;
/// More than are sent within the timeout of one.
const MAX_PENDING_COUNTER_COUNT: usize = 64;
/// One of several processes abstains while a write has taken this long, so that the others decide.
const WRITE_TIMEOUT: Duration = Duration::from_secs(4);
/// A start waits this long for absent auditors, if too few of the others can vouch for the log.
const ABSENT_AUDITOR_TIMEOUT: Duration = Duration::from_secs(20);
/// The longest time for which a new or emptied auditor lacks a counter, and so vouches for nothing.
const AUDITOR_REFRESH_INTERVAL: Duration = Duration::from_secs(30);
const AUDITOR_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_COMMANDS_PER_SYNC: usize = 1 << 16;

type Commands = mpsc::UnboundedReceiver<AdviceCommand>;

/// The result of the latest counter whose sending has ended.
#[derive(Clone, Copy, Default)]
struct SentCount {
    count: u64,
    /// Whether a quorum has stored it.
    is_stored: bool,
}

/// Compares the log with the ledger once the index is complete, and then applies `commands`. It holds
/// `batch_lock` while the log has marks that it may have to revoke.
pub(super) async fn run_advice_log(
    member: MemberId,
    storage: Storage,
    commands: Commands,
    ledger: Arc<LedgerClient>,
    mut driver: DriverHandle,
    batch_lock: Arc<Mutex<()>>,
) -> io::Result<()> {
    if driver.has_complete_index.wait_for(|&is_complete| is_complete).await.is_err() {
        return Ok(());
    }
    let log = storage.advices.clone();
    let mark_verified = || {
        driver.send_call(Box::new(|driver: &mut Driver| {
            driver.is_advice_log_verified = true;
            Ok(())
        }))
    };
    let (count_sender, sent_count) = watch::channel(SentCount::default());
    let mut first_count = sent_count.clone();
    let verify_and_send = async {
        let mut deadline = None;
        let counters = loop {
            match tokio::join!(
                ledger.read_advice_counters(CounterGroup::LedgerNodes),
                ledger.read_advice_counters(CounterGroup::Auditors)
            ) {
                (Some(ledger_nodes), Some(auditors)) => {
                    let network = ledger.get_network();
                    let auditor_count = network.auditors().count();
                    let counters = StoredCounters {
                        ledger_nodes,
                        auditors,
                        min_ledger_node_count: network.max_faulty_firm_count() + 1,
                        min_auditor_count: auditor_count.div_ceil(2),
                    };
                    let deadline = *deadline.get_or_insert(Instant::now() + ABSENT_AUDITOR_TIMEOUT);
                    if counters.auditors.len() >= auditor_count
                        || Instant::now() >= deadline
                        || !storage.needs_further_auditors(&counters)?
                    {
                        break counters;
                    }
                    mark_verified().await;
                }
                // Every request but a new advice works without the auditors' counters.
                (Some(_), None) => mark_verified().await,
                (None, _) => {}
            }
        };
        spawn_blocking(move || storage.verify_advice_log(&counters)).await??;
        // A snapshot of a ready gateway then shows that both groups must have a counter.
        let auditors = AuditorCounters { log: &log, ledger: &ledger, sent_count: 0.into() };
        let mark_and_refresh = async {
            let has_first_count = auditors.store_first_count().await?;
            let _ = first_count.changed().await;
            mark_verified().await;
            auditors.refresh_counters(has_first_count).await
        };
        tokio::try_join!(send_counters(member, &auditors, &driver, count_sender), mark_and_refresh)
    };
    let (position_sender, position_commands) = mpsc::unbounded_channel();
    let (alias_sender, alias_commands) = mpsc::unbounded_channel();
    tokio::select! {
        () = split_commands(commands, position_sender, alias_sender) => Ok(()),
        result = find_aliases(&log, alias_commands, &driver) => result,
        result = verify_and_send => result.map(drop),
        result = apply_commands(&log, position_commands, sent_count, &driver, &batch_lock) => result,
    }
}

/// Publishes each count to `sent_count` once a quorum has stored it, or its direct round has timed out.
async fn send_counters(
    member: MemberId,
    auditors @ &AuditorCounters { log, ledger, .. }: &AuditorCounters<'_>,
    driver: &DriverHandle,
    sent_count: watch::Sender<SentCount>,
) -> io::Result<()> {
    let (clock, mut last_count) = (Clock::start_aligned(COUNTER_INTERVAL_MS), 0);
    let ticks = stream::unfold(0, move |due_ms| async move {
        clock.sleep_until(due_ms).await;
        // The query starts before the counter exists, so a receipt for that has a height of the query.
        let start_round = |driver: &mut Driver| {
            let is_idle = driver.gateway.is_ledger_idle(driver.clock.now_ms());
            let interval_ms = if is_idle { IDLE_TICK_INTERVAL_MS } else { COUNTER_INTERVAL_MS };
            Ok((driver.start_passive_query(), interval_ms))
        };
        let (query_id, interval_ms) =
            driver.call(start_round).boxed().await.unwrap_or((None, COUNTER_INTERVAL_MS));
        Some((query_id, clock.get_next_tick_ms(clock.now_ms(), interval_ms)))
    });
    let swaps = ticks.boxed().map(|query_id| {
        let count = log.get_write_count();
        let (previous_count, counter) =
            (std::mem::replace(&mut last_count, count), log.seal_counter(count));
        let round = ledger.route_advice_counter(clock.get_unix_ms(), member, counter);
        async move {
            let Some(round) = round else {
                let fallback = async {
                    let result = auditors.store_count(count).await;
                    result.map(|is_stored| is_stored.then_some(())).transpose()
                };
                let group = match ledger.swap_advice_counter(counter, fallback).await {
                    Some(Either::Left(previous)) => {
                        log.check_counters(&previous, previous_count)?;
                        Some(CounterGroup::LedgerNodes)
                    }
                    Some(Either::Right(result)) => result.map(|()| Some(CounterGroup::Auditors))?,
                    None => None,
                };
                return io::Result::Ok(Some((count, group)));
            };
            // After a failure the next rounds are direct, and decide for this count too.
            let Some(heights) = ledger.collect_advice_counter(round).await else { return Ok(None) };
            if let Some(query_id) = query_id {
                report_heights(driver, query_id, heights).await;
            }
            Ok(Some((count, Some(CounterGroup::LedgerNodes))))
        }
    });
    let (mut counts, mut is_acknowledged) =
        (pin!(swaps.buffered(MAX_PENDING_COUNTER_COUNT)), false);
    while let Some(result) = counts.try_next().await? {
        let Some((count, group)) = result else { continue };
        if group == Some(CounterGroup::LedgerNodes) && !is_acknowledged {
            let writer = log.clone();
            spawn_blocking(move || writer.record_acknowledgement(CounterGroup::LedgerNodes))
                .await??;
            is_acknowledged = true;
        }
        sent_count.send_replace(SentCount { count, is_stored: group.is_some() });
    }
    Ok(())
}

/// Sends counters to the auditors: those that the ledger nodes do not store, and a periodic one. An auditor
/// without any has therefore lost its disk or is new, and does not vouch for the log.
struct AuditorCounters<'a> {
    log: &'a Arc<AdviceLog>,
    ledger: &'a LedgerClient,
    /// The greatest count that was sent to them. No later counter is lower.
    sent_count: AtomicU64,
}

impl AuditorCounters<'_> {
    /// Returns whether a majority has stored at least `count`.
    async fn store_count(&self, count: u64) -> io::Result<bool> {
        let previous_count = self.sent_count.fetch_max(count, Ordering::SeqCst);
        let counter = self.log.seal_counter(count.max(previous_count));
        match self.ledger.swap_group_counter(CounterGroup::Auditors, counter).await {
            Some(previous) => self.log.check_counters(&previous, previous_count).map(|()| true),
            None => Ok(false),
        }
    }

    /// Returns whether a majority has stored the first counter of the session, which the log then records.
    async fn store_first_count(&self) -> io::Result<bool> {
        let is_stored = self.store_count(self.log.get_write_count()).await?;
        if is_stored {
            let writer = self.log.clone();
            spawn_blocking(move || writer.record_acknowledgement(CounterGroup::Auditors)).await??;
        }
        Ok(is_stored)
    }

    async fn refresh_counters(&self, mut has_first_count: bool) -> io::Result<()> {
        while !has_first_count {
            sleep(AUDITOR_RETRY_DELAY).await;
            has_first_count = self.store_first_count().await?;
        }
        loop {
            sleep(AUDITOR_REFRESH_INTERVAL).await;
            self.store_count(self.log.get_write_count()).await?;
        }
    }
}

async fn report_heights(driver: &DriverHandle, query_id: u64, heights: Vec<(FirmId, u64)>) {
    let handle_heights = move |Driver { gateway, .. }: &mut Driver| {
        let barrier = gateway.read_barrier_mut();
        heights.into_iter().for_each(|(firm, height)| barrier.handle_reply(firm, query_id, height));
        Ok(())
    };
    driver.send_call(Box::new(handle_heights)).await;
}

/// Separates the reads of aliases. Behind a grant, which waits for the next counter, a return would reach the
/// ledger nodes in step with that counter.
async fn split_commands(
    mut commands: Commands,
    position_sender: mpsc::UnboundedSender<AdviceCommand>,
    alias_sender: mpsc::UnboundedSender<AdviceCommand>,
) {
    while let Some(command) = commands.recv().await {
        let is_alias = matches!(command, AdviceCommand::Find(FIRST_ALIAS..));
        let _ = if is_alias { &alias_sender } else { &position_sender }.send(command);
    }
}

/// Answers `commands`, which read aliases.
async fn find_aliases(
    log: &Arc<AdviceLog>,
    mut commands: Commands,
    driver: &DriverHandle,
) -> io::Result<()> {
    let mut waiting = Vec::new();
    while commands.recv_many(&mut waiting, MAX_COMMANDS_PER_SYNC).await > 0 {
        let abstentions = Vec::from_iter(waiting.drain(..).filter_map(|it| create_abstention(&it)));
        let aliases = Vec::from_iter(abstentions.iter().map(|it| it.position));
        let (reader, is_verified) = (log.clone(), log.is_verified());
        let mut read = spawn_blocking(move || {
            aliases
                .into_iter()
                .map(|it| reader.find_transaction(it))
                .collect::<io::Result<Vec<_>>>()
        });
        let Ok(results) = timeout(get_disk_timeout(log), &mut read).await else {
            report_results(driver, abstentions).await;
            let report = |results| report_results(driver, results);
            abstain_until(read, &mut commands, &mut waiting, report).await??;
            continue;
        };
        let mut results = results??;
        if !is_verified {
            replace_with_abstentions(&mut results, Presentation::Unknown);
        }
        report_results(driver, results).await;
    }
    Ok(())
}

fn get_disk_timeout(log: &AdviceLog) -> Duration {
    if log.replicas.count == 1 { Duration::MAX } else { WRITE_TIMEOUT }
}

/// Applies `commands` to `log` in order, with one sync for all that are waiting.
async fn apply_commands(
    log: &Arc<AdviceLog>,
    mut commands: Commands,
    mut sent_count: watch::Receiver<SentCount>,
    driver: &DriverHandle,
    batch_lock: &Mutex<()>,
) -> io::Result<()> {
    let mut waiting = Vec::new();
    while !waiting.is_empty() || commands.recv_many(&mut waiting, MAX_COMMANDS_PER_SYNC).await > 0 {
        let _guard = batch_lock.lock().await;
        let batch = Arc::<[_]>::from(std::mem::take(&mut waiting));
        let (writer, input, is_verified) = (log.clone(), batch.clone(), log.is_verified());
        let mut write = spawn_blocking(move || writer.apply_commands(&input));
        if let Ok(results) = timeout(get_disk_timeout(log), &mut write).await {
            let (mut results, write_count) = (results??, log.get_write_count());
            if !is_verified {
                // Only an answer from a confirmed mark is final before the comparison.
                replace_with_abstentions(&mut results, Presentation::Unknown);
            }
            let marked = list_marked_positions(&batch, &results);
            let is_stored = marked.is_empty()
                || (sent_count.wait_for(|it| it.count >= write_count).await)
                    .is_ok_and(|it| it.is_stored);
            let apply_to_marked = async |command: fn(u64) -> AdviceCommand| {
                let (writer, commands) =
                    (log.clone(), Vec::from_iter(marked.into_iter().map(command)));
                spawn_blocking(move || writer.apply_commands(&commands)).await?
            };
            if !is_stored {
                warn!(
                    "no quorum of ledger nodes or auditors has stored the advice counter; this process grants no advice"
                );
                replace_with_abstentions(&mut results, Presentation::First);
                apply_to_marked(AdviceCommand::Revoke).await?;
            } else if log.replicas.count == 1 {
                // The grant of a sole process is a majority.
                apply_to_marked(AdviceCommand::Confirm).await?;
            }
            report_results(driver, results).await;
            continue;
        }
        warn!(
            "a write to the advice log has taken {WRITE_TIMEOUT:?}; this process grants no advice until it ends"
        );
        report_results(driver, batch.iter().filter_map(create_abstention).collect()).await;
        let report = |results| report_results(driver, results);
        let results = abstain_until(write, &mut commands, &mut waiting, report).await??;
        // No coordinator has counted the marks of the late write.
        waiting
            .extend(list_marked_positions(&batch, &results).into_iter().map(AdviceCommand::Revoke));
    }
    Ok(())
}

/// Turns each of `results` with `presentation` into an abstention.
fn replace_with_abstentions(results: &mut [AdviceResult], presentation: Presentation) {
    let selected = results.iter_mut().filter(|it| it.presentation == presentation);
    selected.for_each(|result| result.presentation = Presentation::Unavailable);
}

/// Returns the positions that `commands` have marked, given their `results`.
fn list_marked_positions(commands: &[AdviceCommand], results: &[AdviceResult]) -> Vec<u64> {
    let answered = commands.iter().filter(|it| create_abstention(it).is_some()).zip(results);
    let marked = answered.filter(|(command, result)| {
        matches!(command, AdviceCommand::Grant(..)) && result.presentation == Presentation::First
    });
    marked.map(|(_, result)| result.position).collect()
}

/// Returns the output of `operation`. Until then it passes an abstention to `report` for each of `commands`
/// that has a result, and appends the others to `deferred`.
async fn abstain_until<T, Report: Future<Output = ()>>(
    operation: impl Future<Output = T>,
    commands: &mut Commands,
    deferred: &mut Vec<AdviceCommand>,
    mut report: impl FnMut(Vec<AdviceResult>) -> Report,
) -> T {
    let mut operation = pin!(operation);
    loop {
        tokio::select! {
            output = &mut operation => return output,
            Some(command) = commands.recv() => match create_abstention(&command) {
                Some(result) => report(vec![result]).await,
                None => deferred.push(command),
            },
        }
    }
}

/// Returns the result of `command` while the disk does not respond, if it has a result.
fn create_abstention(command: &AdviceCommand) -> Option<AdviceResult> {
    let (&AdviceCommand::Grant(position, ..) | &AdviceCommand::Find(position)) = command else {
        return None;
    };
    Some(AdviceResult { position, presentation: Presentation::Unavailable, transaction: None })
}

async fn report_results(driver: &DriverHandle, results: Vec<AdviceResult>) {
    let handle_results = move |Driver { gateway, .. }: &mut Driver| {
        results.into_iter().for_each(|result| gateway.handle_advice_result(result));
        Ok(())
    };
    driver.send_call(Box::new(handle_results)).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_reads_of_aliases_pass_the_grants() {
        use AdviceCommand::{Find, Grant};

        let [(sender, commands), (position_sender, positions), (alias_sender, aliases)] =
            [(); 3].map(|()| mpsc::unbounded_channel());
        [Grant(1, None, None), Find(FIRST_ALIAS), Find(1)]
            .into_iter()
            .for_each(|it| sender.send(it).unwrap());
        drop(sender);
        split_commands(commands, position_sender, alias_sender).await;
        let drain = |mut receiver: Commands| {
            Vec::from_iter(std::iter::from_fn(|| receiver.try_recv().ok()))
        };
        assert_eq!(drain(positions), [Grant(1, None, None), Find(1)]);
        assert_eq!(drain(aliases), [Find(FIRST_ALIAS)]);
    }

    #[tokio::test(start_paused = true)]
    async fn pending_operation_answers_grants_and_defers_revocations() {
        let (sender, mut commands) = mpsc::unbounded_channel();
        sender.send(AdviceCommand::Grant(1, None, None)).unwrap();
        sender.send(AdviceCommand::Revoke(2)).unwrap();
        let (mut deferred, mut actual) = (Vec::new(), Vec::new());
        let report = |results: Vec<AdviceResult>| {
            actual.extend(results.iter().map(|it| (it.position, it.presentation)));
            std::future::ready(())
        };
        abstain_until(tokio::time::sleep(WRITE_TIMEOUT), &mut commands, &mut deferred, report)
            .await;
        assert_eq!(actual, [(1, Presentation::Unavailable)]);
        assert_eq!(deferred, [AdviceCommand::Revoke(2)]);
    }
}
