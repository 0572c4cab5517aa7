//! A network of release 0.3.0 upgrades after all of its ledger nodes and auditors were killed under load.

use curlew::cluster::PortReservation;
use serde_json::{Value, json};

use crate::fixture::{self, CLOSED_DATE, OPEN_DATE, PAYMENT_FILES, extract_cluster_from};
use crate::harness::{TestCluster, wait_until};
use crate::stored_records::StoredPayments;

/// The fixture of release 0.3.0 in the workspace.
const DIRECTORY: &str = "fixture/../0.3.0";
/// The suffixes of that fixture's own files whose payments all had their verdicts.
const DECIDED_FILES: [&str; 3] = ["size-classes", "cut-off", "leaver"];
/// The settlement date of the load.
const LOAD_DATE: &str = "2027-01-10";

fn read_answer(name: &str) -> Value {
    fixture::read_answer(&format!("../../0.3.0/answers/{name}"))
}

#[track_caller]
fn check_answer(name: &str, actual: &Value) {
    fixture::check_answer(&format!("../../0.3.0/answers/{name}"), actual);
}

#[track_caller]
fn check_command(cluster: &TestCluster, name: &str, arguments: &str) {
    check_answer(name, &cluster.run_command(arguments).expect_json());
}

fn start_cluster() -> (TestCluster, PortReservation) {
    let (cluster, ports) = extract_cluster_from(&format!("{DIRECTORY}/clusters.tar.xz"), "busy");
    cluster.run_command("cluster up --round-trip-ms 0").expect_success();
    (cluster, ports)
}

#[test]
fn killed_cluster_keeps_its_payments_reports_certificates_and_advices() {
    let (cluster, _) = start_cluster();
    for name in PAYMENT_FILES.into_iter().chain(["late"]) {
        let arguments = format!("submit fixture/inputs/payments-{name}.csv --wait");
        check_command(&cluster, &format!("submit-{name}"), &arguments);
    }
    for name in DECIDED_FILES {
        let arguments = format!("submit {DIRECTORY}/inputs/payments-{name}.csv --wait");
        check_command(&cluster, &format!("submit-{name}"), &arguments);
    }
    let mut listing = cluster.run_command("verdicts").expect_rows();
    let expected = read_answer("verdicts");
    listing.truncate(expected.as_array().unwrap().len());
    // The interrupted re-audit replaces these columns.
    for (row, expected) in listing.iter_mut().zip(expected.as_array().unwrap()) {
        let mark = row["sanctions_reaudit"].is_string().then_some("earlier_key_encoding");
        assert_eq!(row["sanctions_reaudit_marks"], json!(mark), "{row}");
        for key in ["sanctions_reaudit", "sanctions_reaudit_version", "sanctions_reaudit_marks"] {
            row[key] = expected[key].clone();
        }
    }
    check_answer("verdicts", &listing.into());
    for (name, arguments) in [
        ("reaudit", "reaudit --rule sanctions --policy-version 3"),
        ("report-closed-day", &format!("day report {CLOSED_DATE}")),
        ("totals-open-day", &format!("day totals {OPEN_DATE} --member m01")),
    ] {
        check_command(&cluster, name, arguments);
    }
    for name in ["missing-seat", "second-policy", "closed-day", "reaudit"] {
        let arguments = format!(
            "verify {DIRECTORY}/certificates/{name}.json --genesis {DIRECTORY}/genesis.json --output json"
        );
        check_answer(&format!("verify-{name}"), &cluster.run_offline(&arguments).expect_json());
    }
    let accepted = format!("advice verify {DIRECTORY}/advices/closed-day.json --idempotency-key");
    check_command(&cluster, "advice-closed-day", &format!("{accepted} first"));
    cluster.run_command(&format!("{accepted} second")).expect_error(&["409"]);
    for name in ["missing-seat", "size-classes"] {
        cluster
            .run_command(&format!("advice verify {DIRECTORY}/advices/{name}.json"))
            .expect_success();
    }
    let status = cluster.run_command("status").expect_json();
    let description = |status: &Value| status["pending_motions"][0]["description"].clone();
    assert_eq!(description(&status), description(&read_answer("status")));
}

#[test]
fn killed_cluster_finishes_its_payments_jobs_and_days() {
    let (cluster, _) = start_cluster();
    let load_file = format!("{DIRECTORY}/inputs/payments-load.csv");
    let rows = cluster.run_command(&format!("submit {load_file} --wait")).expect_rows();
    // The later lists add no party of the load.
    let read_policy =
        |_| cluster.read_policy("fixture/inputs/limits.csv", "fixture/inputs/sanctions-1.txt");
    cluster.check_verdicts(&load_file, &rows, &Vec::from_iter((0..10).map(read_policy)));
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
    crate::history::check_reaudit(&cluster, &[2, 3, 5], read_answer);

    let payments = StoredPayments::read(&cluster);
    let own_files = (DECIDED_FILES.into_iter().chain(["load"]))
        .map(|name| format!("{DIRECTORY}/inputs/payments-{name}.csv"));
    payments.check_files(&cluster, own_files.chain(fixture::list_payment_files()));

    cluster.write_payments(
        "new.csv",
        &[format!("new,m04,m01,XIMPDEFF,XEXPFRPP,1.00,EUR,{LOAD_DATE}")],
    );
    let submission = cluster.run_command("submit new.csv --wait");
    let listing = cluster.run_command("verdicts").expect_rows();
    assert_eq!(listing.len(), payment_count, "a removed member has paid: {}", submission.stderr);

    cluster.run_command("schedule set --statement-window 1s").expect_success();
    for date in [OPEN_DATE, "2027-01-08", "2027-01-09", LOAD_DATE] {
        cluster.run_command(&format!("day close {date}")).expect_success();
    }
    payments.check_totals(&cluster);
}
