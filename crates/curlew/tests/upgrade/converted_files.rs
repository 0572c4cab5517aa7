//! ISO 20022 messages that `validate` converts to CSV on both sides of the upgrade.

use serde_json::Value;

use crate::fixture::extract_cluster_from;

const DIRECTORY: &str = "fixture/../0.2.0/former-ids";

#[test]
#[should_panic(expected = "the payment has a second position")]
fn known_issue_converted_payment_with_an_escaped_id_keeps_its_position() {
    let (cluster, _ports) = extract_cluster_from(&format!("{DIRECTORY}/clusters.tar.xz"), "former");
    cluster.run_command("cluster up").expect_success();
    let command = format!(
        "validate {DIRECTORY}/payments.xml --member-codes {DIRECTORY}/members.csv --output csv"
    );
    let table = cluster.run_offline(&command).expect_success();
    let lines = [table.lines().next(), table.lines().find(|it| it.contains("PAY%2F27"))];
    cluster.write_file("converted.csv", lines.map(Option::unwrap).join("\n"));
    let actual = cluster.run_command("submit converted.csv --wait").expect_rows().remove(0);
    assert_eq!(actual["status"], "accepted");

    let content = std::fs::read(cluster.get_path(DIRECTORY).join("submit.json")).unwrap();
    let rows: Vec<Value> = serde_json::from_slice(&content).unwrap();
    let expected = rows.iter().find(|row| row["payment_id"] == "PAY/27/1").unwrap();
    assert_eq!(actual["position"], expected["position"], "the payment has a second position");
}
