//! A participant's two passes over its rows. It keeps only their positions in memory.

use std::io;

use curlew_crypto::vector::{add_scaled, dot};
use curlew_crypto::{Digest, Element, Extension};
use curlew_messages::maintenance::checkpoint::{MissingHolders, Start};
use curlew_messages::maintenance::{PositionSet, TOTALS_START};
use curlew_rules::Outcome;

use super::claims::Claim;
use super::dealing::{Words, create_zeros};
use super::layout::{Layout, ROW_COUNT_SLOT};
use super::quorums::{Holders, MAIN_RUN, Quorums, RunSums};
use crate::pacing::Pacer;
use crate::vault::{Columns, Row, RowInfo, Vault};

/// A participant's term of the vector.
pub(super) struct Sums {
    pub(super) words: Words,
    /// By slot, whether some row was added.
    pub(super) is_used: Vec<bool>,
    pub(super) missing_holders: MissingHolders,
}

/// Returns the weight of each element of the vector in a run, from the `beacon` after the freeze.
pub(super) fn derive_challenges(layout: &Layout<'_>, beacon: Digest) -> Vec<Extension> {
    let challenge = Extension::from_digest(&Digest::compute("checkpoint/challenge", beacon));
    challenge.powers().skip(1).take(layout.element_count()).collect()
}

/// Returns `row` with a public flow that has no amount and a wrong tag. Its group then fails as
/// unauthenticated, and is unverified even if the member's other tags cancel that error.
fn create_disputed_row(mut row: Row) -> Row {
    row.flow.fill(Extension::ZERO);
    if let Some(authenticator) = row.flow.last_mut() {
        authenticator.imaginary = Element::ONE;
    }
    row.info.is_unverified = true;
    row
}

pub(super) struct Accumulator<'a> {
    pub(super) vault: &'a dyn Vault,
    pub(super) pacer: Pacer<'a>,
    pub(super) start: &'a Start,
    pub(super) layout: &'a Layout<'a>,
    pub(super) quorums: &'a Quorums,
    /// The positions whose flows are replaced by [`create_disputed_row`], in ascending order.
    pub(super) disputed: &'a [u64],
}

impl Accumulator<'_> {
    /// Adds up the weighted shares of the rows in whose main quorum this auditor is.
    pub(super) async fn compute_sums(&self) -> io::Result<Sums> {
        let mut words = create_zeros(self.layout.element_count());
        let mut is_used = vec![false; self.layout.slot_count()];
        is_used[ROW_COUNT_SLOT] = true;
        let sums = Extension::from_words_mut(&mut words);
        let get_weight = |holders: &Holders| self.quorums.get_weight(holders, MAIN_RUN);
        let missing_holders = self
            .scan_rows(
                |holders, _| get_weight(holders) != Element::ZERO,
                |holders, row| {
                    let weight = get_weight(holders).into();
                    let slot = self.layout.project_row(row, |index, shares| {
                        add_scaled(&mut sums[index..][..shares.len()], shares, weight);
                    });
                    is_used[slot.unwrap_or(ROW_COUNT_SLOT)] = true;
                },
            )
            .await?;
        Ok(Sums { words, is_used, missing_holders })
    }

    /// Returns this auditor's term of each run: the inner product of `challenges` with its sums
    /// under that run's quorums, and its claim. Each row takes one inner product for all runs.
    pub(super) async fn compute_runs(
        &self,
        challenges: &[Extension],
    ) -> io::Result<(RunSums<'_>, Claim)> {
        let (mut runs, mut flows, mut totals) =
            (RunSums::new(self.quorums), Vec::new(), Vec::new());
        let select = |holders: &Holders, position| {
            let positions = if position < TOTALS_START { &mut flows } else { &mut totals };
            positions.extend(holders.has_own_seat().then_some(position));
            holders.has_own_term()
        };
        self.scan_rows(select, |holders, row| {
            let mut share = Extension::ZERO;
            self.layout
                .project_row(row, |index, shares| share += dot(shares, &challenges[index..]));
            runs.add_share(holders, share);
        })
        .await?;
        let [flows, totals] = [flows, totals].map(PositionSet::from_iter);
        Ok((runs, Claim { flows, totals }))
    }

    /// Visits the well-formed input rows that have enough holders and that `is_needed` accepts.
    /// The ledger locks both ranges for the attempt, so no resharing moves a row between two slices.
    async fn scan_rows(
        &self,
        mut is_needed: impl FnMut(&Holders, u64) -> bool,
        mut visit: impl FnMut(&Holders, &Row),
    ) -> io::Result<MissingHolders> {
        let inputs = &self.start.inputs;
        let skipped = Vec::from_iter(inputs.skipped.iter());
        let find_holders = |info: &RowInfo| {
            let mut holders = self.quorums.find_holders(info);
            holders.is_public = self.disputed.binary_search(&info.position).is_ok();
            holders
        };
        let mut scan = |range, is_short: &mut bool| {
            let mut select = |info: &RowInfo| {
                let holders = find_holders(info);
                let is_input = info.outcome != Outcome::IllFormed
                    && skipped.binary_search(&info.position).is_err();
                *is_short |= is_input && !holders.can_avoid_any_pair();
                is_input && holders.can_avoid_any_pair() && is_needed(&holders, info.position)
            };
            let mut visit_row = |row: Row| {
                let holders = find_holders(&row.info);
                visit(&holders, &if holders.is_public { create_disputed_row(row) } else { row });
            };
            self.vault.scan(range, Columns::Flow, &mut select, &mut visit_row)
        };
        let mut missing_holders = MissingHolders::default();
        let scan_flows = |slice| scan(slice, &mut missing_holders.in_flows);
        self.pacer.scan_slices(inputs.flows.clone(), scan_flows).await?;
        scan(inputs.totals.clone(), &mut missing_holders.in_totals)?;
        Ok(missing_holders)
    }
}
