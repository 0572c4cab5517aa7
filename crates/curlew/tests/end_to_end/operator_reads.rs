//! What a firm reads with its operator configuration, which equals what the gateways serve.

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{BackgroundProcess, TestCluster, wait_until};

const OPERATOR: &str = "--config cluster/operators/f02.toml --output json";
const DATE: &str = "2027-01-08";

#[test]
fn operator_reads_the_same_results_without_any_gateway() {
    let cluster = TestCluster::create();
    let up_arguments = TestCluster::format_up_arguments(2);
    cluster.run_command(&format!("{up_arguments} --checkpoint-interval 1s")).expect_success();
    let run_operator = |arguments: &str| cluster.run_offline(&format!("{arguments} {OPERATOR}"));
    assert!(run_operator("verdicts").expect_rows().is_empty());

    // The follower shares its key with every later command.
    let stream_file = cluster.get_path("stream.json");
    let mut command = cluster.build_command(&format!("verdicts --follow --from 40 {OPERATOR}"));
    let mut follower = BackgroundProcess::spawn(&mut command, &stream_file);
    cluster.generate_payments("payments.csv", 200, &format!("--date {DATE}"));
    cluster.run_command("submit payments.csv --rate 200 --wait").expect_success();
    cluster.write_balances("balances.csv", &[format!("m01,EUR,{DATE},0,1")]);
    cluster.run_command("statement submit balances.csv").expect_success();
    let listed = cluster.wait_for_listing(200);
    let checkpoint = wait_until("a checkpoint judges the day", || {
        let rows = run_operator(&format!("day report {DATE} --member m01")).expect_rows();
        rows.iter().find(|row| row["currency"] == "USD").map(|row| row["checkpoint"].clone())
    });
    let expected = cluster.run_command("verdicts --from 40").expect_rows();
    wait_until("the stream has every verdict", || {
        let text = std::fs::read_to_string(&stream_file).unwrap();
        (text.matches("\"well_formed\":\"pass\"").count() >= expected.len()).then_some(())
    });
    assert_eq!(follower.stop_process(Signal::INT), Some(0));
    let mut streamed: Vec<Value> =
        serde_json::from_slice(&std::fs::read(stream_file).unwrap()).unwrap();
    streamed.retain(|row| row["well_formed"] != "pending");
    streamed.sort_by_key(|row| row["position"].as_u64());
    assert_eq!(streamed, expected);

    cluster.run_command(&format!("day close {DATE}")).expect_success();
    cluster.run_command("auditor replace f01-a1 --wait").expect_success();
    let position = &listed[123]["position"];
    let daily_certificate = format!("day certificate {DATE} --member m01 --currency USD");
    let queries = [
        "verdicts".into(),
        format!("verdicts --from {position} --member m02"),
        "verdicts --from 18446744073709551615".into(),
        "holders --unavailable f03-a1".into(),
        format!("holders --position {position}"),
        format!("day report {DATE}"),
        format!("day exposure {DATE} --member m02"),
        format!("{daily_certificate} --checkpoint {checkpoint}"),
        daily_certificate,
    ];
    for query in &queries {
        // A gateway can be a block behind, and a repair can follow the replacement.
        wait_until(query, || {
            let expected = cluster.run_command(query).expect_json();
            (run_operator(query).expect_json() == expected).then_some(())
        });
    }

    cluster.run_command("cluster stop m01 m02 m03 f01-ledger").expect_success();
    assert_eq!(run_operator("verdicts").expect_rows(), listed);
    let certificate = run_operator(&format!("certificate {position}")).expect_success();
    cluster.write_file("certificate.json", certificate);
    let arguments = "verify certificate.json --genesis cluster/genesis.json --output json";
    let claims = cluster.run_offline(arguments).expect_json();
    assert_eq!([&claims["position"], &claims["member"]], [position, &listed[123]["member"]]);

    run_operator("certificate 99999").expect_error(&["no accepted transaction"]);
    run_operator("holders --position 99999").expect_error(&["no retained transaction"]);
    run_operator("holders --unavailable f09-a1").expect_error(&["no auditor is named f09-a1"]);
    run_operator("verdicts --member m09").expect_error(&["not a member"]);
}
