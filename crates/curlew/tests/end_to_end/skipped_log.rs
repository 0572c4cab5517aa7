//! An empty gateway gives the same answers before, during and after the import of its member's log.

use std::fs;

use curlew::cluster::Role;
use curlew_messages::codec;
use curlew_messages::message::Message;
use curlew_messages::segment_requests::SegmentRequest;
use serde_json::json;

use crate::advice::{assert_same_advice, run_advice_verify};
use crate::harness::disks::{list_nodes, prune_blocks, read_metric};
use crate::harness::{Execution, TestCluster, select_columns, wait_until};

const DATE: &str = "2027-01-07";
const HELD_PAUSE_MS: u64 = 3_600_000;

/// Restarts the gateway of `member` with a trace of its requests. It skips its log if it `loses_disk`.
fn restart_gateway(cluster: &TestCluster, member: &str, pause_ms: u64, loses_disk: bool) {
    cluster.run_command(&format!("cluster stop {member}")).expect_success();
    let config_file = format!("cluster/nodes/{member}/config.toml");
    let text = fs::read_to_string(cluster.get_path(&config_file)).unwrap();
    let settings = text.split("\n[import]").next().unwrap();
    let table = format!("[import]\nmax_position_count = 0\npause_ms = {pause_ms}\n");
    cluster.write_file(&config_file, format!("{settings}\n{table}"));
    if loses_disk {
        fs::remove_dir_all(cluster.get_path(format!("cluster/nodes/{member}/data"))).unwrap();
    }
    let option = if loses_disk { " --disk-lost" } else { "" };
    let mut start = cluster.build_cluster_command(&format!("cluster start {member}{option}"));
    Execution::from_command(start.env("CURLEW_LOG", "info,ledger_requests=trace")).expect_success();
}

/// Whether the gateway of `member` has asked a ledger node for any payment id.
fn has_sent_lookup(cluster: &TestCluster, member: &str) -> bool {
    let log = fs::read_to_string(cluster.get_path(format!("cluster/nodes/{member}/node.log")));
    log.unwrap().lines().filter(|line| line.contains("TRACE")).any(|line| {
        let frame = hex::decode(line.rsplit(' ').next().unwrap()).unwrap();
        let message = codec::decode(&frame);
        matches!(message, Ok(Message::SegmentRequest { request: SegmentRequest::Subjects(_), .. }))
    })
}

fn count_unimported_blocks(cluster: &TestCluster) -> Option<u64> {
    read_metric(&list_nodes(cluster, Role::Gateway)[0], "curlew_unimported_blocks")
}

fn write_payments(cluster: &TestCluster, prefix: &str, amount: u8) {
    let create_row = |index| format!("{prefix}{index},m01,m02,D1,C1,{amount},EUR,{DATE}");
    cluster.write_payments("p.csv", &Vec::from_iter((0..10).map(create_row)));
}

#[test]
fn gateway_with_a_skipped_log_admits_new_payments_and_recognizes_earlier_ones() {
    let cluster = TestCluster::start(1);
    let submit_payments = |prefix| {
        write_payments(&cluster, prefix, 5);
        let rows = cluster.run_command("submit p.csv --wait").expect_rows();
        select_columns(&rows, &["position", "status", "sanctions"])
    };
    let submit_balance = |balance: u8| {
        cluster.write_balances("balances.csv", &[format!("m01,EUR,2027-01-06,0,{balance}")]);
        cluster.run_command("statement submit balances.csv").expect_rows()[0]["revision"].take()
    };
    let create_advice = || {
        write_payments(&cluster, "a", 5);
        cluster.run_command("advice create p.csv --payment-id a1").expect_json()
    };
    let mut known = Vec::from(["a", "b", "c"].map(|prefix| (prefix, submit_payments(prefix))));
    assert_eq!(json!([1, 2].map(submit_balance)), json!([0, 1]));
    let (advice, filler_count) = (create_advice(), prune_blocks(&cluster));
    let assert_known = |(prefix, expected): &(&'static str, _)| {
        write_payments(&cluster, prefix, 6);
        cluster.run_command("submit p.csv").expect_error(&["with other content"]);
        assert_eq!(submit_payments(prefix), *expected);
    };

    restart_gateway(&cluster, "m01", HELD_PAUSE_MS, true);
    known.push(("d", submit_payments("d")));
    assert_known(&known[1]);
    assert_eq!(json!([2, 1].map(submit_balance)), json!([1, 2]));
    restart_gateway(&cluster, "m01", HELD_PAUSE_MS, false);
    known[2..].iter().for_each(assert_known);
    assert!(count_unimported_blocks(&cluster) > Some(0));

    restart_gateway(&cluster, "m01", 0, false);
    assert_same_advice(&create_advice(), &advice);
    wait_until("the log is imported", || count_unimported_blocks(&cluster).filter(|&it| it == 0));
    known.iter().for_each(assert_known);
    assert_eq!(json!([1, 2].map(submit_balance)), json!([2, 3]));
    cluster.wait_for_listing(40 + filler_count);

    // A date that began under the former key keeps that key, which only the whole log tells.
    cluster.run_command("gateway rotate-key m01").expect_success();
    restart_gateway(&cluster, "m01", 3000, true);
    submit_payments("e");
    for date in ["2027-01-06", DATE] {
        cluster.run_command(&format!("day close {date}")).expect_success();
    }
    let rows = cluster.run_command(&format!("day report {DATE} --member m01")).expect_rows();
    assert_eq!(select_columns(&rows, &["daily_exposure"]), [["pass"]]);
}

#[test]
fn gateway_with_a_skipped_log_looks_up_no_id_for_an_advice_or_a_check() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("own.csv", &[format!("own,m02,m01,D1,C1,5,EUR,{DATE}")]);
    cluster.run_command("submit own.csv --wait").expect_success();
    prune_blocks(&cluster);
    restart_gateway(&cluster, "m02", HELD_PAUSE_MS, true);
    write_payments(&cluster, "a", 5);
    cluster.run_command("submit p.csv --wait").expect_success();
    let advice = cluster.run_command("advice create p.csv --payment-id a1").expect_json();
    run_advice_verify(&cluster, &advice).expect_success();
    for command in [&format!("certificate {}", advice["position"]), "verdicts", "check own.csv"] {
        cluster
            .run_offline(&format!("{command} --config cluster/clients/m02.toml"))
            .expect_success();
    }
    let client = cluster.create_client("m02").with_retry_timeout(std::time::Duration::ZERO);
    let (payment, query) = (cluster.read_payments("own.csv").remove(0), Default::default());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let results = runtime.block_on(client.create_advices(&[&payment], &query));
    assert!(!results.is_ok_and(|it| it[0].is_ok()), "the advice has ended the import's pause");
    assert!(!has_sent_lookup(&cluster, "m02"));
    restart_gateway(&cluster, "m02", 0, false);
    cluster.run_command("advice create own.csv").expect_success();
    assert!(!has_sent_lookup(&cluster, "m02"));
    restart_gateway(&cluster, "m02", HELD_PAUSE_MS, true);
    cluster.run_command("submit own.csv").expect_success();
    assert!(has_sent_lookup(&cluster, "m02"));
}

#[test]
#[should_panic(expected = "a ledger node has received the id's tag")]
fn known_issue_lookup_during_an_import_reveals_no_id() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("own.csv", &[format!("own,m02,m01,D1,C1,5,EUR,{DATE}")]);
    cluster.run_command("submit own.csv --wait").expect_success();
    prune_blocks(&cluster);
    restart_gateway(&cluster, "m02", HELD_PAUSE_MS, true);
    assert!(!has_sent_lookup(&cluster, "m02"));
    cluster.run_command("lookup own.csv").expect_success();
    assert!(!has_sent_lookup(&cluster, "m02"), "a ledger node has received the id's tag");
}
