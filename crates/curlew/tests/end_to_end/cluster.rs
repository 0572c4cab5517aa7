//! `curlew cluster` supervises its processes.

use std::net::TcpListener;

use curlew::cluster::{LocalCluster, PidFile, Topology};
use curlew::policy::PolicyUpdate;
use curlew_http::serve_monitoring;
use curlew_node::LASTING_SUSPENSION_REASON;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{TestCluster, wait_until};

const PAYMENT_ROW: &str = "a,m01,m02,D1,C1,5.00,EUR,2027-01-08";

fn list_stopped_names(status: &Value) -> Vec<&str> {
    let nodes = status["nodes"].as_array().unwrap().iter();
    nodes
        .filter(|node| node["running"] == false)
        .map(|node| node["name"].as_str().unwrap())
        .collect()
}

#[test]
fn status_and_holders_follow_stopped_and_killed_nodes() {
    let cluster = TestCluster::start(1);
    let get_status = || cluster.run_command("cluster status").expect_json();
    let status = get_status();
    assert_eq!(
        (status["nodes"].as_array().unwrap().len(), &status["health"]),
        (17, &json!("healthy"))
    );
    let auditor = &status["nodes"][7];
    assert_eq!(["name", "role", "firm"].map(|key| &auditor[key]), ["f01-a1", "auditor", "f01"]);
    assert!(
        auditor["pid"].is_u64()
            && std::path::Path::new(auditor["data_directory"].as_str().unwrap()).is_dir()
    );

    cluster.write_payments("p.csv", &[PAYMENT_ROW]);
    cluster.run_command("submit p.csv --wait").expect_success();
    let has_holder_count = |holder_count: &str| {
        cluster.run_command("holders").expect_json()["transactions_by_live_holder_count"]
            [holder_count]
            == 1
    };
    // A seventh acknowledgement that misses the deadline leaves 6 holders.
    assert!(has_holder_count("7") || has_holder_count("6"));

    cluster.run_command("cluster stop f01 m03").expect_success();
    let victim = cluster.open_cluster().select_nodes(&["f02-a1"]).unwrap().remove(0);
    victim.pid_file().send_signal(Signal::KILL).unwrap();
    wait_until("the killed node is not running", || {
        victim.pid_file().read_pid().unwrap().is_none().then_some(())
    });
    let status = get_status();
    assert_eq!(list_stopped_names(&status), ["f01-ledger", "f01-a1", "f02-a1", "m03"]);
    assert_eq!(status["health"], "unavailable");
    assert!(has_holder_count("5") || has_holder_count("4"));

    let running_pid = status["nodes"][9]["pid"].clone();
    cluster.run_command("cluster start f01 f02-a1 f03-a1 m03").expect_success();
    let status = get_status();
    assert_eq!((list_stopped_names(&status), &status["nodes"][9]["pid"]), (vec![], &running_pid));

    // A paused process is like a killed one that still holds its pid file.
    victim.pid_file().send_signal(Signal::STOP).unwrap();
    cluster.run_command("cluster stop m03").expect_success();
    let gateway = cluster.open_cluster().select_nodes(&["m03"]).unwrap().remove(0);
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.run_command("cluster start f02-a1 m03").expect_success());
        wait_until("the gateway is spawned", || gateway.pid_file().read_pid().unwrap());
        victim.pid_file().send_signal(Signal::KILL).unwrap();
    });
    assert!(list_stopped_names(&get_status()).is_empty());

    cluster.run_command("cluster stop f99").expect_error(&["f99"]);
    cluster.run_command("cluster up --firms 8").expect_error(&["7 firms"]);
    cluster.run_command("cluster down").expect_success();
    assert_eq!(get_status()["health"], "down");
    cluster.run_command("verdicts").expect_error(&["no gateway responds"]);
}

#[test]
fn stopped_cluster_moves_to_other_ports_when_one_is_taken() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &[PAYMENT_ROW]);
    let position = cluster.run_command("submit p.csv --wait").expect_rows()[0]["position"].clone();
    cluster.run_command("cluster down").expect_success();
    let address = cluster.open_cluster().genesis().auditors[3].address.clone();
    let _listener = wait_until("the port is free", || TcpListener::bind(&address).ok());

    cluster.run_command("cluster up").expect_success();
    assert_ne!(cluster.open_cluster().genesis().auditors[3].address, address);
    cluster.write_payments("p.csv", &[PAYMENT_ROW, "b,m02,m01,D1,C1,5.00,EUR,2027-01-08"]);
    let rows = cluster.run_command("submit p.csv --wait").expect_rows();
    assert_eq!((&rows[0]["position"], &rows[1]["sanctions"]), (&position, &json!("pass")));
}

#[tokio::test]
async fn failed_start_names_the_node_and_leaves_no_process() {
    let cluster = TestCluster::create();
    let topology =
        Topology { firm_count: 7, auditors_per_firm: 1, member_count: 1, gateways_per_member: 1 };
    LocalCluster::open_or_create(&cluster.get_path("cluster"), topology).await.unwrap();
    let count_stopped_nodes =
        || list_stopped_names(&cluster.run_command("cluster status").expect_json()).len();

    let mut handle = cluster.open_cluster();
    handle.set_executable("f05-ledger", cluster.get_path("absent"));
    let error = handle.start_all_nodes(PolicyUpdate::default()).await.unwrap_err();
    assert_eq!(error.to_string(), "cannot start f05-ledger");
    assert_eq!(count_stopped_nodes(), 15);

    cluster.write_file("cluster/nodes/f03-a1/node.key", "corrupt");
    cluster.run_command("cluster up").expect_error(&["f03-a1 exited", "node.key"]);
    assert_eq!(count_stopped_nodes(), 15);
}

#[test]
fn up_and_start_do_not_wait_for_the_penalty_of_an_auditor() {
    let cluster = TestCluster::start(2);
    cluster.run_command("cluster stop f07-a1").expect_success();
    // A mock replaces the auditor, since a long penalty takes minutes of faults.
    let auditor = cluster.open_cluster().get_node("f07-a1").unwrap().clone();
    let mut command = PidFile::create_command("sleep".as_ref());
    command.arg("600");
    auditor.pid_file().spawn_process(command, &auditor.log_file()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let address = auditor.read_monitoring_address().unwrap();
    let check_readiness = || Err(LASTING_SUSPENSION_REASON.to_owned());
    let _server =
        runtime.block_on(serve_monitoring(address, check_readiness, String::new)).unwrap();

    for command in ["cluster start f07-a1".to_owned(), TestCluster::format_up_arguments(2)] {
        let output = cluster.run_command(&command);
        let stderr = output.stderr.clone();
        output.expect_success();
        assert!(
            stderr.contains(&format!("warning: f07-a1: {LASTING_SUSPENSION_REASON}")),
            "{stderr}"
        );
        assert!(!stderr.contains("not ready"), "{stderr}");
    }
    let status = cluster.run_command("cluster status").expect_json();
    let node = status["nodes"].as_array().unwrap().iter().find(|it| it["name"] == "f07-a1");
    assert_eq!(node.unwrap()["ready"], false);
}
