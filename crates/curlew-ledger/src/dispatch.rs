//! The first half of a block's execution: authenticates its entries, and hands each to its part of the state.

use bytes::Bytes;
use curlew_crypto::parallel::map_in_parallel;
use curlew_messages::Network;
use curlew_messages::activation::Activation;
use curlew_messages::block::Event;
use curlew_messages::entry::{Entry, EntryBody, Submission, TransactionRecord};
use curlew_messages::lateness::SlowNodes;
use curlew_messages::liveness::LivenessReport;
use curlew_messages::maintenance::Proposal;
use curlew_messages::timers::ExpiredTimers;
use curlew_messages::void::VoidTerms;
use curlew_messages::witness::Seal;

use crate::Ledger;
use crate::maintenance::MaintenanceEntries;
use crate::parallel::map_items;
use crate::reports::ReportedBatches;
use crate::voids::VoidEventCounts;

/// The entries whose signatures are verified together. A larger batch saves little more.
const SIGNATURE_BATCH_SIZE: usize = 128;
/// The entries that one thread authenticates in about half a millisecond.
const PARALLEL_BATCH_SIZE: usize = 16;

/// The body of each valid entry.
type Bodies = Vec<Option<EntryBody>>;

/// What the entries of a block leave for the advance of the state.
#[derive(Default)]
pub(crate) struct DispatchedEntries {
    pub(crate) events: Vec<Event>,
    /// Each with the index of its entry.
    pub(crate) submissions: Vec<(u32, Submission, VoidTerms)>,
    void_event_counts: VoidEventCounts,
    pub(crate) liveness_reports: Vec<LivenessReport>,
    pub(crate) lateness_reports: Vec<LivenessReport<SlowNodes>>,
    pub(crate) timer_reports: Vec<LivenessReport<ExpiredTimers>>,
    pub(crate) activations: Vec<(u8, Activation)>,
    pub(crate) reported: ReportedBatches,
    pub(crate) maintenance: MaintenanceEntries,
}

impl DispatchedEntries {
    fn new(network: &Network) -> Self {
        Self { reported: ReportedBatches::new(network), ..Self::default() }
    }
}

impl Ledger {
    /// Authenticates the `entries` of a block that may be executed next. It changes no result: it
    /// lets most of the execution's time overlap with the votes on the block.
    pub fn prepare(&mut self, entries: &[Bytes]) {
        let byte_count: usize = entries.iter().map(Bytes::len).sum();
        self.authenticate_entries(entries, |authenticate| {
            let groups = Vec::from_iter(entries.chunks(SIGNATURE_BATCH_SIZE));
            map_items(&groups, byte_count / size_of::<TransactionRecord>(), |it| authenticate(it))
        });
    }

    /// Like [`Self::prepare`], on as many threads as shorten it. That costs more CPU time.
    pub fn prepare_in_parallel(&mut self, entries: &[Bytes]) {
        self.authenticate_entries(entries, |authenticate| {
            map_in_parallel(entries.chunks(PARALLEL_BATCH_SIZE).collect(), 1, authenticate)
        });
    }

    /// `map_groups` applies its argument to consecutive groups of `entries`.
    fn authenticate_entries(
        &mut self,
        entries: &[Bytes],
        map_groups: impl FnOnce(&(dyn Fn(&[Bytes]) -> Bodies + Sync)) -> Vec<Bodies>,
    ) {
        if !self.prepared.iter().map(|(bytes, _)| bytes).eq(entries) {
            let bodies = map_groups(&|group| Entry::authenticate_all(&self.network, group));
            self.prepared = entries.iter().cloned().zip(bodies.into_iter().flatten()).collect();
        }
    }

    pub(crate) fn dispatch_entries(&mut self, entries: &[Bytes]) -> DispatchedEntries {
        self.prepare(entries);
        for body in self.prepared.iter().filter_map(|(_, body)| body.as_ref()) {
            self.state.suspensions.apply_version_1_entry(body, self.state.now);
        }
        let mut output = DispatchedEntries::new(&self.network);
        for (entry_index, (_, body)) in (0..).zip(std::mem::take(&mut self.prepared)) {
            if let Some(body) = body {
                self.dispatch_entry(entry_index, body, &mut output);
            }
        }
        output
    }

    fn dispatch_entry(
        &mut self,
        entry_index: u32,
        body: EntryBody,
        output: &mut DispatchedEntries,
    ) {
        let DispatchedEntries { events, reported, maintenance, .. } = output;
        let (state, network, protocol) = (&mut self.state, &self.network, self.network.protocol());
        match body {
            EntryBody::ShardClaim(claim) => events.extend(state.apply_claim(network, claim)),
            EntryBody::Submission(submission) => {
                output.submissions.push((entry_index, submission, VoidTerms::default()))
            }
            EntryBody::SubmissionWithTerms(submission, terms) => {
                output.submissions.push((entry_index, submission, terms))
            }
            EntryBody::Void(request) => {
                state.voids.apply_request(request, &mut output.void_event_counts, events)
            }
            EntryBody::Report(report) => self.apply_report(&report, reported),
            EntryBody::RelayedVote(signed) => self.apply_relayed_vote(&signed, reported),
            EntryBody::SubstituteReport(report) => self.apply_attestations(&report, reported),
            EntryBody::Seal(Seal { firm, batches }) => {
                for batch in batches {
                    state.batches.entry(batch).and_modify(|batch| batch.apply_seal(firm));
                }
            }
            EntryBody::VoteSeal(Seal { firm, batches }) => {
                for batch in batches {
                    state
                        .batches
                        .entry(batch)
                        .and_modify(|it| it.vote_witnesses.retain(|&it| it != firm));
                }
            }
            EntryBody::ReceiptReport(report) => {
                if reported.has_capacity(report.batch)
                    && state.apply_receipt_report(network, &report)
                {
                    reported.add_batch(report.batch, &state.batches[&report.batch]);
                }
            }
            EntryBody::PolicyProposal(proposal) => {
                state.governance.apply_proposal(network, state.now, proposal);
            }
            EntryBody::DiskReport(report) => maintenance.disk_reports.push(report),
            EntryBody::Liveness(report) => output.liveness_reports.push(report),
            EntryBody::Lateness(report) => output.lateness_reports.push(report),
            EntryBody::Timers(report) => output.timer_reports.push(report),
            EntryBody::Post(post) => maintenance.posts.push(post),
            EntryBody::ApprovalRequest(request) => match &request.proposal {
                _ if !protocol.has_approval_requests => {}
                Proposal::Motion(_) => maintenance.requests.push(request),
                Proposal::Policy(parts) => {
                    state.governance.apply_request(network, state.now, &request, parts);
                }
            },
            EntryBody::ClockReading(reading) => {
                maintenance.times.extend(protocol.has_clock_readings.then_some(reading));
            }
            EntryBody::SegmentReport(report) => state.segments.apply_report(*report),
            EntryBody::HistoryReport(report) => {
                state.maintenance.history_queries.apply_report(network, report)
            }
            EntryBody::Activation(version, it) => output.activations.push((version, it)),
            EntryBody::SessionOpening(_)
            | EntryBody::Approval(_)
            | EntryBody::CutOffV1(..)
            | EntryBody::Time(_)
            | EntryBody::ActivationV3(_) => self.dispatch_superseded_entry(body, output),
        }
    }
}
