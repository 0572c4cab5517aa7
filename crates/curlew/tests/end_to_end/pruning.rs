//! Once blocks are deleted and every disk is renewed, each answer is what it was before.

use std::fs;

use curlew::cluster::Role;
use serde_json::Value;

use crate::advice::{assert_same_advice, run_advice_verify};
use crate::harness::disks::{list_nodes, prune_blocks, renew_ledger_and_gateway_disks};
use crate::harness::{TestCluster, select_columns, wait_until};
use crate::membership::{verify_certificate, wait_for_seven_holders};

const DATE: &str = "2027-01-07";
const PAYMENT_COUNT: usize = 30;
const SOURCES: [&str; 2] = ["cluster/clients/m03.toml", "cluster/operators/f02.toml"];

/// Returns the answers about the first payments, with the verified claims in place of each certificate.
fn read_answers(cluster: &TestCluster, source: &str, position: &Value) -> Vec<Value> {
    let read = |command: &str| {
        cluster.run_offline(&format!("{command} --config {source} --output json")).expect_json()
    };
    let verify = |command: &str| {
        let mut certificate = read(command);
        verify_certificate(cluster, &certificate).expect_success();
        certificate["claims"].take()
    };
    vec![
        read("verdicts").as_array().unwrap()[..PAYMENT_COUNT].into(),
        read(&format!("day report {DATE}")),
        read(&format!("day exposure {DATE}")),
        read(&format!("holders --position {position}")),
        verify(&format!("certificate {position}")),
        verify(&format!("certificate {position} --rule sanctions --policy-version 2")),
        verify(&format!("day certificate {DATE} --member m01 --currency EUR")),
    ]
}

#[test]
fn pruning_loses_no_verdict_certificate_advice_policy_or_share() {
    let cluster = TestCluster::start(2);
    let create_row = |index| format!("p{index},m01,m02,D1,C{index},5.00,EUR,{DATE}");
    cluster.write_payments("p.csv", &Vec::from_iter((0..PAYMENT_COUNT).map(create_row)));
    let submit = || {
        let rows = cluster.run_command("submit p.csv --wait --rate 30").expect_rows();
        select_columns(&rows, &["position", "status", "sanctions"])
    };
    let results = submit();
    let create_advice =
        |id| cluster.run_command(&format!("advice create p.csv --payment-id {id}")).expect_json();
    let [first_advice, second_advice] = ["p1", "p2"].map(create_advice);
    cluster.write_file("list.txt", "C1");
    cluster.run_command("policy set --sanctions list.txt").expect_success();
    let reaudit_rows = cluster.run_command("reaudit --rule sanctions --wait").expect_rows();
    assert_eq!(reaudit_rows.len(), PAYMENT_COUNT);
    cluster.run_command(&format!("day close {DATE}")).expect_success();
    let position = &first_advice["position"];
    let expected = read_answers(&cluster, SOURCES[1], position);

    // An auditor and the receiver's gateway are away for longer than the block retention.
    cluster.run_command("cluster stop f01-a1 m02").expect_success();
    let payment_count = PAYMENT_COUNT + prune_blocks(&cluster);
    cluster.run_command("cluster start f01-a1 m02").expect_success();
    wait_for_seven_holders(&cluster, payment_count);

    // An advice of a pruned position is verified without any ledger node.
    let ledgers = list_nodes(&cluster, Role::Ledger);
    let names = Vec::from_iter(ledgers.iter().map(|node| &*node.name)).join(" ");
    let recreated_advice = create_advice("p2");
    assert_eq!(recreated_advice["certificate"]["version"], 3);
    cluster.run_command(&format!("cluster stop {names}")).expect_success();
    for advice in [&first_advice, &recreated_advice] {
        run_advice_verify(&cluster, advice).expect_success();
    }
    run_advice_verify(&cluster, &second_advice).expect_error(&["409"]);

    // All but one of the nodes have a corrupt copy of the first payments' segment.
    let paths = Vec::from_iter(ledgers.iter().map(|it| it.data_directory().join("segments/0/1")));
    paths[1..].iter().for_each(|path| fs::write(path, "corrupt").unwrap());
    cluster.run_command(&format!("cluster start {names}")).expect_success();
    wait_until("every copy is repaired", || {
        paths.iter().all(|path| fs::read(path).unwrap() != b"corrupt").then_some(())
    });

    renew_ledger_and_gateway_disks(&cluster);
    for source in SOURCES {
        assert_eq!(read_answers(&cluster, source, position), expected, "{source}");
    }
    assert_eq!(submit(), results);
    assert_same_advice(&create_advice("p1"), &first_advice);
    cluster.write_payments("conflict.csv", &[create_row(0).replace("5.00", "5.01")]);
    cluster.run_command("submit conflict.csv").expect_error(&["with other content"]);
    cluster.wait_for_listing(payment_count);

    // The first payments' policy is needed to screen them against a further one.
    cluster.write_file("list.txt", "C2");
    cluster.run_command("policy set --sanctions list.txt --allow-removal 1").expect_success();
    let rows = cluster.run_command("reaudit --rule sanctions --wait").expect_rows();
    let failures = rows.iter().filter(|row| row["verdict"] != "pass").map(|row| &row["position"]);
    assert_eq!(
        (rows.len(), Vec::from_iter(failures)),
        (payment_count, vec![&second_advice["position"]])
    );

    // The verdicts of the first re-audit come from the maintenance blocks that segments keep.
    let rows = cluster.run_command("reaudit --rule sanctions --policy-version 2").expect_rows();
    assert_eq!(rows, reaudit_rows);
}
