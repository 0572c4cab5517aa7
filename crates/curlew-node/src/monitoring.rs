//! Readiness and Prometheus metrics, read from a snapshot so that a scrape never waits for a node.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::{fmt, io};

use curlew_follower::stages::{LatencyHistogram, StageTimes};
use curlew_http::{Server, serve_monitoring};
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::sync::{oneshot, watch};

use crate::config::NodeConfig;

const REFRESH_INTERVAL_MS: u64 = 100;

/// The thread of [`serve_startup_probes`], which ends when the sender is dropped.
static STARTUP_MONITOR: Mutex<Option<(oneshot::Sender<()>, JoinHandle<()>)>> = Mutex::new(None);

type Encoder = Arc<dyn Fn() -> String + Send + Sync>;

#[derive(Debug)]
enum Value {
    Gauge(u64),
    Counter(u64),
    /// The name of a label, and the count for each of its values.
    LabelledCounter(&'static str, Vec<(String, u64)>),
    LabelledGauge(&'static str, Vec<(String, u64)>),
    Histogram(Box<LatencyHistogram>),
    LabelledHistogram(&'static str, Vec<(&'static str, LatencyHistogram)>),
}

/// The current value of one metric. Its name gets the prefix `curlew_`.
#[derive(Debug)]
pub(crate) struct Sample {
    name: &'static str,
    help: &'static str,
    value: Value,
}

impl Sample {
    pub(crate) fn gauge(name: &'static str, help: &'static str, value: u64) -> Self {
        Self { name, help, value: Value::Gauge(value) }
    }

    pub(crate) fn counter(name: &'static str, help: &'static str, value: u64) -> Self {
        Self { name, help, value: Value::Counter(value) }
    }

    pub(crate) fn histogram(
        name: &'static str,
        help: &'static str,
        value: LatencyHistogram,
    ) -> Self {
        Self { name, help, value: Value::Histogram(Box::new(value)) }
    }

    pub(crate) fn gauge_by_label(
        name: &'static str,
        help: &'static str,
        label: &'static str,
        values: impl Iterator<Item = (String, u64)>,
    ) -> Self {
        Self { name, help, value: Value::LabelledGauge(label, values.collect()) }
    }

    pub(crate) fn counter_by_label(
        name: &'static str,
        help: &'static str,
        label: &'static str,
        values: impl Iterator<Item = (String, u64)>,
    ) -> Self {
        Self { name, help, value: Value::LabelledCounter(label, values.collect()) }
    }

    pub(crate) fn counter_by_node(
        name: &'static str,
        help: &'static str,
        values: impl Iterator<Item = (String, u64)>,
    ) -> Self {
        Self::counter_by_label(name, help, "node", values)
    }

    pub(crate) fn from_stage_times(times: &StageTimes) -> [Self; 3] {
        let create = |name, help, get_value: fn(&LatencyHistogram) -> u64| {
            let values = times.iter().map(|(stage, it)| (stage.to_owned(), get_value(it)));
            Self { name, help, value: Value::LabelledCounter("stage", values.collect()) }
        };
        [
            create("stage_transactions", "Transactions that finished a stage", |it| it.get_count()),
            create("stage_milliseconds", "The sum of their times in it", |it| it.sum_ms),
            Self {
                name: "stage_duration_seconds",
                help: "The distribution of their times in it",
                value: Value::LabelledHistogram(
                    "stage",
                    times.iter().map(|(stage, histogram)| (stage, *histogram)).collect(),
                ),
            },
        ]
    }

    pub(crate) fn from_height(height: u64) -> Self {
        Self::gauge("ledger_height", "The last block that this node has processed", height)
    }

    pub(crate) fn encode(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let metric_type = match self.value {
            Value::Gauge(_) | Value::LabelledGauge(..) => MetricType::Gauge,
            Value::Counter(_) | Value::LabelledCounter(..) => MetricType::Counter,
            Value::Histogram(_) | Value::LabelledHistogram(..) => MetricType::Histogram,
        };
        let encode_value = |mut metric: MetricEncoder, value: &u64| match metric_type {
            MetricType::Gauge => metric.encode_gauge(&(*value as i64)),
            _ => metric.encode_counter::<NoLabelSet, _, u64>(value, None),
        };
        let mut metric = encoder.encode_descriptor(self.name, self.help, None, metric_type)?;
        match &self.value {
            Value::Gauge(value) | Value::Counter(value) => encode_value(metric, value),
            Value::LabelledGauge(label, values) | Value::LabelledCounter(label, values) => {
                values.iter().try_for_each(|(label_value, value)| {
                    encode_value(metric.encode_family(&[(*label, label_value.as_str())])?, value)
                })
            }
            Value::Histogram(histogram) => encode_histogram(metric, histogram),
            Value::LabelledHistogram(label, histograms) => {
                histograms.iter().try_for_each(|(label_value, histogram)| {
                    encode_histogram(metric.encode_family(&[(*label, *label_value)])?, histogram)
                })
            }
        }
    }
}

fn encode_histogram(mut metric: MetricEncoder, histogram: &LatencyHistogram) -> fmt::Result {
    let to_seconds = |duration_ms| duration_ms as f64 / 1000.0;
    // The library writes `f64::MAX` as `+Inf`.
    let bounds = LatencyHistogram::BOUNDS_MS.map(to_seconds).into_iter().chain([f64::MAX]);
    let buckets = Vec::from_iter(bounds.zip(histogram.counts));
    let sum_seconds = to_seconds(histogram.sum_ms);
    metric.encode_histogram::<NoLabelSet>(sum_seconds, histogram.get_count(), &buckets, None)
}

/// What a node reports about itself.
#[derive(Debug)]
pub(crate) struct NodeStatus {
    pub(crate) readiness: Result<(), &'static str>,
    pub(crate) samples: Vec<Sample>,
}

#[derive(Debug)]
struct StatusCollector(watch::Receiver<NodeStatus>);

impl Collector for StatusCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let NodeStatus { readiness, samples } = &*self.0.borrow();
        let ready = Sample::gauge("ready", "1 while /ready succeeds", readiness.is_ok().into());
        let undecodable = Sample::counter(
            "undecodable_frames",
            "Frames from peers that are malformed or of another protocol version",
            curlew_messages::codec::count_undecodable_frames(),
        );
        samples
            .iter()
            .chain([&ready, &undecodable])
            .try_for_each(|sample| sample.encode(&mut encoder))
    }
}

/// Serves the monitoring address as not ready until the node of this process does. Before that, a node can wait
/// for its admission, an upgrade or its disk.
pub fn serve_startup_probes(config: &NodeConfig) -> io::Result<()> {
    let (address, (sender, end)) = (config.monitoring_address, oneshot::channel());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let serve = async move {
        // The node reports an occupied address itself, after any error that explains it.
        let _monitor = Monitor::listen(address, Registry::default(), encode_end).await;
        let _ = end.await;
    };
    let thread = std::thread::Builder::new().spawn(move || runtime.block_on(serve))?;
    *STARTUP_MONITOR.lock() = Some((sender, thread));
    Ok(())
}

fn encode_end() -> String {
    "# EOF\n".to_owned()
}

/// Serves `/health`, `/ready` and `/metrics` until it is dropped.
pub(crate) struct Monitor {
    status: watch::Sender<NodeStatus>,
    encoder: Encoder,
    refresh_due_ms: u64,
    _server: Server,
}

impl Monitor {
    /// Serves the metrics of `registry` and of the node's status on `address`.
    pub(crate) async fn start(address: SocketAddr, registry: Registry) -> anyhow::Result<Self> {
        Self::start_with(address, registry, encode_end).await
    }

    /// Like [`Self::start`], followed by the complete exposition that `encode_remainder` returns.
    pub(crate) async fn start_with(
        address: SocketAddr,
        registry: Registry,
        encode_remainder: impl Fn() -> String + Send + Sync + 'static,
    ) -> anyhow::Result<Self> {
        if let Some((sender, thread)) = STARTUP_MONITOR.lock().take() {
            drop(sender);
            let _ = thread.join();
        }
        Self::listen(address, registry, encode_remainder).await
    }

    async fn listen(
        address: SocketAddr,
        mut registry: Registry,
        encode_remainder: impl Fn() -> String + Send + Sync + 'static,
    ) -> anyhow::Result<Self> {
        let starting = NodeStatus { readiness: Err("the node is starting"), samples: Vec::new() };
        let (status, snapshot) = watch::channel(starting);
        let collector = Box::new(StatusCollector(snapshot.clone()));
        registry.sub_registry_with_prefix("curlew").register_collector(collector);
        register_build_info(&mut registry);
        let encoder: Encoder = Arc::new(move || {
            let mut metrics = String::new();
            text::encode_registry(&mut metrics, &registry).expect("a string accepts any write");
            metrics + &encode_remainder()
        });
        let check_readiness = move || snapshot.borrow().readiness.map_err(str::to_owned);
        let server = serve_monitoring(address, check_readiness, share_encoder(&encoder)).await?;
        Ok(Self { status, encoder, refresh_due_ms: 0, _server: server })
    }

    /// Returns a function that encodes the metrics.
    pub(crate) fn get_encoder(&self) -> impl Fn() -> String + use<> {
        share_encoder(&self.encoder)
    }

    /// Replaces the snapshot with the result of `describe_status` if it is due.
    pub(crate) fn refresh(&mut self, now_ms: u64, describe_status: impl FnOnce() -> NodeStatus) {
        if now_ms >= self.refresh_due_ms {
            self.refresh_due_ms = now_ms + REFRESH_INTERVAL_MS;
            self.status.send_replace(describe_status());
        }
    }
}

fn register_build_info(registry: &mut Registry) {
    let info = Family::<_, Gauge>::default();
    let labels = [
        ("version", env!("CARGO_PKG_VERSION").to_owned()),
        ("protocol_version", curlew_messages::ProtocolVersion::LATEST.to_string()),
    ];
    info.get_or_create(&labels).set(1);
    registry.register("curlew_build_info", "The release and its protocol version", info);
}

fn share_encoder(encoder: &Encoder) -> impl Fn() -> String + use<> {
    let encoder = encoder.clone();
    move || encoder()
}
