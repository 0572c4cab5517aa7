//! CPU time and traffic of each circuit, for all parties together on one thread and without
//! sockets. Every secret is zero; the cost does not depend on the secrets.

use std::time::Instant;

use curlew_crypto::{COMMITTEE_SIZE, Element, Extension};
use curlew_mpc::testing::{MemoryExchange, derive_randomness, run_parties};
use curlew_mpc::{
    AuthenticatedSum, INTEGER_LIMB_COUNT, Lanes, LimitInput, LimitTable, ScreeningList, Session,
    create_authenticators, evaluate_exposure, evaluate_integer_equalities, evaluate_limit,
    evaluate_sanctions, verify_authenticators,
};
use curlew_rules::ScreeningKey;
use rand::SeedableRng;
use rand::seq::index::sample_array;
use rand_chacha::ChaCha8Rng;

const AUDITOR_COUNT: usize = 60;
const MEMBER_COUNT: usize = 40;
const GROUP_COUNT: usize = MEMBER_COUNT * 7;

/// Prints the cost per lane of `evaluate`, which returns whether all of its lanes passed.
fn measure(
    name: &str,
    party_count: usize,
    lane_count: usize,
    evaluate: impl AsyncFn(&mut Session<MemoryExchange>) -> bool,
) {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut committees: Vec<Vec<[usize; COMMITTEE_SIZE]>> = vec![Vec::new(); party_count];
    for _ in 0..lane_count {
        let committee = sample_array(&mut rng, party_count).expect("at least 7 parties");
        committee.iter().for_each(|&peer| committees[peer].push(committee));
    }
    let (mut round_count, mut byte_count) = (0, 0);
    let start = Instant::now();
    let results = run_parties(
        party_count,
        async |peer, exchange| {
            let randomness = derive_randomness(0, peer);
            let session = Session::start(exchange, peer, &committees[peer], &randomness).await;
            evaluate(&mut session.expect("the committees are valid")).await
        },
        |_, messages| {
            round_count += 1;
            byte_count += messages.values().map(Vec::len).sum::<usize>();
        },
    );
    assert!(results.iter().all(|&has_passed| has_passed), "{name} has a wrong result");
    let microseconds = start.elapsed().as_secs_f64() * 1e6 / lane_count as f64;
    let kilobytes = byte_count as f64 / 1e3 / lane_count as f64;
    println!(
        "{name:42}{lane_count:7} lanes{round_count:4} rounds{microseconds:10.0} us{kilobytes:11.1} KB"
    );
}

fn main() {
    for (key_count, listed_count, lane_count) in [
        (2, 100, 30_000),
        (6, 100, 10_000),
        (12, 100, 5_000),
        (2, 100_000, 1_000),
        (2, 1_000_000, 200),
    ] {
        let keys = (0..listed_count).map(|index| ScreeningKey::from_identifier(&index.to_string()));
        let list = ScreeningList::new(&Vec::from_iter(keys));
        let name = format!("sanctions, {key_count} keys, list of {listed_count}");
        measure(&name, AUDITOR_COUNT, lane_count, async |session| {
            let keys = Lanes::build(session.lane_count(), |_, keys| {
                keys.extend(std::iter::repeat_n(Extension::ZERO, key_count));
            });
            evaluate_sanctions(session, &keys, &list).await.iter().all(|result| *result == Ok(true))
        });
    }
    let limits = LimitTable::new(&Vec::from_iter(0..MEMBER_COUNT as u64));
    measure("counterparty_limit, 40 members", AUDITOR_COUNT, 8_000, async |session| {
        let input =
            LimitInput { amount: Element::ZERO, counterparty: Element::ZERO, limits: &limits };
        let inputs = vec![input; session.lane_count()];
        evaluate_limit(session, &inputs, MEMBER_COUNT)
            .await
            .iter()
            .all(|result| *result == Ok(true))
    });
    let groups = (COMMITTEE_SIZE, 1, GROUP_COUNT, [2 * MEMBER_COUNT; 2]);
    for (name, (party_count, lane_count, sum_count, [word_count, max_word_count])) in [
        ("authenticator, record of 2 keys", (AUDITOR_COUNT, 30_000, 1, [6, 26])),
        ("authenticators, 280 groups of 40", groups),
    ] {
        let words = vec![Element::ZERO; word_count];
        measure(name, party_count, lane_count, async |session| {
            let sum =
                AuthenticatedSum { words: &words, authenticator: Extension::ZERO, vector_count: 1 };
            let sums =
                Lanes::build(session.lane_count(), |_, sums| sums.extend(vec![sum; sum_count]));
            let results = verify_authenticators(session, &sums, max_word_count).await;
            results.iter().all(|result| result.is_ok_and(|matches| !matches.contains(&false)))
        });
    }
    // A member has an entry from each group, and one for each receiver of its own groups.
    let words = vec![Element::ZERO; 2 * GROUP_COUNT * (2 * MEMBER_COUNT - 1) / MEMBER_COUNT];
    measure("new authenticators, 40 member vectors", COMMITTEE_SIZE, 1, async |session| {
        create_authenticators(session, &[&words[..]; MEMBER_COUNT]).await.is_ok()
    });
    measure("daily_exposure, 280 groups of 40", COMMITTEE_SIZE, 1, async |session| {
        let totals = vec![Extension::ZERO; GROUP_COUNT * MEMBER_COUNT];
        let results =
            evaluate_exposure(session, &totals, &vec![0; totals.len()], MEMBER_COUNT).await;
        results == Ok(vec![true; GROUP_COUNT])
    });
    measure("daily_conservation, 280 checks of 2", COMMITTEE_SIZE, 1, async |session| {
        let checks = vec![vec![[Element::ZERO; INTEGER_LIMB_COUNT]; 2]; GROUP_COUNT];
        evaluate_integer_equalities(session, &checks).await == Ok(vec![true; GROUP_COUNT])
    });
}
