//! A participant's two passes over its rows. Its memory does not depend on their number.

use std::io;

use curlew_crypto::vector::{add_scaled, dot};
use curlew_crypto::{Digest, Element, Extension};
use curlew_protocol::custody::checkpoint::{Shortfall, Start};
use curlew_rules::Outcome;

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
    pub(super) shortfall: Shortfall,
}

/// Returns the weight of each element of the vector in a run, from the `beacon` after the freeze.
pub(super) fn derive_challenges(layout: Layout<'_>, beacon: Digest) -> Vec<Extension> {
    let challenge = Extension::from_digest(&Digest::compute("checkpoint/challenge", beacon));
    challenge.powers().skip(1).take(layout.element_count()).collect()
}

pub(super) struct Folder<'a> {
    pub(super) vault: &'a dyn Vault,
    pub(super) pacer: Pacer<'a>,
    pub(super) start: &'a Start,
    pub(super) layout: Layout<'a>,
    pub(super) quorums: &'a Quorums,
}

impl Folder<'_> {
    /// Adds up the weighted shares of the rows in whose main quorum this auditor is.
    pub(super) async fn compute_sums(&self) -> io::Result<Sums> {
        let mut words = create_zeros(self.layout.element_count());
        let mut is_used = vec![false; self.layout.slot_count()];
        is_used[ROW_COUNT_SLOT] = true;
        let sums = Extension::from_words_mut(&mut words);
        let get_weight = |holders: &Holders| self.quorums.get_weight(holders, MAIN_RUN);
        let shortfall = self
            .scan_rows(
                |holders| get_weight(holders) != Element::ZERO,
                |holders, row| {
                    let weight = get_weight(holders).into();
                    let slot = self.layout.project_row(row, |index, shares| {
                        add_scaled(&mut sums[index..][..shares.len()], shares, weight);
                    });
                    is_used[slot.unwrap_or(ROW_COUNT_SLOT)] = true;
                },
            )
            .await?;
        Ok(Sums { words, is_used, shortfall })
    }

    /// Returns this auditor's term of each run: the inner product of `challenges` with its sums
    /// under that run's quorums. Each row takes one inner product for all runs.
    pub(super) async fn compute_runs(&self, challenges: &[Extension]) -> io::Result<RunSums<'_>> {
        let mut runs = RunSums::new(self.quorums);
        self.scan_rows(Holders::has_own_term, |holders, row| {
            let mut share = Extension::ZERO;
            self.layout
                .project_row(row, |index, shares| share += dot(shares, &challenges[index..]));
            runs.add_share(holders, share);
        })
        .await?;
        Ok(runs)
    }

    /// Visits the well-formed input rows that have enough holders and that `is_needed` accepts.
    /// The ledger locks both ranges for the attempt, so no resharing moves a row between two slices.
    async fn scan_rows(
        &self,
        is_needed: impl Fn(&Holders) -> bool,
        mut visit: impl FnMut(&Holders, &Row),
    ) -> io::Result<Shortfall> {
        let inputs = &self.start.inputs;
        let mut scan = |range, is_short: &mut bool| {
            let mut select = |info: &RowInfo| {
                let holders = self.quorums.find_holders(info);
                let is_well_formed = info.outcome != Outcome::IllFormed;
                *is_short |= is_well_formed && !holders.can_avoid_any_pair();
                is_well_formed && holders.can_avoid_any_pair() && is_needed(&holders)
            };
            let mut visit_row = |row: Row| visit(&self.quorums.find_holders(&row.info), &row);
            self.vault.scan(range, Columns::Flow, &mut select, &mut visit_row)
        };
        let mut shortfall = Shortfall::default();
        let scan_flows = |slice| scan(slice, &mut shortfall.in_flows);
        self.pacer.scan_slices(inputs.flows.clone(), scan_flows).await?;
        scan(inputs.totals.clone(), &mut shortfall.in_totals)?;
        Ok(shortfall)
    }
}
