//! The task of one peer: obtains a connection, runs it, and replaces it when it fails.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use curlew_crypto::{Digest, Keystore};
use curlew_timers::Backoff;
use tokio::net::TcpStream;
use tokio::time::Instant;

use crate::PeerId;
use crate::connection::run_connection;
use crate::dialer::{Dialer, REDIAL_INTERVAL};
use crate::link::Link;
use crate::liveness::TickSchedule;
use crate::socket::{Socket, get_keepalive_time};
use crate::telemetry::{Metrics, RateLimitedLog};
use crate::tls::{Handshaker, Session};
use crate::versions::PROTOCOL_VERSIONS;

const MIN_BACKOFF_MS: u64 = 20;
const MAX_BACKOFF_MS: u64 = 1000;
const MAX_BACKOFF: Duration = Duration::from_millis(MAX_BACKOFF_MS);

/// What all tasks of an endpoint use.
pub(crate) struct Services {
    pub(crate) handshaker: Handshaker,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) peer_count: AtomicUsize,
    pub(crate) ticks: TickSchedule,
    pub(crate) dial_log: RateLimitedLog,
    pub(crate) accept_log: RateLimitedLog,
    pub(crate) disconnect_log: RateLimitedLog,
}

impl Services {
    pub(crate) fn new(
        keystore: Arc<dyn Keystore>,
        instance: u8,
        network_id: Digest,
    ) -> std::io::Result<Self> {
        Ok(Self {
            handshaker: Handshaker::new(keystore, instance, network_id, PROTOCOL_VERSIONS)
                .map_err(std::io::Error::other)?,
            metrics: Arc::default(),
            peer_count: AtomicUsize::new(0),
            ticks: TickSchedule::start(),
            dial_log: RateLimitedLog::default(),
            accept_log: RateLimitedLog::default(),
            disconnect_log: RateLimitedLog::default(),
        })
    }

    pub(crate) fn create_socket(&self, stream: TcpStream) -> std::io::Result<Socket> {
        let keepalive_time = get_keepalive_time(self.peer_count.load(Ordering::Relaxed));
        Socket::new(stream, keepalive_time, self.metrics.clone())
    }
}

pub(crate) async fn supervise_link<P: PeerId>(link: Arc<Link<P>>, services: Arc<Services>) {
    let mut backoff = Backoff::default();
    let mut dialer = link.peer.dial_address.as_deref().map(Dialer::new);
    link.register_task(poll_fn(|context| Poll::Ready(context.waker().clone())).await);
    loop {
        let accept = poll_fn(|_| link.take_accepted_session().map_or(Poll::Pending, Poll::Ready));
        let session = tokio::select! {
            biased;
            session = accept => session,
            // Boxed, so that a connected task does not keep the handshake's memory.
            session = Box::pin(dial_until_connected(&link, &services, &mut dialer, &mut backoff)) => {
                session
            }
        };
        let name = &link.peer.name;
        // Connection events occupy the window too, which bounds them for a reconnecting peer.
        poll_fn(|_| match link.check_receive_window() {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
        .await;
        link.peer_version.store(session.peer_version, Ordering::Relaxed);
        link.mark_connected();
        let start = Instant::now();
        let Err(error) = run_connection(&link, session, services.ticks).await;
        link.mark_disconnected();
        if !link.peer.is_transient {
            services.disconnect_log.warn(format_args!("connection to {name} closed: {error}"));
        }
        if start.elapsed() > MAX_BACKOFF {
            backoff.reset();
            // Even the first dial after a disconnection waits.
            backoff.next_delay();
        }
    }
}

/// Never completes for a peer without a `dial_address`.
async fn dial_until_connected<P: PeerId>(
    link: &Link<P>,
    services: &Services,
    dialer: &mut Option<Dialer>,
    backoff: &mut Backoff<MIN_BACKOFF_MS, MAX_BACKOFF_MS>,
) -> Box<Session> {
    let (Some(address), Some(dialer)) = (&link.peer.dial_address, dialer) else {
        return pending().await;
    };
    let add_jitter = |delay: Duration| delay.mul_f64(rand::random_range(0.5..1.0));
    let (start, mut last_failure) = (Instant::now(), String::new());
    let mut due_time = start + add_jitter(backoff.delay());
    loop {
        tokio::time::sleep_until(due_time).await;
        let delay = backoff.next_delay();
        // Only a handshake costs enough for the whole backoff.
        due_time = Instant::now() + add_jitter(delay.min(REDIAL_INTERVAL));
        let attempt = async {
            let socket = services.create_socket(dialer.connect(TcpStream::connect).await?)?;
            due_time = Instant::now() + add_jitter(delay);
            services.handshaker.connect(socket, link.peer.public_key, link.peer.instance).await
        };
        let error = match attempt.await {
            Ok(session) => return Box::new(session),
            Err(error) => error,
        };
        dialer.record_failure();
        services.metrics.record_handshake_failure(&error);
        let failure = error.to_string();
        // Nodes start in any order, so only a failure that persists is logged, and only once.
        if start.elapsed() >= MAX_BACKOFF && failure != last_failure {
            let name = &link.peer.name;
            services
                .dial_log
                .warn(format_args!("cannot connect to {name} at {address}: {failure}"));
            last_failure = failure;
        }
    }
}
