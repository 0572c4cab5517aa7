//! Bad input gets a clear error, crashes nothing and loses nothing.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use curlew_client::api::{MAX_BODY_BYTES, MAX_PAYMENT_COUNT, PaymentRecord, Wait};
use curlew_crypto::{Secret, SoftwareKeystore};
use curlew_messages::genesis::Genesis;
use curlew_transport::{Config, Endpoint, Event, Events, MAX_FRAME_BYTES, Peer};
use prometheus_client::registry::Registry;
use tokio::time::timeout;

use crate::harness::{TIMEOUT, TestCluster, wait_until};

const VALID_ROW: &str = "valid,m01,m02,D1,C1,5.00,EUR,2027-01-08";

/// Checks that every node still runs, and that the first transaction is the one submitted now.
fn check_cluster_is_intact(cluster: &TestCluster) {
    cluster.write_payments("last.csv", &["last,m03,m01,D1,C1,5.00,EUR,2027-01-08"]);
    let rows = cluster.run_command("submit last.csv --wait").expect_rows();
    let listed = cluster.wait_for_listing(1);
    assert_eq!((listed.len(), &listed[0]["position"]), (1, &rows[0]["position"]));
    let status = cluster.run_command("cluster status").expect_json();
    assert!(status["nodes"].as_array().unwrap().iter().all(|node| node["running"] == true));
}

#[test]
fn invalid_file_is_rejected_before_anything_is_sent() {
    let cluster = TestCluster::start(1);
    for (row, cause) in [
        ("b,m01,m02,D1", "line 3"),
        ("b,m01,m02,D1,C1,five,EUR,2027-01-08", "line 3: amount"),
        ("b,m01,m02,D1,C1,0,EUR,2027-01-08", "line 3: amount"),
        ("b,m01,m02,D1,C1,5.5,JPY,2027-01-08", "line 3: amount"),
        ("b,m01,m02,D1,C1,2814749767106.56,EUR,2027-01-08", "line 3: amount"),
        ("b,m01,m02,D1,C1,5.00,EUR,2027-02-30", "line 3: settlement_date"),
        ("b,m09,m02,D1,C1,5.00,EUR,2027-01-08", "line 3: member: is not a member"),
        ("b,m01,m09,D1,C1,5.00,EUR,2027-01-08", "line 3: counterparty: is not a member"),
        ("b,m01,m02,D1,C1,5.00,QQQ,2027-01-08", "line 3: currency"),
        (
            "b,m01,m02,D1,C1,5.00,NOK,2027-01-08",
            "line 3: currency: the policy has no limits for NOK",
        ),
        ("valid,m01,m02,D1,C1,5.01,EUR,2027-01-08", "line 3: payment_id: conflicts"),
    ] {
        cluster.write_payments("bad.csv", &[VALID_ROW, row]);
        assert_eq!(cluster.run_command("submit bad.csv").expect_error(&["bad.csv", cause]), "");
    }
    cluster.write_payments("other.csv", &[VALID_ROW]);
    let execution = cluster.run_offline("submit other.csv --config cluster/clients/m02.toml");
    execution.expect_error(&["line 2: member", "no credentials for m01"]);
    cluster.run_command("submit absent.csv").expect_error(&["absent.csv"]);
    cluster.write_file(
        "limits.csv",
        "member,counterparty,currency,transaction_limit,daily_limit\nm09,*,EUR,1,1\n",
    );
    cluster.run_command("policy set --limits limits.csv").expect_error(&["line 2: member"]);
    cluster.run_command("certificate 7").expect_error(&["position 7"]);
    check_cluster_is_intact(&cluster);
}

#[tokio::test]
async fn gateway_rejects_oversized_requests_and_foreign_credentials() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("valid.csv", &[VALID_ROW]);
    let valid = cluster.read_payments("valid.csv").remove(0);
    let oversized = PaymentRecord { debtor: "D".repeat(MAX_BODY_BYTES), ..valid.clone() };
    let unknown_member = PaymentRecord { counterparty: "m09".into(), ..valid.clone() };
    let client = cluster.create_client("m01");
    for (payments, expected_status) in [
        (vec![valid.clone(); MAX_PAYMENT_COUNT + 1], 413),
        (vec![oversized], 413),
        (vec![unknown_member], 422),
    ] {
        let error = client.submit_payments(payments, Wait::Accepted, TIMEOUT).await.unwrap_err();
        assert_eq!(
            error.get_problem().map(|problem| problem.status),
            Some(expected_status),
            "{error}"
        );
    }

    let config = std::fs::read_to_string(cluster.get_path("cluster/clients/m01.toml")).unwrap();
    cluster.write_file("cluster/clients/foreign.toml", config.replace("m01.token", "m02.token"));
    let execution = cluster.run_offline("submit valid.csv --config cluster/clients/foreign.toml");
    execution.expect_error(&["401"]);
    check_cluster_is_intact(&cluster);
}

/// Dials the first ledger node of `genesis` with `keystore`.
async fn dial_ledger(genesis: &Genesis, keystore: SoftwareKeystore) -> (Endpoint<()>, Events<()>) {
    let firm = &genesis.firms[0];
    let config = Config {
        instance: 0,
        keystore: Arc::new(keystore),
        network_id: genesis.compute_network_id(),
        listen_address: None,
        peers: vec![Peer {
            instance: 0,
            id: (),
            name: firm.name.clone(),
            public_key: firm.ledger_key,
            dial_address: Some(firm.ledger_address.clone()),
            added_delay: Duration::ZERO,
            is_transient: false,
            max_frame_bytes: MAX_FRAME_BYTES,
        }],
    };
    Endpoint::start(config, &mut Registry::default()).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_reject_unknown_peers_and_oversized_frames() {
    let cluster = TestCluster::start(1);
    let genesis = cluster.open_cluster().genesis().clone();
    let log_file = cluster.open_cluster().nodes()[0].log_file();
    let count_rejections =
        || std::fs::read_to_string(&log_file).unwrap().matches("refused a connection").count();

    let initial_count = count_rejections();
    let (stranger, mut events) =
        dial_ledger(&genesis, SoftwareKeystore::from_seed(&Secret::generate())).await;
    wait_until("the ledger node logs the unknown peer", || {
        (count_rejections() > initial_count).then_some(())
    });
    assert_eq!(events.try_recv(), None);
    drop(stranger);

    let keystore = SoftwareKeystore::open(&cluster.get_path("cluster/operators/f02.key")).unwrap();
    let (operator, mut events) = dial_ledger(&genesis, keystore).await;
    assert_eq!(timeout(TIMEOUT, events.recv()).await.unwrap(), Some(Event::Connected(())));
    operator.send((), vec![0xff; 100].into()).unwrap();
    operator.send_with_backpressure((), vec![0; MAX_FRAME_BYTES].into()).await.unwrap();
    assert_eq!(timeout(TIMEOUT, events.recv()).await.unwrap(), Some(Event::Disconnected(())));
    drop(operator);

    for address in [&genesis.firms[0].ledger_address, &genesis.auditors[0].address] {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        stream.write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        let error_kind = stream.read_to_end(&mut Vec::new()).err().map(|error| error.kind());
        assert!(
            matches!(error_kind, None | Some(std::io::ErrorKind::ConnectionReset)),
            "{error_kind:?}"
        );
    }
    check_cluster_is_intact(&cluster);
}
