//! The memory that a ledger node's reply can take before its signatures are checked. This measures
//! the whole process, so it is the only test of its executable.

use curlew_messages::block::{BlockResult, Event, MAX_RESULT_ITEM_COUNT, SignedResult};
use curlew_messages::codec::Stored;
use curlew_sim::{Config, Simulation};

fn get_peak_memory_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    value.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn many_forged_results_take_the_memory_of_one() {
    let mut simulation = Simulation::new(Config::new(0, 7));
    assert!(simulation.run_until(10_000, |it| !it.blocks().is_empty()));
    let beacon = &simulation.fixture().beacon;
    let verifier = simulation.network().verify_beacon_key(&beacon.certificate()).unwrap();
    let sign_result = |event_count| {
        let header = simulation.blocks()[0].certified.result.header.clone();
        let result = BlockResult { header, events: vec![Event::Settled { batch: 1 }; event_count] };
        let signature = beacon.sign(result.header.height, &result.compute_digest());
        SignedResult { result: result.to_stored().into(), signature }
    };
    let count_blocks =
        |results: &[SignedResult]| SignedResult::verify_all(results, &verifier).map(|it| it.len());
    let [small, large] = [1, MAX_RESULT_ITEM_COUNT].map(sign_result);
    let forged = SignedResult { signature: small.signature, ..large.clone() };

    assert_eq!(count_blocks(std::slice::from_ref(&forged)), None);
    let single_kib = get_peak_memory_kib();
    assert_eq!(count_blocks(&vec![forged.clone(); 31]), None);
    let peak_kib = get_peak_memory_kib();
    assert!(peak_kib < 2 * single_kib, "peak_kib is {peak_kib}, and single_kib {single_kib}");

    assert_eq!(count_blocks(&[small.clone(), large, small.clone()]), Some(3));
    assert_eq!(count_blocks(&[small.clone(), forged, small]), None);
}
