//! Checks the holder counts during faults and after a repair.

use crate::facts::Facts;
use crate::{Event, Fault, PROMISED_COMMITTEE_SIZE, PROMISED_HOLDER_COUNT, Promise, Report};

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

/// Checks that only a lost disk or a liar takes a transaction below its holders at acceptance.
pub(crate) fn check_minimum_holders(facts: &Facts<'_>, report: &mut Report) {
    for &(time, event) in &facts.maintenance_events {
        let Event::Holders(counts) = event else { continue };
        let lost_count = facts.count_firms(|name| {
            facts.faults.iter().any(|&(fault_time, fault)| {
                matches!(fault, Fault::DiskLoss(node) | Fault::Byzantine(node) if node == name)
                    && !time.precedes(fault_time)
            })
        });
        let expected = PROMISED_HOLDER_COUNT.saturating_sub(lost_count);
        let counts = &counts.transactions_by_live_holder_count;
        if counts.range(..expected as u8).any(|(_, &transaction_count)| transaction_count > 0) {
            let description = format!(
                "holder counts at {} ms are {counts:?}, expected at least {expected} holders",
                time.start_ms
            );
            report.add_violation(Promise::DurableHolders, description);
        }
    }
}
