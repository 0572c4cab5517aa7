//! A closed batch in a version 1 snapshot, in which some transaction lacks its verdict.

use std::collections::BTreeSet;

use curlew_crypto::Digest;
use curlew_messages::genesis::AuditorId;
use curlew_messages::report::{Acknowledgement, SeatSet};
use curlew_messages::{Assignment, Committee, IndexSet, Outcomes};
use curlew_rules::{MemberId, Outcome};
use serde::Deserialize;

use crate::Instant;

const OUTCOMES: [Outcome; 5] = [
    Outcome::PASS,
    Outcome::WellFormed { counterparty_limit: false, sanctions: true },
    Outcome::WellFormed { counterparty_limit: true, sanctions: false },
    Outcome::WellFormed { counterparty_limit: false, sanctions: false },
    Outcome::IllFormed,
];

#[derive(Deserialize)]
struct Candidate {
    proof_root: Digest,
    backers: BTreeSet<AuditorId>,
    /// By transaction, the acknowledged seats.
    seats: Vec<SeatSet>,
    _accepted: IndexSet,
}

#[derive(Deserialize)]
pub(crate) struct OpenBatch {
    member: MemberId,
    ordered_at: Instant,
    acceptance_delay_ms: Option<u64>,
    size: usize,
    barred: IndexSet,
    policy_version: u64,
    committees: Vec<Committee>,
    candidates: Vec<Candidate>,
    is_closed: bool,
    /// By transaction, the seats that voted for each of [`OUTCOMES`].
    tallies: Vec<[SeatSet; OUTCOMES.len()]>,
    verdicts: Outcomes,
    false_voters: BTreeSet<AuditorId>,
    announced_accepted_count: usize,
    announced_verdicts: IndexSet,
    has_new_vote: bool,
    _new_false_voters: Vec<AuditorId>,
}

impl From<OpenBatch> for super::OpenBatch {
    fn from(old: OpenBatch) -> Self {
        // The session matters only until the batch is closed.
        let mut batch =
            Self::new(old.member, 0, old.size, old.barred, old.policy_version, old.ordered_at);
        // Without a lane, 6 acknowledgements accept a transaction, as they did in that release.
        let assignment = Assignment { committees: old.committees.clone(), ..Assignment::default() };
        batch.assign(assignment.into(), Vec::new());
        for Candidate { proof_root, backers, seats, .. } in old.candidates {
            for holder in backers {
                let has_acknowledged = |&index: &usize| {
                    old.committees[index]
                        .find_seat(holder)
                        .is_some_and(|it| seats[index].contains(it))
                };
                let indices = (0..old.size).filter(has_acknowledged).collect();
                batch.apply_acknowledgement(
                    holder,
                    &Acknowledgement { batch: 0, proof_root, indices },
                );
            }
        }
        for (index, (committee, tally)) in old.committees.iter().zip(old.tallies).enumerate() {
            for (outcome, seats) in OUTCOMES.into_iter().zip(tally) {
                let mut outcomes = Outcomes::default();
                outcomes.insert(index, outcome);
                for (_, voter) in committee.seats().filter(|&(seat, _)| seats.contains(seat)) {
                    batch.tally.add_vote(&batch.verifications.assignment, voter, &outcomes);
                }
            }
        }
        Self {
            acceptance_delay_ms: old.acceptance_delay_ms,
            is_closed: old.is_closed,
            verdicts: old.verdicts,
            false_voters: old.false_voters,
            announced_accepted_count: old.announced_accepted_count,
            announced_verdicts: old.announced_verdicts,
            has_new_vote: old.has_new_vote,
            ..batch
        }
    }
}
