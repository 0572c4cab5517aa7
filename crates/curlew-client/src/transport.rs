//! Authenticated requests over HTTP/2 and TLS.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use bytes::Bytes;
use curlew_api::{JSON, KEEP_ALIVE_INTERVAL};
use http::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE};
use http::uri::Scheme;
use http::{HeaderValue, Method, Request, Response, StatusCode, Uri};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper_rustls::{HttpsConnectorBuilder, MaybeHttpsStream};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::{self};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::Serialize;
use tokio::net::TcpStream;
use tower::BoxError;
use tower::timeout::Timeout;
use tower::util::BoxCloneSyncService;

use crate::config::read_text;
use crate::failover::{Endpoint, Endpoints};
use crate::resolver::Resolver;
use crate::{ClientConfig, ClientError};

/// The addresses of a host share this time.
const TCP_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Only ends a connection attempt that no request waits for. The requests have their own timeouts.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
/// The kernel ends a connection whose peer acknowledges nothing for this long, as after a loss of power.
#[cfg(target_os = "linux")]
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(20);
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;

type Connector = BoxCloneSyncService<Uri, MaybeHttpsStream<TokioIo<TcpStream>>, BoxError>;

#[derive(Clone)]
pub(crate) struct RequestBody {
    pub media_type: &'static str,
    pub bytes: Bytes,
}

type Pool = legacy::Client<Connector, Full<Bytes>>;

/// The two connections to one process, which are opened on demand.
pub(crate) struct Pools {
    pub requests: Pool,
    pub probes: Pool,
}

impl Pools {
    pub fn new(connector: &Connector) -> Arc<Self> {
        let [requests, probes] = [(); 2].map(|()| {
            legacy::Client::builder(TokioExecutor::new())
                .timer(TokioTimer::new())
                .http2_only(true)
                .http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
                .http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .build(connector.clone())
        });
        Arc::new(Self { requests, probes })
    }
}

pub(crate) struct Transport {
    pub connector: Connector,
    pub endpoints: Endpoints,
    authorization: HeaderValue,
    /// The responses with status 429 so far.
    pub overload_count: AtomicU64,
    /// The bytes in the bodies of the requests that have no response yet.
    pub upload_byte_count: AtomicUsize,
}

impl Transport {
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        let is_https = |url: Uri| url.scheme() == Some(&Scheme::HTTPS) && url.query().is_none();
        let urls = [&config.url].into_iter().chain(&config.replica_urls);
        if let Some(url) = urls.clone().find(|url| !url.parse().is_ok_and(is_https)) {
            return Err(ClientError::Config(format!("url is {url:?}, expected https://HOST:PORT")));
        }
        let token = read_text(&config.token_file)?;
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|error| ClientError::from_file(&config.token_file, error))?;
        authorization.set_sensitive(true);

        let hosts =
            urls.clone().filter_map(|url| Some(url.parse::<Uri>().ok()?.host()?.to_owned()));
        let mut tcp_connector = HttpConnector::new_with_resolver(Resolver::new(hosts));
        tcp_connector.enforce_http(false);
        tcp_connector.set_nodelay(true);
        tcp_connector.set_connect_timeout(Some(TCP_CONNECT_TIMEOUT));
        tcp_connector.set_keepalive(Some(KEEP_ALIVE_INTERVAL));
        tcp_connector.set_keepalive_interval(Some(KEEP_ALIVE_INTERVAL));
        #[cfg(target_os = "linux")]
        tcp_connector.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT));
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(build_tls_config(config)?)
            .https_only()
            .enable_http2()
            .wrap_connector(tcp_connector);
        let connector = Connector::new(Timeout::new(connector, CONNECT_TIMEOUT));
        Ok(Self {
            endpoints: Endpoints::new(urls, || Pools::new(&connector)),
            connector,
            authorization,
            overload_count: AtomicU64::new(0),
            upload_byte_count: AtomicUsize::new(0),
        })
    }

    /// Sends a POST request with `body`, or a GET request if there is none, without a timeout.
    pub async fn send_to(
        &self,
        pool: &Pool,
        endpoint: &Endpoint,
        target: &str,
        accept: &'static str,
        body: Option<RequestBody>,
    ) -> Result<Response<Incoming>, ClientError> {
        let mut builder = Request::builder()
            .uri([&endpoint.base_url, target].concat())
            .header(AUTHORIZATION, self.authorization.clone())
            .header(ACCEPT, HeaderValue::from_static(accept));
        if let Some(RequestBody { media_type, .. }) = body {
            builder = builder
                .method(Method::POST)
                .header(CONTENT_TYPE, HeaderValue::from_static(media_type));
        }
        let request = builder
            .body(Full::new(body.map(|it| it.bytes).unwrap_or_default()))
            .map_err(|error| ClientError::Config(format!("request URL: {error}")))?;
        let response =
            pool.request(request).await.map_err(|it| ClientError::from_transport(&it))?;
        // A proxy gives these for a process that does not answer.
        if ![StatusCode::BAD_GATEWAY, StatusCode::GATEWAY_TIMEOUT].contains(&response.status()) {
            endpoint.liveness.record_answer();
        }
        Ok(response)
    }
}

fn build_tls_config(config: &ClientConfig) -> Result<rustls::ClientConfig, ClientError> {
    let path = &config.ca_certificate_file;
    let mut roots = rustls::RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(read_text(path)?.as_bytes()) {
        let certificate = certificate.map_err(|error| ClientError::from_file(path, error))?;
        roots.add(certificate).map_err(|error| ClientError::from_file(path, error))?;
    }
    if roots.is_empty() {
        return Err(ClientError::from_file(path, "the file contains no PEM certificate"));
    }
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    Ok(rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("aws-lc-rs supports the default TLS versions")
        .with_root_certificates(roots)
        .with_no_client_auth())
}

pub(crate) fn format_target(path: &str, query: &impl Serialize) -> String {
    let query = serde_urlencoded::to_string(query).expect("queries are flat structures");
    [path, "?", &query].concat()
}

pub(crate) fn encode_json(document: &impl Serialize) -> RequestBody {
    let bytes = serde_json::to_vec(document).expect("API documents serialize to JSON").into();
    RequestBody { media_type: JSON, bytes }
}
