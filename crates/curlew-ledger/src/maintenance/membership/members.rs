//! The motions that add and remove members.

use curlew_messages::genesis::Member;
use curlew_messages::roster::{RosterChange, RosterError};
use curlew_rules::{MemberId, SettlementDate};

use super::{Membership, MembershipError};
use crate::maintenance::Context;
use crate::maintenance::day::Days;

/// The confirmed time for which a removed member drains under protocol version 3.
const DRAIN_PERIOD_MS: u64 = 15_000;

impl Membership {
    pub(in crate::maintenance) fn add_member(
        &mut self,
        context: &Context<'_>,
        days: &mut Days,
        member: Member,
        requested_date: Option<SettlementDate>,
    ) -> Result<(), RosterError> {
        let index = context.network.apply_changes(&self.roster_changes)?.member_count();
        let first_date = days.select_first_date(index + 1, requested_date);
        self.stage_changes(context, &[RosterChange::AddMember { member, first_date }])?;
        days.add_member(MemberId(index as u8), first_date);
        Ok(())
    }

    pub(in crate::maintenance) fn remove_member(
        &mut self,
        context: &Context<'_>,
        days: &mut Days,
        member: MemberId,
    ) -> Result<(), MembershipError> {
        if !context.network.protocol().drains_members {
            return self.finish_removal(context, days, member);
        }
        self.stage_changes(context, &[RosterChange::DrainMember(member)])?;
        days.drain_member(member, context.now.confirmed_ms + DRAIN_PERIOD_MS);
        Ok(())
    }

    fn finish_removal(
        &mut self,
        context: &Context<'_>,
        days: &mut Days,
        member: MemberId,
    ) -> Result<(), MembershipError> {
        if context.network.protocol().has_last_dates {
            let last_date = days.select_last_date().ok_or(MembershipError::UnconfirmedDate)?;
            self.stage_changes(context, &[RosterChange::DismissMember { member, last_date }])?;
            days.dismiss_member(member, last_date);
        } else {
            self.stage_changes(context, &[RosterChange::RemoveMember(member)])?;
            days.remove_member(member);
        }
        Ok(())
    }

    /// Ends the drains and makes the retirements that are due.
    pub(in crate::maintenance) fn retire_members(
        &mut self,
        context: &Context<'_>,
        days: &mut Days,
    ) {
        // After a refusal the member stays leaving, and the next block tries again.
        for member in days.list_drained_members(context.now.confirmed_ms) {
            let _ = self.finish_removal(context, days, member);
        }
        for member in days.take_retirements(context.now.confirmed_ms) {
            let _ = self.stage_changes(context, &[RosterChange::RetireMember(member)]);
        }
    }
}
