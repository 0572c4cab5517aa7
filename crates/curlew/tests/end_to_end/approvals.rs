//! Late, repeated and corrected commands of 7 firms, whose quorum is 5.

use std::net::TcpListener;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{BackgroundProcess, Execution, TestCluster, wait_until};
use crate::membership::submit_payments;

fn format_command(command: &str, firms: RangeInclusive<u8>) -> String {
    let configs =
        String::from_iter(firms.map(|it| format!(" --config cluster/operators/f0{it}.toml")));
    format!("{command} --output json{configs}")
}

pub fn run_for_firms(cluster: &TestCluster, command: &str, firms: RangeInclusive<u8>) -> Execution {
    cluster.run_offline(&format_command(command, firms))
}

/// Returns the approvers of each pending motion and policy change.
fn list_approvals(cluster: &TestCluster) -> Vec<Value> {
    let status = run_for_firms(cluster, "status", 1..=1).expect_json();
    let pending =
        ["pending_motions", "pending_policy_changes"].map(|key| status[key].as_array().unwrap());
    pending.into_iter().flatten().map(|it| it["approvals"].clone()).collect()
}

/// Starts `command` for f02 to f05, and waits until their approvals are pending.
pub fn start_approval(cluster: &TestCluster, command: &str) -> BackgroundProcess {
    let mut command = cluster.build_command(&format_command(command, 2..=5));
    let process =
        BackgroundProcess::spawn(command.stderr(Stdio::null()), &cluster.get_path("approval.out"));
    wait_until("4 firms have approved", || {
        (list_approvals(cluster) == [json!(["f02", "f03", "f04", "f05"])]).then_some(())
    });
    process
}

fn check_corrections(cluster: &TestCluster, option: &str, values: [&str; 3]) {
    let [current, first, second] = values.map(|value| format!("{option} {value}"));
    let mut process = start_approval(cluster, &second);
    run_for_firms(cluster, &current, 1..=5).expect_success();
    assert_eq!(list_approvals(cluster), [] as [Value; 0], "{current} withdraws the approvals");
    assert_eq!(process.0.wait().unwrap().code(), Some(1));

    run_for_firms(cluster, &first, 1..=5).expect_success();
    cluster.run_command(&second).expect_success();
    let execution = run_for_firms(cluster, &first, 1..=7);
    let supersede_option = execution.stderr.rsplit('`').nth(1).unwrap_or_default().to_owned();
    execution.expect_error(&["repeats an earlier command", "--supersede"]);
    run_for_firms(cluster, &second, 7..=7).expect_success();
    run_for_firms(cluster, &format!("{first} {supersede_option}"), 1..=5).expect_success();
    run_for_firms(cluster, &first, 7..=7).expect_success();
}

/// One firm names the `current` value and an `other` change. `replacement` passes before that change does.
fn check_concurrent_change(
    cluster: &TestCluster,
    command: &str,
    current: &str,
    replacement: &str,
    other: &str,
) {
    let mut waiting =
        cluster.build_command(&format_command(&format!("{command} {current} {other}"), 7..=7));
    let mut process =
        BackgroundProcess::spawn(waiting.stderr(Stdio::null()), &cluster.get_path("approval.out"));
    wait_until("f07 has approved", || (list_approvals(cluster) == [json!(["f07"])]).then_some(()));
    run_for_firms(cluster, &format!("{command} {replacement}"), 1..=5).expect_success();
    run_for_firms(cluster, &format!("{command} {other}"), 1..=4).expect_success();
    let status = wait_until("the command exits", || process.0.try_wait().unwrap());
    assert_eq!(status.code(), Some(1), "{command}");
}

#[test]
fn waiting_schedule_command_fails_if_one_of_its_values_is_replaced() {
    let cluster = TestCluster::start(1);
    check_concurrent_change(
        &cluster,
        "schedule set",
        "--retention never",
        "--retention 400d",
        "--refresh-interval 50d",
    );
}

#[test]
fn waiting_policy_command_fails_if_one_of_its_values_is_replaced() {
    let cluster = TestCluster::start(1);
    cluster.write_file("list.txt", "SUSPECT\n");
    check_concurrent_change(
        &cluster,
        "policy set",
        "--minimum-size-class 2",
        "--minimum-size-class 6",
        "--sanctions list.txt",
    );
}

fn check_late_jobs(cluster: &TestCluster) {
    submit_payments(cluster, 1);
    let command = "reaudit --rule sanctions --wait";
    let rows = run_for_firms(cluster, command, 1..=5).expect_rows();
    submit_payments(cluster, 2);
    for firm in [1, 7] {
        assert_eq!(run_for_firms(cluster, command, firm..=firm).expect_rows(), rows);
    }

    let get_campaign = |firms| {
        let report = run_for_firms(cluster, "refresh --wait", firms).expect_json();
        report["campaigns"][0]["id"].as_u64().unwrap()
    };
    drop(start_approval(cluster, "refresh"));
    let first = get_campaign(6..=6);
    assert_eq!([2..=2, 7..=7].map(get_campaign), [first; 2]);
    assert!(get_campaign(2..=6) > first);
}

fn check_replacements(cluster: &TestCluster) {
    cluster
        .run_offline(
            "init firm f01 --directory f01 --ledger 127.0.0.1:7000 --auditor 127.0.0.1:7100",
        )
        .expect_success();
    // The joiner never starts, so nodes dial a listener that does not answer.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    cluster
        .run_offline(&format!("init auditor f01-b --directory f01 --address {address}"))
        .expect_success();
    let [other_firm, command] = ["f02-a1", "f01-a1"]
        .map(|it| format!("auditor replace {it} --part f01/nodes/f01-b/public.json"));
    run_for_firms(cluster, &other_firm, 1..=5)
        .expect_error(&["auditor of f01, expected one of f02"]);

    let mut process = start_approval(cluster, &format!("{command} --wait"));
    run_for_firms(cluster, &command, 6..=6).expect_success();
    run_for_firms(cluster, "auditor remove f01-b", 1..=5).expect_success();
    assert_eq!(wait_until("the command exits", || process.0.try_wait().unwrap()).code(), Some(1));
    run_for_firms(cluster, &command, 7..=7).expect_error(&["would refuse"]);
    run_for_firms(cluster, "auditor add --firm f01 --part f01/nodes/f01-b/public.json", 1..=5)
        .expect_error(&["admit it again"]);
}

fn measure_allocated_bytes(path: &Path) -> u64 {
    let children = path.read_dir().into_iter().flatten().flatten();
    let own_bytes = path.metadata().map_or(0, |metadata| 512 * metadata.blocks());
    own_bytes + children.map(|entry| measure_allocated_bytes(&entry.path())).sum::<u64>()
}

#[test]
fn waiting_command_uploads_its_policy_once() {
    const KEY_COUNT: u64 = 500_000;
    let cluster = TestCluster::start(1);
    cluster.write_file(
        "list.txt",
        String::from_iter((0..KEY_COUNT).map(|it| format!("LISTED{it:014}\n"))),
    );
    let _process = start_approval(&cluster, "policy set --sanctions list.txt");
    let measure_growth = || {
        let directory = cluster.get_path("cluster/nodes/f01-ledger/data");
        let initial_bytes = measure_allocated_bytes(&directory);
        // A repetition every 5 s would fall into each such interval.
        std::thread::sleep(Duration::from_secs(8));
        measure_allocated_bytes(&directory).saturating_sub(initial_bytes)
    };
    // The first upload, or a snapshot that includes it, can fall into an interval too.
    assert!((0..5).any(|_| measure_growth() < 4 * KEY_COUNT), "the ledger grows by the policy");

    let mut command = cluster
        .build_command(&format_command("policy set --minimum-size-class 6 --timeout 300", 2..=5));
    let _other =
        BackgroundProcess::spawn(command.stderr(Stdio::null()), &cluster.get_path("other.out"));
    wait_until("both changes are pending", || (list_approvals(&cluster).len() == 2).then_some(()));
    assert!((0..3).any(|_| measure_growth() < 4 * KEY_COUNT), "the uploads replace each other");
}

#[test]
fn commands_take_effect_only_as_the_latest_of_a_quorum() {
    let cluster = TestCluster::start(1);
    check_corrections(&cluster, "schedule set --retention", ["never", "400d", "500d"]);
    check_corrections(&cluster, "policy set --minimum-size-class", ["2", "6", "8"]);
    check_late_jobs(&cluster);
    check_replacements(&cluster);

    let keys = cluster.run_offline("init key ledger.key --ledger").expect_success();
    let (ledger_key, consensus_key) = keys.split_once('\n').unwrap();
    let operator_key = cluster.run_offline("init key operator.key").expect_success();
    let command =
        format!("firm rotate-keys f07 --ledger-key {ledger_key} --consensus-key {consensus_key}");
    run_for_firms(&cluster, &command, 1..=5).expect_success();
    run_for_firms(&cluster, &format!("{command} --operator-key {operator_key}"), 1..=7)
        .expect_success();
    let rows = run_for_firms(&cluster, "firm list", 1..=1).expect_rows();
    assert_eq!(rows[6]["operator_key"], operator_key.trim());
}

#[test]
fn owner_repeats_the_rotation_of_its_operator_key_only_while_that_is_in_force() {
    let cluster = TestCluster::start(1);
    let [first_key, second_key] = ["first.key", "cluster/operators/second.key"]
        .map(|file| cluster.run_offline(&format!("init key {file}")).expect_success());
    let first = format!("firm rotate-operator-key f01 --public-key {first_key}");
    run_for_firms(&cluster, &first, 2..=6).expect_success();
    // Ledger nodes serve a replaced key for 3 s, and refuse its connections afterwards.
    let late_report = run_for_firms(&cluster, &first, 1..=1).expect_json();
    std::thread::sleep(Duration::from_secs(4));
    assert_eq!(run_for_firms(&cluster, &first, 1..=1).expect_json(), late_report);

    let keys = cluster.run_offline("init key ledger.key --ledger").expect_success();
    let keys = keys.replacen('\n', " --consensus-key ", 1);
    let second = format!("firm rotate-keys f01 --ledger-key {keys} --operator-key {second_key}");
    run_for_firms(&cluster, &second, 2..=6).expect_success();
    run_for_firms(&cluster, &second, 1..=1).expect_success();
    run_for_firms(&cluster, &format!("{second} --wait"), 1..=1).expect_success();
    run_for_firms(&cluster, &format!("{first} --timeout 5"), 1..=1).expect_error(&["operator"]);
}

#[test]
fn move_of_a_ledger_node_to_its_addresses_withdraws_another() {
    let cluster = TestCluster::start(1);
    let firm = cluster.run_command("firm list").expect_rows().remove(0);
    let [ledger, consensus] =
        ["ledger_address", "consensus_address"].map(|key| firm[key].as_str().unwrap());
    let format_move = |ledger| format!("firm move f01 --ledger {ledger} --consensus {consensus}");
    run_for_firms(&cluster, &format_move(ledger), 1..=5).expect_success();
    let _process = start_approval(&cluster, &format_move("f01.invalid:7000"));
    run_for_firms(&cluster, &format_move(ledger), 1..=5).expect_success();
    assert_eq!(list_approvals(&cluster), [] as [Value; 0]);
}

#[test]
fn removed_member_is_not_reported_as_added() {
    let cluster = TestCluster::start(1);
    cluster
        .run_offline("init member m09 --directory m09 --gateway 127.0.0.1:7400")
        .expect_success();
    let addition = "member add --part m09/public.json";
    for command in [addition, addition, "member remove m09"] {
        run_for_firms(&cluster, command, 1..=5).expect_success();
    }
    run_for_firms(&cluster, addition, 1..=5).expect_error(&["admit it again"]);
}

#[test]
fn concurrent_commands_with_one_key_succeed_with_a_bare_quorum() {
    let cluster = TestCluster::create();
    let arguments = format!("{} --round-trip-ms 100", TestCluster::format_up_arguments(1));
    cluster.run_command(&arguments).expect_success();
    submit_payments(&cluster, 1);
    cluster.run_command("cluster stop f06-ledger f07-ledger").expect_success();
    let _followers = [(); 8].map(|()| {
        let mut command = cluster.build_command(&format_command("verdicts --follow", 1..=1));
        BackgroundProcess::spawn(&mut command, &cluster.get_path("follow.out"))
    });
    let commands = ["verdicts", "status", "holders", "schedule set --retention never"];
    std::thread::scope(|scope| {
        for command in commands.repeat(3) {
            scope.spawn(|| run_for_firms(&cluster, command, 1..=1).expect_success());
        }
    });
}

#[test]
fn repeated_limits_undo_no_correction_after_a_member_has_left() {
    let cluster = TestCluster::start(1);
    let set_limits = |rows: &str| {
        let header = "member,counterparty,currency,transaction_limit,daily_limit";
        cluster.write_file("limits.csv", format!("{header}\n{rows}\n"));
        run_for_firms(&cluster, "policy set --limits limits.csv", 1..=5)
    };
    set_limits("*,*,EUR,2000,9000").expect_success();
    set_limits("*,*,EUR,200,9000\nm03,*,EUR,100,9000").expect_success();
    run_for_firms(&cluster, "member remove m03 --wait", 1..=5).expect_success();
    set_limits("*,*,EUR,2000,9000").expect_error(&["repeats an earlier command"]);
    set_limits("*,*,EUR,300,9000").expect_success();
}

#[test]
fn limits_that_are_set_during_a_removal_keep_the_rows_of_the_leaver() {
    let cluster = TestCluster::start(1);
    let set_limits = |rows: &str| {
        let header = "member,counterparty,currency,transaction_limit,daily_limit";
        cluster.write_file("limits.csv", format!("{header}\n{rows}\n"));
        run_for_firms(&cluster, "policy set --limits limits.csv", 1..=5).expect_json()
    };
    set_limits("*,*,EUR,200,9000\nm03,*,EUR,100,9000");
    std::thread::scope(|scope| {
        scope.spawn(|| run_for_firms(&cluster, "member remove m03", 1..=5).expect_success());
        wait_until("m03 is leaving", || {
            let members = cluster.run_command("member list").expect_rows();
            (members[2]["status"] == "leaving").then_some(())
        });
        assert_eq!(set_limits("*,*,EUR,300,9000")["limit_row_count"], 2);
    });
}

#[test]
fn withdrawn_limits_undo_no_correction_after_a_member_has_left() {
    let cluster = TestCluster::start(1);
    let header = "member,counterparty,currency,transaction_limit,daily_limit";
    cluster.write_file("wrong.csv", format!("{header}\n*,*,EUR,2000,9000\n"));
    cluster.write_file("correct.csv", format!("{header}\n*,*,EUR,200,9000\nm03,*,EUR,100,9000\n"));
    let command = "policy set --limits wrong.csv";
    drop(start_approval(&cluster, command));
    run_for_firms(&cluster, "policy set --limits correct.csv", 1..=7).expect_success();
    run_for_firms(&cluster, "member remove m03 --wait", 1..=7).expect_success();
    let repetition = run_for_firms(&cluster, command, 2..=6);
    assert_ne!(repetition.exit_code, Some(0), "the withdrawn limits replace their correction");
    repetition.expect_error(&["repeats an earlier command"]);
}
