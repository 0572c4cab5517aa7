//! An in-memory backend whose payments advance when the test says so.

mod operations;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};

use curlew_api::{Finality, RefusalReason};
use curlew_http::{ListedTransaction, PaymentState};
use curlew_rules::{MemberId, Outcome, Payment, Policy};
use tokio::sync::{mpsc, watch};

pub const POLICY_VERSION: u64 = 3;

type Subscriber = (usize, Arc<mpsc::UnboundedSender<Vec<(usize, PaymentState)>>>);

struct Entry {
    payment: Payment,
    state: PaymentState,
    subscribers: Vec<Subscriber>,
}

#[derive(Default)]
pub struct State {
    /// The reason for which the backend is not ready.
    pub outage: Option<&'static str>,
    /// Whether `wait_for_startup` ends the outage.
    pub is_starting: bool,
    /// The number of submissions that will still fail with `Overloaded`.
    pub overload_count: usize,
    /// The result of `get_excess_delay`.
    pub excess_delay: Option<std::time::Duration>,
    /// Whether `get_status` never returns.
    pub is_stalled: bool,
    /// Whether `check_recency` fails.
    pub is_stale: bool,
    pub has_replicas: bool,
    /// That of the payments that are accepted from now on.
    pub finality: Finality,
    /// Whether a successful `check_recency` applies a block that voids every payment.
    pub has_unapplied_void: bool,
    /// Whether the member version is 4.
    pub has_earlier_keys: bool,
    /// The `is_ambiguous` of the `OutdatedStatement` errors that the next submissions get, the last first.
    pub outdated_statements: Vec<bool>,
    /// Whether statements are refused as `TotalsNotFixed`.
    pub is_day_open: bool,
    /// The payment count of every call of `submit_payments`.
    pub request_lengths: Vec<usize>,
    /// The number of calls of `check_references`.
    pub reference_check_count: usize,
    /// The argument of every call of `check_recency`.
    pub recency_queries: Vec<curlew_http::RecencyQuery>,
    entries: Vec<Entry>,
    indices_by_id: HashMap<String, usize>,
    /// Every entry before this index is refused or has its verdicts.
    first_open_index: usize,
    transactions: Vec<ListedTransaction>,
    presented_positions: HashSet<u64>,
}

impl State {
    /// Appends a transaction. Odd positions stay unused, like those of refused attempts.
    fn append_transaction(&mut self, member: MemberId, outcome: Option<Outcome>) -> u64 {
        let position = self.get_end_position();
        self.transactions.push(ListedTransaction::new(position, member, POLICY_VERSION, outcome));
        position
    }

    fn get_end_position(&self) -> u64 {
        self.transactions.len() as u64 * 2
    }

    fn get_transaction(&self, position: u64) -> Option<&ListedTransaction> {
        self.transactions.get(position as usize / 2).filter(|entry| entry.position == position)
    }
}

pub struct TestBackend {
    pub policy: Arc<Policy>,
    /// While it is `true`, `wait_for_write_log` blocks, with a receiver of it.
    pub is_log_blocked: watch::Sender<bool>,
    state: Mutex<State>,
    changes: watch::Sender<u64>,
}

impl curlew_api::ResponseBarrier for TestBackend {
    async fn wait_for_write_log(&self) {
        self.is_log_blocked.subscribe().wait_for(|is_blocked| !is_blocked).await.unwrap();
    }
}

impl TestBackend {
    pub fn new(policy: Policy) -> Self {
        let (state, changes, is_log_blocked) = Default::default();
        Self { policy: Arc::new(policy), is_log_blocked, state, changes }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Accepts up to `count` pending payments.
    pub fn accept_payments(&self, count: usize) {
        self.advance_payments(count, |state, index| {
            let Entry { state: PaymentState::Pending, payment, .. } = &state.entries[index] else {
                return None;
            };
            let position = state.append_transaction(payment.member, None);
            Some(PaymentState::Accepted {
                position,
                policy_version: POLICY_VERSION,
                outcome: None,
                finality: state.finality,
            })
        });
    }

    /// Refuses up to `count` pending payments.
    pub fn refuse_payments(&self, count: usize) {
        self.advance_payments(count, |state, index| {
            (state.entries[index].state == PaymentState::Pending)
                .then_some(PaymentState::Refused(RefusalReason::TooFewAuditors))
        });
    }

    /// Gives up to `count` accepted payments their verdicts.
    pub fn decide_payments(&self, count: usize) {
        self.advance_payments(count, |state, index| {
            let entry = &state.entries[index];
            let PaymentState::Accepted { position, policy_version, outcome: None, finality } =
                entry.state
            else {
                return None;
            };
            let outcome = Some(self.policy.evaluate(&entry.payment).unwrap());
            state.transactions[position as usize / 2].outcome = outcome;
            Some(PaymentState::Accepted { position, policy_version, outcome, finality })
        });
    }

    /// Adds a transaction that was not submitted through this gateway.
    pub fn add_transaction(&self, member: MemberId, outcome: Option<Outcome>) -> u64 {
        let position = self.lock_state().append_transaction(member, outcome);
        self.changes.send_modify(|count| *count += 1);
        position
    }

    /// Sets the outcome of a transaction from [`Self::add_transaction`].
    pub fn set_outcome(&self, position: u64, outcome: Outcome) {
        self.lock_state().transactions[position as usize / 2].outcome = Some(outcome);
        self.changes.send_modify(|count| *count += 1);
    }

    /// Writes off a pending transaction from [`Self::add_transaction`].
    pub fn write_off_transaction(&self, position: u64) {
        self.lock_state().transactions[position as usize / 2].is_written_off = true;
        self.changes.send_modify(|count| *count += 1);
    }

    pub fn mark_verdict_unknown(&self, position: u64) {
        self.lock_state().transactions[position as usize / 2].is_verdict_unknown = true;
        self.changes.send_modify(|count| *count += 1);
    }

    /// Discards pending payments and all subscribers, as a gateway does in a crash.
    pub fn simulate_crash(&self) {
        let state = &mut *self.lock_state();
        state.indices_by_id.retain(|_, index| state.entries[*index].state != PaymentState::Pending);
        for entry in &mut state.entries {
            entry.subscribers.clear();
            if entry.state == PaymentState::Pending {
                entry.state = PaymentState::Refused(RefusalReason::TooFewAuditors);
            }
        }
    }

    fn advance_payments(
        &self,
        mut count: usize,
        get_next_state: impl Fn(&mut State, usize) -> Option<PaymentState>,
    ) {
        let state = &mut *self.lock_state();
        let mut batches = HashMap::new();
        for index in state.first_open_index..state.entries.len() {
            if count == 0 {
                break;
            }
            let Some(next_state) = get_next_state(state, index) else { continue };
            count -= 1;
            let entry = &mut state.entries[index];
            entry.state = next_state;
            for (row_index, sender) in &entry.subscribers {
                let batch = batches.entry(Arc::as_ptr(sender));
                batch.or_insert_with(|| (sender.clone(), vec![])).1.push((*row_index, next_state));
            }
            if is_final(next_state) {
                entry.subscribers = Vec::new();
            }
        }
        while state.entries.get(state.first_open_index).is_some_and(|entry| is_final(entry.state)) {
            state.first_open_index += 1;
        }
        for (sender, batch) in batches.into_values() {
            let _ = sender.send(batch);
        }
        self.changes.send_modify(|count| *count += 1);
    }
}

fn is_final(state: PaymentState) -> bool {
    state.satisfies(curlew_api::Wait::Verdict)
}
