//! The refusal of a payment holds for every copy of its request, also after its reason has ended.

use curlew_api::{PaymentState, RefusalReason, Wait};
use curlew_gateway::{Request, Response, TaggedPayment};
use curlew_indexer::GroupRow;
use curlew_indexer::index::Table;
use curlew_messages::codec;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::maintenance::DayWindows;
use curlew_messages::maintenance::day::WallTime;
use curlew_messages::message::Message;
use curlew_rules::{Currency, LimitRow, PaymentRecord, Policy, SettlementDate, SizeClass};
use curlew_sim::{Config, FIRST_DATE, Simulation};

use crate::idempotency::{
    admit_payment, create_record, drop_deals, erase_gateway, get_next_position, submit_once,
    tag_former_payment, tag_payment,
};
use crate::member_removal::{create_dated_record, remove_member, start_with_window};
use crate::pruning::prune_blocks;
use crate::support::*;

/// Asserts that `payment` is refused for `reason`, and that only a request with a fresh `as_of` changes that.
fn assert_final_refusal(
    simulation: &mut Simulation,
    payment: TaggedPayment,
    reason: RefusalReason,
) {
    let accepted_count = count_accepted(simulation);
    for _ in 0..2 {
        assert_eq!(admit_payment(simulation, payment.clone()), Ok(PaymentState::Refused(reason)));
        erase_gateway(simulation);
    }
    let deliberate = TaggedPayment { as_of: get_next_position(simulation), ..payment };
    assert_eq!(admit_payment(simulation, deliberate), Ok(PaymentState::Pending));
    simulation.run_for(2000);
    assert_eq!(count_accepted(simulation), accepted_count + 1);
}

#[test]
fn refusal_for_a_future_date_outlasts_the_window_and_other_content() {
    let day_windows = Some(DayWindows::default());
    let mut simulation = start_simulation(Config { day_windows, ..Config::new(0, 7) });
    let get_date = |offset| SettlementDate(FIRST_DATE.0 + offset);
    simulation.attest_time(WallTime::from_date(FIRST_DATE, 0));
    simulation.run_for(1000);
    let [first, second, other_content] = [("a", 31), ("b", 31), ("b", 99)].map(|(id, offset)| {
        let settlement_date = get_date(offset).to_string();
        tag_payment(
            &simulation,
            &PaymentRecord { settlement_date, ..create_record(&simulation, id) },
        )
    });
    for payment in [&first, &second, &other_content] {
        admit_payment(&mut simulation, payment.clone()).unwrap();
        simulation.run_for(1000);
    }
    simulation.attest_time(WallTime::from_date(get_date(1), 0));
    simulation.run_for(1000);
    for payment in [first, second] {
        assert_final_refusal(&mut simulation, payment, RefusalReason::DateOutsideWindow);
    }
}

/// Has a payment refused with the tags of `tag_attempt`, and then removes an unrelated member. Returns its record,
/// and other content with its id.
fn refuse_before_removal(
    tag_attempt: fn(&Simulation, &PaymentRecord) -> TaggedPayment,
) -> (Simulation, PaymentRecord, TaggedPayment) {
    let mut simulation = start_with_window(Some(30));
    let counterparty = simulation.fixture().members.names()[2].clone();
    let record = PaymentRecord { counterparty, ..create_record(&simulation, "a") };
    drop_deals(&mut simulation);
    let attempt = tag_attempt(&simulation, &record);
    admit_payment(&mut simulation, attempt).unwrap();
    simulation.run_for(15_000);
    deliver_all_frames(&mut simulation);
    remove_member(&mut simulation);
    let settlement_date = SettlementDate(FIRST_DATE.0 + 99).to_string();
    let other_content =
        tag_payment(&simulation, &PaymentRecord { settlement_date, ..record.clone() });
    (simulation, record, other_content)
}

#[test]
fn refusal_for_too_few_auditors_outlasts_other_content_that_a_removal_admits() {
    for tag_attempt in [tag_payment, tag_former_payment] {
        let (mut simulation, record, other_content) = refuse_before_removal(tag_attempt);
        let payment = tag_payment(&simulation, &record);
        assert_eq!(admit_payment(&mut simulation, other_content), Ok(PaymentState::Pending));
        simulation.run_for(1000);
        assert_final_refusal(&mut simulation, payment, RefusalReason::TooFewAuditors);
    }
}

#[test]
fn removal_does_not_free_the_id_of_a_refusal_that_an_earlier_release_indexed() {
    let (mut simulation, record, other_content) = refuse_before_removal(tag_former_payment);
    simulation.remove_payment_row(MEMBER, tag_former_payment(&simulation, &record).content_tag);
    let payment = tag_payment(&simulation, &record);
    assert_eq!(admit_payment(&mut simulation, other_content), Ok(crate::idempotency::CONFLICT));
    assert_final_refusal(&mut simulation, payment, RefusalReason::TooFewAuditors);
}

fn set_currencies(simulation: &mut Simulation, codes: &[&[u8; 3]]) {
    let create_row = |code: &&[u8; 3]| LimitRow {
        currency: Currency(**code),
        member: None,
        counterparty: None,
        transaction_limit: 1 << 30,
        daily_limit: 1 << 40,
    };
    let (member_count, rows) =
        (simulation.network().member_count(), Vec::from_iter(codes.iter().map(create_row)));
    simulation.set_policy(Policy::new(member_count, rows, Vec::new(), SizeClass::Two).unwrap());
    simulation.run_for(1000);
}

pub fn drop_submissions(simulation: &mut Simulation) -> Frames {
    capture_frames(simulation, false, |message| {
        matches!(message, Message::Entry(entry)
            if matches!(codec::decode(entry), Ok(Entry { body: EntryBody::Submission(_), .. })))
    })
}

#[test]
fn refusal_for_a_policy_change_outlasts_the_policy_and_spares_other_payments() {
    let mut simulation = start_simulation(Config::new(0, 7));
    set_currencies(&mut simulation, &[b"EUR", b"USD"]);
    drop_submissions(&mut simulation);
    let euros = create_record(&simulation, "a");
    let dollars = PaymentRecord { currency: "USD".into(), ..create_record(&simulation, "b") };
    submit_once(&mut simulation, GATEWAY, &[&euros, &dollars]).unwrap();
    set_currencies(&mut simulation, &[b"EUR"]);
    deliver_all_frames(&mut simulation);
    simulation.run_for(3000);
    let (payment, reason) = (tag_payment(&simulation, &dollars), RefusalReason::PolicyChanged);
    assert_eq!(
        simulation.execute_request(GATEWAY, Request::FindPayment(payment.id_tag)),
        Ok(Response::Found(Some(PaymentState::Refused(reason))))
    );
    assert_eq!(count_accepted(&simulation), 1);
    set_currencies(&mut simulation, &[b"EUR", b"USD"]);
    assert_final_refusal(&mut simulation, payment, reason);
}

/// The API has selected the class before member version 5, under which candidates do not count.
#[test]
fn payment_whose_candidates_exceed_its_size_class_is_refused_instead_of_enlarged() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let [outgrown, padded] =
        [("a", SizeClass::Twelve), ("b", SizeClass::DEFAULT)].map(|(id, class)| {
            let other_address_lines =
                Vec::from_iter((0..12).map(|it| format!("INN 77070838{it:02}")));
            let record = PaymentRecord { other_address_lines, ..create_record(&simulation, id) };
            let mut tagged = tag_payment(&simulation, &record);
            tagged.payment.size_class = class;
            assert_eq!(admit_payment(&mut simulation, tagged.clone()), Ok(PaymentState::Pending));
            tagged
        });
    simulation.run_for(3000);
    let refusal = PaymentState::Refused(RefusalReason::PolicyChanged);
    assert_eq!(admit_payment(&mut simulation, outgrown), Ok(refusal));
    assert!(admit_payment(&mut simulation, padded).unwrap().get_position().is_some());
}

#[test]
fn queued_payment_to_a_removed_member_gets_no_position() {
    let mut simulation = start_with_window(None);
    drop_submissions(&mut simulation);
    let counterparty = simulation.fixture().members.names()[2].clone();
    let other = PaymentRecord { counterparty, ..create_record(&simulation, "a") };
    let record = create_dated_record(&simulation, "b", 50);
    let [other, payment] = [other, record.clone()].map(|it| simulation.submit_record(it));
    remove_member(&mut simulation);
    deliver_all_frames(&mut simulation);
    let state = wait_for_state(&mut simulation, payment, Wait::Accepted);
    assert!(wait_for_state(&mut simulation, other, Wait::Verdict).get_outcome().is_some());
    simulation.run_for(2000);
    let ordered_count: usize = simulation.batches().values().map(|it| it.records.len()).sum();
    assert_eq!(ordered_count, 1, "the ledger has a record of the payment to the removed member");
    assert_eq!(state, PaymentState::Refused(RefusalReason::MemberNotEligible));
    erase_gateway(&mut simulation);
    let copy = tag_payment(&simulation, &record);
    assert_eq!(admit_payment(&mut simulation, copy), Ok(state));
    assert_clean(simulation);
}

#[test]
fn barred_payments_select_no_group_key_and_keep_their_refusals_after_an_import() {
    let (day_windows, block_retention_ms) = (Some(DayWindows::default()), Some(2000));
    let mut simulation =
        start_simulation(Config { day_windows, block_retention_ms, ..Config::new(0, 7) });
    simulation.attest_time(WallTime::from_date(FIRST_DATE, 0));
    simulation.run_for(1000);
    // Every block has a batch, so some batches settle in the segment after that of their ordering.
    let content_tags = Vec::from_iter((100..300).map(|offset| {
        let settlement_date = SettlementDate(FIRST_DATE.0 + offset).to_string();
        let record = create_record(&simulation, &settlement_date);
        let payment = tag_payment(&simulation, &PaymentRecord { settlement_date, ..record });
        admit_payment(&mut simulation, payment.clone()).unwrap();
        simulation.run_for(20);
        payment.content_tag
    }));
    simulation.run_for(1000);
    prune_blocks(&mut simulation);
    for is_imported in [false, true] {
        let index = simulation.get_index(MEMBER);
        assert_eq!(index.get_coverage().unwrap().imported.is_some(), is_imported);
        let has_row = |tag: &&_| index.get_payment(**tag).unwrap().is_some();
        assert_eq!(content_tags.iter().filter(has_row).count(), 200, "is_imported = {is_imported}");
        let rows = index.scan_rows::<GroupRow>(Table::Groups, &[]);
        let selections = rows.map(|row| row.unwrap().selects_key(simulation.network()));
        assert_eq!(Vec::from_iter(selections), [false; 200]);
        erase_gateway(&mut simulation);
    }
}
