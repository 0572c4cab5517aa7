//! Chooses whom the next attempt leaves out, from the hints that failed attempts gave.
//!
//! No hint is proof. A wrong choice costs an attempt and perhaps a repair, never a wrong verdict.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::checkpoint::Failure;
use curlew_messages::roster::Status;
use curlew_messages::{Network, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::maintenance::round::{MAX_LYING_FIRM_COUNT, count_firms};

/// The weight of a new strike. Each later one takes a quarter off, so that a liar that is left out
/// does not outweigh a second one.
const STRIKE_WEIGHT: u32 = 1 << 10;
/// How long committees avoid a firm after a checkpoint that it has delayed.
const AVOIDANCE_PERIOD_MS: u64 = 600_000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Blame {
    /// The weight of the failures that named each auditor as a dealer.
    strikes: BTreeMap<AuditorId, u32>,
    /// The weight of those that named it at all, or in which it named another without support. That
    /// costs it a seat, and spares the repair of its rows.
    member_strikes: BTreeMap<AuditorId, u32>,
    /// The weight of the failed committees that each auditor was on.
    committee_strikes: BTreeMap<AuditorId, u32>,
    /// The number of hints so far. The choice among equal suspects changes only with a new hint, so
    /// the attempt after a repair leaves out the auditors that the repair avoided.
    hint_count: u64,
    /// The firm to leave out when the runs point to several.
    guess: Option<FirmId>,
    /// The firms whose exclusion did not help, oldest first. This outlasts a checkpoint, so that
    /// the search for a persistent liar is not repeated.
    wrong_guesses: Vec<FirmId>,
    /// The firms that were suspects when earlier checkpoints were stored, each with the time until
    /// which the first attempt does not draw it.
    avoided_firms: BTreeMap<FirmId, u64>,
    /// The auditors that resharing had evicted when an attempt last failed. That counts like a new
    /// strike, but no more, since a fault can get an honest auditor evicted.
    pub(super) evicted: Vec<AuditorId>,
}

impl Blame {
    /// Forgets the hints about one checkpoint.
    pub(super) fn clear(&mut self) {
        *self = Self {
            wrong_guesses: std::mem::take(&mut self.wrong_guesses),
            avoided_firms: std::mem::take(&mut self.avoided_firms),
            hint_count: self.hint_count,
            ..Self::default()
        };
    }

    /// Ends a checkpoint that was stored at `now_ms`.
    pub(super) fn record_success(&mut self, network: &Network, now_ms: u64) {
        let firms: Vec<_> = self.list_suspects().filter_map(|id| network.get_firm(id)).collect();
        self.avoided_firms.retain(|_, end_ms| now_ms < *end_ms);
        self.avoided_firms.extend(firms.into_iter().map(|it| (it, now_ms + AVOIDANCE_PERIOD_MS)));
        self.clear();
    }

    /// Records that the `absent` auditors did not post in time.
    pub(super) fn record_timeouts(&mut self, network: &Network, absent: Vec<AuditorId>) {
        self.hint_count += 1;
        self.add_strikes(keep_plausible(network, &absent).iter().copied());
    }

    /// Records that the `absent` committee members did not post in time.
    pub(super) fn record_member_timeouts(&mut self, network: &Network, absent: Vec<AuditorId>) {
        self.add_member_strikes(keep_plausible(network, &absent).iter().copied());
    }

    /// Records the `failures` that the committee's `members` posted, and returns the one that 4 of
    /// them confirm.
    pub(super) fn record_failures<'a>(
        &mut self,
        network: &Network,
        members: &[AuditorId],
        failures: &'a BTreeMap<AuditorId, Failure>,
    ) -> Option<&'a Failure> {
        self.hint_count += 1;
        let confirmed = failures.values().find(|&failure| {
            failures.values().filter(|&other| other == failure).count() >= THRESHOLD
        });
        let list_named = |accuser: &AuditorId| match failures.get(accuser) {
            Some(Failure::Suspects(suspects) | Failure::Aborted(suspects)) => &suspects[..],
            _ => &[],
        };
        // A suspect can be late only because it waited for a liar, and one side of an unconfirmed
        // claim is at fault. Either way both lose their seats, and a named dealer is left out.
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
        reduce_weights(&mut self.member_strikes);
        reduce_weights(&mut self.committee_strikes);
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
        self.add_strikes(network.auditors().filter(|auditor| dealers.contains(auditor)));
        let others = network.auditors().filter(|id| involved.contains(id) && !dealers.contains(id));
        self.add_member_strikes(others);
        // The accuser loses a tie, because its exclusion needs no repair.
        for accuser in accusers.iter().filter(|&id| !list_named(id).is_empty()) {
            self.member_strikes.entry(*accuser).and_modify(|weight| *weight += 1);
        }
        members
            .iter()
            .for_each(|&id| *self.committee_strikes.entry(id).or_default() += STRIKE_WEIGHT);
        confirmed
    }

    /// Returns the auditors among `ready` that take part in the next attempt, in ascending order.
    pub(super) fn select_participants(
        &self,
        network: &Network,
        ready: BTreeSet<AuditorId>,
    ) -> BTreeSet<AuditorId> {
        let get_strikes = |auditor| self.strikes.get(&auditor).copied().unwrap_or(0);
        let most_strikes = ready.iter().map(|&auditor| get_strikes(auditor)).max().unwrap_or(0);
        let get_score = |auditor| match get_strikes(auditor) {
            _ if self.guess.is_some() && network.get_firm(auditor) == self.guess => u32::MAX,
            strikes if self.evicted.contains(&auditor) => strikes + STRIKE_WEIGHT + 1,
            strikes if 2 * strikes > most_strikes => strikes,
            _ => 0,
        };
        // Where few firms can be spared, a liar must not keep its seat because another auditor is left
        // out. A liar gains weight in each attempt that it spoils, as a member or as a dealer.
        let get_weights = |auditor: &AuditorId| {
            let [named, seated] = [&self.member_strikes, &self.committee_strikes]
                .map(|strikes| strikes.get(auditor).copied().unwrap_or(0));
            (named + seated, named)
        };
        let main_suspect = (ready.iter().copied().max_by_key(get_weights))
            .filter(|auditor| self.guess.is_none() && get_weights(auditor).0 > 0);
        remove_worst(network, self.hint_count, ready, main_suspect, MAX_LYING_FIRM_COUNT, get_score)
    }

    /// Returns the `participants` from which the next committee is drawn.
    pub(super) fn select_candidates(
        &self,
        network: &Network,
        participants: BTreeSet<AuditorId>,
        suspended: &[AuditorId],
    ) -> BTreeSet<AuditorId> {
        // A strike counts against the whole firm, or each of its auditors could fail one attempt.
        let mut firm_strikes = BTreeMap::<_, u32>::new();
        for (&auditor, &count) in &self.member_strikes {
            *firm_strikes.entry(network.get_firm(auditor)).or_default() += count;
        }
        let get_score = |auditor| {
            let strikes = [
                firm_strikes.get(&network.get_firm(auditor)),
                self.committee_strikes.get(&auditor),
            ];
            let was_suspect = network
                .get_firm(auditor)
                .is_some_and(|firm| self.avoided_firms.contains_key(&firm));
            strikes.into_iter().flatten().sum::<u32>()
                + STRIKE_WEIGHT * u32::from(suspended.contains(&auditor))
                + u32::from(was_suspect)
        };
        remove_worst(network, self.hint_count, participants, None, usize::MAX, get_score)
    }

    /// The auditors with the most strikes of each kind. Mere membership of a failed committee counts
    /// only if nobody was named.
    fn list_suspects(&self) -> impl Iterator<Item = AuditorId> {
        let is_anyone_named = !self.strikes.is_empty() || !self.member_strikes.is_empty();
        let unnamed = (!is_anyone_named).then_some(&self.committee_strikes);
        [&self.strikes, &self.member_strikes].into_iter().chain(unnamed).flat_map(|strikes| {
            // The tie-break between an accuser and the accused clears neither.
            let min_weight = strikes.values().max().map_or(0, |max| max - max / 64);
            strikes.iter().filter(move |&(_, &weight)| weight >= min_weight).map(|(&id, _)| id)
        })
    }

    fn add_member_strikes(&mut self, auditors: impl Iterator<Item = AuditorId>) {
        auditors.for_each(|id| *self.member_strikes.entry(id).or_default() += STRIKE_WEIGHT);
    }

    fn add_strikes(&mut self, auditors: impl IntoIterator<Item = AuditorId>) {
        let mut auditors = auditors.into_iter().peekable();
        if auditors.peek().is_some() {
            reduce_weights(&mut self.strikes);
        }
        for auditor in auditors {
            *self.strikes.entry(auditor).or_default() += STRIKE_WEIGHT;
            *self.member_strikes.entry(auditor).or_default() += STRIKE_WEIGHT;
            self.guess = None;
        }
    }

    /// `firms` are those that could have caused the mismatch alone.
    fn record_run_mismatch(&mut self, network: &Network, firms: &[FirmId]) {
        if let &[firm] = firms {
            return self
                .add_strikes(network.auditors().filter(|&id| network.get_firm(id) == Some(firm)));
        }
        if let Some(guess) = self.guess {
            self.wrong_guesses.retain(|&firm| firm != guess);
            self.wrong_guesses.push(guess);
        }
        let get_rank = |firm: &FirmId| self.wrong_guesses.iter().position(|wrong| wrong == firm);
        self.guess = firms.iter().copied().min_by_key(get_rank);
    }
}

/// Takes a quarter off each of `strikes`, so that newer hints outweigh any number of older ones.
fn reduce_weights(strikes: &mut BTreeMap<AuditorId, u32>) {
    strikes.values_mut().for_each(|weight| *weight -= *weight / 4);
}

/// Returns `suspects`, or none if they are from so many firms that an outage or their accuser is
/// the likelier cause.
fn keep_plausible<'a>(network: &Network, suspects: &'a [AuditorId]) -> &'a [AuditorId] {
    let firm_count = count_firms(network, suspects.iter().copied());
    if firm_count <= MAX_LYING_FIRM_COUNT { suspects } else { &[] }
}

/// Returns the number of firms in which a draw can choose one of `auditors`.
pub(super) fn count_drawable_firms(
    network: &Network,
    auditors: impl Iterator<Item = AuditorId>,
) -> usize {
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
