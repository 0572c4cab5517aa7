//! Verdicts are correct and listed in ledger order.

use std::collections::BTreeSet;
use std::process::Command;

use curlew::cluster::Role;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::disks::list_nodes;
use crate::harness::{BackgroundProcess, EXECUTABLE, TestCluster, select_columns, wait_until};

const LISTING_COLUMNS: [&str; 6] =
    ["position", "member", "well_formed", "counterparty_limit", "sanctions", "policy_version"];

#[test]
fn verdicts_equal_the_plaintext_evaluation_across_a_policy_change() {
    let cluster = TestCluster::start(2);
    cluster.generate_payments("unused.csv", 1, "--write-limits 1.csv --write-sanctions 1.txt");
    let limits = std::fs::read_to_string(cluster.get_path("1.csv")).unwrap();
    cluster.write_file("2.csv", limits + "m01,m03,USD,1000.00,9000.00\n");
    cluster.write_file("2.txt", "payer 000000000000001\n");
    let policies = [cluster.read_policy("1.csv", "1.txt"), cluster.read_policy("2.csv", "2.txt")];

    let submit_file = |seed: usize| {
        let key_count = [2, 6, 12][seed % 3];
        cluster.generate_payments(
            "p.csv",
            600,
            &format!("--seed {seed} --screening-keys {key_count}"),
        );
        let rows = cluster.run_command("submit p.csv --wait --rate 600").expect_rows();
        cluster.check_verdicts("p.csv", &rows, &policies);
        rows
    };
    let mut rows = submit_file(0);
    let mut seeds = 1..;
    let change = std::thread::scope(|scope| {
        // Files are submitted back to back for as long as the change takes.
        let change = scope.spawn(|| {
            wait_until("the second file is in progress", || {
                let holders = cluster.run_command("holders").expect_json();
                let counts = holders["transactions_by_live_holder_count"].as_object()?.values();
                (counts.filter_map(Value::as_u64).sum::<u64>() > 600).then_some(())
            });
            cluster.run_command("policy set --limits 2.csv --sanctions 2.txt").expect_json()
        });
        while !change.is_finished() {
            rows.extend(submit_file(seeds.next().unwrap()));
        }
        change.join().unwrap()
    });
    let later_rows: Vec<_> = seeds.take(2).flat_map(submit_file).collect();
    assert!(later_rows.iter().all(|row| row["policy_version"] == 2));
    rows.extend(later_rows);

    let keys = ["version", "added_limit_rows", "added_sanctions_keys", "removed_sanctions_keys"];
    assert_eq!(keys.map(|key| &change[key]), [2, 1, 1, 100_000]);
    for (version, rule) in [(1, "counterparty_limit"), (1, "sanctions"), (2, "sanctions")] {
        assert!(rows.iter().any(|row| row["policy_version"] == version && row[rule] == "fail"));
    }
    rows.sort_by_key(|row| row["position"].as_u64());
    assert!(rows.is_sorted_by_key(|row| row["policy_version"].as_u64()));

    cluster.write_file("3.txt", "XBLKGB2L\nXBLKFRPP\n");
    cluster.run_command("policy set --sanctions 3.txt --allow-removal 1").expect_success();
    let summary = cluster.run_command("policy show").expect_json();
    // A listed BIC has a second key for its IBANs. One without digits has 4 more: for names of 11
    // letters that start with it, for itself as a name with a legal form or before a given name, and for itself within other text.
    assert_eq!([&summary["version"], &summary["sanctions_key_count"]], [3, 8]);
    cluster.write_file(
        "3.csv",
        cluster.run_command("policy show --limits --output csv").expect_success(),
    );
    assert_eq!(cluster.read_policy("3.csv", "2.txt"), policies[1]);
}

#[test]
fn listing_is_in_ledger_order_and_resumes_from_any_position() {
    let cluster = TestCluster::start(1);
    cluster.generate_payments("first.csv", 500, "--seed 1");
    let mut submitted = cluster.run_command("submit first.csv --wait").expect_rows();
    submitted.sort_by_key(|row| row["position"].as_u64());
    let listed = cluster.wait_for_listing(500);
    assert_eq!(
        select_columns(&listed, &LISTING_COLUMNS),
        select_columns(&submitted, &LISTING_COLUMNS)
    );
    assert!(
        listed.is_sorted_by(|left, right| left["position"].as_u64() < right["position"].as_u64())
    );

    let from = &listed[123]["position"];
    assert_eq!(
        cluster.run_command(&format!("verdicts --from {from}")).expect_rows(),
        listed[123..]
    );
    let expected: Vec<_> = listed.iter().filter(|row| row["member"] == "m02").cloned().collect();
    assert_eq!(cluster.run_command("verdicts --member m02").expect_rows(), expected);
    let header = cluster.run_command("verdicts --from 99999999 --output csv").expect_success();
    assert_eq!(
        header,
        "position,member,well_formed,counterparty_limit,sanctions,counterparty_limit_reaudit,sanctions_reaudit,settlement_date,currency,time,finality,sanctions_reaudit_scope,sanctions_match\n"
    );

    // The follower's gateway restarts in the middle of the stream.
    let arguments =
        format!("verdicts --follow --from {from} --config cluster/clients/m03.toml --output json");
    let stream_file = cluster.get_path("stream.json");
    let mut follower =
        BackgroundProcess::spawn(&mut cluster.build_command(&arguments), &stream_file);
    let wait_for_stream = |row_count: usize| {
        wait_until("the stream has every verdict", || {
            let text = std::fs::read_to_string(&stream_file).unwrap();
            (text.matches("\"well_formed\":\"pass\"").count() >= row_count).then_some(())
        });
    };
    wait_for_stream(500 - 123);
    cluster.run_command("cluster stop m03").expect_success();
    cluster.run_command("cluster start m03").expect_success();
    cluster.generate_payments("second.csv", 200, "--seed 2");
    cluster.run_command("submit second.csv").expect_success();
    wait_for_stream(700 - 123);
    assert_eq!(follower.stop_process(Signal::INT), Some(0));

    let mut streamed: Vec<Value> =
        serde_json::from_slice(&std::fs::read(stream_file).unwrap()).unwrap();
    let mut seen = BTreeSet::new();
    let positions = streamed.iter().map(|row| row["position"].as_u64());
    assert!(positions.filter(|&position| seen.insert(position)).is_sorted());
    streamed.retain(|row| row["well_formed"] != "pending");
    streamed.sort_by_key(|row| row["position"].as_u64());
    assert_eq!(streamed, cluster.wait_for_listing(700)[123..]);
}

#[test]
fn operators_follower_takes_a_member_in_capitals_and_outlives_a_hangup_under_nohup() {
    let cluster = TestCluster::start(1);
    let arguments = "verdicts --follow --member M01 --config cluster/operators/f02.toml";
    let mut command = Command::new("nohup");
    command.arg(EXECUTABLE).args(arguments.split(' '));
    let stream_file = cluster.get_path("stream.txt");
    let mut follower =
        BackgroundProcess::spawn(command.current_dir(cluster.get_path("")), &stream_file);
    for row_count in [1, 2] {
        cluster.run_command("bench --rate 1 --duration 1 --member m01").expect_success();
        wait_until("the stream has every payment", || {
            assert_eq!(follower.0.try_wait().unwrap(), None, "at row_count {row_count}");
            let text = std::fs::read_to_string(&stream_file).unwrap();
            let rows = text.lines().filter(|line| line.contains("m01") && line.contains("pass"));
            (rows.count() >= row_count).then_some(())
        });
        kill_process(Pid::from_child(&follower.0), Signal::HUP).unwrap();
    }
    assert_eq!(follower.stop_process(Signal::TERM), Some(0));
}

#[test]
fn bench_accounts_for_every_payment() {
    let cluster = TestCluster::start(1);
    let arguments = "bench --rate 100 --duration 2 --step-rate 400 --screening-keys 6 --timeline";
    // The second run has the same seed, and its payments are new all the same.
    for run_count in [1, 2] {
        let report = cluster.run_command(arguments).expect_json();
        let expected = json!({
            "submitted": 500, "accepted": 500, "audited": 500, "refused": 0, "wrong_verdicts": 0,
            "missing_verdicts": 0, "unlisted_verdicts": 0, "unchecked_verdicts": 0,
        });
        for (key, count) in expected.as_object().unwrap() {
            assert_eq!(&report[key], count, "{key} in {report}");
        }
        for key in [
            "limit_failures",
            "sanctions_failures",
            "audited_per_second",
            "accept_p50_ms",
            "accept_p99_ms",
            "verdict_p50_ms",
            "verdict_p99_ms",
            "verdict_max_ms",
            "cpu_microseconds_per_transaction",
            "wire_bytes_per_transaction",
        ] {
            assert!(report[key].as_f64().is_some_and(|value| value > 0.0), "{key} in {report}");
        }
        let seconds = report["timeline"].as_array().unwrap().iter();
        assert_eq!(seconds.map(|second| second["verdicts"].as_u64().unwrap()).sum::<u64>(), 500);
        assert_eq!(cluster.wait_for_listing(500 * run_count).len(), 500 * run_count);
    }
}

#[test]
fn gateway_with_an_incomplete_index_does_not_end_the_listing_early() {
    let cluster = TestCluster::start(1);
    cluster.generate_payments("payments.csv", 20, "");
    cluster.run_command("submit payments.csv --wait").expect_success();
    let expected = cluster.wait_for_listing(20);
    cluster.run_command("cluster down").expect_success();
    let gateway = cluster.open_cluster().select_nodes(&["m01"]).unwrap().remove(0);
    std::fs::remove_dir_all(gateway.data_directory()).unwrap();

    cluster.run_command("cluster start m01 --disk-lost").expect_success();
    let list_verdicts =
        || cluster.run_offline("verdicts --config cluster/clients/m01.toml --output json");
    let execution = wait_until("the gateway's API responds", || {
        Some(list_verdicts()).filter(|execution| !execution.stderr.contains("refused"))
    });
    execution.expect_error(&["rebuilding its index"]);

    cluster.run_command("cluster up").expect_success();
    assert_eq!(list_verdicts().expect_rows(), expected);
}

#[test]
fn bench_waits_for_the_end_of_a_ledger_stall() {
    let cluster = TestCluster::start(1);
    let nodes = "f05-ledger f06-ledger f07-ledger";
    cluster.run_command(&format!("cluster stop {nodes}")).expect_success();
    let read_file = |name: &str| std::fs::read_to_string(cluster.get_path(name)).unwrap();
    let mut command = cluster.build_cluster_command("bench --rate 5 --duration 1 --timeout 300");
    command.stderr(std::fs::File::create(cluster.get_path("bench.err")).unwrap());
    let mut bench = BackgroundProcess::spawn(&mut command, &cluster.get_path("bench.out"));
    let stderr = wait_until("the command reports the stall", || {
        Some(read_file("bench.err")).filter(|text| text.contains("no quorum"))
    });
    assert!(stderr.contains("waiting for up to"), "{stderr}");
    cluster.run_command(&format!("cluster start {nodes}")).expect_success();
    let status = wait_until("the command ends", || bench.0.try_wait().unwrap());
    assert!(status.success(), "{}", read_file("bench.err"));
}

#[test]
fn listing_outlasts_a_short_ledger_stall() {
    let cluster = TestCluster::start(1);
    let ledger_nodes = list_nodes(&cluster, Role::Ledger);
    let send_signal = |signal| {
        ledger_nodes.iter().for_each(|node| node.pid_file().send_signal(signal).unwrap());
    };
    send_signal(Signal::STOP);
    // A gateway answers at once that it is incomplete after 4 s without a block.
    std::thread::sleep(std::time::Duration::from_secs(4));
    let execution = std::thread::scope(|scope| {
        let listing = scope.spawn(|| cluster.run_command("verdicts"));
        std::thread::sleep(std::time::Duration::from_secs(1));
        send_signal(Signal::CONT);
        listing.join().unwrap()
    });
    assert!(execution.expect_rows().is_empty());
}
