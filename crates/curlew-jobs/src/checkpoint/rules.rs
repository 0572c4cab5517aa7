//! The daily rules on a committee's shares of the verified totals. Only the verdicts are opened.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;

use curlew_crypto::{Element, Extension};
use curlew_messages::maintenance::checkpoint::{
    DailyOutcomes, FinalCheck, Predecessor, RuleOutcome, StatementId, SubjectOutcome,
};
use curlew_messages::maintenance::day::Group;
use curlew_mpc::{
    Abort, Exchange, INTEGER_LIMB_COUNT, Lanes, Session, ZeroTest, evaluate_integer_equalities,
    prepare_exposure_tests,
};
use curlew_rules::{BALANCE_DIGIT_WEIGHTS, Policy};

use super::layout::Layout;
use crate::vault::Provenance;

/// Shares of the radix-2^24 digits of an integer, which may be negative or exceed the radix.
type Digits = [Element; INTEGER_LIMB_COUNT];

/// By slot, the secret result of [`prepare_exposure_tests`].
pub(super) type Breaches = BTreeMap<usize, ZeroTest>;

/// Returns the subjects whose totals are compared with their limits, each with its slot.
pub(super) fn list_compared_groups(layout: &Layout<'_>) -> Vec<(Group, usize)> {
    let subjects = layout.plan.list_subjects().filter(|&group| !layout.plan.is_written_off(group));
    subjects.filter_map(|group| Some((group, layout.find_payment_slot(group)?))).collect()
}

/// Compares the totals of `groups` with their limits. It reveals nothing, so `shares` need not be
/// verified yet.
pub(super) async fn compare_totals<E: Exchange>(
    session: &mut Session<E>,
    layout: &Layout<'_>,
    shares: &[Extension],
    policy: &Policy,
    groups: &[(Group, usize)],
) -> Breaches {
    let (mut slots, mut totals, mut limits) = (Vec::new(), Vec::new(), Vec::new());
    for &(group, slot) in groups {
        slots.push(slot);
        totals.extend_from_slice(layout.get_totals(shares, slot));
        limits.extend_from_slice(policy.get_daily_limits(group.member, group.currency));
        // No flow is wider than the plan's policy. Members that joined after the group's last
        // payment have received nothing.
        totals.resize(limits.len(), Extension::ZERO);
    }
    let breaches = prepare_exposure_tests(session, &totals, &limits, policy.member_count()).await;
    slots.into_iter().zip(breaches).collect()
}

/// Opens by slot the counts of its unverified rows, which follow from public events.
pub(super) async fn open_unverified_counts<E: Exchange>(
    session: &mut Session<E>,
    layout: &Layout<'_>,
    shares: &[Extension],
) -> Result<Vec<Extension>, Abort> {
    let counts = (1..layout.slot_count()).map(|slot| shares[layout.get_unverified_index(slot)]);
    let counts = counts.flat_map(|count| [count.real, count.imaginary]);
    let counts = session.open_unauthenticated(&Lanes::from_single(counts.collect())).await;
    Ok([&[Extension::ZERO], Extension::from_words(counts.get_lane(0)?)].concat())
}

/// One committee member's shares of the verified vector.
pub(super) struct Totals<'a> {
    layout: &'a Layout<'a>,
    shares: &'a [Extension],
    /// By slot, whether one of its rows is unverified.
    pub(super) is_unverified: Vec<bool>,
    /// By slot, whether a partial checkpoint lacks one of its rows.
    is_withheld: Vec<bool>,
    /// By slot, the provenance of the row that stores it.
    pub(super) provenances: Vec<Provenance>,
    /// The slots whose owners fail the rules that read them, without an evaluation.
    unauthenticated_slots: BTreeSet<usize>,
}

impl<'a> Totals<'a> {
    /// `counts` are those of [`open_unverified_counts`]. `has_quorum` says by slot whether 4 firms have dealt a term.
    pub(super) fn new(
        layout: &'a Layout<'a>,
        shares: &'a [Extension],
        counts: &[Extension],
        has_quorum: &[bool],
        unauthenticated_slots: BTreeSet<usize>,
    ) -> Self {
        let decode_counts = |(slot, counts): (usize, &Extension)| {
            let (is_unverified, lacks_row) = layout.decode_counts(slot, counts.real);
            (is_unverified, lacks_row || !has_quorum[slot])
        };
        let (is_unverified, is_withheld) = counts.iter().enumerate().map(decode_counts).unzip();
        let to_provenance = |count: &Extension| match count.imaginary == Element::ZERO {
            true => Provenance::Original,
            false => Provenance::FewHolders,
        };
        let provenances = counts.iter().map(to_provenance).collect();
        Self { layout, shares, is_unverified, is_withheld, provenances, unauthenticated_slots }
    }

    /// Returns the outcome of each subject of the plan, from the results of the two rules.
    pub(super) fn create_outcomes(
        &self,
        exposures: Vec<bool>,
        conservations: Vec<bool>,
    ) -> DailyOutcomes {
        let plan = self.layout.plan;
        let exposures = plan.list_subjects().zip(exposures).map(|(group, is_pass)| {
            let slot = self.layout.find_payment_slot(group);
            let is_withheld =
                slot.is_some_and(|it| self.is_withheld[it]) && !plan.is_written_off(group);
            (self.create_outcome(is_pass, slot), is_withheld)
        });
        let conservations = (plan.finals.iter().zip(conservations))
            .map(|(check, is_pass)| self.create_conservation_outcome(check, is_pass));
        let conservations =
            repeat_n(RuleOutcome::default(), plan.intraday.len()).chain(conservations);
        (exposures.zip(conservations))
            .map(|((exposure, is_withheld), conservation)| SubjectOutcome {
                exposure,
                conservation,
                is_withheld,
            })
            .collect()
    }

    fn create_conservation_outcome(&self, check: &FinalCheck, is_pass: bool) -> RuleOutcome {
        // The member vector was computed from the member's payments, so it has their marks.
        let payments = self.layout.find_payment_slot(check.group);
        let slots = self.layout.list_conservation_slots(check).chain(payments);
        let mut outcome = self.create_outcome(is_pass, slots);
        outcome.is_unverified |= check.predecessor == Predecessor::Forgotten;
        outcome.is_unauthenticated |= (self.layout.find_member_slot(check.group))
            .is_some_and(|(fixed, _)| fixed.is_unauthenticated(check.group));
        let is_evaluated =
            check.revision.is_some() && !check.is_written_off && !outcome.is_unauthenticated;
        // The marks of the senders of a missed date have left the totals with their slots.
        let is_bridged = matches!(check.predecessor, Predecessor::Bridged(_));
        outcome.is_unverified |=
            is_evaluated && !is_pass && (is_bridged || self.has_marked_sender(check.group));
        outcome
    }

    /// Whether another member's totals in the currency and date of `group` may have been changed. It
    /// depends on public data only, and not on whether that member has paid `group.member`.
    fn has_marked_sender(&self, group: Group) -> bool {
        let Some((fixed, _)) = self.layout.find_member_slot(group) else { return false };
        let mut senders = (fixed.senders.iter())
            .filter(|sender| sender.currency == group.currency && sender.member != group.member);
        senders.any(|&sender| {
            let slot = self.layout.find_payment_slot(fixed.get_group(sender));
            sender.is_unauthenticated
                || slot.is_some_and(|slot| {
                    self.is_unverified[slot] || self.provenances[slot] == Provenance::FewHolders
                })
        })
    }

    /// Returns the outcome of a rule, with the marks of the `slots` that it reads.
    fn create_outcome(&self, is_pass: bool, slots: impl IntoIterator<Item = usize>) -> RuleOutcome {
        let mut outcome = RuleOutcome { is_pass, ..RuleOutcome::default() };
        for slot in slots {
            outcome.is_unverified |= self.is_unverified[slot];
            outcome.is_unauthenticated |= !self.is_authenticated(slot);
        }
        outcome
    }

    /// Returns whether each subject with final verdicts passes `daily_conservation`.
    pub(super) async fn evaluate_conservations<E: Exchange>(
        &self,
        session: &mut Session<E>,
    ) -> Result<Vec<bool>, Abort> {
        let finals = &self.layout.plan.finals;
        let checks: Vec<_> = finals.iter().map(|check| self.list_differences(check)).collect();
        let stated: Vec<_> = checks.iter().flatten().cloned().collect();
        let mut equalities = match stated.is_empty() {
            true => Vec::new().into_iter(),
            false => evaluate_integer_equalities(session, &stated).await?.into_iter(),
        };
        // A missing statement fails whatever the member's activity.
        Ok(checks.iter().map(|check| check.is_some() && equalities.next() == Some(true)).collect())
    }

    /// Returns whether each subject of the plan passes `daily_exposure`. Only the `breaches` of
    /// authenticated totals are opened.
    pub(super) async fn evaluate_exposures<E: Exchange>(
        &self,
        session: &mut Session<E>,
        breaches: &Breaches,
    ) -> Result<Vec<bool>, Abort> {
        let layout = self.layout;
        let slots = layout.plan.list_subjects().filter_map(|group| self.find_complete_slot(group));
        let breaches = Vec::from_iter(slots.map(|slot| breaches[&slot]));
        let mut passes = Vec::new().into_iter();
        if !breaches.is_empty() {
            let results = session.open_zero_tests(&Lanes::from_single(breaches)).await;
            passes = Vec::from(results.get_lane(0)?).into_iter();
        }
        let evaluate = |group| {
            layout.find_payment_slot(group).is_none()
                || self.find_complete_slot(group).is_some() && passes.next() == Some(true)
        };
        Ok(layout.plan.list_subjects().map(evaluate).collect())
    }

    /// Returns the integers that must be zero for `daily_conservation`, if there is a statement and
    /// all inputs are authenticated. Liars can change none of them, so every attempt at the close gives
    /// the same verdict or none, and they cannot test guesses of a discrepancy.
    fn list_differences(&self, check: &FinalCheck) -> Option<Vec<Digits>> {
        if check.is_written_off || self.create_conservation_outcome(check, false).is_unauthenticated
        {
            return None;
        }
        let group = check.group;
        let [opening, closing] =
            self.get_balances(StatementId { group, revision: check.revision? })?;
        let inflow = to_digits(self.compute_net_inflow(group));
        let mut differences = vec![subtract(subtract(closing, opening), inflow)];
        if let Some(previous) = check.predecessor.get_statement() {
            let [_, previous_closing] = self.get_balances(previous)?;
            let missed_groups = self.layout.list_missed_groups(check);
            let missed_inflow =
                to_digits(missed_groups.map(|it| self.compute_net_inflow(it)).sum());
            differences.push(subtract(subtract(opening, previous_closing), missed_inflow));
        }
        Some(differences)
    }

    /// Returns the opening and the closing balance, each plus the same public constant.
    fn get_balances(&self, statement: StatementId) -> Option<[Digits; 2]> {
        let parts =
            self.layout.list_vectors(self.shares, self.layout.find_statement_slot(statement)?);
        let parts: Vec<_> = parts.map(|(limbs, _)| limbs[0]).collect();
        let weigh = |(&limb, weight): (&Element, i64)| {
            let term = limb * Element::new(weight.unsigned_abs());
            if weight < 0 { -term } else { term }
        };
        Some([&parts[..2], &parts[2..]].map(|halves| {
            let limbs = Extension::as_words(halves);
            BALANCE_DIGIT_WEIGHTS.map(|weights| limbs.iter().zip(weights).map(weigh).sum())
        }))
    }

    /// Returns the slot of the totals of `group`, if they are authenticated and lack no payment.
    fn find_complete_slot(&self, group: Group) -> Option<usize> {
        let slot = self.layout.find_payment_slot(group)?;
        let lacks_payment = self.is_withheld[slot] || self.layout.plan.is_written_off(group);
        (self.is_authenticated(slot) && !lacks_payment).then_some(slot)
    }

    fn is_authenticated(&self, slot: usize) -> bool {
        !self.unauthenticated_slots.contains(&slot)
    }

    /// Returns what the member of `group` has received minus what it has sent, by its member vector. A
    /// date without payments has no vectors.
    fn compute_net_inflow(&self, group: Group) -> Extension {
        let Some((fixed, slot)) = self.layout.find_member_slot(group) else {
            return Extension::ZERO;
        };
        let entries =
            fixed.list_entries(group.member).zip(self.layout.get_elements(self.shares, slot));
        let get_weight = |member| Element::from(member == group.member);
        (entries.filter(|((sender, _), _)| sender.currency == group.currency))
            .map(|((sender, receiver), &total)| {
                total * (get_weight(receiver) - get_weight(sender.member))
            })
            .sum()
    }
}

fn to_digits(Extension { real, imaginary }: Extension) -> Digits {
    [real, imaginary, Element::ZERO, Element::ZERO]
}

fn subtract(left: Digits, right: Digits) -> Digits {
    std::array::from_fn(|index| left[index] - right[index])
}
