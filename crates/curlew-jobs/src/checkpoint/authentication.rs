//! The committee's check of the totals against their members' authenticators.
//!
//! Three lying firms pass the runs with any error in a total, and its verdict would then compare the
//! total with a threshold of their choice. Only a member knows the key of its own totals.

use std::collections::BTreeSet;

use curlew_crypto::{Element, Extension};
use curlew_messages::maintenance::checkpoint::FlowCount;
use curlew_mpc::{
    Abort, AuthenticatedSum, Exchange, Lanes, Session, ZeroTest, prepare_authenticator_tests,
};

use super::dealing::{Words, create_zeros};
use super::layout::Layout;

/// The secret results of the check, for each slot that a subject of the plan owns.
pub(super) struct AuthenticatorTests {
    /// The slot of each of `tests`.
    slots: Vec<usize>,
    tests: Lanes<ZeroTest>,
}

impl AuthenticatorTests {
    /// Returns the slots with an authenticator that does not match. Their members have cheated, or more
    /// firms have lied than the bounds allow.
    pub(super) async fn open_mismatches<E: Exchange>(
        self,
        session: &mut Session<E>,
    ) -> Result<BTreeSet<usize>, Abort> {
        if self.slots.is_empty() {
            return Ok(BTreeSet::new());
        }
        let results = session.open_zero_tests(&self.tests).await;
        let results = self.slots.into_iter().zip(results.get_lane(0)?);
        Ok(results.filter(|(_, matches)| !**matches).map(|(slot, _)| slot).collect())
    }
}

/// Tests the authenticators. It reveals nothing, so `shares` need not be verified yet.
pub(super) async fn test_authenticators<E: Exchange>(
    session: &mut Session<E>,
    layout: &Layout<'_>,
    shares: &[Extension],
) -> AuthenticatorTests {
    let plan = layout.plan;
    let payment_slots = plan
        .list_subjects()
        .filter(|&group| !plan.is_written_off(group))
        .filter_map(|group| layout.find_payment_slot(group));
    let final_slots = plan.finals.iter().flat_map(|check| layout.list_conservation_slots(check));
    let (mut slots, mut sums) = (Vec::new(), Vec::new());
    for slot in BTreeSet::from_iter(payment_slots.chain(final_slots)) {
        for (totals, authenticator) in layout.list_vectors(shares, slot) {
            sums.push(normalize_sum(totals, authenticator, layout.get_flow_counts(slot)));
            slots.push(slot);
        }
    }
    let sums = Vec::from_iter(sums.iter().map(|&(ref words, authenticator, vector_count)| {
        AuthenticatedSum { words, authenticator, vector_count }
    }));
    let tests = match sums.iter().map(|sum| sum.words.len()).max() {
        Some(max_word_count) => {
            prepare_authenticator_tests(session, &Lanes::from_single(sums), max_word_count).await
        }
        None => Lanes::from_single(Vec::new()),
    };
    AuthenticatorTests { slots, tests }
}

/// Rewrites the sum of flows of the widths in `flow_counts` as a sum of the widest ones alone, and
/// returns its words, its authenticator and their number. Without `flow_counts` it is one vector.
///
/// The tag of a flow of d words has the leading term `k^(d + 2)`. In a wider flow that is the term of word
/// d + 1, so the number of such flows is a public offset to that word. The result is an ordinary
/// authenticator of the offset words, and detects a change with the same probability.
fn normalize_sum(
    totals: &[Extension],
    mut authenticator: Extension,
    flow_counts: &[FlowCount],
) -> (Words, Extension, u64) {
    let mut words = create_zeros(totals.len());
    words.copy_from_slice(Extension::as_words(totals));
    let Some((widest, narrower)) = flow_counts.split_last() else {
        return (words, authenticator, 1);
    };
    if !narrower.is_empty() {
        narrower.iter().for_each(|flows| words[2 * flows.width + 1] += Element::new(flows.count));
        let total_count = Element::new(flow_counts.iter().map(|flows| flows.count).sum());
        authenticator.real *= Element::new(widest.count) * total_count.invert();
    }
    (words, authenticator, widest.count)
}
