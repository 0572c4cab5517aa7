//! The faults that are aimed at witnessed acceptance.

use curlew_crypto::{Digest, Seat};
use curlew_messages::NodeId;
use curlew_messages::byzantine::{AuditorBehaviour, MemberBehaviour};
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::Message;
use curlew_messages::report::{Acknowledgement, Report};
use curlew_messages::substitution::{Attestation, SubstituteReport};
use curlew_rules::MemberId;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::random_run::{Action, TimedActions, add_fault, choose};
use crate::witness::WitnessNode;
use crate::{BatchTruth, Config, DiskState, Fault, Simulation};

/// With this, a restarted witness also sees earlier blocks again. Crashes lose only as many witness
/// logs as the quorums tolerate.
#[derive(Clone, Copy, Debug)]
pub struct AcceptanceFaults {
    /// The lying auditors acknowledge and attest every proof root that an honest one does, and one
    /// of their own. Each such entry goes to a random subset of the ledger nodes.
    pub has_double_signers: bool,
    /// The Byzantine ledger nodes never seal. Otherwise they seal at once.
    pub withholds_seals: bool,
}

/// Adds the faults to `config`, in a third of the cases with two proofs of each batch of one member
/// and 3 auditors that sign both.
pub(crate) fn configure_acceptance_faults(config: &mut Config, random: &mut impl Rng) {
    let has_two_proofs = random.random_ratio(1, 3);
    if has_two_proofs {
        config.faulty_members = [(MemberId(0), MemberBehaviour::TwoProofRoots)].into();
        let auditor_count = config.auditor_counts.iter().sum::<usize>() as u16;
        while config.faulty_auditors.len() < 3 {
            let auditor = AuditorId(random.random_range(0..auditor_count));
            config.faulty_auditors.insert(auditor, AuditorBehaviour::EquivocatingVotes);
        }
    }
    config.acceptance_faults = Some(AcceptanceFaults {
        has_double_signers: has_two_proofs || random.random(),
        withholds_seals: random.random(),
    });
}

/// Adds payments whose evidence only witnesses have until the deadline, with restarts of the ledger
/// nodes and changes of the epoch in that time.
pub(crate) fn add_evidence_losses(
    config: &Config,
    schedule: &mut TimedActions,
    random: &mut impl Rng,
) {
    let firm_count = config.auditor_counts.len();
    let firms = || (0..firm_count as u8).map(FirmId);
    for _ in 0..random.random_range(1..=2) {
        let start_ms = random.random_range(1500..8000);
        for member in (0..config.member_count as u8).map(MemberId).chain([MemberId(0); 3]) {
            let (payment_count, resubmission_count) = (random.random_range(1..5), 0);
            let submission = Action::Submit { member, payment_count, resubmission_count };
            schedule.push((start_ms + random.random_range(0..1000), submission));
        }
        let tolerance = curlew_beacon::get_fault_tolerance(firm_count);
        let uninformed_count = choose(&[0, tolerance, tolerance, firm_count], random);
        let fault = Fault::EvidenceLoss(firms().choose_multiple(random, uninformed_count));
        add_fault(schedule, start_ms..start_ms + random.random_range(3000..7000), fault);
        for _ in 0..random.random_range(0..4) {
            let node_count = choose(&[1, 2, firm_count / 2, firm_count], random);
            let nodes = firms().map(NodeId::Ledger).choose_multiple(random, node_count);
            let disk = choose(&[DiskState::Current, DiskState::Old, DiskState::Empty], random);
            let crash_ms = start_ms + random.random_range(0..5000);
            let end_ms = crash_ms + random.random_range(1..500);
            add_fault(schedule, crash_ms..end_ms, Fault::Crash(nodes, disk));
        }
        if random.random_ratio(1, 3) {
            let firm = firms().choose(random).expect("a network has firms");
            schedule.push((start_ms + random.random_range(0..1500), Action::MoveLedgerNode(firm)));
        }
    }
}

impl Simulation {
    /// Whether a fault keeps the auditors' evidence from the witness of `firm`.
    pub(crate) fn is_uninformed(&self, firm: FirmId) -> bool {
        self.list_active_faults()
            .any(|fault| matches!(fault, Fault::EvidenceLoss(firms) if firms.contains(&firm)))
    }

    /// Whether a fault makes every mempool drop the auditors' evidence.
    pub(crate) fn is_evidence_dropped(&self) -> bool {
        self.list_active_faults().any(|fault| matches!(fault, Fault::EvidenceLoss(_)))
    }

    /// Returns the disk with which the ledger node of `firm` returns from a crash with `disk_state`.
    pub(crate) fn bound_log_loss(&self, firm: FirmId, disk_state: DiskState) -> DiskState {
        match self.config.acceptance_faults.is_some()
            && self.exceeds_witness_bound(firm, |node| node.has_lost_log)
        {
            true => DiskState::Current,
            false => disk_state,
        }
    }

    /// Makes a witness log survive each later crash at which its loss would exceed the promised bound for
    /// a transaction that is undecided or lacks its verdict. The node's other files are lost as usual.
    pub fn enforce_log_loss_bound(&mut self) {
        self.has_log_loss_bound = true;
    }

    /// Whether a crash may remove records from the witness log of `firm`.
    pub(crate) fn may_lose_log(&self, firm: FirmId) -> bool {
        let is_undecided = |it: &BatchTruth| {
            !it.is_closed && (it.get_accepted() | it.batch.barred).len() < it.records.len()
                || !it.is_settled && !(it.get_accepted() - it.verdicts.indices()).is_empty()
        };
        // Every loss that counts for a later batch also counts for the oldest one.
        let oldest = self.batches().iter().find(|(_, truth)| is_undecided(truth));
        !self.has_log_loss_bound
            || oldest.is_none_or(|(&batch, _)| {
                !self.exceeds_witness_bound(firm, |node| node.log_loss_position > batch)
            })
    }

    /// Whether `firm`, the Byzantine nodes and those that satisfy `has_loss` are n - 2f or more. The quorums
    /// of receipts and of seals share that many nodes, of which one must be honest and have its log.
    fn exceeds_witness_bound(&self, firm: FirmId, has_loss: impl Fn(&WitnessNode) -> bool) -> bool {
        let faulty = (0..).map(FirmId).zip(&self.witnesses).filter(|&(other, node)| {
            other == firm || has_loss(node) || self.config.is_byzantine(NodeId::Ledger(other))
        });
        let node_count = self.witnesses.len();
        faulty.count() >= node_count - 2 * curlew_beacon::get_fault_tolerance(node_count)
    }

    /// Has the double signers sign the roots that `report` is the first to acknowledge.
    pub(crate) fn run_double_signers(&mut self, report: &Report) {
        if !self.config.has_double_signers() {
            return;
        }
        let mut signers = Vec::from_iter(self.config.faulty_auditors.keys().copied());
        signers.retain(|&auditor| self.network().is_current(NodeId::Auditor(auditor)));
        for &Acknowledgement { batch, proof_root, .. } in &report.acknowledgements {
            for proof_root in [Digest([7; 32]), proof_root] {
                if self.double_signed_roots.insert((batch, proof_root)) {
                    signers.iter().for_each(|&signer| self.sign_root(signer, batch, proof_root));
                }
            }
        }
    }

    fn sign_root(&mut self, auditor: AuditorId, batch: u64, proof_root: Digest) {
        let indices = 0..self.truth.batches[&batch].records.len();
        let random = &mut self.scheduler.random;
        let seats = indices.clone().map(|index| (index, choose(&Seat::ALL, random))).collect();
        let attestations = vec![Attestation { batch, proof_root, seats }];
        let acknowledgements =
            vec![Acknowledgement { batch, proof_root, indices: indices.collect() }];
        let (disk_counter, votes) = Default::default();
        for body in [
            EntryBody::Report(Report { auditor, height: 0, disk_counter, acknowledgements, votes }),
            EntryBody::SubstituteReport(SubstituteReport { auditor, attestations }),
        ] {
            let frame = Message::Entry(&self.fixture.sign_entry(body)).to_frame();
            let probability = choose(&[0.2, 0.8, 1.0], &mut self.scheduler.random);
            for firm in self.fixture.network.firms() {
                if self.scheduler.random.random_bool(probability) {
                    self.send_frame(NodeId::Auditor(auditor), NodeId::Ledger(firm), frame.clone());
                }
            }
        }
    }
}
