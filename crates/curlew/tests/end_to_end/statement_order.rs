//! The connection of a request without `as_of` shows whether it may precede a correction.

use std::io::{Read, Write};
use std::net::TcpStream;

use curlew_client::ClientConfig;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde_json::{Value, json};

use crate::harness::TestCluster;
use crate::plain_client::PlainClient;

fn create_statement(currency: &str, closing_balance: &str) -> Value {
    json!({
        "member": "m01", "currency": currency, "settlement_date": "2027-01-07",
        "opening_balance": "0", "closing_balance": closing_balance,
    })
}

/// Returns the revision of the statement, or the status of an error. `client` then has an open connection.
async fn post_statement(
    client: &PlainClient,
    currency: &str,
    closing_balance: &str,
) -> Result<u64, u16> {
    let statement = create_statement(currency, closing_balance);
    let (status, result) =
        client.send_request(0, "/v1/statements", Some(&statement)).await.unwrap();
    // With HTTP/2, the first request can precede the GOAWAY frame and use the closing connection.
    for _ in 0..2 {
        client.send_request(0, "/v1/status", None).await.unwrap();
    }
    result["revision"].as_u64().filter(|_| result["status"] == "accepted").ok_or(status)
}

#[tokio::test]
async fn statement_on_an_older_connection_replaces_later_balances_only_when_it_is_retried() {
    let cluster = TestCluster::start(1);
    cluster.run_command("day cut-off 2027-01-07").expect_success();
    cluster.write_balances("balances.csv", &["m01,CHF,2027-01-07,0,0"]);
    cluster.run_command("statement submit balances.csv").expect_success();
    for (currency, is_http1) in [("EUR", true), ("USD", false)] {
        let [first, second] = [(); 2].map(|()| {
            let builder = reqwest::Client::builder();
            PlainClient::new(&cluster, "m01", if is_http1 { builder.http1_only() } else { builder })
        });
        let steps = [
            (&first, "1", Ok(0)),
            (&first, "2", Ok(1)),
            (&second, "3", Ok(2)),
            (&first, "4", Err(503)),
            (&first, "4", Ok(3)),
            // A repetition orders nothing on the ledger.
            (&second, "4", Ok(3)),
            (&first, "5", Err(503)),
            (&second, "6", Ok(4)),
        ];
        for (index, (client, balance, expected)) in steps.into_iter().enumerate() {
            assert_eq!(
                post_statement(client, currency, balance).await,
                expected,
                "{currency}, step {index}"
            );
        }
    }
}

#[tokio::test]
async fn delayed_statement_behind_another_on_its_connection_replaces_no_correction() {
    let cluster = TestCluster::start(1);
    cluster.run_command("day cut-off 2027-01-07").expect_success();
    cluster.write_balances("balances.csv", &["m01,CHF,2027-01-07,0,0"]);
    cluster.run_command("statement submit balances.csv").expect_success();
    let client = PlainClient::new(&cluster, "m01", reqwest::Client::builder());
    let config = ClientConfig::load(cluster.get_path("cluster/clients/m01.toml")).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&config.ca_certificate_file).unwrap()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let tls = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let mut connection =
        rustls::ClientConnection::new(tls.into(), "127.0.0.1".try_into().unwrap()).unwrap();
    let mut socket = TcpStream::connect(config.url.trim_start_matches("https://")).unwrap();
    connection.complete_io(&mut socket).unwrap();
    assert_eq!(post_statement(&client, "EUR", "2").await, Ok(0));

    let token = std::fs::read_to_string(&config.token_file).unwrap();
    let requests = [("USD", "keep-alive"), ("EUR", "close")].map(|(currency, option)| {
        let body = create_statement(currency, "1").to_string();
        format!(
            "POST /v1/statements HTTP/1.1\r\nhost: gateway\r\nauthorization: Bearer {}\r\n\
             connection: {option}\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
            token.trim(),
            body.len()
        )
    });
    let (mut stream, mut responses) = (rustls::StreamOwned::new(connection, socket), Vec::new());
    stream.write_all(requests.concat().as_bytes()).unwrap();
    // The unread request can end the connection with a reset.
    let _ = stream.read_to_end(&mut responses);
    assert_eq!(post_statement(&client, "USD", "2").await, Err(503), "the first request is filed");
    let statement = create_statement("EUR", "2");
    let (_, result) = client.send_request(0, "/v1/statements", Some(&statement)).await.unwrap();
    assert_eq!([&result["revision"], &result["replaced_by"]], [&json!(0), &Value::Null]);
}
