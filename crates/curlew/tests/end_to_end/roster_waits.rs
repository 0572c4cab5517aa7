//! A command that waits for a change of the roster succeeds exactly if that change takes effect.

use std::time::Duration;

use curlew::cluster::PortReservation;

use crate::approvals::{run_for_firms, start_approval};
use crate::harness::{BackgroundProcess, TestCluster, wait_until};
use crate::membership::submit_payments;

/// Lets `command` pass and wait, runs `reversal`, and returns the exit code of `command`.
fn reverse_during_wait(cluster: &TestCluster, command: &str, reversal: &str) -> Option<i32> {
    let mut process = start_approval(cluster, &format!("{command} --wait"));
    run_for_firms(cluster, command, 6..=6).expect_success();
    run_for_firms(cluster, reversal, 1..=6).expect_success();
    wait_until("the command exits", || process.0.try_wait().unwrap()).code()
}

#[test]
fn waiting_rotation_fails_if_it_is_withdrawn() {
    let cluster = TestCluster::start(1);
    let keys = cluster.run_offline("init key f01.key --ledger").expect_success();
    let keys = keys.replacen('\n', " --consensus-key ", 1);
    let firm = cluster.open_cluster().network().genesis().firms[0].clone();
    let previous_keys = format!("{} --consensus-key {}", firm.ledger_key, firm.consensus_key);
    cluster.run_command("cluster stop f06-ledger f07-ledger").expect_success();
    let [rotation, withdrawal] =
        [keys, previous_keys].map(|keys| format!("firm rotate-keys f01 --ledger-key {keys}"));
    assert_eq!(reverse_during_wait(&cluster, &rotation, &withdrawal), Some(1));
}

#[test]
fn waiting_addition_fails_if_its_joiner_is_removed() {
    let cluster = TestCluster::start(1);
    // The joiners never start. A node also takes up to two ports after the given one.
    let reservation = PortReservation::allocate(9).unwrap();
    let [auditor, ledger, firm_auditor] =
        [0, 3, 6].map(|index| reservation.list_addresses().nth(index).unwrap());
    for arguments in [
        "init firm f01 --directory f01 --ledger 127.0.0.1:7000 --auditor 127.0.0.1:7100".to_owned(),
        format!("init auditor f01-b --directory f01 --address {auditor}"),
        format!("init firm f08 --directory f08 --ledger {ledger} --auditor {firm_auditor}"),
    ] {
        cluster.run_offline(&arguments).expect_success();
    }
    let exit_codes = [
        ("auditor add --firm f01 --part f01/nodes/f01-b/public.json", "auditor remove f01-b"),
        ("firm add --part f08/public.json", "firm remove f08"),
    ]
    .map(|(addition, removal)| reverse_during_wait(&cluster, addition, removal));
    assert_eq!(exit_codes, [Some(1); 2]);
}

#[test]
fn firm_is_removed_after_a_stranded_drain_of_its_retired_auditor() {
    let cluster = TestCluster::create();
    cluster.run_command("cluster up --firms 8 --auditors-per-firm 1 --members 2").expect_success();
    submit_payments(&cluster, 1);
    let names = ["f01-a1", "f02-a1", "f03-a1", "f04-a1", "f05-a1"];
    cluster.run_command(&format!("cluster stop {}", names.join(" "))).expect_success();
    for name in names {
        let directory = cluster.open_cluster().get_node(name).unwrap().data_directory();
        std::fs::remove_dir_all(directory).unwrap();
    }
    cluster.run_command(&format!("cluster start {} --disk-lost", names.join(" "))).expect_success();
    cluster.run_command("auditor replace f08-a1 --wait").expect_error(&["cannot move"]);
    cluster.run_command("auditor replace f08-a1 --wait --lost --force").expect_success();
    assert_eq!(cluster.run_command("firm remove f08 --wait").expect_json()["status"], "retired");
}

#[test]
fn removal_of_a_stopped_auditor_waits_for_its_report_and_names_the_remedy() {
    let cluster = TestCluster::create();
    cluster.run_command("cluster up --firms 10 --auditors-per-firm 1 --members 2").expect_success();
    submit_payments(&cluster, 1);
    cluster.run_command("cluster stop f01-a1").expect_success();
    let fragments = ["f01-a1 has not reported", "start it", "auditor remove f01-a1 --lost"];
    cluster.run_command("auditor replace f01-a1 --wait").expect_error(&fragments);
    let list_removals = || cluster.run_command("status").expect_json()["removals"].to_string();
    let removals = list_removals();
    assert!(fragments.iter().all(|it| removals.contains(it)), "{removals}");
    cluster.run_command("auditor remove f01-a1 --lost --wait").expect_success();
    assert_eq!(list_removals(), "[]");
}

#[test]
fn loss_of_the_eighth_firm_needs_force() {
    let cluster = TestCluster::create();
    cluster.run_command("cluster up --firms 8 --auditors-per-firm 1 --members 2").expect_success();
    let expected = ["7 firms would have an active auditor, expected at least 9", "--force"];
    cluster.run_command("firm declare-lost f08").expect_error(&expected);
    cluster
        .run_offline("auditor remove f08-a1 --lost --config cluster/operators/f01.toml")
        .expect_error(&expected);
    cluster.run_command("firm declare-lost f08 --force --wait").expect_success();
}

#[test]
fn status_names_a_single_absent_auditor_that_blocks_a_campaign() {
    let cluster = TestCluster::start(1);
    submit_payments(&cluster, 1);
    cluster.run_command("cluster stop f01-a1").expect_success();
    cluster.run_command("refresh").expect_success();
    wait_until("job_faults names f01-a1", || {
        let faults = cluster.run_command("status").expect_json()["job_faults"].to_string();
        (faults.contains("f01-a1") && faults.contains("suspended")).then_some(())
    });
}

#[test]
#[should_panic(expected = "the command still waits after its --timeout")]
fn known_issue_wait_for_a_joiner_ends_at_the_timeout() {
    let cluster = TestCluster::start(1);
    // The joiner never starts.
    let reservation = PortReservation::allocate(3).unwrap();
    let address = reservation.list_addresses().next().unwrap();
    for arguments in [
        "init firm f01 --directory f01 --ledger 127.0.0.1:7000 --auditor 127.0.0.1:7100".to_owned(),
        format!("init auditor f01-b --directory f01 --address {address}"),
    ] {
        cluster.run_offline(&arguments).expect_success();
    }
    let addition = "auditor add --firm f01 --part f01/nodes/f01-b/public.json";
    run_for_firms(&cluster, addition, 1..=5).expect_success();
    let arguments = format!("{addition} --wait --timeout 10 --config cluster/operators/f01.toml");
    let mut process =
        BackgroundProcess::spawn(&mut cluster.build_command(&arguments), &cluster.get_path("out"));
    std::thread::sleep(Duration::from_secs(15));
    assert!(process.0.try_wait().unwrap().is_some(), "the command still waits after its --timeout");
}
