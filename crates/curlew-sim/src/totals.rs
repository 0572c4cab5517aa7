//! Compares the totals in the gateways' memory with the accepted payments.

use std::collections::{BTreeMap, BTreeSet};

use curlew_gateway::TotalsError;
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::checkpoint::FixedTotals;
use curlew_rules::{MemberId, MemberTotals, Outcome, SentTotals, SettlementDate};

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

    /// Returns the sent totals of `date` from the gateway of `member`. One that is down counts as fetching.
    pub fn get_sent_totals(
        &self,
        member: MemberId,
        date: SettlementDate,
    ) -> Result<SentTotals, TotalsError> {
        self.get_gateway(member).ok_or(TotalsError::Fetching)?.get_sent_totals(date)
    }

    /// Checks that the sent totals that a gateway serves are the sums of the final payments that they cover.
    fn check_sent_totals(&mut self) {
        let payments = self.client.payments.iter().map(|it| &it.tagged.payment);
        let mut days = BTreeSet::from_iter(payments.map(|it| (it.member, it.settlement_date)));
        let honest_members = self.list_honest_members();
        days.retain(|(member, _)| honest_members.contains(member));
        for (member, date) in days {
            let Ok(SentTotals { end_position, mut currencies }) =
                self.get_sent_totals(member, date)
            else {
                continue;
            };
            let mut is_exact = true;
            for submitted in &self.client.payments {
                let (payment, Some(state)) = (&submitted.tagged.payment, submitted.state) else {
                    continue;
                };
                if (payment.member, payment.settlement_date) == (member, date)
                    && state.get_outcome().is_some_and(|it| it != Outcome::IllFormed)
                    && state
                        .get_position()
                        .is_some_and(|it| it < end_position && !self.truth.is_voided(it))
                {
                    match currencies.get_mut(&payment.currency) {
                        Some(Some(totals)) => {
                            totals[usize::from(payment.counterparty.0)] -=
                                i128::from(payment.amount)
                        }
                        Some(None) => {}
                        None => is_exact = false,
                    }
                }
            }
            if !is_exact || currencies.values().flatten().flatten().any(|&rest| rest != 0) {
                let description = format!("{member:?} has wrong sent totals of {date}");
                self.report_violation(Invariant::ExactTotals, description);
            }
        }
    }

    pub(crate) fn check_totals(&mut self) {
        self.check_sent_totals();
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
