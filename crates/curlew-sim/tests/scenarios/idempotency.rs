//! A request has one outcome, however often and however late it arrives.

use curlew_api::{PaymentState, RefusalReason, Wait};
use curlew_gateway::{Rejection, Request, Response, TaggedPayment};
use curlew_messages::NodeId;
use curlew_messages::entry::Tag;
use curlew_messages::message::Message;
use curlew_rules::PaymentRecord;
use curlew_sim::{Config, DiskState, Fault, Simulation};

use crate::member_removal::{create_dated_record, remove_member, start_with_window};
use crate::support::*;

pub const CONFLICT: PaymentState = PaymentState::Refused(RefusalReason::PaymentConflict);

pub fn create_record(simulation: &Simulation, payment_id: &str) -> PaymentRecord {
    let names = simulation.fixture().members.names();
    PaymentRecord {
        payment_id: payment_id.into(),
        member: names[0].clone(),
        counterparty: names[1].clone(),
        debtor: "DEBTOR".into(),
        creditor: "CREDITOR".into(),
        amount: "12345.67".into(),
        currency: "EUR".into(),
        settlement_date: curlew_sim::FIRST_DATE.to_string(),
        ..PaymentRecord::default()
    }
}

pub fn tag_payment(simulation: &Simulation, record: &PaymentRecord) -> TaggedPayment {
    let fixture = simulation.fixture();
    let (keys, payment) = (fixture.get_member_keys(MEMBER), record.to_payment(&fixture.members));
    TaggedPayment::new(&fixture.network, &keys, &record.payment_id, payment.unwrap())
}

/// Returns `record` with the content tag that release 0.2.0 derives.
pub fn tag_former_payment(simulation: &Simulation, record: &PaymentRecord) -> TaggedPayment {
    let current = tag_payment(simulation, record);
    let input = [&current.id_tag.0[..], &current.payment.to_canonical_bytes()].concat();
    let keys = simulation.fixture().get_member_keys(MEMBER);
    let content_tag = Tag::from_secret(&keys.current.derive_secret("gateway/content-tag", &input));
    assert_ne!(content_tag, current.content_tag);
    TaggedPayment { content_tag, ..current }
}

pub fn create_submission(simulation: &Simulation, records: &[&PaymentRecord]) -> Request {
    Request::SubmitPayments(records.iter().map(|record| tag_payment(simulation, record)).collect())
}

/// Submits `records` once, as a client that does not wait for their states.
pub fn submit_once(
    simulation: &mut Simulation,
    gateway: NodeId,
    records: &[&PaymentRecord],
) -> Result<Response, Rejection> {
    simulation.execute_request(gateway, create_submission(simulation, records))
}

/// Returns the indices of the conflicts in the `response` to an admitted submission.
#[track_caller]
pub fn list_conflicts(response: Result<Response, Rejection>) -> Vec<usize> {
    let Ok(Response::Admitted(admission)) = response else { panic!("{response:?}") };
    (0..admission.states.len()).filter(|&index| admission.states[index] == CONFLICT).collect()
}

pub fn look_up_record(
    simulation: &mut Simulation,
    gateway: NodeId,
    record: &PaymentRecord,
) -> Result<Response, Rejection> {
    simulation
        .execute_request(gateway, Request::FindPayment(tag_payment(simulation, record).id_tag))
}

/// Returns the state of `payment` at its admission.
pub fn admit_payment(
    simulation: &mut Simulation,
    payment: TaggedPayment,
) -> Result<PaymentState, Rejection> {
    match simulation.execute_request(GATEWAY, Request::SubmitPayments(vec![payment]))? {
        Response::Admitted(admission) => Ok(admission.states[0]),
        other => panic!("{other:?}"),
    }
}

#[test]
fn payment_that_differs_in_any_screened_field_conflicts() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let original = PaymentRecord {
        debtor_agent: Some("AGENT".into()),
        address_lines: vec!["Birch Timber Ltd".into(), "1 Quay Street".into()],
        ..create_record(&simulation, "a")
    };
    let payment = simulation.submit_record(original.clone());
    let state = wait_for_state(&mut simulation, payment, Wait::Verdict);
    let mut admit_edited = |edit: fn(&mut PaymentRecord)| {
        let mut record = original.clone();
        edit(&mut record);
        let tagged = tag_payment(&simulation, &record);
        admit_payment(&mut simulation, tagged)
    };
    let changes: [fn(&mut PaymentRecord); 5] = [
        |it| it.address_lines[0] = "Shrike Embargo Trading Ltd".into(),
        |it| it.address_lines.clear(),
        |it| it.other_names = std::mem::take(&mut it.address_lines),
        |it| it.creditor_agent = Some("AGENT".into()),
        |it| {
            (it.debtor_agent, it.creditor, it.creditor_agent) =
                (None, "AGENT".into(), Some("CREDITOR".into()))
        },
    ];
    for (index, edit) in changes.into_iter().enumerate() {
        assert_eq!(admit_edited(edit), Ok(CONFLICT), "change {index}");
    }
    let spellings: [fn(&mut PaymentRecord); 3] = [
        |it| it.address_lines = vec!["1 QUAY STREET".into(), "birch timber, ltd.".into()],
        |it| it.debtor = " debtor".into(),
        |it| it.creditor_agent = Some("N/A".into()),
    ];
    for (index, edit) in spellings.into_iter().enumerate() {
        assert_eq!(admit_edited(edit), Ok(state), "spelling {index}");
    }
}

/// Returns a simulation that has accepted the returned payment under the content tag of release 0.2.0.
fn accept_with_earlier_tag() -> (Simulation, PaymentRecord) {
    let mut simulation = start_simulation(Config::new(0, 7));
    let record = create_record(&simulation, "a");
    let payment = tag_former_payment(&simulation, &record);
    admit_payment(&mut simulation, payment).unwrap();
    simulation.run_for(2000);
    (simulation, record)
}

#[test]
fn payment_with_the_content_tag_of_an_earlier_release_is_a_repetition_of_itself() {
    let (mut simulation, record) = accept_with_earlier_tag();
    let repetition = tag_payment(&simulation, &record);
    assert_eq!(admit_payment(&mut simulation, repetition).unwrap().get_position(), Some(1));
}

const REFUSED: PaymentState = PaymentState::Refused(RefusalReason::TooFewAuditors);

pub fn drop_deals(simulation: &mut Simulation) {
    capture_frames(simulation, false, |message| matches!(message, Message::Deal(_)));
}

pub fn get_next_position(simulation: &Simulation) -> u64 {
    simulation.get_gateway(MEMBER).unwrap().next_position()
}

#[test]
fn no_copy_of_a_refused_request_starts_a_new_attempt() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let record = create_record(&simulation, "a");
    let create_request = |it: &Simulation| TaggedPayment {
        as_of: get_next_position(it),
        ..tag_payment(it, &record)
    };
    drop_deals(&mut simulation);
    let mut requests = vec![tag_payment(&simulation, &record)];
    for index in 0..2 {
        assert_eq!(
            admit_payment(&mut simulation, requests[index].clone()),
            Ok(PaymentState::Pending)
        );
        simulation.run_for(15_000);
        requests.push(create_request(&simulation));
    }
    let deliberate = requests.pop().unwrap();
    deliver_all_frames(&mut simulation);
    for disk_state in [DiskState::Current, DiskState::Empty] {
        let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], disk_state));
        simulation.end_fault(crash);
        simulation.run_for(3000);
        for request in &requests {
            assert_eq!(admit_payment(&mut simulation, request.clone()), Ok(REFUSED));
        }
    }
    let premature = TaggedPayment { as_of: deliberate.as_of + 1, ..deliberate.clone() };
    assert!(matches!(admit_payment(&mut simulation, premature), Err(Rejection::NotReady(_))));
    assert_eq!(admit_payment(&mut simulation, deliberate), Ok(PaymentState::Pending));
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_accepted(it) == 1));
}

#[test]
fn request_that_arrives_during_the_last_attempt_has_a_final_refusal() {
    let mut simulation = start_simulation(Config::new(0, 7));
    drop_deals(&mut simulation);
    let payment = submit_payment(&mut simulation, MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |it| get_next_position(it) == 4));
    let request = TaggedPayment { as_of: 4, ..simulation.get_payment(payment).clone() };
    assert_eq!(admit_payment(&mut simulation, request.clone()), Ok(PaymentState::Pending));
    assert_eq!(wait_for_state(&mut simulation, payment, Wait::Accepted), REFUSED);
    assert_eq!(admit_payment(&mut simulation, request), Ok(REFUSED));
}

#[test]
fn two_rows_with_one_id_conflict_even_if_one_has_a_barred_date() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let (open, date) = (create_record(&simulation, "a"), curlew_rules::SettlementDate(20_000));
    let barred = PaymentRecord { settlement_date: date.to_string(), ..open.clone() };
    simulation.fix_totals(date);
    for records in [[&barred, &open], [&open, &barred]] {
        assert_eq!(list_conflicts(submit_once(&mut simulation, GATEWAY, &records)), [1]);
        // Only the first item counts.
        let lookup = look_up_record(&mut simulation, GATEWAY, &open);
        assert_eq!(lookup == Ok(Response::Found(None)), records[0] == &barred);
    }
}

#[test]
fn first_item_with_an_id_that_is_not_rejected_binds_it() {
    for replica_count in [1, 3] {
        let mut simulation = start_simulation(Config { replica_count, ..Config::new(0, 7) });
        let [known, new] = ["known", "new"].map(|it| create_record(&simulation, it));
        let index = simulation.submit_record(known.clone());
        let accepted = wait_for_state(&mut simulation, index, Wait::Verdict);
        let tag_with_amount = |record: &PaymentRecord, amount: &str| {
            tag_payment(&simulation, &PaymentRecord { amount: amount.into(), ..record.clone() })
        };
        let invalid = TaggedPayment { is_repetition_only: true, ..tag_with_amount(&new, "1") };
        let (payments, expected): (Vec<_>, Vec<_>) = [
            (tag_with_amount(&known, "1"), CONFLICT),
            (invalid, PaymentState::Refused(RefusalReason::InvalidPayment)),
            (tag_with_amount(&known, &known.amount), accepted),
            (tag_with_amount(&new, "2"), PaymentState::Pending),
            (tag_with_amount(&new, "3"), CONFLICT),
            (tag_with_amount(&new, "2"), PaymentState::Pending),
        ]
        .into_iter()
        .unzip();
        let binding = payments[3].clone();
        match simulation.execute_request(GATEWAY, Request::SubmitPayments(payments)) {
            Ok(Response::Admitted(admission)) => assert_eq!(admission.states, expected),
            other => panic!("{other:?}"),
        }
        simulation.run_for(2000);
        assert_eq!((count_accepted(&simulation), simulation.count_interruptions(GATEWAY)), (2, 0));
        assert!(admit_payment(&mut simulation, binding).unwrap().get_outcome().is_some());
        assert_eq!(simulation.get_gateway(MEMBER).unwrap().statistics().refused_count, 0);
    }
}

#[test]
fn removal_of_its_counterparty_frees_the_id_of_a_refused_payment() {
    let mut simulation = start_with_window(None);
    let record = create_dated_record(&simulation, "a", 50);
    let counterparty = simulation.fixture().members.names()[2].clone();
    let corrected = tag_payment(&simulation, &PaymentRecord { counterparty, ..record.clone() });
    drop_deals(&mut simulation);
    let payment = simulation.submit_record(record);
    assert_eq!(wait_for_state(&mut simulation, payment, Wait::Accepted), REFUSED);
    assert_eq!(admit_payment(&mut simulation, corrected.clone()), Ok(CONFLICT));
    remove_member(&mut simulation);
    assert_eq!(admit_payment(&mut simulation, corrected), Ok(PaymentState::Pending));
}

/// Restarts the gateway with an empty disk.
pub fn erase_gateway(simulation: &mut Simulation) {
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    simulation.end_fault(crash);
    simulation.run_for(3000);
}
