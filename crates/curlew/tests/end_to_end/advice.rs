//! The receiving member checks a payment against the ledger.

use serde_json::{Value, json};

use crate::harness::{TestCluster, wait_until};

#[test]
fn advice_opens_only_its_own_payment_and_only_once() {
    let cluster = TestCluster::start(1);
    let rows = ["a,m01,m02,D1,C1,5.00,EUR,2027-01-08", "b,m01,m02,D1,C1,5.00,EUR,2027-01-08"];
    cluster.write_payments("p.csv", &rows);
    cluster.run_command("advice create p.csv --payment-id a").expect_error(&["404"]);
    let results = cluster.run_command("submit p.csv --wait").expect_rows();
    cluster.run_command("advice create p.csv").expect_error(&["line 3", "--payment-id"]);
    let advice = cluster.run_command("advice create p.csv --payment-id a").expect_json();
    assert_eq!(advice["position"], results[0]["position"]);
    for member in ["m02", "m03"] {
        let arguments = format!("verdicts --config cluster/clients/{member}.toml --output json");
        wait_until("the gateway lists both payments", || {
            (cluster.run_offline(&arguments).expect_rows().len() == rows.len()).then_some(())
        });
    }

    let verify_advice = |advice: &Value| {
        cluster.write_file("advice.json", advice.to_string());
        cluster.run_command("advice verify advice.json")
    };
    for (pointer, alteration) in [
        ("/position", results[1]["position"].clone()),
        ("/opening", json!("11".repeat(32))),
        ("/opening", json!("11".repeat(448))),
        ("/payment/member", json!("m03")),
        ("/payment/counterparty", json!("m03")),
        ("/payment/debtor", json!("D2")),
        ("/payment/creditor", json!("C2")),
        ("/payment/amount", json!("5.01")),
        ("/payment/currency", json!("USD")),
        ("/payment/settlement_date", json!("2027-01-09")),
    ] {
        let mut altered = advice.clone();
        *altered.pointer_mut(pointer).unwrap() = alteration;
        verify_advice(&altered).expect_error(&["does not open"]);
    }
    let receipt = verify_advice(&advice).expect_json();
    assert_eq!(receipt, json!([{"position": advice["position"], "member": "m01", "valid": true}]));

    cluster.run_command("cluster stop m01 m02").expect_success();
    cluster.run_command("cluster start m01 m02").expect_success();
    assert_eq!(cluster.run_command("advice create p.csv --payment-id a").expect_json(), advice);
    verify_advice(&advice).expect_error(&["409"]);
}
