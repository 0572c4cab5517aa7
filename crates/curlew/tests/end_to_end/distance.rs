//! `curlew cluster up --round-trip-ms`. Only lower bounds are checked, which no load can break.

use crate::harness::TestCluster;

#[test]
fn round_trip_delays_consensus_and_the_main_path_also_after_a_restart() {
    let cluster = TestCluster::create();
    let up_arguments = TestCluster::format_up_arguments(1);
    cluster.run_command(&format!("{up_arguments} --round-trip-ms 200")).expect_success();
    cluster.run_command("cluster down").expect_success();
    cluster.run_command("cluster up").expect_success();
    let report = cluster.run_command("bench --rate 10 --duration 2").expect_json();
    // Ordering takes a hop to the leader, 3 hops of consensus and a hop back. An audit takes the
    // deal, the acknowledgement, the receipt, the answer and the vote.
    for stage in ["ordering", "audit"] {
        assert!(report["stage_mean_ms"][stage].as_f64().unwrap() >= 400.0, "{stage}: {report}");
    }
}
