//! What a large policy, a stalled log reader and a delayed start cost a node.

use std::fs;
use std::io::Write;
use std::os::unix::net::UnixStream;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::disks::read_metric;
use crate::harness::{BackgroundProcess, TestCluster, wait_until};

#[test]
fn restarted_nodes_read_the_policy_from_their_disks() {
    let cluster = TestCluster::start(1);
    for name in ["m01", "f01-a1"] {
        let node = cluster.open_cluster().get_node(name).unwrap().clone();
        let path = node.data_directory().join("policies/1");
        let policy_bytes = wait_until("the policy is stored", || fs::metadata(&path).ok()).len();
        assert!(policy_bytes >= 500_000);
        cluster.run_command(&format!("cluster stop {name}")).expect_success();
        cluster.run_command(&format!("cluster start {name}")).expect_success();
        let actual = read_metric(&node, "curlew_transport_received_bytes_total").unwrap();
        assert!(actual < policy_bytes, "{name} has received {actual} bytes");
    }
}

#[test]
fn node_serves_its_probes_before_its_start_and_runs_with_a_stalled_log_reader() {
    const CONFIG_FILE: &str = "cluster/nodes/m01/config.toml";
    let cluster = TestCluster::start(1);
    let node = cluster.open_cluster().get_node("m01").unwrap().clone();
    cluster.run_command("cluster stop m01").expect_success();
    let (pipe, setting) = (cluster.get_path("genesis.pipe"), "genesis_file = ");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let config = fs::read_to_string(cluster.get_path(CONFIG_FILE)).unwrap();
    cluster.write_file(CONFIG_FILE, config.replace(setting, &format!("{setting}{pipe:?} # ")));
    let (_log_reader, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();

    let mut command = cluster.build_command(&format!("gateway run --config {CONFIG_FILE}"));
    command.stderr(std::os::fd::OwnedFd::from(log));
    let mut gateway = BackgroundProcess::spawn(&mut command, &cluster.get_path("gateway.log"));
    // A failed assertion must end the gateway's wait for its log.
    let _log_reader = _log_reader;
    assert_eq!(wait_until("m01 serves its metrics", || read_metric(&node, "curlew_ready")), 0);
    fs::write(pipe, fs::read(cluster.get_path("cluster/genesis.json")).unwrap()).unwrap();
    wait_until("m01 is ready", || read_metric(&node, "curlew_ready").filter(|&it| it == 1));
    assert_eq!(gateway.stop_process(Signal::TERM), Some(0));
}
