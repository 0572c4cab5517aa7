//! Listening, TLS handshakes and the lifetime of connections.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::{Router, middleware};
use futures::TryFutureExt;
use hyper::Request;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::SetOnce;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::credentials::SharedCredentials;
use crate::query::reject_unexpected_query;
use crate::quota::Quota;
use crate::revocation::ConnectionTrust;
use crate::wire::MeteredSocket;
use crate::{ApiConfig, HttpMetrics, Limits, ServerError};

const LISTEN_BACKLOG: u32 = 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time within which an HTTP/1.1 connection must deliver its next request head.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const PING_INTERVAL: Duration = Duration::from_secs(30);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// While the server drains, how long a used and a new connection wait for a request that is on its way.
const DRAIN_DELAY: Duration = Duration::from_millis(100);
const FIRST_REQUEST_DRAIN_DELAY: Duration = Duration::from_secs(1);
const MAX_HEAD_BYTES: u32 = 64 << 10;
/// A submission occupies a stream until its verdicts arrive, so thousands are open at once.
const MAX_STREAMS_PER_CONNECTION: u32 = 32_768;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;

/// Set when a server begins to drain.
pub(crate) type DrainSignal = Arc<SetOnce<()>>;

/// A running server. Dropping it closes the listener and every connection.
#[must_use = "the server stops when it is dropped"]
#[derive(Debug)]
pub struct Server {
    local_address: SocketAddr,
    task: JoinHandle<()>,
    /// Another listener with the same lifetime.
    pub(crate) companion: Option<Box<Self>>,
    /// The requests that [`Self::drain`] waits for.
    pub(crate) requests: Option<Quota>,
    drain_signal: DrainSignal,
    credentials: Option<SharedCredentials>,
}

impl Server {
    /// Returns the address that the server listens on.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Replaces the tokens with those of `config`, and ends the requests of the others. Then gives new
    /// connections its certificate; after an error they get the previous one.
    pub fn reload_credentials(&self, config: &ApiConfig) -> Result<(), ServerError> {
        self.credentials.iter().try_for_each(|credentials| credentials.reload(config))
    }

    /// Closes the listener, ends the verdict streams, asks clients to send no further request, and
    /// waits until those in progress have their responses.
    pub async fn drain(mut self) {
        let _ = self.drain_signal.set(());
        // A client need not confirm the end of an idle connection.
        let wait_for_requests = async {
            if let Some(requests) = &self.requests {
                requests.wait_until_unused(FIRST_REQUEST_DRAIN_DELAY).await;
            }
        };
        tokio::select! {
            _ = &mut self.task => {}
            () = wait_for_requests => {}
        }
    }

    /// Stops the server and waits until its port is free.
    pub async fn stop(mut self) {
        self.task.abort();
        let _ = (&mut self.task).await;
        if let Some(companion) = self.companion.take() {
            Box::pin(companion.stop()).await;
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Everything that the connections of one server share.
pub(crate) struct Endpoint {
    pub router: Router,
    /// `None` serves plain HTTP.
    pub tls: Option<SharedCredentials>,
    pub limits: Limits,
    pub metrics: HttpMetrics,
    pub drain_signal: DrainSignal,
}

impl Endpoint {
    /// Listens on `address` and serves connections in a task of the current runtime.
    pub fn start_server(mut self, address: SocketAddr) -> Result<Server, ServerError> {
        self.router = self.router.route_layer(middleware::from_fn(reject_unexpected_query));
        let (listener, local_address) =
            bind_listener(address).map_err(|error| ServerError::Listen { address, error })?;
        Ok(Server {
            local_address,
            requests: None,
            credentials: self.tls.clone(),
            drain_signal: self.drain_signal.clone(),
            task: tokio::spawn(Arc::new(self).accept_connections(listener)),
            companion: None,
        })
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            let has_capacity = connections.len() < self.limits.connection_count.max(1);
            tokio::select! {
                biased;
                Some(_) = connections.join_next() => {}
                result = listener.accept(), if has_capacity => match result {
                    Ok((socket, _)) => {
                        connections.spawn(self.clone().serve_socket(socket));
                    }
                    Err(error) => {
                        // Without a free file descriptor, the next call would fail at once.
                        tracing::warn!(%error, "cannot accept an HTTP connection");
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
                _ = self.drain_signal.wait() => break,
            }
        }
        drop(listener);
        while connections.join_next().await.is_some() {}
    }

    async fn serve_socket(self: Arc<Self>, socket: TcpStream) {
        if socket.set_nodelay(true).is_err() {
            return;
        }
        let socket = MeteredSocket::new(socket, self.metrics.clone());
        let Some(tls) = &self.tls else { return self.serve_requests(socket).await };
        match timeout(HANDSHAKE_TIMEOUT, tls.get_current().acceptor.accept(socket)).await {
            Ok(Ok(stream)) => self.serve_requests(stream).await,
            _ => drop(self.metrics.handshake_failures.inc()),
        }
    }

    async fn serve_requests(&self, stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) {
        let trust = ConnectionTrust::default();
        let router = TowerToHyperService::new(self.router.clone());
        let service = service_fn(|mut request: Request<Incoming>| {
            request.extensions_mut().insert(trust.clone());
            let responses = self.metrics.responses.clone();
            router.call(request).inspect_ok(move |response| {
                responses.get_or_create(&[("status", response.status().as_u16())]).inc();
            })
        });
        let builder = configure_protocols();
        let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
        let wait_for_drain = async {
            self.drain_signal.wait().await;
            let is_used = trust.is_authenticated();
            sleep(if is_used { DRAIN_DELAY } else { FIRST_REQUEST_DRAIN_DELAY }).await;
        };
        let wait_for_distrust = async {
            sleep(self.limits.authentication_timeout).await;
            trust.wait_until_unauthenticated().await;
        };
        let result = tokio::select! {
            result = connection.as_mut() => result,
            // Peers without a valid token must not occupy the connection limit.
            () = wait_for_distrust => {
                connection.as_mut().graceful_shutdown();
                timeout(SHUTDOWN_TIMEOUT, connection).await.unwrap_or(Ok(()))
            }
            () = wait_for_drain => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        };
        if let Err(error) = result {
            tracing::debug!(%error, "HTTP connection failed");
        }
    }
}

fn bind_listener(address: SocketAddr) -> std::io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit this, which ends HTTP/1.1 connections whose peer has lost power.
    socket.set_keepalive(true)?;
    socket.bind(address)?;
    let local_address = socket.local_addr()?;
    Ok((socket.listen(LISTEN_BACKLOG)?, local_address))
}

fn configure_protocols() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_HEAD_BYTES as usize);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        .max_header_list_size(MAX_HEAD_BYTES)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        // A client may cancel all its requests while the process is paused.
        .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    builder
}
