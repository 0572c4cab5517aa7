//! The auditors re-audit stored payments on their own.

use curlew_client::api::{ReauditQuery, ReauditRule};
use serde_json::{Value, json};

use crate::harness::{TestCluster, select_columns, wait_until};

const PAYMENT_COUNT: usize = 300;
const LIMIT_HEADER: &str = "member,counterparty,currency,transaction_limit,daily_limit";

/// Payment `i` has the amount `i + 1`, and every fifth names more parties.
fn submit_payments(cluster: &TestCluster) -> Vec<Value> {
    let header = "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date,creditor_agent";
    let rows = (0..PAYMENT_COUNT).map(|index| {
        let (member, counterparty, amount) = (1 + index % 2, 1 + index % 3, index + 1);
        let agent = if index % 5 == 0 { format!("AGENT{index}") } else { String::new() };
        format!("p{index},m0{member},m0{counterparty},D{index},C{index},{amount}.00,EUR,2027-01-08,{agent}\n")
    });
    cluster.write_file("p.csv", format!("{header}\n{}", rows.collect::<String>()));
    cluster.run_command("submit p.csv --wait").expect_rows()
}

fn set_policy(cluster: &TestCluster, limit_rows: &str, listed: &[String]) {
    cluster.write_file("limits.csv", format!("{LIMIT_HEADER}\n{limit_rows}\n"));
    cluster.write_file("list.txt", listed.join("\n"));
    cluster
        .run_command("policy set --limits limits.csv --sanctions list.txt --allow-removal 2")
        .expect_success();
}

/// Returns the rows that a re-audit of `rule` under version 3 should print for `payments`.
fn list_expected(payments: &[Value], rule: &str, passes: impl Fn(usize) -> bool) -> Vec<Value> {
    let create_row = |(index, payment): (usize, &Value)| {
        let (position, member) = (&payment["position"], &payment["member"]);
        let verdict = if passes(index) { "pass" } else { "fail" };
        json!({ "position": position, "member": member, "rule": rule, "policy_version": 3, "verdict": verdict, "unverified": false, "unauthenticated": false, "earlier_key_encoding": false, "stored_keys_only": rule == "sanctions" && passes(index), "sanctions_match": (rule == "sanctions" && !passes(index)).then_some("unclassified") })
    };
    let mut rows: Vec<_> = payments.iter().enumerate().map(create_row).collect();
    rows.sort_by_key(|row| row["position"].as_u64());
    rows
}

#[test]
fn reaudit_is_exact_without_gateways_after_a_replacement_and_two_losses() {
    let cluster = TestCluster::start(2);
    let csv = cluster.run_command("reaudit --rule sanctions --wait --output csv").expect_success();
    assert_eq!(
        csv,
        "position,member,rule,policy_version,verdict,stored_keys_only,sanctions_match\n"
    );
    set_policy(&cluster, "*,*,EUR,250.00,1", &["D1".into(), "D2".into()]);
    let payments = submit_payments(&cluster);
    let original = cluster.wait_for_listing(PAYMENT_COUNT);
    cluster.run_command("cluster stop m01 m02 m03").expect_success();
    cluster.run_command("auditor replace f01-a1 --wait").expect_success();
    cluster.run_command("cluster stop f02-a1 f03-a2").expect_success();

    // D1 stays listed, D2 is removed, and 100 keys are added.
    let creditors = (0..99).map(|index| format!("C{}", 7 * index + 3));
    let listed: Vec<_> = creditors.chain(["D1".into(), "AGENT25".into()]).collect();
    set_policy(&cluster, "*,*,EUR,100.00,1\n*,m02,EUR,199.99,1", &listed);
    let expected =
        list_expected(&payments, "sanctions", |index| index % 7 != 3 && ![1, 25].contains(&index));
    let [from, to] = [10, 19].map(|index| &expected[index]["position"]);
    let part = format!("reaudit --rule sanctions --from {from} --to {to} --wait");
    assert_eq!(cluster.run_command(&part).expect_rows(), expected[10..20]);
    for arguments in ["--wait", "--wait", "", "--policy-version 3"] {
        assert_eq!(
            cluster.run_command(&format!("reaudit --rule sanctions {arguments}")).expect_rows(),
            expected
        );
    }
    let passes_limit = |index| index < if index % 3 == 1 { 199 } else { 100 };
    let rows = cluster.run_command("reaudit --rule counterparty_limit --wait").expect_rows();
    assert_eq!(rows, list_expected(&payments, "counterparty_limit", passes_limit));
    let status = cluster.run_command("status").expect_json();
    let counts = select_columns(
        status["reaudits"].as_array().unwrap(),
        &["verdict_count", "stranded_count"],
    );
    assert_eq!(counts, [[PAYMENT_COUNT, 0]; 2]);

    let position = &payments[25]["position"];
    let certificate = cluster
        .run_command(&format!("reaudit --rule sanctions --certificate {position}"))
        .expect_json();
    let operator = "--config cluster/operators/f02.toml";
    let arguments =
        format!("certificate {position} --rule sanctions --policy-version 3 {operator}");
    assert_eq!(cluster.run_offline(&arguments).expect_json(), certificate);
    let verify = |certificate: &Value| {
        cluster.write_file("c.json", certificate.to_string());
        cluster.run_offline("verify c.json --genesis cluster/genesis.json --output json")
    };
    let claims = [verify(&certificate).expect_json()];
    assert_eq!(
        select_columns(&claims, &["position", "member", "rule", "policy_version", "verdict"])[0],
        [position.clone(), json!("m02"), json!("sanctions"), json!(3), json!("fail")]
    );
    assert_eq!(claims[0]["scope"], "changes_since_first_verdict");
    let mut forged = certificate.clone();
    forged["claims"]["verdict"] = json!("pass");
    verify(&forged).expect_error(&["claims differ"]);

    cluster
        .run_command("reaudit --rule sanctions --certificate 9999")
        .expect_error(&["position 9999 has no re-audit verdict"]);
    cluster
        .run_command("reaudit --rule sanctions --policy-version 2")
        .expect_error(&["no re-audit of sanctions under policy version 2"]);
    cluster.run_command("reaudit --rule sanctions --from 9 --to 8").expect_error(&["--from is 9"]);

    // A re-audit adds verdicts and changes none.
    cluster.run_command("cluster start m01").expect_success();
    crate::reaudit_listing::check_listings(&cluster, original, [&rows, &expected]);

    // The restarted gateway serves the verdicts that it missed.
    let client = cluster.create_client("m01");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let summaries =
        wait_until("the gateway is ready", || runtime.block_on(client.list_reaudits()).ok());
    assert_eq!(json!([summaries[1], summaries[0]]), status["reaudits"]);
    let query = ReauditQuery {
        rule: ReauditRule::Sanctions,
        policy_version: 3,
        from: from.as_u64().unwrap(),
        member: None,
    };
    let page = runtime.block_on(client.list_reaudit_verdicts(&query)).unwrap();
    let columns = ["position", "member", "verdict", "unverified", "unauthenticated"];
    assert_eq!(
        select_columns(json!(page.verdicts).as_array().unwrap(), &columns),
        select_columns(&expected[10..], &columns)
    );
    let last_page = runtime
        .block_on(client.list_reaudit_verdicts(&ReauditQuery { from: page.next, ..query }))
        .unwrap();
    assert_eq!((last_page.verdicts.len(), last_page.next), (0, page.next));
    let export = |version| {
        cluster.run_command(&format!(
            "certificate {position} --rule sanctions --policy-version {version}"
        ))
    };
    assert_eq!(export(3).expect_json(), certificate);
    export(2).expect_error(&["no re-audit verdict"]);

    cluster.run_command("cluster stop f05-ledger f06-ledger f07-ledger").expect_success();
    let arguments =
        format!("certificate {position} --rule sanctions --policy-version 3 {operator}");
    assert_eq!(cluster.run_offline(&arguments).expect_json(), certificate);
}

#[test]
fn later_reaudits_keep_earlier_failures_until_their_keys_are_removed() {
    let cluster = TestCluster::start(1);
    set_policy(&cluster, "*,*,EUR,250.00,1", &["D1".into()]);
    let payments = submit_payments(&cluster);
    let mut certificates = Vec::new();
    for (version, failing) in [(3, &[1, 7, 8][..]), (4, &[1, 7, 8, 25]), (5, &[1, 8, 25])] {
        let listed = Vec::from_iter(failing.iter().map(|index| format!("D{index}")));
        set_policy(&cluster, "*,*,EUR,250.00,1", &listed);
        let mut expected = list_expected(&payments, "sanctions", |index| !failing.contains(&index));
        expected.iter_mut().for_each(|row| row["policy_version"] = json!(version));
        assert_eq!(cluster.run_command("reaudit --rule sanctions --wait").expect_rows(), expected);

        let position = &payments[7]["position"];
        let arguments = format!("reaudit --rule sanctions --certificate {position}");
        let certificate = cluster.run_command(&arguments).expect_json();
        assert_eq!(certificate["proof"]["votes"], json!([]));
        let arguments =
            format!("certificate {position} --rule sanctions --policy-version {version}");
        cluster.write_file("c.json", certificate.to_string());
        let verify = "verify c.json --genesis cluster/genesis.json --output json";
        let claims = [cluster.run_offline(verify).expect_json()];
        let verdict = if failing.contains(&7) { "fail" } else { "pass" };
        assert_eq!(select_columns(&claims, &["member", "verdict"]), [["m02", verdict]]);
        certificates.push((arguments, certificate));
    }
    // A gateway is ready only once it has caught up.
    cluster.run_command("cluster stop m01 m02 m03").expect_success();
    cluster.run_command("cluster start m01").expect_success();
    for (arguments, expected) in certificates {
        assert_eq!(cluster.run_command(&arguments).expect_json(), expected);
    }
}

#[test]
fn daily_limits_stop_changing_and_the_sanctions_list_does_not() {
    let cluster = TestCluster::start(1);
    for daily_limit in 1..=8 {
        set_policy(&cluster, &format!("*,*,EUR,1.00,{daily_limit}.00"), &["A1".into()]);
    }
    cluster.write_file("limits.csv", format!("{LIMIT_HEADER}\n*,*,EUR,1.00,9.00\n"));
    cluster.run_command("policy set --limits limits.csv").expect_error(&["8 times", "minutes"]);
    set_policy(&cluster, "*,*,EUR,2.00,8.00", &["B2".into()]);
}
