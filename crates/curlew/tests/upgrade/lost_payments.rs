//! Under release 0.1.0, a payment that lost its holders before its checkpoint stops every checkpoint.

use serde_json::Value;

use crate::fixture::extract_cluster_from;
use crate::harness::{TestCluster, select_columns, wait_until};

#[test]
fn days_that_lost_payments_held_back_close_after_the_upgrade_and_a_write_off() {
    let (cluster, _) = extract_cluster_from("fixture/lost-payments/clusters.tar.xz", "stuck");
    cluster.run_command("cluster up").expect_success();
    let remedy = wait_for_remedy(&cluster);
    cluster.run_command("day totals 2027-01-06 --member m01").expect_error(&["not fixed"]);
    assert!(!cluster.run_command(&remedy).expect_rows().is_empty());
    cluster.run_command("day close 2027-01-07").expect_success();

    check_verdicts(&cluster, "fixture/lost-payments/verdicts.json");
    assert_eq!(
        ["2027-01-06", "2027-01-07"].map(|date| has_write_off(&cluster, date)),
        [false, true]
    );
}

#[test]
fn checkpoint_that_kept_failing_finishes_after_the_upgrade_and_a_write_off() {
    let (cluster, _ports) = extract_cluster_from("fixture/lost-holders/clusters.tar.xz", "stuck");
    cluster.run_command("cluster up").expect_success();
    let written_off = cluster.run_command(&wait_for_remedy(&cluster)).expect_rows();
    cluster.run_command("day close 2027-01-07").expect_success();

    check_verdicts(&cluster, "fixture/lost-holders/verdicts.json");
    for date in ["2027-01-06", "2027-01-07"] {
        let expected = written_off.iter().any(|row| row["settlement_date"] == date);
        assert_eq!(has_write_off(&cluster, date), expected, "{date}");
    }
}

fn wait_for_remedy(cluster: &TestCluster) -> String {
    wait_until("the status names a write-off", || {
        let status = cluster.run_command("status").expect_json();
        let blockage = &status["checkpoints"]["blocked_by"];
        // While an auditor is still starting, the remedy omits the positions that wait for it.
        let remedy =
            blockage["remedy"].as_str().filter(|_| blockage["waiting_positions"][0].is_null())?;
        remedy.strip_prefix("curlew ").map(str::to_owned)
    })
}

/// Compares the listing with that of release 0.1.0 at `expected_path`.
fn check_verdicts(cluster: &TestCluster, expected_path: &str) {
    let listing = std::fs::read_to_string(cluster.get_path(expected_path));
    let expected: Vec<Value> =
        serde_json::from_str(&listing.unwrap().replace("pending", "written_off")).unwrap();
    let columns = ["position", "member", "well_formed", "counterparty_limit", "sanctions"];
    let actual = cluster.run_command("verdicts").expect_rows();
    assert_eq!(select_columns(&actual, &columns), select_columns(&expected, &columns));
}

/// Whether the final verdicts of `date` are marked as written off.
fn has_write_off(cluster: &TestCluster, date: &str) -> bool {
    let rows = cluster.run_command(&format!("day report {date}")).expect_rows();
    assert!(!rows.is_empty() && rows.iter().all(|row| row["daily_conservation"] != "pending"));
    rows.iter().any(|row| row["daily_conservation_marks"] == "written_off")
}
