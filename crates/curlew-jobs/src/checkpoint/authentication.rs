//! The committee's check of the totals against their members' authenticators.
//!
//! Three lying firms pass the runs with any error in a total, and its verdict would then compare the
//! total with a threshold of their choice. Only a member knows the key of its own totals.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::Extension;
use curlew_mpc::{Abort, AuthenticatedSum, Exchange, Lanes, Session, verify_authenticators};

use super::layout::Layout;

/// Returns whether the authenticators match, for each slot that a subject of the plan owns. If they do
/// not, its member has cheated, or more firms have lied than the bounds allow.
pub(super) async fn authenticate_slots<E: Exchange>(
    session: &mut Session<E>,
    layout: &Layout<'_>,
    shares: &[Extension],
) -> Result<BTreeMap<usize, bool>, Abort> {
    let plan = layout.plan;
    let payment_slots = plan
        .list_subjects()
        .filter(|&group| !plan.is_written_off(group))
        .filter_map(|group| layout.find_payment_slot(group));
    let final_slots = plan.finals.iter().flat_map(|check| layout.list_conservation_slots(check));
    let (mut slots, mut sums) = (Vec::new(), Vec::new());
    for slot in BTreeSet::from_iter(payment_slots.chain(final_slots)) {
        for (totals, authenticator) in layout.list_vectors(shares, slot) {
            let (words, vector_count) = (Extension::as_words(totals), layout.get_flow_count(slot));
            sums.push(AuthenticatedSum { words, authenticator, vector_count });
            slots.push(slot);
        }
    }
    let Some(max_word_count) = sums.iter().map(|sum| sum.words.len()).max() else {
        return Ok(BTreeMap::new());
    };
    let sums = Lanes::from_single(sums);
    let results = verify_authenticators(session, &sums, max_word_count).await;
    let mut matches_by_slot = BTreeMap::new();
    for (slot, &matches) in slots.into_iter().zip(results.get_lane(0)?) {
        *matches_by_slot.entry(slot).or_insert(true) &= matches;
    }
    Ok(matches_by_slot)
}
