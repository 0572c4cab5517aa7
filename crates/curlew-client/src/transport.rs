//! Authenticated requests over HTTP/2 and TLS.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use curlew_api::{JSON, KEEP_ALIVE_INTERVAL, Problem, ProblemKind, RETRY_AFTER_MS_HEADER};
use http::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER};
use http::uri::Scheme;
use http::{HeaderValue, Method, Request, Response, StatusCode, Uri};
use http_body_util::{BodyExt, Full, Limited};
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

/// The limit for a response that is not a stream; the largest policy is several times smaller.
const MAX_RESPONSE_BYTES: usize = 256 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// With several gateways, a paused one is given up within 2 s, so that a payment has time for a
/// second attempt within 3 s.
const FAILOVER_PING_INTERVAL: Duration = Duration::from_millis(300);
const FAILOVER_TIMEOUT: Duration = Duration::from_millis(1300);
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;

type Connector = BoxCloneSyncService<Uri, MaybeHttpsStream<TokioIo<TcpStream>>, BoxError>;

#[derive(Clone)]
pub(crate) struct RequestBody {
    pub media_type: &'static str,
    pub bytes: Bytes,
}

pub(crate) struct Transport {
    pool: legacy::Client<Connector, Full<Bytes>>,
    pub endpoints: Endpoints,
    authorization: HeaderValue,
    /// The responses with status 429 so far.
    pub overload_count: AtomicU64,
}

impl Transport {
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        let is_https = |url: Uri| url.scheme() == Some(&Scheme::HTTPS) && url.query().is_none();
        let urls = [&config.url].into_iter().chain(&config.replica_urls);
        if let Some(url) = urls.clone().find(|url| !url.parse().is_ok_and(is_https)) {
            return Err(ClientError::Config(format!("url is {url:?}, expected https://HOST:PORT")));
        }
        let (connect_timeout, ping_interval, ping_timeout) = match config.replica_urls.is_empty() {
            true => (CONNECT_TIMEOUT, KEEP_ALIVE_INTERVAL, PING_TIMEOUT),
            false => (FAILOVER_TIMEOUT, FAILOVER_PING_INTERVAL, FAILOVER_TIMEOUT),
        };
        let token = read_text(&config.token_file)?;
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|error| ClientError::from_file(&config.token_file, error))?;
        authorization.set_sensitive(true);

        let hosts =
            urls.clone().filter_map(|url| Some(url.parse::<Uri>().ok()?.host()?.to_owned()));
        let mut tcp_connector = HttpConnector::new_with_resolver(Resolver::new(hosts));
        tcp_connector.enforce_http(false);
        tcp_connector.set_nodelay(true);
        tcp_connector.set_connect_timeout(Some(connect_timeout));
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(build_tls_config(config)?)
            .https_only()
            .enable_http2()
            .wrap_connector(tcp_connector);
        let pool = legacy::Client::builder(TokioExecutor::new())
            .timer(TokioTimer::new())
            .http2_only(true)
            .http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
            .http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            // Pings detect a gateway that lost power, which closes no connection.
            .http2_keep_alive_interval(ping_interval)
            .http2_keep_alive_timeout(ping_timeout)
            // The kernel accepts the connections of a paused process, whose handshake then hangs.
            .build(Connector::new(Timeout::new(connector, connect_timeout)));
        Ok(Self {
            pool,
            endpoints: Endpoints::new(urls),
            authorization,
            overload_count: AtomicU64::new(0),
        })
    }

    /// Sends a POST request with `body`, or a GET request if there is none, and converts
    /// an error status to [`ClientError::Rejected`].
    pub async fn send_to(
        &self,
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
        match self.pool.request(request).await {
            Ok(response) if response.status().is_success() => Ok(response),
            Ok(response) => {
                let is_overloaded = response.status() == StatusCode::TOO_MANY_REQUESTS;
                self.overload_count.fetch_add(is_overloaded.into(), Ordering::Relaxed);
                Err(read_rejection(response).await)
            }
            Err(error) => Err(ClientError::from_transport(&error)),
        }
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

async fn read_rejection(response: Response<Incoming>) -> ClientError {
    let status = response.status();
    let retry_after = (parse_integer_header(&response, RETRY_AFTER_MS_HEADER)
        .map(Duration::from_millis))
    .or(parse_integer_header(&response, RETRY_AFTER.as_str()).map(Duration::from_secs));
    let body = read_body(response).await.unwrap_or_default();
    // A load balancer in front of the gateway responds without a problem document.
    let problem = serde_json::from_slice(&body).unwrap_or_else(|_| Problem {
        status: status.as_u16(),
        title: status.canonical_reason().unwrap_or_default().into(),
        ..Problem::new(ProblemKind::Other, "the response has no problem document")
    });
    ClientError::Rejected { problem: Box::new(problem), retry_after }
}

pub(crate) fn parse_integer_header(response: &Response<Incoming>, name: &str) -> Option<u64> {
    response.headers().get(name)?.to_str().ok()?.parse().ok()
}

pub(crate) async fn read_body(response: Response<Incoming>) -> Result<Bytes, ClientError> {
    match Limited::new(response.into_body(), MAX_RESPONSE_BYTES).collect().await {
        Ok(body) => Ok(body.to_bytes()),
        Err(error) => Err(ClientError::from_transport(&*error)),
    }
}

pub(crate) fn format_target(path: &str, query: &impl Serialize) -> String {
    let query = serde_urlencoded::to_string(query).expect("queries are flat structures");
    [path, "?", &query].concat()
}

pub(crate) fn encode_json(document: &impl Serialize) -> RequestBody {
    let bytes = serde_json::to_vec(document).expect("API documents serialize to JSON").into();
    RequestBody { media_type: JSON, bytes }
}
