//! A payment's public size follows from its member's setting, and not from its parties.

use serde_json::Value;

use crate::advice::run_advice_verify;
use crate::harness::{PAYMENT_HEADER, TestCluster};

/// Writes a payment from `member` to m02 with each of `key_counts`, which is also its id's suffix.
fn write_payments(cluster: &TestCluster, member: &str, prefix: &str, key_counts: &[usize]) {
    let rows = key_counts.iter().map(|key_count| {
        let others = Vec::from_iter((2..*key_count).map(|index| format!("A{index}"))).join(";");
        format!("\n{prefix}{key_count},{member},m02,D1,C1,5.00,EUR,2027-01-08,{others}")
    });
    let text = format!("{PAYMENT_HEADER},other_identifiers{}", String::from_iter(rows));
    cluster.write_file(&format!("{prefix}.csv"), text);
}

/// Runs `submit` with `arguments`, and returns the class that an uninvolved member sees for each payment.
fn submit_and_observe(cluster: &TestCluster, arguments: &str) -> Vec<Value> {
    let rows = cluster.run_command(&format!("submit {arguments} --wait")).expect_rows();
    Vec::from_iter(rows.iter().map(|row| {
        let command = format!("certificate {} --config cluster/clients/m03.toml", row["position"]);
        let certificate = cluster.run_offline(&command).expect_json();
        certificate["proof"]["inclusion"]["terms"]["size_class"].clone()
    }))
}

#[test]
fn every_payment_has_its_members_class_and_survives_a_change_of_it() {
    let cluster = TestCluster::create();
    let up_arguments = format!("{} --gateways-per-member 2", TestCluster::format_up_arguments(1));
    cluster.run_command(&format!("{up_arguments} --size-class 12")).expect_success();
    let key_counts = Vec::from_iter(2..=12);
    write_payments(&cluster, "m01", "a", &key_counts);
    assert_eq!(submit_and_observe(&cluster, "a.csv"), ["Twelve"; 11]);

    write_payments(&cluster, "m01", "b", &[2, 13]);
    let remedies = ["line 3", "set size_class = 24", "--allow-larger-size-class"];
    cluster.run_command("submit b.csv").expect_error(&remedies);
    let expected = ["Twelve", "TwentyFour"];
    assert_eq!(submit_and_observe(&cluster, "b.csv --allow-larger-size-class"), expected);

    cluster.run_command(&format!("{up_arguments} --size-class 6")).expect_success();
    assert_eq!(submit_and_observe(&cluster, "a.csv"), ["Twelve"; 11]);
    assert_eq!(submit_and_observe(&cluster, "b.csv"), expected);
    write_payments(&cluster, "m01", "c", &key_counts[..5]);
    assert_eq!(submit_and_observe(&cluster, "c.csv"), ["Six"; 5]);
    for arguments in [
        "a.csv --payment-id a2",
        "a.csv --payment-id a3 --compact",
        "b.csv --payment-id b13 --compact",
        "c.csv --payment-id c2",
        "c.csv --payment-id c3 --compact",
    ] {
        let advice = cluster.run_command(&format!("advice create {arguments}")).expect_json();
        run_advice_verify(&cluster, &advice).expect_success();
    }

    cluster.run_command("member add --wait").expect_success();
    write_payments(&cluster, "m04", "d", &[7]);
    cluster.run_command("submit d.csv").expect_error(&["at most the member's 6"]);
}

#[test]
fn replicas_with_different_classes_pad_to_the_largest() {
    let cluster = TestCluster::create();
    let up_arguments = format!("{} --gateways-per-member 2", TestCluster::format_up_arguments(1));
    cluster.run_command(&up_arguments).expect_success();
    cluster.run_command("cluster stop m01-g2").expect_success();
    let path = cluster.open_cluster().get_node("m01-g2").unwrap().config_file();
    let config = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, config.replace("size_class = 24", "size_class = 6")).unwrap();
    assert_ne!(std::fs::read_to_string(&path).unwrap(), config);
    cluster.run_command("cluster start m01-g2").expect_success();

    // Only the process with the smaller class gets the requests.
    let client = std::fs::read_to_string(cluster.get_path("cluster/clients/m01.toml")).unwrap();
    let lines = Vec::from_iter(client.lines().filter(|line| !line.starts_with("url = ")));
    let (head, tail) = lines
        .join("\n")
        .split_once("replica_urls = [")
        .map(|(head, tail)| (head.to_owned(), tail.replacen(']', "", 1)))
        .unwrap();
    cluster.write_file("cluster/clients/m01.toml", format!("{head}url = {tail}"));
    write_payments(&cluster, "m01", "a", &[2, 3, 4, 5, 6]);
    assert_eq!(submit_and_observe(&cluster, "a.csv"), ["TwentyFour"; 5]);
}
