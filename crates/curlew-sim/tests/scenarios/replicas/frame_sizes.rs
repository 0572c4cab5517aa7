//! The payments between two processes fit into the transport's frames and send queue.

use std::cell::Cell;
use std::rc::Rc;

use curlew_api::PaymentState;
use curlew_gateway::TaggedPayment;
use curlew_messages::shards::ShardSet;

use super::*;

/// An eighth of the transport's limit, and one payment.
const MAX_FRAME_BYTES: usize = (4 << 20) + (64 << 10);
const PAYMENT_COUNT: usize = 12_000;

/// Returns payments in `shards` that have over 1 KB of screening keys each.
fn create_large_payments(simulation: &Simulation, shards: ShardSet) -> Vec<TaggedPayment> {
    let address_lines = [
        "Gewerbepark Oberpfaffenhofen, Verwaltungsgebaeude Nordwest",
        "Industriegebiet Sued, Friedrichshafener Strasse 112",
        "88046 Friedrichshafen, Baden-Wuerttemberg, Deutschland",
        "International Procurement Department, Accounts Receivable",
        "Unit 14, Brackmills Industrial Estate, Caswell Road",
        "Northampton, Northamptonshire NN4 7PW, United Kingdom",
    ];
    let address_lines = address_lines.map(String::from).into();
    let create_template = |number: usize| {
        let record = create_record(simulation, &number.to_string());
        let address_lines = Vec::clone(&address_lines);
        tag_payment(simulation, &PaymentRecord { address_lines, ..record })
    };
    let template = (0..).map(create_template).find(|it| shards.contains(it.get_shard())).unwrap();
    let create_copy = |number: usize| {
        let mut payment = template.clone();
        // The shard does not depend on these bytes.
        payment.id_tag.0[..8].copy_from_slice(&(number as u64).to_le_bytes());
        payment
    };
    (0..PAYMENT_COUNT).map(create_copy).collect()
}

/// Drops the submissions, so that payments stay queued, and the frames between processes above [`MAX_FRAME_BYTES`].
/// Returns the count of the bytes that the first process sends to the second.
fn limit_frames(simulation: &mut Simulation) -> Rc<Cell<usize>> {
    let byte_count = Rc::new(Cell::new(0));
    let counter = byte_count.clone();
    simulation.set_frame_filter(move |sender, recipient, frame| {
        if sender.as_replica().is_none() || recipient.as_replica().is_none() {
            return decode_entry(frame).is_none_or(|it| !it.is_submission());
        }
        counter.set(counter.get() + frame.len() * usize::from(sender == GATEWAY));
        frame.len() <= MAX_FRAME_BYTES
    });
    byte_count
}

fn start_with_large_payments(owner: NodeId) -> (Simulation, Vec<TaggedPayment>) {
    let simulation = start_replicas_with(Config { replica_count: 2, ..Config::new(0, 7) });
    let shards = simulation.get_replica(owner).unwrap().get_owned_shards();
    let payments = create_large_payments(&simulation, shards);
    (simulation, payments)
}

fn count_pending(simulation: &Simulation, replica: NodeId) -> usize {
    simulation.get_replica(replica).unwrap().pending_count()
}

#[test]
fn handover_moves_a_queue_that_exceeds_a_frame_in_acknowledged_parts() {
    let (mut simulation, payments) = start_with_large_payments(GATEWAY);
    let byte_count = limit_frames(&mut simulation);
    simulation.execute_request(GATEWAY, Request::SubmitPayments(payments)).unwrap();
    simulation.set_frame_delay(|sender, recipient, _| {
        500 * u64::from((sender, recipient) == (REPLICAS[1], GATEWAY))
    });
    simulation.drain_gateway(GATEWAY);
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_pending(it, REPLICAS[1]) > 0));
    simulation.run_for(400);
    assert!(byte_count.get() <= MAX_FRAME_BYTES, "{} bytes are in flight", byte_count.get());
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_pending(it, REPLICAS[1]) == PAYMENT_COUNT));
    assert!(byte_count.get() > 2 * MAX_FRAME_BYTES);
}

#[test]
fn array_that_exceeds_a_frame_has_a_result_for_each_item() {
    let (mut simulation, mut payments) = start_with_large_payments(REPLICAS[1]);
    let byte_count = limit_frames(&mut simulation);
    let mut conflict = payments[0].clone();
    conflict.content_tag.0[0] ^= 1;
    conflict.base_content_tag.0[0] ^= 1;
    conflict.payment.amount += 1;
    payments.extend([payments[1].clone(), conflict]);
    let result = simulation.execute_request(GATEWAY, Request::SubmitPayments(payments));
    let Ok(Response::Admitted(admission)) = result else { panic!("{result:?}") };
    let (last, others) = admission.states.split_last().unwrap();
    assert!(others == [PaymentState::Pending; PAYMENT_COUNT + 1] && last.is_rejection());
    assert_eq!(count_pending(&simulation, REPLICAS[1]), PAYMENT_COUNT);
    assert!(byte_count.get() > 2 * MAX_FRAME_BYTES);
}

#[test]
fn concurrent_arrays_wait_for_space_in_the_send_queue() {
    let (mut simulation, payments) = start_with_large_payments(REPLICAS[1]);
    let byte_count = limit_frames(&mut simulation);
    let requests = payments.chunks(1500).cycle().take(32).map(<[_]>::to_vec);
    let handles = Vec::from_iter(
        requests.map(|it| simulation.send_request(GATEWAY, Request::SubmitPayments(it))),
    );
    assert!(byte_count.get() <= 40 << 20, "{} bytes are in flight", byte_count.get());
    for handle in handles {
        simulation.wait_for_response(handle).unwrap();
    }
}
