//! The receiving member checks a payment against the ledger.

use serde_json::{Value, json};

use crate::harness::{Execution, RULES, TestCluster, wait_until};

/// Two certificates of one transaction can have different signers.
pub fn assert_same_advice(actual: &Value, expected: &Value) {
    for field in ["version", "position", "payment", "opening"] {
        assert_eq!(actual[field], expected[field], "{field}");
    }
}

pub fn run_advice_verify(cluster: &TestCluster, advice: &Value) -> Execution {
    cluster.write_file("advice.json", advice.to_string());
    cluster.run_command("advice verify advice.json")
}

/// Repeats `verify_advices`, which must have one idempotency key, until no receipt has `reaudits_incomplete`.
/// The API sets that mark whenever the ledger or the gateway stalls, and tells the client to retry.
#[track_caller]
pub fn get_complete_receipts(mut verify_advices: impl FnMut() -> Vec<Value>) -> Vec<Value> {
    let mut first_rows = None;
    wait_until("the gateway proves recency for the receipts", || {
        let rows = verify_advices();
        let mut final_fields = rows.clone();
        for row in &mut final_fields {
            row.as_object_mut().unwrap().retain(|name, _| !name.contains("reaudit"));
        }
        let expected = first_rows.get_or_insert_with(|| final_fields.clone());
        assert!(final_fields == *expected, "a retry has other receipts");
        rows.iter().all(|row| row["reaudits_incomplete"] != true).then_some(rows)
    })
}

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

    let verify_advice = |advice: &Value| run_advice_verify(&cluster, advice);
    for (pointer, alteration) in [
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
    let other = cluster.run_command("advice create p.csv --payment-id b").expect_json();
    for (fields, expected) in [
        (&["position"][..], "certificate is invalid"),
        (&["certificate"], "certificate is invalid"),
        (&["position", "certificate"], "does not open"),
    ] {
        let mut altered = advice.clone();
        fields.iter().for_each(|field| altered[field] = other[field].clone());
        verify_advice(&altered).expect_error(&[expected]);
    }
    // Payment `b` with its own opening and commitment, at the position of `a`.
    let mut forged = advice.clone();
    for pointer in ["/opening", "/certificate/proof/inclusion/commitment"] {
        *forged.pointer_mut(pointer).unwrap() = other.pointer(pointer).unwrap().clone();
    }
    verify_advice(&forged).expect_error(&["not shown to be ordered"]);
    cluster.write_file("advice.json", advice.to_string());
    let receipt = json!(get_complete_receipts(|| {
        cluster.run_command("advice verify advice.json --idempotency-key k").expect_rows()
    }));
    let expected = json!([{
        "position": advice["position"], "member": "m01", "valid": true,
        "well_formed": "pass", "counterparty_limit": "pass", "sanctions": "pass",
        "counterparty_limit_reaudit": null, "sanctions_reaudit": null, "sanctions_reaudit_scope": null,
        "sanctions_match": null,
        "counterparty_limit_reaudit_marks": null, "sanctions_reaudit_marks": null,
        "reaudits_incomplete": false, "unbound_id": false, "finality": "final",
    }]);
    assert_eq!(receipt, expected);

    cluster.run_command("cluster stop m01 m02").expect_success();
    cluster.run_command("cluster start m01 m02").expect_success();
    let repeated = cluster.run_command("advice create p.csv --payment-id a").expect_json();
    assert_same_advice(&repeated, &advice);
    for advice in [advice, repeated] {
        verify_advice(&advice).expect_error(&["409", "is valid but was presented before"]);
    }
}

#[test]
fn advice_of_either_version_verifies_while_no_ledger_node_runs() {
    let cluster = TestCluster::start(1);
    let send_payment = |id: &str, amount: &str| {
        cluster.write_payments("p.csv", &[format!("{id},m01,m02,D1,C1,{amount},EUR,2027-01-08")]);
        cluster.run_command("submit p.csv").expect_success();
        let advice = cluster.run_command("advice create p.csv").expect_json();
        assert_eq!(advice["certificate"]["claims"]["position"], advice["position"]);
        advice
    };
    let convert_to_version_1 = |mut advice: Value| {
        advice["version"] = json!(1);
        advice.as_object_mut().unwrap().remove("certificate");
        advice
    };
    let expect_verdicts = |advice: &Value, expected: [&str; 3]| {
        let receipt = &run_advice_verify(&cluster, advice).expect_rows()[0];
        assert_eq!(RULES.map(|rule| &receipt[rule]), expected);
    };
    let above_limit = send_payment("a", "9000000.00");
    let first = convert_to_version_1(send_payment("b", "5.00"));
    cluster.write_file("sanctions.txt", "C1\n");
    cluster.run_command("policy set --sanctions sanctions.txt").expect_success();
    let listed = send_payment("c", "5.00");
    let second = convert_to_version_1(send_payment("d", "5.00"));

    // With an empty disk, the receiver starts without the first policy, as after an upgrade.
    cluster.run_command("cluster stop m02").expect_success();
    let directory = cluster.get_path("cluster/nodes/m02/data");
    std::fs::remove_dir_all(&directory).unwrap();
    cluster.run_command("cluster start m02 --disk-lost").expect_success();
    wait_until("the receiver has both policies, unasked", || {
        ["policies/1", "policies/2"].iter().all(|name| directory.join(name).exists()).then_some(())
    });
    expect_verdicts(&first, ["pass"; 3]);
    let recent = convert_to_version_1(send_payment("e", "5.00"));
    run_advice_verify(&cluster, &recent).expect_error(&["version 1, expected 2"]);

    let firms = cluster.open_cluster().genesis().firms.clone();
    let nodes: Vec<_> = firms.iter().map(|firm| format!("{}-ledger", firm.name)).collect();
    cluster.run_command(&format!("cluster stop m01 {}", nodes.join(" "))).expect_success();
    expect_verdicts(&above_limit, ["pass", "fail", "pass"]);
    expect_verdicts(&listed, ["pass", "pass", "fail"]);
    let mut altered = second.clone();
    altered["position"] = listed["position"].clone();
    run_advice_verify(&cluster, &altered).expect_error(&["does not open"]);
    expect_verdicts(&second, ["pass", "pass", "fail"]);
}

#[test]
fn advice_with_another_payment_id_is_a_mismatch() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["a,m01,m02,D1,C1,5.00,EUR,2027-01-08"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    for command in ["advice create p.csv", "advice create p.csv --compact"] {
        let original = cluster.run_command(command).expect_json();
        // The other fields add no screening key.
        for (field, value) in [
            ("payment_id", json!("b")),
            ("payment_id", json!("A")),
            ("message_references", json!("R1")),
            ("creditor_agent", json!("D1")),
            ("other_identifiers", json!(["C1"])),
        ] {
            let mut advice = original.clone();
            advice["payment"][field] = value;
            let verification = run_advice_verify(&cluster, &advice);
            assert_ne!(verification.exit_code, Some(0), "the advice verifies with another {field}");
            verification.expect_error(&["does not open"]);
            // An opening of release 0.2.0 binds none of them.
            let seats = original["opening"].as_str().unwrap().strip_suffix("04").unwrap();
            for version in ["02", "03"] {
                advice["opening"] = json!(format!("{seats}{version}"));
                run_advice_verify(&cluster, &advice).expect_error(&["does not open"]);
            }
        }
        cluster.write_file("advice.json", original.to_string());
        cluster.run_command("advice verify advice.json --idempotency-key k").expect_success();
    }
}

/// The gateway cannot tell its crash from a revert across an outage in which only those auditors had its counter.
#[test]
fn crashed_gateway_trusts_no_majority_of_auditors_with_empty_disks() {
    let cluster = TestCluster::start(1);
    let rows = ["a", "b"].map(|id| format!("{id},m01,m02,D1,C1,5.00,EUR,2027-01-08"));
    let advices = rows.map(|row| {
        cluster.write_payments("p.csv", &[&row]);
        cluster.run_command("submit p.csv --wait").expect_success();
        cluster.run_command("advice create p.csv").expect_json()
    });
    run_advice_verify(&cluster, &advices[0]).expect_success();
    let get_node = |name| cluster.open_cluster().get_node(name).unwrap().clone();
    get_node("m02").pid_file().send_signal(rustix::process::Signal::KILL).unwrap();
    let auditors = "f01-a1 f02-a1 f03-a1 f04-a1";
    cluster.run_command(&format!("cluster stop m02 {auditors}")).expect_success();
    for name in auditors.split(' ') {
        std::fs::remove_dir_all(get_node(name).data_directory()).unwrap();
    }
    cluster.run_command(&format!("cluster start {auditors} --disk-lost")).expect_success();
    cluster.run_command("cluster start m02").expect_success();
    run_advice_verify(&cluster, &advices[1]).expect_error(&["restore-advices"]);
}

#[test]
fn retry_gets_its_receipt_after_a_restart_without_a_majority_of_auditors() {
    for receivers in ["m02", "m02 m02-g2 m02-g3"] {
        let (cluster, replica_count) = (TestCluster::create(), receivers.split(' ').count());
        let arguments = TestCluster::format_up_arguments(1);
        cluster
            .run_command(&format!("{arguments} --gateways-per-member {replica_count}"))
            .expect_success();
        cluster.write_payments("p.csv", &["a,m01,m02,D1,C1,5.00,EUR,2027-01-08"]);
        cluster.run_command("submit p.csv --wait").expect_success();
        cluster
            .write_file("advice.json", cluster.run_command("advice create p.csv").expect_success());
        let verify_advice = |key| {
            cluster.run_command(&format!("advice verify advice.json --idempotency-key {key}"))
        };
        let expected = get_complete_receipts(|| verify_advice("k").expect_rows());
        cluster
            .run_command(&format!("cluster stop f01-a1 f02-a1 f03-a1 f04-a1 {receivers}"))
            .expect_success();
        cluster.run_command(&format!("cluster start {receivers}")).expect_success();
        let actual = get_complete_receipts(|| {
            let retry = verify_advice("k");
            assert!(!retry.stderr.contains("503"), "the retry gets 503: {}", retry.stderr);
            retry.expect_rows()
        });
        assert_eq!(actual, expected);
        verify_advice("other").expect_error(&["presented before"]);
    }
}
