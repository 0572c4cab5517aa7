//! Auditors join and leave, keys rotate, and every transaction keeps its holders and certificate.

mod gateway_keys;

use std::net::TcpListener;

use curlew::cluster::{Node, Role};
use curlew_crypto::SoftwareKeystore;
use curlew_messages::maintenance::TOTALS_START;
use serde_json::{Value, json};

use crate::advice::assert_same_advice;
use crate::harness::{Execution, TestCluster, select_columns, wait_until};

pub const PAYMENT_COUNT: usize = 60;

/// Submits new payments, and returns the certificate of the first.
pub fn submit_payments(cluster: &TestCluster, seed: u64) -> Value {
    let create_row = |index| format!("p{seed}-{index},m01,m02,D1,C1,5.00,EUR,2027-01-08");
    cluster.write_payments("p.csv", &(0..PAYMENT_COUNT).map(create_row).collect::<Vec<_>>());
    let rows = cluster.run_command("submit p.csv --wait").expect_rows();
    assert!(rows.iter().all(|row| row["sanctions"] == "pass"), "{rows:?}");
    cluster.run_command(&format!("certificate {}", rows[0]["position"])).expect_json()
}

pub fn verify_certificate(cluster: &TestCluster, certificate: &Value) -> Execution {
    cluster.write_file("certificate.json", certificate.to_string());
    cluster.run_offline("verify certificate.json --genesis cluster/genesis.json")
}

/// Checks the gateway's count, and the disks of the auditors that are not retired.
pub fn wait_for_seven_holders(cluster: &TestCluster, transaction_count: usize) {
    wait_until("every transaction has 7 holders", || {
        let counts = cluster.run_command("holders").expect_json();
        let nodes = cluster.open_cluster().nodes().to_vec();
        let auditors = nodes.iter().filter(|node| node.role == Role::Auditor);
        let row_count: usize = auditors.map(count_stored_rows).sum();
        (counts["transactions_by_live_holder_count"]["7"] == transaction_count
            && row_count == 7 * transaction_count)
            .then_some(())
    });
}

fn list_running_auditors(cluster: &TestCluster, firm: &str) -> Vec<Value> {
    let status = cluster.run_command("cluster status").expect_json();
    let nodes = status["nodes"].as_array().unwrap().iter();
    let nodes = nodes.filter(|node| node["role"] == "auditor" && node["firm"] == firm);
    nodes.filter(|node| node["running"] == true).map(|node| node["name"].clone()).collect()
}

/// Counts the rows of transactions that the key of `auditor` can still decrypt on its disk.
fn count_stored_rows(auditor: &Node) -> usize {
    let keystore = SoftwareKeystore::open(&auditor.directory.join("node.key")).unwrap();
    let (directory, mut row_count) = (auditor.data_directory().join("shares"), 0);
    curlew_store::inspect_vault(directory, &keystore, 0..TOTALS_START, |_, _| row_count += 1)
        .unwrap();
    row_count
}

pub fn has_holder(certificate: &Value, name: &str) -> bool {
    certificate["claims"]["committee"].as_array().unwrap().contains(&json!(name))
}

#[test]
fn shares_and_certificates_outlive_their_auditors() {
    let cluster = TestCluster::start(1);
    let first = submit_payments(&cluster, 1);
    cluster.run_command("auditor remove f01-a1").expect_error(&["ledger refused", "6 firms"]);
    cluster.run_command("auditor remove f01-a9").expect_error(&["no auditor \"f01-a9\""]);

    // With 7 firms of one auditor, one of the first certificate's 4 signers is retired below.
    let signer = first["claims"]["signers"][0].as_str().unwrap();
    let firm = &signer[..3];
    let leaver = cluster.open_cluster().get_node(signer).unwrap().clone();
    let report = cluster.run_command(&format!("auditor replace {signer} --wait")).expect_json();
    let [second_name, third_name] = [2, 3].map(|number| format!("{firm}-a{number}"));
    assert_eq!(report["added"], json!([second_name]));
    assert_eq!(report["campaigns"][0]["finished"], true, "{report}");
    assert_eq!(leaver.pid_file().read_pid().unwrap(), None);
    assert_eq!(count_stored_rows(&leaver), 0);
    assert_eq!(list_running_auditors(&cluster, firm), [&*second_name]);
    wait_for_seven_holders(&cluster, PAYMENT_COUNT);
    let second = submit_payments(&cluster, 2);
    assert!(has_holder(&second, &second_name));

    cluster.run_command(&format!("auditor add --firm {firm} --wait")).expect_success();
    cluster.run_command(&format!("auditor remove {second_name} --wait")).expect_success();
    let rows = cluster.run_command("auditor list").expect_rows();
    let rows: Vec<_> = rows.into_iter().filter(|row| row["firm"] == firm).collect();
    let expected = [[signer, "retired"], [&second_name, "retired"], [&third_name, "active"]];
    assert_eq!(select_columns(&rows, &["name", "status"]), expected);

    // The address of an added auditor is on the ledger, so a move to other ports must change it.
    cluster.run_command("cluster down").expect_success();
    let address = rows[2]["address"].as_str().unwrap();
    let _listener = wait_until("the port is free", || TcpListener::bind(address).ok());
    std::fs::remove_dir_all(cluster.get_path("cluster/nodes/m01/data")).unwrap();
    cluster.open_cluster().get_node("m01").unwrap().accept_disk().unwrap();
    cluster.run_command("cluster up").expect_success();
    let third = submit_payments(&cluster, 3);
    assert!(has_holder(&third, &third_name));
    wait_for_seven_holders(&cluster, 3 * PAYMENT_COUNT);

    for certificate in [&first, &second, &third] {
        verify_certificate(&cluster, certificate).expect_success();
        let position = &certificate["claims"]["position"];
        let exported = cluster.run_command(&format!("certificate {position}")).expect_json();
        assert_eq!(exported["claims"]["committee"], certificate["claims"]["committee"]);
        verify_certificate(&cluster, &exported).expect_success();
    }
    let mut forged = second.clone();
    forged["proof"]["roster_changes"][0]["add_auditor"]["public_key"] = json!("11".repeat(32));
    verify_certificate(&cluster, &forged).expect_error(&["roster changes do not lead"]);
}

#[test]
fn lost_auditors_are_repaired_and_a_refresh_moves_every_transaction() {
    let cluster = TestCluster::start(1);
    submit_payments(&cluster, 1);
    wait_for_seven_holders(&cluster, PAYMENT_COUNT);
    cluster.run_command("cluster stop f02 f03-a1").expect_success();
    cluster.run_command("firm declare-lost f02").expect_error(&["ledger refused", "6 firms"]);
    cluster.run_command("firm declare-lost f02 --replace").expect_success();
    let report = cluster.run_command("auditor replace f03-a1 --lost --wait").expect_json();
    assert_eq!(report["campaigns"][0]["stranded_transactions"], 0, "{report}");
    wait_for_seven_holders(&cluster, PAYMENT_COUNT);

    let report = cluster.run_command("refresh --wait").expect_json();
    let moved_count = report["campaigns"][0]["moved_transactions"].as_u64().unwrap();
    assert!(moved_count >= PAYMENT_COUNT as u64, "{report}");
    cluster.run_command("schedule set --retention 10ms").expect_error(&["at least 1000"]);
    cluster.run_command("schedule set --refresh-interval 30d").expect_success();
    let status = cluster.run_command("status").expect_json();
    let actual = ["refresh_interval", "retention"].map(|key| &status["schedule"][key]);
    assert_eq!(actual, ["30d", "never"]);
    assert_eq!(
        (&status["roster_version"], &status["auditors"]["active_count"]),
        (&json!(6), &json!(7))
    );
}

#[test]
fn repeated_declaration_of_a_lost_firm_keeps_the_replacement() {
    let cluster = TestCluster::start(1);
    let arguments = "firm declare-lost f03 --replace --wait";
    assert_eq!(cluster.run_command(arguments).expect_json()["added"], json!(["f03-a2"]));

    let repetition = cluster.run_command(&format!("{arguments} --timeout 30"));
    let rows = cluster.run_command("auditor list").expect_rows();
    let replacement = rows.iter().find(|row| row["name"] == "f03-a2").unwrap();
    assert_eq!(replacement["status"], "active", "the repeated declaration retired the replacement");

    let option = repetition.stderr.rsplit('`').nth(1).unwrap();
    let report = cluster.run_command(&format!("{arguments} {option}")).expect_json();
    assert_eq!([&report["removed"], &report["added"]], [&json!(["f03-a2"]), &json!(["f03-a3"])]);
}

#[test]
fn rotated_gateway_key_keeps_idempotency_advices_and_daily_totals() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["a,m01,m02,D1,C1,5.00,EUR,2027-01-08"]);
    let position = cluster.run_command("submit p.csv --wait").expect_rows()[0]["position"].clone();
    let advice = cluster.run_command("advice create p.csv").expect_json();

    cluster.run_command("gateway rotate-key m01").expect_success();
    cluster.run_command("firm rotate-operator-key f01").expect_success();
    assert_eq!(cluster.run_command("submit p.csv --wait").expect_rows()[0]["position"], position);
    assert_same_advice(&cluster.run_command("advice create p.csv").expect_json(), &advice);
    verify_certificate(&cluster, &submit_payments(&cluster, 1)).expect_success();
    let arguments = "policy show --config cluster/operators/f01.toml --output json";
    assert_eq!(cluster.run_offline(arguments).expect_json()["version"], 1);

    // The authenticators from before and after the rotation add up.
    cluster.write_payments("q.csv", &["b,m01,m03,D1,C1,6.00,EUR,2027-01-08"]);
    cluster.run_command("submit q.csv --wait").expect_success();
    cluster.run_command("day close 2027-01-08").expect_success();
    let rows = cluster.run_command("day report 2027-01-08 --member m01").expect_rows();
    let row = rows.iter().find(|row| row["currency"] == "EUR").unwrap();
    assert_eq!(row["daily_exposure"], "pass");

    cluster.run_command("cluster stop m01").expect_success();
    let config =
        std::fs::read_to_string(cluster.get_path("cluster/nodes/m01/config.toml")).unwrap();
    cluster.write_file("cluster/nodes/m01/config.toml", config.replace("tag_key_file", "# "));
    cluster.run_command("cluster start m01").expect_error(&["tag_key_file must hold"]);
}
