//! Nodes get empty disks, as the runbook describes, or old files, and nothing is lost.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use curlew::cluster::{Node, Role};
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::disks::{list_nodes, read_metric, renew_disk, wait_for_complete_history};
use crate::harness::{TestCluster, select_columns, wait_until};
use crate::membership::{
    PAYMENT_COUNT, submit_payments, verify_certificate, wait_for_seven_holders,
};

fn get_policy_path(node: &Node, version: u64) -> PathBuf {
    node.data_directory().join(format!("policies/{version}"))
}

fn read_policies(node: &Node) -> [Option<Vec<u8>>; 3] {
    [1, 2, 3].map(|version| fs::read(get_policy_path(node, version)).ok())
}

fn set_sanctions(cluster: &TestCluster, parties: impl Iterator<Item = String>) {
    cluster.write_file("list.txt", parties.collect::<Vec<_>>().join("\n"));
    cluster.run_command("policy set --sanctions list.txt").expect_success();
}

/// Submits one payment after another until each of `ledgers` has a snapshot. Returns their number.
fn advance_past_snapshot(cluster: &TestCluster, ledgers: &[Node]) -> usize {
    let has_snapshot = |node: &Node| {
        fs::read_dir(node.data_directory().join("consensus/snapshots")).unwrap().count() > 0
    };
    let mut payment_count = 0;
    while !ledgers.iter().all(has_snapshot) {
        payment_count += 1;
        let row = format!("s{payment_count},m02,m03,D2,C2,1.00,EUR,2027-01-08");
        cluster.write_payments("single.csv", &[row]);
        cluster.run_command("submit single.csv --wait").expect_success();
    }
    payment_count
}

#[test]
fn renewing_every_disk_in_turn_loses_nothing() {
    let cluster = TestCluster::start(1);
    let ledgers = list_nodes(&cluster, Role::Ledger);
    let first = submit_payments(&cluster, 1);
    // The upload of this list has several chunks.
    let create_parties = || (0..50_000).map(|index| format!("LISTED{index}"));
    set_sanctions(&cluster, create_parties());
    let second = submit_payments(&cluster, 2);
    set_sanctions(&cluster, create_parties().chain(["C1".into()]));
    let payment_count = 2 * PAYMENT_COUNT + advance_past_snapshot(&cluster, &ledgers);
    let listing = cluster.wait_for_listing(payment_count);
    let policies = read_policies(&ledgers[0]);
    assert!(policies[1].as_ref().unwrap().len() > curlew_messages::entry::POLICY_CHUNK_BYTES);

    for node in &ledgers {
        renew_disk(&cluster, node);
        wait_for_complete_history(node);
        assert_eq!(read_metric(node, "curlew_consensus_installed_snapshots_total"), Some(1));
        assert!(read_policies(node) == policies, "{} lacks a policy", node.name);
    }

    // No node has an intact copy of the first two policies.
    cluster.run_command("cluster down").expect_success();
    for node in &ledgers {
        fs::remove_file(get_policy_path(node, 1)).unwrap();
        fs::copy(get_policy_path(node, 3), get_policy_path(node, 2)).unwrap();
    }
    cluster.run_command("cluster up").expect_success();
    assert!(ledgers.iter().all(|node| read_policies(node) == policies));

    for node in list_nodes(&cluster, Role::Auditor) {
        renew_disk(&cluster, &node);
        wait_for_seven_holders(&cluster, payment_count);
    }
    // The gateways need this file, which running nodes have already verified.
    ledgers.iter().for_each(|node| fs::write(get_policy_path(node, 1), "corrupt").unwrap());
    for node in list_nodes(&cluster, Role::Gateway) {
        renew_disk(&cluster, &node);
    }

    assert_eq!(cluster.wait_for_listing(payment_count), listing);
    for (seed, certificate) in [(1, &first), (2, &second)] {
        let exported = submit_payments(&cluster, seed);
        assert_eq!(exported["claims"]["position"], certificate["claims"]["position"]);
        verify_certificate(&cluster, certificate).expect_success();
        verify_certificate(&cluster, &exported).expect_success();
    }
    let rows = cluster.run_command("reaudit --rule sanctions --wait").expect_rows();
    let get_verdict = |index| if index < 2 * PAYMENT_COUNT { "fail" } else { "pass" };
    let expected: Vec<_> = (0..payment_count).map(|it| [Value::from(get_verdict(it))]).collect();
    assert_eq!(select_columns(&rows, &["verdict"]), expected);
}

#[test]
fn old_partition_regains_its_rows_and_erases_those_that_have_moved() {
    // With 2 auditors in a firm, the refresh moves about half of an auditor's rows to the other one.
    let cluster = TestCluster::start(2);
    cluster.run_command("schedule set --checkpoint-interval 1h").expect_success();
    let certificate = submit_payments(&cluster, 1);
    wait_for_seven_holders(&cluster, PAYMENT_COUNT);
    let name = certificate["claims"]["signers"][0].as_str().unwrap();
    let node = cluster.open_cluster().get_node(name).unwrap().clone();
    let partition = node.data_directory().join("shares/vault/0000/0000000");
    let backup = cluster.get_path("backup");
    // A restart would apply every block of so short a ledger again.
    let copy_directory = |paths: [_; 2]| {
        node.pid_file().send_signal(Signal::STOP).unwrap();
        assert!(Command::new("cp").arg("-rT").args(paths).status().unwrap().success());
        node.pid_file().send_signal(Signal::CONT).unwrap();
    };
    copy_directory([&partition, &backup]);
    cluster.run_command("refresh --wait").expect_success();
    wait_for_seven_holders(&cluster, PAYMENT_COUNT);

    copy_directory([&backup, &partition]);
    wait_until("the auditor's report is repaired", || {
        let status = cluster.run_command("status").expect_json();
        let mut campaigns = status["campaigns"].as_array()?.iter();
        campaigns.any(|it| it["purpose"] == "damage" && it["finished"] == true).then_some(())
    });
    wait_for_seven_holders(&cluster, PAYMENT_COUNT);
}
