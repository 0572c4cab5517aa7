//! Short pauses that are drawn in advance, so that the model of Simplex can take them into account.

use curlew_messages::NodeId;
use curlew_messages::genesis::FirmId;
use curlew_timers::PausePattern;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Simulation;
use crate::scheduler::Event;

impl Simulation {
    /// Returns the ledger node and the auditors of `firm`.
    pub fn list_firm_nodes(&self, firm: FirmId) -> Vec<NodeId> {
        let network = self.network();
        let auditors =
            network.auditors().filter(|&auditor| network.get_firm(auditor) == Some(firm));
        auditors.map(NodeId::Auditor).chain([NodeId::Ledger(firm)]).collect()
    }

    /// Pauses `nodes` together by `pattern` for the next `duration_ms`, in place of their earlier pauses.
    /// The pauses depend only on the seed and `stream`, so two versions of the protocol meet the same ones.
    pub fn schedule_pauses(
        &mut self,
        nodes: &[NodeId],
        pattern: PausePattern,
        stream: u64,
        duration_ms: u64,
    ) {
        let mut random = ChaCha8Rng::seed_from_u64(self.config.seed);
        random.set_stream(stream + 1);
        let (mut time_ms, end_ms) = (self.now_ms(), self.now_ms() + duration_ms);
        let mut pauses = Vec::new();
        while time_ms < end_ms {
            let (run_ms, pause_ms) = pattern.draw_run_and_pause_ms(random.random());
            pauses.push(time_ms + run_ms..time_ms + run_ms + pause_ms);
            time_ms += run_ms + pause_ms;
        }
        for &node in nodes {
            self.get_process(node).pauses.clone_from(&pauses);
            if let NodeId::Auditor(auditor) = node {
                self.auditors[usize::from(auditor.0)].was_disturbed = true;
            }
            for pause in &pauses {
                self.scheduler.schedule_event(pause.end, Event::Resumption(node));
            }
        }
    }

    /// Returns the first time from `time_ms` on that is outside the scheduled pauses of `node`.
    pub(crate) fn get_resumption_ms(&self, node: NodeId, time_ms: u64) -> u64 {
        self.processes[&node].get_resumption_ms(time_ms)
    }

    /// Gives `node` the input that arrived during a pause.
    pub(crate) fn deliver_backlog(&mut self, node: NodeId) {
        for input in std::mem::take(&mut self.get_process(node).backlog) {
            self.deliver_input(node, input);
        }
    }
}
