//! One member joins and another leaves while payments flow.

use std::sync::atomic::{AtomicBool, Ordering};

use curlew::cluster::Role;
use curlew_rules::SettlementDate;
use serde_json::json;

use crate::harness::{RULES, TestCluster, select_columns, wait_until};

const DATE: &str = "2027-01-08";

/// Sets the flag when it is dropped, so that a failed assertion also ends the load.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Submits payments between m01 and m02 that cancel out, until `is_stopped` is set.
fn submit_load(cluster: &TestCluster, is_stopped: &AtomicBool) {
    for round in (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
        let pairs = ["m01,m02", "m02,m01"].iter().cycle().take(40).enumerate();
        let rows =
            pairs.map(|(index, pair)| format!("load-{round}-{index},{pair},D,C,1.00,EUR,{DATE}"));
        cluster.write_payments("load.csv", &Vec::from_iter(rows));
        let rows = cluster.run_command("submit load.csv --wait").expect_rows();
        assert_eq!(select_columns(&rows, &RULES), [["pass"; 3]; 40]);
    }
}

#[test]
fn member_joins_and_another_leaves_under_load() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("leaver.csv", &[format!("old,m03,m01,SUSPECT,C,30.00,EUR,{DATE}")]);
    let position =
        cluster.run_command("submit leaver.csv --wait").expect_rows()[0]["position"].take();
    let leaver_gateway = cluster.open_cluster().get_node("m03").unwrap().clone();

    // The leaver's last date is then tomorrow, which can be closed.
    cluster.run_command("schedule set --date-window-ahead 1d").expect_success();
    let is_stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _guard = StopGuard(&is_stopped);
        scope.spawn(|| submit_load(&cluster, &is_stopped));
        let added =
            cluster.run_command(&format!("member add --first-date {DATE} --wait")).expect_json();
        assert_eq!([&added["member"], &added["first_settlement_date"]], ["m04", DATE]);
        for _ in 0..2 {
            let removed = cluster.run_command("member remove m03 --wait").expect_json();
            assert_eq!(removed["status"], "leaving");
        }
    });
    let leaver = cluster.run_command("member list").expect_rows().remove(2);
    let last_date: SettlementDate =
        leaver["last_settlement_date"].as_str().unwrap().parse().unwrap();
    cluster.run_command("schedule set --date-window-ahead 30d").expect_success();
    cluster.write_payments(
        "later.csv",
        &[
            format!("to-joiner,m01,m04,D,C,7.00,EUR,{DATE}"),
            format!("from-joiner,m04,m02,D,C,2.00,EUR,{DATE}"),
            format!("to-leaver,m01,m03,D,C,1.00,EUR,{DATE}"),
            "too-early,m01,m04,D,C,1.00,EUR,2027-01-07".into(),
            format!("too-late,m01,m03,D,C,1.00,EUR,{}", SettlementDate(last_date.0 + 1)),
            format!("from-leaver,m03,m01,D,C,1.00,EUR,{DATE}"),
        ],
    );
    let rows = cluster.run_command("submit later.csv --wait").expect_rows();
    assert_eq!(select_columns(&rows[..3], &RULES), [["pass"; 3]; 3]);
    let advice =
        cluster.run_command("advice create later.csv --payment-id to-leaver").expect_json();
    crate::advice::run_advice_verify(&cluster, &advice).expect_success();
    assert_eq!(
        select_columns(&rows[3..], &["status", "reason"]),
        [["refused", "member_not_eligible"]; 3]
    );
    assert_eq!(cluster.run_command("submit leaver.csv").expect_rows()[0]["position"], position);
    let certificate = cluster.run_command(&format!("certificate {}", rows[1]["position"]));
    cluster.write_file("certificate.json", certificate.expect_success());
    let arguments = "verify certificate.json --genesis cluster/genesis.json --output json";
    assert_eq!(cluster.run_offline(arguments).expect_json()["member"], "m04");

    let balances = [("m01", 22), ("m02", 2), ("m03", -29), ("m04", 5)];
    let rows = balances.map(|(member, closing)| format!("{member},EUR,{DATE},0,{closing}"));
    cluster.write_balances("balances.csv", &rows);
    cluster.run_command("statement submit balances.csv").expect_success();
    cluster.run_command(&format!("day close {DATE}")).expect_success();
    let certificate =
        cluster.run_command(&format!("day certificate {DATE} --member m04 --currency EUR"));
    cluster.write_file("certificate.json", certificate.expect_success());
    assert_eq!(cluster.run_offline(arguments).expect_json()["member"], "m04");
    cluster.run_command(&format!("day close {last_date}")).expect_success();
    wait_until("the retired member's gateway exits", || {
        leaver_gateway.pid_file().read_pid().unwrap().is_none().then_some(())
    });
    let report = cluster.run_command(&format!("day report {DATE}")).expect_rows();
    assert_eq!(
        select_columns(&report, &["member", "daily_exposure", "daily_conservation"]),
        balances.map(|(member, _)| [member, "pass", "pass"])
    );

    // No block has an upload of the policies that followed from the two changes.
    cluster.run_command("cluster down").expect_success();
    let local_cluster = cluster.open_cluster();
    for node in local_cluster.nodes().iter().filter(|node| node.role == Role::Ledger) {
        std::fs::remove_file(node.data_directory().join("policies/2")).unwrap();
    }
    cluster.run_command("cluster up").expect_success();
    let members = cluster.run_command("member list").expect_rows();
    assert_eq!(
        json!(select_columns(&members[2..], &["name", "status", "first_settlement_date"])),
        json!([["m03", "retired", null], ["m04", "active", DATE]])
    );
    wait_until("a ledger node has restored policy version 2", || {
        local_cluster.nodes()[0].data_directory().join("policies/2").exists().then_some(())
    });
    cluster.run_command("submit leaver.csv").expect_error(&["m03 has left the network"]);
    cluster.write_file("list.txt", "SUSPECT\n");
    cluster.run_command("policy set --sanctions list.txt").expect_success();
    let mut rows = cluster.run_command("reaudit --rule sanctions --wait").expect_rows();
    assert!(rows.iter().any(|row| row["member"] == "m04"));
    rows.retain(|row| row["verdict"] == "fail");
    assert_eq!(json!(select_columns(&rows, &["position", "member"])), json!([[position, "m03"]]));
    let report = cluster.run_command("bench --rate 50 --duration 1").expect_json();
    assert_eq!([&report["audited"], &report["wrong_verdicts"]], [50, 0]);
}
