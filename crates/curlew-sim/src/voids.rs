//! The members' voids: their requests, their random schedule, and the check of their results.

use curlew_api::{Finality, PaymentState};
use curlew_gateway::{Rejection, Request, Response};
use curlew_history::Event as HistoryEvent;
use curlew_messages::maintenance::VoidWindow;
use curlew_messages::void::VoidTerms;
use curlew_rules::{MemberId, Outcome, PaymentRecord};
use rand::Rng;

use crate::random_run::{Action, TimedActions, choose};
use crate::requests::{Purpose, RequestHandle};
use crate::{BatchTruth, Config, Invariant, PlantedBug, Simulation};

/// The client's progress in voiding one payment.
#[derive(Clone, Copy, Default)]
pub(crate) struct VoidProgress {
    is_requested: bool,
    /// Whether the client repeats the request at its next tick.
    is_due: bool,
    /// The latest result, which is voided or final.
    result: Option<PaymentState>,
}

/// Gives the first member voidable payments, and the others random terms.
pub(crate) fn configure_voids(config: &mut Config, random: &mut impl Rng) {
    for index in 0..config.member_count {
        let voidable = index == 0 || random.random();
        let terms = VoidTerms { void_if_failed: random.random(), voidable };
        config.void_terms.insert(MemberId(index as u8), terms);
    }
    config.void_window = VoidWindow(choose(&[1000, 2000, 5000], random));
}

/// Adds voids and repeated submissions: before, during and after each submission, and around each fault.
pub(crate) fn add_voids(config: &Config, schedule: &mut TimedActions, random: &mut impl Rng) {
    let path_ms = 4 * (config.block_interval_ms + config.max_link_delay_ms);
    let mut actions = Vec::new();
    for &(time_ms, ref action) in &*schedule {
        let member = match *action {
            Action::Submit { member, .. } => member,
            Action::BeginFault(_) | Action::Drain(_) | Action::EndDate => MemberId(0),
            _ => continue,
        };
        if config.receive_only_member == Some(member) {
            continue;
        }
        if !matches!(action, Action::Submit { .. }) {
            let submission = Action::Submit { member, payment_count: 3, resubmission_count: 2 };
            actions.push((time_ms.saturating_sub(random.random_range(0..path_ms)), submission));
        }
        for _ in 0..2 {
            let max_delay_ms = choose(&[1, path_ms, path_ms, 2 * config.void_window.0], random);
            let action = match random.random_range(0..4) {
                0 => Action::VoidBeforeSubmission(member),
                1 => Action::RepeatVoided(member),
                _ => Action::Void(member),
            };
            actions.push((time_ms + random.random_range(0..max_delay_ms), action));
        }
    }
    schedule.extend(actions);
}

impl Simulation {
    /// Voids the payment at `index`. The client repeats the request until it has a result.
    pub fn void_payment(&mut self, index: usize) {
        let void = &mut self.client.payments[index].void;
        (void.is_requested, void.is_due) = (true, true);
        self.send_void(index);
    }

    /// Returns the result of [`Self::void_payment`].
    pub fn get_void_result(&self, index: usize) -> Option<PaymentState> {
        let VoidProgress { is_due, result, .. } = self.client.payments[index].void;
        result.filter(|_| !is_due)
    }

    /// Voids some of the latest payments of `member`.
    pub(crate) fn void_random_payments(&mut self, member: MemberId) {
        for index in self.list_voiding_candidates(member).into_iter().rev().take(6) {
            if self.scheduler.random.random() {
                self.void_payment(index);
            }
        }
    }

    /// Voids a new payment, whose submission is delayed until the client's next tick, and returns its index.
    pub fn void_before_submission(&mut self, member: MemberId) -> Option<usize> {
        self.list_honest_senders().contains(&member).then(|| {
            let index = self.add_random_payments(member, 1, 1)[0];
            self.void_payment(index);
            index
        })
    }

    /// Submits or voids again each payment of `member` that the client has tried to void.
    pub(crate) fn repeat_voided_payments(&mut self, member: MemberId) {
        for index in self.list_voiding_candidates(member) {
            match (self.client.payments[index].void.is_requested, self.scheduler.random.random()) {
                (false, _) => {}
                (true, true) => self.void_payment(index),
                (true, false) => self.client.payments[index].is_due = true,
            }
        }
    }

    fn list_voiding_candidates(&self, member: MemberId) -> Vec<usize> {
        let is_honest = self.list_honest_senders().contains(&member);
        let is_own = |&index: &usize| is_honest && self.get_payment(index).payment.member == member;
        (0..self.client.payments.len()).filter(is_own).collect()
    }

    pub(crate) fn send_due_voids(&mut self) {
        (0..self.client.payments.len()).for_each(|index| self.send_void(index));
    }

    fn send_void(&mut self, index: usize) {
        let (id_tag, member) =
            (self.get_payment(index).id_tag, self.get_payment(index).payment.member);
        if self.client.payments[index].void.is_due
            && let Some(gateway) = self.choose_replica(member)
        {
            self.start_request(gateway, Request::VoidPayments(vec![id_tag]), Purpose::Void(index));
        }
    }

    pub(crate) fn handle_void_result(
        &mut self,
        handle: RequestHandle,
        index: usize,
        result: Result<Response, Rejection>,
    ) {
        let Ok(Response::Voided(states)) = result else { return };
        let state = match states[0] {
            PaymentState::Pending if self.config.has_bug(PlantedBug::EarlyVoid) => {
                PaymentState::Refused(curlew_api::RefusalReason::Voided)
            }
            state => state,
        };
        if state.get_finality().is_some_and(|it| it != Finality::Voidable) {
            let payment = &mut self.client.payments[index];
            (payment.void.is_due, payment.void.result) = (false, Some(state));
            let PaymentRecord { member, payment_id, .. } = payment.record.clone();
            self.record_response(handle, HistoryEvent::Void { member, payment_id, state });
        }
    }

    /// Describes a void without a result, or a window whose end an honest gateway lacks, unless `is_deferred`
    /// holds for its batch.
    pub(crate) fn find_unfinished_void(
        &self,
        is_deferred: impl Fn(&BatchTruth) -> bool,
    ) -> Option<String> {
        let is_unevaluable = |index: usize| {
            let position = self.get_state(index).and_then(PaymentState::get_position);
            position
                .and_then(|it| self.truth.find_transaction(it))
                .is_some_and(|(truth, _)| !truth.is_settled)
        };
        let mut indices = 0..self.client.payments.len();
        if let Some(index) =
            indices.find(|&it| self.client.payments[it].void.is_due && !is_unevaluable(it))
        {
            return Some(format!("the void of payment {index} has no result"));
        }
        let is_awaited = |it: &BatchTruth| it.batch.void_terms().voidable && !is_deferred(it);
        let (&batch, _) = self.truth.batches.iter().rfind(|it| is_awaited(it.1))?;
        let members = self.list_honest_members().into_iter();
        let mut replicas = members.flat_map(|member| self.config.list_replicas(member));
        let has_ended = |replica| {
            let record = self.add_segments(&self.gateways[&replica].get_index()).get_batch(batch);
            record.is_ok_and(|it| it.is_some_and(|it| !it.exclusions.voids.terms.voidable))
        };
        (!replicas.all(has_ended)).then(|| format!("the void window of batch {batch} is open"))
    }

    /// Checks that exactly the payments that their terms or their member's requests void are voided.
    pub(crate) fn check_voids(&mut self) {
        for index in 0..self.client.payments.len() {
            let payment = &self.client.payments[index];
            let Some(state) = payment.state else { continue };
            let Some((position, outcome)) = state.get_position().zip(state.get_outcome()) else {
                continue;
            };
            let terms = self.config.void_terms.get(&payment.tagged.payment.member);
            let has_failed = terms.is_some_and(|it| it.void_if_failed) && outcome != Outcome::PASS;
            let result = payment.void.result.and_then(PaymentState::get_finality);
            let expected = has_failed || result == Some(Finality::Voided);
            if self.truth.is_voided(position) != expected {
                let description =
                    format!("position {position} is voided: {}, expected {expected}", !expected);
                self.report_violation(Invariant::ExactTotals, description);
            }
        }
    }
}
