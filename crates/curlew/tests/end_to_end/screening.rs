//! The auditors, a re-audit and `curlew screen` agree on which parties are listed.

use serde_json::Value;

use crate::harness::{Execution, TestCluster};

const LIST: &str = "Shrikebank Joint Stock Company\nIvo Petrovich Ploversky\nWhimbrel\n\
    Redshank Overseas Shipping and Trading Ltd\nCommercial Bank JSC\nSHRKGB2L # added in May\n";

/// The first [`LISTED_COUNT`] are variants of entries of [`LIST`].
const PARTIES: [&str; 13] = [
    "Ivo Ploversky",
    "Shrikebank JSC",
    "AO Shrikebank",
    "Shrikebank",
    "MR IVO PETROVICH PLOVERSKY",
    "M/V Whimbrel",
    "REDSHANK OVERSEAS SHIPPING AND TRAD",
    "Redshank Overseas Shipping & Trading Limited",
    "SHRKGB2LAXXX",
    "IBAN GB74 SHRK 6016 1331 9268 19",
    "Commercial Bank",
    "Whimbrel Foods GmbH",
    "Shrikebank Leasing JSC",
];
const LISTED_COUNT: usize = 10;

/// Submits a payment to each party, with up to 22 further names, so that every size class occurs.
fn submit_payments(cluster: &TestCluster, id_prefix: &str) -> Vec<Value> {
    let header = "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date,creditor_name,other_names";
    let rows = PARTIES.iter().enumerate().map(|(index, party)| {
        let name_count = [0, 1, 2, 4, 10, 22][index % 6];
        let names = String::from_iter((0..name_count).map(|number| format!("Agent {number} Ltd;")));
        format!("{id_prefix}{index},m01,m02,D1,,1.00,EUR,2027-01-08,{party},{names}\n")
    });
    cluster.write_file("payments.csv", format!("{header}\n{}", String::from_iter(rows)));
    cluster.run_command("submit payments.csv --wait --allow-larger-size-class").expect_rows()
}

/// Sets the policy from `options`, and asserts that `screen`, new payments and a re-audit of
/// `stored_payments` fail exactly the variants from `first_listed_index`.
fn check_policy(
    cluster: &TestCluster,
    stored_payments: &[Value],
    options: &str,
    first_listed_index: usize,
) {
    let version =
        cluster.run_command(&format!("policy set {options}")).expect_json()["version"].clone();
    let mut command =
        cluster.build_command("screen --sanctions list.txt --exempt exempt.txt --output json");
    let screened = Execution::from_command(command.args(PARTIES)).expect_rows();
    let reaudited = cluster.run_command("reaudit --rule sanctions --wait").expect_rows();
    let submitted = submit_payments(cluster, &format!("v{version}-"));
    for (index, party) in PARTIES.iter().enumerate() {
        let position = &stored_payments[index]["position"];
        let reaudit = reaudited.iter().find(|row| row["position"] == *position).unwrap();
        let is_listed = (first_listed_index..LISTED_COUNT).contains(&index);
        let expected = if is_listed { "fail" } else { "pass" };
        assert_eq!(screened[index]["listed"], is_listed, "{options}: {party}");
        assert_eq!(
            [&submitted[index]["sanctions"], &reaudit["verdict"]],
            [expected; 2],
            "{options}: {party}"
        );
    }
}

#[test]
fn verdicts_and_reaudits_agree_with_screen_on_variants_and_exemptions() {
    let cluster = TestCluster::start(1);
    let payments = submit_payments(&cluster, "p");
    assert!(payments.iter().all(|payment| payment["sanctions"] == "pass"));
    cluster.run_command("refresh --wait").expect_success();
    cluster.write_file("list.txt", LIST);
    cluster.write_file("exempt.txt", PARTIES[0]);
    cluster.run_command("policy set --exempt exempt.txt").expect_success();
    check_policy(&cluster, &payments, "--sanctions list.txt", 1);

    cluster.write_file("sdn.xml", "404: Not Found");
    cluster.run_command("policy set --sanctions sdn.xml").expect_error(&["sdn.xml", "download"]);
    cluster.write_file("exempt.txt", "# Nobody is exempt.");
    check_policy(&cluster, &payments, "--exempt exempt.txt", 0);
}
