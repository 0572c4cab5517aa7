//! Checks the holder counts that follow a repair.

use crate::facts::Facts;
use crate::{Event, PROMISED_COMMITTEE_SIZE, Promise, Report};

pub(crate) fn check_holder_counts(facts: &Facts<'_>, report: &mut Report) {
    for &(time, event) in &facts.maintenance_events {
        let Event::HoldersAfterRepair(counts) = event else { continue };
        let counts = &counts.transactions_by_live_holder_count;
        let restored_count = counts.get(&(PROMISED_COMMITTEE_SIZE as u8)).copied().unwrap_or(0);
        let observations = facts.observations.values();
        let accepted = observations.filter(|all| all.iter().any(|seen| seen.time.precedes(time)));
        let accepted_count = accepted.count() as u64;
        if restored_count < accepted_count.max(counts.values().sum()) {
            let description = format!(
                "holder counts at {} ms are {counts:?}, expected {PROMISED_COMMITTEE_SIZE} holders \
                 for each of at least {accepted_count} transactions",
                time.start_ms
            );
            report.add_violation(Promise::RestoredHolders, description);
        }
    }
}
