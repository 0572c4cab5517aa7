//! Where each total lies in the one vector that a checkpoint computes, and what a row adds to it.
//!
//! The vector is a sequence of *slots*: the number of folded rows, the totals of each group with
//! payments by counterparty, the four parts of each statement, then each copied member vector. A group's
//! totals, each part and each member vector are followed by their authenticator. The last element of
//! every slot but the first counts its unverified rows in the real word, and those with
//! [`Provenance::FewHolders`] in the imaginary word. In a partial checkpoint, the high bits of the real word
//! count all its rows.
//!
//! A group has as many totals as its widest flow has entries. A flow or a row of totals from before a
//! member joined is narrower, and adds nothing to the others.

use std::iter::repeat_n;
use std::ops::Range;

use curlew_crypto::{Element, Extension};
use curlew_messages::maintenance::TOTALS_START;
use curlew_messages::maintenance::checkpoint::{
    FinalCheck, FixedTotals, FlowCount, MEMBER_VECTOR_CURRENCY, Plan, Predecessor, Start,
    StatementId,
};
use curlew_messages::maintenance::day::Group;
use curlew_rules::{StatementPart, TransactionKind};

use crate::vault::{Provenance, Row};

/// The slot with the number of folded rows as its real word, and that of statement parts as its
/// imaginary word. A constant is its own share at every seat.
pub(super) const ROW_COUNT_SLOT: usize = 0;

const PART_COUNT: usize = StatementPart::ALL.len();
/// A part of a statement is its limbs and their authenticator.
const PART_LENGTH: usize = 2;

/// What one part of a statement adds to [`ROW_COUNT_SLOT`].
const ONE_PART: Extension = Extension::new(Element::ZERO, Element::ONE);

/// What each row of a partial checkpoint adds to the last element of its slot. It exceeds the rows of any
/// range, and its square is below the modulus.
const ROW_WEIGHT: u64 = 1 << 30;

pub(super) struct Layout<'a> {
    pub(super) plan: &'a Plan,
    /// For a partial checkpoint, the number of input rows of each group with payments.
    row_counts: Option<Vec<u64>>,
    /// The first transaction that the input totals do not include.
    flow_start: u64,
    /// The index of the first element of each slot, then the number of elements.
    offsets: Vec<usize>,
}

impl<'a> Layout<'a> {
    pub(super) fn new(start: &'a Start, row_counts: Option<Vec<u64>>) -> Self {
        let plan = &start.plan;
        let vectors = plan.list_member_vectors().take(count_vectors(&plan.copied_totals));
        let lengths = (plan.payment_counts.iter())
            .map(|counts| counts.last().map_or(0, |widest| widest.width) + 1)
            .chain(repeat_n(PART_COUNT * PART_LENGTH, plan.statements.len()))
            .chain(vectors.map(|(fixed, member)| fixed.count_elements(member)));
        let mut offsets = vec![0, 1];
        lengths.for_each(|length| offsets.push(offsets[offsets.len() - 1] + length + 1));
        Self { plan, row_counts, flow_start: start.inputs.flows.start, offsets }
    }

    pub(super) fn is_partial(&self) -> bool {
        self.row_counts.is_some()
    }

    /// Returns whether `slot` has an unverified row and whether it lacks a row, from the opened real word
    /// of its last element.
    pub(super) fn decode_counts(&self, slot: usize, counts: Element) -> (bool, bool) {
        match self.row_counts.as_ref().zip(slot.checked_sub(1)) {
            Some((row_counts, index)) => {
                let (row_count, unverified_count) =
                    (counts.value() / ROW_WEIGHT, counts.value() % ROW_WEIGHT);
                (unverified_count > 0, row_count != row_counts[index])
            }
            None => (counts != Element::ZERO, false),
        }
    }

    pub(super) fn slot_count(&self) -> usize {
        self.offsets.len() - 1
    }

    /// The number of elements in the vector.
    pub(super) fn element_count(&self) -> usize {
        self.get_offset(self.slot_count())
    }

    /// Returns the indices of the elements of `slot`.
    pub(super) fn get_range(&self, slot: usize) -> Range<usize> {
        self.get_offset(slot)..self.get_offset(slot + 1)
    }

    /// Returns the elements of `slot` in `vector`, without the count of unverified rows.
    pub(super) fn get_elements<'v>(&self, vector: &'v [Extension], slot: usize) -> &'v [Extension] {
        &vector[self.get_offset(slot)..self.get_unverified_index(slot)]
    }

    /// Returns the totals by counterparty of the payment `slot` in `vector`.
    pub(super) fn get_totals<'v>(&self, vector: &'v [Extension], slot: usize) -> &'v [Extension] {
        &vector[self.get_offset(slot)..self.get_authenticator_index(slot)]
    }

    /// Returns the totals of a payment `slot` in `vector`, each part of a statement, or a member
    /// vector, with their authenticator.
    pub(super) fn list_vectors<'v>(
        &self,
        vector: &'v [Extension],
        slot: usize,
    ) -> impl Iterator<Item = (&'v [Extension], Extension)> + use<'v> {
        let is_statement =
            (1 + self.plan.payments.len()..self.get_first_member_slot()).contains(&slot);
        let elements = self.get_elements(vector, slot);
        let length = if is_statement { PART_LENGTH } else { elements.len() };
        elements.chunks(length).map(move |chunk| (&chunk[..length - 1], chunk[length - 1]))
    }

    /// Returns the flows whose sum a payment `slot` is, by ascending width. Other slots have none.
    pub(super) fn get_flow_counts(&self, slot: usize) -> &[FlowCount] {
        self.plan.payment_counts.get(slot - 1).map_or(&[], Vec::as_slice)
    }

    pub(super) fn get_unverified_index(&self, slot: usize) -> usize {
        self.get_offset(slot + 1) - 1
    }

    /// Returns the share of what `vector` lacks of `row_count` rows and of the plan's parts.
    pub(super) fn compute_missing_counts(&self, vector: &[Extension], row_count: u64) -> Extension {
        let part_count = self.plan.statements.iter().flat_map(|(_, parts)| parts).flatten().count();
        let expected = Extension::new(Element::new(row_count), Element::new(part_count as u64));
        expected - vector[self.get_offset(ROW_COUNT_SLOT)]
    }

    pub(super) fn find_payment_slot(&self, group: Group) -> Option<usize> {
        // Every row takes this search, and comparing one integer needs no branch.
        let pack = |&Group { date, currency, member }: &Group| {
            let ([first, second], [third, fourth, fifth]) = (date.0.to_be_bytes(), currency.0);
            u64::from_be_bytes([first, second, third, fourth, fifth, member.0, 0, 0])
        };
        Some(1 + self.plan.payments.binary_search_by_key(&pack(&group), pack).ok()?)
    }

    pub(super) fn find_statement_slot(&self, statement: StatementId) -> Option<usize> {
        let index = self.plan.statements.binary_search_by_key(&statement, |&(id, _)| id).ok()?;
        Some(1 + self.plan.payments.len() + index)
    }

    /// Returns the description and the slot of the member vector that has the entries of `group`.
    pub(super) fn find_member_slot(&self, group: Group) -> Option<(&FixedTotals, usize)> {
        let mut dates = self.plan.copied_totals.iter().enumerate();
        let (index, fixed) = dates.find(|(_, fixed)| fixed.date == group.date)?;
        let first_slot =
            self.get_first_member_slot() + count_vectors(&self.plan.copied_totals[..index]);
        Some((fixed, first_slot + usize::from(group.member.0)))
    }

    /// Returns the slots that the `daily_conservation` of `check` reads: its statement, the previous one
    /// and its member vectors.
    pub(super) fn list_conservation_slots(
        &self,
        check: &FinalCheck,
    ) -> impl Iterator<Item = usize> {
        let own = check.revision.map(|revision| StatementId { group: check.group, revision });
        let previous = check.predecessor.get_statement();
        let statements =
            own.into_iter().chain(previous).filter_map(|id| self.find_statement_slot(id));
        let groups = self.list_missed_groups(check).chain([check.group]);
        statements.chain(groups.filter_map(|group| Some(self.find_member_slot(group)?.1)))
    }

    /// Returns the groups of the account of `check` between a [`Predecessor::Bridged`] and its date, on the dates with
    /// payments in its currency.
    pub(super) fn list_missed_groups(&self, check: &FinalCheck) -> impl Iterator<Item = Group> {
        let FinalCheck { group, predecessor, .. } = *check;
        let is_missed = move |fixed: &&FixedTotals| {
            matches!(predecessor, Predecessor::Bridged(it) if it.group.date < fixed.date)
                && fixed.date < group.date
                && usize::from(group.member.0) < fixed.member_count
                && fixed.senders.iter().any(|sender| sender.currency == group.currency)
        };
        let dates = self.plan.copied_totals.iter().filter(is_missed);
        dates.map(move |fixed| Group { date: fixed.date, ..group })
    }

    /// Calls `add` with each run of shares that the well-formed `row` adds to the vector and with the
    /// index of its first element. Returns the slot of the row, unless the plan no longer needs it.
    pub(super) fn project_row(
        &self,
        row: &Row,
        mut add: impl FnMut(usize, &[Extension]),
    ) -> Option<usize> {
        let (info, is_total) = (&row.info, row.info.position >= TOTALS_START);
        let group = Group::new(info.member, info.terms);
        let is_statement = info.terms.kind != TransactionKind::Payment;
        let is_member_vector = is_total && group.currency == MEMBER_VECTOR_CURRENCY;
        let member_slot = is_member_vector.then(|| Some(self.find_member_slot(group)?.1));
        let dense_slot = match is_statement {
            true => None,
            false => member_slot.unwrap_or_else(|| self.find_payment_slot(group)),
        };
        let flow = &row.flow[..];
        let has_valid_length = match dense_slot.map(|slot| self.get_range(slot).len() - 1) {
            Some(length) if is_member_vector => flow.len() == length,
            Some(length) => flow.len() <= length,
            None => !(is_total && is_statement) || flow.len() == PART_COUNT * PART_LENGTH,
        };
        // A row without its flow is not counted, so the checkpoint fails and repairs it.
        let (&authenticator, entries) = flow.split_last().filter(|_| has_valid_length)?;
        add(self.get_offset(ROW_COUNT_SLOT), &[Extension::ONE]);
        let slot = match info.terms.kind {
            TransactionKind::Payment => {
                let slot = dense_slot?;
                let (start, end) = (self.get_offset(slot), self.get_authenticator_index(slot));
                if entries.len() == end - start {
                    add(start, flow);
                } else {
                    add(start, entries);
                    add(end, &[authenticator]);
                }
                slot
            }
            TransactionKind::Statement { revision, part } => {
                let slot = self.find_statement_slot(StatementId { group, revision })?;
                let (_, positions) = self.plan.statements[slot - 1 - self.plan.payments.len()];
                if is_total {
                    let is_held =
                        |index: &usize| positions[*index].is_some_and(|at| at < self.flow_start);
                    for index in (0..PART_COUNT).filter(is_held) {
                        let start = index * PART_LENGTH;
                        add(self.get_offset(slot) + start, &flow[start..][..PART_LENGTH]);
                        add(self.get_offset(ROW_COUNT_SLOT), &[ONE_PART]);
                    }
                } else if positions[part as usize] == Some(info.position) {
                    // A flow has one entry that is not zero, whichever counterparty it names.
                    let shares = [entries.iter().copied().sum(), authenticator];
                    add(self.get_offset(slot) + part as usize * PART_LENGTH, &shares);
                    add(self.get_offset(ROW_COUNT_SLOT), &[ONE_PART]);
                } else {
                    return None;
                }
                slot
            }
        };
        if self.is_partial() {
            add(self.get_unverified_index(slot), &[Element::new(ROW_WEIGHT).into()]);
        }
        let has_few_holders = info.provenance == Provenance::FewHolders;
        if info.is_unverified || has_few_holders {
            let counts = Extension::new(info.is_unverified.into(), has_few_holders.into());
            add(self.get_unverified_index(slot), &[counts]);
        }
        Some(slot)
    }

    fn get_first_member_slot(&self) -> usize {
        1 + self.plan.payments.len() + self.plan.statements.len()
    }

    fn get_offset(&self, slot: usize) -> usize {
        self.offsets[slot]
    }

    fn get_authenticator_index(&self, slot: usize) -> usize {
        self.get_unverified_index(slot) - 1
    }
}

fn count_vectors(dates: &[FixedTotals]) -> usize {
    dates.iter().map(|fixed| fixed.member_count).sum()
}
