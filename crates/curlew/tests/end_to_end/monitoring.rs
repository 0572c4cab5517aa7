//! The metrics of real nodes, against the alert rules, the dashboard and the manual.

use std::collections::BTreeSet;

use curlew::cluster::Role;
use curlew::cluster::monitoring::{fetch_metrics, sum_metric};

use crate::harness::{Execution, TestCluster, wait_until};

const DOCUMENTS: [&str; 3] = [
    include_str!("../../../../deploy/prometheus/alerts.yml"),
    include_str!("../../../../deploy/grafana/dashboard.json"),
    include_str!("../../../../docs/operations/monitoring.md"),
];

#[test]
fn nodes_export_every_documented_metric_with_its_value() {
    let cluster = TestCluster::create();
    let up_arguments = TestCluster::format_up_arguments(1);
    cluster.run_command(&format!("{up_arguments} --checkpoint-interval 1h")).expect_success();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let nodes = cluster.open_cluster().nodes().to_vec();
    // The first node of each role.
    let scrape_nodes = || {
        let scrape_node = |role| {
            let node = nodes.iter().find(|node| node.role == role).unwrap();
            runtime
                .block_on(fetch_metrics(node.read_monitoring_address().unwrap()))
                .unwrap_or_default()
        };
        [Role::Ledger, Role::Auditor, Role::Gateway].map(scrape_node).concat()
    };
    let wait_for_metric = |name: &str, expected: std::ops::RangeInclusive<f64>| {
        wait_until(name, || sum_metric(&scrape_nodes(), name).filter(|it| expected.contains(it)))
    };
    let rows = Vec::from_iter((0..5).map(|id| format!("{id},m01,m02,D1,C1,5.00,EUR,2027-01-08")));
    cluster.write_payments("p.csv", &rows);
    cluster.run_command("submit p.csv --wait").expect_success();
    wait_for_metric("curlew_ready", 3.0..=3.0);
    wait_for_metric("curlew_stage_duration_seconds_count{stage=\"audit\"}", 5.0..=5.0);
    wait_for_metric("curlew_verdict_latency_seconds_count", 5.0..=5.0);
    wait_for_metric("curlew_verdict_latency_seconds_bucket{le=\"+Inf\"}", 5.0..=5.0);
    wait_for_metric("curlew_stored_transactions", 5.0..=5.0);
    wait_for_metric("curlew_abandoned_draws_total{member=\"m03\"}", 0.0..=0.0);
    wait_for_metric("curlew_checkpoint_lag_positions", 5.0..=f64::MAX);
    wait_for_metric("curlew_checkpoint_lag_seconds", 1.0..=f64::MAX);

    let metrics = scrape_nodes();
    let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '_';
    let words = DOCUMENTS.iter().flat_map(|document| document.split(is_separator));
    let names = BTreeSet::from_iter(words.filter(|word| word.starts_with("curlew_")));
    assert!(names.len() > 30, "{names:?}");
    for name in names {
        // A counter by peer has no sample before its first increment.
        let descriptor = name.strip_suffix("_total").map(|it| format!("# TYPE {it} counter\n"));
        let is_declared = descriptor.is_some_and(|it| metrics.contains(&it));
        assert!(is_declared || sum_metric(&metrics, name).is_some(), "no node exports {name}");
    }
    assert!(metrics.contains(concat!("curlew_build_info{version=\"", env!("CARGO_PKG_VERSION"))));

    cluster.run_command("schedule set --checkpoint-interval 1s").expect_success();
    wait_for_metric("curlew_checkpoint_lag_positions", 0.0..=0.0);
    wait_for_metric("curlew_checkpoint_lag_seconds", 0.0..=0.0);
}

#[test]
fn pass_reads_stale_in_every_interface_while_no_checkpoint_covers_an_old_payment() {
    let cluster = TestCluster::create();
    let limits = "member,counterparty,currency,transaction_limit,daily_limit\n*,*,EUR,10,10\n";
    cluster.write_file("limits.csv", limits);
    let up_arguments = TestCluster::format_up_arguments(1);
    let options = "--limits limits.csv --checkpoint-interval 1s";
    cluster.run_command(&format!("{up_arguments} {options}")).expect_success();
    let submit_payments = |payments: &[(u8, &str)]| {
        let rows = payments
            .iter()
            .map(|(id, parties)| format!("{id},{parties},D1,C1,6.00,EUR,2027-01-08"));
        cluster.write_payments("p.csv", &Vec::from_iter(rows));
        cluster.run_command("submit p.csv --wait").expect_success();
    };
    let wait_for_exposures = |expected: &[&str]| {
        let operator = "day report 2027-01-08 --config cluster/operators/f01.toml --output json";
        wait_until("the gateway's and the firm's report", || {
            let reports =
                [cluster.run_command("day report 2027-01-08"), cluster.run_offline(operator)];
            let is_expected = |report: Execution| {
                report.expect_rows().iter().map(|row| &row["daily_exposure"]).eq(expected)
            };
            reports.into_iter().all(is_expected).then_some(())
        });
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let nodes = cluster.open_cluster().nodes().to_vec();
    let gateway = nodes.iter().find(|node| node.role == Role::Gateway).unwrap();
    let wait_for_stale_count = |expected: f64| {
        wait_until("the number of stale groups", || {
            let metrics =
                runtime.block_on(fetch_metrics(gateway.read_monitoring_address().unwrap())).ok()?;
            sum_metric(&metrics, "curlew_stale_exposure_groups").filter(|&it| it == expected)
        });
    };
    submit_payments(&[(0, "m01,m02"), (1, "m02,m01"), (2, "m02,m01")]);
    wait_for_exposures(&["pass", "fail"]);
    cluster.run_command("schedule set --checkpoint-interval 1h").expect_success();
    submit_payments(&[(3, "m01,m02"), (4, "m02,m01"), (5, "m03,m01")]);

    // The payments become overdue while ledger time stands still.
    let ledger_nodes = nodes.iter().filter(|node| node.role == Role::Ledger);
    let names = Vec::from_iter(ledger_nodes.map(|node| node.name.as_str())).join(" ");
    cluster.run_command(&format!("cluster stop {names}")).expect_success();
    wait_for_stale_count(2.0);
    cluster.run_command(&format!("cluster start {names}")).expect_success();
    wait_for_exposures(&["stale", "fail", "stale"]);

    cluster.run_command("schedule set --checkpoint-interval 1s").expect_success();
    wait_for_exposures(&["fail", "fail", "pass"]);
    wait_for_stale_count(0.0);
}
