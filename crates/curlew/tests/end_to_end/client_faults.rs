//! One table of faults, against the commands that call a gateway and against the Python client. Every row
//! has to end with the results of a direct connection.

mod nginx;
mod proxy;

use std::process::Command;

use curlew_client::ClientConfig;
use curlew_operator::deployment::files::write_toml;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use self::nginx::Nginx;
use self::proxy::{Fault, start_proxy};
use crate::harness::{Execution, TestCluster, format_pacs008, select_columns, wait_until};
use crate::voids::start_cluster;

/// Its totals are fixed, so its results do not change.
const FIXED_DATE: &str = "2027-01-07";
const OPEN_DATE: &str = "2027-01-08";
/// Their upload takes 5 s at 500 kbit/s.
const LARGE_PAYMENT_COUNT: usize = 1000;

/// Each fault, and whether a second URL works.
const FAULTS: [(Fault, bool); 20] = [
    (Fault::Status(408), false),
    (Fault::Status(429), false),
    (Fault::Status(500), false),
    (Fault::Status(502), false),
    (Fault::Status(503), false),
    (Fault::Status(504), false),
    (Fault::Status(500), true),
    (Fault::GoAway, false),
    (Fault::ResetBeforeRequest, false),
    (Fault::ResetBeforeResponse, false),
    (Fault::ResetWithinResponse, false),
    (Fault::TruncatedResponse, false),
    (Fault::ResetAfterResponse, false),
    (Fault::Paused, true),
    (Fault::HungVoids, true),
    (Fault::Restart, false),
    (Fault::Incomplete, true),
    (Fault::SlowUplink, false),
    (Fault::SlowUplink, true),
    (Fault::LongRoundTrip, true),
];

/// Returns the results of a client with the configuration `{name}.toml`. The files with that prefix are its own.
type Scenario = fn(&TestCluster, &str) -> Vec<(String, Value)>;

fn prepare_cluster() -> TestCluster {
    let cluster = start_cluster("--voidable --void-window 2s --statement-window 1h");
    let rows =
        ["a,m01,m02,D,C,1", "b,m01,m02,D,LISTED1,2"].map(|it| format!("{it},EUR,{FIXED_DATE}"));
    cluster.write_payments("fixed.csv", &rows);
    cluster.run_command("submit fixed.csv --wait").expect_success();
    cluster.run_command(&format!("day cut-off {FIXED_DATE}")).expect_success();
    cluster.write_balances("balances.csv", &[format!("m01,EUR,{FIXED_DATE},10,7")]);
    cluster.run_command("statement submit balances.csv").expect_success();
    let rows = (0..LARGE_PAYMENT_COUNT)
        .map(|it| format!("{it:0>120},m01,m02,DEBTOR,CREDITOR,1,EUR,{OPEN_DATE}"));
    cluster.write_payments("large.csv", &Vec::from_iter(rows));
    for name in ["fixed", "large"] {
        convert_to_json(&cluster, name);
    }
    cluster
}

fn convert_to_json(cluster: &TestCluster, name: &str) {
    let output = cluster.run_offline(&format!("validate {name}.csv --output json"));
    cluster.write_file(&format!("{name}.json"), output.expect_success());
}

/// Writes the configuration of a row, its payments, and an advice that m01 has received.
fn prepare_row(cluster: &TestCluster, name: &str, mut urls: Vec<String>) {
    let config = ClientConfig::load(cluster.get_path("cluster/clients/m01.toml")).unwrap();
    let config = ClientConfig { url: urls.remove(0), replica_urls: urls, ..config };
    write_toml(&cluster.get_path(format!("{name}.toml")), &config).unwrap();
    for (kind, members) in [("sent", "m01,m02"), ("voided", "m01,m02"), ("received", "m02,m01")] {
        let row = format!("{name}-{kind},{members},D,C,1,EUR,{OPEN_DATE}");
        cluster.write_payments(&format!("{name}-{kind}.csv"), &[row]);
        convert_to_json(cluster, &format!("{name}-{kind}"));
    }
    let message = format_pacs008(name, 1, 1, OPEN_DATE).replace("174c245f", &format!("{name:0>8}"));
    cluster.write_file(&format!("{name}.xml"), message);
    cluster.run_command(&format!("submit {name}-received.csv --wait")).expect_success();
    let advices = cluster.run_command(&format!("advice create {name}-received.csv --all"));
    cluster.write_file(&format!("{name}-advices.json"), advices.expect_success());
}

/// Runs `scenario` for each of `rows`, which are a description and the URLs.
fn check_rows(cluster: &TestCluster, rows: Vec<(String, Vec<String>)>, scenario: Scenario) {
    let run_row = |index: usize, urls| {
        prepare_row(cluster, &index.to_string(), urls);
        scenario(cluster, &index.to_string())
    };
    let direct_url = ClientConfig::load(cluster.get_path("cluster/clients/m01.toml")).unwrap().url;
    let expected = &run_row(0, vec![direct_url]);
    std::thread::scope(|scope| {
        for (index, (description, urls)) in (1..).zip(rows) {
            let check_row = move || {
                for (actual, expected) in run_row(index, urls).iter().zip(expected) {
                    assert_eq!(actual.1, expected.1, "{}", actual.0);
                }
            };
            std::thread::Builder::new().name(description).spawn_scoped(scope, check_row).unwrap();
        }
    });
}

fn check_faults(scenario: Scenario) {
    let (cluster, runtime) = (prepare_cluster(), Runtime::new().unwrap());
    let rows = FAULTS.map(|(fault, has_replica)| {
        // A slow link is slow for every process.
        let second =
            Some(fault).filter(|it| matches!(it, Fault::SlowUplink | Fault::LongRoundTrip));
        let faults = [Some(fault)].into_iter().chain(has_replica.then_some(second));
        let urls = faults.map(|it| runtime.block_on(start_proxy(&cluster, it))).collect();
        (format!("{fault:?}, {has_replica}"), urls)
    });
    check_rows(&cluster, rows.into(), scenario);
}

fn run_commands(cluster: &TestCluster, name: &str) -> Vec<(String, Value)> {
    let verdict_columns = &["status", "well_formed", "sanctions"][..];
    // Without columns, all of the output is compared.
    let commands: [(&str, &[&str]); _] = [
        ("lookup fixed.csv", &[]),
        ("submit NAME-sent.csv --wait", verdict_columns),
        ("void NAME-voided.csv", &["status", "finality"]),
        ("void NAME.xml", &["status", "finality"]),
        ("check large.csv", &[]),
        ("advice create fixed.csv --all --compact", &[]),
        ("advice verify NAME-advices.json", &["valid", "sanctions"]),
        ("verdicts --date DATE", &[]),
        ("certificate --date DATE", &["claims"]),
        ("statement submit balances.csv", &[]),
        ("statement submit balances.csv --dry-run", &[]),
        ("day totals DATE", &[]),
        ("day report DATE", &["member"]),
        ("exposure OPEN", &["counterparty"]),
        ("policy show", &[]),
        ("holders --position 1", &[]),
    ];
    let run_command = |(command, columns): (&str, &[&str])| {
        let command =
            command.replace("NAME", name).replace("DATE", FIXED_DATE).replace("OPEN", OPEN_DATE);
        let output = cluster
            .run_offline(&format!("{command} --config {name}.toml --output json"))
            .expect_json();
        match columns {
            [] => (command, output),
            _ => (command, json!(select_columns(output.as_array().unwrap(), columns))),
        }
    };
    // The totals of the open date exist only after a checkpoint.
    wait_until("the exposure is known", || {
        cluster
            .run_command(&format!("exposure {OPEN_DATE} --member m01"))
            .exit_code
            .filter(|&it| it == 0)
    });
    commands.map(run_command).into()
}

fn run_python_calls(cluster: &TestCluster, name: &str) -> Vec<(String, Value)> {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python");
    let mut command = Command::new("python3");
    command.args(["-B", &format!("{directory}/tests/run_calls.py"), name]);
    command.env("PYTHONPATH", directory).current_dir(cluster.get_path(""));
    serde_json::from_value(Execution::from_command(&mut command).expect_json()).unwrap()
}

#[test]
fn commands_have_one_result_under_every_fault() {
    check_faults(run_commands);
}

#[test]
fn large_void_leaves_a_process_that_holds_it_before_the_timeout() {
    let (cluster, runtime) = (start_cluster(""), Runtime::new().unwrap());
    let urls = [Some(Fault::HungVoids), None].map(|it| runtime.block_on(start_proxy(&cluster, it)));
    prepare_row(&cluster, "0", urls.into());
    // At the rate that other requests may have, their upload alone would exceed the timeout.
    let rows = String::from_iter((0..4096).map(|index| format!("m01,{index:0>128}\n")));
    cluster.write_file("v.csv", format!("member,payment_id\n{rows}"));
    cluster.run_offline("void v.csv --timeout 60 --config 0.toml").expect_success();
}

#[test]
#[ignore = "needs Python; .ci/run runs it"]
fn python_client_has_one_result_under_every_fault() {
    check_faults(run_python_calls);
}

#[test]
#[ignore = "needs nginx and Python; .ci/run runs it"]
fn clients_leave_a_stopped_or_paused_process_behind_nginx() {
    let cluster = prepare_cluster();
    let nginx = Nginx::start(&cluster);
    let rows = [&["working"][..], &["stopped", "working"], &["paused", "stopped", "working"]].map(
        |paths| {
            (paths.join(", "), paths.iter().map(|path| format!("{}/{path}", nginx.url)).collect())
        },
    );
    check_rows(&cluster, rows.into(), |cluster, name| {
        let python_name = format!("1000{name}");
        let config = ClientConfig::load(cluster.get_path(format!("{name}.toml"))).unwrap();
        prepare_row(cluster, &python_name, [vec![config.url], config.replica_urls].concat());
        [run_commands(cluster, name), run_python_calls(cluster, &python_name)].concat()
    });
}
