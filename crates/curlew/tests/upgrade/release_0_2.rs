//! A network of release 0.2.0 upgrades without being idle.

use curlew_client::api::{Advice, AdviceQuery};
use serde_json::{Value, json};

use crate::fixture::{self, CLOSED_DATE, OPEN_DATE, PAYMENT_FILES, extract_cluster_from};
use crate::harness::{TestCluster, wait_until};
use crate::stored_records::StoredPayments;

/// The fixture of release 0.2.0 in the workspace.
const DIRECTORY: &str = "fixture/../0.2.0";
/// It has payments, and release 0.2.0 left it open when it closed [`CLOSED_DATE`].
const SKIPPED_DATE: &str = "2027-01-04";
/// The date of the payments that preceded the last snapshot.
const LAST_DATE: &str = "2027-01-08";

fn to_answer_path(name: &str) -> String {
    format!("../../0.2.0/answers/{name}")
}

fn read_answer(name: &str) -> Value {
    fixture::read_answer(&to_answer_path(name))
}

#[track_caller]
fn check_command(cluster: &TestCluster, name: &str, arguments: &str) {
    fixture::check_answer(&to_answer_path(name), &cluster.run_command(arguments).expect_json());
}

#[test]
fn busy_cluster_keeps_its_history_and_starts_the_revised_rules() {
    let (cluster, _) = extract_cluster_from(&format!("{DIRECTORY}/clusters.tar.xz"), "busy");
    cluster.run_command("cluster up").expect_success();
    for name in PAYMENT_FILES.into_iter().chain(["late"]) {
        let arguments = format!("submit fixture/inputs/payments-{name}.csv --wait");
        check_command(&cluster, &format!("submit-{name}"), &arguments);
    }
    for (name, arguments) in [
        ("verdicts", "verdicts"),
        ("policy", "policy show"),
        ("reaudit", "reaudit --rule sanctions --policy-version 2"),
        ("report-closed-day", &format!("day report {CLOSED_DATE}")),
        ("totals-open-day", &format!("day totals {OPEN_DATE} --member m01")),
    ] {
        check_command(&cluster, name, arguments);
    }
    let holders = read_answer("holders")["transactions_by_live_holder_count"]["7"].as_u64();
    fixture::wait_for_holders(&cluster, holders.unwrap() as usize);
    check_certificates(&cluster);
    check_advices(&cluster);

    cluster.run_command(&format!("day close {OPEN_DATE} --timeout 20")).expect_error(&[]);
    wait_until("the close waits for the skipped date", || {
        let dates = cluster.run_command("status").expect_json()["days"]["dates"].take();
        (dates[1]["waits_for"] == json!([SKIPPED_DATE])).then_some(())
    });
    for date in [SKIPPED_DATE, OPEN_DATE] {
        cluster.run_command(&format!("day close {date}")).expect_success();
    }
    let report = cluster.run_command(&format!("day report {OPEN_DATE}")).expect_rows();
    assert_eq!(report.len(), 6);
    let balances = cluster.get_path("fixture/inputs/balances-open-day.csv");
    let statement_count = std::fs::read_to_string(balances).unwrap().lines().count() - 1;
    let unmarked = report.iter().filter(|row| row["daily_conservation_marks"].is_null());
    assert_eq!(unmarked.count(), statement_count, "every filed statement counts: {report:?}");
    check_reaudit(&cluster);

    let payments = StoredPayments::read(&cluster);
    payments.check_files(&cluster, fixture::list_payment_files());
    cluster.run_command(&format!("day close {LAST_DATE}")).expect_success();
    payments.check_totals(&cluster);
}

fn check_certificates(cluster: &TestCluster) {
    for name in ["missing-seat", "second-policy", "closed-day", "reaudit"] {
        let arguments = format!(
            "verify {DIRECTORY}/certificates/{name}.json --genesis {DIRECTORY}/genesis.json --output json"
        );
        let claims = cluster.run_offline(&arguments).expect_json();
        fixture::check_answer(&to_answer_path(&format!("verify-{name}")), &claims);
    }
}

fn check_advices(cluster: &TestCluster) {
    let accepted = format!(
        "advice verify {DIRECTORY}/advices/closed-day.json --allow-unbound-id --idempotency-key"
    );
    check_command(cluster, "advice-closed-day", &format!("{accepted} first"));
    cluster.run_command(&format!("{accepted} second")).expect_error(&["409"]);
    let unused = format!("advice verify {DIRECTORY}/advices/missing-seat.json");
    // The refusal of an opening that binds no id does not use the advice up.
    cluster.run_command(&unused).expect_error(&["422", "--allow-unbound-id"]);
    let receipts = cluster.run_command(&format!("{unused} --allow-unbound-id")).expect_rows();
    assert_eq!(receipts[0]["unbound_id"], true);
    // The sender derives the openings of that release again, in both versions of an advice.
    let path = cluster.get_path(format!("{DIRECTORY}/advices/closed-day.json"));
    let Advice { payment, opening, .. } =
        &serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = cluster.create_client(&payment.member);
        for (compact, version) in [(false, 2), (true, 3)] {
            let results = client.create_advices(&[payment], &AdviceQuery { compact }).await;
            let actual = results.unwrap().remove(0).unwrap();
            assert_eq!((actual.version, &actual.opening), (version, opening));
        }
    });
}

/// Every share must still be there for a re-audit under a list that names further parties.
fn check_reaudit(cluster: &TestCluster) {
    cluster.run_command("policy set --sanctions fixture/inputs/sanctions-3.txt").expect_success();
    crate::history::check_reaudit(cluster, &[2, 3, 5], read_answer);
}

#[test]
fn repeated_policy_from_before_the_upgrade_is_superseded() {
    let (cluster, _) = extract_cluster_from(&format!("{DIRECTORY}/clusters.tar.xz"), "busy");
    cluster.run_command("cluster up").expect_success();
    let firms = cluster.run_command("firm list").expect_rows();
    let configs =
        String::from_iter(firms.iter().map(|it| {
            format!(" --config cluster/operators/{}.toml", it["name"].as_str().unwrap())
        }));
    let set_list = |number: u8, option: &str| {
        cluster.run_offline(&format!(
            "policy set --sanctions fixture/inputs/sanctions-{number}.txt --allow-large-removal {option}{configs}"
        ))
    };
    set_list(1, "").expect_error(&["repeats an earlier command"]);
    set_list(3, "").expect_success();
    let repetition = set_list(2, "");
    let stderr = repetition.stderr.clone();
    repetition.expect_error(&["repeats an earlier command"]);
    set_list(2, stderr.rsplit('`').nth(1).unwrap()).expect_success();
    set_list(2, "").expect_success();
}
