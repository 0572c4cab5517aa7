//! A submission that repeats accepted payments gets what is final about each of them.

use curlew_api::{PaymentState, Verdicts, Wait};
use curlew_gateway::{Rejection, Request, Response, TaggedPayment};
use curlew_messages::NodeId;
use curlew_messages::entry::Tag;
use curlew_messages::message::Message;
use curlew_sim::{Config, DiskState, Fault, Simulation};

use crate::support::*;

fn submit_array(
    simulation: &mut Simulation,
    gateway: NodeId,
    payments: &[TaggedPayment],
) -> Result<Vec<PaymentState>, Rejection> {
    match simulation.execute_request(gateway, Request::SubmitPayments(payments.to_vec()))? {
        Response::Admitted(admission) => Ok(admission.states),
        other => panic!("{other:?}"),
    }
}

#[test]
fn payment_with_four_unreachable_holders_affects_no_other_in_its_array() {
    for replica_count in [1, 3] {
        let config = Config { replica_count, ..Config::new(0, 12) };
        let (replicas, mut simulation) = (config.list_replicas(MEMBER), start_simulation(config));
        let (stranded, position) = accept_without_verdict(&mut simulation);
        capture_frames(&mut simulation, false, move |message| {
            matches!(message, Message::Answers(answers) | Message::EncryptedAnswers(answers)
            if answers.iter().any(|answer| answer.position <= position + 1))
        });
        for holder in &simulation.batches()[&position].committees[0].auditors()[..4] {
            crash_auditor(&mut simulation, *holder);
        }
        simulation.run_for(5000);
        let [pending, audited] = [Wait::Accepted, Wait::Verdict].map(|wait| {
            let payment = submit_payment(&mut simulation, MEMBER);
            (payment, wait_for_state(&mut simulation, payment, wait))
        });
        assert_eq!(pending.1.get_position(), Some(position + 1));

        // The client sends the new payment in one array with those that lack a verdict.
        let crash = simulation.begin_fault(Fault::Crash(replicas.clone(), DiskState::Current));
        let new = submit_payment(&mut simulation, MEMBER);
        simulation.end_fault(crash);
        assert!(wait_for_state(&mut simulation, new, Wait::Verdict).get_outcome().is_some());
        let payments =
            [stranded, pending.0, audited.0].map(|it| simulation.get_payment(it).clone());
        for replica in replicas {
            let states = submit_array(&mut simulation, replica, &payments).unwrap();
            assert_eq!(states[0].get_position(), Some(position));
            assert_eq!(states[0].get_verdicts(), Verdicts::UNKNOWN);
            assert_eq!(states[1..], [pending.1, audited.1]);
        }
        assert_clean(simulation);
    }
}

#[test]
fn every_process_answers_a_repetition_in_a_ledger_stall() {
    for replica_count in [1, 3] {
        let config = Config { replica_count, ..Config::new(0, 7) };
        let (replicas, mut simulation) = (config.list_replicas(MEMBER), start_simulation(config));
        let indices = simulation.submit_payments(MEMBER, 8, 0);
        let expected = indices.iter().map(|&it| wait_for_state(&mut simulation, it, Wait::Verdict));
        let expected = Ok(Vec::from_iter(expected));
        let payments = Vec::from_iter(indices.iter().map(|&it| simulation.get_payment(it).clone()));
        simulation.run_for(2000);
        simulation.begin_fault(Fault::LedgerStall);
        simulation.run_for(15_000);
        let mut changed = TaggedPayment { content_tag: Tag([0; _]), ..payments[1].clone() };
        changed.payment.amount += 1;
        let new = TaggedPayment { id_tag: Tag([0; _]), ..payments[1].clone() };
        for replica in replicas {
            let mut submit = |payments: &[_]| submit_array(&mut simulation, replica, payments);
            assert_eq!(submit(&payments), expected);
            assert_eq!(
                submit(&[payments[0].clone(), changed.clone()]),
                Ok(vec![expected.as_ref().unwrap()[0], crate::idempotency::CONFLICT])
            );
            let result = submit(&[payments[0].clone(), new.clone()]);
            assert!(matches!(result, Err(Rejection::NotReady(_))), "{result:?}");
        }
        assert_clean(simulation);
    }
}
