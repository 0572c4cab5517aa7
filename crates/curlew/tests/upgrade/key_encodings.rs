//! A re-audit of a payment whose screening keys an earlier release derived is marked wherever it shows.

use curlew_client::api::{ReauditQuery, ReauditRule};
use serde_json::{Value, json};

use crate::fixture::extract_cluster_from;
use crate::harness::{Execution, TestCluster};

const DIRECTORY: &str = "fixture/../0.2.0";
const MARK: &str = "earlier_key_encoding";

fn verify_certificate(cluster: &TestCluster, path: &str) -> Execution {
    cluster.run_offline(&format!("verify {path} --genesis {DIRECTORY}/genesis.json --output json"))
}

#[test]
fn only_the_sanctions_reaudit_of_an_earlier_payment_is_marked() {
    let (cluster, _) = extract_cluster_from(&format!("{DIRECTORY}/clusters.tar.xz"), "busy");
    cluster.run_command("cluster up").expect_success();
    // The command returns after the activation, so the payment is not an earlier one.
    cluster
        .run_command(
            "policy set --sanctions fixture/inputs/sanctions-3.txt --minimum-size-class 12",
        )
        .expect_success();
    let header = "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date";
    let date = curlew_devnet::workload::get_current_date().unwrap();
    let row = format!("new,m01,m02,XIMPDEFF,REFXNEWFRPP17,1.00,EUR,{date}");
    cluster.write_file("new.csv", format!("{header}\n{row}\n"));
    let new = cluster.run_command("submit new.csv --wait").expect_rows().remove(0);
    assert_eq!(new["sanctions"], "pass", "{new}");
    cluster.write_file("list.txt", "XNEWFRPP\n");
    let lists = "--sanctions fixture/inputs/sanctions-3.txt --sanctions list.txt";
    cluster.run_command(&format!("policy set {lists}")).expect_success();
    let is_earlier = |row: &Value| row["position"] != new["position"];

    let output = cluster.run_command("reaudit --rule sanctions --wait");
    assert!(output.stderr.contains(MARK), "{}", output.stderr);
    let rows = output.expect_rows();
    let (old_row, new_row) = (&rows[0], rows.last().unwrap());
    assert_eq!((&new_row["position"], &new_row["verdict"]), (&new["position"], &json!("fail")));
    assert!(rows.len() > 1 && rows.iter().all(|row| row[MARK] == is_earlier(row)), "{rows:?}");
    let limit_rows = cluster.run_command("reaudit --rule counterparty_limit --wait").expect_rows();
    assert!(!limit_rows.is_empty() && limit_rows.iter().all(|row| row[MARK] == false));

    for arguments in ["verdicts --cluster cluster", "verdicts --config cluster/operators/f01.toml"]
    {
        let listed = cluster.run_offline(&format!("{arguments} --output json")).expect_rows();
        let listed =
            listed.iter().filter(|row| rows.iter().any(|it| it["position"] == row["position"]));
        let marks = Vec::from_iter(listed.map(|row| row["sanctions_reaudit_marks"].clone()));
        let expected = rows.iter().map(|row| json!(is_earlier(row).then_some(MARK)));
        assert_eq!(marks, Vec::from_iter(expected), "{arguments}");
    }
    let policy_version = old_row["policy_version"].as_u64().unwrap();
    let query =
        ReauditQuery { rule: ReauditRule::Sanctions, policy_version, from: 0, member: None };
    let page = tokio::runtime::Runtime::new().unwrap().block_on(async {
        cluster.create_client("m01").list_reaudit_verdicts(&query).await.unwrap()
    });
    let marks = Vec::from_iter(page.verdicts.iter().map(|it| it.earlier_key_encoding));
    assert_eq!(marks, Vec::from_iter(rows.iter().map(is_earlier)));

    for row in [old_row, new_row] {
        let arguments = format!(
            "certificate {} --rule sanctions --policy-version {policy_version}",
            row["position"]
        );
        let mut certificate = cluster.run_command(&arguments).expect_json();
        assert_eq!(certificate["claims"][MARK], is_earlier(row));
        cluster.write_file("certificate.json", certificate.to_string());
        assert_eq!(
            verify_certificate(&cluster, "certificate.json").expect_json()[MARK],
            is_earlier(row)
        );
        certificate["claims"][MARK] = json!(!is_earlier(row));
        cluster.write_file("certificate.json", certificate.to_string());
        verify_certificate(&cluster, "certificate.json").expect_error(&["invalid"]);
    }
    // Release 0.2.0 wrote this one without the claim.
    let stored = verify_certificate(&cluster, &format!("{DIRECTORY}/certificates/reaudit.json"));
    assert_eq!(stored.expect_json()[MARK], true);
}

#[test]
fn stored_list_gives_unclassified_matches_until_it_is_loaded_again() {
    let (cluster, _) = extract_cluster_from("fixture/../0.3.0/clusters.tar.xz", "busy");
    cluster.run_command("cluster up --round-trip-ms 0").expect_success();
    let date = curlew_devnet::workload::get_current_date().unwrap();
    let submit_payment = |id: &str| {
        cluster.write_payments("new.csv", &[format!("{id},m01,m02,D1,XBLKGB2L,1.00,EUR,{date}")]);
        let row = cluster.run_command("submit new.csv --wait").expect_rows().remove(0);
        json!([row["sanctions"], row["sanctions_match"]])
    };
    assert_eq!(submit_payment("before"), json!(["fail", "unclassified"]));
    // It needs no confirmation of a removal.
    let change = cluster.run_command("policy set --sanctions fixture/inputs/sanctions-3.txt");
    let change = change.expect_json();
    assert_eq!(change["removed_sanctions_keys"], 0, "{change}");
    assert!(change["description"].as_str().unwrap().contains("reclassify"), "{change}");
    assert_eq!(submit_payment("after"), json!(["fail", "unambiguous"]));
}
