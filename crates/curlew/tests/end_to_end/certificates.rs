//! A certificate verifies offline, and no altered one does.

use serde_json::{Value, json};

use crate::harness::{Execution, RULES, TestCluster};

fn run_verify(cluster: &TestCluster, certificate: &Value) -> Execution {
    cluster.write_file("certificate.json", certificate.to_string());
    cluster.run_offline("verify certificate.json --genesis cluster/genesis.json --output json")
}

/// Appends the JSON pointer of every scalar and every empty array in `value`.
fn collect_leaf_pointers(value: &Value, pointer: String, pointers: &mut Vec<String>) {
    match value {
        Value::Object(fields) => fields.iter().for_each(|(key, child)| {
            collect_leaf_pointers(child, format!("{pointer}/{key}"), pointers);
        }),
        Value::Array(elements) if !elements.is_empty() => {
            for (index, child) in elements.iter().enumerate() {
                collect_leaf_pointers(child, format!("{pointer}/{index}"), pointers);
            }
        }
        _ => pointers.push(pointer),
    }
}

/// Returns other values, of the same type where there is one, so that most still parse.
fn list_alterations(leaf: &Value) -> Vec<Value> {
    match leaf {
        Value::Bool(boolean) => vec![json!(!boolean)],
        Value::Number(number) => {
            let integer = number.as_u64().unwrap();
            vec![json!(integer.wrapping_add(1)), json!(integer.wrapping_sub(1))]
        }
        Value::String(text) => {
            let pairs = [("pass", "fail"), ("EUR", "USD"), ("Two", "Six")];
            let counterpart =
                (pairs.into_iter().flat_map(|(left, right)| [(left, right), (right, left)]))
                    .find(|(original, _)| original == text);
            if let Some((_, replacement)) = counterpart {
                return vec![json!(replacement)];
            }
            let replace_character = |index: usize| {
                let mut characters: Vec<char> = text.chars().collect();
                let Some(character) = characters.get_mut(index) else { return json!("01") };
                *character = if *character == '1' { '2' } else { '1' };
                json!(String::from_iter(characters))
            };
            vec![replace_character(0), replace_character(text.len().saturating_sub(1))]
        }
        _ => vec![json!([0]), json!(["00".repeat(32)])],
    }
}

#[test]
fn certificate_verifies_offline_and_every_alteration_is_rejected() {
    let cluster = TestCluster::start(2);
    let mut rows: Vec<_> =
        (0..5).map(|id| format!("{id},m01,m02,D1,C1,5.00,EUR,2027-01-08")).collect();
    rows.push("above-limit,m01,m02,D1,C1,9000000.00,EUR,2027-01-08".into());
    cluster.write_payments("p.csv", &rows);
    let row = cluster.run_command("submit p.csv --wait").expect_rows().pop().unwrap();
    let position = &row["position"];
    let certificate = cluster.run_command(&format!("certificate {position}")).expect_json();
    // Another member gets its copy from the ledger, not from the auditors.
    let arguments = format!("certificate {position} --config cluster/clients/m03.toml");
    cluster.wait_for_listing(rows.len());
    let ledger_copy = crate::harness::wait_until("m03 has the certificate", || {
        Some(cluster.run_offline(&arguments)).filter(|execution| execution.exit_code == Some(0))
    });
    cluster.run_command("cluster down").expect_success();

    let arguments = "verify altered.json --genesis cluster/genesis.json";
    let false_claims = r#"{"claims":{"counterparty_limit":"pass"},"#;
    cluster.write_file("altered.json", certificate.to_string().replacen('{', false_claims, 1));
    cluster.run_offline(arguments).expect_error(&[r#"duplicate key "claims""#]);
    cluster.write_file("altered.json", json!([certificate, {}]).to_string());
    let (_, closed_pipe) = std::io::pipe().unwrap();
    Execution::from_command(cluster.build_command(arguments).stdout(closed_pipe)).expect_error(&[]);

    // Release 0.3.0 has the date and the currency only in the proof.
    let mut earlier = certificate.clone();
    for (name, expected, other) in
        [("settlement_date", "2027-01-08", "2027-01-09"), ("currency", "EUR", "USD")]
    {
        assert_eq!(earlier["claims"][name], expected);
        earlier["claims"][name] = json!(other);
        run_verify(&cluster, &earlier).expect_error(&["claims"]);
        earlier["claims"].as_object_mut().unwrap().remove(name);
        assert_eq!(run_verify(&cluster, &json!([earlier])).expect_rows()[0][name], expected);
    }
    let output = run_verify(&cluster, &json!([certificate, earlier])).expect_error(&["1 of 2"]);
    assert!(output.contains("repeats the certificate at index 0"), "{output}");
    let mut positional = certificate.clone();
    let beacon_key = &mut positional["proof"]["beacon_key"];
    *beacon_key = beacon_key.as_object().unwrap().values().cloned().collect();
    run_verify(&cluster, &positional).expect_error(&["expected an object"]);

    for document in [&certificate, &ledger_copy.expect_json()] {
        let claims = run_verify(&cluster, document).expect_json();
        assert_eq!(RULES.map(|rule| &claims[rule]), ["pass", "fail", "pass"]);
        assert_eq!((&claims["position"], &claims["member"]), (position, &json!("m01")));
        assert_eq!(claims["provisional"], false);
    }

    let strict_arguments = "verify certificate.json --genesis cluster/genesis.json --require-final";
    cluster.run_offline(strict_arguments).expect_success();
    let mut version_1 = certificate.clone();
    version_1["version"] = json!(1);
    version_1["claims"].as_object_mut().unwrap().remove("provisional");
    version_1["proof"].as_object_mut().unwrap().remove("recording");
    run_verify(&cluster, &json!([certificate, version_1])).expect_error(&["1 of 2"]);
    run_verify(&cluster, &version_1).expect_error(&["is provisional", "--allow-provisional"]);
    cluster.run_offline(strict_arguments).expect_error(&["provisional"]);
    let arguments =
        strict_arguments.replace("--require-final", "--allow-provisional --output json");
    assert_eq!(cluster.run_offline(&arguments).expect_json()["provisional"], true);

    let mut three_signatures = certificate.clone();
    for pointer in ["/proof/votes", "/claims/signers"] {
        three_signatures.pointer_mut(pointer).unwrap().as_array_mut().unwrap().truncate(3);
    }
    run_verify(&cluster, &three_signatures).expect_error(&["3 signatures"]);
    let mut repeated_signer = three_signatures;
    for pointer in ["/proof/votes", "/claims/signers"] {
        let elements = repeated_signer.pointer_mut(pointer).unwrap().as_array_mut().unwrap();
        elements.push(elements[0].clone());
    }
    run_verify(&cluster, &repeated_signer).expect_error(&["signs twice"]);

    let committee = certificate["claims"]["committee"].as_array().unwrap();
    let auditors = cluster.open_cluster().genesis().auditors.clone();
    let outsider =
        auditors.iter().position(|auditor| !committee.contains(&json!(auditor.name))).unwrap();
    let mut foreign_signer = certificate.clone();
    foreign_signer["proof"]["votes"][0]["auditor"] = json!(outsider);
    foreign_signer["claims"]["signers"][0] = json!(auditors[outsider].name);
    run_verify(&cluster, &foreign_signer).expect_error(&["not on the committee"]);

    let mut pointers = Vec::new();
    collect_leaf_pointers(&certificate, String::new(), &mut pointers);
    assert!(pointers.len() > 50, "{pointers:?}");
    let mut accepted_alterations = Vec::new();
    for pointer in pointers {
        for alteration in list_alterations(certificate.pointer(&pointer).unwrap()) {
            let mut altered = certificate.clone();
            *altered.pointer_mut(&pointer).unwrap() = alteration.clone();
            if run_verify(&cluster, &altered).exit_code != Some(1) {
                accepted_alterations.push(format!("{pointer} = {alteration}"));
            }
        }
    }
    assert_eq!(accepted_alterations, [""; 0], "{certificate:#}");

    let mut other_genesis = cluster.open_cluster().genesis().clone();
    other_genesis.members.swap(0, 1);
    cluster.write_file("cluster/genesis.json", json!(other_genesis).to_string());
    run_verify(&cluster, &certificate).expect_error(&["invalid"]);
}
