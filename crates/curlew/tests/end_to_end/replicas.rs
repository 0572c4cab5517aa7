//! Members with several gateway processes, and the drain of a gateway.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use curlew_client::api::Wait;
use curlew_client::{Client, ClientConfig};
use curlew_devnet::cluster::monitoring::{Probe, check_probe};
use curlew_node::config::{ConfigFile, GatewayConfig};
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};

use crate::advice::run_advice_verify;
use crate::harness::{BackgroundProcess, TIMEOUT, TestCluster, wait_until};

const GATEWAYS: [&str; 3] = ["m01", "m01-g2", "m01-g3"];

fn start_replicated_cluster() -> TestCluster {
    let cluster = TestCluster::create();
    let arguments = TestCluster::format_up_arguments(1) + " --gateways-per-member 3";
    cluster.run_command(&arguments).expect_success();
    cluster
}

/// Relays each connection to the next of `gateways` that is ready and accepts it.
async fn balance_connections(listener: TcpListener, gateways: Vec<GatewayConfig>) {
    let mut gateways = gateways.iter().cycle();
    while let Ok((mut client, _)) = listener.accept().await {
        for gateway in &mut gateways {
            if check_probe(gateway.node.monitoring_address, Probe::Readiness).await.is_ok()
                && let Ok(mut server) = TcpStream::connect(gateway.api_listen_address).await
            {
                tokio::spawn(async move {
                    tokio::io::copy_bidirectional(&mut client, &mut server).await
                });
                break;
            }
        }
    }
}

/// Submits 10 payments in one request without any retry, and expects their verdicts.
async fn submit_once(config: &ClientConfig, address: SocketAddr, request_index: usize) {
    let certificate = std::fs::read(&config.ca_certificate_file).unwrap();
    let builder = (reqwest::Client::builder().no_proxy().http1_only().timeout(TIMEOUT))
        .tls_certs_only([reqwest::Certificate::from_pem(&certificate).unwrap()]);
    let create_payment = |index| {
        json!({
            "payment_id": format!("{request_index}-{index}"), "member": "m01", "counterparty": "m02",
            "debtor": "D", "creditor": "C", "amount": "5.00", "currency": "EUR",
            "settlement_date": "2027-01-08",
        })
    };
    let request =
        (builder.build().unwrap().post(format!("https://{address}/v1/payments?wait=verdict")))
            .bearer_auth(std::fs::read_to_string(&config.token_file).unwrap().trim())
            .header("content-type", "application/json")
            .body(Value::from_iter((0..10).map(create_payment)).to_string());
    let body = request.send().await.unwrap().text().await.unwrap();
    assert_eq!(body.matches(r#""sanctions":"pass""#).count(), 10, "{body}");
}

#[tokio::test]
async fn rolling_restart_behind_a_load_balancer_gives_a_plain_client_no_error() {
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let cluster = start_replicated_cluster();
    let layout = cluster.open_cluster().layout().clone();
    let load_config =
        |name| GatewayConfig::load(&layout.describe_gateway(name).config_file()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(balance_connections(listener, GATEWAYS.map(load_config).into()));

    let config = ClientConfig::load(layout.client_config_file("m01")).unwrap();
    let (request_count, is_finished) = (AtomicUsize::new(0), AtomicBool::new(false));
    let apply_load = async || {
        while !is_finished.load(Ordering::Relaxed) {
            submit_once(&config, address, request_count.fetch_add(1, Ordering::Relaxed)).await;
        }
    };
    let restart_all = async {
        for (name, verb) in GATEWAYS.into_iter().flat_map(|name| [(name, "stop"), (name, "start")])
        {
            let mut command = cluster.build_cluster_command(&format!("cluster {verb} {name}"));
            let output = tokio::task::spawn_blocking(move || command.output()).await;
            assert!(output.unwrap().unwrap().status.success());
        }
        is_finished.store(true, Ordering::Relaxed);
    };
    tokio::join!(apply_load(), apply_load(), apply_load(), restart_all);
    let payment_count = 10 * request_count.into_inner();
    assert_eq!(cluster.wait_for_listing(payment_count).len(), payment_count);
}

#[test]
fn commands_fail_over_and_accept_each_payment_and_advice_once() {
    let cluster = start_replicated_cluster();
    let rows = Vec::from_iter((0..20).map(|id| format!("{id},m01,m02,D,C,5.00,EUR,2027-01-08")));
    cluster.write_payments("p.csv", &rows);
    let submit = || {
        let rows = cluster.run_command("submit p.csv --wait").expect_rows();
        Vec::from_iter(rows.iter().map(|row| row["position"].as_u64().unwrap()))
    };
    let positions = submit();
    let create_advice =
        |id| cluster.run_command(&format!("advice create p.csv --payment-id {id}")).expect_json();
    let first_advice = create_advice(0);
    run_advice_verify(&cluster, &first_advice).expect_success();

    cluster.run_command("gateway rotate-key m01").expect_success();
    cluster.run_command("cluster stop m01 m02 m03").expect_success();
    assert_eq!(submit(), positions);
    run_advice_verify(&cluster, &first_advice).expect_error(&["409"]);
    let second_advice = create_advice(1);
    cluster.run_command("cluster stop m02-g2").expect_success();
    run_advice_verify(&cluster, &second_advice).expect_error(&["no majority"]);
    cluster.run_command("cluster start m02").expect_success();
    run_advice_verify(&cluster, &second_advice).expect_success();

    cluster.write_balances(
        "b.csv",
        &["m01,EUR,2027-01-08,100,0", "m02,EUR,2027-01-08,0,100", "m03,EUR,2027-01-08,0,0"],
    );
    cluster.run_command("statement submit b.csv").expect_success();
    cluster.run_command("day close 2027-01-08").expect_success();
    let report = cluster.run_command("day report 2027-01-08").expect_rows();
    assert_eq!(Vec::from_iter(report.iter().map(|row| &row["daily_conservation"])), ["pass"; 3]);
}

#[test]
fn replica_without_recency_calls_no_certificate_of_another_member_pending() {
    let (cluster, runtime) = (start_replicated_cluster(), tokio::runtime::Runtime::new().unwrap());
    let mut config = ClientConfig::load(cluster.get_path("cluster/clients/m01.toml")).unwrap();
    config.replica_urls.clear();
    let (reader, sender) = (Client::new(&config).unwrap(), cluster.create_client("m02"));
    // The payment stays pending for an acceptance timeout.
    cluster.run_command("cluster stop f01-a1 f02-a1").expect_success();
    cluster.write_payments("p.csv", &["a,m02,m03,D,C,5.00,EUR,2027-01-08"]);
    let submission = sender.submit_payments(cluster.read_payments("p.csv"), Wait::None, TIMEOUT);
    runtime.block_on(submission).unwrap();
    wait_until("the reader has position 1", || {
        runtime.block_on(reader.get_status()).ok().filter(|status| status.next_position > 1)
    });
    cluster.run_command("cluster stop f05-ledger f06-ledger f07-ledger").expect_success();
    let error = runtime.block_on(reader.get_certificate::<Value>(1)).unwrap_err();
    assert_ne!(error.get_problem().map(|problem| problem.status), Some(409), "{error}");
}

#[test]
fn added_member_has_as_many_gateways_as_the_others_and_fails_over() {
    let cluster = start_replicated_cluster();
    cluster.run_command("member add --first-date 2027-01-08 --wait").expect_success();
    let gateways = cluster.open_cluster().layout().list_gateways("m04");
    let running = gateways.iter().filter(|node| node.pid_file().read_pid().unwrap().is_some());
    assert_eq!(Vec::from_iter(running.map(|node| &node.name)), ["m04", "m04-g2", "m04-g3"]);
    cluster.run_command("cluster stop m04").expect_success();
    let rows = Vec::from_iter((0..20).map(|id| format!("{id},m04,m02,D,C,5.00,EUR,2027-01-08")));
    cluster.write_payments("p.csv", &rows);
    let rows = cluster.run_command("submit p.csv --wait").expect_rows();
    assert_eq!(Vec::from_iter(rows.iter().map(|row| &row["sanctions"])), ["pass"; 20]);
}

#[tokio::test]
async fn sole_gateway_finishes_its_queued_payments_after_sigterm() {
    let cluster = TestCluster::start(1);
    let rows = Vec::from_iter((0..300).map(|id| format!("{id},m01,m02,D,C,5.00,EUR,2027-01-08")));
    cluster.write_payments("p.csv", &rows);
    let pid_file = cluster.open_cluster().get_node("m01").unwrap().pid_file();
    let client = cluster.create_client("m01");
    client.submit_payments(cluster.read_payments("p.csv"), Wait::None, TIMEOUT).await.unwrap();
    pid_file.send_signal(rustix::process::Signal::TERM).unwrap();
    wait_until("the gateway has exited", || pid_file.read_pid().unwrap().is_none().then_some(()));
    assert_eq!(cluster.wait_for_listing(rows.len()).len(), rows.len());
}

#[tokio::test]
async fn status_of_a_gateway_that_is_not_ready_has_the_policy_in_force() {
    let cluster = start_replicated_cluster();
    cluster.run_command(&format!("cluster stop {}", GATEWAYS.join(" "))).expect_success();
    // They are not ready while they wait for the third process.
    let mut command = cluster.build_cluster_command("cluster start m01 m01-g2");
    let _process = BackgroundProcess::spawn(&mut command, &cluster.get_path("start.txt"));
    let client = cluster.create_client("m01");
    let poll_status = async {
        loop {
            let is_ready = client.get_policy_summary().await.is_ok();
            if let Some(status) = client.get_status().await.ok().filter(|it| !it.incomplete) {
                assert_eq!(status.policy_version, 1);
                if is_ready {
                    return;
                }
            }
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll_status).await.unwrap();
}

#[test]
fn each_conflicting_row_is_refused_and_every_other_row_is_submitted() {
    let cluster = start_replicated_cluster();
    let create_row = |id: usize, amount| format!("p{id},m01,m02,D,C,{amount},EUR,2027-01-08");
    // The conflicts exceed the errors that the command lists.
    cluster
        .write_payments("p.csv", &Vec::from_iter((0..60).step_by(2).map(|id| create_row(id, 1))));
    cluster.run_command("submit p.csv").expect_success();
    cluster.write_payments("p.csv", &Vec::from_iter((0..60).map(|id| create_row(id, 2))));
    let execution = cluster.run_command("submit p.csv --wait");
    let output = execution.expect_error(&["line 2", "other content", "20 of 30 rejected"]);
    let rows: Vec<Value> = serde_json::from_str(&output).unwrap();
    assert_eq!(rows.len(), 60);
    for pair in rows.chunks(2) {
        assert_eq!([&pair[0]["status"], &pair[0]["reason"]], ["refused", "payment_conflict"]);
        assert_eq!([&pair[1]["status"], &pair[1]["sanctions"]], ["accepted", "pass"]);
    }
    cluster.wait_for_listing(60);
}
