//! `curlew check` gives the auditors' verdicts, and nothing leaves the gateway.

use std::collections::BTreeSet;
use std::fs;

use serde_json::json;

use crate::harness::{Execution, PAYMENT_HEADER, TestCluster, select_columns, wait_until};

const CONFIG: &str = "--config cluster/clients/m01.toml --output json";

#[test]
fn check_gives_the_verdicts_of_the_audit_and_names_the_matching_fields() {
    let cluster = TestCluster::start(1);
    cluster.generate_payments("p.csv", 400, "");
    let columns = ["member", "payment_id", "counterparty_limit", "sanctions", "policy_version"];
    let checks = cluster.run_command("check p.csv").expect_rows();
    assert_eq!(cluster.run_command("verdicts").expect_rows().len(), 0);
    let verdicts = cluster.run_command("submit p.csv --wait").expect_rows();
    assert_eq!(select_columns(&checks, &columns), select_columns(&verdicts, &columns));

    let listed = "LISTED00000000000007";
    let rows = [
        "a,m01,m02,D1,C1,5.00,EUR,2027-01-08,,".to_owned(),
        format!("b,m01,m02,D1,{listed},2000000.01,EUR,2027-01-08,,"),
        "c,m01,m09,D1,C1,5.00,EUR,2027-01-08,,".to_owned(),
        format!("d,m01,m02,D1,C1,5.00,EUR,2027-01-08,{listed},X1;{listed}"),
    ];
    let header = format!("{PAYMENT_HEADER},debtor_name,other_identifiers");
    cluster.write_file("q.csv", format!("{header}\n{}", rows.join("\n")));
    let execution = cluster.run_offline(&format!("check q.csv {CONFIG}"));
    let actual: Vec<_> = serde_json::from_str(&execution.stdout).unwrap();
    let columns = ["payment_id", "counterparty_limit", "sanctions", "matched_fields"];
    let expected = json!([
        ["a", "pass", "pass", []],
        ["b", "fail", "fail", ["creditor"]],
        ["d", "pass", "fail", ["debtor_name", "other_identifiers[1]"]],
    ]);
    assert_eq!(json!(select_columns(&actual, &columns)), expected);
    execution.expect_error(&["line 4", "counterparty"]);
}

#[test]
fn gateway_sends_only_the_frames_of_an_idle_one_during_checks() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["a,m01,m02,D1,LISTED00000000000007,5.00,EUR,2027-01-08"]);
    cluster.run_command("cluster stop m01").expect_success();
    let mut start = cluster.build_cluster_command("cluster start m01");
    let filter = "info,gateway_frames=trace";
    Execution::from_command(start.env("CURLEW_LOG", filter)).expect_success();
    let read_log = || fs::read_to_string(cluster.get_path("cluster/nodes/m01/node.log")).unwrap();
    // The role of the recipient and the type of each frame.
    let list_kinds = |log: &str| {
        BTreeSet::from_iter(log.lines().filter_map(|line| {
            let role = line.split_once("gateway_frames: peer=")?.1.split('(').next()?;
            Some(format!("{role} {}", line.split_once("tag=")?.1.split(' ').next()?))
        }))
    };
    let idle_log = wait_until("the gateway has sent its periodic frames", || {
        Some(read_log()).filter(|log| log.matches("gateway_frames").count() > 100)
    });
    // Five checks can end between two periodic frames.
    let check_kinds = wait_until("the trace has a frame from the time of the checks", || {
        for _ in 0..5 {
            cluster.run_offline(&format!("check p.csv {CONFIG}")).expect_success();
        }
        Some(list_kinds(&read_log()[idle_log.len()..])).filter(|kinds| !kinds.is_empty())
    });
    let idle_kinds = list_kinds(&idle_log);
    assert!(check_kinds.is_subset(&idle_kinds), "{check_kinds:?}");

    cluster.run_offline(&format!("submit p.csv --wait {CONFIG}")).expect_success();
    assert!(!list_kinds(&read_log()).is_subset(&idle_kinds), "the trace shows a submission");
}

#[test]
fn check_warns_of_a_column_that_it_does_not_screen() {
    let cluster = TestCluster::start(1);
    let header = crate::harness::PAYMENT_HEADER;
    cluster
        .write_file("p.csv", format!("{header},to\na,m01,m02,D,C,1,EUR,2027-01-08,Example Ltd\n"));
    let expected = cluster.run_offline("validate p.csv").stderr;
    assert!(expected.starts_with("warning: p.csv"), "{expected}");
    let actual = cluster.run_command("check p.csv").stderr;
    assert!(actual.contains(&expected), "{actual}");
}
