//! The committee's check that the dealt sums are right. It opens only masked values and the results
//! of zero tests, and in an honest attempt those results are known in advance.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::vector::dot;
use curlew_crypto::{COMMITTEE_SIZE, Extension, Seat};
use curlew_messages::ProtocolConfig;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::checkpoint::Failure;
use curlew_mpc::{Abort, Exchange, Lanes, Session};

use super::claims::Claim;
use super::dealing::Words;
use super::quorums::{MAIN_RUN, Quorums};
use crate::cubic::Fit;

/// One committee member's shares of what a participant dealt, and that participant's claim.
pub(super) struct Contribution {
    /// The inner product of the challenges with the participant's sums.
    pub(super) sum: Extension,
    /// Its term of each run, then a random mask.
    pub(super) words: Words,
    pub(super) claim: Claim,
}

impl Contribution {
    fn get_runs_and_mask(&self) -> (&[Extension], Extension) {
        let (&mask, runs) = Extension::from_words(&self.words).split_last().expect("it has a mask");
        (runs, mask)
    }
}

/// Why a committee member gives up.
pub(super) enum Fault {
    /// The computation aborted.
    Aborted,
    /// A check failed.
    Failed(Failure),
}

impl From<Abort> for Fault {
    fn from(_: Abort) -> Self {
        Self::Aborted
    }
}

/// Checks that each participant dealt cubics. The coin follows the delivery of all contributions.
pub(super) async fn check_degrees<E: Exchange>(
    session: &mut Session<E>,
    members: [AuditorId; COMMITTEE_SIZE],
    contributions: &BTreeMap<AuditorId, Contribution>,
) -> Result<(), Fault> {
    let coins = session.generate_coins(2).await;
    let coin = Extension::from_words(coins.get_lane(0)?)[0];
    let masked = contributions.values().map(|contribution| {
        let (runs, mask) = contribution.get_runs_and_mask();
        let powers: Vec<_> = coin.powers().skip(1).take(1 + runs.len()).collect();
        mask + contribution.sum * powers[0] + dot(runs, &powers[1..])
    });
    let words = Extension::as_words(&Vec::from_iter(masked)).to_vec();
    let points = session.broadcast(&Lanes::from_single(words)).await;
    let (mut dealers, mut outliers) = (BTreeSet::new(), BTreeSet::new());
    for (&dealer, [real, imaginary]) in contributions.keys().zip(points.get_lane(0)?.as_chunks().0)
    {
        let get_point = |seat: Seat| Extension::new(real[seat.index()], imaginary[seat.index()]);
        let fit = Fit::new(&Seat::ALL.map(|seat| (seat, Some(get_point(seat)))).into());
        if !matches!(fit, Fit::Exact(_)) {
            dealers.insert(dealer);
            outliers.extend(fit.get_outlier().map(|seat| members[seat.index()]));
        }
    }
    if dealers.is_empty() {
        return Ok(());
    }
    // A dealer can make an honest member look like the outlier, and a member can frame a dealer.
    // When most dealers look wrong, only a member can be at fault.
    if 2 * dealers.len() > contributions.len() {
        dealers.clear();
    }
    Err(Fault::Failed(Failure::Suspects(dealers.union(&outliers).copied().collect())))
}

/// Checks that every run equals the inner product of the challenges with the dealt sums, and that the
/// share `missing_counts` is of zero.
pub(super) async fn check_runs<E: Exchange>(
    session: &mut Session<E>,
    quorums: &Quorums,
    contributions: &BTreeMap<AuditorId, Contribution>,
    missing_counts: Extension,
    protocol: &ProtocolConfig,
) -> Result<(), Fault> {
    // What a dealer sent for a run that avoids its firm is ignored.
    let get_term = |(&dealer, contribution): (&AuditorId, &Contribution), run| {
        let term = contribution.get_runs_and_mask().0[run];
        if quorums.is_in_run(dealer, run) { term } else { Extension::ZERO }
    };
    let runs: Vec<Extension> = (0..quorums.runs.len())
        .map(|run| contributions.iter().map(|entry| get_term(entry, run)).sum())
        .collect();
    let sum: Extension = contributions.values().map(|contribution| contribution.sum).sum();
    let mut tests = vec![runs.iter().map(|&run| run - sum).collect(), vec![missing_counts]];
    // The remaining tests only locate the fault: a dealer whose sums contradict its own term of the
    // main run, and the firms without which the runs agree.
    tests.extend(contributions.iter().map(|entry| vec![entry.1.sum - get_term(entry, MAIN_RUN)]));
    tests.extend((0..quorums.firms.len()).map(|firm_index| {
        let avoiding =
            quorums.runs.iter().zip(&runs).filter(|(pair, _)| pair.contains(&firm_index));
        let avoiding: Vec<_> = avoiding.map(|(_, &run)| run).collect();
        avoiding.windows(2).map(|pair| pair[0] - pair[1]).collect()
    }));
    let results = test_zero_vectors(session, &tests).await?;
    let (&[do_runs_agree, has_all_rows], diagnostics) =
        results.split_first_chunk().expect("each test has a result");
    if do_runs_agree {
        return if has_all_rows { Ok(()) } else { Err(Fault::Failed(Failure::MissingRows)) };
    }
    let (dealer_diagnostics, firm_diagnostics) = diagnostics.split_at(contributions.len());
    let dealers =
        contributions.keys().zip(dealer_diagnostics).filter(|(_, is_consistent)| !**is_consistent);
    let dealers: Vec<_> = dealers.map(|(&dealer, _)| dealer).collect();
    let firms = quorums.firms.iter().zip(firm_diagnostics).filter(|(_, explains)| **explains);
    let firms: Vec<_> = firms.map(|(&firm, _)| firm).collect();
    if !dealers.is_empty() {
        return Err(Fault::Failed(Failure::Suspects(dealers)));
    }
    let holders = match firms.len() != 1 && protocol.locates_inconsistent_holders {
        true => list_influential_firms(session, quorums, &runs).await?,
        false => Vec::new(),
    };
    let suspects = [holders, firms].into_iter().find(|it| !it.is_empty());
    Err(Fault::Failed(Failure::Runs(suspects.unwrap_or_else(|| quorums.firms.clone()))))
}

/// Returns the firms whose absence changes the `runs` in another way than that of any other firm. They hold the
/// inconsistent rows. A difference of two runs depends only on the errors, so the tests reveal no payment.
async fn list_influential_firms<E: Exchange>(
    session: &mut Session<E>,
    quorums: &Quorums,
    runs: &[Extension],
) -> Result<Vec<FirmId>, Abort> {
    let by_pair = BTreeMap::from_iter(quorums.runs.iter().copied().zip(runs.iter().copied()));
    let get_run = |first: usize, second: usize| by_pair[&[first.min(second), first.max(second)]];
    let tests = Vec::from_iter(quorums.runs.iter().map(|pair @ &[first, second]| {
        let others = (0..quorums.firms.len()).filter(|other| !pair.contains(other));
        others.map(|other| get_run(first, other) - get_run(second, other)).collect()
    }));
    let results = test_zero_vectors(session, &tests).await?;
    let equal_pairs = quorums.runs.iter().zip(results).filter(|(_, is_equal)| *is_equal);
    let interchangeable = BTreeSet::from_iter(equal_pairs.flat_map(|(pair, _)| *pair));
    let firms = quorums.firms.iter().enumerate();
    Ok(firms.filter(|(index, _)| !interchangeable.contains(index)).map(|it| *it.1).collect())
}

/// Opens, for each of the shared `vectors`, whether all of its elements are zero.
async fn test_zero_vectors<E: Exchange>(
    session: &mut Session<E>,
    vectors: &[Vec<Extension>],
) -> Result<Vec<bool>, Abort> {
    let words = Lanes::from_single(Extension::as_words(&vectors.concat()).to_vec());
    let lengths = Lanes::from_single(vectors.iter().map(|vector| 2 * vector.len()).collect());
    let shares = session.authenticate(&words).await;
    Ok(session.test_zero(&shares, &lengths).await.get_lane(0)?.to_vec())
}
