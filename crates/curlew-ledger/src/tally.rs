//! The votes on one batch. A holder that equivocates counts for each of its outcomes, which is safe
//! because three holders never make a verdict.

use curlew_crypto::THRESHOLD;
use curlew_messages::genesis::AuditorId;
use curlew_messages::{IndexSet, Outcomes};
use serde::{Deserialize, Serialize};

use crate::assignment::{HolderSets, IndexedAssignment};

/// The votes for one outcome.
#[derive(Default, Serialize, Deserialize)]
struct OutcomeVotes {
    /// Empty until the first vote.
    by_holder: HolderSets,
    /// Element `n` has the transactions with more than `n` votes.
    levels: [IndexSet; THRESHOLD],
}

/// The votes for each outcome, in the order of [`Outcomes::partition_indices`].
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct BatchTally(Box<[OutcomeVotes; Outcomes::KIND_COUNT]>);

impl BatchTally {
    /// Counts the `outcomes` of the transactions that `voter` holds. Returns the transactions whose vote
    /// is new, and those among them whose outcome now has 4 votes.
    pub(crate) fn add_vote(
        &mut self,
        assignment: &IndexedAssignment,
        voter: AuditorId,
        outcomes: &Outcomes,
    ) -> (IndexSet, IndexSet) {
        let (mut counted, mut decided) = Default::default();
        let Some((holder_index, held)) = assignment.find_holder(voter) else {
            return (counted, decided);
        };
        let parts = self.0.iter_mut().zip(outcomes.select(held).partition_indices());
        for (votes, indices) in parts.filter(|(_, indices)| !indices.is_empty()) {
            votes.by_holder.resize(assignment.holders.len(), IndexSet::default());
            let added = indices - votes.by_holder[holder_index];
            votes.by_holder[holder_index] |= added;
            added.add_to_levels(&mut votes.levels);
            counted |= added;
            decided |= added & votes.levels[THRESHOLD - 1];
        }
        (counted, decided)
    }

    /// Returns the holders with a vote that contradicts `verdicts`, possibly more than once.
    pub(crate) fn list_dissenters(
        &self,
        assignment: &IndexedAssignment,
        verdicts: &Outcomes,
    ) -> impl Iterator<Item = AuditorId> {
        let parts = self.0.iter().zip(verdicts.partition_indices());
        let wrong = parts.map(|(votes, own)| (votes, votes.levels[0] & (verdicts.indices() - own)));
        wrong.filter(|(_, wrong)| !wrong.is_empty()).flat_map(|(votes, wrong)| {
            let holders = assignment.holders.iter().zip(&votes.by_holder);
            let dissenters = holders.filter(move |&(_, &voted)| !(voted & wrong).is_empty());
            dissenters.map(|(&(auditor, _), _)| auditor)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use curlew_messages::report::Tally;
    use curlew_messages::{Assignment, Committee, codec};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// Returns 8 transactions on 9 auditors.
    fn create_assignment() -> IndexedAssignment {
        let create = |index| std::array::from_fn(|seat| AuditorId((index + seat as u16) % 9));
        let committees = (0..8).map(create).map(Committee::from).collect();
        Assignment { committees, ..Assignment::default() }.into()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn bitmaps_give_the_verdicts_and_dissenters_of_a_count_by_seat(
            votes in prop::collection::vec((0..10u16, any::<[u8; 4]>()), 0..30),
        ) {
            let (assignment, mut tally) = (create_assignment(), BatchTally::default());
            let (mut models, mut expected, mut actual) =
                <([Tally; 8], Outcomes, Outcomes)>::default();
            for (voter, bitmaps) in votes {
                let encoding = codec::encode(&bitmaps.map(|byte| vec![byte]));
                let (voter, outcomes) = (AuditorId(voter), codec::decode(&encoding).unwrap());
                let (counted, decided) = tally.add_vote(&assignment, voter, &outcomes);
                actual.merge(&outcomes.select(decided).to_canonical());
                for (index, outcome) in outcomes.iter() {
                    let seat = assignment.find_seat(index, voter);
                    let is_new = seat.is_some_and(|seat| models[index].insert(seat, outcome));
                    prop_assert_eq!(counted.contains(index), is_new);
                    if models[index].is_verdict(outcome) {
                        expected.insert(index, outcome);
                    }
                }
            }
            prop_assert_eq!(actual, expected);
            let dissenters = expected.iter().flat_map(|(index, verdict)| {
                let (seats, wrong) =
                    (assignment.committees[index].seats(), models[index].get_dissenters(verdict));
                seats.filter_map(move |(seat, holder)| wrong.contains(seat).then_some(holder))
            });
            let listed = BTreeSet::from_iter(tally.list_dissenters(&assignment, &actual));
            prop_assert_eq!(listed, dissenters.collect());
        }
    }
}
