//! What a node's supervisor does to it: signals, resource limits and rotated credentials.

use std::fs;
use std::io::Write;
use std::process::Command;
use std::time::Duration;

use curlew_client::ClientConfig;
use rustix::process::{Pid, Signal};
use serde_json::Value;

use crate::harness::{BackgroundProcess, EXECUTABLE, TestCluster, wait_until};
use crate::plain_client::PlainClient;

const CLIENT: &str = "--config cluster/clients/m01.toml";

/// Sends SIGHUP to m01's gateway, and waits until its log has `expected` once more.
fn reload_gateway(cluster: &TestCluster, expected: &str) {
    let node = cluster.open_cluster().get_node("m01").unwrap().clone();
    let count_lines = || fs::read_to_string(node.log_file()).unwrap().matches(expected).count();
    let line_count = count_lines();
    node.pid_file().send_signal(Signal::HUP).unwrap();
    wait_until(expected, || (count_lines() > line_count).then_some(()));
}

#[test]
fn hangup_stops_no_node_and_reloads_the_certificate_and_tokens() {
    let cluster = TestCluster::start(1);
    let nodes = cluster.open_cluster().nodes().to_vec();
    let read_pids = || Vec::from_iter(nodes.iter().map(|it| it.pid_file().read_pid().unwrap()));
    let expected_pids = read_pids();
    for node in nodes.iter().filter(|it| it.name != "m01") {
        node.pid_file().send_signal(Signal::HUP).unwrap();
    }
    let show_policy = || cluster.run_offline(&format!("policy show {CLIENT}"));
    let copy_file = |from, to| fs::copy(cluster.get_path(from), cluster.get_path(to)).unwrap();
    let read_file = |name| fs::read_to_string(cluster.get_path(name)).unwrap();

    cluster.run_offline("init certificate --directory new --tls-name 127.0.0.1").expect_success();
    copy_file("new/tls.crt", "cluster/nodes/m01/tls.crt");
    reload_gateway(&cluster, "keeping the API's certificate");
    show_policy().expect_success();

    copy_file("new/tls.key", "cluster/nodes/m01/tls.key");
    let [old_digest, new_digest] = ["cluster/clients/m01.token", "cluster/clients/m02.token"]
        .map(|name| curlew_http::hash_token(read_file(name).trim()).to_string());
    let config = read_file("cluster/nodes/m01/config.toml").replace(&old_digest, &new_digest);
    cluster.write_file("cluster/nodes/m01/config.toml", config);
    reload_gateway(&cluster, "reloaded the API's certificate");
    show_policy().expect_error(&["TLS handshake"]);
    copy_file("new/tls.crt", "cluster/clients/m01.crt");
    show_policy().expect_error(&["401"]);
    copy_file("cluster/clients/m02.token", "cluster/clients/m01.token");
    show_policy().expect_success();

    cluster.generate_payments("payments.csv", 20, "");
    let rows = cluster.run_command("submit payments.csv --wait").expect_rows();
    assert!(rows.iter().all(|row| row["well_formed"] == "pass"), "{rows:?}");
    assert_eq!(read_pids(), expected_pids);
    // The commands that started the cluster have ended their connections.
    assert!(!read_file("cluster/nodes/f01-ledger/node.log").contains("operator closed"));
}

#[test]
fn revocations_outlast_a_delayed_start_and_the_return_of_a_configuration() {
    const CONFIG_FILE: &str = "cluster/nodes/m01/config.toml";
    let (cluster, runtime) = (TestCluster::start(1), tokio::runtime::Runtime::new().unwrap());
    let read_file = |name| fs::read_to_string(cluster.get_path(name)).unwrap();
    let (config, first_token) = (read_file(CONFIG_FILE), read_file("cluster/clients/m01.token"));
    let create_viewer_token = || {
        let client = cluster.create_client("m01");
        runtime.block_on(client.create_viewer_token(Duration::from_hours(1))).unwrap().token
    };
    let read_overview = |token: &str| {
        cluster.write_file("cluster/clients/m01.token", token);
        let client = cluster.create_client("m01");
        let result = runtime.block_on(client.get_overview(Default::default()));
        result.map_or_else(|error| error.get_problem().map(|it| it.status), |_| Some(200))
    };
    let viewer_token = create_viewer_token();
    cluster.run_command("cluster stop m01").expect_success();

    // The gateway reads its configuration, and then waits for its genesis file, which is a pipe.
    let (pipe, setting) = (cluster.get_path("genesis.pipe"), "genesis_file = ");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    cluster.write_file(CONFIG_FILE, config.replace(setting, &format!("{setting}{pipe:?} # ")));
    let mut command = cluster.build_command(&format!("gateway run --config {CONFIG_FILE}"));
    let mut gateway = BackgroundProcess::spawn(&mut command, &cluster.get_path("gateway.log"));
    let mut genesis_writer = fs::OpenOptions::new().write(true).open(pipe).unwrap();
    let [first_digest, second_digest] =
        [first_token.trim(), "second"].map(|it| curlew_http::hash_token(it).to_string());
    cluster.write_file(CONFIG_FILE, config.replace(&first_digest, &second_digest));
    rustix::process::kill_process(Pid::from_child(&gateway.0), Signal::HUP).unwrap();
    genesis_writer.write_all(read_file("cluster/genesis.json").as_bytes()).unwrap();
    drop(genesis_writer);
    assert_eq!(wait_until("m01 responds", || read_overview(&first_token)), 401);
    wait_until("m01 takes its new token", || read_overview("second").filter(|&it| it == 200));
    assert_eq!(read_overview(&viewer_token), Some(401));

    assert_eq!(gateway.stop_process(Signal::TERM), Some(0));
    cluster.write_file(CONFIG_FILE, config);
    cluster.write_file("cluster/clients/m01.token", &first_token);
    cluster.run_command("cluster start m01").expect_success();
    assert_eq!(read_overview(&create_viewer_token()), Some(200));
    assert_eq!(read_overview(&viewer_token), Some(401));
}

#[tokio::test]
async fn connections_leave_a_gateway_the_descriptors_of_its_files() {
    let cluster = TestCluster::start(1);
    cluster.run_command("cluster stop m01").expect_success();
    let mut command = Command::new("sh");
    command.args([
        "-c",
        r#"ulimit -n 256 && exec "$0" gateway run --config "$1" 2>&1"#,
        EXECUTABLE,
    ]);
    command.arg(cluster.get_path("cluster/nodes/m01/config.toml")).env("CURLEW_LOG_FORMAT", "json");
    let mut gateway = BackgroundProcess::spawn(&mut command, &cluster.get_path("gateway.log"));
    wait_until("m01 answers", || {
        (cluster.run_offline(&format!("policy show {CLIENT}")).exit_code == Some(0)).then_some(())
    });
    let client = PlainClient::new(&cluster, "m01", reqwest::Client::builder());
    assert_eq!(client.send_request(0, "/v1/status", None).await.unwrap().0, 200);

    let url = ClientConfig::load(cluster.get_path("cluster/clients/m01.toml")).unwrap().url;
    let connect = |_| std::net::TcpStream::connect(url.trim_start_matches("https://")).unwrap();
    let connections = Vec::from_iter((0..400).map(connect));
    // The gateway accepts as many as it will.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(client.send_request(0, "/v1/status", None).await.unwrap().0, 200);
    drop(connections);

    let dump_filter = fs::read_to_string(format!("/proc/{}/coredump_filter", gateway.0.id()));
    assert_eq!(dump_filter.unwrap().trim(), "00000000");
    assert_eq!(gateway.stop_process(Signal::TERM), Some(0));
    let log = fs::read_to_string(cluster.get_path("gateway.log")).unwrap();
    assert!(!log.contains("Too many open files"), "{log}");
    let records = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    assert!(Vec::from_iter(records).iter().any(|it| it["message"] == "starting"), "{log}");
}

#[test]
fn operator_command_names_a_members_configuration() {
    let workspace = crate::harness::Workspace::create();
    workspace.run_offline("init member m01 --directory m01 --gateway host:8400").expect_success();
    let execution = workspace.run_offline("refresh --config m01/clients/m01.toml");
    execution.expect_error(&["is a member's client configuration, expected a firm's operator"]);
}
