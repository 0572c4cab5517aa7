//! Derives a row's verdict under the current policy from its latest earlier verdict, and evaluates on
//! shares only what that leaves open. The result equals a complete evaluation if the first verdict is
//! right.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use curlew_messages::block::PolicyId;
use curlew_messages::maintenance::reaudit::Rule;
use curlew_mpc::{
    Abort, Exchange, LimitInput, LimitTable, ScreeningList, Session, evaluate_limit,
    evaluate_sanctions,
};
use curlew_rules::{Outcome, Policy, ScreeningKey};

use super::authentication::AUTHENTICATION_COST;
use crate::vault::{Row, RowInfo};

/// What a comparison costs, in multiplications of the sanctions circuit.
const COMPARISON_COST: usize = 110;
/// What the memory of a row costs, in the same unit.
const ROW_COST: usize = 4;
/// What the memory of a lane costs at least, however few keys it is screened against.
const MIN_LANE_COST: usize = 16;

/// The earlier verdict that a row's new one is derived from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reference {
    /// The verdict of the main path.
    First,
    /// The verdict of the previous re-audit.
    Previous,
}

/// An evaluation on shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Circuit {
    /// Compares the amount with its limit.
    Limit,
    /// Screens against the keys that the policy of the reference lacks.
    AddedKeys(Reference),
    /// Screens against the whole list.
    AllKeys,
}

impl Circuit {
    pub(super) const ALL: [Self; 4] = [
        Self::Limit,
        Self::AddedKeys(Reference::First),
        Self::AllKeys,
        Self::AddedKeys(Reference::Previous),
    ];
}

/// How a row gets its verdict. It depends on public data only, so all holders choose the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Method {
    /// Whether the rule passes follows from the earlier verdict.
    Known(bool),
    Evaluate(Circuit),
}

/// An earlier policy, and the keys that the current one adds to it.
struct EarlierPolicy {
    policy: Arc<Policy>,
    added_keys: Vec<ScreeningKey>,
    added_list: OnceLock<ScreeningList>,
}

pub(crate) struct Evaluator {
    rule: Rule,
    /// By [`Reference`].
    earlier: [EarlierPolicy; 2],
    current: Arc<Policy>,
    full_list: OnceLock<ScreeningList>,
}

impl Evaluator {
    /// `earlier` has the policy of each [`Reference`].
    pub(super) fn new(rule: Rule, earlier: [Arc<Policy>; 2], current: Arc<Policy>) -> Self {
        let keys = if rule == Rule::Sanctions { current.sanctions_keys() } else { &[] };
        let earlier = earlier.map(|policy| EarlierPolicy {
            added_keys: keys.iter().copied().filter(|&key| !policy.is_listed(key)).collect(),
            added_list: OnceLock::new(),
            policy,
        });
        Self { rule, earlier, current, full_list: OnceLock::new() }
    }

    pub(super) fn is_for(&self, earlier: [PolicyId; 2], current: PolicyId) -> bool {
        self.current.digest() == current.digest
            && self.earlier.each_ref().map(|it| it.policy.digest()) == earlier.map(|id| id.digest)
    }

    /// `previous` is whether the row passed the previous re-audit, if that gave it a verdict.
    pub(super) fn select_method(&self, info: &RowInfo, previous: Option<bool>) -> Method {
        let Outcome::WellFormed { counterparty_limit, sanctions } = info.outcome else {
            return Method::Known(false);
        };
        let reference = previous.map_or(Reference::First, |_| Reference::Previous);
        let earlier = &self.earlier[reference as usize];
        match self.rule {
            Rule::CounterpartyLimit => match self.get_limits(&self.current, info) {
                None => Method::Known(false),
                limits if limits == self.get_limits(&earlier.policy, info) => {
                    Method::Known(previous.unwrap_or(counterparty_limit))
                }
                Some(_) => Method::Evaluate(Circuit::Limit),
            },
            Rule::Sanctions => self.select_screening(reference, previous.unwrap_or(sanctions)),
        }
    }

    fn select_screening(&self, reference: Reference, has_passed: bool) -> Method {
        let earlier = &self.earlier[reference as usize];
        let added_count = earlier.added_keys.len();
        let kept_count = self.current.sanctions_keys().len() - added_count;
        let has_removals = kept_count < earlier.policy.sanctions_keys().len();
        match has_passed {
            true if added_count == 0 => Method::Known(true),
            // A second circuit for the rows that failed would cost more than the kept keys do.
            true if has_removals && kept_count <= added_count => Method::Evaluate(Circuit::AllKeys),
            true => Method::Evaluate(Circuit::AddedKeys(reference)),
            false if has_removals => Method::Evaluate(Circuit::AllKeys),
            false => Method::Known(false),
        }
    }

    pub(super) fn estimate_multiplication_count(&self, info: &RowInfo, method: Method) -> u64 {
        let count = match method {
            Method::Known(_) => return ROW_COST as u64,
            Method::Evaluate(Circuit::Limit) => COMPARISON_COST + self.get_member_count() / 2,
            Method::Evaluate(circuit) => {
                let list_length = self.get_list(circuit).0.len();
                info.terms.size_class.key_count()
                    * ScreeningList::estimate_multiplication_count(list_length)
            }
        };
        (count.max(MIN_LANE_COST) + usize::from(info.is_reshared()) * AUTHENTICATION_COST) as u64
    }

    /// Evaluates `circuit` on `rows`, which are the lanes of `session`.
    pub(super) async fn run_circuit<E: Exchange>(
        &self,
        circuit: Circuit,
        session: &mut Session<E>,
        rows: &[&Row],
    ) -> Vec<Result<bool, Abort>> {
        if circuit != Circuit::Limit {
            let (listed_keys, list) = self.get_list(circuit);
            let keys = rows
                .iter()
                .map(|row| row.record[1..=row.info.terms.size_class.key_count()].iter().copied());
            return evaluate_sanctions(
                session,
                &keys.collect(),
                list.get_or_init(|| ScreeningList::new(listed_keys)),
            )
            .await;
        }
        let get_account = |row: &Row| (row.info.member, row.info.terms.currency);
        let mut tables = BTreeMap::new();
        for row in rows {
            let create_table =
                || LimitTable::new(self.get_limits(&self.current, &row.info).unwrap_or_default());
            tables.entry(get_account(row)).or_insert_with(create_table);
        }
        let create_input = |row: &&Row| LimitInput {
            amount: row.record[0].real,
            counterparty: row.record[0].imaginary,
            limits: &tables[&get_account(row)],
        };
        let inputs: Vec<_> = rows.iter().map(create_input).collect();
        evaluate_limit(session, &inputs, self.get_member_count()).await
    }

    fn get_list(&self, circuit: Circuit) -> (&[ScreeningKey], &OnceLock<ScreeningList>) {
        match circuit {
            Circuit::AddedKeys(reference) => {
                let earlier = &self.earlier[reference as usize];
                (&earlier.added_keys, &earlier.added_list)
            }
            _ => (self.current.sanctions_keys(), &self.full_list),
        }
    }

    /// The members when the job's rows were ordered. No later one is a counterparty of theirs.
    fn get_member_count(&self) -> usize {
        self.earlier[Reference::First as usize].policy.member_count()
    }

    fn get_limits<'a>(&self, policy: &'a Policy, info: &RowInfo) -> Option<&'a [u64]> {
        policy
            .get_transaction_limits(info.member, info.terms.currency)?
            .get(..self.get_member_count())
    }
}
