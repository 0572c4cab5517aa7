//! Applies certified events, from the block feed or relayed by a gateway, to the auditor's batches.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use curlew_beacon::BeaconKeyCertificate;
use curlew_follower::FollowedBlock;
use curlew_follower::stages::Stage;
use curlew_messages::block::SkippableEvent;
use curlew_messages::block::{Acceptance, Batch, CertifiedEvent, Event};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::ShareDigest;
use curlew_messages::witness::{get_witness_quorum, list_witnesses};
use curlew_messages::{Draw, IndexSet, LaneDraws, NodeId};
use curlew_rules::MemberId;

use crate::arrivals::Origin;
use crate::batch::TrackedBatch;
use crate::schedule::GROUP_LINGER_MS;
use crate::shares::{BlockContext, Ordering};
use crate::{Auditor, StoreCommand, Timer};

impl Auditor {
    /// Removes and returns the ledger nodes whose connections must be aborted, because their queues hold copies of blocks.
    pub fn poll_aborted_connections(&mut self) -> impl Iterator<Item = NodeId> + use<> {
        self.follower.poll_aborted_connections()
    }

    pub(crate) fn apply_block(&mut self, now_ms: u64, followed: &FollowedBlock) {
        let FollowedBlock { block, network, follows_gap, .. } = followed;
        self.network = self.follower.network().clone();
        let header = &block.result.header;
        if *follows_gap {
            self.batches.retain(|_, tracked| tracked.shares.is_some());
        }
        let is_first = std::mem::replace(&mut self.height, header.height) == 0;
        self.next_position = header.next_position;
        self.is_suspended = header.suspended.contains(&self.id);
        // An earlier version does not state the cause of a suspension.
        self.may_be_slow = self.is_suspended
            && (!network.protocol().announces_slow_auditors
                || block.result.events.iter().filter_map(Event::decode_skippable).any(
                    |event| matches!(event, SkippableEvent::SlowAuditors(it) if it.contains(&self.id)),
                ));
        if self.is_suspended {
            // It returns to the draw as soon as the ledger nodes see it caught up.
            self.timers.set(Timer::Heartbeat, now_ms);
        }
        let (mut context, mut draws) =
            (None, LaneDraws::from_header(network, header, block.beacon()));
        for event in &block.result.events {
            if let Some((batch, acceptance)) = event.get_acceptance() {
                self.apply_acceptance(now_ms, batch, acceptance);
            }
            match event {
                Event::Ordered(batch) => {
                    let Some(policy) = self.follower.policy() else { continue };
                    let context = context.get_or_insert_with(|| {
                        Arc::new(BlockContext {
                            height: header.height,
                            beacon: block.beacon(),
                            witnesses: list_witnesses(network),
                            policy: policy.clone(),
                            holder_policy: self
                                .holder_policy
                                .get_or_create(policy, &*self.keystore),
                            challenge: OnceLock::new(),
                        })
                    });
                    self.track_batch(now_ms, batch, draws.get_draw(batch.first_position), context);
                }
                Event::Closed { batch, acceptance, missing } => {
                    self.close_batch(*batch, *acceptance, missing)
                }
                Event::Voted { batch, verdicts } => {
                    if let Some(tracked) = self.batches.get_mut(batch) {
                        tracked.verdicts.merge(verdicts);
                    }
                }
                Event::Settled { batch } => self.settle_batch(*batch),
                Event::Maintenance(event) => {
                    event.get_reshared_range().inspect(|range| self.archive_decided_shares(range));
                }
                _ => {}
            }
        }
        self.mark_lost_batches(&block.result);
        for arrivals in [&mut self.deal_arrivals, &mut self.acceptance_arrivals] {
            arrivals.retain_batches(|batch| self.batches.contains_key(&batch));
        }
        self.update_skip_limit();
        self.forward_block(followed, is_first || *follows_gap);
    }

    /// Prepares for the deals of `batch`, if this auditor is in the lane of its `draw`.
    fn track_batch(
        &mut self,
        now_ms: u64,
        batch: &Batch,
        draw: &Draw,
        context: &Arc<BlockContext>,
    ) {
        if !draw.lane_auditors().contains(&self.id) {
            return;
        }
        let assignment = draw.assign_batch(batch.first_position, batch.size());
        let tracked = self.batches.entry(batch.first_position).or_default();
        tracked.stage_start_ms = now_ms;
        tracked.ordered_at = Some((context.height, batch.first_position + batch.size() as u64));
        if !tracked.has_deal
            && assignment.committees.iter().any(|it| it.find_seat(self.id).is_some())
        {
            let origin = Origin { member: batch.member, height: context.height };
            self.deal_arrivals.await_batch(batch.first_position, origin);
            self.acceptance_arrivals.await_batch(batch.first_position, origin);
        }
        tracked.ordering =
            Some(Ordering { batch: batch.clone(), assignment, context: context.clone() });
    }

    /// The auditor must see the events of every batch that it holds shares of, and needs no other
    /// history. Catching up therefore takes the same time however long it was away.
    pub(crate) fn update_skip_limit(&mut self) {
        let oldest =
            self.batches.values().find_map(|tracked| Some(tracked.shares.as_ref()?.header.height));
        self.follower.set_skip_limit(oldest.unwrap_or(u64::MAX));
    }

    fn apply_acceptance(&mut self, now_ms: u64, batch: u64, acceptance: Acceptance) {
        let Some(tracked) = self.batches.get_mut(&batch) else { return };
        let previous = tracked.get_accepted();
        tracked.acceptance.take_if(|known| known.proof_root != acceptance.proof_root);
        // Receipts and a relayed event may be older or newer than the feed.
        let accepted = &mut tracked.acceptance.get_or_insert(acceptance).indices;
        *accepted |= acceptance.indices;
        if let Some(Ordering { batch: ordered, .. }) = &tracked.ordering
            && (*accepted | ordered.barred).len() == ordered.size()
        {
            self.acceptance_arrivals.record_arrival(now_ms, batch, GROUP_LINGER_MS);
        }
        let count = (tracked.get_accepted() - previous).len();
        if count > 0 {
            let duration_ms = tracked.finish_stage(now_ms);
            self.statistics.stage_times.record(Stage::Acceptance, count, duration_ms);
        }
        if !tracked.get_unanswered().is_empty() {
            self.schedule.unanswered.insert(batch);
        }
    }

    /// Treats the transactions that a quorum of their batch's witnesses has receipted as accepted.
    pub(crate) fn handle_receipts(
        &mut self,
        now_ms: u64,
        witness: FirmId,
        receipts: Vec<(u64, Acceptance)>,
    ) {
        for (batch, receipt @ Acceptance { proof_root, .. }) in receipts {
            let tracked = self.batches.get_mut(&batch).filter(|it| it.acceptance != Some(receipt));
            let Some(tracked) = tracked else { continue };
            let witnesses = tracked.ordering.as_ref().map(|ordering| &ordering.context.witnesses);
            let Some(witnesses) = witnesses.filter(|all| all.contains(&witness)) else { continue };
            let quorum = get_witness_quorum(witnesses.len());
            tracked.receipts.insert(witness, receipt);
            if tracked.receipts.len() < quorum {
                continue;
            }
            let matching = tracked.receipts.values().filter(|other| other.proof_root == proof_root);
            let indices = IndexSet::find_common(matching.map(|other| other.indices), quorum);
            if !indices.is_empty() {
                self.apply_acceptance(now_ms, batch, Acceptance { proof_root, indices });
            }
        }
    }

    /// An auditor that has reached no ledger node since its start needs the key for
    /// [`Self::handle_relayed_event`]. A forgery counts as the failed attempt of each batch of `member`.
    pub(crate) fn handle_relayed_beacon_key(
        &mut self,
        member: MemberId,
        certificate: BeaconKeyCertificate,
    ) {
        if self.follower.beacon_key().is_some() {
            return;
        }
        let own_batches = Vec::from_iter(self.batches.values_mut().filter(|tracked| {
            !tracked.has_forged_relay
                && tracked.shares.as_ref().is_some_and(|shares| shares.header.member == member)
        }));
        if !own_batches.is_empty() && !self.follower.load_beacon_key(certificate) {
            own_batches.into_iter().for_each(|tracked| tracked.has_forged_relay = true);
        }
    }

    /// Verification takes a pairing, so a member gets at most one failed attempt for each own batch.
    pub(crate) fn handle_relayed_event(
        &mut self,
        now_ms: u64,
        member: MemberId,
        sender: NodeId,
        certified: &CertifiedEvent,
    ) {
        let Some((batch, acceptance)) = certified.event.get_acceptance() else { return };
        let is_own = |tracked: &&mut Box<TrackedBatch>| {
            tracked.shares.as_ref().is_some_and(|shares| shares.header.member == member)
        };
        let Some(tracked) = self.batches.get_mut(&batch).filter(is_own) else { return };
        tracked.gateways.insert(sender);
        let is_needed = !tracked.has_forged_relay
            && tracked.acceptance.is_none_or(|it| !(acceptance.indices - it.indices).is_empty());
        let Some((_, verifier)) = self.follower.beacon_key().filter(|_| is_needed) else { return };
        match certified.verify(verifier) {
            Ok(()) => self.apply_acceptance(now_ms, batch, acceptance),
            Err(_) => tracked.has_forged_relay = true,
        }
    }

    /// Erases the shares of refused transactions.
    fn close_batch(
        &mut self,
        batch: u64,
        acceptance: Option<Acceptance>,
        missing: &[(AuditorId, IndexSet)],
    ) {
        let Some(tracked) = self.batches.get_mut(&batch) else { return };
        (tracked.is_closed, tracked.missing, tracked.ordering) = (true, missing.to_vec(), None);
        tracked.acceptance = acceptance;
        let accepted = tracked.get_accepted();
        let exposed =
            tracked.shares.iter().filter(|it| !(it.outcomes.indices() - accepted).is_empty());
        self.statistics.exposed_members.extend(exposed.map(|shares| shares.header.member));
        match &mut tracked.shares {
            Some(shares) if !accepted.is_empty() => {
                if shares.retain(accepted) || !tracked.is_durable {
                    self.store_commands.extend(tracked.start_put(batch));
                }
            }
            shares => {
                self.store_commands
                    .extend(shares.is_some().then_some((batch, StoreCommand::Remove)));
                self.batches.remove(&batch);
            }
        }
    }

    /// Archives the shares of the transactions that the auditor saw accepted at the batch's closing,
    /// and whose verdicts it saw. The skip limit ensures that it holds no others.
    pub(crate) fn settle_batch(&mut self, batch: u64) {
        let Some(tracked) = self.batches.remove(&batch).filter(|it| it.shares.is_some()) else {
            return;
        };
        let record = self.create_archive_record(batch, &tracked);
        self.store_commands
            .push((batch, record.map_or(StoreCommand::Remove, StoreCommand::Archive)));
    }

    /// Archives the shares with a verdict of each stuck batch that overlaps `range`, so that a job can move them.
    fn archive_decided_shares(&mut self, range: &Range<u64>) {
        let overlapping = self.batches.range(..range.end).filter(|(_, tracked)| {
            tracked.shares.is_some() && tracked.ordered_at.is_some_and(|(_, end)| range.start < end)
        });
        for batch in Vec::from_iter(overlapping.map(|(&batch, _)| batch)) {
            if self.batches[&batch].get_undecided().is_empty() {
                self.settle_batch(batch);
                continue;
            }
            let mut tracked = self.batches.remove(&batch).expect("the batch was just found");
            if let Some(record) = self.create_archive_record(batch, &tracked) {
                self.store_commands.push((batch, StoreCommand::ArchivePart(record)));
                let undecided = tracked.get_undecided();
                tracked.shares.iter_mut().for_each(|shares| _ = shares.retain(undecided));
                self.store_commands.extend(tracked.start_put(batch));
            }
            self.batches.insert(batch, tracked);
        }
    }

    /// Counts and encodes the shares of `batch` that have a verdict, if it is closed and has any.
    fn create_archive_record(&mut self, batch: u64, tracked: &TrackedBatch) -> Option<Vec<u8>> {
        let TrackedBatch { shares, is_closed, is_recorded_as_lost, missing, verdicts, .. } =
            tracked;
        let shares = shares.as_ref()?;
        let decided = shares.header.indices & verdicts.indices();
        if !is_closed || decided.is_empty() {
            return None;
        }
        if !is_recorded_as_lost {
            let own_missing = missing.iter().filter(|(auditor, _)| *auditor == self.id);
            let held = own_missing.fold(decided, |held, it| held - it.1);
            let positions = held.iter().map(|index| batch + index as u64);
            self.disk.archived_shares += ShareDigest::from_shares(positions, shares.header.height);
        }
        Some(shares.to_archive_record(missing.clone(), *verdicts, *is_recorded_as_lost))
    }
}
