//! The content tags of earlier releases cover no address line.

use curlew_client::api::{ProblemKind, Wait};
use curlew_rules::PaymentRecord;

use crate::fixture::{extract_cluster, extract_cluster_from};
use crate::harness::{TIMEOUT, TestCluster};

/// Returns the position of `record` after submitting it, or `None` for a conflict.
fn repeat_payment(cluster: &TestCluster, record: &PaymentRecord) -> Option<u64> {
    let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), cluster.create_client("m01"));
    match runtime.block_on(client.submit_payments([record.clone()], Wait::Verdict, TIMEOUT)) {
        Ok(states) => Some(states[0].get_position().unwrap()),
        Err(error) => {
            assert_eq!(
                error.get_problem().map(|it| it.kind),
                Some(ProblemKind::PaymentConflict),
                "{error}"
            );
            None
        }
    }
}

#[test]
fn repetition_with_a_listed_party_in_its_address_lines_conflicts() {
    let extractors: [fn() -> _; 2] = [
        || extract_cluster("idle"),
        || extract_cluster_from("fixture/../0.2.0/clusters.tar.xz", "busy"),
    ];
    for extract in extractors {
        let (cluster, _ports) = extract();
        cluster.run_command("cluster up").expect_success();
        let original = cluster.read_payments("fixture/inputs/payments-closed-day.csv").remove(0);
        let altered = PaymentRecord { address_lines: vec!["XBLKGB2L".into()], ..original.clone() };
        assert_eq!(repeat_payment(&cluster, &altered), None);
        assert!(repeat_payment(&cluster, &original).is_some());
    }
}

#[test]
fn payment_from_after_the_upgrade_conflicts_with_a_further_recipient() {
    let (cluster, _ports) = extract_cluster_from("fixture/../0.2.0/clusters.tar.xz", "busy");
    cluster.run_command("cluster up").expect_success();
    let header = "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date";
    let row = "new,m01,m02,D,C,5.00,EUR,2027-01-20";
    cluster.write_file("p.csv", format!("{header}\n{row}\n"));
    assert_eq!(cluster.run_command("submit p.csv --wait").expect_rows()[0]["status"], "accepted");
    cluster.write_file("p.csv", format!("{header},ship_to\n{row},XBLKGB2L\n"));
    cluster.run_command("submit p.csv --wait").expect_error(&["other content"]);
}

#[test]
fn payment_of_an_earlier_release_conflicts_with_other_address_lines() {
    let (cluster, _ports) = extract_cluster_from("fixture/../0.2.0/clusters.tar.xz", "busy");
    cluster.run_command("cluster up").expect_success();
    let original = cluster.read_payments("fixture/inputs/payments-closed-day.csv").remove(0);
    let altered = PaymentRecord { address_lines: vec!["1 Quay Street".into()], ..original.clone() };
    let expected = [Some(repeat_payment(&cluster, &original).unwrap()), None];
    let repeat_both = || [&original, &altered].map(|record| repeat_payment(&cluster, record));
    assert_eq!(repeat_both(), expected, "other address lines are no conflict");
    cluster.run_command("cluster stop f01-ledger f02-ledger f03-ledger").expect_success();
    assert_eq!(repeat_both(), expected, "a ledger stall changes the results");
}
