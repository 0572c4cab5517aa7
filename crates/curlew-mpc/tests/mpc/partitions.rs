//! Sessions that share the rounds and messages of one exchange.

use curlew_crypto::{COMMITTEE_SIZE, Element};
use curlew_mpc::testing::{Messages, derive_randomness, run_parties, share_secrets};
use curlew_mpc::{Abort, Lanes, Session, run_partitions};

use crate::support::get_common_result;

/// Opens the value `i` in each of the `lane_counts[i]` lanes of partition `i`. Returns each party's results.
fn open_in_partitions(
    lane_counts: &[usize],
    intercept: impl FnMut(usize, &mut Messages),
) -> Vec<Vec<Result<u64, Abort>>> {
    let run_party = async |peer, exchange| {
        let partitions = lane_counts.iter().zip(0..);
        let results =
            run_partitions(exchange, partitions, |(&lane_count, value), exchange| async move {
                let committees = vec![std::array::from_fn(|seat| seat); lane_count];
                let randomness = derive_randomness(value, peer);
                let mut session =
                    Session::start(exchange, peer, &committees, &randomness).await.unwrap();
                let share = share_secrets(&[Element::new(value)], value)[peer][0];
                let values =
                    session.authenticate(&Lanes::from_iter(vec![[share]; lane_count])).await;
                Vec::from_iter(session.open(&values).await.iter().map(|lane| Ok(lane?[0].value())))
            });
        results.await.concat()
    };
    run_parties(COMMITTEE_SIZE, run_party, intercept)
}

#[test]
fn partitions_take_the_messages_of_one_session() {
    let count_messages = |lane_counts: &[usize], expected: [u64; 3]| {
        let mut message_count = 0;
        let results =
            open_in_partitions(lane_counts, |_, messages| message_count += messages.len());
        assert_eq!(get_common_result(results), expected.map(Ok));
        message_count
    };
    assert_eq!(count_messages(&[2, 0, 1, 0], [0, 0, 2]), count_messages(&[3], [0; 3]));
}

#[test]
fn invalid_part_length_aborts_the_lanes_of_its_recipient() {
    let edits: [fn(&mut Vec<u8>); 3] = [
        |message| message.truncate(2),
        |message| message[..4].fill(0xff),
        |message| message[0] ^= 1,
    ];
    for edit_message in edits {
        let results = open_in_partitions(&[1, 1], |_, messages| {
            messages.get_mut(&(0, 1)).into_iter().for_each(edit_message);
        });
        assert!(results[1].iter().all(Result::is_err), "{results:?}");
    }
}
