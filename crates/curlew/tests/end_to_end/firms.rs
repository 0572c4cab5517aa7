//! Firms join, leave and rotate their keys, while payments get verdicts and certificates stay valid.

use std::net::TcpListener;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use curlew::cluster::{Node, Role};
use curlew_node::config::{ConfigFile, OperatorConfig};
use curlew_operator::session::Session;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::disks::{list_nodes, prune_blocks, read_metric};
use crate::harness::{BackgroundProcess, TestCluster, wait_until};
use crate::membership::{
    PAYMENT_COUNT, has_holder, submit_payments, verify_certificate, wait_for_seven_holders,
};

/// Runs `change` while another thread submits one file of payments after another, each of which must
/// get its verdicts. `last_seed` counts the files.
fn run_under_load<T: Send>(
    cluster: &TestCluster,
    last_seed: &AtomicU64,
    change: impl FnOnce() -> T + Send,
) -> T {
    std::thread::scope(|scope| {
        let change = scope.spawn(change);
        while !change.is_finished() {
            submit_payments(cluster, last_seed.fetch_add(1, Ordering::Relaxed) + 1);
        }
        change.join().unwrap()
    })
}

#[test]
fn certificates_and_shares_outlive_a_firm() {
    let cluster = TestCluster::start(1);
    let (first, last_seed) = (submit_payments(&cluster, 1), AtomicU64::new(1));
    cluster.run_command("firm remove f01").expect_error(&["ledger refused", "6 firms"]);
    cluster.run_command("firm remove f09").expect_error(&["no firm \"f09\""]);

    // The leaver has signed the first certificate.
    let leaver = &first["claims"]["signers"][0].as_str().unwrap()[..3];
    let leaver_nodes = cluster.open_cluster().select_nodes(&[leaver]).unwrap();
    let run_change = |arguments: &str| {
        let report =
            run_under_load(&cluster, &last_seed, || cluster.run_command(arguments).expect_json());
        ["firm", "status", "ledger_epoch", "epoch_pending"].map(|key| report[key].clone())
    };
    assert_eq!(json!(run_change("firm add --wait")), json!(["f08", "active", 1, false]));
    let report = run_change(&format!("firm remove {leaver} --wait"));
    assert_eq!(json!(report), json!([leaver, "retired", 2, false]));
    // A cluster whose files lag behind the retirement still loads the leaver's key.
    let configs = ["f08", leaver].map(|it| format!("--config cluster/operators/{it}.toml"));
    cluster.run_offline(&format!("member list {}", configs.join(" "))).expect_success();
    cluster.run_offline(&format!("member list {} {}", configs[1], configs[0])).expect_success();
    assert!(leaver_nodes.iter().all(|node| node.pid_file().read_pid().unwrap().is_none()));
    let status = cluster.run_command("status").expect_json();
    let mut campaigns = status["campaigns"].as_array().unwrap().iter();
    let drain = campaigns.find(|campaign| campaign["purpose"] == "drain").unwrap();
    assert!(drain["moved_transactions"].as_u64().unwrap() >= PAYMENT_COUNT as u64, "{drain}");
    assert_eq!(drain["stranded_transactions"], 0);
    wait_for_seven_holders(&cluster, last_seed.load(Ordering::Relaxed) as usize * PAYMENT_COUNT);

    // The addresses of an added firm are on the ledger, so a move to other ports must change them.
    let rows = cluster.run_command("firm list").expect_rows();
    cluster.run_command("cluster down").expect_success();
    let address = rows[7]["ledger_address"].as_str().unwrap();
    let _listener = wait_until("the port is free", || TcpListener::bind(address).ok());
    cluster.run_command("cluster up").expect_success();
    assert_ne!(cluster.run_command("firm list").expect_rows()[7]["ledger_address"], address);

    // Five of the seven ledger nodes are a quorum only with the new one.
    let nodes = cluster.open_cluster().nodes().to_vec();
    assert_eq!(nodes.iter().filter(|node| node.role == Role::Ledger).count(), 7);
    cluster
        .run_command(&format!("cluster stop {} {}", nodes[0].name, nodes[1].name))
        .expect_success();
    let last = submit_payments(&cluster, last_seed.into_inner() + 1);
    assert!(has_holder(&last, "f08-a1"));
    assert_eq!(last["proof"]["beacon_key"], first["proof"]["beacon_key"]);
    let exported = cluster.run_command(&format!("certificate {}", first["claims"]["position"]));
    for certificate in [&first, &exported.expect_json(), &last] {
        verify_certificate(&cluster, certificate).expect_success();
    }
}

#[test]
fn network_works_after_every_firm_has_rotated_its_keys() {
    let cluster = TestCluster::start(1);
    let (first, last_seed) = (submit_payments(&cluster, 1), AtomicU64::new(1));
    let genesis_rows = cluster.run_command("firm list").expect_rows();
    cluster.run_command("cluster stop m02 f02-ledger f03-ledger").expect_success();
    cluster.run_command("firm rotate-keys f01").expect_error(&["3 ledger nodes would be down"]);
    cluster.run_command("cluster start f02-ledger f03-ledger").expect_success();
    for number in 1..=7 {
        let rotate = || cluster.run_command(&format!("firm rotate-keys f0{number}")).expect_json();
        let report =
            if number == 1 { run_under_load(&cluster, &last_seed, rotate) } else { rotate() };
        assert_eq!(report["ledger_epoch"], number);
    }
    for (row, genesis_row) in
        cluster.run_command("firm list").expect_rows().iter().zip(genesis_rows)
    {
        assert!(["ledger_key", "operator_key"].iter().all(|key| row[key] != genesis_row[key]));
    }
    assert!(!cluster.get_path("cluster/nodes/f01-ledger/node.key").exists());

    // A gateway that has followed the rotations restarts inside its process, and keeps the new keys.
    let gateway = cluster.open_cluster().get_node("m03").unwrap().clone();
    let pid = Pid::from_raw(gateway.pid_file().read_pid().unwrap().unwrap() as i32).unwrap();
    let roster_file = gateway.data_directory().join("roster");
    let expected = std::fs::read(cluster.get_path("cluster/roster")).unwrap();
    wait_until("m03 has the roster", || {
        std::fs::read(&roster_file).ok().filter(|it| *it == expected)
    });
    kill_process(pid, Signal::STOP).unwrap();
    prune_blocks(&cluster);
    kill_process(pid, Signal::CONT).unwrap();
    wait_until("m03 restarts", || {
        let log = std::fs::read_to_string(gateway.log_file()).unwrap();
        log.contains("restarting from a segment").then_some(())
    });

    // Neither node knows a current ledger key but through the roster beside the genesis.
    cluster.run_command("cluster stop f04-ledger").expect_success();
    std::fs::remove_dir_all(cluster.get_path("cluster/nodes/f04-ledger/data")).unwrap();
    cluster.open_cluster().get_node("f04-ledger").unwrap().accept_disk().unwrap();
    cluster.run_command("cluster up").expect_success();
    cluster.run_command("cluster stop f01-ledger f02-ledger").expect_success();
    let last = submit_payments(&cluster, last_seed.into_inner() + 1);
    for certificate in [&first, &last] {
        verify_certificate(&cluster, certificate).expect_success();
    }
}

#[test]
fn local_cluster_connects_with_the_key_of_a_firm_that_is_not_leaving() {
    let cluster = TestCluster::start(1);
    cluster.run_command("firm add --wait").expect_success();
    cluster.run_command("firm remove f01").expect_success();
    wait_until("f01 is retired", || {
        let key_file = cluster.open_cluster().load_operators().unwrap().remove(0).key_file;
        assert_eq!(key_file.file_name().unwrap(), "f02.key");
        (cluster.run_command("firm list").expect_rows()[0]["status"] == "retired").then_some(())
    });
}

#[test]
fn pending_rotation_neither_halts_the_ledger_nor_blocks_another() {
    let cluster = TestCluster::start(1);
    let create_keys = |name| {
        let keys = cluster.run_offline(&format!("init key {name} --ledger")).expect_success();
        format!("--ledger-key {}", keys.replacen('\n', " --consensus-key ", 1))
    };
    // Returns whether the epoch is pending afterwards.
    let rotate_keys = |arguments: String| {
        let run = |number| {
            let options = format!("--config cluster/operators/f0{number}.toml --timeout 180");
            let arguments = format!("firm rotate-keys {arguments} {options} --output json");
            cluster.run_offline(&arguments).expect_json()["epoch_pending"] == true
        };
        std::thread::scope(|scope| {
            (2..=5).for_each(|number| drop(scope.spawn(move || run(number))));
            run(1)
        })
    };
    let firm = cluster.open_cluster().network().genesis().firms[0].clone();
    cluster.run_command("cluster stop f06-ledger f07-ledger").expect_success();
    assert!(rotate_keys(format!("f01 {}", create_keys("f01.key"))));

    // Blocks and reads both need f01-ledger with its previous key.
    cluster.run_command("cluster stop f01-ledger").expect_success();
    cluster.run_command("cluster start f01-ledger").expect_success();
    submit_payments(&cluster, 1);

    let keys = format!("--ledger-key {} --consensus-key {}", firm.ledger_key, firm.consensus_key);
    assert!(!rotate_keys(format!("f01 {keys} --wait")));
    assert!(!rotate_keys(format!("f06 {} --wait", create_keys("f06.key"))));
    submit_payments(&cluster, 2);
}

#[test]
fn ledger_nodes_that_all_restart_empty_wait_for_the_history() {
    let cluster = TestCluster::start(1);
    let first = submit_payments(&cluster, 1);
    let nodes = list_nodes(&cluster, Role::Ledger);
    let names = Vec::from_iter(nodes.iter().map(|node| &*node.name)).join(" ");
    cluster.run_command(&format!("cluster stop {names}")).expect_success();
    let marker_name = format!("started-{}", cluster.open_cluster().network().id());
    for node in &nodes {
        std::fs::rename(node.data_directory(), cluster.get_path(&node.name)).unwrap();
        assert!(!node.directory.join("first-start").exists(), "{}", node.name);
        // The files of the set-up are copied over the node's directory.
        std::fs::write(node.directory.join("first-start"), "").unwrap();
        node.accept_disk().unwrap();
    }
    // In the second case a node has only its key and its configuration.
    for removed_names in [vec![], vec!["first-start", &marker_name]] {
        let start_empty = |node: &Node| {
            for name in &removed_names {
                std::fs::remove_file(node.directory.join(name)).unwrap();
            }
            let mut command = cluster.build_command("ledger run --config");
            command.arg(node.config_file()).env("CURLEW_LOG", "error");
            BackgroundProcess::spawn(&mut command, "/dev/null".as_ref())
        };
        let processes = Vec::from_iter(nodes.iter().map(start_empty));
        for node in &nodes {
            wait_until("the nodes are connected", || {
                read_metric(node, "curlew_consensus_behind").filter(|&value| value == 0)
            });
        }
        // Connected nodes of a new network vote within 200 ms.
        std::thread::sleep(Duration::from_secs(2));
        for node in &nodes {
            assert_eq!(read_metric(node, "curlew_consensus_voting"), Some(0), "{}", node.name);
        }
        drop(processes);
    }

    for node in &nodes {
        std::fs::remove_dir_all(node.data_directory()).unwrap();
        std::fs::rename(cluster.get_path(&node.name), node.data_directory()).unwrap();
    }
    cluster.run_command("cluster up").expect_success();
    assert_eq!(submit_payments(&cluster, 2)["proof"]["beacon_key"], first["proof"]["beacon_key"]);
}

#[tokio::test]
async fn session_connects_with_the_key_of_a_firm_that_is_not_leaving() {
    let cluster = TestCluster::create();
    cluster.run_command("cluster up --firms 8 --auditors-per-firm 1 --members 2").expect_success();
    submit_payments(&cluster, 1);
    // The drain cannot finish with the auditors of 6 other firms.
    cluster.run_command("cluster stop f01-a1 f08-a1").expect_success();
    assert_eq!(cluster.run_command("firm remove f01").expect_json()["status"], "leaving");
    let configs = ["f01", "f02"].map(|firm| {
        OperatorConfig::load(&cluster.get_path(format!("cluster/operators/{firm}.toml"))).unwrap()
    });
    let session = Session::connect(&configs).await.unwrap();
    assert_eq!(session.ledger.network().find_firm("f02"), Some(session.firm()));
}
