//! Upgrades that are refused, lack a quorum, crash, or lose disks.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use curlew::cluster::{Node, Role};
use curlew_crypto::Digest;
use curlew_messages::ProtocolVersion;
use curlew_node::membership::load_roster;
use rustix::process::Signal;

use crate::fixture::{check_accepted_advice, check_answer, check_payments, extract_cluster};
use crate::harness::{BackgroundProcess, TIMEOUT, TestCluster, wait_until};

fn hash_data_files(nodes: &[Node]) -> BTreeMap<PathBuf, Option<Digest>> {
    let entries = nodes.iter().flat_map(|node| walkdir::WalkDir::new(node.data_directory()));
    let hash_file = |path: PathBuf| {
        let digest = path.is_file().then(|| Digest::compute("test", fs::read(&path).unwrap()));
        (path, digest)
    };
    entries.map(|entry| hash_file(entry.unwrap().into_path())).collect()
}

fn spawn_node(cluster: &TestCluster, node: &Node) -> BackgroundProcess {
    let mut command = cluster.build_command(&format!("{} run --config", node.role.as_str()));
    command.arg(node.config_file()).stderr(fs::File::create(node.log_file()).unwrap());
    BackgroundProcess::spawn(&mut command, &cluster.get_path("stdout"))
}

fn is_claimed(node: &Node) -> bool {
    !fs::read(node.data_directory().join("owner")).unwrap().starts_with(b"curlew-data-1 ")
}

fn wait_for_log(node: &Node, fragment: &str) {
    wait_until(&format!("{} logs {fragment:?}", node.name), || {
        fs::read_to_string(node.log_file()).unwrap().contains(fragment).then_some(())
    });
}

/// Checks that each of `nodes` waits for the ledger, and stops them.
fn check_waiting<'a>(cluster: &TestCluster, nodes: impl Iterator<Item = &'a Node> + Clone) {
    let mut processes: Vec<_> = nodes.clone().map(|node| spawn_node(cluster, node)).collect();
    nodes.clone().for_each(|node| wait_for_log(node, "waiting for upgraded ledger nodes"));
    // Each node dials every peer at least once a second.
    std::thread::sleep(Duration::from_secs(2));
    for (node, process) in nodes.zip(&mut processes) {
        assert_eq!(process.stop_process(Signal::TERM), Some(1), "{}", node.name);
        wait_for_log(node, "the data is unchanged");
    }
}

#[test]
fn busy_cluster_is_refused_and_no_node_writes() {
    let (cluster, _ports) = extract_cluster("busy");
    let nodes = cluster.open_cluster().nodes().to_vec();
    for name in ["f01-ledger", "f02-a1", "m01"] {
        fs::remove_file(cluster.get_path(format!("cluster/nodes/{name}/data/owner"))).unwrap();
    }
    let digests = hash_data_files(&nodes);
    for node in nodes.iter().filter(|node| node.role == Role::Ledger) {
        let arguments = format!("ledger run --config {}", node.config_file().display());
        cluster.run_offline(&arguments).expect_error(&["not idle", "Start the previous release"]);
    }
    check_waiting(&cluster, nodes.iter().filter(|node| node.role != Role::Ledger));
    assert!(hash_data_files(&nodes) == digests);
}

#[test]
fn no_node_writes_before_a_quorum_of_ledger_nodes_is_upgraded() {
    let (cluster, _ports) = extract_cluster("idle");
    let nodes = cluster.open_cluster().nodes().to_vec();
    let digests = hash_data_files(&nodes);
    let absent_names = ["f01-ledger", "f04-ledger", "f07-ledger", "f10-ledger"];
    check_waiting(&cluster, nodes.iter().filter(|node| !absent_names.contains(&&*node.name)));
    assert!(hash_data_files(&nodes) == digests);
}

#[test]
fn upgraded_node_that_lost_its_owner_file_waits_for_no_ledger_node() {
    let (cluster, _ports) = extract_cluster("idle");
    cluster.run_command("cluster up").expect_success();
    let local_cluster = cluster.open_cluster();
    let gateway = &local_cluster.select_nodes(&["m01"]).unwrap()[0];
    wait_until("the gateway stores a roster of this release", || {
        let stored = load_roster(local_cluster.network(), &gateway.data_directory()).unwrap();
        (stored.protocol_version() >= ProtocolVersion::FIRST_ROLLING).then_some(())
    });
    cluster.run_command("cluster down").expect_success();
    let path = gateway.data_directory().join("owner");
    fs::remove_file(&path).unwrap();
    let _process = spawn_node(&cluster, gateway);
    wait_until("the gateway claims its data", || path.exists().then_some(()));
}

#[test]
fn upgrade_survives_crashes_of_every_node_and_lost_disks() {
    let (cluster, ports) = extract_cluster("idle");
    let nodes = cluster.open_cluster().nodes().to_vec();
    let (ledger_nodes, followers): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|node| node.role == Role::Ledger);
    let mut ledger_processes: Vec<_> =
        ledger_nodes.iter().map(|node| spawn_node(&cluster, node)).collect();
    wait_until("the ledger is upgraded", || {
        ledger_nodes.iter().all(|node| is_claimed(node)).then_some(())
    });
    // A migration starts when `owner` changes. Each restart gets further into it.
    for (index, node) in (0..).zip(followers) {
        for delay_ms in [0, 4, 8, 16, 32, 64] {
            let (mut process, start_time) = (spawn_node(&cluster, node), Instant::now());
            while !is_claimed(node) {
                assert!(start_time.elapsed() < TIMEOUT, "{} is not upgraded", node.name);
                std::thread::sleep(Duration::from_micros(200));
            }
            std::thread::sleep(Duration::from_millis(delay_ms + index % 4));
            assert_eq!(process.stop_process(Signal::KILL), None, "{} exited", node.name);
        }
    }
    for process in &mut ledger_processes {
        assert_eq!(process.stop_process(Signal::KILL), None);
    }
    drop(ports);

    // The only snapshots that the empty ledger node can download are those of release 0.1.0.
    for name in ["f02-ledger", "m01"] {
        fs::remove_dir_all(cluster.get_path(format!("cluster/nodes/{name}/data"))).unwrap();
        cluster.open_cluster().get_node(name).unwrap().accept_disk().unwrap();
    }
    cluster.run_command("cluster up").expect_success();
    check_payments(&cluster);
    check_accepted_advice(&cluster);
    check_answer("holders", &cluster.run_command("holders").expect_json());

    // The ledger's quorum now needs the node that was empty.
    cluster.run_command("cluster stop f01-ledger f04-ledger f07-ledger").expect_success();
    cluster.write_payments("new.csv", &["new,m01,m02,XIMPDEFF,XBLKGB2L,1.00,EUR,2027-01-07"]);
    assert_eq!(cluster.run_command("submit new.csv --wait").expect_rows()[0]["sanctions"], "fail");
}

/// So does a node that has missed the key rotations of the other firms.
#[test]
fn late_ledger_node_upgrades_although_it_reaches_no_quorum() {
    let (cluster, _ports) = extract_cluster("idle");
    let mut nodes = crate::harness::disks::list_nodes(&cluster, Role::Ledger);
    let faulty_count = (nodes.len() - 1) / 3;
    let late_node = nodes.pop().unwrap();
    let mut processes = Vec::from_iter(nodes.iter().map(|node| spawn_node(&cluster, node)));
    wait_until("the others are upgraded", || nodes.iter().all(is_claimed).then_some(()));
    processes.truncate(faulty_count + 1);
    processes.push(spawn_node(&cluster, &late_node));
    wait_until("the late node is upgraded", || is_claimed(&late_node).then_some(()));
}
