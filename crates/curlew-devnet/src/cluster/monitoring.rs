//! A client for the plain-HTTP monitoring endpoints of a node.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, ensure};
use curlew_node::LASTING_SUSPENSION_REASON;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::body::Bytes;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

const MAX_BODY_BYTES: usize = 16 << 20;

/// A condition that a node reports.
#[derive(Clone, Copy, Debug)]
pub enum Probe {
    /// The process responds.
    Health,
    /// The node is ready, or is an auditor that only waits for the end of a penalty. A penalty can last 10
    /// minutes, survives a restart, and ends early if payments need the auditor.
    Startup,
    /// The node can do its work.
    Readiness,
}

/// Succeeds if the node at `address` passes `probe`; the error holds the node's reason.
pub async fn check_probe(address: SocketAddr, probe: Probe) -> anyhow::Result<()> {
    let path = match probe {
        Probe::Health => "/health",
        Probe::Startup | Probe::Readiness => "/ready",
    };
    match (probe, fetch_page(address, path).await) {
        (Probe::Startup, Err(error)) if is_lasting_suspension(&error) => Ok(()),
        (_, result) => result.map(drop),
    }
}

/// Whether the `error` of a readiness probe has the reason [`LASTING_SUSPENSION_REASON`].
pub(super) fn is_lasting_suspension(error: &anyhow::Error) -> bool {
    error.root_cause().to_string().contains(LASTING_SUSPENSION_REASON)
}

/// Returns the metrics of the node at `address`, in the Prometheus text format.
pub async fn fetch_metrics(address: SocketAddr) -> anyhow::Result<String> {
    fetch_page(address, "/metrics").await
}

async fn fetch_page(address: SocketAddr, path: &str) -> anyhow::Result<String> {
    let url = format!("http://{address}{path}");
    let request = async {
        let client = Client::builder(TokioExecutor::new()).build_http::<Empty<Bytes>>();
        let response = client.get(url.parse()?).await?;
        let status = response.status();
        let body = Limited::new(response.into_body(), MAX_BODY_BYTES).collect().await;
        let text = String::from_utf8(body.map_err(anyhow::Error::from_boxed)?.to_bytes().into())?;
        ensure!(status.is_success(), "status is {status}: {}", text.trim());
        Ok(text)
    };
    let result = tokio::time::timeout(REQUEST_TIMEOUT, request).await;
    result.map_err(Into::into).flatten().with_context(|| format!("cannot get {url}"))
}

/// Sums the samples of the metric `name` over all label sets. Returns `None` if it has no sample.
pub fn sum_metric(metrics: &str, name: &str) -> Option<f64> {
    let parse_sample = |line: &str| {
        let labels_and_value =
            line.strip_prefix(name).filter(|rest| rest.starts_with([' ', '{']))?;
        labels_and_value.rsplit('}').next()?.split_whitespace().next()?.parse::<f64>().ok()
    };
    metrics.lines().filter_map(parse_sample).reduce(|sum, value| sum + value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn metric_is_summed_over_labels_and_matched_by_its_whole_name() {
        let metrics = "# TYPE bytes counter\nbytes_total{peer=\"a b\"} 5\nbytes_total 2.5 1700\n\
                       bytes_total_extra 100\n# EOF\n";
        assert_eq!(sum_metric(metrics, "bytes_total"), Some(7.5));
        assert_eq!(sum_metric(metrics, "bytes"), None);
    }
}
