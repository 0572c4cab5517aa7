//! Derives a row's verdict under the current policy from its verdict under its original policy, and
//! evaluates on shares only what that leaves open. The result equals a complete evaluation if the
//! original verdict is right.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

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

/// An evaluation on shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Circuit {
    /// Compares the amount with its limit.
    Limit,
    /// Screens against the keys that the original policy lacks.
    AddedKeys,
    /// Screens against the whole list.
    AllKeys,
}

impl Circuit {
    pub(super) const ALL: [Self; 3] = [Self::Limit, Self::AddedKeys, Self::AllKeys];
}

/// How a row gets its verdict. It depends on public data only, so all holders choose the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Method {
    /// Whether the rule passes follows from the original verdict.
    Known(bool),
    Evaluate(Circuit),
}

pub(crate) struct Evaluator {
    rule: Rule,
    original: Arc<Policy>,
    current: Arc<Policy>,
    added_keys: Vec<ScreeningKey>,
    added_list: OnceCell<ScreeningList>,
    full_list: OnceCell<ScreeningList>,
}

impl Evaluator {
    pub(super) fn new(rule: Rule, original: Arc<Policy>, current: Arc<Policy>) -> Self {
        let keys = if rule == Rule::Sanctions { current.sanctions_keys() } else { &[] };
        let added_keys = keys.iter().copied().filter(|&key| !original.is_listed(key)).collect();
        Self {
            rule,
            original,
            current,
            added_keys,
            added_list: OnceCell::new(),
            full_list: OnceCell::new(),
        }
    }

    pub(super) fn is_for(&self, original: PolicyId, current: PolicyId) -> bool {
        (self.original.digest(), self.current.digest()) == (original.digest, current.digest)
    }

    pub(super) fn select_method(&self, info: &RowInfo) -> Method {
        let Outcome::WellFormed { counterparty_limit, sanctions } = info.outcome else {
            return Method::Known(false);
        };
        match self.rule {
            Rule::CounterpartyLimit => match get_limits(&self.current, info) {
                None => Method::Known(false),
                limits if limits == get_limits(&self.original, info) => {
                    Method::Known(counterparty_limit)
                }
                Some(_) => Method::Evaluate(Circuit::Limit),
            },
            Rule::Sanctions => self.select_screening(sanctions),
        }
    }

    fn select_screening(&self, has_passed: bool) -> Method {
        let added_count = self.added_keys.len();
        let kept_count = self.current.sanctions_keys().len() - added_count;
        let has_removals = kept_count < self.original.sanctions_keys().len();
        match has_passed {
            true if added_count == 0 => Method::Known(true),
            // A second circuit for the rows that failed would cost more than the kept keys do.
            true if has_removals && kept_count <= added_count => Method::Evaluate(Circuit::AllKeys),
            true => Method::Evaluate(Circuit::AddedKeys),
            false if has_removals => Method::Evaluate(Circuit::AllKeys),
            false => Method::Known(false),
        }
    }

    pub(super) fn estimate_multiplication_count(&self, info: &RowInfo) -> u64 {
        let count = match self.select_method(info) {
            Method::Known(_) => return 0,
            Method::Evaluate(Circuit::Limit) => COMPARISON_COST + self.current.member_count() / 2,
            Method::Evaluate(circuit) => {
                let list_length = self.get_list(circuit).0.len();
                info.terms.size_class.key_count()
                    * ScreeningList::estimate_multiplication_count(list_length)
            }
        };
        (count + usize::from(info.is_reshared) * AUTHENTICATION_COST) as u64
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
                || LimitTable::new(get_limits(&self.current, &row.info).unwrap_or_default());
            tables.entry(get_account(row)).or_insert_with(create_table);
        }
        let create_input = |row: &&Row| LimitInput {
            amount: row.record[0].real,
            counterparty: row.record[0].imaginary,
            limits: &tables[&get_account(row)],
        };
        let inputs: Vec<_> = rows.iter().map(create_input).collect();
        evaluate_limit(session, &inputs, self.current.member_count()).await
    }

    fn get_list(&self, circuit: Circuit) -> (&[ScreeningKey], &OnceCell<ScreeningList>) {
        match circuit {
            Circuit::AddedKeys => (&self.added_keys, &self.added_list),
            _ => (self.current.sanctions_keys(), &self.full_list),
        }
    }
}

fn get_limits<'a>(policy: &'a Policy, info: &RowInfo) -> Option<&'a [u64]> {
    policy.get_transaction_limits(info.member, info.terms.currency)
}
