//! `curlew reaudit` while the evaluations or the ledger stall.

use std::fs::{self, File};

use crate::harness::{BackgroundProcess, TestCluster, wait_until};

#[test]
fn waiting_reaudit_names_the_stopped_auditors_and_the_command_that_ends_it() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["p1,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    cluster.write_file("list.txt", "C");
    cluster.run_command("policy set --sanctions list.txt").expect_success();
    cluster.run_command("cluster stop f01-a1 f03-a1 f04-a1").expect_success();

    let stderr_path = cluster.get_path("reaudit.log");
    let mut command = cluster.build_cluster_command("reaudit --rule sanctions --wait");
    command.stderr(File::create(&stderr_path).unwrap());
    let mut reaudit = BackgroundProcess::spawn(&mut command, &cluster.get_path("reaudit.json"));
    let warning = wait_until("the command names the stopped auditors", || {
        let stderr = fs::read_to_string(&stderr_path).unwrap();
        let mut lines = stderr.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        lines
            .find(|line| line.contains("and f01-a1, f03-a1, f04-a1 are suspended"))
            .map(str::to_owned)
    });
    assert!(warning.starts_with("warning: no verdict in"), "{warning}");

    let cancellation = warning.rsplit('`').nth(1).unwrap().strip_prefix("curlew ").unwrap();
    assert_eq!(cluster.run_command(cancellation).expect_json()["pending_count"], 0);
    let status = wait_until("the waiting command exits", || reaudit.0.try_wait().unwrap());
    assert_eq!(status.code(), Some(1));
    let stderr = fs::read_to_string(&stderr_path).unwrap();
    assert!(stderr.contains("the re-audit is cancelled"), "{stderr}");
}

/// The ledger suspends at most 3 of 7 auditors.
#[test]
fn status_and_waiting_reaudit_name_all_auditors_after_all_have_stopped() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["p1,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    cluster.write_file("list.txt", "C");
    cluster.run_command("policy set --sanctions list.txt").expect_success();
    let names = Vec::from_iter((1..=7).map(|firm| format!("f0{firm}-a1")));
    cluster.run_command(&format!("cluster stop {}", names.join(" "))).expect_success();

    let stderr_path = cluster.get_path("reaudit.log");
    let mut command = cluster.build_cluster_command("reaudit --rule sanctions --wait");
    command.stderr(File::create(&stderr_path).unwrap());
    let _reaudit = BackgroundProcess::spawn(&mut command, &cluster.get_path("reaudit.json"));
    let expected = format!("{} are suspended or silent", names.join(", "));
    wait_until("job_faults names all auditors", || {
        let faults = cluster.run_command("status").expect_json()["job_faults"].to_string();
        faults.contains(&expected).then_some(())
    });
    wait_until("reaudit names all auditors", || {
        fs::read_to_string(&stderr_path).unwrap().contains(&expected).then_some(())
    });
}

#[test]
fn reaudit_exports_a_certificate_in_a_ledger_stall() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["p1,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    cluster.write_file("list.txt", "C");
    cluster.run_command("policy set --sanctions list.txt").expect_success();
    let rows = cluster.run_command("reaudit --rule sanctions --wait").expect_rows();
    let arguments = format!(
        "reaudit --rule sanctions --policy-version {} --certificate {} --config cluster/operators/f01.toml",
        rows[0]["policy_version"], rows[0]["position"]
    );
    let expected = cluster.run_offline(&arguments).expect_json();

    cluster.run_command("cluster stop f05-ledger f06-ledger f07-ledger").expect_success();
    let export = cluster.run_offline(&format!("{arguments} --timeout 5"));
    assert_eq!(
        export.exit_code,
        Some(0),
        "`reaudit --certificate` failed in a ledger stall: {}",
        export.stderr
    );
    assert_eq!(export.expect_json(), expected);
}
