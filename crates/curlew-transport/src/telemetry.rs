//! Metrics and rate-limited logging.

use std::fmt::Arguments;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::error::ConnectionError;

const LOG_WINDOW: Duration = Duration::from_secs(10);
const LOG_LINES_PER_WINDOW: u64 = 10;

#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) sent_bytes: Counter,
    pub(crate) received_bytes: Counter,
    pub(crate) sent_messages: Counter,
    pub(crate) received_messages: Counter,
    pub(crate) queue_overflows: Counter,
    pub(crate) handshake_failures: Counter,
    protocol_mismatches: Counter,
    pub(crate) disconnects: Counter,
    pub(crate) connected_peers: Gauge,
    /// Also enforces the bound on the sum of all send queues.
    pub(crate) queued_bytes: Gauge,
}

impl Metrics {
    pub(crate) fn record_handshake_failure(&self, error: &ConnectionError) {
        self.handshake_failures.inc();
        self.protocol_mismatches.inc_by(error.is_protocol_mismatch().into());
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("curlew_transport");
        for (name, help, counter) in [
            ("sent_bytes", "TLS bytes written to sockets", &self.sent_bytes),
            ("received_bytes", "TLS bytes read from sockets", &self.received_bytes),
            ("sent_messages", "Messages queued for a peer", &self.sent_messages),
            ("received_messages", "Messages received from peers", &self.received_messages),
            ("queue_overflows", "Messages refused by a full send queue", &self.queue_overflows),
            ("handshake_failures", "Failed dials and handshakes", &self.handshake_failures),
            (
                "protocol_mismatches",
                "Handshakes with another version or genesis",
                &self.protocol_mismatches,
            ),
            ("disconnects", "Authenticated connections that closed", &self.disconnects),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register("connected_peers", "Connected peers", self.connected_peers.clone());
        registry.register("queued_bytes", "Size of all send queues", self.queued_bytes.clone());
    }
}

/// Logs at most `LOG_LINES_PER_WINDOW` warnings in each `LOG_WINDOW`, and counts the others.
#[derive(Default)]
pub(crate) struct RateLimitedLog(Mutex<LogWindow>);

#[derive(Default)]
struct LogWindow {
    start: Option<Instant>,
    line_count: u64,
}

impl RateLimitedLog {
    pub(crate) fn warn(&self, line: Arguments<'_>) {
        let mut window = self.0.lock();
        let mut suppressed_lines = None;
        if window.start.is_none_or(|start| start.elapsed() >= LOG_WINDOW) {
            suppressed_lines =
                window.line_count.checked_sub(LOG_LINES_PER_WINDOW).filter(|&count| count > 0);
            *window = LogWindow { start: Some(Instant::now()), line_count: 0 };
        }
        window.line_count += 1;
        if window.line_count <= LOG_LINES_PER_WINDOW {
            tracing::warn!(suppressed_lines, "{line}");
        }
    }
}
