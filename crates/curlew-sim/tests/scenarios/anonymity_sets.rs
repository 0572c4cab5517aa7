//! The payments among which a gateway hides its request for a certificate.

use curlew_indexer::anonymity::{list_batches, select_anonymity_set};
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_rules::MemberId;
use curlew_sim::Config;

use crate::support::*;

#[test]
fn undecided_payments_of_another_member_shrink_no_anonymity_set() {
    let (mut simulation, partitioned) = (start_simulation(Config::new(0, 7)), MemberId(2));
    simulation.open_window(GATEWAY);
    simulation.open_window(NodeId::Gateway(partitioned));
    simulation.set_frame_filter(move |sender, _, frame| {
        sender != NodeId::Gateway(partitioned)
            || !matches!(codec::decode(frame), Ok(Message::Deal(_)))
    });
    for decided_count in [1, 600, 1, 1] {
        simulation.submit_payments(MEMBER, decided_count, 0);
        simulation.run_for(200);
        simulation.submit_payments(partitioned, 512, 0);
        simulation.run_for(200);
    }
    simulation.run_for(500);
    let batches = list_batches(&simulation.get_index(OTHER_MEMBER), 1..4096).unwrap();
    assert_eq!(batches.iter().filter(|it| !it.is_closed).map(|it| it.size).sum::<usize>(), 2048);
    let decided = Vec::from_iter(batches.iter().flat_map(|batch| {
        batch.verdicts.iter().map(|(index, _)| batch.first_position + index as u64)
    }));
    assert_eq!(decided.len(), 603);
    for &position in &decided {
        let mut set = select_anonymity_set(&batches, OTHER_MEMBER, position);
        assert_eq!(select_anonymity_set(&batches, OTHER_MEMBER, set[0]), set);
        set.retain(|it| decided.binary_search(it).is_ok());
        assert!(set.contains(&position));
        assert!(set.len() >= 256, "position {position} is one of {} certificates", set.len());
    }
}
