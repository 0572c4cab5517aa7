//! Every command prints the final facts that it has while the ledger is stalled.

use crate::harness::{BackgroundProcess, TestCluster, wait_until};

const MEMBER: &str = "--config cluster/clients/m01.toml";
const OPERATOR: &str = "--config cluster/operators/f01.toml";

#[tokio::test]
async fn commands_print_final_facts_in_a_ledger_stall_also_after_a_restart_of_the_gateway() {
    let cluster = TestCluster::start(1);
    cluster.run_command("schedule set --checkpoint-interval 1s").expect_success();
    cluster.write_payments("p.csv", &["p1,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    cluster.write_file("list.txt", "C");
    // Only other daily limits cause new daily verdicts.
    let limits = "member,counterparty,currency,transaction_limit,daily_limit\n*,*,EUR,100,1000\n";
    cluster.write_file("limits.csv", limits);
    cluster.run_command("policy set --sanctions list.txt --limits limits.csv").expect_success();
    let rows = cluster.run_command("reaudit --rule sanctions --wait").expect_rows();
    let policy_version = rows[0]["policy_version"].as_u64().unwrap();
    let reaudit = format!("--rule sanctions --policy-version {policy_version}");
    wait_until("a checkpoint judges m01 under the last policy", || {
        let rows = cluster.run_command("day exposure 2027-01-08").expect_rows();
        rows.into_iter().find(|row| row["policy_version"] == policy_version)
    });
    let export = cluster.run_command("certificate --failed");
    assert!(export.stderr.contains(&format!("`curlew certificate 1 {reaudit}`")), "{export:?}");
    cluster.write_file("failed.json", export.expect_success());
    let rows =
        cluster.run_offline("verify failed.json --genesis cluster/genesis.json --output json");
    assert_eq!(rows.expect_rows()[0]["valid"], true);

    // The exit status is 1 if the command cannot prove that its output is complete.
    let mut commands = vec![
        (format!("submit p.csv --wait --output csv {MEMBER}"), 0),
        ("submit p.csv --wait --output csv --cluster cluster".into(), 0),
        (format!("advice create p.csv {MEMBER}"), 0),
        (format!("lookup p.csv --output csv {MEMBER}"), 1),
        (format!("reaudit {reaudit} --output json {OPERATOR}"), 1),
        (format!("reaudit {reaudit} --certificate 1 --cluster cluster"), 0),
        (format!("reaudit --rule sanctions --certificate 1 {OPERATOR}"), 1),
    ];
    for target in [MEMBER, OPERATOR] {
        commands.extend([
            (format!("certificate 1 {reaudit} {target}"), 0),
            (format!("certificate --from 0 {target}"), 1),
            (format!("day exposure 2027-01-08 --output json {target}"), 1),
        ]);
    }
    let expected = commands.iter().map(|it| cluster.run_offline(&it.0).expect_success());
    let expected = Vec::from_iter(expected.map(|stdout| remove_proofs(&stdout)));
    cluster.run_command("cluster stop m01").expect_success();
    cluster.run_command("cluster stop f05-ledger f06-ledger f07-ledger").expect_success();
    let mut command = cluster.build_command("gateway run --config cluster/nodes/m01/config.toml");
    command.stderr(std::fs::File::create(cluster.get_path("m01.log")).unwrap());
    let _gateway = BackgroundProcess::spawn(&mut command, &cluster.get_path("stdout"));
    wait_until("the gateway reaches a ledger node", || {
        cluster.run_offline(&format!("certificate 1 {MEMBER}")).exit_code.filter(|&it| it == 0)
    });
    std::thread::scope(|scope| {
        for ((arguments, exit_code), expected) in commands.iter().zip(&expected) {
            let cluster = &cluster;
            scope.spawn(move || {
                let execution = cluster.run_offline(arguments);
                let actual = (execution.exit_code, &remove_proofs(&execution.stdout));
                assert_eq!(
                    actual,
                    (Some(*exit_code), expected),
                    "{arguments}: {}",
                    execution.stderr
                );
            });
        }
    });

    cluster.write_file("ids.txt", "absent\np1\n");
    let lookup = cluster.run_offline(&format!("lookup ids.txt --ids --output csv {MEMBER}"));
    assert!(lookup.exit_code == Some(1) && lookup.stdout.contains("p1,accepted"), "{lookup:?}");
    let (client, rule) = (cluster.create_client("m01"), curlew_client::api::ReauditRule::Sanctions);
    let mut query =
        curlew_client::api::ReauditQuery { rule, policy_version, from: 0, member: None };
    let page = client.list_reaudit_verdicts(&query).await.unwrap();
    assert_eq!((page.verdicts.len(), page.incomplete), (1, true));
    query.from = page.next;
    assert!(client.list_reaudit_verdicts(&query).await.unwrap_err().is_transient());
}

/// Returns `stdout` without the proofs of its certificates, whose signers depend on their source.
fn remove_proofs(stdout: &str) -> serde_json::Value {
    fn visit_value(value: &mut serde_json::Value) {
        match value {
            serde_json::Value::Array(items) => items.iter_mut().for_each(visit_value),
            serde_json::Value::Object(fields) => {
                fields.remove("proof");
                fields.values_mut().for_each(visit_value);
            }
            _ => {}
        }
    }
    let mut value = serde_json::from_str(stdout).unwrap_or_else(|_| stdout.into());
    visit_value(&mut value);
    value
}
