//! The Python client and its example, against a cluster.

use std::fs;
use std::process::Command;

use crate::harness::{Execution, TestCluster, wait_until};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python");
const DATE: &str = "2027-01-08";

fn run_script(cluster: &TestCluster, script: &str, arguments: &[&str]) -> String {
    let mut command = Command::new("python3");
    command.args(["-B", &format!("{DIRECTORY}/{script}"), "cluster/clients/m01.toml"]);
    Execution::from_command(command.args(arguments).current_dir(cluster.get_path("")))
        .expect_success()
}

#[test]
#[ignore = "needs Python; .ci/run runs it"]
fn schemas_match_the_openapi_document_and_the_example_closes_a_day_after_a_failover() {
    let cluster = TestCluster::create();
    let up = TestCluster::format_up_arguments(1);
    cluster
        .run_command(&format!("{up} --voidable --void-window 30s --gateways-per-member 2"))
        .expect_success();
    let expected = fs::read_to_string(format!("{DIRECTORY}/curlew_client/schemas.py")).unwrap();
    let actual = run_script(&cluster, "generate_schemas.py", &[]);
    assert!(actual == expected, "regenerate schemas.py as docs/guides/python-client.md describes");

    cluster.run_command("cluster stop m01").expect_success();
    cluster.run_command("schedule set --statement-window 1h").expect_success();
    let rows = [("a", "C1"), ("b", "LISTED00000000000007")];
    cluster.write_payments(
        "p.csv",
        &rows.map(|(id, it)| format!("{id},m01,m02,D1,{it},9.01,EUR,{DATE}")),
    );
    cluster
        .write_file("p.json", cluster.run_offline("validate p.csv --output json").expect_success());
    let output = std::thread::scope(|scope| {
        let script = scope.spawn(|| {
            run_script(&cluster, "gate_payments.py", &["p.json", "100", "--timeout", "60"])
        });
        wait_until("the example has submitted both payments", || {
            (script.is_finished() || cluster.run_command("verdicts").expect_rows().len() == 2)
                .then_some(())
        });
        cluster.write_balances(
            "b.csv",
            &[format!("m02,EUR,{DATE},0,9.01"), format!("m03,EUR,{DATE},0,0")],
        );
        cluster.run_command("statement submit b.csv").expect_success();
        cluster.run_command(&format!("day close {DATE}")).expect_success();
        script.join().unwrap()
    });
    let expected =
        "a release\nb withhold\nstatement accepted\ndaily_exposure pass\ndaily_conservation pass\n";
    assert_eq!(output, expected);
}
