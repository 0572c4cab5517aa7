//! Each read gives the current answer or an error, while its gateway or its command is cut off from the
//! ledger, is served by stale or lying ledger nodes, or catches up from an old disk.

#[path = "../harness/mod.rs"]
mod harness;
mod liars;
mod network;
mod phases;
mod table;

use std::time::Duration;

use curlew_client::ClientConfig;
use curlew_client::api::INCOMPLETE_HEADER;

use crate::harness::{TIMEOUT, Workspace, wait_until};
use crate::network::TestNetwork;
use crate::table::*;

const MEMBER: &str = "--config cluster/clients/m01.toml --output json";
const OPERATOR: &str = "--config operator.toml --output json";

#[derive(Debug)]
enum Read {
    Request { target: String, body_file: Option<&'static str> },
    Command(String),
}

/// Returns the answer to `read`, or `None` if it is unavailable or marked as incomplete.
fn fetch_answer(network: &TestNetwork, read: &Read) -> Option<String> {
    let (target, body_file) = match read {
        Read::Request { target, body_file } => (target, body_file),
        Read::Command(arguments) => {
            let execution = network.cluster.run_offline(arguments);
            let causes = ["stalled", "unreachable", "the gateway", "no ledger node"];
            let is_unavailable = causes.iter().any(|cause| execution.stderr.contains(cause));
            return match execution.exit_code {
                Some(0) => Some(execution.stdout),
                _ => (!is_unavailable).then_some(execution.stderr),
            };
        }
    };
    let config = ClientConfig::load(network.cluster.get_path("cluster/clients/m01.toml")).unwrap();
    let certificate = std::fs::read(&config.ca_certificate_file).unwrap();
    let builder = (reqwest::Client::builder().no_proxy().timeout(TIMEOUT))
        .tls_certs_only([reqwest::Certificate::from_pem(&certificate).unwrap()]);
    let (client, url) = (builder.build().unwrap(), format!("{}/{target}", config.url));
    let request = match body_file {
        Some(name) => (client.post(url).header("content-type", "application/json"))
            .body(std::fs::read(network.cluster.get_path(name)).unwrap()),
        None => client.get(url),
    };
    let request = request.bearer_auth(std::fs::read_to_string(&config.token_file).unwrap().trim());
    network.runtime.block_on(async {
        let mut response = request.send().await.ok().filter(|it| it.status() != 503)?;
        let headers =
            Some(response.headers().clone()).filter(|it| !it.contains_key(INCOMPLETE_HEADER))?;
        let body = match target.contains("stream") {
            true => response.chunk().await.ok()??,
            false => response.bytes().await.ok()?,
        };
        Some(format!("{headers:?}\n{}", String::from_utf8_lossy(&body)))
    })
}

/// Returns whether `read` has an answer, which must contain `expected`.
fn check_read(network: &TestNetwork, state: &str, (read, expected): &(Read, &str)) -> bool {
    let Some(answer) = fetch_answer(network, read) else { return false };
    let is_current = String::from_iter(answer.split_whitespace()).contains(expected);
    assert!(is_current, "{state}: {read:?} gave {answer:.600}, expected {expected}");
    true
}

/// Calls `check` for all `items` concurrently, since most wait for a timeout.
fn check_concurrently<T: Sync>(items: &[T], check: impl Fn(&T) + Sync) {
    std::thread::scope(|scope| {
        for item in items {
            scope.spawn(|| check(item));
        }
    });
}

#[test]
fn every_read_gives_the_current_answer_or_an_error() {
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let mut network = TestNetwork::start();
    check_endpoint_coverage(&network);
    network.stale_links.set_cut(true);
    network.current_links.set_cut(true);
    network.submit_breach();
    let advice =
        Read::Request { target: "v1/advice/verify".into(), body_file: Some("breach.json") };
    check_read(&network, "cut off, but still ready", &(advice, "well_formed"));
    let position = network.run_without_stale_nodes(TestNetwork::change_answers);
    let (position, date) = (position.to_string(), network.date.clone());

    let key = create_joiners(&network.cluster);
    let expand = |text: String| {
        text.replace("DATE", &date).replace("POSITION", &position).replace("KEY", &key)
    };
    let create_commands = |rows: &[(&str, &'static str)], options: &str| {
        let create = |arguments| Read::Command(expand(format!("{arguments} {options}")));
        Vec::from_iter(rows.iter().map(|&(arguments, expected)| (create(arguments), expected)))
    };
    let mut gateway_reads = create_commands(&[SHARED_COMMANDS, MEMBER_COMMANDS].concat(), MEMBER);
    gateway_reads.extend(REQUESTS.iter().map(|&(_, target, body_file, expected)| {
        (Read::Request { target: expand(format!("v1/{target}")), body_file }, expected)
    }));
    let create_operator_reads = |timeout_seconds: u64| {
        let mut reads =
            create_commands(OPERATOR_COMMANDS, &format!("{OPERATOR} --timeout {timeout_seconds}"));
        reads.extend(create_commands(SHARED_COMMANDS, OPERATOR));
        reads
    };
    let check_reads = |network: &TestNetwork, state, reads: &[_]| {
        check_concurrently(reads, |read| _ = check_read(network, state, read));
    };

    for (state, is_cut) in [("cut off", true), ("served only by stale nodes", false)] {
        network.stale_links.set_cut(is_cut);
        let reads = [&gateway_reads, &create_operator_reads(3)];
        check_concurrently(&reads, |reads| check_reads(&network, state, reads));
        check_concurrently(OTHER_OPERATOR_COMMANDS, |arguments| {
            let arguments = expand(format!("{arguments} {OPERATOR} --timeout 3"));
            network.cluster.run_offline(&arguments).expect_error(&["no quorum of ledger nodes"]);
        });
    }

    for read in create_operator_reads(TIMEOUT.as_secs()) {
        std::thread::scope(|scope| {
            let command =
                scope.spawn(|| check_read(&network, "served first by stale nodes", &read));
            std::thread::sleep(Duration::from_millis(300));
            network.current_links.set_cut(false);
            assert!(command.join().unwrap(), "{read:?} has no answer");
            network.current_links.set_cut(true);
        });
    }

    network.restore_gateway();
    let health = Read::Request { target: "health".into(), body_file: None };
    wait_until("the restored gateway responds", || fetch_answer(&network, &health));
    check_reads(&network, "restored beside stale nodes", &gateway_reads);
    network.current_links.set_cut(false);
    check_concurrently(&gateway_reads, |read| {
        let condition = format!("{read:?} has an answer");
        wait_until(&condition, || check_read(&network, "catching up", read).then_some(()));
    });

    liars::replace_stale_nodes(&mut network);
    for read in create_commands(OPERATOR_COMMANDS, OPERATOR) {
        assert!(check_read(&network, "served by liars", &read), "{read:?} has no answer");
    }

    network.cluster.write_payments("code.csv", &[format!("listed,ALFADEFF,m02,D,C,1,EUR,{date}")]);
    let execution = network.cluster.run_offline(&format!("lookup code.csv --failed {MEMBER}"));
    execution.expect_error(&["line 2", "--member-codes"]);

    network.restart_gateway_without_roster();
    wait_until("the restarted gateway responds", || fetch_answer(&network, &health));
    let report = Read::Request { target: format!("v1/days/{date}"), body_file: None };
    check_read(&network, "without the roster", &(report, "m03"));
}

/// Creates the public parts of a firm, an auditor and a member, and returns a further public key.
fn create_joiners(workspace: &Workspace) -> String {
    for arguments in [
        "init firm f08 --directory f08 --ledger 127.0.0.1:7100 --auditor 127.0.0.1:7200",
        "init auditor f08-b --directory f08 --address 127.0.0.1:7300",
        "init member m04 --directory m04 --gateway 127.0.0.1:7400",
    ] {
        workspace.run_offline(arguments).expect_success();
    }
    workspace.run_offline("init key new.key").expect_success()
}

fn check_endpoint_coverage(network: &TestNetwork) {
    let read = Read::Request { target: "openapi.json".into(), body_file: None };
    let answer = fetch_answer(network, &read).unwrap();
    let description: serde_json::Value =
        serde_json::from_str(answer.split_once('\n').unwrap().1).unwrap();
    for (path, methods) in description["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys().filter(|_| path.starts_with("/v1/")) {
            let endpoint = &*format!("{method} {path}");
            let is_listed = REQUESTS.iter().any(|row| row.0 == endpoint);
            assert!(is_listed || OTHER_ENDPOINTS.contains(&endpoint), "the table lacks {endpoint}");
        }
    }
}

#[test]
fn table_has_every_command() {
    let reads = [SHARED_COMMANDS, MEMBER_COMMANDS, OPERATOR_COMMANDS].concat();
    let rows = Vec::from_iter(reads.iter().map(|row| &row.0).chain(OTHER_OPERATOR_COMMANDS));
    let (workspace, mut commands) = (Workspace::create(), vec![String::new()]);
    while let Some(command) = commands.pop() {
        if OTHER_COMMANDS.contains(&&*command) {
            continue;
        }
        let help = workspace.run_offline(&format!("{command} --help")).expect_success();
        let Some((_, list)) = help.split_once("Commands:\n") else {
            assert!(
                rows.iter().any(|row| row.starts_with(&command)),
                "the table lacks {command:?}"
            );
            continue;
        };
        // A wrapped description is indented further.
        let lines = list.lines().map_while(|line| line.strip_prefix("  "));
        let names =
            lines.filter_map(|line| line.split(' ').next()).filter(|it| !["", "help"].contains(it));
        commands.extend(names.map(|name| format!("{command} {name}").trim().to_owned()));
    }
}
