//! A gateway whose queue's delay exceeds its target.

use std::time::Duration;

use curlew_api::{ProblemKind, RETRY_AFTER_MS_HEADER, Wait};
use curlew_client::ClientError;
use futures::{StreamExt, stream};
use reqwest::Body;

use crate::support::*;

const EXCESS: Option<Duration> = Some(Duration::from_millis(100));

#[tokio::test]
async fn rejection_precedes_the_body() {
    let fixture = Fixture::start().await;
    fixture.backend.lock_state().excess_delay = EXCESS;
    let body =
        Body::wrap_stream(stream::iter([Ok::<_, std::io::Error>("?")]).chain(stream::pending()));
    let response = fixture.build_post("/v1/payments", body).send().await.unwrap();
    assert_eq!(response.status(), 429);
    assert_eq!(response.headers()["retry-after"], "1");
    assert_eq!(response.headers()[RETRY_AFTER_MS_HEADER], "50");
    assert_eq!(read_problem(response).await.kind, ProblemKind::Overloaded);
    assert_eq!(fixture.send_get("/v1/members").await.status(), 200);
}

#[tokio::test]
async fn request_that_the_queue_rejects_after_parsing_gets_a_retry_time_too() {
    let fixture = Fixture::start().await;
    fixture.backend.lock_state().excess_delay = Some(Duration::ZERO);
    fixture.backend.lock_state().overload_count = 1;
    let payments = build_payments(1);
    let response = fixture.send_post("/v1/payments?wait=none", &payments).await;
    assert_eq!(response.status(), 429);
    assert_eq!(response.headers()[RETRY_AFTER_MS_HEADER], "20");
    assert_eq!(fixture.send_post("/v1/payments?wait=none", &payments).await.status(), 200);
}

#[tokio::test]
async fn client_retries_at_the_assigned_time() {
    let fixture = Fixture::start().await;
    fixture.backend.lock_state().excess_delay = EXCESS;
    let end_overload = async {
        wait_until(async || fixture.client.get_overload_count() >= 2).await;
        assert!(fixture.backend.lock_state().request_lengths.is_empty());
        fixture.backend.lock_state().excess_delay = None;
    };
    let submission = fixture.client.submit_payments(build_payments(4096), Wait::None, TIMEOUT);
    tokio::join!(submission, end_overload).0.unwrap();
    assert_eq!(fixture.backend.lock_state().request_lengths, [4096]);
}

#[tokio::test]
async fn client_prefers_the_retry_time_in_milliseconds() {
    let fixture = Fixture::start().await;
    fixture.backend.lock_state().excess_delay = Some(Duration::from_millis(1800));
    let mut timeout = Duration::from_millis(100);
    let error = loop {
        match fixture.client.submit_payments(build_payments(1), Wait::None, timeout).await {
            Err(ClientError::Timeout { last_error: Some(error), .. }) => break *error,
            Err(ClientError::Timeout { .. }) => timeout *= 2,
            result => panic!("{result:?}"),
        }
    };
    let ClientError::Rejected { retry_after, .. } = error else { panic!("{error}") };
    assert_eq!(retry_after, Some(Duration::from_millis(900)));
}

#[tokio::test]
async fn http1_connection_is_usable_after_a_rejection() {
    use std::io::{BufRead, BufReader, Read, Write};

    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::pem::PemObject;

    let fixture = Fixture::start().await;
    fixture.backend.lock_state().excess_delay = EXCESS;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&fixture.config.certificate_file).unwrap()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let config = rustls::ClientConfig::builder_with_provider(provider);
    let config =
        config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let url = reqwest::Url::parse(&fixture.get_url("/")).unwrap();
    let token = std::fs::read_to_string(&fixture.client_config.token_file).unwrap();
    let send_requests = move || {
        let name = url.host_str().unwrap().to_owned().try_into().unwrap();
        let tls = rustls::ClientConnection::new(config.with_no_client_auth().into(), name).unwrap();
        let socket = std::net::TcpStream::connect(&url.socket_addrs(|| None).unwrap()[..]).unwrap();
        let mut connection = BufReader::new(rustls::StreamOwned::new(tls, socket));
        for _ in 0..3 {
            let (token, body) = (token.trim(), "?".repeat(4 << 20));
            let request = format!(
                "POST /v1/payments HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {token}\r\n\
                 content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            );
            connection.get_mut().write_all(request.as_bytes()).unwrap();
            let lines = connection.by_ref().lines().map(Result::unwrap);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            assert!(head[0].starts_with("HTTP/1.1 429"), "{head:?}");
            match head.iter().find_map(|line| line.strip_prefix("content-length: ")) {
                Some(length) => {
                    connection.read_exact(&mut vec![0; length.parse().unwrap()]).unwrap()
                }
                // The last chunk of a chunked body ends with an empty line.
                None => {
                    drop(connection.by_ref().lines().find(|it| it.as_ref().unwrap().is_empty()))
                }
            }
        }
    };
    tokio::task::spawn_blocking(send_requests).await.unwrap();
}
