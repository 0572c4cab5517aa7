//! Commands that need no cluster, and the exit status.

use std::fs::File;

use serde_json::json;

use crate::harness::{Execution, Workspace, select_columns};

#[test]
fn validate_prints_amounts_with_the_decimals_of_their_currency() {
    let workspace = Workspace::create();
    workspace.write_payments(
        "p.csv",
        &[
            "=1+1,m01,m02,D1,C1,5,eur,2027-01-08",
            "b,m01,m02,D1,C1,700.00,JPY,2027-01-08",
            "c,m01,m02,D1,C1,0.5,KWD,2027-01-08",
        ],
    );
    let rows = workspace.run_offline("validate p.csv --output json").expect_rows();
    let expected = [["=1+1", "5.00", "EUR"], ["b", "700", "JPY"], ["c", "0.500", "KWD"]];
    assert_eq!(select_columns(&rows, &["payment_id", "amount", "currency"]), expected);

    let csv = workspace.run_offline("validate p.csv --output csv").expect_success();
    assert!(csv.contains("\n'=1+1,"), "{csv}");
    workspace.write_file("copy.csv", csv);
    let mut command = workspace.build_command("validate - --output json");
    command.stdin(File::open(workspace.get_path("copy.csv")).unwrap());
    assert_eq!(Execution::from_command(&mut command).expect_rows(), rows);
}

#[test]
fn validate_prints_no_row_of_an_invalid_file() {
    let workspace = Workspace::create();
    let rows = ["a,m01,m02,D1,C1,5.00,EUR,2027-01-08", "b,m01,m02,D1,C1,5.0001,EUR,2027-01-08"];
    workspace.write_payments("p.csv", &rows);
    assert_eq!(
        workspace.run_offline("validate p.csv").expect_error(&["p.csv: line 3: amount"]),
        ""
    );
}

#[test]
fn generated_payments_are_reproducible_and_valid() {
    let workspace = Workspace::create();
    let generate = || workspace.run_offline("generate 2500 --screening-keys 12 --date 2027-01-08");
    let payments = generate().expect_success();
    assert_eq!(generate().expect_success(), payments);
    workspace.write_file("p.csv", &payments);
    assert_eq!(workspace.run_offline("validate p.csv --output csv").expect_success(), payments);
}

#[test]
fn screen_reports_the_matching_entry_of_any_list() {
    let workspace = Workspace::create();
    workspace.write_file("a.txt", "XBLKGB2L\n");
    workspace.write_file("b.txt", "Example Shipping Ltd\n");
    let mut command =
        workspace.build_command("screen --sanctions a.txt --sanctions b.txt --output json");
    command.args(["xblkgb2l001", "EXAMPLE SHIPPING, LTD.", "XIMPDEFF"]);
    let expected = json!([
        {"query": "xblkgb2l001", "listed": true, "entry": "XBLKGB2L"},
        {"query": "EXAMPLE SHIPPING, LTD.", "listed": true, "entry": "Example Shipping Ltd"},
        {"query": "XIMPDEFF", "listed": false, "entry": null},
    ]);
    assert_eq!(Execution::from_command(&mut command).expect_json(), expected);
}

#[test]
fn wrong_usage_exits_with_2_and_an_error_with_1() {
    let workspace = Workspace::create();
    for arguments in [
        "submit p.csv",
        "submit p.csv --cluster c --config c.toml",
        "submit p.csv --cluster c --rate 0",
        "cluster up --cluster c --firms 6",
        "policy set --cluster c",
        "verdicts --cluster c --output xml",
    ] {
        assert_eq!(workspace.run_offline(arguments).exit_code, Some(2), "{arguments}");
    }
    workspace.run_offline("verdicts --cluster c").expect_error(&["c holds no cluster"]);
    workspace.run_offline("auditor run --config a.toml").expect_error(&["a.toml"]);
    workspace
        .run_offline("cluster up --cluster c --limits absent.csv")
        .expect_error(&["absent.csv"]);
    assert!(!workspace.get_path("c").exists());
    assert!(workspace.run_offline("completions bash").expect_success().contains("verdicts"));
}

#[test]
fn output_format_is_honoured_or_rejected() {
    for (format, expected_start) in [("json", "{\n"), ("csv", "key,value\n"), ("table", "key  ")] {
        let workspace = Workspace::create();
        let mut commands = Vec::from_iter((1..=10).map(|it| {
            format!("init firm f{it} --directory f{it} --ledger 127.0.0.1:{it}100 --auditor 127.0.0.1:{it}200")
        }));
        let parts = String::from_iter((1..=10).map(|it| format!(" f{it}/public.json")));
        commands.extend([
            "init key a.key --ledger".into(),
            "init member m1 --directory m1 --gateway 127.0.0.1:8100".into(),
            "init auditor f1-a9 --directory f1 --address 127.0.0.1:8200".into(),
            format!("genesis assemble m1/public.json{parts}"),
        ]);
        for command in commands {
            let text =
                workspace.run_offline(&format!("{command} --output {format}")).expect_success();
            assert!(text.starts_with(expected_start), "{command}: {text}");
        }
    }
    let workspace = Workspace::create();
    assert!(
        workspace.run_offline("init key a.key --output json").expect_json()["public_key"]
            .is_string()
    );
    assert_eq!(workspace.run_offline("generate 3 --output json").expect_rows().len(), 3);
    for command in ["completions bash --output json", "ledger run --config a.toml --output csv"] {
        assert_eq!(workspace.run_offline(command).exit_code, Some(2), "{command}");
    }
}

#[test]
fn rotation_refuses_bytes_that_are_no_point_or_a_point_of_small_order() {
    let workspace = Workspace::create();
    for key in ["00".repeat(32), format!("01{}", "00".repeat(31)), format!("02{}", "00".repeat(31))]
    {
        for command in ["gateway rotate-key m01", "firm rotate-operator-key f01"] {
            let execution = workspace
                .run_offline(&format!("{command} --public-key {key} --config absent.toml"));
            assert!(execution.stderr.contains("it is no public key"), "{}", execution.stderr);
        }
    }
}
