//! The faults that are aimed at vote receipts, and the check that a served verdict is durable.

use bytes::Bytes;
use curlew_auditor::Auditor;
use curlew_history::PROMISED_THRESHOLD;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::FirmId;
use curlew_messages::witness::get_witness_quorum;
use curlew_messages::{AuditorId, NodeId, codec};
use curlew_rules::MemberId;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::random_run::{Action, TimedActions, add_fault, choose};
use crate::{Config, DiskState, Fault, Invariant, Simulation};

/// Adds payments whose votes only witnesses have for some seconds. In that time their gateways and the ledger
/// nodes restart, the epoch changes, and clients read.
pub(crate) fn add_vote_losses(config: &Config, schedule: &mut TimedActions, random: &mut impl Rng) {
    let firms = || (0..config.auditor_counts.len() as u8).map(FirmId);
    let start_ms = random.random_range(1500..8000);
    let end_ms = start_ms + random.random_range(2000..8000);
    add_fault(schedule, start_ms..end_ms, Fault::VoteLoss);
    let member = MemberId(choose(&[0, 0, 1], random));
    for _ in 0..3 {
        let (payment_count, resubmission_count) = (random.random_range(1..5), 0);
        let submission = Action::Submit { member, payment_count, resubmission_count };
        schedule.push((start_ms + random.random_range(0..1000), submission));
    }
    for _ in 0..random.random_range(1..4) {
        let nodes = match choose(&[0, 0, 1, 2, config.auditor_counts.len()], random) {
            0 => vec![choose(&config.list_replicas(member), random)],
            node_count => firms().map(NodeId::Ledger).choose_multiple(random, node_count),
        };
        let disk = choose(&[DiskState::Current, DiskState::Old, DiskState::Empty], random);
        let crash_ms = start_ms + random.random_range(0..2500);
        let crash_end_ms = crash_ms + random.random_range(1..500);
        add_fault(schedule, crash_ms..crash_end_ms, Fault::Crash(nodes, disk));
    }
    if random.random_ratio(1, 3) {
        let firm = firms().choose(random).expect("a network has firms");
        schedule.push((start_ms + random.random_range(0..1500), Action::MoveLedgerNode(firm)));
    }
    for time_ms in (start_ms..end_ms).step_by(700) {
        schedule.push((time_ms, Action::LookUpPayments(member)));
        schedule.push((time_ms + 350, Action::RequestListing(member)));
    }
}

/// Whether `entry` has votes, and nothing that an acceptance needs.
pub(crate) fn is_vote_entry(entry: &Bytes) -> bool {
    codec::decode::<Entry>(entry).is_ok_and(|Entry { body, .. }| {
        matches!(body, EntryBody::RelayedVote(_)) || body.is_witnessed() && !body.is_evidence()
    })
}

impl Simulation {
    /// Whether a fault makes every mempool drop votes.
    pub(crate) fn are_votes_dropped(&self) -> bool {
        self.list_active_faults().any(|fault| matches!(fault, Fault::VoteLoss))
    }

    /// Checks the disks when a client first gets the verdict at `position`.
    pub(crate) fn check_served_verdict(&mut self, position: u64) {
        let Some((&batch, truth)) = self.truth.batches.range(..=position).next_back() else {
            return;
        };
        let index = (position - batch) as usize;
        if !self.monitor.served_positions.insert(position) || truth.verdicts.get(index).is_some() {
            return;
        }
        let witnesses = (0..).map(FirmId).zip(&self.witnesses).filter(|&(firm, node)| {
            node.stored_verdicts.get(&batch).is_some_and(|indices| indices.contains(index))
                || node.log_loss_position > batch
                || self.config.is_byzantine(NodeId::Ledger(firm))
        });
        let is_storing = |&id: &AuditorId| {
            let auditor = &self.auditors[usize::from(id.0)];
            let stored =
                auditor.disk().open.get(&batch).and_then(|it| Auditor::read_stored_verdicts(it));
            stored.is_some_and(|indices| indices.contains(index))
                || auditor.disk_loss_ms >= Some(truth.ordered_ms)
                || !self.is_honest(id)
        };
        let witness_count = witnesses.count();
        if witness_count >= get_witness_quorum(self.network().voting_firms().len()) {
            self.monitor.receipted_count += 1;
            return;
        }
        let holder_count = truth.list_holders(index).into_iter().filter(is_storing).count();
        if holder_count < PROMISED_THRESHOLD {
            let description = format!(
                "the votes of served position {position} are at {witness_count} witnesses and {holder_count} holders"
            );
            self.report_violation(Invariant::DurableVerdicts, description);
        }
    }
}
