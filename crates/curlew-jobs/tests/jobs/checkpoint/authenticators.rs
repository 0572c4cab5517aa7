//! Three lying firms that search for a total, and members whose authenticators are wrong.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use curlew_crypto::{Element, Extension, THRESHOLD};
use curlew_messages::NodeId;
use curlew_messages::byzantine::MemberBehaviour;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::checkpoint::{
    CheckpointPost, DailyVerdict, Failure, SubjectOutcome,
};
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::{Motion, PostBody, TOTALS_START};
use curlew_proof::authenticator::create_authenticator;
use curlew_rules::{MemberId, SettlementDate, TransactionKind};
use curlew_sim::{Config, DiskState, Fault};

use super::dealings::{TOTAL_INDEX, shift_dealing};
use super::harness::*;
use crate::support::{crash_auditors, search_bound};

/// The firms 0 to 2 lie. Each has 2 auditors, since a simulated liar cannot change its messages to
/// itself: the one without a seat changes its dealings.
const LYING_FIRM_COUNT: u8 = 3;
/// The sums avoid the first two firms, so this one changes them.
const DEALING_FIRM: FirmId = FirmId(2);
const SEARCH_BIT_COUNT: u32 = 6;

/// What the liars on the committee see of one attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Observation {
    outcome: SubjectOutcome,
    last_round: u32,
}

/// A day close in which the liars abort every attempt once they have seen its verdict.
struct Oracle {
    harness: Harness,
    /// The errors of the next attempt, by index in the vector.
    errors: Rc<RefCell<Vec<(usize, Extension)>>>,
    observations: Rc<RefCell<Vec<Observation>>>,
    /// The group's key, which no liar has.
    group_key: Element,
}

/// Pays 1 at a time until each auditor of [`DEALING_FIRM`] is in the quorum that sums some flow, and
/// returns the total. An auditor without such a flow deals no share of the total, and cannot change it.
fn pay_until_both_auditors_deal(harness: &mut Harness) -> u64 {
    let network = harness.simulation.fixture().network.clone();
    let get_firm = |auditor| network.get_firm(auditor).unwrap();
    let (mut dealers, mut paid_amount) = (BTreeSet::new(), 0);
    while dealers.len() < 2 {
        let position = harness.pay([(GROUP, 1, 1)])[0];
        paid_amount += 1;
        let holders = harness.simulation.list_rows()[&position][0].1.info.committee.auditors();
        let quorum = holders.into_iter().filter(|&id| get_firm(id) >= DEALING_FIRM).take(THRESHOLD);
        dealers.extend(quorum.filter(|&id| get_firm(id) == DEALING_FIRM));
    }
    paid_amount
}

impl Oracle {
    /// Starts with a total that is `margin` below its limit.
    fn start(margin: u64, has_outage: bool) -> Self {
        let mut config = create_config(0, 7 + usize::from(has_outage));
        config.auditor_counts[..LYING_FIRM_COUNT.into()].fill(2);
        let mut harness = Harness::start(config);
        let paid_amount = pay_until_both_auditors_deal(&mut harness);
        let position = harness.pay_total(DAILY_LIMIT - margin - paid_amount)[0];
        let group_key = harness.reconstruct_flow(position)[harness.count_members()].real;
        let network = harness.simulation.fixture().network.clone();
        if has_outage {
            crash_auditors(&mut harness.simulation, &[network.auditors().last().unwrap()]);
        }
        let (errors, observations) = <(Rc<RefCell<Vec<_>>>, Rc<RefCell<Vec<_>>>)>::default();
        let (attempts, last_round) = (harness.attempts.clone(), Rc::new(Cell::new(0)));
        let (next_errors, round) = (errors.clone(), last_round.clone());
        harness.simulation.set_fragment_filter(move |sender, recipient, fragment| {
            let (attempts, firm) = (attempts.borrow(), network.get_firm(sender).unwrap());
            let attempt = &attempts[&fragment.job];
            // The comparisons are in the second sequence of rounds.
            if fragment.round >= 1 << 31 {
                round.set(fragment.round);
            }
            if !attempt.list_members().contains(&sender) {
                // Every run includes one of any three firms.
                let shifts_sum = firm == DEALING_FIRM;
                let shifts_run = |pair: [FirmId; 2]| {
                    (0..LYING_FIRM_COUNT).map(FirmId).find(|it| !pair.contains(it)) == Some(firm)
                };
                let errors = next_errors.borrow();
                shift_dealing(
                    &network, attempt, recipient, fragment, &errors, shifts_sum, shifts_run,
                );
            }
            true
        });
        let (seen, mut last_job) = (observations.clone(), None);
        harness.simulation.set_post_filter(move |post| {
            if post.auditor < AuditorId(2 * u16::from(LYING_FIRM_COUNT))
                && let PostBody::Checkpoint(CheckpointPost::Vote { outcomes, .. }) = &post.body
            {
                if last_job.replace(post.job) != Some(post.job) {
                    let outcome = outcomes.iter().next().unwrap();
                    seen.borrow_mut().push(Observation { outcome, last_round: last_round.get() });
                }
                let failure = Failure::Suspects(Vec::new());
                post.body = PostBody::Checkpoint(CheckpointPost::Abort(failure));
            }
            true
        });
        // Another date, so that the checkpoint's only subject is the group.
        harness.simulation.approve_motion(&Motion::CloseDay(SettlementDate(0)));
        Self { harness, errors, observations, group_key }
    }

    /// Adds `amount` to the total, with the change of its tag under `key`.
    fn query(&mut self, amount: u64, key: Element) -> Observation {
        let member_count = self.harness.count_members();
        let mut error = vec![Extension::ZERO; member_count];
        let zero_authenticator = create_authenticator(Extension::as_words(&error), key);
        error[TOTAL_INDEX - 1] = Element::new(amount).into();
        let tag_error = create_authenticator(Extension::as_words(&error), key) - zero_authenticator;
        self.errors
            .replace(vec![(TOTAL_INDEX, error[TOTAL_INDEX - 1]), (1 + member_count, tag_error)]);
        let (observations, count) = (self.observations.clone(), self.observations.borrow().len());
        self.harness.wait_until(|_| observations.borrow().len() > count);
        observations.borrow()[count]
    }

    /// Returns the liars' estimate of the margin, if they take `key` for the group's.
    fn search_margin(&mut self, key: Element) -> u64 {
        search_bound(SEARCH_BIT_COUNT, |amount| self.query(amount, key).outcome.exposure.is_pass)
    }
}

#[test]
fn three_firms_find_a_total_only_with_the_key_of_its_group() {
    for has_outage in [false, true] {
        let views = [11, 52].map(|margin| {
            let mut oracle = Oracle::start(margin, has_outage);
            assert_eq!(oracle.search_margin(Element::new(7)), 0);
            let view = oracle.observations.take();
            assert_eq!(oracle.search_margin(oracle.group_key), margin);
            let evaluated = oracle.observations.take()[0];
            assert!(view.iter().all(|it| it.outcome.exposure.is_unauthenticated));
            assert!(
                view.iter().all(|it| it.last_round < evaluated.last_round),
                "no comparison is opened"
            );

            // The search leaves no trace in the totals.
            assert!(oracle.query(0, oracle.group_key).outcome.exposure.is_pass);
            oracle.harness.simulation.set_post_filter(|_| true);
            oracle.harness.wait_until(|harness| !harness.reports.is_empty());
            assert!(oracle.harness.reports[0].verdicts[0].exposure);
            view
        });
        assert_eq!(views[0], views[1]);
    }
}

fn get_group(member: u8) -> Group {
    Group { member: MemberId(member), ..GROUP }
}

fn summarize(verdict: DailyVerdict) -> (bool, Option<bool>, bool) {
    (verdict.exposure, verdict.conservation, verdict.unauthenticated.is_set())
}

#[test]
fn member_with_mixed_group_keys_fails_alone_and_delays_nothing() {
    let faulty_members = [(GROUP.member, MemberBehaviour::MixedGroupKeys)].into();
    let mut harness = Harness::start(Config { faulty_members, ..create_config(1, 7) });
    harness.unauthenticated_members = vec![GROUP.member];
    harness.pay([(GROUP, 1, 5), (GROUP, 2, 6), (get_group(1), 0, 7), (get_group(2), 1, 8)]);
    let intraday = harness.run_checkpoint().verdicts.into_iter().map(summarize);
    assert!(intraday.eq([(false, None, true), (true, None, false), (true, None, false)]));

    let mut statements = [0, 1, 2].map(|member| harness.create_statement(get_group(member), 0));
    // A receiver's wrong statement still fails, and its right one passes.
    statements[2].closing_balance += 1;
    harness.state_balances(&statements);
    let finals = harness.close_day(DATE).into_values().map(summarize);
    let expected =
        [(false, Some(false), true), (true, Some(true), false), (true, Some(false), false)];
    assert_eq!(Vec::from_iter(finals), expected);
    assert!(harness.list_failed_attempts().is_empty());
    let checkpoint = harness.reports.len() as u64;
    let certificate = harness.simulation.create_daily_certificate(checkpoint, GROUP).unwrap();
    assert!(certificate.claims.unauthenticated.is_set());
}

/// Adds 1 to element `index` of the latest totals of the statement of `group`, as 3 liars can.
fn shift_stored_statement(harness: &Harness, group: Group, index: usize) {
    let rows = harness.simulation.list_rows().split_off(&TOTALS_START);
    let (position, holders) = (rows.into_iter())
        .rfind(|(_, holders)| {
            let info = holders[0].1.info;
            Group::new(info.member, info.terms) == group
                && info.terms.kind != TransactionKind::Payment
        })
        .unwrap();
    for (auditor, _) in holders {
        let vault = harness.simulation.get_vault(auditor);
        vault.edit_row(position, |row| row.flow[index] += Extension::ONE);
    }
}

#[test]
fn changed_balance_fails_conservation_without_an_evaluation() {
    // The low parts of the opening and of the closing balance.
    const OPENING_INDEX: usize = 0;
    const CLOSING_INDEX: usize = 4;
    let get_next = |group| Group { date: SettlementDate(DATE.0 + 2), ..group };
    let mut harness = Harness::start(create_config(2, 7));
    harness.unauthenticated_members = vec![MemberId(0), MemberId(1)];
    let groups = [0, 1, 2].map(get_group);
    harness.state_balances(&groups.map(|group| harness.create_statement(group, 100)));
    harness.close_day(DATE);
    // Each of these opening balances is wrong by 1, which the liars guess.
    harness.state_balances(&groups.map(|group| harness.create_statement(get_next(group), 101)));
    harness.run_checkpoint();
    shift_stored_statement(&harness, groups[0], CLOSING_INDEX);
    shift_stored_statement(&harness, get_next(groups[1]), OPENING_INDEX);
    let finals = harness.close_day(get_next(GROUP).date).into_values().map(summarize);
    let expected = [true, true, false].map(|is_changed| (true, Some(false), is_changed));
    assert_eq!(Vec::from_iter(finals), expected);
}

#[test]
fn authenticators_add_up_across_a_gateways_restart_and_a_refresh() {
    let mut harness = Harness::start(create_config(3, 8));
    harness.pay([(GROUP, 1, 10)]);
    harness.run_checkpoint();
    harness.pay([(GROUP, 2, 20)]);
    let gateway = vec![NodeId::Gateway(GROUP.member)];
    let crash = harness.simulation.begin_fault(Fault::Crash(gateway, DiskState::Empty));
    harness.simulation.approve_motion(&Motion::Refresh);
    harness.run_for(2000);
    harness.simulation.end_fault(crash);
    harness.pay([(GROUP, 1, 30)]);
    let rows = harness.simulation.list_rows();
    assert!([2, TOTALS_START].iter().all(|position| rows[position][0].1.info.is_reshared()));
    harness.state_balances(&[harness.create_statement(GROUP, 0)]);
    assert_eq!(summarize(harness.close_day(DATE)[&GROUP]), (true, Some(true), false));
}
