//! Previews and approvals of policy changes.

use std::ops::Range;

use serde_json::{Value, json};

use crate::harness::{BackgroundProcess, TestCluster, wait_until};

fn write_list(cluster: &TestCluster, name: &str, numbers: Range<u32>) {
    cluster.write_file(name, String::from_iter(numbers.map(|it| format!("ACCOUNT{it:06}\n"))));
}

fn write_limits(cluster: &TestCluster, name: &str, transaction_limit: u32) {
    let header = "member,counterparty,currency,transaction_limit,daily_limit";
    cluster.write_file(name, format!("{header}\nm01,*,JPY,{transaction_limit},900\n"));
}

fn get_status(cluster: &TestCluster) -> Value {
    cluster.run_command("status").expect_json()
}

fn check_list_updates(cluster: &TestCluster) {
    write_list(cluster, "full.txt", 0..2000);
    write_list(cluster, "short.txt", 500..2001);
    write_limits(cluster, "a.csv", 100);
    write_limits(cluster, "b.csv", 200);
    cluster.run_command("policy set --sanctions full.txt --limits a.csv").expect_success();

    let preview = cluster
        .run_command("policy set --sanctions short.txt --limits b.csv --dry-run")
        .expect_json();
    assert_eq!([&preview["added_sanctions_keys"], &preview["removed_sanctions_keys"]], [1, 500]);
    assert_eq!(preview["added_entries"], json!(["ACCOUNT002000"]));
    let expected = "m01 to * in JPY: transaction 100, daily 900 -> transaction 200, daily 900";
    assert_eq!(preview["limit_changes"], json!([expected]));
    for command in ["policy set", "cluster up"] {
        let execution = cluster.run_command(&format!("{command} --sanctions short.txt"));
        execution.expect_error(&["500 of the 2000", preview["refusal"].as_str().unwrap()]);
    }
    let command = "policy set --sanctions short.txt --allow-large-removal";
    let preview = cluster.run_command(&format!("{command} --dry-run")).expect_json();
    let status = get_status(cluster);
    assert_eq!(
        [&status["policy_version"], &status["pending_policy_changes"]],
        [&json!(2), &json!([])]
    );
    let change = cluster.run_command(command).expect_json();
    assert!(change.as_object().unwrap().iter().all(|(key, value)| preview[key] == *value));
}

/// Starts the approval of `options` by f02 to f05, which lacks 1 firm, and waits until it is pending.
fn start_approval(cluster: &TestCluster, options: &str) -> (BackgroundProcess, Value) {
    let configs =
        String::from_iter((2..=5).map(|it| format!(" --config cluster/operators/f0{it}.toml")));
    let mut command = cluster.build_command(&format!("policy set {options}{configs}"));
    let process = BackgroundProcess::spawn(&mut command, &cluster.get_path("approval.out"));
    let pending = wait_until("4 firms have approved", || {
        let pending = get_status(cluster)["pending_policy_changes"].clone();
        (pending[0]["approvals"] == json!(["f02", "f03", "f04", "f05"])).then_some(pending)
    });
    (process, pending)
}

fn check_concurrent_changes(cluster: &TestCluster) {
    let (mut process, pending) = start_approval(cluster, "--limits b.csv --sanctions short.txt");
    assert_eq!(pending[0]["description"], "limits: change 1, add 0 and remove 0 of 1 rows");
    cluster.run_command("policy set --sanctions full.txt").expect_error(&["`--allow-removal 1`"]);
    cluster.run_command("policy set --sanctions full.txt --allow-removal 1").expect_success();
    assert_eq!(get_status(cluster)["pending_policy_changes"], pending);
    let command = "policy set --limits b.csv --config cluster/operators/f07.toml --output json";
    let change = cluster.run_offline(command).expect_json();
    assert_eq!([&change["version"], &change["sanctions_key_count"]], [5, 2000]);
    assert_eq!(change["change"], pending[0]["change"]);
    // Its limits are in force, but the list that it names is not.
    assert_eq!(process.0.wait().unwrap().code(), Some(1));

    let (mut process, _) = start_approval(cluster, "--minimum-size-class 8");
    cluster.run_command("policy set --minimum-size-class 6").expect_success();
    assert_eq!(process.0.wait().unwrap().code(), Some(1));
    assert_eq!(get_status(cluster)["pending_policy_changes"], json!([]));
}

fn check_motions(cluster: &TestCluster) {
    let command = "schedule set --retention 400d";
    let mut approval =
        cluster.build_command(&format!("{command} --config cluster/operators/f03.toml"));
    let _process = BackgroundProcess::spawn(&mut approval, &cluster.get_path("approval.out"));
    let pending = wait_until("the motion is pending", || {
        get_status(cluster)["pending_motions"].get(0).cloned()
    });
    assert_eq!(pending["description"], "set the schedule: retention 400d");
    assert_eq!(pending["approvals"], json!(["f03"]));
    cluster.run_command(command).expect_success();
    assert_eq!(get_status(cluster)["decisions"][0]["description"], pending["description"]);
}

#[test]
fn changes_are_previewed_guarded_and_approved_independently() {
    let cluster = TestCluster::start(1);
    check_list_updates(&cluster);
    check_concurrent_changes(&cluster);
    check_motions(&cluster);
    assert_eq!(cluster.run_command("web --member m02").expect_json()["member"], "m02");
    assert_eq!(cluster.run_command("cluster down").expect_json()["state"], "stopped");
}
