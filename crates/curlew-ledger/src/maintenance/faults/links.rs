//! The broken links between auditors that both reach the ledger.
//!
//! Neither end of such a link is faulty, so no conflict describes it. Each auditor instead reports its
//! missing connections at the start of a job, and the job excludes a vertex cover of the broken links
//! for which no relay is found.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::JobId;
use curlew_messages::{NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::maintenance::MainPath;

/// The number of vertex covers from which a job selects one.
const COVER_COUNT: u64 = 32;
/// How long the status shows a report. It exceeds the longest delay between the retries of a job.
const STATUS_LIFETIME_MS: u64 = 90_000;
/// The most links that the status shows.
const MAX_STATUS_LINK_COUNT: usize = 256;

/// The `peers` to which an auditor had neither a connection nor a tunnel at the start of `job`.
#[derive(Serialize, Deserialize)]
struct LinkReport {
    job: JobId,
    time_ms: u64,
    peers: BTreeSet<AuditorId>,
    /// The peers that had only a tunnel.
    relayed: BTreeSet<AuditorId>,
}

/// The latest report of each auditor.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LinkReports(BTreeMap<AuditorId, LinkReport>);

impl LinkReports {
    /// Records that `reporter` had no connection to `peers` at the start of `job`: first those without a
    /// tunnel, then those with one.
    pub(crate) fn record_report(
        &mut self,
        main_path: &MainPath<'_>,
        job: JobId,
        reporter: AuditorId,
        peers: [Vec<AuditorId>; 2],
    ) {
        let is_latest = self.0.get(&reporter).is_none_or(|report| report.job < job);
        if main_path.network.protocol().attributes_job_faults && is_latest {
            let is_current = |id| main_path.network.is_current(NodeId::Auditor(id));
            let is_valid = |&id: &AuditorId| {
                id != reporter && is_current(id) && !main_path.is_unresponsive(id)
            };
            let [peers, relayed] = peers.map(|ids| ids.into_iter().filter(is_valid).collect());
            let time_ms = main_path.now.time_ms;
            self.0.insert(reporter, LinkReport { job, time_ms, peers, relayed });
            self.0.retain(|&id, _| is_current(id));
        }
    }

    /// Forgets the links of `auditor`, whose process has started since they were reported.
    pub(crate) fn record_restart(&mut self, auditor: AuditorId) {
        self.0.remove(&auditor);
        for report in self.0.values_mut() {
            report.peers.remove(&auditor);
            report.relayed.remove(&auditor);
        }
    }

    /// Returns the links without a tunnel among `auditors` that one end has reported since the start of `job`.
    pub(crate) fn list_broken(&self, job: JobId, auditors: &BTreeSet<AuditorId>) -> BrokenLinks {
        self.build_graph(false, |report| report.job >= job, |id| auditors.contains(&id))
    }

    /// Returns the recently reported links between auditors that both report to the ledger.
    pub(crate) fn list_recent(&self, main_path: &MainPath<'_>) -> Vec<[AuditorId; 2]> {
        let BrokenLinks(links) = self.build_graph(
            true,
            |report| main_path.now.time_ms - report.time_ms < STATUS_LIFETIME_MS,
            |id| !main_path.is_unresponsive(id),
        );
        let pairs =
            links.iter().flat_map(|(&id, peers)| peers.range(id..).map(move |&it| [id, it]));
        pairs.take(MAX_STATUS_LINK_COUNT).collect()
    }

    fn build_graph(
        &self,
        includes_relayed: bool,
        is_valid: impl Fn(&LinkReport) -> bool,
        is_vertex: impl Fn(AuditorId) -> bool,
    ) -> BrokenLinks {
        let mut links = BTreeMap::<_, BTreeSet<_>>::new();
        for (&reporter, report) in self.0.iter().filter(|&(&id, it)| is_vertex(id) && is_valid(it))
        {
            let relayed = report.relayed.iter().filter(|_| includes_relayed);
            for &peer in report.peers.iter().chain(relayed).filter(|&&peer| is_vertex(peer)) {
                links.entry(reporter).or_default().insert(peer);
                links.entry(peer).or_default().insert(reporter);
            }
        }
        BrokenLinks(links)
    }
}

/// An undirected graph, as the neighbours of each auditor that has any.
pub(crate) struct BrokenLinks(BTreeMap<AuditorId, BTreeSet<AuditorId>>);

impl BrokenLinks {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn has_endpoint(&self, auditor: AuditorId) -> bool {
        self.0.contains_key(&auditor)
    }

    /// Returns minimal vertex covers, in a pseudorandom order that depends on `seed`. Without any one of
    /// them, all auditors reach each other.
    pub(crate) fn list_covers(&self, seed: u64) -> impl Iterator<Item = BTreeSet<AuditorId>> {
        (0..COVER_COUNT).map(move |index| {
            let mut endpoints = Vec::from_iter(&self.0);
            // Keeping the lowest degrees first gives small covers, but a row can need any endpoint.
            endpoints.sort_by_cached_key(|&(id, peers)| {
                let degree = if index.is_multiple_of(2) { peers.len() } else { 0 };
                (degree, codec::hash("links/cover", &(seed, index, id)).0)
            });
            let mut cover = BTreeSet::new();
            for (id, peers) in endpoints {
                if !cover.contains(id) {
                    cover.extend(peers);
                }
            }
            cover
        })
    }
}
