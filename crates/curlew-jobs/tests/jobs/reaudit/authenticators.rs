//! Three lying firms that search for a reshared amount, and a member whose authenticators are wrong.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use curlew_crypto::{Element, Extension, Seat};
use curlew_messages::byzantine::MemberBehaviour;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::JobId;
use curlew_proof::authenticator::TaggedVector;
use curlew_rules::MemberId;
use curlew_sim::reconstruct;

use super::*;
use crate::support::{crash_auditors, search_bound};

const LIAR_COUNT: u16 = 3;
const SEARCH_BIT_COUNT: u32 = 5;

/// The latest round of a job, and its distinct messages.
type LastRound = (u32, BTreeSet<Bytes>);

/// One payment in a network of 8 firms, whose limit is re-audited again and again.
struct Oracle {
    simulation: Simulation,
    limit: u64,
    /// What the liars have added to the amount so far.
    error: u64,
    last_rounds: Rc<RefCell<BTreeMap<JobId, LastRound>>>,
}

impl Oracle {
    /// Starts with an amount that is `margin` below its limit, and that every liar holds.
    fn start(margin: u64) -> Self {
        let mut simulations = (0..16).map(|seed| start_with_payments(Config::new(seed, 8), 1));
        let is_suitable = |simulation: &Simulation| {
            let liars = simulation.list_rows()[&1].iter().filter(|it| it.0.0 < LIAR_COUNT).count();
            liars == usize::from(LIAR_COUNT) && simulation.get_payment(0).payment.amount < 1 << 47
        };
        let mut simulation = simulations.find(is_suitable).unwrap();
        let last_rounds = Rc::<RefCell<BTreeMap<_, LastRound>>>::default();
        let captured = last_rounds.clone();
        simulation.set_fragment_filter(move |_, _, fragment| {
            let mut last_rounds = captured.borrow_mut();
            let (round, messages) = last_rounds.entry(fragment.job).or_default();
            if fragment.round > *round {
                (*round, *messages) = (fragment.round, BTreeSet::new());
            }
            messages.extend((fragment.round == *round).then(|| fragment.bytes.clone()));
            true
        });
        let limit = simulation.get_payment(0).payment.amount + margin;
        Self { simulation, limit, error: 0, last_rounds }
    }

    /// Returns the number of distinct messages in the last round of the latest re-audit job.
    fn count_last_messages(&self) -> usize {
        let jobs = self.simulation.list_maintenance_events().filter_map(|event| match event {
            MaintenanceEvent::Reaudit(job, _) => Some(job),
            _ => None,
        });
        self.last_rounds.borrow()[jobs.max().unwrap()].1.len()
    }

    /// Returns the key of the record's authenticator, which no liar has.
    fn reconstruct_key(&self) -> Element {
        let rows = &self.simulation.list_rows()[&1];
        let shares = rows
            .iter()
            .map(|(id, row)| (row.info.committee.find_seat(*id).unwrap(), &row.record[..]));
        let record = reconstruct(&Vec::from_iter(shares));
        record[record.len() - 1].real
    }

    /// With an honest holder down, the liars move the record to another cubic through the 3 other
    /// honest shares. It has `error` added to the amount, and the change of its tag under `key`.
    /// Returns the verdict, and the number of distinct messages that open it.
    fn query(&mut self, error: u64, key: Element) -> (Verdict, usize) {
        let simulation = &mut self.simulation;
        let committee = simulation.list_rows()[&1][0].1.info.committee;
        let (liars, honest): (Vec<_>, Vec<_>) =
            committee.seats().partition(|it| it.1.0 < LIAR_COUNT);
        let outage = crash_auditors(simulation, &[honest[3].1]);
        let to_point = |seat: Seat| Element::new(u8::from(seat).into());
        let step = Element::new(error) - Element::new(std::mem::replace(&mut self.error, error));
        for (seat, liar) in liars {
            let factors = honest[..3]
                .iter()
                .map(|it| Element::ONE - to_point(seat) * to_point(it.0).invert());
            let share = step * factors.product::<Element>();
            simulation.get_vault(liar).edit_row(1, |row| {
                let index = row.record.len() - 1;
                row.record[0].real += share;
                row.record[index] += Extension::new(Element::ZERO, share * key);
            });
        }
        // Only the limits of other counterparties change, so every version asks the same question.
        let (own, version) =
            (simulation.get_payment(0).payment.counterparty, simulation.policies().len());
        let get_limit =
            |counterparty| if counterparty == own.0 { self.limit } else { version as u64 };
        put_policy_in_force(simulation, create_limits(simulation, get_limit), Vec::new());
        let rule_version = get_latest_version(simulation, Rule::CounterpartyLimit);
        request_reaudit(simulation, rule_version, ALL_POSITIONS).unwrap();
        wait_until_finished(simulation);
        simulation.end_fault(outage);
        simulation.run_for(2000);
        (simulation.list_reaudit_verdicts(rule_version)[0], self.count_last_messages())
    }
}

#[test]
fn three_firms_find_a_reshared_amount_only_with_the_key_of_its_record() {
    let views = [5, 26].map(|margin| {
        let mut oracle = Oracle::start(margin);
        let key = oracle.reconstruct_key();
        assert_eq!(
            search_bound(SEARCH_BIT_COUNT, |error| oracle.query(error, key).0.passes),
            margin
        );
        assert!(oracle.count_last_messages() > 1, "each seat opens its own share");

        let (mut oracle, mut view) = (Oracle::start(margin), Vec::new());
        search_bound(SEARCH_BIT_COUNT, |error| {
            view.push(oracle.query(error, Element::new(7)));
            view.last().unwrap().0.passes
        });
        // Every seat sends the same notice of an abort in place of its share of the outcome.
        let is_refused = |&(verdict, message_count): &(Verdict, _)| {
            verdict.is_unauthenticated && !verdict.passes && message_count == 1
        };
        assert!(view.iter().all(is_refused), "{view:?}");
        view
    });
    assert_eq!(views[0], views[1]);
}

#[test]
fn payment_with_a_wrong_authenticator_gets_no_well_formed_verdict() {
    for vector in TaggedVector::ALL {
        let faulty_members = [(MemberId(0), MemberBehaviour::WrongAuthenticators(vector))].into();
        let simulation = start_with_payments(Config { faulty_members, ..Config::new(20, 8) }, 20);
        let verdicts = simulation.batches().values().flat_map(|batch| batch.verdicts.iter());
        let outcomes = Vec::from_iter(verdicts.map(|(_, outcome)| outcome));
        assert_eq!(outcomes, [Outcome::IllFormed; 20], "{vector:?}");
    }
}

/// No proof covers the authenticator of a record that was dealt in format version 1.
#[test]
fn wrong_authenticator_fails_only_its_own_record_and_only_once_it_is_reshared() {
    const CHEATER: MemberId = MemberId(0);
    let mut simulation = start_with_new_policy(Config::new(20, 8));
    let rows = simulation.list_rows().into_values().flatten();
    for (auditor, row) in
        rows.filter(|(_, row)| row.info.member == CHEATER && !row.record.is_empty())
    {
        simulation.get_vault(auditor).edit_row(row.info.position, |row| {
            row.record.last_mut().unwrap().imaginary += Element::ONE;
        });
    }
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);

    simulation.approve_motion(&Motion::Refresh);
    assert!(run_until(&mut simulation, TIMEOUT_MS, |simulation| {
        simulation.list_rows().range(..=PAYMENT_COUNT as u64).all(|it| it.1[0].1.info.is_reshared())
    }));
    let rule_version = get_latest_version(&simulation, Rule::CounterpartyLimit);
    request_reaudit(&mut simulation, rule_version, ALL_POSITIONS).unwrap();
    wait_until_finished(&mut simulation);
    let mut expected = evaluate_plaintext(&simulation, PAYMENT_COUNT, rule_version);
    for verdict in expected.iter_mut().filter(|verdict| verdict.member == CHEATER) {
        (verdict.passes, verdict.is_unauthenticated) = (false, true);
    }
    assert_eq!(simulation.list_reaudit_verdicts(rule_version), expected);
    let position = expected.iter().find(|verdict| verdict.member == CHEATER).unwrap().position;
    assert!(simulation.create_reaudit_certificate(position).unwrap().claims.unauthenticated);
}

#[test]
fn liar_that_spoils_the_authentication_changes_no_verdict() {
    const LIAR: AuditorId = AuditorId(2);
    // A multiplication, and the opening of the result.
    for round in [5, 17] {
        let mut simulation = start_with_new_policy(Config::new(21, 9));
        simulation.approve_motion(&Motion::Refresh);
        simulation.run_for(3000);
        let has_lied = Rc::new(RefCell::new(false));
        let lie = has_lied.clone();
        simulation.set_fragment_filter(move |sender, recipient, fragment| {
            if (sender, recipient, fragment.round) == (LIAR, AuditorId(5), round) {
                fragment.bytes = vec![0; fragment.bytes.len()].into();
                lie.replace(true);
            }
            true
        });
        assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
        assert!(has_lied.take());
    }
}
