//! Applies finalized blocks in order, on a dedicated thread, and takes and restores snapshots.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::certifier::Certifier;
use super::key_generation::KeyGeneration;
use super::membership::{Membership, MembershipState};
use super::snapshots::{Position, Snapshot, Writer};
use crate::block::HashedBlock;
use crate::chain::{Candidate, Tip};
use crate::handover::EpochStart;
use crate::messages::SignatureShare;
use crate::network::Receiver;
use crate::node::{BeaconSetup, Node};
use crate::storage::{Certification, Commit, StoredSnapshot};
use crate::sync::{download_snapshot, obtain_block, prefetch_ancestors};
use crate::{ConsensusError, MAX_RESULT_BYTES, SigningRule, StateMachine, codec};

/// Blocks between two syncs of the archive's index. After a power loss of every node, each block
/// that no index lists is certified again, which takes a round of signature shares.
const ARCHIVE_SYNC_INTERVAL_BLOCKS: u64 = 32;
/// With more finalized blocks waiting, peers probably hold the complete signatures.
const CATCH_UP_BACKLOG: usize = 4;
/// The blocks from which the size of the missing ones below them is estimated.
const SIZE_SAMPLE_COUNT: usize = 16;
/// A finalized block that peers no longer find by digest has been superseded by a later one.
const TIP_FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long without an executed block, the peers may have pruned what the executor waits for.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

enum Phase {
    KeyGeneration(Box<KeyGeneration>),
    Application(Box<Certifier>),
}

/// How a block's signature is obtained.
enum Source {
    Archive(Commit),
    Network { is_catching_up: bool },
}

struct Executor<M> {
    node: Arc<Node>,
    machine: M,
    shares: Receiver<SignatureShare>,
    phase: Phase,
    position: Position,
    /// Set from the execution of an epoch's last block until its handover.
    next_membership: Option<Membership>,
    writer: Writer,
    /// The state before the block in execution, whose certificate will show that it has not diverged.
    unchecked_snapshot: Option<StoredSnapshot>,
    /// [`StateMachine::has_earlier_rules`] of the restored snapshot, until a quorum has no later one.
    has_earlier_rules: bool,
}

/// Recovers the state from disk, and then follows the finalized chain.
pub async fn run_executor(
    node: Arc<Node>,
    machine: impl StateMachine,
    shares: Receiver<SignatureShare>,
    snapshot: Option<StoredSnapshot>,
) -> Result<(), ConsensusError> {
    let key_generation = KeyGeneration::new(node.config.clone());
    *node.key_message.lock() = key_generation.get_message();
    let genesis_digest = node.chain.genesis_digest;
    let mut executor = Executor {
        node,
        machine,
        shares,
        phase: Phase::KeyGeneration(Box::new(key_generation)),
        position: Position {
            height: 0,
            epoch: 0,
            view: 0,
            block_digest: genesis_digest,
            commit_digest: genesis_digest,
        },
        next_membership: None,
        writer: Writer::default(),
        unchecked_snapshot: None,
        has_earlier_rules: false,
    };
    executor.recover_state(snapshot).await?;
    executor.node.completeness.resume_repair();
    loop {
        executor.advance_to_tip().await?;
    }
}

impl<M: StateMachine> Executor<M> {
    /// Replays the disk. If the latest snapshot is lost, that can reach a state or a block of an earlier
    /// release, which only a later snapshot from the peers gets the node past.
    async fn recover_state(
        &mut self,
        snapshot: Option<StoredSnapshot>,
    ) -> Result<(), ConsensusError> {
        use ConsensusError::{NondeterministicResult, Restore};

        match self.replay_archive(snapshot).await {
            Err(error @ (NondeterministicResult { .. } | Restore { .. })) => {
                tracing::warn!(%error, "cannot replay the disk; asking the peers for a snapshot");
                let min_height = self.node.chain.get_executed_height();
                let (height, payload) =
                    download_snapshot(&self.node, min_height, false).await.ok_or(error)?;
                self.install_snapshot(height, payload).await
            }
            result => result,
        }
    }

    async fn replay_archive(
        &mut self,
        snapshot: Option<StoredSnapshot>,
    ) -> Result<(), ConsensusError> {
        if let Some(snapshot) = snapshot {
            self.restore_snapshot(snapshot.height, &snapshot.payload)?;
        }
        while let Some(block) = self.node.archive.read_block(self.position.height + 1)?
            && let Some(commit) = self.node.archive.read_commit(self.position.height + 1)?
        {
            let commit =
                self.execute_block(&HashedBlock::new(block), Source::Archive(commit)).await?;
            self.finish_block(commit).await?;
            // Lets the runtime stop this thread.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Waits for a new finalization, and meanwhile prepares the proposal for the next height.
    async fn wait_for_tip(&mut self) {
        let (mut tips, mut proposals) =
            (self.node.chain.tip.subscribe(), self.node.proposal.subscribe());
        loop {
            let tip = *tips.borrow_and_update();
            if (tip.epoch, tip.view) > (self.position.epoch, self.position.view) {
                return;
            }
            let proposal = proposals.borrow_and_update().clone();
            if let Some(next) =
                proposal.filter(|next| next.block.header.height == self.position.height + 1)
            {
                self.machine.prepare(&next.block.entries);
            }
            tokio::select! {
                _ = tips.changed() => {}
                _ = proposals.changed() => {}
            }
        }
    }

    /// Installs the peers' latest snapshot if it saves a substantial part of the replay up to
    /// `tip_height`; it leaves a gap in the archive. Returns false if the replay should go ahead.
    async fn try_install_snapshot(&mut self, tip_height: u64) -> Result<bool, ConsensusError> {
        let node = self.node.clone();
        let min_gain = node.config.snapshot_interval_blocks.div_ceil(4);
        let min_height = self.position.height + if self.has_earlier_rules { 0 } else { min_gain };
        // A peer can present an old finalization, so a node whose replay may diverge asks in any case.
        if tip_height <= min_height && self.position.height > 0 && !self.has_earlier_rules {
            return Ok(false);
        }
        let snapshot = tokio::select! {
            snapshot = download_snapshot(&node, min_height, self.has_earlier_rules) => snapshot,
            // The nodes that were asked may have left.
            () = node.wait_for_epoch(node.get_committee().epoch + 1) => return Ok(true),
        };
        self.has_earlier_rules = false;
        let Some((height, payload)) = snapshot else { return Ok(false) };
        self.install_snapshot(height, payload).await.map(|()| true)
    }

    async fn install_snapshot(
        &mut self,
        height: u64,
        payload: Vec<u8>,
    ) -> Result<(), ConsensusError> {
        let node = self.node.clone();
        tracing::info!(height, "installing a snapshot from peers");
        node.completeness.suspend_repair();
        self.restore_snapshot(height, &payload)?;
        node.metrics.installed_snapshots.inc();
        node.completeness.resume_repair();
        let snapshot = self.start_snapshot(payload);
        Ok(self.writer.write_snapshot(&node, snapshot).await?)
    }

    /// Makes `payload` the snapshot of the last executed block.
    fn start_snapshot(&mut self, payload: Vec<u8>) -> StoredSnapshot {
        self.writer.reset_interval();
        let scan_start = self.node.chain.get_scan_start(&self.node.archive);
        StoredSnapshot { height: self.position.height, scan_start, payload }
    }

    /// Waits for a new finalization, and executes up to it or installs a snapshot.
    async fn advance_to_tip(&mut self) -> Result<(), ConsensusError> {
        let node = self.node.clone();
        self.wait_for_tip().await;
        let (height, payload) = tokio::select! {
            biased;
            result = self.execute_to_tip() => return result,
            snapshot = download_snapshot_after_stall(&node) => snapshot,
        };
        self.install_snapshot(height, payload).await
    }

    /// A cancellation can leave a block half applied, so a snapshot must follow it.
    async fn execute_to_tip(&mut self) -> Result<(), ConsensusError> {
        let node = self.node.clone();
        let (tip_epoch, tip) = loop {
            let Tip { epoch, digest, height, .. } = *node.chain.tip.borrow();
            let fetch = obtain_block(&node, digest, height);
            if let Ok(tip) = tokio::time::timeout(TIP_FETCH_TIMEOUT, fetch).await {
                break (epoch, tip);
            }
        };
        if self.try_install_snapshot(tip.header.height).await? {
            return Ok(());
        }
        let mut path = tokio::select! {
            biased;
            // Peers soon discard the blocks beyond the end of an epoch.
            () = node.wait_for_epoch(tip_epoch + 1) => return Ok(()),
            path = self.collect_path(tip) => path?,
        };
        // An epoch can finalize blocks beyond the one that ends it. They are never executed.
        while let Some(candidate) = path.pop().filter(|c| c.header.epoch == self.position.epoch) {
            let block = candidate.load(&node.archive)?;
            let source = Source::Network { is_catching_up: path.len() > CATCH_UP_BACKLOG };
            let started_at = Instant::now();
            let commit = self.execute_block(&block, source).await?;
            node.scheduler.lock().record_execution_time(started_at.elapsed());
            node.archive.append_commit(node.chain.store(&candidate, &node.archive)?, &commit)?;
            self.finish_block(commit).await?;
            if self.position.height.is_multiple_of(ARCHIVE_SYNC_INTERVAL_BLOCKS) {
                self.writer.start_archive_sync(&node).await?;
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Returns the unexecuted ancestors of `tip`, itself first.
    async fn collect_path(
        &mut self,
        tip: Arc<Candidate>,
    ) -> Result<Vec<Arc<Candidate>>, ConsensusError> {
        let mut header = tip.header;
        let mut path = vec![self.node.chain.insert(tip)];
        while header.height > self.position.height + 1 {
            let recent = &path[path.len().saturating_sub(SIZE_SAMPLE_COUNT)..];
            let block_bytes = recent.iter().map(|it| it.entry_bytes).sum::<usize>() / recent.len();
            prefetch_ancestors(&self.node, &header, block_bytes).await?;
            let parent = obtain_block(&self.node, header.parent, Some(header.height - 1)).await;
            header = parent.header;
            path.push(self.node.chain.insert(parent));
        }
        if header.parent != self.position.block_digest {
            return Err(ConsensusError::ConflictingFinalization { height: self.position.height });
        }
        Ok(path)
    }

    async fn execute_block(
        &mut self,
        hashed: &HashedBlock,
        source: Source,
    ) -> Result<Commit, ConsensusError> {
        let (block, header) = (&hashed.block, hashed.block.header);
        self.node.scheduler.update(|state| {
            state.handle_execution(header.epoch, header.view, &hashed.entry_digests, Instant::now())
        });
        let certification = match &mut self.phase {
            Phase::KeyGeneration(key_generation) => {
                match key_generation.handle_message(
                    header.height,
                    header.proposer,
                    &block.key_message,
                ) {
                    Some((setup, sharing)) => self.start_application(setup, sharing.into()),
                    None => *self.node.key_message.lock() = key_generation.get_message(),
                }
                None
            }
            Phase::Application(certifier) => {
                let height = header.height - certifier.setup.height_offset;
                certifier.signing_rule = self.machine.get_signing_rule();
                if !matches!(source, Source::Network { is_catching_up: false }) {
                    self.machine.prepare_in_parallel(&block.entries);
                }
                let execution = self.machine.execute(&block.to_ordered(height));
                let byte_count = execution.result.len();
                if byte_count > MAX_RESULT_BYTES {
                    return Err(ConsensusError::ResultTooLarge { height, byte_count });
                }
                let signature = match source {
                    Source::Archive(commit) => {
                        let stored = commit
                            .certification
                            .filter(|stored| stored.result_digest == execution.digest);
                        stored.ok_or(ConsensusError::NondeterministicResult { height })?.signature
                    }
                    Source::Network { is_catching_up } => {
                        let publish_share = |share| {
                            if !is_catching_up {
                                self.machine.publish_share(share);
                            }
                        };
                        certifier
                            .certify(
                                &mut self.shares,
                                height,
                                execution.digest,
                                is_catching_up,
                                publish_share,
                            )
                            .await?
                    }
                };
                self.writer.count_block(block);
                self.next_membership = certifier.membership.handle_block(
                    &self.node.config,
                    block,
                    execution.next_peers,
                );
                Some(Certification {
                    result_digest: execution.digest,
                    result: execution.result,
                    signature,
                })
            }
        };
        let previous = self.position.commit_digest;
        let commit =
            Commit { height: header.height, block_digest: hashed.digest, previous, certification };
        let commit_digest = commit.compute_digest();
        self.position = Position {
            height: header.height,
            epoch: header.epoch,
            view: header.view,
            block_digest: hashed.digest,
            commit_digest,
        };
        Ok(commit)
    }

    /// Publishes an archived commit, and only then spends time on its beacon and a snapshot.
    async fn finish_block(&mut self, commit: Commit) -> Result<(), ConsensusError> {
        let signature = commit.certification.as_ref().map(|certification| certification.signature);
        signature.inspect(|signature| self.machine.publish_beacon(signature.to_beacon()));
        self.node.cache_commit(commit);
        self.node.publish_height(self.position.height);
        let (Some(signature), Phase::Application(certifier)) = (signature, &mut self.phase) else {
            return Ok(());
        };
        self.machine.apply_beacon(signature.to_beacon());
        // The previous nodes stay connected until the next ones have certified a block.
        if let Some(membership) = self.next_membership.take() {
            let start = EpochStart {
                epoch: membership.epoch,
                peers: membership.get_peers().to_vec(),
                parent_height: self.position.height,
                parent_digest: self.position.block_digest,
            };
            certifier.hand_over(&mut self.shares, start).await?;
            (self.position.epoch, self.position.view) = (membership.epoch, 0);
            **certifier = Certifier::new(self.node.clone(), certifier.setup.clone(), membership);
        } else {
            certifier.membership.publish(&self.node);
        }
        update_pacer(&self.node, &self.machine, &certifier.membership);
        self.node.set_floor_height(self.machine.get_floor_height());
        if let Some(checked) = self.unchecked_snapshot.take() {
            self.writer.write_snapshot(&self.node, checked).await?;
        }
        // A rollback restores the last snapshot, so that must hold no state that only another release reaches.
        let (rule, is_due) =
            (self.machine.get_signing_rule(), self.writer.is_snapshot_due(&self.node));
        if is_due && rule == SigningRule::Never {
            self.writer.reset_interval();
        } else if is_due && (rule == SigningRule::AtOnce || self.machine.is_state_digest_due()) {
            let payload = codec::encode(&Snapshot {
                position: self.position,
                setup: certifier.setup.clone(),
                membership: certifier.membership.to_state(),
                state: self.machine.snapshot().into(),
            });
            let snapshot = self.start_snapshot(payload);
            match rule {
                SigningRule::AtOnce => self.writer.write_snapshot(&self.node, snapshot).await?,
                _ => self.unchecked_snapshot = Some(snapshot),
            }
        }
        Ok(())
    }

    fn start_application(&mut self, setup: BeaconSetup, state: MembershipState) {
        let membership = Membership::new(&self.node.config, state);
        membership.publish(&self.node);
        update_pacer(&self.node, &self.machine, &membership);
        self.node.beacon.get_or_init(|| setup.clone());
        self.node.set_floor_height(self.machine.get_floor_height());
        self.node.update_startup_demand();
        self.phase =
            Phase::Application(Box::new(Certifier::new(self.node.clone(), setup, membership)));
    }

    fn restore_snapshot(&mut self, height: u64, payload: &[u8]) -> Result<(), ConsensusError> {
        let to_error = |source| ConsensusError::Restore { height, source };
        let snapshot: Snapshot =
            codec::decode(payload).ok_or_else(|| to_error("unknown format".into()))?;
        self.machine.restore(&snapshot.state).map_err(to_error)?;
        self.has_earlier_rules = self.machine.has_earlier_rules(&snapshot.state);
        (self.position, self.next_membership) = (snapshot.position, None);
        self.unchecked_snapshot = None;
        self.start_application(snapshot.setup, snapshot.membership);
        self.node.publish_height(self.position.height);
        Ok(())
    }
}

/// Returns the height and payload of a snapshot beyond the block in execution, once execution has
/// stalled. This ends every wait for a pruned block or signature, since peers prune only below their
/// snapshots.
async fn download_snapshot_after_stall(node: &Node) -> (u64, Vec<u8>) {
    let get_next_height = || node.chain.get_executed_height() + 1;
    loop {
        let (next_height, run_count) = (get_next_height(), node.count_downloaded_runs());
        tokio::time::sleep(STALL_TIMEOUT).await;
        // The executor may be downloading the missing blocks, or a snapshot itself.
        if (get_next_height(), node.count_downloaded_runs()) == (next_height, run_count)
            && node.snapshot_download.try_lock().is_ok()
            && let Some((height, payload)) = download_snapshot(node, next_height, false).await
            && height > get_next_height()
        {
            return (height, payload);
        }
    }
}

fn update_pacer(node: &Node, machine: &impl StateMachine, membership: &Membership) {
    let has_pending_deadline = machine.has_pending_deadline() || membership.is_changing();
    let requested_interval = machine.get_min_block_interval();
    let skipped_ids = machine.list_skipped_leaders();
    node.scheduler.update(|state| {
        let find_index = |id: &u16| state.committee.peers.iter().position(|peer| peer.id == *id);
        state.set_skipped_leaders(skipped_ids.iter().filter_map(find_index).collect());
        state.pacer.has_pending_deadline = has_pending_deadline;
        state.pacer.requested_interval = requested_interval;
    });
}
