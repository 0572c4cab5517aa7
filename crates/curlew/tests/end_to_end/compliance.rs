//! The queries of a compliance officer, through a gateway and through the ledger nodes.

use jiff::Timestamp;
use serde_json::{Value, json};

use crate::harness::{TestCluster, select_columns, wait_until};

const OPERATOR: &str = "--config cluster/operators/f02.toml --output json";
const DATES: [&str; 3] = ["2025-01-07", "2025-01-08", "2025-01-09"];
/// Far above the error of the ledger's time on a loaded machine, and below that of any wrong unit or zone.
const MAX_TIME_ERROR_SECONDS: u64 = 900;

fn assert_recent_time(row: &Value) {
    let time: Timestamp = serde_json::from_value(row["time"].clone()).unwrap();
    assert!(
        time.as_second().abs_diff(Timestamp::now().as_second()) < MAX_TIME_ERROR_SECONDS,
        "{row}"
    );
}

fn has_failure(row: &Value) -> bool {
    row.as_object().unwrap().values().any(|value| value == "fail")
}

/// Returns the rows of `query` once a gateway and the ledger nodes give the same.
fn read_rows(cluster: &TestCluster, query: &str) -> Vec<Value> {
    let expected = cluster.run_offline(&format!("{query} {OPERATOR}")).expect_rows();
    wait_until(query, || (cluster.run_command(query).expect_rows() == expected).then_some(()));
    expected
}

#[test]
fn violations_are_found_by_member_and_date_and_traced_to_payments_and_certificates() {
    let cluster = TestCluster::start(1);
    cluster.write_file("sanctions.txt", "C0\n");
    cluster.run_command("policy set --sanctions sanctions.txt").expect_success();
    // The first date has a file of its own. The other two share every batch.
    let rows = Vec::from_iter((0..180).map(|id| {
        let date = DATES[if id < 60 { 0 } else { 1 + id / 2 % 2 }];
        let currency = ["EUR", "USD"][id / 7 % 2];
        format!("p{id},m0{},m03,D1,C{},5.00,{currency},{date}", 1 + id % 2, id % 5)
    }));
    let mut submitted = Vec::new();
    for rows in [&rows[..60], &rows] {
        cluster.write_payments("p.csv", rows);
        submitted = cluster.run_command("submit p.csv --wait").expect_rows();
    }
    let listed = cluster.wait_for_listing(rows.len());
    for (record, result) in cluster.read_payments("p.csv").iter().zip(&submitted) {
        let row = listed.iter().find(|row| row["position"] == result["position"]).unwrap();
        assert_eq!(
            [&row["settlement_date"], &row["currency"]],
            [&*record.settlement_date, &record.currency]
        );
        assert_recent_time(row);
    }

    cluster.write_file("sanctions.txt", "C0\nC1\n");
    cluster.run_command("policy set --sanctions sanctions.txt").expect_success();
    let run_reaudit =
        |dates: &str| cluster.run_command(&format!("reaudit --rule sanctions --wait {dates}"));
    assert!(run_reaudit("--to-date 2025-01-06").expect_rows().is_empty());
    run_reaudit("--from-date 2025-01-09 --to-date 2025-01-08").expect_error(&["--from-date"]);
    let reaudited = run_reaudit("--from-date 2025-01-08 --to-date 2025-01-09").expect_rows();
    assert_eq!(
        select_columns(&reaudited, &["position"]),
        select_columns(&listed[60..], &["position"])
    );

    let listed = read_rows(&cluster, "verdicts");
    let last = listed[100]["position"].as_u64().unwrap();
    let check_filter =
        |options: &str, expected_count: usize, is_selected: &dyn Fn(&Value) -> bool| {
            let expected = Vec::from_iter(listed.iter().filter(|row| is_selected(row)).cloned());
            assert_eq!(expected.len(), expected_count, "{options}");
            assert_eq!(read_rows(&cluster, &format!("verdicts {options}")), expected, "{options}");
            expected
        };
    check_filter("--date 2025-01-10", 0, &|_| false);
    check_filter(&format!("--to {last}"), 101, &|row| row["position"].as_u64() <= Some(last));
    for date in DATES {
        check_filter(&format!("--date {date}"), 60, &|row| row["settlement_date"] == date);
    }
    let failures = check_filter("--failed", 36 + 24, &has_failure);
    let filter = "--member m02 --date 2025-01-08 --failed";
    let selected = check_filter(filter, 12, &|row| {
        row["member"] == "m02" && row["settlement_date"] == DATES[1] && has_failure(row)
    });

    let keys = ["member", "payment_id", "status", "position", "sanctions"];
    let found = cluster.run_command("lookup p.csv").expect_rows();
    assert_eq!(select_columns(&found, &keys), select_columns(&submitted, &keys));
    let keys = ["position", "sanctions", "sanctions_reaudit"];
    wait_until("both senders have the re-audit", || {
        let mut found = cluster.run_command("lookup p.csv --failed").expect_rows();
        found.sort_by_key(|row| row["position"].as_u64());
        (select_columns(&found, &keys) == select_columns(&failures, &keys)).then_some(())
    });
    cluster.write_file("ids.txt", "\u{feff}p1\r\n\r\np0\r\n");
    let found =
        cluster.run_offline("lookup ids.txt --ids --config cluster/clients/m02.toml --output json");
    assert_eq!(
        select_columns(&found.expect_rows(), &["payment_id", "status"]),
        [["p1", "accepted"], ["p0", "unknown"]]
    );

    let verify = |certificates: &[Value]| {
        cluster.write_file("certificates.json", json!(certificates).to_string());
        cluster.run_offline("verify certificates.json --genesis cluster/genesis.json --output json")
    };
    for target in ["--cluster cluster", OPERATOR] {
        let mut certificates =
            cluster.run_offline(&format!("certificate {filter} {target}")).expect_rows();
        let keys = ["position", "member", "sanctions"];
        assert_eq!(
            select_columns(&verify(&certificates).expect_rows(), &keys),
            select_columns(&selected, &keys)
        );
        certificates[3]["claims"]["member"] = json!("m01");
        let output = verify(&certificates).expect_error(&["1 of 12 certificates"]);
        let rows: Vec<Value> = serde_json::from_str(&output).unwrap();
        assert!(rows.iter().all(|row| row["valid"] == (row["index"] != 3)));
    }
    verify(&[]).expect_error(&["no certificate"]);

    let versions = read_rows(&cluster, "policy show --versions");
    assert_eq!(select_columns(&versions, &["version"]), [[1], [2], [3]]);
    assert_eq!(versions[2]["digest"], cluster.run_command("policy show").expect_json()["digest"]);
    for row in &versions[1..] {
        assert_recent_time(row);
        assert!(
            row["approvers"].as_str().unwrap().split(' ').filter(|it| it.starts_with("f0")).count()
                >= 5,
            "{row}"
        );
    }

    cluster.write_balances("b.csv", &["m01,EUR,2025-01-07,0,1"]);
    cluster.run_command("statement submit b.csv").expect_success();
    cluster.run_command("day close 2025-01-07").expect_success();
    let report = read_rows(&cluster, "day report 2025-01-07 --member m01");
    let actual =
        select_columns(&report, &["currency", "daily_conservation", "daily_conservation_marks"]);
    assert_eq!(json!(actual), json!([["EUR", "fail", null], ["USD", "fail", "missing_statement"]]));
    let reaudited = run_reaudit("--to-date 2025-01-07").expect_rows();
    assert_eq!(
        select_columns(&reaudited, &["position"]),
        select_columns(&listed[..60], &["position"])
    );
}
