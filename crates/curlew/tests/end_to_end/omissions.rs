//! A command says so if its result leaves out a payment or ignores a name.

use crate::harness::{TestCluster, wait_until};

#[test]
fn reaudit_reports_the_payments_whose_shares_are_lost_or_expired() {
    let cluster = TestCluster::start(1);
    cluster.run_command("schedule set --checkpoint-interval 1s --retention 1s").expect_success();
    cluster.write_payments("expired.csv", &["p1,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    cluster.run_command("submit expired.csv --wait").expect_success();
    wait_until("the payment expires", || {
        let counts = cluster.run_command("holders").expect_json();
        let counts = counts["transactions_by_live_holder_count"].as_object().unwrap();
        counts.values().all(|count| count == 0).then_some(())
    });
    cluster.run_command("schedule set --retention never").expect_success();
    cluster.write_payments("lost.csv", &["p2,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    cluster.run_command("submit lost.csv --wait").expect_success();
    let names = Vec::from_iter((1..=7).map(|firm| format!("f0{firm}-a1")));
    cluster.run_command(&format!("cluster stop {}", names.join(" "))).expect_success();
    for node in cluster.open_cluster().nodes().iter().filter(|it| names.contains(&it.name)) {
        std::fs::remove_dir_all(node.data_directory()).unwrap();
    }
    cluster.run_command(&format!("cluster start {} --disk-lost", names.join(" "))).expect_success();

    cluster.write_file("list.txt", "C");
    cluster.run_command("policy set --sanctions list.txt").expect_success();
    let execution = cluster.run_command("reaudit --rule sanctions --wait");
    for expected in
        ["1 payments in the range have expired", "1 positions have fewer than 4 holders"]
    {
        assert!(execution.stderr.contains(expected), "{execution:?}");
    }
    assert!(execution.expect_rows().is_empty());
    assert_eq!(cluster.run_command("status").expect_json()["reaudits"][0]["stranded_count"], 2);
}

#[tokio::test]
async fn unknown_name_of_an_auditor_or_of_a_filtered_member_is_an_error() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["p1,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    for config in ["clients/m01", "operators/f01"] {
        let run_holders = |names| {
            let options = format!("--config cluster/{config}.toml --output json");
            cluster.run_offline(&format!("holders --position 1 --unavailable {names} {options}"))
        };
        let stdout = run_holders("f01-a1,f02-a1").expect_success();
        assert!(!stdout.contains("f01-a1") && !stdout.contains("f02-a1"), "{stdout}");
        run_holders("F01-A1").expect_error(&["no auditor is named F01-A1"]);
    }
    let error = cluster.create_client("m01").count_holders(&["x".into()]).await.unwrap_err();
    assert_eq!(error.get_problem().unwrap().status, 400);

    cluster.write_payments("code.csv", &["p1,m01,BETAGB2L,D,C,1.00,EUR,2027-01-08"]);
    let execution = cluster.run_command("advice create code.csv --all --counterparty m02");
    execution.expect_error(&["line 2", "--member-codes"]);
}
