//! The fixture's clusters, and comparisons with the answers that release 0.1.0 gave.

use std::process::Command;
use std::sync::OnceLock;

use curlew::cluster::PortReservation;
use serde_json::Value;

use crate::harness::{TestCluster, wait_until};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/0.1.0");

pub const CLOSED_DATE: &str = "2027-01-06";
pub const OPEN_DATE: &str = "2027-01-07";

/// The suffixes of the files of accepted payments. Only the first is of [`CLOSED_DATE`].
pub const PAYMENT_FILES: [&str; 4] = ["closed-day", "missing-seat", "retried", "second-policy"];

/// Returns the paths of [`PAYMENT_FILES`] in the workspace.
pub fn list_payment_files() -> Vec<String> {
    PAYMENT_FILES.map(|name| format!("fixture/inputs/payments-{name}.csv")).to_vec()
}

/// Returns the stopped cluster `name`, in a workspace with the link `fixture` to the other files,
/// and the reservation of its new ports.
pub fn extract_cluster(name: &str) -> (TestCluster, PortReservation) {
    extract_cluster_from("fixture/clusters.tar.xz", name)
}

/// Like [`extract_cluster`], for the archive at `archive_path` in the workspace.
pub fn extract_cluster_from(archive_path: &str, name: &str) -> (TestCluster, PortReservation) {
    // The roster has the replacement auditor's original address until `cluster up` moves it.
    static ORIGINAL_PORTS: OnceLock<Option<PortReservation>> = OnceLock::new();

    let cluster = TestCluster::create();
    std::os::unix::fs::symlink(FIXTURE_DIRECTORY, cluster.get_path("fixture")).unwrap();
    let mut command = Command::new("tar");
    command.args(["-xf", archive_path, name]).current_dir(cluster.get_path(""));
    assert!(command.status().unwrap().success());
    std::fs::rename(cluster.get_path(name), cluster.get_path("cluster")).unwrap();
    let local_cluster = cluster.open_cluster();
    let address = local_cluster.nodes()[0].read_monitoring_address().unwrap();
    ORIGINAL_PORTS.get_or_init(|| PortReservation::reacquire(&[address]));
    (cluster, local_cluster.move_to_free_ports().unwrap())
}

pub fn read_answer(name: &str) -> Value {
    let content = std::fs::read(format!("{FIXTURE_DIRECTORY}/answers/{name}.json")).unwrap();
    serde_json::from_slice(&content).unwrap()
}

/// Whether `actual` equals `expected`, except for measured times and for keys that were added since.
fn is_compatible(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual
                    .iter()
                    .zip(expected)
                    .all(|(actual, expected)| is_compatible(actual, expected))
        }
        (_, Value::Object(expected)) => (expected.iter())
            .filter(|(key, _)| !["accept_ms", "verdict_ms"].contains(&key.as_str()))
            .all(|(key, expected)| match actual["status"] == "refused" && expected == "pending" {
                // Earlier releases printed pending verdicts for a refused payment.
                true => actual[key].is_null(),
                false => is_compatible(&actual[key], expected),
            }),
        _ => actual == expected,
    }
}

#[track_caller]
pub fn check_answer(name: &str, actual: &Value) {
    let expected = read_answer(name);
    assert!(is_compatible(actual, &expected), "{name} is {actual}, expected {expected}");
}

/// Like [`check_resubmissions`], and checks the listing.
pub fn check_payments(cluster: &TestCluster) {
    check_resubmissions(cluster);
    check_answer("verdicts", &cluster.run_command("verdicts").expect_json());
}

/// Checks that every payment has its earlier result, and that resubmitting it takes no position.
pub fn check_resubmissions(cluster: &TestCluster) {
    let get_positions = || cluster.run_command("status").expect_json()["stored_positions"].take();
    let positions = get_positions();
    for name in PAYMENT_FILES.into_iter().chain(["late"]) {
        let arguments = format!("submit fixture/inputs/payments-{name}.csv --wait");
        check_answer(&format!("submit-{name}"), &cluster.run_command(&arguments).expect_json());
    }
    assert_eq!(get_positions(), positions);
}

/// Checks that the advice that its receiver accepted before the upgrade is still a replay.
pub fn check_accepted_advice(cluster: &TestCluster) {
    cluster
        .run_command("advice verify fixture/advices/closed-day.json --allow-unbound-id")
        .expect_error(&["409"]);
}

/// Waits until each of `payment_count` payments has 7 live holders.
pub fn wait_for_holders(cluster: &TestCluster, payment_count: usize) {
    wait_until("every payment has 7 holders", || {
        let counts =
            &cluster.run_command("holders").expect_json()["transactions_by_live_holder_count"];
        (counts["7"] == payment_count).then_some(())
    });
}
