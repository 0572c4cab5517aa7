//! The job runners of the simulated auditors, and the handles by which a test makes them lie.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_auditor::JobRunnerOutput;
use curlew_crypto::{Extension, Seat, THRESHOLD, sharing};
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{
    Approval, ApprovalRequest, MaintenanceEvent, Motion, Post, Status,
};
use curlew_messages::message::{JobFragment, Message};
use curlew_messages::{NodeId, codec};
use curlew_store::vault::{Columns, MemoryVault, Row, Vault};

use crate::Simulation;

/// Sees a fragment with its sender and recipient, may change it, and returns whether to send it.
pub(crate) type FragmentFilter = Box<dyn FnMut(AuditorId, AuditorId, &mut JobFragment) -> bool>;
/// Sees a post, may change it, and returns whether to submit it.
pub(crate) type PostFilter = Box<dyn FnMut(&mut Post) -> bool>;

pub(crate) const MEMORY_CANNOT_FAIL: &str = "a store in memory does not fail";

/// Returns the elements that the first 4 of `shares` give.
pub fn reconstruct(shares: &[(Seat, &[Extension])]) -> Vec<Extension> {
    let shares = shares.first_chunk::<THRESHOLD>().expect("4 shares");
    let weights = sharing::compute_lagrange_weights(shares.map(|(seat, _)| seat));
    let combine =
        |index| shares.iter().zip(weights).map(|((_, share), weight)| share[index] * weight).sum();
    (0..shares[0].1.len()).map(combine).collect()
}

impl Simulation {
    /// The ledger's status.
    pub fn get_status(&self) -> Status {
        self.consensus.replica.ledger.get_status()
    }

    /// The maintenance events of all blocks, in order.
    pub fn list_maintenance_events(&self) -> impl DoubleEndedIterator<Item = &MaintenanceEvent> {
        self.blocks()
            .iter()
            .flat_map(|block| block.certified.result.list_maintenance_events().collect::<Vec<_>>())
    }

    /// Has a quorum of firms approve `motion`.
    pub fn approve_motion(&mut self, motion: &Motion) {
        let (network, height) =
            (self.consensus.replica.ledger.network().clone(), self.blocks().len() as u64);
        for firm in network.firms().take(network.firm_quorum()) {
            let approval = Approval { firm, height, motion: motion.clone() };
            self.add_entry(self.fixture.sign_entry(
                match network.protocol().has_approval_requests {
                    true => EntryBody::ApprovalRequest(ApprovalRequest::from(approval)),
                    false => EntryBody::Approval(approval),
                },
            ));
        }
    }

    /// Returns the vault of `auditor`.
    pub fn get_vault(&self, auditor: AuditorId) -> &MemoryVault {
        &self.auditors[usize::from(auditor.0)].writer.store().vault
    }

    /// Returns the current rows of all auditors, by position.
    pub fn list_rows(&self) -> BTreeMap<u64, Vec<(AuditorId, Row)>> {
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        for (auditor, node) in (0..).map(AuditorId).zip(&self.auditors) {
            let mut visit =
                |row: Row| rows.entry(row.info.position).or_default().push((auditor, row));
            node.writer
                .store()
                .vault
                .scan(0..u64::MAX, Columns::All, &mut |_| true, &mut visit)
                .expect(MEMORY_CANNOT_FAIL);
        }
        rows
    }

    /// Passes every later fragment between two auditors through `filter`. A message below 256 KiB
    /// is one fragment.
    pub fn set_fragment_filter(
        &mut self,
        filter: impl FnMut(AuditorId, AuditorId, &mut JobFragment) -> bool + 'static,
    ) {
        self.fragment_filter = Some(Box::new(filter));
    }

    /// Passes every later post through `filter`, before its author signs it.
    pub fn set_post_filter(&mut self, filter: impl FnMut(&mut Post) -> bool + 'static) {
        self.post_filter = Some(Box::new(filter));
    }

    /// Runs the job runner of `id` on its auditor's inputs, and returns its frames and its timeout.
    pub(crate) fn run_job_runner(
        &mut self,
        id: AuditorId,
        now_ms: u64,
    ) -> (Vec<(NodeId, Bytes)>, u64) {
        let node = &mut self.auditors[usize::from(id.0)];
        let job_runner = node.job_runner.as_mut().expect("the process runs");
        while let Some(input) = node.job_queue.pop_input() {
            job_runner.handle_input(now_ms, input).expect(MEMORY_CANNOT_FAIL);
        }
        job_runner.handle_timeout(now_ms).expect(MEMORY_CANNOT_FAIL);
        let (outputs, timeout_ms) = (job_runner.poll_outputs(), job_runner.poll_timeout());
        let outputs = Vec::from_iter(outputs.into_iter().filter_map(|output| match output {
            JobRunnerOutput::Frame(recipient, frame) => {
                Some(JobRunnerOutput::Frame(recipient, self.filter_frame(id, recipient, frame)?))
            }
            JobRunnerOutput::Entry(entry) => self.filter_entry(entry).map(JobRunnerOutput::Entry),
            _ => Some(output),
        }));
        let machine = self.auditors[usize::from(id.0)].machine.as_mut().expect("the process runs");
        outputs.into_iter().for_each(|output| machine.handle_job_output(now_ms, output));
        (machine.poll_frames(), timeout_ms)
    }

    fn filter_frame(
        &mut self,
        sender: AuditorId,
        recipient: NodeId,
        frame: Bytes,
    ) -> Option<Bytes> {
        let (NodeId::Auditor(peer), Ok(Message::JobFragment(mut fragment))) =
            (recipient, codec::decode(&frame))
        else {
            return Some(frame);
        };
        let is_sent = self.falsify_fragment(sender, &mut fragment)
            && self
                .fragment_filter
                .as_mut()
                .is_none_or(|filter| filter(sender, peer, &mut fragment));
        is_sent.then(|| Message::JobFragment(fragment).to_frame())
    }

    fn filter_entry(&mut self, entry: Bytes) -> Option<Bytes> {
        let Ok(Entry { body: EntryBody::Post(original), .. }) = codec::decode(&entry) else {
            return Some(entry);
        };
        let mut post = original.clone();
        tracing::trace!("{} {post:?}", self.now_ms());
        let is_submitted = self.falsify_post(&mut post)
            && self.post_filter.as_mut().is_none_or(|filter| filter(&mut post));
        is_submitted.then(|| match post == original {
            true => entry,
            false => self.fixture.sign_entry(EntryBody::Post(post)),
        })
    }
}
