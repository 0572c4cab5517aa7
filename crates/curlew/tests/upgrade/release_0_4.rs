//! A network of release 0.4.0 starts this release after all of its ledger nodes and auditors were killed under
//! load, without a preparation.

use curlew::cluster::PortReservation;
use serde_json::{Value, json};

use crate::fixture::{self, CLOSED_DATE, OPEN_DATE, PAYMENT_FILES, extract_cluster_from};
use crate::harness::{TestCluster, wait_until};
use crate::stored_records::StoredPayments;

/// The fixture of release 0.4.0 in the workspace.
const DIRECTORY: &str = "fixture/../0.4.0";
const LOAD_FILE: &str = "fixture/../0.3.0/inputs/payments-load.csv";
/// The settlement date of the voided payment.
const VOID_DATE: &str = "2027-01-08";

fn read_answer(name: &str) -> Value {
    fixture::read_answer(&format!("../../0.4.0/answers/{name}"))
}

#[track_caller]
fn check_answer(name: &str, actual: &Value) {
    fixture::check_answer(&format!("../../0.4.0/answers/{name}"), actual);
}

fn start_cluster() -> (TestCluster, PortReservation) {
    let (cluster, ports) = extract_cluster_from(&format!("{DIRECTORY}/clusters.tar.xz"), "busy");
    cluster.run_command("cluster up --round-trip-ms 0").expect_success();
    (cluster, ports)
}

/// Returns the files whose payments all had their verdicts, by the suffix of their answer.
fn list_decided_files() -> Vec<(&'static str, String)> {
    let own_files = [
        ("cut-off", "fixture/../0.3.0/inputs/payments-cut-off.csv".to_owned()),
        ("message", format!("{DIRECTORY}/inputs/message.xml")),
        ("voids", format!("{DIRECTORY}/inputs/payments-voids.csv")),
    ];
    PAYMENT_FILES.into_iter().zip(fixture::list_payment_files()).chain(own_files).collect()
}

/// Checks that each command repeats the answer of release 0.4.0. Its keys are of an earlier encoding once
/// `is_upgraded`.
fn check_commands(cluster: &TestCluster, is_upgraded: bool) {
    let mut rows = cluster.run_command("reaudit --rule sanctions --policy-version 2").expect_rows();
    for row in &mut rows {
        assert_eq!(row["earlier_key_encoding"], is_upgraded, "{row}");
        row["earlier_key_encoding"] = false.into();
    }
    check_answer("reaudit", &rows.into());
    for (name, file) in list_decided_files() {
        let actual = cluster.run_command(&format!("submit {file} --wait")).expect_json();
        check_answer(&format!("submit-{name}"), &actual);
    }
    let accepted = format!("advice verify {DIRECTORY}/advices/closed-day.json --idempotency-key");
    for (name, arguments) in [
        ("voids", format!("void {DIRECTORY}/inputs/voids.csv")),
        ("report-closed-day", format!("day report {CLOSED_DATE}")),
        ("totals-open-day", format!("day totals {OPEN_DATE} --member m01")),
        ("totals-voids", format!("day totals {VOID_DATE} --member m01")),
    ] {
        check_answer(name, &cluster.run_command(&arguments).expect_json());
    }
    let mut receipts = cluster.run_command(&format!("{accepted} first")).expect_json();
    let marks = receipts[0]["sanctions_reaudit_marks"].take();
    assert_eq!(marks, json!(is_upgraded.then_some("earlier_key_encoding")));
    check_answer("advice-closed-day", &receipts);
    cluster.run_command(&format!("{accepted} second")).expect_error(&["409"]);
    for name in ["missing-seat", "message"] {
        let arguments =
            format!("advice verify {DIRECTORY}/advices/{name}.json --idempotency-key k");
        cluster.run_command(&arguments).expect_success();
    }
}

fn upgrade_cluster(cluster: &TestCluster) {
    for step in ["prepare", "activate", "require"] {
        cluster.run_command(&format!("protocol {step} 5")).expect_success();
    }
}

#[test]
fn killed_cluster_keeps_its_answers_before_and_after_the_activation() {
    let (cluster, _) = start_cluster();
    check_commands(&cluster, false);
    upgrade_cluster(&cluster);
    check_commands(&cluster, true);
    for name in ["missing-seat", "voided", "closed-day", "reaudit"] {
        let arguments = format!(
            "verify {DIRECTORY}/certificates/{name}.json --genesis {DIRECTORY}/genesis.json --output json"
        );
        check_answer(&format!("verify-{name}"), &cluster.run_offline(&arguments).expect_json());
    }
    let status = cluster.run_command("status").expect_json();
    let description = |status: &Value| status["pending_motions"][0]["description"].clone();
    assert_eq!(description(&status), description(&read_answer("status")));
}

#[test]
fn void_delays_no_advice_before_member_version_5() {
    let (cluster, _) = start_cluster();
    cluster.run_command("schedule set --void-window 30s").expect_success();
    let date = curlew_devnet::workload::get_current_date().unwrap();
    cluster
        .write_payments("p.csv", &["a", "b"].map(|id| format!("{id},m01,m02,D1,C1,5,EUR,{date}")));
    cluster.write_file("v.csv", "member,payment_id\nm01,a\n");
    cluster.run_command("submit p.csv --wait").expect_success();
    assert_eq!(cluster.run_command("void v.csv").expect_rows()[0]["finality"], "voided");
    let advice = cluster.run_command("advice create p.csv --payment-id a").expect_json();
    assert!(advice["certificate"].is_null(), "the advice has waited for the end of the window");
    cluster.write_file("advice.json", advice.to_string());
    cluster.run_command("advice verify advice.json").expect_error(&["voided"]);
}

#[test]
fn killed_cluster_finishes_its_payments_jobs_and_days_across_the_activation() {
    let (cluster, _) = start_cluster();
    upgrade_cluster(&cluster);
    let rows = cluster.run_command(&format!("submit {LOAD_FILE} --wait")).expect_rows();
    // The later lists add no party of the load.
    let read_policy =
        |_| cluster.read_policy("fixture/inputs/limits.csv", "fixture/inputs/sanctions-1.txt");
    cluster.check_verdicts(LOAD_FILE, &rows, &Vec::from_iter((0..10).map(read_policy)));
    let payment_count = read_answer("verdicts").as_array().unwrap().len() + rows.len();
    assert_eq!(cluster.wait_for_listing(payment_count).len(), payment_count);

    let status = wait_until("the refresh and the re-audit finish", || {
        let status = cluster.run_command("status").expect_json();
        let is_finished = |list: &str, key: &str, expected: Value| {
            status[list].as_array().unwrap().iter().all(|it| it[key] == expected)
        };
        (is_finished("campaigns", "finished", json!(true))
            && is_finished("reaudits", "pending_count", json!(0)))
        .then_some(status)
    });
    for campaign in status["campaigns"].as_array().unwrap() {
        for key in ["stranded_transactions", "unverified_transactions", "failed_repair_tags"] {
            assert_eq!(campaign[key], 0, "{campaign}");
        }
    }
    fixture::wait_for_holders(&cluster, payment_count);
    let payments = StoredPayments::read(&cluster);
    let files = list_decided_files().into_iter().map(|(_, file)| file);
    payments.check_files(&cluster, files.chain([LOAD_FILE.to_owned()]));

    cluster.run_command("schedule set --statement-window 1s").expect_success();
    for date in [OPEN_DATE, VOID_DATE, "2027-01-09", "2027-01-10"] {
        cluster.run_command(&format!("day close {date}")).expect_success();
    }
    payments.exclude_date(VOID_DATE).check_totals(&cluster);
}
