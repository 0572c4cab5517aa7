//! The refusal of a payment holds for every copy of its request, also after its reason has ended.

use curlew_api::{PaymentState, RefusalReason};
use curlew_gateway::{Request, Response, TaggedPayment};
use curlew_messages::codec;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::maintenance::DayWindows;
use curlew_messages::maintenance::day::WallTime;
use curlew_messages::message::Message;
use curlew_rules::{Currency, LimitRow, PaymentRecord, Policy, SettlementDate, SizeClass};
use curlew_sim::{Config, FIRST_DATE, Simulation};

use crate::idempotency::{
    admit_payment, create_record, erase_gateway, get_next_position, submit_once, tag_payment,
};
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

#[test]
fn refusal_for_a_policy_change_outlasts_the_policy_and_spares_other_payments() {
    let mut simulation = start_simulation(Config::new(0, 7));
    set_currencies(&mut simulation, &[b"EUR", b"USD"]);
    capture_frames(&mut simulation, false, |message| {
        matches!(message, Message::Entry(entry)
            if matches!(codec::decode(entry), Ok(Entry { body: EntryBody::Submission(_), .. })))
    });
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
