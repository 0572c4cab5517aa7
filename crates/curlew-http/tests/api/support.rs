//! A gateway API on a loopback port, and clients for it.

#[path = "support/backend.rs"]
mod backend;

use std::sync::Arc;
use std::time::Duration;

pub use backend::{POLICY_VERSION, TestBackend};
use curlew_api::{PaymentRecord, Problem};
use curlew_client::{Client, ClientConfig, ClientError};
use curlew_http::{ApiConfig, HttpMetrics, Limits, Server, ServerError, ViewerSettings};
use curlew_rules::{LimitRow, MemberDirectory, MemberId, Policy, ScreeningKey, SizeClass};
use prometheus_client::registry::Registry;
use reqwest::{Method, RequestBuilder, Response};
use tempfile::TempDir;

/// Bounds every wait, so that a broken test fails instead of hanging.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub const LISTED_PARTY: &str = "LISTED0000000000PARTY";

/// The gateway of `m01` in a network of three members. The limit is 1000.00 EUR.
pub struct Fixture {
    pub backend: Arc<TestBackend>,
    pub config: ApiConfig,
    pub client_config: ClientConfig,
    pub client: Client,
    pub token: String,
    server: Option<Server>,
    directory: TempDir,
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_with_limits(Limits::default()).await
    }

    pub async fn start_with_limits(limits: Limits) -> Self {
        let directory = TempDir::new().unwrap();
        let (certificate, key) = curlew_http::generate_tls_identity(["127.0.0.1"]).unwrap();
        let token = curlew_http::generate_token();
        let write_file = |name, content: &str| {
            std::fs::write(directory.path().join(name), content).unwrap();
            directory.path().join(name)
        };
        let mut config = ApiConfig {
            size_class: SizeClass::Twelve,
            member_codes: None,
            listen_address: "127.0.0.1:0".parse().unwrap(),
            certificate_file: write_file("certificate.pem", &certificate),
            key_file: write_file("key.pem", &key),
            token_digests: [&token, "second-token"].map(curlew_http::hash_token).into(),
            viewer: ViewerSettings { secret: [1; 32].into(), min_issue_unix_ms: 0 },
            web_listen_address: Some("127.0.0.1:0".parse().unwrap()),
            member: MemberId(0),
            directory: tokio::sync::watch::channel(
                MemberDirectory::new(["m01", "m02", "m03"]).unwrap().into(),
            )
            .1,
            limits,
        };
        let backend = Arc::new(TestBackend::new(build_policy()));
        let server = start_server(&config, &backend).await;
        config.listen_address = server.get_local_address();
        write_file("token", &format!("{token}\n"));
        let client_file = format!(
            "url = 'https://{}'\nca_certificate_file = 'certificate.pem'\n\
             token_file = 'token'\nmember = 'm01'\n",
            config.listen_address
        );
        let client_config = ClientConfig::load(write_file("client.toml", &client_file)).unwrap();
        let client = Client::new(&client_config).unwrap().with_retry_timeout(Duration::ZERO);
        Self { backend, config, client_config, client, token, server: Some(server), directory }
    }

    /// Starts another server with the same credentials, and returns it with its backend and its URL.
    pub async fn start_replica(&self) -> (Server, Arc<TestBackend>, String) {
        let config =
            ApiConfig { listen_address: "127.0.0.1:0".parse().unwrap(), ..self.config.clone() };
        let backend = Arc::new(TestBackend::new(build_policy()));
        let server = start_server(&config, &backend).await;
        let url = format!("https://{}", server.get_local_address());
        (server, backend, url)
    }

    pub async fn stop_server(&mut self) {
        self.server.take().unwrap().stop().await;
        self.backend.simulate_crash();
    }

    pub fn reload_credentials(&self) -> Result<(), ServerError> {
        self.server.as_ref().unwrap().reload_credentials(&self.config)
    }

    pub async fn restart_server(&mut self) {
        self.server = Some(start_server(&self.config, &self.backend).await);
    }

    /// Returns a builder of general HTTP clients that trust the server.
    pub fn configure_http_client(&self) -> reqwest::ClientBuilder {
        let pem = std::fs::read(self.directory.path().join("certificate.pem")).unwrap();
        configure_http_client().tls_certs_only([reqwest::Certificate::from_pem(&pem).unwrap()])
    }

    pub fn get_url(&self, target: &str) -> String {
        format!("{}{target}", self.client_config.url)
    }

    /// Builds an authenticated request on a new connection.
    pub fn build_request(&self, method: Method, target: &str) -> RequestBuilder {
        let client = self.configure_http_client().build().unwrap();
        client.request(method, self.get_url(target)).bearer_auth(&self.token)
    }

    pub fn build_post(&self, target: &str, body: impl Into<reqwest::Body>) -> RequestBuilder {
        let request = self.build_request(Method::POST, target);
        request.header("content-type", "application/json").body(body)
    }

    pub async fn send_get(&self, target: &str) -> Response {
        self.build_request(Method::GET, target).send().await.unwrap()
    }

    pub async fn send_post(&self, target: &str, body: &impl serde::Serialize) -> Response {
        self.build_post(target, serde_json::to_vec(body).unwrap()).send().await.unwrap()
    }

    /// Waits until the backend has seen `count` submissions.
    pub async fn wait_for_requests(&self, count: usize) {
        wait_until(async || self.backend.lock_state().request_lengths.len() >= count).await;
    }
}

async fn start_server(config: &ApiConfig, backend: &Arc<TestBackend>) -> Server {
    let mut registry = Registry::default();
    let metrics = HttpMetrics::register(&mut registry);
    let encode_metrics = move || {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        text
    };
    curlew_http::serve(config.clone(), backend.clone(), metrics, encode_metrics).await.unwrap()
}

fn build_policy() -> Policy {
    let limit = LimitRow {
        member: None,
        counterparty: None,
        currency: "EUR".parse().unwrap(),
        transaction_limit: 100_000,
        daily_limit: 1_000_000,
    };
    Policy::new(3, [limit], [ScreeningKey::from_identifier(LISTED_PARTY)], SizeClass::Two).unwrap()
}

pub fn configure_http_client() -> reqwest::ClientBuilder {
    // Only the first call installs the provider.
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    reqwest::Client::builder().no_proxy().timeout(TIMEOUT)
}

/// Returns a payment that passes every rule.
pub fn build_payment(payment_id: impl ToString) -> PaymentRecord {
    PaymentRecord {
        payment_id: payment_id.to_string(),
        member: "m01".into(),
        counterparty: "m02".into(),
        debtor: "DE89370400440532013000".into(),
        creditor: "529900T8BM49AURSDO55".into(),
        amount: "731.25".into(),
        currency: "EUR".into(),
        settlement_date: "2027-01-08".into(),
        ..PaymentRecord::default()
    }
}

pub fn build_payments(count: usize) -> Vec<PaymentRecord> {
    (0..count).map(build_payment).collect()
}

pub async fn read_json<T: serde::de::DeserializeOwned>(response: Response) -> T {
    serde_json::from_slice(&response.bytes().await.unwrap()).unwrap()
}

/// Checks that `response` is a problem document with the response's status code.
pub async fn read_problem(response: Response) -> Problem {
    assert_eq!(response.headers()["content-type"], Problem::MEDIA_TYPE);
    let status = response.status().as_u16();
    let problem: Problem = read_json(response).await;
    assert_eq!(problem.status, status);
    problem
}

pub fn expect_problem<T>(result: Result<T, ClientError>) -> Problem {
    let error = result.err().expect("the call succeeded");
    error.get_problem().unwrap_or_else(|| panic!("no problem document: {error}")).clone()
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, polling).await.expect("the condition stayed false");
}
