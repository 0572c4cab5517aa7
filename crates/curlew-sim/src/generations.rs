//! Follows every row from generation to generation, and checks each commit against the disks.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::{Extension, Seat};
use curlew_history::{
    Event as HistoryEvent, PROMISED_COMMITTEE_SIZE, PROMISED_HOLDER_COUNT, PROMISED_THRESHOLD,
};
use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::Completion;
use curlew_messages::maintenance::day::DayEvent;
use curlew_messages::maintenance::reshare::{Commit, Placement, Plan, RepairMode, ReshareEvent};
use curlew_messages::maintenance::{JobId, MaintenanceEvent, TOTALS_START};
use curlew_rules::Outcome;
use curlew_store::vault::{Row, read_settled_rows};

use crate::{Invariant, Simulation, reconstruct};

/// The latest committed generation of a row.
pub(crate) struct Generation {
    pub height: u64,
    /// The committee, less the seats that the ledger knows to be missing from a commit.
    pub holders: Vec<AuditorId>,
    /// Whether a commit without a check has left earlier shares on the disks.
    pub is_unverified: bool,
}

#[derive(Default)]
pub(crate) struct Generations {
    /// The rows that have moved, and the stored totals.
    moved: BTreeMap<u64, Generation>,
    /// The honest shares of the first generation of each row, as its record and then its flow.
    first_shares: BTreeMap<u64, BTreeMap<Seat, Vec<Extension>>>,
    /// The plans of each generation.
    plans: BTreeMap<u64, Vec<Plan>>,
    /// The rows that have moved from fewer than 4 honest holders. A liar could strand them until then.
    pub rescued: BTreeSet<u64>,
    /// The flows below this position are erased.
    pub flow_start: u64,
    /// The running jobs, with the blocks that started them.
    pub running_jobs: BTreeMap<JobId, u64>,
    pub moved_count: usize,
    /// Whether the honest shares of some `unverified` generation do not give the row's first secret.
    pub has_changed_record: bool,
    /// Set once the jobs have finished, if they were all required to.
    pub is_within_bounds: bool,
    /// The auditors that the ledger has evicted at some time.
    evicted: BTreeSet<AuditorId>,
}

fn join_words(row: &Row) -> Vec<Extension> {
    [&row.record[..], &row.flow].concat()
}

/// Returns the secret if there are at least 4 `shares` and all lie on one cubic.
fn find_secret(shares: &BTreeMap<Seat, Vec<Extension>>) -> Option<Vec<Extension>> {
    // A holder that is behind still has the flow.
    let length = shares.values().map(Vec::len).min()?;
    let points: Vec<_> = shares.iter().map(|(&seat, words)| (seat, &words[..length])).collect();
    let mut secrets = points.windows(PROMISED_THRESHOLD).map(reconstruct);
    let secret = secrets.next()?;
    secrets.all(|other| other == secret).then_some(secret)
}

impl Simulation {
    /// Returns the latest generation of each stored row of totals, and of each transaction that can have a row.
    /// In a stuck batch, those are the ones with a verdict.
    pub(crate) fn list_generations(&self) -> impl Iterator<Item = (u64, Generation)> {
        let closed = self.truth.batches.iter().filter(|(_, truth)| truth.is_closed);
        let transactions = closed.flat_map(|(&first, truth)| {
            let indices =
                if truth.is_settled { truth.get_accepted() } else { truth.verdicts.indices() };
            indices.iter().map(move |index| first + index as u64)
        });
        let totals = self.generations.moved.range(TOTALS_START..).map(|(&position, _)| position);
        transactions.chain(totals).filter_map(|it| Some((it, self.find_generation(it)?)))
    }

    /// Remembers the shares in the archive `record` of an auditor.
    pub(crate) fn record_first_shares(&mut self, auditor: AuditorId, batch: u64, record: &[u8]) {
        let settled = read_settled_rows(batch, record).expect("the auditor encoded it");
        for (info, share) in settled.rows {
            if self.is_honest(auditor) {
                let shares = self.generations.first_shares.entry(info.position).or_default();
                shares.insert(share.seat(), join_words(&Row::expand(info, &share)));
            }
        }
    }

    pub(crate) fn check_maintenance_events(&mut self) {
        let block = &self.blocks().last().expect("a block was finalized").certified;
        let events: Vec<_> = block.result.list_maintenance_events().cloned().collect();
        let height = block.result.header.height;
        for event in &events {
            tracing::debug!("{} block {height}: {event:?}", self.now_ms());
            if let Some(job) = event.get_job() {
                self.generations.running_jobs.entry(job).or_insert(height);
            }
            match event {
                MaintenanceEvent::JobEnded(job) => drop(self.generations.running_jobs.remove(job)),
                &MaintenanceEvent::Lost(auditor, height) => {
                    self.auditors[usize::from(auditor.0)].distrusted_height = height;
                }
                &MaintenanceEvent::Day(DayEvent::PaymentsBarred(date)) => {
                    self.record_event(HistoryEvent::DayClose(date));
                }
                MaintenanceEvent::Reshare(_, ReshareEvent::Planned(plan)) => {
                    self.check_omissions(plan);
                    self.generations.plans.entry(height).or_default().push(Plan::clone(plan));
                }
                MaintenanceEvent::Reshare(_, ReshareEvent::Committed(commit)) => {
                    self.check_commit(commit)
                }
                MaintenanceEvent::Checkpointed(completion) => self.add_totals(completion),
                _ => {}
            }
        }
        if !events.is_empty() {
            self.check_evictions();
        }
    }

    /// Whether `auditor` may have lost a share of the generation at `height` through a fault.
    pub(crate) fn has_lost_shares(&self, auditor: AuditorId, height: u64) -> bool {
        self.auditors[usize::from(auditor.0)].loss_height >= Some(height)
    }

    fn find_generation(&self, position: u64) -> Option<Generation> {
        if let Some(generation @ Generation { holders, .. }) = self.generations.moved.get(&position)
        {
            return Some(Generation { holders: holders.clone(), ..*generation });
        }
        let (_, truth) = self.truth.batches.range(..=position).next_back()?;
        let index =
            truth.batch.find_index(position).filter(|&it| truth.get_accepted().contains(it))?;
        Some(Generation {
            height: truth.height,
            holders: truth.list_holders(index),
            is_unverified: false,
        })
    }

    /// Returns the shares of `generation` on the disks of honest auditors, staged or current.
    fn collect_shares(&self, generation: u64) -> BTreeMap<u64, BTreeMap<AuditorId, Row>> {
        let mut rows = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (id, node) in (0..).map(AuditorId).zip(&self.auditors) {
            for row in node.writer.store().vault.list_all_rows() {
                if row.info.generation == generation && self.is_honest_in_jobs(id) {
                    rows.entry(row.info.position).or_default().insert(id, row);
                }
            }
        }
        rows
    }

    fn check_commit(&mut self, commit: &Commit) {
        let mut stored = self.collect_shares(commit.generation);
        self.generations.moved_count += commit.positions.len();
        let placement = Placement::new(self.network(), commit.seed, &commit.excluded);
        let unverified: BTreeSet<_> = commit.unverified.iter().collect();
        let is_missing = |auditor, position| {
            commit
                .missing
                .iter()
                .any(|(id, at)| *id == auditor && at.iter().any(|it| it == position))
        };
        for position in commit.positions.iter() {
            let Some(previous) = self.find_generation(position) else {
                let description = format!("position {position} moves, but is not stored");
                self.report_violation(Invariant::RecordsPreserved, description);
                continue;
            };
            let is_first_move = !self.generations.moved.contains_key(&position);
            let is_true_holder = |&&id: &&AuditorId| {
                self.is_honest_in_jobs(id)
                    && !(is_first_move && self.truth.is_seat_missing(position, id))
                    && self.network().is_current(NodeId::Auditor(id))
                    && self.auditors[usize::from(id.0)].distrusted_height <= previous.height
                    && (!self.has_lost_shares(id, previous.height)
                        || self.get_vault(id).list_all_rows().iter().any(|row| {
                            (row.info.position, row.info.generation) == (position, previous.height)
                        }))
            };
            if previous.holders.iter().filter(is_true_holder).count() < PROMISED_THRESHOLD {
                self.generations.rescued.insert(position);
            }
            if unverified.contains(&position) {
                self.check_unverified_row(position, &previous, commit.generation);
            }
            let seats = placement.get_committee(position).seats().map(|(_, auditor)| auditor);
            let generation = Generation {
                height: commit.generation,
                holders: seats.filter(|&auditor| !is_missing(auditor, position)).collect(),
                is_unverified: previous.is_unverified || unverified.contains(&position),
            };
            self.add_generation(position, generation, stored.remove(&position).unwrap_or_default());
        }
        if !commit.failed_tags.is_empty() && !self.has_liar() {
            let description = format!("the tags of {:?} fail without a liar", commit.failed_tags);
            self.report_violation(Invariant::JustifiedBlame, description);
        }
    }

    fn add_totals(&mut self, completion: &Completion) {
        let mut stored = self.collect_shares(completion.draw_height);
        for position in completion.totals.clone() {
            let holders = completion.votes.iter().map(|vote| vote.auditor).collect();
            let generation =
                Generation { height: completion.draw_height, holders, is_unverified: false };
            self.add_generation(position, generation, stored.remove(&position).unwrap_or_default());
        }
        let erased = TOTALS_START..completion.kept_totals_start;
        self.generations.moved.retain(|position, _| !erased.contains(position));
        self.generations.flow_start = completion.kept_flow_start;
    }

    /// Checks that the honest `rows` of a new `generation` are enough, and hold the first secret.
    fn add_generation(
        &mut self,
        position: u64,
        generation: Generation,
        rows: BTreeMap<AuditorId, Row>,
    ) {
        let height = generation.height;
        let is_holder = |&id: &AuditorId| {
            rows.contains_key(&id)
                || !self.is_honest_in_jobs(id)
                || self.has_lost_shares(id, height)
        };
        if generation.holders.len() < PROMISED_HOLDER_COUNT
            || !generation.holders.iter().all(is_holder)
        {
            let (holders, storing) = (&generation.holders, Vec::from_iter(rows.keys()));
            let description = format!(
                "generation {height} of position {position} has holders {holders:?}, and is on {storing:?}"
            );
            self.report_violation(Invariant::DurableGenerations, description);
        }
        let shares = generation.holders.iter().filter_map(|id| {
            let row = rows.get(id)?;
            Some((row.info.committee.find_seat(*id)?, join_words(row)))
        });
        let shares: BTreeMap<_, _> = shares.collect();
        let may_change = generation.is_unverified && self.has_liar();
        let first_shares = self.generations.first_shares.entry(position).or_insert(shares.clone());
        let is_unchanged = find_secret(&shares).is_some_and(|secret| {
            // The shares of a cheating member can be off the cubic, and a flow can be dropped.
            find_secret(first_shares).is_none_or(|first| first.starts_with(&secret))
        });
        self.generations.has_changed_record |= may_change && !is_unchanged;
        if shares.len() >= PROMISED_THRESHOLD && !is_unchanged && !may_change {
            let description = format!("generation {height} changes position {position}");
            self.report_violation(Invariant::RecordsPreserved, description);
        }
        self.generations.moved.insert(position, generation);
    }

    /// Whether a liar gets seats in `plan`, and the active auditors that take part span only 7 firms.
    fn has_unavoidable_liar(&self, plan: &Plan) -> bool {
        let network = self.network();
        let receivers = Vec::from_iter(network.auditors().filter(|id| !plan.excluded.contains(id)));
        let participants = receivers.iter().chain(&plan.holders).chain(&plan.non_holders);
        let firms = participants.filter(|&&id| self.is_active(id)).map(|&id| network.get_firm(id));
        BTreeSet::from_iter(firms).len() <= PROMISED_COMMITTEE_SIZE
            && receivers.iter().any(|&id| !self.is_honest_in_jobs(id))
    }

    /// A row moves without a check only from 4 holders, or from 5 if its plan at `height` evicts or
    /// omits another, and only if its tags are not proved or that plan forces it. It also moves
    /// from 5 if it has no further holder, honest or not, and a liar has a seat in every committee.
    fn check_unverified_row(&mut self, position: u64, previous: &Generation, height: u64) {
        let mut plans = self.generations.plans[&height].iter();
        let plan = plans.find(|plan| plan.positions.iter().any(|it| it == position));
        let plan = plan.expect("a committed position is planned");
        let is_left_out = |id: &AuditorId| plan.evicted.contains(id) || plan.ambiguous.contains(id);
        let has_eviction = previous.holders.iter().any(is_left_out);
        let share_holders = Vec::from_iter(previous.holders.iter().copied().filter(|&id| {
            let mut rows = self.get_vault(id).list_all_rows().into_iter();
            let is_acknowledged = |row: &Row| {
                row.info.committee.find_seat(id).is_some_and(|seat| row.info.holders.contains(seat))
            };
            rows.any(|row| {
                row.info.position == position
                    && row.info.generation == previous.height
                    && is_acknowledged(&row)
            }) && self.auditors[usize::from(id.0)].loss_height.is_none()
        }));
        let holder_count = share_holders.iter().filter(|&&id| {
            let is_excused = has_eviction && self.auditors[usize::from(id.0)].was_disturbed;
            !is_left_out(&id) && !is_excused && self.is_honest_in_jobs(id)
        });
        let holder_count = holder_count.count();
        let is_well_formed =
            self.truth.batches.range(..=position).next_back().is_some_and(|(_, it)| {
                let outcome = it.batch.find_index(position).map(|index| it.verdicts.get(index));
                outcome.is_some_and(|outcome| outcome != Some(Outcome::IllFormed))
            });
        let has_valid_tags =
            (is_well_formed || position >= TOTALS_START) && !previous.is_unverified;
        let needs_tags = has_valid_tags && plan.repair_mode != RepairMode::AssumeLoss;
        // No node can distinguish a liar that denies its share from a holder that has lost it.
        let denies_share = |id| !self.is_honest_in_jobs(id) && plan.non_holders.contains(&id);
        let remaining_count = share_holders.iter().filter(|&&id| !denies_share(id)).count();
        let is_uncheckable =
            self.has_unavoidable_liar(plan) && remaining_count <= PROMISED_THRESHOLD + 1;
        if !is_uncheckable
            && (holder_count > PROMISED_THRESHOLD + usize::from(has_eviction) || needs_tags)
        {
            let description = format!(
                "position {position} is unverified with {holder_count} holders; needs its tags: {needs_tags}"
            );
            self.report_violation(Invariant::JustifiedBlame, description);
        }
    }

    /// Only a liar can make `plan` omit a holder that has had no fault.
    fn check_omissions(&mut self, plan: &Plan) {
        for &auditor in &plan.ambiguous {
            if !self.has_liar() && !self.auditors[usize::from(auditor.0)].was_disturbed {
                let description = format!("a plan omits {auditor:?} without a fault or a liar");
                self.report_violation(Invariant::JustifiedBlame, description);
            }
        }
    }

    /// An honest auditor may be evicted only after a fault that could cost it a message or a row.
    fn check_evictions(&mut self) {
        for (auditor, is_evicted) in self.get_status().suspects {
            if is_evicted
                && self.generations.evicted.insert(auditor)
                && self.is_honest_in_jobs(auditor)
                && !self.auditors[usize::from(auditor.0)].was_disturbed
            {
                let description = format!("honest {auditor:?} is evicted without a fault");
                self.report_violation(Invariant::JustifiedBlame, description);
            }
        }
    }
}
