//! Writes off transactions that have lost their holders, so that checkpoints continue without them.
//! `docs/operations/write-offs.md` specifies the protocol.

mod census;
mod stranded;

use std::collections::BTreeSet;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{
    Blockage, JobId, Losses, LostTransaction, MaintenanceEvent, PositionSet,
};
use serde::{Deserialize, Serialize};

use self::census::Census;
use self::stranded::StrandedCensus;
use super::Context;
use super::checkpoint::Checkpoints;
use super::day::Days;
use super::reshare::Resharing;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct WriteOffs {
    pub(super) blockage: Blockage,
    census: Option<Census>,
    census_due_ms: u64,
    /// [`Census::attended`] of the previous census.
    attended: BTreeSet<u64>,
    #[serde(with = "curlew_messages::codec::since_v5")]
    stranded: StrandedCensus,
}

impl WriteOffs {
    /// Returns the positions that can be written off, and that no checkpoint needs.
    pub(super) fn get_stranded_positions(&self) -> &BTreeSet<u64> {
        &self.stranded.lost
    }

    /// Counts the holders of the stranded rows that no checkpoint needs.
    pub(super) fn confirm_stranded_rows(
        &mut self,
        context: &mut Context<'_>,
        resharing: &Resharing,
    ) {
        self.stranded.advance(context, resharing);
    }

    /// Forgets every census, because lost shares have returned.
    pub(super) fn record_returned_shares(&mut self, context: &mut Context<'_>) {
        self.stranded.discard(context);
        self.discard_census(context);
    }

    pub(super) fn apply_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        positions: PositionSet,
    ) {
        self.stranded.apply_post(context, job, auditor, &positions);
        if let Some(census) = &mut self.census {
            census.attempts.apply_post(context, job, auditor, positions);
        }
    }

    /// Whether a further census is scheduled. Its delay is in confirmed time, which runs slowly if idle blocks
    /// alternate with the short ones of jobs.
    pub(super) fn is_repeating_census(&self) -> bool {
        self.census_due_ms > 0
    }

    /// Repeats the census while a checkpoint lacks rows or a transaction lacks its verdict.
    pub(super) fn advance(
        &mut self,
        context: &mut Context<'_>,
        checkpoints: &Checkpoints,
        losses: &Losses,
    ) {
        let is_stored = |event: &MaintenanceEvent| matches!(event, MaintenanceEvent::Checkpointed(it) if !it.is_partial());
        // A write-off plans the checkpoint again, which resets its attempts although other rows are still lost.
        let is_stalled = checkpoints.is_stalled()
            || context.network.protocol().has_extended_write_offs
                && !self.blockage.lost.is_subset(&self.attended);
        if !is_stalled && context.undecided.is_empty() || context.events.iter().any(is_stored) {
            return self.discard_census(context);
        }
        if context.now.confirmed_ms < self.census_due_ms {
            return;
        }
        let census = self.census.get_or_insert_with(|| Census::new(checkpoints));
        if census.advance(context, checkpoints, is_stalled, losses, &self.attended) {
            let Census { blockage, attended, .. } = self.census.take().expect("it has ended");
            let census_due_ms =
                context.now.confirmed_ms + context.network.protocol().census_interval_ms;
            (self.blockage, self.census_due_ms, self.attended) =
                (blockage, census_due_ms, attended);
        }
    }

    /// Writes off all of `transactions` or none.
    pub(super) fn write_off(
        &mut self,
        context: &mut Context<'_>,
        days: &mut Days,
        checkpoints: &mut Checkpoints,
        resharing: &mut Resharing,
        transactions: &[LostTransaction],
    ) -> Result<(), String> {
        let positions = Vec::from_iter(transactions.iter().map(|it| it.position));
        if positions.is_empty() || !positions.is_sorted_by(|left, right| left < right) {
            return Err("expected at least one position, in ascending order".into());
        }
        // The totals have the flows of the others, so their write-off changes no verdict.
        let needed = transactions.iter().filter(|it| !self.stranded.lost.contains(&it.position));
        let (needed, mut settled) = (Vec::from_iter(needed), Vec::new());
        for &transaction @ &LostTransaction { position, .. } in &needed {
            // A transaction can have got its verdict since the census.
            let is_settled = !context.undecided.iter().any(|it| it.position == position);
            if !self.blockage.lost.contains(&position)
                || position == Blockage::TOTALS_POSITION
                || is_settled && self.attended.contains(&position)
            {
                return Err(format!(
                    "position {position} is not lost: it may still have 4 holders, or no checkpoint needs it"
                ));
            }
            days.check_write_off(transaction, context.network.protocol().has_extended_write_offs)?;
            settled.extend(is_settled.then_some(position));
        }
        needed.into_iter().for_each(|transaction| days.write_off(transaction));
        if !settled.is_empty() {
            checkpoints.write_off(context, days, resharing, settled, self.blockage.are_totals_lost);
        }
        self.blockage.lost.retain(|position| positions.binary_search(position).is_err());
        self.stranded.lost.retain(|position| positions.binary_search(position).is_err());
        self.end_census(context);
        context.emit(MaintenanceEvent::WrittenOff(PositionSet::from_ascending(&positions)));
        Ok(())
    }

    /// Writes off the totals and `transactions`, or nothing. `number` counts the write-offs of totals.
    pub(super) fn write_off_totals(
        &mut self,
        context: &mut Context<'_>,
        days: &mut Days,
        checkpoints: &mut Checkpoints,
        resharing: &mut Resharing,
        number: u64,
        transactions: &[LostTransaction],
    ) -> Result<(), String> {
        if number != checkpoints.totals_write_off_count + 1
            || !self.blockage.lost.contains(&Blockage::TOTALS_POSITION)
        {
            return Err("the totals are not lost: one copy may still have 4 holders".into());
        }
        if !transactions.is_empty() {
            self.write_off(context, days, checkpoints, resharing, transactions)?;
        }
        self.blockage.lost.remove(&Blockage::TOTALS_POSITION);
        checkpoints.write_off_totals(context, days, resharing);
        self.end_census(context);
        Ok(())
    }

    /// Forgets the running census and the result of the previous one.
    fn discard_census(&mut self, context: &mut Context<'_>) {
        self.end_census(context);
        (self.blockage, self.census_due_ms, self.attended) = Default::default();
    }

    fn end_census(&mut self, context: &mut Context<'_>) {
        if let Some(mut census) = self.census.take() {
            census.attempts.cancel_all_jobs(context);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::maintenance::Services;
    use crate::maintenance::version_tests::run_under_each_version;

    #[test]
    fn remaining_loss_outlasts_a_new_plan_from_version_3_on() {
        let have_census =
            run_under_each_version(|Services { write_offs, checkpoints, .. }, context| {
                write_offs.blockage.lost.insert(1);
                write_offs.advance(context, checkpoints, &Losses::default());
                write_offs.census.is_some() || write_offs.is_repeating_census()
            });
        assert_eq!(have_census, [false, true, true]);
    }
}
