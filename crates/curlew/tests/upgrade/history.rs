//! An upgraded network keeps every payment, verdict, total and share, and goes on working with them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use curlew::cluster::Role;
use serde_json::{Value, json};

use crate::fixture::{
    CLOSED_DATE, OPEN_DATE, PAYMENT_FILES, check_accepted_advice, check_answer, check_payments,
    check_resubmissions, extract_cluster, list_payment_files, read_answer, wait_for_holders,
};
use crate::harness::disks::{list_nodes, prune_blocks};
use crate::harness::{TestCluster, select_columns, wait_until};
use crate::stored_records::StoredPayments;

const FIXTURE_SNAPSHOT_COUNT: usize = 2;
/// The part of a snapshot file that differs between nodes.
const SNAPSHOT_HEADER_BYTES: usize = 40;

#[test]
fn upgraded_cluster_keeps_and_extends_its_history() {
    let (cluster, _) = extract_cluster("idle");
    cluster.run_command("cluster up").expect_success();
    check_payments(&cluster);
    check_reports(&cluster);
    check_certificates(&cluster, false);
    check_accepted_advice(&cluster);
    cluster
        .run_command("advice verify fixture/advices/missing-seat.json --allow-unbound-id")
        .expect_success();

    // The first re-audit and the close read the rows and totals as release 0.1.0 wrote them.
    cluster.run_command("policy set --sanctions fixture/inputs/sanctions-3.txt").expect_success();
    check_reaudit(&cluster, &[2, 3, 5], read_answer);
    let new_payment_count = close_open_day(&cluster);

    let payment_count = read_answer("verdicts").as_array().unwrap().len() + new_payment_count;
    // The refresh would skip a payment that a concurrent repair moves.
    wait_for_holders(&cluster, payment_count);
    let payments = StoredPayments::read(&cluster);
    payments.check_files(&cluster, list_payment_files());
    // Release 0.1.0 kept no totals of a closed date.
    payments.exclude_date(CLOSED_DATE).check_totals(&cluster);
    let refresh = cluster.run_command("refresh --wait").expect_json();
    let campaign = &refresh["campaigns"][0];
    assert!(campaign["moved_transactions"].as_u64() >= Some(payment_count as u64), "{refresh}");
    for key in ["stranded_transactions", "unverified_transactions", "failed_repair_tags"] {
        assert_eq!(campaign[key], 0, "{key}");
    }
    wait_for_holders(&cluster, payment_count);
    cluster
        .run_command("policy set --sanctions fixture/inputs/sanctions-1.txt --allow-large-removal")
        .expect_success();
    check_reaudit(&cluster, &[5], read_answer);
    check_next_snapshots(&cluster);
}

#[test]
fn pruning_loses_nothing_that_release_0_1_0_wrote() {
    let (cluster, _) = extract_cluster("idle");
    cluster.run_command("cluster up").expect_success();
    let filler_count = prune_blocks(&cluster);
    for node in list_nodes(&cluster, Role::Gateway) {
        cluster.run_command(&format!("cluster stop {}", node.name)).expect_success();
        for name in ["index", "policies"] {
            fs::remove_dir_all(node.data_directory().join(name)).unwrap();
        }
        cluster.run_command(&format!("cluster start {}", node.name)).expect_success();
    }
    check_resubmissions(&cluster);
    let mut listing = cluster.run_command("verdicts").expect_rows();
    let fillers = listing.split_off(listing.len() - filler_count);
    for (rows, has_time) in [(&listing, false), (&fillers, true)] {
        for row in rows {
            let actual = ["settlement_date", "currency", "time"].map(|key| row[key].is_string());
            assert_eq!(actual, [true, true, has_time], "{row}");
        }
    }
    let date = listing[0]["settlement_date"].as_str().unwrap();
    let expected = listing.iter().chain(&fillers).filter(|row| row["settlement_date"] == date);
    assert!(
        cluster.run_command(&format!("verdicts --date {date}")).expect_rows().iter().eq(expected)
    );
    check_answer("verdicts", &listing.into());
    check_past_reports(&cluster);
    check_certificates(&cluster, true);
    check_accepted_advice(&cluster);
    cluster
        .run_command("advice verify fixture/advices/missing-seat.json --allow-unbound-id")
        .expect_success();
}

/// Checks that a snapshot after the upgrade has the same payload on every ledger node.
fn check_next_snapshots(cluster: &TestCluster) {
    let local_cluster = cluster.open_cluster();
    let ledger_nodes = local_cluster.nodes().iter().filter(|node| node.role == Role::Ledger);
    let directories =
        Vec::from_iter(ledger_nodes.map(|node| node.data_directory().join("consensus/snapshots")));
    let file_name = wait_until("the first ledger node writes a snapshot", || {
        let names = fs::read_dir(&directories[0]).unwrap().map(|file| file.unwrap().file_name());
        let names = BTreeSet::from_iter(names.filter(|name| name != "incomplete"));
        names.into_iter().nth(FIXTURE_SNAPSHOT_COUNT).or_else(|| {
            // An idle ledger makes only one block a second.
            cluster.run_command("refresh --wait").expect_success();
            None
        })
    });
    let payloads = BTreeSet::from_iter(directories.iter().map(|directory| {
        wait_until("every ledger node has the snapshot", || {
            fs::read(directory.join(&file_name)).ok()
        })
        .split_off(SNAPSHOT_HEADER_BYTES)
    }));
    assert_eq!(payloads.len(), 1);
}

fn check_past_reports(cluster: &TestCluster) {
    for (name, arguments) in [
        ("policy", "policy show"),
        ("reaudit", "reaudit --rule sanctions --policy-version 2"),
        ("report-closed-day", &format!("day report {CLOSED_DATE}")),
        ("report-open-day", &format!("day report {OPEN_DATE}")),
        ("exposure-open-day", &format!("day exposure {OPEN_DATE}")),
    ] {
        check_answer(name, &cluster.run_command(arguments).expect_json());
    }
}

fn check_reports(cluster: &TestCluster) {
    check_answer("holders", &cluster.run_command("holders").expect_json());
    check_past_reports(cluster);
    // Moving the cluster to free ports takes a motion.
    let (mut status, expected) =
        (cluster.run_command("status").expect_json(), read_answer("status"));
    assert_eq!(status["pending_motions"], json!([]), "the upgrade voids pending approvals");
    for key in ["height", "roster_version", "decisions", "pending_motions"] {
        status[key] = expected[key].clone();
    }
    check_answer("status", &status);
}

/// Checks that each old certificate, and a new export of it, proves what it did before.
fn check_certificates(cluster: &TestCluster, is_pruned: bool) {
    let get_position = |name| read_answer(&format!("verify-{name}"))["position"].take();
    for (name, arguments) in [
        ("first-epoch", format!("certificate {}", get_position("first-epoch"))),
        ("missing-seat", format!("certificate {}", get_position("missing-seat"))),
        ("second-policy", format!("certificate {}", get_position("second-policy"))),
        ("closed-day", format!("day certificate {CLOSED_DATE} --member m03 --currency USD")),
        ("open-day", format!("day certificate {OPEN_DATE} --member m01 --currency EUR")),
        ("reaudit", format!("reaudit --rule sanctions --certificate {}", get_position("reaudit"))),
    ] {
        cluster.write_file("new.json", cluster.run_command(&arguments).expect_success());
        for file in [&format!("fixture/certificates/{name}.json"), "new.json"] {
            // A re-audit's certificate proves no finality.
            let final_option = if name == "reaudit" { "" } else { "--require-final" };
            let option = if file == "new.json" { final_option } else { "--allow-provisional" };
            let arguments =
                format!("verify {file} {option} --genesis fixture/genesis.json --output json");
            let (name, mut claims) =
                (format!("verify-{name}"), cluster.run_offline(&arguments).expect_json());
            // A segment has the same signers, and lists them by auditor.
            if is_pruned && file == "new.json" {
                let expected = read_answer(&name)["signers"].take();
                let to_set = |list: &Value| {
                    BTreeSet::from_iter(list.as_array().unwrap().iter().map(Value::to_string))
                };
                assert_eq!(to_set(&claims["signers"]), to_set(&expected));
                claims["signers"] = expected;
            }
            check_answer(&name, &claims);
        }
    }
    // The payment is of m02, so this gateway fetches the itemized votes of a whole anonymity set.
    let expected = read_answer("verify-reaudit");
    let arguments = format!(
        "certificate {} --rule sanctions --policy-version {} --config cluster/clients/m01.toml",
        expected["position"], expected["policy_version"]
    );
    cluster.write_file("new.json", cluster.run_offline(&arguments).expect_success());
    let claims =
        cluster.run_offline("verify new.json --genesis fixture/genesis.json --output json");
    check_answer("verify-reaudit", &claims.expect_json());
}

/// Re-audits under the list in force, which names a party in the `listed_rows` of each payments file.
pub fn check_reaudit(cluster: &TestCluster, listed_rows: &[usize], read_answer: fn(&str) -> Value) {
    let rows = cluster.run_command("reaudit --rule sanctions --wait").expect_rows();
    for name in PAYMENT_FILES {
        let payments = read_answer(&format!("submit-{name}"));
        for (number, payment) in (1..).zip(payments.as_array().unwrap()) {
            let row = rows.iter().find(|row| row["position"] == payment["position"]).unwrap();
            let expected = if listed_rows.contains(&number) { "fail" } else { "pass" };
            let actual = json!([row["verdict"], row["unverified"], row["unauthenticated"]]);
            assert_eq!(actual, json!([expected, false, false]), "{payment}");
            assert_eq!(row["earlier_key_encoding"], true, "{payment}");
        }
    }
}

/// Adds payments to the open day and closes it. Returns the number of new payments.
fn close_open_day(cluster: &TestCluster) -> usize {
    // In minor units, by date, currency, sender and receiver.
    let sum_payments = |files: &[String]| {
        let mut totals = BTreeMap::<[String; 4], i64>::new();
        for file in files {
            for row in cluster.run_offline(&format!("validate {file} --output json")).expect_rows()
            {
                let get_text = |key| row[key].as_str().unwrap().to_owned();
                let key = ["settlement_date", "currency", "member", "counterparty"].map(get_text);
                *totals.entry(key).or_default() +=
                    get_text("amount").replace('.', "").parse::<i64>().unwrap();
            }
        }
        totals
    };
    let format_amount = |amount: i64| format!("{}.{:02}", amount / 100, amount % 100);
    let get_daily_limit = |currency: &str| if currency == "EUR" { 300_000 } else { 360_000 };

    // One total reaches its limit and one exceeds it by a cent, if the stored totals are exact.
    let mut files = list_payment_files();
    let totals = sum_payments(&files);
    let new_payments = [("m02", "m01", "EUR", 0), ("m03", "m02", "USD", 1)].map(
        |(sender, receiver, currency, excess)| {
            let total = totals.get(&[OPEN_DATE, currency, sender, receiver].map(String::from));
            let amount = format_amount(get_daily_limit(currency) + excess - total.unwrap_or(&0));
            format!("new,{sender},{receiver},XIMPDEFF,XEXPFRPP,{amount},{currency},{OPEN_DATE}")
        },
    );
    cluster.write_payments("new.csv", &new_payments);
    let rows = cluster.run_command("submit new.csv --wait").expect_rows();
    let policies = [1, 2, 3].map(|version| {
        cluster.read_policy(
            "fixture/inputs/limits.csv",
            &format!("fixture/inputs/sanctions-{version}.txt"),
        )
    });
    cluster.check_verdicts("new.csv", &rows, &policies);
    files.push("new.csv".into());
    let totals = sum_payments(&files);

    let (mut balances, mut expected) = (Vec::new(), Vec::new());
    for member in ["m01", "m02", "m03"] {
        for currency in ["EUR", "USD"] {
            let list_totals = |date: &'static str, member_index: usize| {
                let totals = totals.iter().filter(move |(key, _)| key[..2] == [date, currency]);
                totals.filter(move |(key, _)| key[member_index] == member).map(|(_, &total)| total)
            };
            let get_net =
                |date| list_totals(date, 3).sum::<i64>() - list_totals(date, 2).sum::<i64>();
            // m03 closed the previous day with one cent too many.
            let opening =
                1_000_000 + get_net(CLOSED_DATE) + i64::from((member, currency) == ("m03", "USD"));
            let [opening, closing] = [opening, opening + get_net(OPEN_DATE)].map(format_amount);
            // m01 and m02 filed in USD before the upgrade, and m02 has since received a payment.
            if currency == "EUR" || member == "m03" {
                balances.push(format!("{member},{currency},{OPEN_DATE},{opening},{closing}"));
            }
            let is_within_limit =
                list_totals(OPEN_DATE, 2).all(|total| total <= get_daily_limit(currency));
            let [exposure, conservation] = [is_within_limit, (member, currency) != ("m02", "USD")]
                .map(|passes| if passes { "pass" } else { "fail" });
            expected.push([member, currency, exposure, conservation].map(Value::from));
        }
    }
    cluster.write_balances("balances.csv", &balances);
    cluster.run_command("statement submit balances.csv").expect_success();
    // Equal balances are a new revision, so a new revision does not show who has received a payment.
    cluster.write_balances("same.csv", &[format!("m02,USD,{OPEN_DATE},9750.00,9250.00")]);
    assert_eq!(cluster.run_command("statement submit same.csv").expect_rows()[0]["revision"], 1);
    cluster.run_command(&format!("day close {OPEN_DATE}")).expect_success();
    let report = cluster.run_command(&format!("day report {OPEN_DATE}")).expect_rows();
    let keys = ["member", "currency", "daily_exposure", "daily_conservation"];
    assert_eq!(select_columns(&report, &keys), expected);
    new_payments.len()
}
