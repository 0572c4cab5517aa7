//! TLS, connection limits, configuration errors and the monitoring server.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use curlew_api::Wait;
use curlew_client::{Client, ClientConfig, ClientError};
use curlew_http::{ApiConfig, HttpMetrics, Limits, ServerError};

use crate::support::*;

async fn read_metric(fixture: &Fixture, name: &str) -> u64 {
    let text = fixture.client.get_metrics().await.unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

#[tokio::test]
async fn untrusted_certificate_fails_without_retry() {
    let (fixture, other) = (Fixture::start().await, Fixture::start().await);
    let ca_certificate_file = other.config.certificate_file.clone();
    let config = ClientConfig { ca_certificate_file, ..fixture.client_config.clone() };
    let client = Client::new(&config).unwrap();
    let result = client.submit_payments(build_payments(1), Wait::None, TIMEOUT).await;
    assert!(matches!(result, Err(ClientError::Tls(_))), "{result:?}");
    wait_until(async || read_metric(&fixture, "curlew_http_handshake_failures_total").await == 1)
        .await;
}

#[tokio::test]
async fn client_configuration_errors_name_their_cause() {
    let fixture = Fixture::start().await;
    let valid = || fixture.client_config.clone();
    for (config, expected) in [
        (ClientConfig { url: valid().url.replace("https", "http"), ..valid() }, "expected https"),
        (ClientConfig { token_file: valid().token_file.with_extension("x"), ..valid() }, "token.x"),
        (ClientConfig { ca_certificate_file: valid().token_file, ..valid() }, "no PEM certificate"),
    ] {
        let message = Client::new(&config).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn server_configuration_errors_name_their_cause() {
    let (fixture, other) = (Fixture::start().await, Fixture::start().await);
    let valid = || fixture.config.clone();
    let start = async |config| {
        let backend = fixture.backend.clone();
        curlew_http::serve(config, backend, HttpMetrics::default(), String::new).await.unwrap_err()
    };
    assert!(matches!(start(valid()).await, ServerError::Listen { .. }));
    let error = start(ApiConfig { certificate_file: valid().key_file, ..valid() }).await;
    assert!(error.to_string().contains("key.pem"), "{error}");
    let error = start(ApiConfig { key_file: other.config.key_file.clone(), ..valid() }).await;
    assert!(matches!(error, ServerError::Tls(_)), "{error}");
}

#[tokio::test]
async fn connection_without_token_releases_connection_limit() {
    let authentication_timeout = Duration::from_millis(200);
    let limits = Limits { connection_count: 1, authentication_timeout, ..Limits::default() };
    let fixture = Fixture::start_with_limits(limits).await;
    let idle_client = fixture.configure_http_client().build().unwrap();
    let start = std::time::Instant::now();
    assert_eq!(idle_client.get(fixture.get_url("/health")).send().await.unwrap().status(), 200);
    assert_eq!(fixture.send_get("/v1/members").await.status(), 200);
    assert!(start.elapsed() >= authentication_timeout);
}

#[tokio::test]
async fn wire_bytes_include_both_directions() {
    let fixture = Fixture::start().await;
    let body = serde_json::to_vec(&build_payments(1000)).unwrap();
    let request = fixture.build_post("/v1/payments?wait=none", body.clone());
    let response = request.send().await.unwrap().bytes().await.unwrap();
    let payload_bytes = (body.len() + response.len()) as u64;
    let wire_bytes = read_metric(&fixture, "curlew_http_wire_bytes_total").await;
    assert!((payload_bytes..payload_bytes + 20_000).contains(&wire_bytes), "{wire_bytes}");
}

#[tokio::test]
async fn monitoring_server_reports_closures() {
    let is_ready = Arc::new(AtomicBool::new(false));
    let flag = is_ready.clone();
    let check_readiness =
        move || if flag.load(Ordering::SeqCst) { Ok(()) } else { Err("no peers".to_owned()) };
    let address = "127.0.0.1:0".parse().unwrap();
    let server = curlew_http::serve_monitoring(address, check_readiness, || "up 1\n".into());
    let server = server.await.unwrap();
    let client = configure_http_client().tls_certs_only([]).build().unwrap();
    let send_get = async |path| {
        client.get(format!("http://{}{path}", server.get_local_address())).send().await.unwrap()
    };
    assert_eq!(send_get("/health").await.status(), 200);
    assert_eq!(send_get("/metrics").await.text().await.unwrap(), "up 1\n");
    assert_eq!(read_problem(send_get("/v1/status").await).await.status, 404);
    let problem = read_problem(send_get("/ready").await).await;
    assert_eq!((problem.status, problem.detail.as_str()), (503, "no peers"));
    is_ready.store(true, Ordering::SeqCst);
    assert_eq!(send_get("/ready").await.status(), 200);
}

#[tokio::test]
async fn oversized_http1_request_head_gets_431() {
    let address = "127.0.0.1:0".parse().unwrap();
    let server = curlew_http::serve_monitoring(address, || Ok(()), String::new).await.unwrap();
    let client = configure_http_client().tls_certs_only([]).http1_only().build().unwrap();
    for (padding_bytes, expected_status) in [(60 << 10, 200), (140 << 10, 431)] {
        let request = client.get(format!("http://{}/health", server.get_local_address()));
        let response = request.header("x-padding", "x".repeat(padding_bytes)).send().await;
        assert_eq!(response.unwrap().status(), expected_status);
    }
}

#[tokio::test]
async fn http1_client_finishes_its_upload_and_reads_an_early_error() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let address = "127.0.0.1:0".parse().unwrap();
    let server = curlew_http::serve_monitoring(address, || Ok(()), String::new).await.unwrap();
    let mut socket = tokio::net::TcpStream::connect(server.get_local_address()).await.unwrap();
    let body = "x".repeat(20 << 20);
    let request =
        format!("POST /ready HTTP/1.1\r\nhost: a\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 405"), "{response}");
}

#[tokio::test]
async fn streams_turn_the_buffering_of_a_proxy_off() {
    let fixture = Fixture::start().await;
    let body = serde_json::to_vec(&build_payments(1)).unwrap();
    let request =
        fixture.build_post("/v1/payments?wait=none", body).header("accept", curlew_api::NDJSON);
    for response in [request.send().await.unwrap(), fixture.send_get("/v1/verdicts/stream").await] {
        assert_eq!(response.headers()["x-accel-buffering"], "no");
    }
}

#[test]
fn generated_certificates_differ_in_their_subject() {
    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::pem::PemObject;

    let mut roots = rustls::RootCertStore::empty();
    for _ in 0..2 {
        let (certificate, _) = curlew_http::generate_tls_identity(["localhost"]).unwrap();
        roots.add(CertificateDer::from_pem_slice(certificate.as_bytes()).unwrap()).unwrap();
    }
    assert_ne!(roots.roots[0].subject, roots.roots[1].subject);
}

#[tokio::test]
async fn client_names_the_remedy_for_a_certificate_of_a_ca() {
    let mut fixture = Fixture::start().await;
    let mut parameters = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
    parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let key = rcgen::KeyPair::generate().unwrap();
    let config = &fixture.config;
    std::fs::write(&config.certificate_file, parameters.self_signed(&key).unwrap().pem()).unwrap();
    std::fs::write(&config.key_file, key.serialize_pem()).unwrap();
    fixture.stop_server().await;
    fixture.restart_server().await;
    let error = Client::new(&fixture.client_config).unwrap().get_metrics().await.unwrap_err();
    assert!(error.to_string().contains("CA:FALSE"), "{error}");
}

#[tokio::test]
async fn cancelled_requests_leave_their_connection_open() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    const HEADERS: u8 = 1;
    const RST_STREAM: u8 = 3;
    const SETTINGS: u8 = 4;
    const GOAWAY: u8 = 7;
    const LAST_STREAM_ID: u32 = 201;
    let encode_frame = |kind, flags, stream_id: u32, payload: &[u8]| {
        [&[0, 0, payload.len() as u8, kind, flags], &stream_id.to_be_bytes()[..], payload].concat()
    };
    // `GET`, `http` and the path in HPACK, with END_STREAM and END_HEADERS.
    let encode_request =
        |stream_id| encode_frame(HEADERS, 5, stream_id, b"\x82\x86\x04\x07/health");
    let mut frames =
        vec![b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), encode_frame(SETTINGS, 0, 0, &[])];
    for stream_id in (1..LAST_STREAM_ID).step_by(2) {
        frames.extend([
            encode_request(stream_id),
            encode_frame(RST_STREAM, 0, stream_id, &[0, 0, 0, 8]),
        ]);
    }
    frames.push(encode_request(LAST_STREAM_ID));

    let address = ([127, 0, 0, 1], 0).into();
    let server = curlew_http::serve_monitoring(address, || Ok(()), String::new).await.unwrap();
    let mut stream = tokio::net::TcpStream::connect(server.get_local_address()).await.unwrap();
    stream.write_all(&frames.concat()).await.unwrap();
    loop {
        let [length @ .., kind] = stream.read_u32().await.unwrap().to_be_bytes();
        let (_flags, stream_id) =
            (stream.read_u8().await.unwrap(), stream.read_u32().await.unwrap());
        assert_ne!(kind, GOAWAY);
        if (kind, stream_id) == (HEADERS, LAST_STREAM_ID) {
            break;
        }
        let length = u32::from_be_bytes([0, length[0], length[1], length[2]]);
        stream.read_exact(&mut vec![0; length as usize]).await.unwrap();
    }
}
