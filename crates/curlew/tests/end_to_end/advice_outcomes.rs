//! An advice has one outcome, and each retry gets it.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use curlew::cluster::{Node, Role};
use rustix::fs::{CWD, FileType, Mode, mknodat};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::advice::get_complete_receipts;
use crate::gateway_files::{read_files, replace_files};
use crate::harness::disks::{list_nodes, prune_blocks, read_metric};
use crate::harness::{Execution, TestCluster, select_columns, wait_until};

/// Returns the compact advices of `count` payments from m01 to m02.
fn create_advices(cluster: &TestCluster, count: usize) -> Vec<Value> {
    let create_row = |id| format!("p{id},m01,m02,D1,C1,5.00,EUR,2027-01-08");
    cluster.write_payments("p.csv", &Vec::from_iter((0..count).map(create_row)));
    cluster.run_command("submit p.csv --wait").expect_success();
    cluster.run_command("advice create p.csv --all --compact").expect_rows()
}

fn verify_with_key(cluster: &TestCluster, document: &Value, key: &str) -> Execution {
    cluster.write_file("advice.json", document.to_string());
    cluster.run_command(&format!("advice verify advice.json --idempotency-key {key}"))
}

fn get_receipts(cluster: &TestCluster, document: &Value, key: &str) -> Vec<Value> {
    get_complete_receipts(|| verify_with_key(cluster, document, key).expect_rows())
}

fn get_node(cluster: &TestCluster, name: &str) -> Node {
    cluster.open_cluster().get_node(name).unwrap().clone()
}

/// Kills the gateway of m02, calls `modify_files`, and starts it again.
fn crash_receiver(cluster: &TestCluster, modify_files: impl FnOnce()) {
    get_node(cluster, "m02").pid_file().send_signal(Signal::KILL).unwrap();
    cluster.run_command("cluster stop m02").expect_success();
    modify_files();
    cluster.run_command("cluster start m02").expect_success();
}

/// Returns a function that reverts both advice logs of the running `gateway` to their present state.
pub fn snapshot_logs(gateway: &Node) -> impl FnOnce() + use<> {
    let directories = [
        gateway.data_directory().join("accepted-advices"),
        gateway.directory.join("advice-mirror"),
    ];
    gateway.pid_file().send_signal(Signal::STOP).unwrap();
    let snapshots = directories.each_ref().map(|directory| read_files(directory));
    gateway.pid_file().send_signal(Signal::CONT).unwrap();
    move || directories.iter().zip(&snapshots).for_each(|(path, files)| replace_files(path, files))
}

/// Runs `cluster ACTION` for all nodes with `role`.
pub fn control_role(cluster: &TestCluster, action: &str, role: Role) {
    let names = Vec::from_iter(list_nodes(cluster, role).into_iter().map(|it| it.name));
    cluster.run_command(&format!("cluster {action} {}", names.join(" "))).expect_success();
}

#[test]
fn revert_is_a_loss_although_no_ledger_node_has_the_counter() {
    let cluster = TestCluster::start(1);
    let advices = create_advices(&cluster, 3);
    let mut receipt = verify_with_key(&cluster, &advices[2], "a").expect_json();
    let revert_logs = snapshot_logs(&get_node(&cluster, "m02"));
    control_role(&cluster, "stop", Role::Ledger);
    verify_with_key(&cluster, &advices[1], "b").expect_success();

    control_role(&cluster, "stop", Role::Auditor);
    receipt[0]["reaudits_incomplete"] = json!(true);
    assert_eq!(verify_with_key(&cluster, &advices[2], "a").expect_json(), receipt);
    let isolated = verify_with_key(&cluster, &advices[0], "c");
    get_node(&cluster, "m02").pid_file().send_signal(Signal::KILL).unwrap();
    cluster.run_command("cluster down").expect_success();
    revert_logs();
    cluster.run_command("cluster up").expect_success();
    verify_with_key(&cluster, &advices[1], "d").expect_error(&["409", "restore-advices"]);
    isolated.expect_error(&["503"]);
}

#[test]
fn revert_is_a_loss_although_every_ledger_node_has_lost_its_counters() {
    let cluster = TestCluster::start(1);
    let advices = create_advices(&cluster, 2);
    let delete_counters = || {
        control_role(&cluster, "stop", Role::Ledger);
        for node in list_nodes(&cluster, Role::Ledger) {
            fs::remove_file(node.data_directory().join("advice-counters")).unwrap();
        }
        control_role(&cluster, "start", Role::Ledger);
    };
    // A graceful stop needs no counter.
    cluster.run_command("cluster stop m02").expect_success();
    delete_counters();
    cluster.run_command("cluster start m02").expect_success();
    verify_with_key(&cluster, &advices[0], "a").expect_success();

    let revert_logs = snapshot_logs(&get_node(&cluster, "m02"));
    verify_with_key(&cluster, &advices[1], "a").expect_success();
    crash_receiver(&cluster, || {
        revert_logs();
        delete_counters();
    });
    verify_with_key(&cluster, &advices[1], "b").expect_error(&["409", "restore-advices"]);
}

#[test]
fn command_and_api_share_a_key_that_ends_in_a_number() {
    let cluster = TestCluster::start(1);
    let (advices, client) = (create_advices(&cluster, 3), cluster.create_client("m02"));
    let verify_by_api = |advice: &Value, key| {
        let advice = serde_json::from_value(advice.clone()).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(client.verify_advices(&[&advice], key)).unwrap().remove(0).unwrap();
    };
    verify_with_key(&cluster, &advices[0], "MSG/17").expect_success();
    verify_by_api(&advices[0], "MSG/17");
    // Release 0.4.0 of the command sent the second key.
    for (advice, key) in advices[1..].iter().zip(["MSG/17", "MSG/17/0"]) {
        verify_by_api(advice, key);
        verify_with_key(&cluster, advice, "MSG/17").expect_success();
    }
}

#[test]
fn revert_of_both_logs_fails_closed_and_a_kill_does_not() {
    let cluster = TestCluster::start(1);
    let (advices, receiver) = (create_advices(&cluster, 4), get_node(&cluster, "m02"));
    verify_with_key(&cluster, &advices[3], "d/0").expect_success();
    verify_with_key(&cluster, &advices[3], "d").expect_error(&["presented before"]);
    verify_with_key(&cluster, &advices[0], "a").expect_success();
    crash_receiver(&cluster, || ());

    let revert_logs = snapshot_logs(&receiver);
    let expected = get_receipts(&cluster, &advices[1], "b");
    crash_receiver(&cluster, || {
        revert_logs();
        // The counters outlast a restart of the ledger nodes.
        for action in ["stop", "start"] {
            control_role(&cluster, action, Role::Ledger);
        }
    });
    verify_with_key(&cluster, &advices[1], "c").expect_error(&["409", "restore-advices"]);

    let [first, second] = [0, 1].map(|index| &advices[index]["position"]);
    crash_receiver(&cluster, || {
        let restore_advices = |content: String| {
            cluster.write_file("accepted.csv", content);
            cluster.run_offline(
                "gateway restore-advices accepted.csv --config cluster/nodes/m02/config.toml",
            )
        };
        restore_advices("1,234".into()).expect_error(&["line 1", "2 columns"]);
        restore_advices(format!("position,idempotency_key\n{first},\n{second},b\n"))
            .expect_success();
    });
    verify_with_key(&cluster, &advices[1], "c").expect_error(&["presented before"]);
    assert_eq!(get_receipts(&cluster, &advices[1], "b"), expected);
    verify_with_key(&cluster, &json!([advices[0], advices[2]]), "a").expect_success();
}

#[test]
fn receipts_outlast_a_closed_stdout_an_invalid_item_an_index_rebuild_and_pruning() {
    let cluster = TestCluster::start(1);
    // More than one request holds.
    let mut advices = create_advices(&cluster, 1102);
    let [unexpired, expired] = [(); 2].map(|()| advices.pop().unwrap());
    cluster.write_file("advices.json", json!(advices).to_string());
    let (_, closed_pipe) = std::io::pipe().unwrap();
    let mut command = cluster.build_cluster_command("advice verify advices.json");
    let stderr = Execution::from_command(command.stdout(Stdio::from(closed_pipe))).stderr;
    let key = stderr.split("--idempotency-key ").nth(1).expect("stderr names the key");
    let key = key.split_whitespace().next().unwrap();
    let expected = get_receipts(&cluster, &json!(advices), key);

    // The invalid documents move the others to different requests.
    let mut invalid = [(); 4].map(|()| advices[0].clone());
    invalid[0]["opening"] = json!("abc");
    invalid[1]["unknown"] = json!(1);
    invalid[2]["payment"]["counterparty"] = json!("m99");
    invalid[3] = json!(7);
    let rows = get_complete_receipts(|| {
        let rows = verify_with_key(&cluster, &json!([&invalid[..], &advices].concat()), key);
        serde_json::from_str(&rows.expect_error(&["4 of 1104"])).unwrap()
    });
    assert_eq!(select_columns(&rows[..4], &["valid"]), [[false]; 4]);
    assert!(rows[4..] == expected, "the receipts differ");

    // An empty gateway starts from a segment that ends after block 256.
    let (ledger, mut id) = (get_node(&cluster, "f01-ledger"), 0);
    wait_until("the ledger has 300 blocks", || {
        let rows = [(); 30].map(|()| {
            id += 1;
            format!("later{id},m03,m01,D1,C1,5.00,EUR,2027-01-08")
        });
        cluster.write_payments("later.csv", &rows);
        cluster.run_command("submit later.csv --wait --rate 30").expect_success();
        read_metric(&ledger, "curlew_ledger_height").filter(|&height| height > 300)
    });
    cluster.write_file("list.txt", "C2");
    cluster.run_command("policy set --sanctions list.txt --allow-large-removal").expect_success();
    wait_until("the segment is certified", || {
        read_metric(&ledger, "curlew_segment_height").filter(|&height| height > 300)
    });
    let index_directory = get_node(&cluster, "m02").data_directory().join("index");
    crash_receiver(&cluster, || fs::remove_dir_all(index_directory).unwrap());
    verify_with_key(&cluster, &unexpired, "new").expect_success();

    prune_blocks(&cluster);
    assert!(get_receipts(&cluster, &json!(advices), key) == expected);
    verify_with_key(&cluster, &advices[0], "other").expect_error(&["presented before"]);
    advices[0]["payment"]["amount"] = json!("6.00");
    verify_with_key(&cluster, &advices[0], key).expect_error(&["does not open"]);
    verify_with_key(&cluster, &expired, key).expect_error(&["version 3, expected 2"]);
}

#[test]
fn receipt_has_the_latest_reaudit_also_for_a_retry_and_after_a_start_from_a_segment() {
    let cluster = TestCluster::start(1);
    let advices = create_advices(&cluster, 3);
    let verify_advice = |advice: &Value| {
        let rows = get_receipts(&cluster, advice, "a");
        json!(select_columns(&rows, &["sanctions", "sanctions_reaudit", "reaudits_incomplete"])[0])
    };
    assert_eq!(verify_advice(&advices[0]), json!(["pass", null, false]));
    cluster.write_file("list.txt", "C1");
    cluster.run_command("policy set --sanctions list.txt --allow-large-removal").expect_success();
    cluster.run_command("reaudit --rule sanctions --wait").expect_success();
    let expected = json!(["pass", "fail", false]);
    for advice in &advices[..2] {
        assert_eq!(verify_advice(advice), expected);
    }

    // Only a segment then has the re-audit's verdicts.
    let certified = cluster.run_command("advice create p.csv --payment-id p2").expect_json();
    prune_blocks(&cluster);
    let index_directory = get_node(&cluster, "m02").data_directory().join("index");
    crash_receiver(&cluster, || fs::remove_dir_all(index_directory).unwrap());
    assert_eq!(verify_advice(&certified), expected);
}

#[tokio::test]
async fn client_gets_the_receipt_after_cancelled_calls() {
    let cluster = TestCluster::start(1);
    let advice = serde_json::from_value(create_advices(&cluster, 1).remove(0)).unwrap();
    let client = cluster.create_client("m02");
    for timeout_ms in 1.. {
        let call = client.verify_advice(&advice);
        if let Ok(result) = tokio::time::timeout(Duration::from_millis(timeout_ms), call).await {
            result.unwrap();
            break;
        }
    }
    assert!(
        client.verify_advice(&advice).await.unwrap_err().to_string().contains("presented before")
    );
}

#[test]
fn stalled_disk_of_one_process_stops_no_advice() {
    let cluster = TestCluster::create();
    let up_arguments = TestCluster::format_up_arguments(1);
    cluster.run_command(&format!("{up_arguments} --gateways-per-member 3")).expect_success();
    let (advices, stalled) = (create_advices(&cluster, 3), get_node(&cluster, "m02"));
    // Opening a FIFO blocks like a write to a hung mount. A merge may be using one of the names.
    for flush_count in 0..20 {
        let path = stalled.directory.join(format!("advice-mirror/{flush_count}.tmp"));
        let _ = mknodat(CWD, path, FileType::Fifo, Mode::RWXU, 0);
    }
    for advice in &advices {
        let expected = get_receipts(&cluster, advice, "a");
        verify_with_key(&cluster, advice, "b").expect_error(&["presented before"]);
        assert_eq!(get_receipts(&cluster, advice, "a"), expected);
    }
    let log = fs::read_to_string(stalled.directory.join("node.log")).unwrap();
    assert!(log.contains("a write to the advice log has taken"), "{log}");
    stalled.pid_file().send_signal(Signal::KILL).unwrap();
}

#[test]
fn advice_with_an_unassigned_position_affects_only_itself() {
    let cluster = TestCluster::start(1);
    let mut advices = create_advices(&cluster, 2);
    advices[0]["position"] = json!(1000);
    let rows = verify_with_key(&cluster, &json!(advices), "a").expect_error(&["1 of 2"]);
    let rows: Vec<Value> = serde_json::from_str(&rows).unwrap();
    assert_eq!(select_columns(&rows, &["valid"]), [[false], [true]]);
}

#[test]
fn paused_collectors_of_the_counters_stop_no_advice() {
    let cluster = TestCluster::start(1);
    let advices = create_advices(&cluster, 3);
    verify_with_key(&cluster, &advices[0], "a").expect_success();
    let signal_auditors = |signal| {
        for auditor in list_nodes(&cluster, Role::Auditor) {
            auditor.pid_file().send_signal(signal).unwrap();
        }
    };
    signal_auditors(Signal::STOP);
    let execution = verify_with_key(&cluster, &advices[1], "b");
    signal_auditors(Signal::CONT);
    execution.expect_success();
    verify_with_key(&cluster, &advices[2], "c").expect_success();
    verify_with_key(&cluster, &advices[1], "d").expect_error(&["presented before"]);
}

#[test]
fn receipt_is_incomplete_while_the_ledger_is_paused_and_its_retry_is_complete() {
    let cluster = TestCluster::start(1);
    let advices = create_advices(&cluster, 2);
    get_receipts(&cluster, &advices[0], "a");
    let signal_ledger_nodes = |signal| {
        for node in list_nodes(&cluster, Role::Ledger) {
            node.pid_file().send_signal(signal).unwrap();
        }
    };
    signal_ledger_nodes(Signal::STOP);
    let execution = verify_with_key(&cluster, &advices[1], "b");
    signal_ledger_nodes(Signal::CONT);
    let mut expected = execution.expect_rows();
    assert_eq!(expected[0]["reaudits_incomplete"], true);
    expected[0]["reaudits_incomplete"] = json!(false);
    assert_eq!(get_receipts(&cluster, &advices[1], "b"), expected);
}

#[test]
#[should_panic(expected = "the receipt omits the failure")]
fn known_issue_receipt_without_the_ledger_shows_no_pass_that_a_reaudit_has_replaced() {
    let cluster = TestCluster::start(1);
    let advices = create_advices(&cluster, 1);
    let has_failure = |receipts: Vec<Value>| json!(receipts).to_string().contains("\"fail\"");
    assert!(!has_failure(get_receipts(&cluster, &advices[0], "a")));
    cluster.write_file("list.txt", "C1\n");
    cluster.run_command("policy set --sanctions list.txt").expect_success();
    // The paused gateway cannot reconnect to the restarted ledger nodes, so it misses the re-audit.
    let receiver = get_node(&cluster, "m02").pid_file();
    receiver.send_signal(Signal::STOP).unwrap();
    control_role(&cluster, "stop", Role::Ledger);
    control_role(&cluster, "start", Role::Ledger);
    cluster.run_command("reaudit --rule sanctions --wait").expect_success();
    control_role(&cluster, "stop", Role::Ledger);
    receiver.send_signal(Signal::CONT).unwrap();
    let execution = verify_with_key(&cluster, &advices[0], "a");
    control_role(&cluster, "start", Role::Ledger);
    assert!(has_failure(get_receipts(&cluster, &advices[0], "a")));
    if execution.exit_code == Some(0) {
        assert!(has_failure(execution.expect_rows()), "the receipt omits the failure");
    }
}
