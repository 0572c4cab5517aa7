//! The checks that need to see inside the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bytes::Bytes;
use curlew_api::{PaymentState, Wait};
use curlew_crypto::Digest;
use curlew_history::{PROMISED_HOLDER_COUNT, PROMISED_THRESHOLD, Promise};
use curlew_messages::block::Event;
use curlew_messages::entry::{Entry, EntryBody, Tag};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_rules::Outcome;

use crate::{BatchTruth, Simulation};

/// A property that a simulation can violate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Invariant {
    /// A promise that the history checker judges.
    History(Promise),
    /// Two ledger instances give equal results and snapshots, though one restarts from snapshots.
    ReplicasAgree,
    /// An accepted transaction is on the disks of 6 holders, less liars and lost disks.
    DurableAcceptance,
    /// A served verdict is on the ledger, or its votes are on the disks of n - f witnesses or 4 holders, less
    /// liars and lost disks.
    DurableVerdicts,
    /// The ledger accepts one transaction for each payment.
    SingleAcceptance,
    /// Honest auditors sign one outcome for a transaction, and only if the ledger accepts it under
    /// that proof root. Three liars therefore never complete a second set of 4 votes.
    ConsistentVotes,
    /// No honest auditor keeps a share of a refused transaction.
    RefusedSharesErased,
    /// Stored state holds no amount or party, 4 shares reconstruct what 3 do not, no firm is
    /// dealt two seats of a transaction, and no holder evaluates an honest member's refused transaction.
    Privacy,
    /// After the faults end, every node catches up and finishes or frees all its work.
    Quiescence,
    /// The honest shares of every committed generation lie on a cubic with the first secret.
    RecordsPreserved,
    /// At its commit, a generation is on the disks of 6 holders, less liars and lost disks.
    DurableGenerations,
    /// After the faults end, every row that has enough holders to move returns to 7.
    HoldersRestored,
    /// After the faults end, no honest disk keeps an old generation, a staged row or a folded flow.
    OldSharesErased,
    /// No honest auditor is evicted or finds shares missing, no tag fails and no row is unverified
    /// without a cause.
    JustifiedBlame,
    /// Within the bounds, every campaign, checkpoint, day close, re-audit and drain finishes.
    JobsFinish,
    /// A gateway's totals are the sums of the accepted payments, and within the bounds it has them.
    ExactTotals,
    /// A day report covers each payment of over 60 s, or its group reads `stale` or `fail`.
    CoveredOrStale,
}

/// A broken invariant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The invariant.
    pub invariant: Invariant,
    /// What was found.
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.invariant, self.description)
    }
}

#[derive(Default)]
pub(crate) struct Monitor {
    pub violations: Vec<Violation>,
    pub staleness: crate::staleness::Staleness,
    /// The positions whose verdicts a client has got, and how many of those rested on witnesses then.
    pub served_positions: BTreeSet<u64>,
    pub receipted_count: usize,
    accepted_tags: BTreeSet<Tag>,
    /// The first honest vote on each position.
    honest_votes: BTreeMap<u64, (Digest, Outcome)>,
    /// The positions and firms of the honest members' deals to substitutes.
    substitute_firms: BTreeSet<(u64, Option<FirmId>)>,
}

impl Simulation {
    pub(crate) fn report_violation(&mut self, invariant: Invariant, description: String) {
        let description = format!("at {} ms, {description}", self.scheduler.now_ms);
        self.monitor.violations.push(Violation { invariant, description });
    }

    /// Returns the auditors whose disks hold a share of transaction `index` of `batch`.
    pub fn list_storing_auditors(&self, batch: u64, index: usize) -> Vec<AuditorId> {
        let accepted_root = self.truth.batches[&batch].acceptance.map(|it| it.proof_root);
        let holds_share = |id: &AuditorId| {
            let stored = self.auditors[usize::from(id.0)].disk().get_header(batch);
            stored.is_some_and(|stored| {
                stored.indices.contains(index)
                    && accepted_root.is_none_or(|root| root == stored.proof_root)
            })
        };
        self.truth.batches[&batch].list_holders(index).into_iter().filter(holds_share).collect()
    }

    pub(crate) fn check_last_block(&mut self) {
        self.check_staleness();
        let block = self.consensus.blocks.last().expect("a block was finalized");
        let accused = block.certified.result.events.iter().find_map(|event| match *event {
            Event::FalseVote { auditor, .. } if self.is_honest(auditor) => Some(auditor),
            _ => None,
        });
        let closed_batches =
            Vec::from_iter(block.certified.result.events.iter().filter_map(|event| {
                if let Event::Closed { batch, .. } = *event { Some(batch) } else { None }
            }));
        let accepted = self.truth.apply_block(
            self.consensus.replica.ledger.network(),
            block,
            self.scheduler.now_ms,
        );
        closed_batches.into_iter().for_each(|batch| self.check_voted_positions(batch));
        if let Some(auditor) = accused {
            let description = format!("the ledger accuses honest {auditor:?} of a false vote");
            self.report_violation(Invariant::ConsistentVotes, description);
        }
        for (batch, indices) in accepted {
            for index in indices.iter() {
                self.check_durability(batch, index);
                if !self
                    .monitor
                    .accepted_tags
                    .insert(self.truth.batches[&batch].records[index].id_tag)
                {
                    let description =
                        format!("transaction {index} of batch {batch} repeats a payment");
                    self.report_violation(Invariant::SingleAcceptance, description);
                }
            }
        }
    }

    /// Checks that an honest member's substitute is in a firm that has no seat of the transaction.
    pub(crate) fn check_dealt_seats(&mut self, sender: NodeId, recipient: NodeId, frame: &Bytes) {
        let (NodeId::Gateway(_), NodeId::Auditor(substitute)) = (sender.to_identity(), recipient)
        else {
            return;
        };
        let Ok(Message::SubstituteDeal(seats, deal)) = codec::decode(frame) else { return };
        let firm = self.network().get_firm(substitute);
        for index in seats.indices().iter() {
            let (position, truth) = (deal.batch + index as u64, &self.truth.batches[&deal.batch]);
            let mut holders = truth.list_holders(index).into_iter();
            let has_seat = holders.any(|holder| self.network().get_firm(holder) == firm)
                || !self.monitor.substitute_firms.insert((position, firm));
            if has_seat && !self.config.is_byzantine(sender) {
                let description = format!("{firm:?} is dealt a second seat of position {position}");
                self.report_violation(Invariant::Privacy, description);
            }
        }
    }

    /// Checks the votes in a `frame` of `auditor`.
    pub(crate) fn check_sent_votes(&mut self, auditor: AuditorId, frame: &Bytes) {
        let votes = match codec::decode(frame) {
            _ if !self.is_honest(auditor) => return,
            Ok(Message::Votes(votes)) => votes.iter().map(|signed| signed.vote).collect(),
            Ok(Message::Entry(entry)) => match codec::decode(entry) {
                Ok(Entry { body: EntryBody::Report(report), .. }) => report.votes,
                _ => return,
            },
            _ => return,
        };
        for vote in votes {
            for (index, outcome) in vote.outcomes.iter() {
                let (position, voted) = (vote.batch + index as u64, (vote.proof_root, outcome));
                if !self.monitor.honest_votes.contains_key(&position) {
                    self.check_durability(vote.batch, index);
                }
                let first = *self.monitor.honest_votes.entry(position).or_insert(voted);
                if first != voted {
                    let description = format!(
                        "{auditor:?} votes {voted:?} on position {position}; the first honest vote \
                         is {first:?}"
                    );
                    self.report_violation(Invariant::ConsistentVotes, description);
                }
            }
            self.check_voted_positions(vote.batch);
        }
    }

    /// Checks that a closed `batch` has accepted each position with an honest vote, under its root.
    fn check_voted_positions(&mut self, batch: u64) {
        let truth = &self.truth.batches[&batch];
        let is_refused = |&(&position, &(proof_root, _)): &(&u64, &(Digest, Outcome))| {
            !truth.acceptance.is_some_and(|accepted| {
                accepted.proof_root == proof_root
                    && accepted.indices.contains((position - batch) as usize)
            })
        };
        let mut votes = self.monitor.honest_votes.range(batch..batch + truth.records.len() as u64);
        if let Some((position, _)) = votes.find(is_refused).filter(|_| truth.is_closed) {
            let description = format!("position {position} has an honest vote and is refused");
            self.report_violation(Invariant::ConsistentVotes, description);
        }
    }

    /// Checks the disks once every batch is closed.
    pub(crate) fn check_final_disks(&mut self) {
        let batches: Vec<_> =
            self.truth.batches.iter().map(|(&id, it)| (id, it.get_accepted())).collect();
        for (batch, accepted) in batches {
            accepted.iter().for_each(|index| self.check_durability(batch, index));
            for auditor in self.network().auditors() {
                let stored = self.auditors[usize::from(auditor.0)].disk().get_header(batch);
                let refused = stored.map(|stored| stored.indices - accepted).unwrap_or_default();
                if !refused.is_empty() && self.is_honest(auditor) {
                    let description =
                        format!("{auditor:?} keeps refused {refused:?} of batch {batch}");
                    self.report_violation(Invariant::RefusedSharesErased, description);
                }
            }
        }
    }

    /// Describes unfinished work on a payment, or on a batch unless `is_deferred` holds for it. A transaction
    /// with fewer than 4 honest holders may stay pending, and its batch open, forever.
    pub(crate) fn find_unfinished_payment(
        &self,
        is_deferred: impl Fn(&BatchTruth) -> bool,
    ) -> Option<String> {
        let unsettled: Vec<_> = self.truth.batches.values().filter(|it| !it.is_settled).collect();
        if let Some(truth) =
            unsettled.iter().find(|it| !self.is_unevaluable(it) && !is_deferred(it))
        {
            return Some(format!("batch {} is not settled", truth.batch.first_position));
        }
        let deferred = Vec::from_iter(self.truth.batches.values().filter(|it| is_deferred(it)));
        for auditor in self.network().auditors().filter(|&id| self.is_honest(id)) {
            let node = &self.auditors[usize::from(auditor.0)];
            let machine = node.machine.as_ref()?;
            let stored = node.disk().open.keys().map(|batch| self.truth.batches.get(batch));
            let stored = Vec::from_iter(stored.filter(|it| !it.is_some_and(&is_deferred)));
            // A deferred batch can be open without a deal on the disk, until the auditor sees it settled.
            let is_open =
                |it: &&&BatchTruth| it.settled_height.is_none_or(|it| it > machine.height());
            let max_open_count = stored.len() + deferred.iter().filter(is_open).count();
            // Deferred batches can keep the disk busy, but every write from before the first must be synced.
            let has_overdue_write = node.has_unsynced_write()
                && deferred.iter().all(|it| it.ordered_ms > node.synced_ms);
            if !(stored.len()..=max_open_count).contains(&machine.open_batch_count())
                || !stored.iter().all(|it| it.is_some_and(|it| !it.is_settled))
            {
                return Some(format!("{auditor:?} keeps a settled batch open"));
            }
            if has_overdue_write {
                return Some(format!("{auditor:?} has an unsynced write"));
            }
        }
        let members = self.list_honest_members();
        for replica in members.into_iter().flat_map(|member| self.config.list_replicas(member)) {
            let gateway = self.get_replica(replica)?;
            if !self.is_replica_ready(replica) {
                return Some(format!("{replica:?} is not ready"));
            }
            let mut settled = self.truth.batches.iter().filter(|(_, truth)| truth.is_settled);
            if gateway.pending_count() > 0
                || settled.any(|(&batch, _)| gateway.collect_evidence(batch).inclusion.is_some())
            {
                return Some(format!("{replica:?} keeps a pending payment or a settled batch"));
            }
            let page = self.read_page(replica, 0, self.has_every_block(replica))?;
            let decided_count = page.transactions.iter().filter(|it| !it.is_pending()).count();
            let recorded = self
                .truth
                .batches
                .values()
                .map(|truth| (truth.verdicts.indices() - truth.batch.statements).len());
            if decided_count < recorded.sum() {
                return Some(format!("{replica:?} lists only {decided_count} verdicts"));
            }
        }
        let is_unevaluable = |state: PaymentState| {
            let is_in = |truth: &&BatchTruth| {
                let index = state.get_position().and_then(|it| truth.batch.find_index(it));
                index.is_some_and(|index| truth.verdicts.get(index).is_none())
            };
            unsettled.iter().any(is_in)
        };
        let waiting = self.client.payments.iter().find(|payment| {
            let is_finished =
                |state: PaymentState| state.satisfies(Wait::Verdict) || is_unevaluable(state);
            !self.config.is_byzantine(NodeId::Gateway(payment.tagged.payment.member))
                && (payment.is_due || !payment.state.is_some_and(is_finished))
        });
        waiting
            .map(|payment| format!("payment {} is {:?}", payment.record.payment_id, payment.state))
    }

    pub(crate) fn is_honest(&self, auditor: AuditorId) -> bool {
        !self.config.is_byzantine(NodeId::Auditor(auditor))
    }

    /// Whether the batch is closed and each missing verdict lacks 4 honest holders.
    fn is_unevaluable(&self, truth: &BatchTruth) -> bool {
        let lacks_holders = |index| {
            let holders = self.list_storing_auditors(truth.batch.first_position, index);
            holders.into_iter().filter(|&id| self.is_honest(id)).count() < PROMISED_THRESHOLD
        };
        truth.is_closed
            && (truth.get_accepted() - truth.verdicts.indices()).iter().all(lacks_holders)
    }

    fn check_durability(&mut self, batch: u64, index: usize) {
        let (truth, storing) =
            (&self.truth.batches[&batch], self.list_storing_auditors(batch, index));
        let counts_as_holder = |&id: &AuditorId| {
            let disk_loss_ms = self.auditors[usize::from(id.0)].disk_loss_ms;
            storing.contains(&id) || !self.is_honest(id) || disk_loss_ms >= Some(truth.ordered_ms)
        };
        if truth.list_holders(index).into_iter().filter(counts_as_holder).count()
            < PROMISED_HOLDER_COUNT
        {
            let description =
                format!("accepted transaction {index} of batch {batch} is on {storing:?}");
            self.report_violation(Invariant::DurableAcceptance, description);
        }
    }
}
