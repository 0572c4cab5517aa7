//! Compares the totals in the gateways' memory with the accepted payments.

use std::collections::BTreeMap;

use curlew_gateway::TotalsError;
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::checkpoint::FixedTotals;
use curlew_rules::{MemberId, MemberTotals, Outcome, SettlementDate};

use crate::{Invariant, Simulation};

/// Twice the longest interval between a gateway's requests.
const FETCH_TIMEOUT_MS: u64 = 32_000;

impl Simulation {
    /// Returns the totals of `date` from the gateway of `member`. One that is down counts as fetching.
    pub fn get_totals(
        &self,
        member: MemberId,
        date: SettlementDate,
    ) -> Result<MemberTotals, TotalsError> {
        self.get_gateway(member).ok_or(TotalsError::Fetching)?.get_totals(date)
    }

    /// Returns the dates whose member vectors the ledger lists.
    pub fn list_held_totals(&self) -> Vec<FixedTotals> {
        let events =
            self.blocks().iter().rev().flat_map(|it| it.certified.result.list_maintenance_events());
        let mut lists = events.filter_map(|event| match event {
            MaintenanceEvent::TotalsHeld(dates) => Some(dates.clone()),
            _ => None,
        });
        lists.next().unwrap_or_default()
    }

    pub(crate) fn check_totals(&mut self) {
        for fixed in self.list_held_totals() {
            // A date that was fixed before a member joined has no vector for it.
            let members = self.list_honest_members().into_iter();
            for member in members.filter(|member| usize::from(member.0) < fixed.member_count) {
                let is_available = self.generations.is_within_bounds;
                if is_available {
                    self.run_until(FETCH_TIMEOUT_MS, |it| {
                        it.get_totals(member, fixed.date).is_ok()
                    });
                }
                let problem = match self.get_totals(member, fixed.date) {
                    Ok(totals) if !self.are_totals_exact(&fixed, member, &totals) => "wrong",
                    Err(_) if is_available => "no",
                    _ => continue,
                };
                let description = format!("{member:?} has {problem} totals of {}", fixed.date);
                self.report_violation(Invariant::ExactTotals, description);
            }
        }
    }

    /// Compares the entries of honest senders. A cheating one need not commit what its client submits.
    fn are_totals_exact(
        &self,
        fixed: &FixedTotals,
        member: MemberId,
        totals: &MemberTotals,
    ) -> bool {
        let mut sums = BTreeMap::<_, i128>::new();
        for submitted in &self.client.payments {
            let (payment, outcome) =
                (&submitted.tagged.payment, submitted.state.and_then(|it| it.get_outcome()));
            if payment.settlement_date == fixed.date
                && outcome.is_some_and(|it| it != Outcome::IllFormed)
                && !submitted
                    .state
                    .and_then(|it| it.get_position())
                    .is_some_and(|it| self.truth.is_voided(it))
            {
                *sums
                    .entry((payment.currency, payment.member, payment.counterparty))
                    .or_default() += i128::from(payment.amount);
            }
        }
        let honest_members = self.list_honest_members();
        let mut entries =
            fixed.list_entries(member).filter(|(it, _)| honest_members.contains(&it.member));
        entries.all(|(sender, receiver)| {
            let counterparties = &totals.currencies[&sender.currency];
            let actual = match sender.member == member {
                true => counterparties[usize::from(receiver.0)].sent,
                false => counterparties[usize::from(sender.member.0)].received,
            };
            let sum = sums.get(&(sender.currency, sender.member, receiver));
            actual == sum.copied().filter(|_| !sender.is_written_off).unwrap_or(0)
        })
    }
}
