//! A `(member, payment_id)` is accepted once.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use crate::harness::{TestCluster, select_columns};

const RESULT_COLUMNS: [&str; 9] = [
    "member",
    "payment_id",
    "status",
    "position",
    "well_formed",
    "counterparty_limit",
    "sanctions",
    "finality",
    "sanctions_match",
];

#[test]
fn resubmission_returns_the_same_results_and_other_content_conflicts() {
    let cluster = TestCluster::start(1);
    cluster.generate_payments("many.csv", 300, "");
    cluster.write_payments(
        "few.csv",
        &[
            "a,m01,m02,D1,C1,5.00,EUR,2027-01-08",
            "a,m02,m01,D1,C1,6.00,EUR,2027-01-08",
            "a,m01,m02,d 1,c1,5,EUR,2027-01-08",
        ],
    );
    let submit_files = || {
        ["many.csv", "few.csv"].map(|name| {
            let rows = cluster.run_command(&format!("submit {name} --wait")).expect_rows();
            select_columns(&rows, &RESULT_COLUMNS)
        })
    };
    let expected = submit_files();
    assert_eq!(expected.each_ref().map(Vec::len), [300, 2]);

    let check_idempotency = |new_id: &str| {
        assert_eq!(submit_files(), expected);
        let new_row = format!("{new_id},m01,m02,D1,C1,7.00,EUR,2027-01-08");
        cluster.write_payments("conflict.csv", &[&*new_row, "a,m01,m02,D1,C1,5.01,EUR,2027-01-08"]);
        let execution = cluster.run_command("submit conflict.csv --wait --output csv");
        let stdout = execution.expect_error(&["conflict.csv: line 3", "payment_id"]);
        let lines: Vec<_> = stdout.lines().collect();
        assert_eq!((lines.len(), lines[0]), (3, &*RESULT_COLUMNS.join(",")));
        assert!(lines[2].starts_with("m01,a,refused,,"), "{stdout}");
        assert!(lines[1].starts_with(&format!("m01,{new_id},accepted,")), "{stdout}");
    };
    check_idempotency("before-restart");

    cluster.run_command("cluster down").expect_success();
    cluster.run_command("cluster up").expect_success();
    check_idempotency("after-restart");

    cluster.run_command("cluster stop m01").expect_success();
    let gateway = cluster.open_cluster().select_nodes(&["m01"]).unwrap().remove(0);
    std::fs::remove_dir_all(gateway.data_directory()).unwrap();
    cluster.run_command("cluster start m01 --disk-lost").expect_success();
    check_idempotency("after-disk-loss");

    assert_eq!(cluster.wait_for_listing(305).len(), 305);
    assert_eq!(cluster.run_command("policy show").expect_json()["version"], 1);
}

#[test]
fn resubmission_has_the_same_results_without_its_currency_and_with_a_starting_gateway() {
    let cluster = TestCluster::start(1);
    let rows = ["a,m01,m02,D1,C1,5.00,EUR,2027-01-08", "b,m01,m02,D1,C1,5.00,EUR,2027-01-08"];
    cluster.write_payments("old.csv", &rows[..1]);
    cluster.write_payments("both.csv", &rows);
    let expected = cluster.run_command("submit old.csv --wait --output csv").expect_success();
    let header = "member,counterparty,currency,transaction_limit,daily_limit";
    cluster.write_file("limits.csv", format!("{header}\n*,*,JPY,100,900\n"));
    cluster.run_command("policy set --limits limits.csv").expect_success();
    let execution = cluster.run_command("submit both.csv");
    assert!(!execution.stderr.contains("line 2"), "{execution:?}");
    execution.expect_error(&["both.csv: line 3: currency"]);

    cluster.run_command("cluster stop m01").expect_success();
    let arguments = "submit old.csv --wait --output csv --config cluster/clients/m01.toml";
    let mut command = cluster.build_command(arguments);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut notice = String::new();
    BufReader::new(child.stderr.as_mut().unwrap()).read_line(&mut notice).unwrap();
    cluster.run_command("cluster start m01").expect_success();
    let output = child.wait_with_output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), expected, "{notice} {output:?}");
}

#[test]
fn repeated_submission_prints_its_verdicts_in_a_ledger_stall() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["p1,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    let arguments = "submit p.csv --wait --config cluster/clients/m01.toml --output json";
    let expected = cluster.run_offline(arguments).expect_rows();

    cluster.run_command("cluster stop f05-ledger f06-ledger f07-ledger").expect_success();
    let repetition = cluster.run_offline(&format!("{arguments} --timeout 5"));
    assert_eq!(
        repetition.exit_code,
        Some(0),
        "the repeated `submit` failed in a ledger stall: {}",
        repetition.stderr
    );
    assert_eq!(
        select_columns(&repetition.expect_rows(), &RESULT_COLUMNS),
        select_columns(&expected, &RESULT_COLUMNS)
    );
}

#[tokio::test]
async fn refusal_outlasts_other_content_and_a_key_rotation() {
    let cluster = TestCluster::start(1);
    let submit_payment = async |date: &str| {
        let client =
            crate::plain_client::PlainClient::new(&cluster, "m01", reqwest::Client::builder());
        let payment = serde_json::json!({
            "payment_id": "a", "member": "m01", "counterparty": "m02", "debtor": "D", "creditor": "C",
            "amount": "5.00", "currency": "EUR", "settlement_date": date,
        });
        let target = "/v1/payments?wait=verdict";
        let (_, results) = client.send_request(0, target, Some(&[payment].into())).await.unwrap();
        assert_eq!(results[0]["reason"], "date_outside_window", "{results}");
    };
    submit_payment("2090-01-08").await;
    submit_payment("2091-01-08").await;
    cluster.run_command("gateway rotate-key m01").expect_success();
    cluster.run_command("schedule set --date-window-ahead unlimited").expect_success();
    submit_payment("2090-01-08").await;
}

#[tokio::test]
async fn advice_that_was_unavailable_is_unused_after_a_graceful_restart() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["a,m01,m02,D,C,5.00,EUR,2027-01-08"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    let advice = cluster.run_command("advice create p.csv").expect_json();
    let verify_advice = async || {
        let client =
            crate::plain_client::PlainClient::new(&cluster, "m02", reqwest::Client::builder());
        client.send_request(0, "/v1/advice/verify", Some(&advice)).await.unwrap().0
    };
    cluster.run_offline("verdicts --config cluster/clients/m02.toml").expect_success();
    for node in cluster.open_cluster().select_nodes(&["f01", "f02", "f03", "f04-a1"]).unwrap() {
        node.pid_file().send_signal(rustix::process::Signal::KILL).unwrap();
    }
    assert_eq!(verify_advice().await, 503);
    cluster.run_command("cluster stop m02").expect_success();
    cluster.run_command("cluster up").expect_success();
    assert_eq!(verify_advice().await, 200);
}
