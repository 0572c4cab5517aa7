//! `curlew cluster up --round-trip-ms`. Times have only lower bounds, which no load can break.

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

/// The round trip makes each command start before the ledger records the acceptance.
#[test]
fn commands_include_a_payment_whose_verdict_was_just_reported() {
    let cluster = TestCluster::create();
    let up_arguments = TestCluster::format_up_arguments(1);
    cluster.run_command(&format!("{up_arguments} --round-trip-ms 100")).expect_success();
    let mut payment_count = 0;
    let mut submit_payment = || {
        payment_count += 1;
        cluster.write_payments(
            "p.csv",
            &[format!("p{payment_count},m01,m02,D,C,1.00,EUR,2027-01-08")],
        );
        let rows = cluster.run_command("submit p.csv --wait").expect_rows();
        (rows[0]["position"].clone(), payment_count)
    };
    for config in ["clients/m01", "clients/m02", "operators/f01"] {
        let run_query = |arguments: &str| {
            cluster
                .run_offline(&format!("{arguments} --config cluster/{config}.toml --output json"))
        };
        let (_, expected_count) = submit_payment();
        let counts = &run_query("holders").expect_json()["transactions_by_live_holder_count"];
        let counts = counts.as_object().unwrap().values().map(|count| count.as_u64().unwrap());
        assert_eq!(counts.sum::<u64>(), expected_count, "{config}");

        let (position, _) = submit_payment();
        let holders = run_query(&format!("holders --position {position}")).expect_json();
        assert!(holders["live_holders"].as_array().unwrap().len() >= 6, "{config}: {holders}");

        let (position, _) = submit_payment();
        let rows = run_query("verdicts").expect_rows();
        assert_eq!(rows.last().unwrap()["position"], position, "{config}");
    }
    let (position, _) = submit_payment();
    let rows = cluster.run_command("reaudit --rule sanctions --wait").expect_rows();
    assert_eq!(rows.last().unwrap()["position"], position);
}
