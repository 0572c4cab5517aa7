//! Every payment, statement and advice has one outcome, while copies of its request arrive late and the
//! member's gateway processes are killed, paused, reverted, removed and added.

mod clients;

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::Duration;

use curlew::cluster::Node;
use curlew_node::config::GatewayConfig;
use curlew_operator::deployment::files::{read_toml, write_toml};
use futures::future::try_join_all;
use rustix::process::Signal;

use self::clients::{Proxy, Subject};
use crate::advice_outcomes::snapshot_logs;
use crate::harness::{TIMEOUT, TestCluster, wait_until};

const REPLICAS: [&str; 3] = ["m02", "m02-g2", "m02-g3"];
const STATEMENT_DATE: &str = "2027-01-07";

fn control_nodes(cluster: &TestCluster, action: &str, names: &[&str]) {
    cluster.run_command(&format!("cluster {action} {}", names.join(" "))).expect_success();
}

fn kill_nodes(cluster: &TestCluster, nodes: &[Node]) {
    nodes.iter().for_each(|node| node.pid_file().send_signal(Signal::KILL).unwrap());
    control_nodes(cluster, "stop", &Vec::from_iter(nodes.iter().map(|node| &*node.name)));
}

fn set_currencies(cluster: &TestCluster, codes: &[&str]) {
    let rows = String::from_iter(codes.iter().map(|code| format!("\n*,*,{code},100,9000000")));
    cluster.write_file(
        "limits.csv",
        format!("member,counterparty,currency,transaction_limit,daily_limit{rows}"),
    );
    cluster.run_command("policy set --limits limits.csv").expect_success();
}

/// Returns the requests that were accepted, each with its outcome.
fn list_acceptances(proxy: &Proxy) -> Vec<(Subject, String)> {
    let records = proxy.records.lock().unwrap();
    Vec::from_iter(records.iter().filter_map(|(subject, record)| {
        let outcome =
            record.outcomes.iter().find(|it| !matches!(it.as_str(), "refused" | "replayed"))?;
        Some((subject.clone(), outcome.clone()))
    }))
}

/// Waits until three further requests of each kind are accepted.
fn wait_for_progress(proxy: &Proxy) {
    let count_acceptances = || {
        let mut counts = [0; 3];
        for (subject, _) in list_acceptances(proxy) {
            counts[match subject {
                Subject::Payment(_) => 0,
                Subject::Statement(_) => 1,
                Subject::Advice(..) => 2,
            }] += 1;
        }
        counts
    };
    let initial = count_acceptances();
    wait_until("requests of each kind are accepted", || {
        count_acceptances()
            .into_iter()
            .zip(initial)
            .all(|(actual, initial)| actual >= initial + 3)
            .then_some(())
    });
}

fn restore_logs(cluster: &TestCluster, proxy: &Proxy, names: &[&str]) {
    control_nodes(cluster, "stop", names);
    let rows = list_acceptances(proxy).into_iter().filter_map(|(subject, _)| match subject {
        Subject::Advice(position, key) => Some(format!("\n{position},{key}")),
        _ => None,
    });
    cluster
        .write_file("accepted.csv", format!("position,idempotency_key{}", String::from_iter(rows)));
    for name in names {
        let arguments = format!(
            "gateway restore-advices accepted.csv --config cluster/nodes/{name}/config.toml"
        );
        cluster.run_offline(&arguments).expect_success();
    }
    control_nodes(cluster, "start", names);
}

fn inject_faults(cluster: &TestCluster, proxy: &Proxy) {
    let nodes = REPLICAS.map(|name| cluster.open_cluster().get_node(name).unwrap().clone());
    wait_for_progress(proxy);
    control_nodes(cluster, "stop", &["f01-a1", "f02-a1"]);
    kill_nodes(cluster, &nodes[1..2]);
    wait_until("a payment is refused", || {
        let records = proxy.records.lock().unwrap();
        records
            .range(..Subject::Statement(0))
            .any(|(_, it)| it.outcomes.contains("refused"))
            .then_some(())
    });
    set_currencies(cluster, &["EUR"]);
    control_nodes(cluster, "start", &["f01-a1", "f02-a1", REPLICAS[1]]);
    wait_for_progress(proxy);
    set_currencies(cluster, &["EUR", "CHF"]);

    nodes[0].pid_file().send_signal(Signal::STOP).unwrap();
    sleep(Duration::from_secs(3));
    nodes[0].pid_file().send_signal(Signal::CONT).unwrap();
    wait_for_progress(proxy);
    kill_nodes(cluster, &nodes);
    fs::remove_dir_all(nodes[0].data_directory().join("index")).unwrap();
    control_nodes(cluster, "start", &REPLICAS);

    let reverts = nodes.each_ref().map(snapshot_logs);
    let kill_between_advices = |nodes| {
        wait_for_progress(proxy);
        let _guard = wait_until("no advice is undecided", || proxy.advice_lock.try_write().ok());
        kill_nodes(cluster, nodes);
    };
    kill_between_advices(&nodes[..]);
    reverts.into_iter().for_each(|revert_logs| revert_logs());
    control_nodes(cluster, "start", &REPLICAS);
    restore_logs(cluster, proxy, &REPLICAS);

    let path = nodes[0].config_file();
    let (original, mut config) =
        (fs::read(&path).unwrap(), read_toml::<GatewayConfig>(&path).unwrap());
    kill_between_advices(&nodes[..]);
    config.replicas.as_mut().unwrap().addresses.truncate(1);
    write_toml(&path, &config).unwrap();
    control_nodes(cluster, "start", &REPLICAS[..1]);
    restore_logs(cluster, proxy, &REPLICAS[..1]);
    kill_between_advices(&nodes[..1]);
    fs::write(&path, original).unwrap();
    control_nodes(cluster, "start", &REPLICAS);
    restore_logs(cluster, proxy, &REPLICAS[1..]);
    wait_for_progress(proxy);
}

fn check_history(cluster: &TestCluster, proxy: &Proxy) {
    let mut receipt_counts = BTreeMap::new();
    for (subject, clients::Record { outcomes, .. }) in proxy.records.lock().unwrap().iter() {
        let is_valid =
            outcomes.len() <= 1 && !outcomes.iter().any(|it| it.starts_with("unexpected"));
        assert!(is_valid, "{subject:?} has the outcomes {outcomes:?}");
        if let &Subject::Advice(position, _) = subject {
            *receipt_counts.entry(position).or_insert(0) +=
                u32::from(!outcomes.contains("replayed"));
        }
    }
    assert!(
        receipt_counts.values().all(|&count| count == 1),
        "receipts by position: {receipt_counts:?}"
    );

    let (mut positions, mut max_revision) = (Vec::new(), None);
    for (subject, outcome) in list_acceptances(proxy) {
        let number = outcome.split(' ').next().unwrap().parse::<u64>().ok();
        match subject {
            Subject::Payment(_) => positions.push(number),
            Subject::Statement(balance) => {
                let is_correction = proxy.acknowledged_balances.lock().unwrap().contains(&balance);
                assert!(
                    !is_correction || number > max_revision,
                    "an earlier statement replaced {balance}"
                );
                max_revision = max_revision.max(number);
            }
            Subject::Advice(..) => {}
        }
    }
    positions.sort();
    let listing = cluster.run_command("verdicts --member m02").expect_rows();
    assert_eq!(Vec::from_iter(listing.iter().map(|row| row["position"].as_u64())), positions);
}

#[test]
fn every_request_has_one_outcome_under_delays_and_gateway_faults() {
    let cluster = TestCluster::create();
    let arguments =
        "cluster up --firms 7 --auditors-per-firm 1 --members 2 --gateways-per-member 3";
    cluster.run_command(arguments).expect_success();
    set_currencies(&cluster, &["EUR", "CHF"]);
    cluster.run_command(&format!("day cut-off {STATEMENT_DATE}")).expect_success();
    let (runtime, proxy) = (tokio::runtime::Runtime::new().unwrap(), Proxy::new(&cluster));
    let clients = [
        runtime.spawn(proxy.clone().send_payments("EUR")),
        runtime.spawn(proxy.clone().send_payments("CHF")),
        runtime.spawn(proxy.clone().send_statements()),
        runtime.spawn(proxy.clone().send_advices()),
    ];
    inject_faults(&cluster, &proxy);
    proxy.is_stopped.store(true, Ordering::Relaxed);
    let finish = async {
        try_join_all(clients).await.unwrap();
        proxy.repeat_requests().await;
    };
    runtime
        .block_on(async { tokio::time::timeout(TIMEOUT, finish).await })
        .expect("every request has an outcome");
    check_history(&cluster, &proxy);
}
