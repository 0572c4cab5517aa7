//! Commands with several steps are killed between them, and run again.

use std::fs::File;
use std::process::Stdio;

use curlew::cluster::Role;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{BackgroundProcess, TestCluster, Workspace, select_columns, wait_until};
use crate::membership::{PAYMENT_COUNT, submit_payments, wait_for_seven_holders};

fn get_roster_version(cluster: &TestCluster) -> u32 {
    cluster.open_cluster().network().roster_id().version
}

/// Kills the command `arguments` as soon as `condition` holds. The command is paused while that is
/// evaluated, and runs for a millisecond in between.
fn kill_command_when(cluster: &TestCluster, arguments: &str, condition: impl Fn() -> bool) {
    let mut command = cluster.build_cluster_command(arguments);
    let output_file = cluster.get_path("interrupted.out");
    let mut process = BackgroundProcess::spawn(command.stderr(Stdio::null()), &output_file);
    let pid = rustix::process::Pid::from_child(&process.0);
    loop {
        assert!(process.0.try_wait().unwrap().is_none(), "`{arguments}` ended before the kill");
        rustix::process::kill_process(pid, Signal::STOP).unwrap();
        if condition() {
            process.stop_process(Signal::KILL);
            return;
        }
        rustix::process::kill_process(pid, Signal::CONT).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}

/// Kills the command `arguments` once its motion has changed the roster.
fn kill_command_after_motion(cluster: &TestCluster, arguments: &str) {
    let version = get_roster_version(cluster);
    kill_command_when(cluster, arguments, || get_roster_version(cluster) > version);
}

fn wait_until_all_ready(cluster: &TestCluster) {
    wait_until("every node is ready", || {
        let status = cluster.run_command("cluster status").expect_json();
        status["nodes"].as_array().unwrap().iter().all(|node| node["ready"] == true).then_some(())
    });
}

fn count_key_files(cluster: &TestCluster, node: &str) -> usize {
    let entries = cluster.get_path(format!("cluster/nodes/{node}")).read_dir().unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.starts_with("node") && name.ends_with(".key")).count()
}

#[test]
fn interrupted_start_and_rotations_finish_when_run_again() {
    let (cluster, up) = (TestCluster::create(), TestCluster::format_up_arguments(1));
    for file in ["f03-ledger/node.key", "f02-a1/node.pid", "f01-ledger/data/policies"] {
        kill_command_when(&cluster, &up, || cluster.get_path("cluster/nodes").join(file).exists());
    }
    cluster.run_command(&up).expect_success();
    let first = submit_payments(&cluster, 1);

    // The lock holds each command before the restart of its node.
    let lock = File::open(cluster.get_path("cluster/cluster.lock")).unwrap();
    lock.lock().unwrap();
    kill_command_after_motion(&cluster, "gateway rotate-key m01");
    kill_command_after_motion(&cluster, "firm rotate-keys f01");
    lock.unlock().unwrap();
    let rows = cluster.run_command("firm list --timeout 30").expect_rows();
    assert_eq!(cluster.run_command("firm rotate-keys f01").expect_json()["ledger_epoch"], 1);
    let version = get_roster_version(&cluster);
    assert_eq!(
        cluster.run_command("gateway rotate-key m01").expect_json()["roster_version"],
        version
    );
    assert_eq!(cluster.run_command("firm list").expect_rows(), rows);
    wait_until_all_ready(&cluster);

    kill_command_when(&cluster, "firm rotate-keys f02", || {
        count_key_files(&cluster, "f02-ledger") == 2
    });
    cluster.run_command("firm rotate-operator-key f03").expect_success();
    assert_eq!(cluster.run_command("firm rotate-keys f02").expect_json()["ledger_epoch"], 2);

    // A start finishes a rotation too.
    lock.lock().unwrap();
    kill_command_after_motion(&cluster, "firm rotate-keys f03");
    lock.unlock().unwrap();
    cluster.run_command("cluster down").expect_success();
    cluster.run_command("cluster up").expect_success();
    for node in cluster.open_cluster().nodes().iter().filter(|node| node.role == Role::Ledger) {
        assert_eq!(count_key_files(&cluster, &node.name), 1, "{}", node.name);
    }
    assert_eq!(submit_payments(&cluster, 1)["claims"]["position"], first["claims"]["position"]);
    submit_payments(&cluster, 2);
}

#[test]
fn interrupted_commands_keep_the_policy_and_the_keys_of_all_replicas() {
    let cluster = TestCluster::create();
    let up = format!("{} --gateways-per-member 2", TestCluster::format_up_arguments(1));
    cluster.write_file("list.txt", "SUSPECT\n");
    cluster.run_command(&format!("{up} --sanctions list.txt")).expect_success();

    let lock = File::open(cluster.get_path("cluster/cluster.lock")).unwrap();
    lock.lock().unwrap();
    kill_command_after_motion(&cluster, "gateway rotate-key m01");
    lock.unlock().unwrap();
    // This installs the key in the first replica only.
    cluster.run_command("cluster start m01").expect_success();
    let expected = json!([get_roster_version(&cluster), 1]);
    let report = cluster.run_command("gateway rotate-key m01").expect_json();

    // A first `cluster up` that is killed leaves no such file.
    std::fs::remove_file(cluster.open_cluster().layout().policy_marker_file()).unwrap();
    cluster.run_command("cluster up").expect_success();
    let status = cluster.run_command("status").expect_json();
    assert_eq!(json!([report["roster_version"], status["policy_version"]]), expected);
    submit_payments(&cluster, 1);
}

#[test]
fn interrupted_changes_of_membership_happen_once() {
    let cluster = TestCluster::start(1);
    submit_payments(&cluster, 1);
    wait_for_seven_holders(&cluster, PAYMENT_COUNT);
    let run_twice = |arguments: &str| -> Value {
        kill_command_after_motion(&cluster, arguments);
        cluster.run_command(arguments).expect_json()
    };
    assert_eq!(run_twice("auditor add --firm f01 --wait")["added"], json!(["f01-a2"]));
    assert_eq!(run_twice("auditor replace f02-a1 --wait")["added"], json!(["f02-a2"]));
    let report = run_twice("firm declare-lost f03 --replace --wait");
    assert_eq!(json!([report["added"], report["removed"]]), json!([["f03-a2"], ["f03-a1"]]));
    assert_eq!(run_twice("auditor remove f01-a1 --lost --wait")["removed"], json!(["f01-a1"]));
    cluster.run_command("auditor remove f01-a1 --lost").expect_error(&["already retired"]);
    assert_eq!(run_twice("firm add --wait")["firm"], "f08");
    assert_eq!(run_twice("firm remove f04 --wait")["status"], "retired");

    let mut rows = cluster.run_command("auditor list").expect_rows();
    rows.retain(|row| row["status"] != "retired");
    let expected = ["f05-a1", "f06-a1", "f07-a1", "f01-a2", "f02-a2", "f03-a2", "f08-a1"];
    assert_eq!(select_columns(&rows, &["name"]), expected.map(|name| [name]));
    wait_until_all_ready(&cluster);
    wait_for_seven_holders(&cluster, PAYMENT_COUNT);
}

#[test]
fn auditor_whose_public_part_was_not_written_is_initialized_again() {
    let workspace = Workspace::create();
    workspace
        .run_offline("init firm f --directory f --ledger h:7000 --auditor h:7100")
        .expect_success();
    let init = |name| {
        workspace.run_offline(&format!("init auditor {name} --directory f --address h:7200"))
    };
    let part_file = workspace.get_path("f/nodes/f-a2/public.json");
    init("f-a2").expect_success();
    let part = std::fs::read(&part_file).unwrap();
    std::fs::remove_file(&part_file).unwrap();
    init("f-a2").expect_success();
    assert_eq!(std::fs::read(&part_file).unwrap(), part);
    for name in ["f-a1", "f-a2", "f-ledger"] {
        init(name).expect_error(&["in use"]);
    }
}

#[test]
fn repeated_init_removes_the_secrets_that_killed_runs_were_writing() {
    let workspace = Workspace::create();
    let arguments = "init member m --directory m --gateway h:7000 --gateway h:7100";
    let list_paths = || curlew_faults::disk::list_files(&workspace.get_path("m")).unwrap();
    workspace.run_offline(arguments).expect_success();
    let expected = list_paths();
    std::fs::remove_file(workspace.get_path("m/public.json")).unwrap();
    for path in &expected {
        if path.extension().is_some_and(|it| it == "key" || it == "token") {
            let name = format!(".{}.tmp1a2b3c", path.file_name().unwrap().display());
            std::fs::rename(path, path.with_file_name(name)).unwrap();
        }
    }
    workspace.run_offline(arguments).expect_success();
    assert_eq!(list_paths(), expected);
}

#[test]
fn interrupted_certificate_is_created_again_and_an_existing_key_is_named() {
    let workspace = Workspace::create();
    let arguments = "init certificate --directory tls --tls-name gateway.example";
    workspace.run_offline(arguments).expect_success();
    workspace.run_offline(arguments).expect_error(&["tls.key exists"]);
    // A run writes this file last.
    std::fs::remove_file(workspace.get_path("tls/tls.key")).unwrap();
    workspace.run_offline(arguments).expect_success();

    let keys = workspace.run_offline("init key next.key --ledger").expect_success();
    workspace.run_offline("init key next.key --ledger").expect_error(&Vec::from_iter(keys.lines()));
}

#[test]
fn leaver_that_retires_during_the_start_of_its_cluster_fails_no_start() {
    let cluster = TestCluster::start(2);
    submit_payments(&cluster, 1);
    // The ledger waits for the report of the stopped leaver.
    cluster.run_command("cluster stop f01-a1").expect_success();
    cluster.run_command("auditor remove f01-a1").expect_success();
    wait_until("the drain finishes", || {
        let status = cluster.run_command("status").expect_json();
        status["campaigns"].as_array()?.iter().all(|it| it["finished"] == true).then_some(())
    });
    cluster.run_command("cluster down").expect_success();

    let (local_cluster, version) = (cluster.open_cluster(), get_roster_version(&cluster));
    let [leaver, gateway] =
        ["f01-a1", "m02"].map(|it| local_cluster.get_node(it).unwrap().pid_file());
    let mut command = cluster.build_cluster_command("cluster up");
    let mut process = BackgroundProcess::spawn(&mut command, &cluster.get_path("up.out"));
    wait_until("the gateway starts", || gateway.read_pid().unwrap());
    gateway.send_signal(Signal::STOP).unwrap();
    wait_until("the leaver retires", || {
        (get_roster_version(&cluster) > version && leaver.read_pid().unwrap().is_none())
            .then_some(())
    });
    gateway.send_signal(Signal::CONT).unwrap();
    assert!(process.0.wait().unwrap().success());
}
