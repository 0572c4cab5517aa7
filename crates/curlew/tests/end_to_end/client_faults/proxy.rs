//! A reverse proxy in front of the gateway of m01, which injects one kind of fault.

use std::collections::HashSet;
use std::io;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use curlew_client::ClientConfig;
use curlew_client::api::INCOMPLETE_HEADER;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Bytes, Frame, Incoming};
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_rustls::TlsAcceptor;

use crate::harness::TestCluster;

/// The path under which every proxy serves the gateway.
const PATH_PREFIX: &str = "/curlew";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// The first copy of each request gets this status, after the gateway has executed it.
    Status(u16),
    /// Each request ends its connection gracefully.
    GoAway,
    /// The first copy of each request loses its connection before it reaches the gateway.
    ResetBeforeRequest,
    /// The same after the gateway has executed it.
    ResetBeforeResponse,
    /// The same after a part of the body.
    ResetWithinResponse,
    /// The body of the first copy's response ends early, without an error.
    TruncatedResponse,
    /// Each connection is lost after one response.
    ResetAfterResponse,
    /// No request gets a response, although the connection works.
    Paused,
    /// Voids get no response, although the process answers all else.
    HungVoids,
    /// The connections are closed for 3 s from the first one.
    Restart,
    /// Lookups and listings are marked, and lack their verdicts.
    Incomplete,
    /// Uploads share 500 kbit/s, behind a buffer that hides their progress.
    SlowUplink,
    /// A round trip takes 800 ms.
    LongRoundTrip,
}

type Body = StreamBody<BoxStream<'static, io::Result<Frame<Bytes>>>>;

struct Proxy {
    fault: Option<Fault>,
    upstream: reqwest::Client,
    upstream_url: String,
    acceptor: TlsAcceptor,
    seen_requests: Mutex<HashSet<(String, Bytes)>>,
    first_connection_time: OnceLock<Instant>,
    /// The time at which the slow uplink has sent all that it has got.
    uplink_idle_time: Mutex<Instant>,
}

/// Starts a proxy on the current runtime, and returns its URL.
pub async fn start_proxy(cluster: &TestCluster, fault: Option<Fault>) -> String {
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let config = ClientConfig::load(cluster.get_path("cluster/clients/m01.toml")).unwrap();
    let certificate = CertificateDer::from_pem_file(&config.ca_certificate_file).unwrap();
    let key = PrivateKeyDer::from_pem_file(cluster.get_path("cluster/nodes/m01/tls.key")).unwrap();
    let roots = [reqwest::Certificate::from_der(&certificate).unwrap()];
    let mut tls = rustls::ServerConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    )
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_no_client_auth()
    .with_single_cert(vec![certificate], key)
    .unwrap();
    tls.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    let proxy = Arc::new(Proxy {
        fault,
        upstream: reqwest::Client::builder().no_proxy().tls_certs_only(roots).build().unwrap(),
        upstream_url: config.url,
        acceptor: Arc::new(tls).into(),
        seen_requests: Mutex::default(),
        first_connection_time: OnceLock::new(),
        uplink_idle_time: Instant::now().into(),
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}{PATH_PREFIX}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(proxy.clone().serve_socket(socket));
        }
    });
    url
}

impl Proxy {
    async fn serve_socket(self: Arc<Self>, socket: TcpStream) {
        socket.set_nodelay(true).unwrap();
        let age = self.first_connection_time.get_or_init(Instant::now).elapsed();
        match self.fault {
            Some(Fault::Restart) if age < Duration::from_secs(3) => {}
            Some(Fault::SlowUplink | Fault::LongRoundTrip) => {
                let (near, far) = tokio::io::duplex(1 << 16);
                let ((reader, writer), (near_reader, near_writer)) =
                    (socket.into_split(), tokio::io::split(near));
                tokio::join!(
                    self.relay_bytes(reader, near_writer, true),
                    self.relay_bytes(near_reader, writer, false),
                    self.clone().serve_connection(far),
                );
            }
            _ => self.serve_connection(socket).await,
        }
    }

    /// Reads without a limit, and writes each chunk when the link would deliver it.
    async fn relay_bytes(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
        is_upload: bool,
    ) {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let read = async move {
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = reader.read(&mut buffer).await {
                let _ = sender.send((Instant::now(), buffer[..length].to_vec()));
            }
        };
        let write = async {
            while let Some((time, chunk)) = receiver.recv().await {
                if self.fault == Some(Fault::LongRoundTrip) {
                    sleep_until(time + Duration::from_millis(400)).await;
                } else if is_upload {
                    sleep_until(self.reserve_uplink(chunk.len())).await;
                }
                writer.write_all(&chunk).await?;
            }
            writer.shutdown().await
        };
        let _ = tokio::join!(read, write);
    }

    fn reserve_uplink(&self, byte_count: usize) -> Instant {
        let mut idle_time = self.uplink_idle_time.lock().unwrap();
        *idle_time = Instant::now().max(*idle_time) + Duration::from_micros(16 * byte_count as u64);
        *idle_time
    }

    async fn serve_connection(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) {
        let Ok(stream) = self.acceptor.accept(stream).await else { return };
        let end = Arc::new(Notify::new());
        let service = service_fn(|request| self.clone().forward_request(request, end.clone()));
        let builder = Builder::new(TokioExecutor::new());
        let mut connection =
            std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            _ = connection.as_mut() => {}
            () = end.notified() => if self.fault == Some(Fault::GoAway) {
                connection.as_mut().graceful_shutdown();
                let _ = connection.await;
            }
        }
    }

    /// A notification of `end` ends the connection.
    async fn forward_request(
        self: Arc<Self>,
        request: Request<Incoming>,
        end: Arc<Notify>,
    ) -> io::Result<Response<Body>> {
        let (head, body) = request.into_parts();
        let body = body.collect().await.map_err(io::Error::other)?.to_bytes();
        let Some(target) =
            head.uri.path_and_query().and_then(|it| it.as_str().strip_prefix(PATH_PREFIX))
        else {
            return Ok(create_empty_response(404));
        };
        let is_first = self.seen_requests.lock().unwrap().insert((target.into(), body.clone()));
        let reset_connection = || {
            end.notify_one();
            std::future::pending::<()>()
        };
        match self.fault {
            Some(Fault::Paused) => std::future::pending().await,
            Some(Fault::HungVoids) if target.starts_with("/v1/payments/void") => {
                std::future::pending().await
            }
            Some(Fault::ResetBeforeRequest) if is_first => reset_connection().await,
            Some(Fault::GoAway) => end.notify_one(),
            _ => {}
        }
        let request = self.upstream.request(head.method, format!("{}{target}", self.upstream_url));
        let mut headers = head.headers;
        headers.remove("host");
        let upstream =
            request.headers(headers).body(body).send().await.map_err(io::Error::other)?;
        let mut response = create_empty_response(upstream.status().as_u16());
        *response.headers_mut() = upstream.headers().clone();
        response.headers_mut().remove("content-length");
        let mut chunks = upstream.bytes_stream().map_err(io::Error::other).boxed();
        // The delay lets the preceding bytes leave.
        let late_end = end.clone();
        let reset_later = async move {
            sleep(Duration::from_millis(20)).await;
            late_end.notify_one();
        };
        match self.fault {
            Some(Fault::Status(status)) if is_first => return Ok(create_empty_response(status)),
            Some(Fault::ResetBeforeResponse) if is_first => reset_connection().await,
            Some(Fault::ResetWithinResponse | Fault::TruncatedResponse) if is_first => {
                let part = chunks.take(1).map_ok(|chunk| chunk.slice(..chunk.len() / 2));
                let reset = stream::once(reset_later).flat_map(|()| stream::pending());
                chunks = match self.fault {
                    Some(Fault::TruncatedResponse) => part.boxed(),
                    _ => part.chain(reset).boxed(),
                };
            }
            Some(Fault::ResetAfterResponse) => {
                let schedule_reset = stream::once(async { drop(tokio::spawn(reset_later)) });
                chunks = chunks.chain(schedule_reset.flat_map(|()| stream::empty())).boxed();
            }
            Some(Fault::Incomplete)
                if ["/v1/payments/lookup", "/v1/verdicts"]
                    .iter()
                    .any(|it| target.starts_with(it)) =>
            {
                response.headers_mut().insert(INCOMPLETE_HEADER, "true".parse().unwrap());
                let remove_verdicts = |chunk: Bytes| {
                    String::from_utf8_lossy(&chunk).replace("\"pass\"", "\"pending\"").into()
                };
                chunks = chunks.map_ok(remove_verdicts).boxed();
            }
            _ => {}
        }
        Ok(response.map(|_| StreamBody::new(chunks.map_ok(Frame::data).boxed())))
    }
}

fn create_empty_response(status: u16) -> Response<Body> {
    Response::builder().status(status).body(StreamBody::new(stream::empty().boxed())).unwrap()
}
