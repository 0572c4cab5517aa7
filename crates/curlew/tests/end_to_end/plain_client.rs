//! An HTTP client that adds no parameter and retries nothing.

use std::fs;
use std::time::Duration;

use curlew_client::ClientConfig;
use serde_json::Value;

use crate::harness::TestCluster;

/// Above the gateway's own timeout.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(90);

/// Keeps its connections open.
#[derive(Clone)]
pub struct PlainClient {
    client: reqwest::Client,
    token: String,
    /// By replica index.
    urls: Vec<String>,
}

impl PlainClient {
    pub fn new(cluster: &TestCluster, member: &str, builder: reqwest::ClientBuilder) -> Self {
        let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
        let config =
            ClientConfig::load(cluster.get_path(format!("cluster/clients/{member}.toml"))).unwrap();
        let certificate = fs::read(&config.ca_certificate_file).unwrap();
        let builder = (builder.no_proxy().timeout(REQUEST_TIMEOUT))
            .tls_certs_only([reqwest::Certificate::from_pem(&certificate).unwrap()]);
        Self {
            client: builder.build().unwrap(),
            token: fs::read_to_string(&config.token_file).unwrap().trim().to_owned(),
            urls: [config.url].into_iter().chain(config.replica_urls).collect(),
        }
    }

    /// Posts `body` to `target` at `replica`, or gets `target`. Returns the response's status and body.
    pub async fn send_request(
        &self,
        replica: usize,
        target: &str,
        body: Option<&Value>,
    ) -> reqwest::Result<(u16, Value)> {
        let (status, bytes) = self.fetch_bytes(replica, target, body).await?;
        Ok((status, serde_json::from_slice(&bytes).unwrap()))
    }

    /// Like [`Self::send_request`], for a response of any type.
    pub async fn fetch_bytes(
        &self,
        replica: usize,
        target: &str,
        body: Option<&Value>,
    ) -> reqwest::Result<(u16, Vec<u8>)> {
        let url = format!("{}{target}", self.urls[replica]);
        let request = match body {
            Some(body) => (self.client.post(url).header("content-type", "application/json"))
                .body(body.to_string()),
            None => self.client.get(url),
        };
        let response = request.bearer_auth(&self.token).send().await?;
        Ok((response.status().as_u16(), response.bytes().await?.into()))
    }
}
