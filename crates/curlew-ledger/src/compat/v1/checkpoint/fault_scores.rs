//! The auditors that the next attempt at a checkpoint excludes, by the rules of release 0.1.0.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::maintenance::checkpoint::{Failure, Selection};
use curlew_messages::roster::Status;
use curlew_messages::{AuditorId, FirmId, Network, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::maintenance::Context;
use crate::maintenance::round::{MAX_LYING_FIRM_COUNT, count_firms};

/// The weight of a new failure. Each later one takes a quarter off, so that a liar that is left out
/// does not outweigh a second one.
const FAILURE_SCORE: u32 = 1 << 10;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct FaultScores {
    /// The weight of the failures that named each auditor as a dealer.
    scores: BTreeMap<AuditorId, u32>,
    /// The weight of those that named it at all, or in which it named another without support. That
    /// costs it a seat, and spares the repair of its rows.
    member_scores: BTreeMap<AuditorId, u32>,
    /// How often each auditor was on a committee that failed.
    committee_scores: BTreeMap<AuditorId, u32>,
    /// The number of reports so far. The choice among equal suspects changes only with a new report, so
    /// the attempt after a repair leaves out the auditors that the repair avoided.
    report_count: u64,
    /// The firm to leave out when the runs point to several.
    exclusion_candidate: Option<FirmId>,
    /// The firms whose exclusion did not help, oldest first. This outlasts a checkpoint, so that
    /// the search for a persistent liar is not repeated.
    rejected_candidates: Vec<FirmId>,
    /// The firms that were suspects when earlier checkpoints were stored, each with the time until
    /// which the first attempt does not draw it.
    avoided_firms: BTreeMap<FirmId, u64>,
    /// The auditors that resharing had evicted when an attempt last failed. That counts like a new
    /// failure, but no more, since a fault can get an honest auditor evicted.
    pub(super) evicted: Vec<AuditorId>,
}

impl FaultScores {
    /// Forgets the reports about one checkpoint.
    pub(super) fn clear_scores(&mut self) {
        *self = Self {
            rejected_candidates: std::mem::take(&mut self.rejected_candidates),
            avoided_firms: std::mem::take(&mut self.avoided_firms),
            report_count: self.report_count,
            ..Self::default()
        };
    }

    /// Records that the `absent` auditors did not post in time.
    pub(super) fn record_timeouts(&mut self, network: &Network, absent: Vec<AuditorId>) {
        self.report_count += 1;
        self.add_scores(keep_plausible(network, &absent).iter().copied());
    }

    /// Records that the `absent` committee members did not post in time.
    pub(super) fn record_member_timeouts(&mut self, network: &Network, absent: Vec<AuditorId>) {
        self.add_member_scores(keep_plausible(network, &absent).iter().copied());
    }

    /// Records the `failures` that the committee's `members` posted, and returns the one that 4 of
    /// them confirm.
    pub(super) fn record_failures<'a>(
        &mut self,
        network: &Network,
        members: &[AuditorId],
        failures: &'a BTreeMap<AuditorId, Failure>,
    ) -> Option<&'a Failure> {
        self.report_count += 1;
        let confirmed = failures.values().find(|&failure| {
            failures.values().filter(|&other| other == failure).count() >= THRESHOLD
        });
        let list_named = |accuser: &AuditorId| match failures.get(accuser) {
            Some(Failure::Suspects(suspects) | Failure::Aborted(suspects)) => &suspects[..],
            _ => &[],
        };
        let accusers = match confirmed {
            Some(Failure::MissingRows) => return confirmed,
            Some(Failure::Runs(firms)) => {
                self.record_run_mismatch(network, firms);
                return confirmed;
            }
            Some(Failure::Suspects(suspects) | Failure::Aborted(suspects))
                if !suspects.is_empty() =>
            {
                keep_plausible(network, suspects).to_vec()
            }
            _ => failures.keys().copied().filter(|id| !list_named(id).is_empty()).collect(),
        };
        let is_dealing_confirmed = matches!(confirmed, Some(Failure::Suspects(_)));
        let (mut dealers, mut involved) = (BTreeSet::new(), BTreeSet::new());
        for &accuser in &accusers {
            let named = keep_plausible(network, list_named(&accuser)).iter().copied();
            if matches!(failures.get(&accuser), Some(Failure::Suspects(_))) {
                dealers.extend(named.clone());
            }
            dealers.extend(is_dealing_confirmed.then_some(accuser));
            involved.extend(named.chain([accuser]));
        }
        self.add_scores(network.auditors().filter(|auditor| dealers.contains(auditor)));
        let others = network.auditors().filter(|id| involved.contains(id) && !dealers.contains(id));
        self.add_member_scores(others);
        for accuser in accusers.iter().filter(|&id| !list_named(id).is_empty()) {
            self.member_scores.entry(*accuser).and_modify(|weight| *weight += 1);
        }
        members
            .iter()
            .for_each(|&id| *self.committee_scores.entry(id).or_default() += FAILURE_SCORE);
        confirmed
    }

    /// Chooses the participants among the `ready` auditors, unless they are too few for a committee.
    pub(super) fn select_auditors(
        &self,
        context: &Context<'_>,
        ready: BTreeSet<AuditorId>,
    ) -> Option<Selection> {
        let network = context.network;
        let participants = self.select_participants(network, ready);
        let candidates = self.select_candidates(network, participants.clone(), &context.suspended);
        let excluded = network.auditors().filter(|it| !candidates.contains(it)).collect();
        (count_drawable_firms(network, candidates.into_iter()) >= COMMITTEE_SIZE)
            .then(|| Selection { participants: participants.into_iter().collect(), excluded })
    }

    /// Returns the auditors among `ready` that take part in the next attempt, in ascending order.
    fn select_participants(
        &self,
        network: &Network,
        ready: BTreeSet<AuditorId>,
    ) -> BTreeSet<AuditorId> {
        let get_dealer_score = |auditor| self.scores.get(&auditor).copied().unwrap_or(0);
        let max_score = ready.iter().map(|&auditor| get_dealer_score(auditor)).max().unwrap_or(0);
        let get_score = |auditor| match get_dealer_score(auditor) {
            _ if self.exclusion_candidate.is_some()
                && network.get_firm(auditor) == self.exclusion_candidate =>
            {
                u32::MAX
            }
            score if self.evicted.contains(&auditor) => score + FAILURE_SCORE + 1,
            score if 2 * score > max_score => score,
            _ => 0,
        };
        let most_named = (self.member_scores.iter().max_by_key(|&(_, weight)| weight))
            .filter(|_| self.exclusion_candidate.is_none())
            .map(|(&auditor, _)| auditor);
        remove_worst(network, self.report_count, ready, most_named, MAX_LYING_FIRM_COUNT, get_score)
    }

    /// Returns the `participants` from which the next committee is drawn.
    fn select_candidates(
        &self,
        network: &Network,
        participants: BTreeSet<AuditorId>,
        suspended: &[AuditorId],
    ) -> BTreeSet<AuditorId> {
        let mut firm_scores = BTreeMap::<_, u32>::new();
        for (&auditor, &count) in &self.member_scores {
            *firm_scores.entry(network.get_firm(auditor)).or_default() += count;
        }
        let get_score = |auditor| {
            let scores =
                [firm_scores.get(&network.get_firm(auditor)), self.committee_scores.get(&auditor)];
            let was_suspect = network
                .get_firm(auditor)
                .is_some_and(|firm| self.avoided_firms.contains_key(&firm));
            scores.into_iter().flatten().sum::<u32>()
                + FAILURE_SCORE * u32::from(suspended.contains(&auditor))
                + u32::from(was_suspect)
        };
        remove_worst(network, self.report_count, participants, None, usize::MAX, get_score)
    }

    fn add_member_scores(&mut self, auditors: impl Iterator<Item = AuditorId>) {
        auditors.for_each(|id| *self.member_scores.entry(id).or_default() += FAILURE_SCORE);
    }

    fn add_scores(&mut self, auditors: impl IntoIterator<Item = AuditorId>) {
        let mut auditors = auditors.into_iter().peekable();
        if auditors.peek().is_some() {
            self.scores.values_mut().for_each(|weight| *weight -= *weight / 4);
        }
        for auditor in auditors {
            *self.scores.entry(auditor).or_default() += FAILURE_SCORE;
            *self.member_scores.entry(auditor).or_default() += FAILURE_SCORE;
            self.exclusion_candidate = None;
        }
    }

    /// `firms` are those that could have caused the mismatch alone.
    fn record_run_mismatch(&mut self, network: &Network, firms: &[FirmId]) {
        if let &[firm] = firms {
            return self
                .add_scores(network.auditors().filter(|&id| network.get_firm(id) == Some(firm)));
        }
        if let Some(candidate) = self.exclusion_candidate {
            self.rejected_candidates.retain(|&firm| firm != candidate);
            self.rejected_candidates.push(candidate);
        }
        let get_rank =
            |firm: &FirmId| self.rejected_candidates.iter().position(|rejected| rejected == firm);
        self.exclusion_candidate = firms.iter().copied().min_by_key(get_rank);
    }
}

/// Returns `suspects`, or none if they are from so many firms that an outage or their accuser is
/// the likelier cause.
fn keep_plausible<'a>(network: &Network, suspects: &'a [AuditorId]) -> &'a [AuditorId] {
    let firm_count = count_firms(network, suspects.iter().copied());
    if firm_count <= MAX_LYING_FIRM_COUNT { suspects } else { &[] }
}

/// Returns the number of firms in which a draw can choose one of `auditors`.
fn count_drawable_firms(network: &Network, auditors: impl Iterator<Item = AuditorId>) -> usize {
    let is_active =
        |&auditor: &_| network.get_status(NodeId::Auditor(auditor)) == Some(Status::Active);
    count_firms(network, auditors.filter(is_active))
}

/// Removes the `auditors` with the highest positive scores, from at most `max_firm_count` firms,
/// as long as enough firms for a committee remain without `unseated`. `tie_seed` orders firms with
/// equal scores.
fn remove_worst(
    network: &Network,
    tie_seed: u64,
    mut auditors: BTreeSet<AuditorId>,
    unseated: Option<AuditorId>,
    max_firm_count: usize,
    get_score: impl Fn(AuditorId) -> u32,
) -> BTreeSet<AuditorId> {
    let mut ranking: Vec<_> = auditors.iter().copied().filter(|&id| get_score(id) > 0).collect();
    ranking.sort_by_cached_key(|&auditor| {
        let tie = codec::hash("checkpoint/tie", &(tie_seed, network.get_firm(auditor)));
        (Reverse(get_score(auditor)), tie)
    });
    let mut affected_firms = BTreeSet::new();
    for auditor in ranking {
        let firm = network.get_firm(auditor);
        let others = auditors.iter().copied().filter(|&it| it != auditor && Some(it) != unseated);
        if (affected_firms.len() < max_firm_count || affected_firms.contains(&firm))
            && count_drawable_firms(network, others) >= COMMITTEE_SIZE
        {
            affected_firms.insert(firm);
            auditors.remove(&auditor);
        }
    }
    auditors
}
