//! Faults that begin and end during a simulation.

use curlew_history::{Event as HistoryEvent, Fault as HistoryFault, Record};
use curlew_messages::NodeId;
use curlew_messages::genesis::{AuditorId, FirmId};

use crate::Simulation;

/// The disk with which a crashed node returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    /// Without some or all of the unsynced writes.
    Current,
    /// As it was at a random earlier time.
    Old,
    /// Without anything.
    Empty,
}

/// A fault. Faults may overlap, also on one node.
#[derive(Clone, Debug)]
pub enum Fault {
    /// The processes are down. The ledger stalls only with [`Self::LedgerStall`].
    Crash(Vec<NodeId>, DiskState),
    /// The process handles no input, and keeps its connections.
    Pause(NodeId),
    /// The nodes have no connections to the others.
    Isolation(Vec<NodeId>),
    /// Frames from the first nodes to the second are lost.
    OneWayPartition(Vec<NodeId>, Vec<NodeId>),
    /// No block is ordered. Ledger nodes serve the earlier ones.
    LedgerStall,
    /// Every mempool drops the auditors' acknowledgements and attestations, and the witnesses of these
    /// firms do not see them either. Only the other witnesses can then have them ordered.
    EvidenceLoss(Vec<FirmId>),
    /// Every mempool drops the entries that have only votes, also relayed ones. The witnesses still see them.
    VoteLoss,
}

/// A fault in effect, for [`Simulation::end_fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultId(usize);

pub(crate) struct ActiveFault {
    fault: Fault,
    start_ms: u64,
}

impl Simulation {
    /// Begins `fault` now.
    pub fn begin_fault(&mut self, fault: Fault) -> FaultId {
        self.apply_fault(&fault, true);
        for (id, auditor) in (0..).map(AuditorId).zip(&mut self.auditors) {
            auditor.was_disturbed |= match &fault {
                Fault::Crash(nodes, _) => nodes.contains(&NodeId::Auditor(id)),
                Fault::Pause(node) => *node == NodeId::Auditor(id),
                Fault::Isolation(_) | Fault::OneWayPartition(..) | Fault::EvidenceLoss(_) => true,
                Fault::LedgerStall | Fault::VoteLoss => false,
            };
        }
        self.faults.push(Some(ActiveFault { fault, start_ms: self.scheduler.now_ms }));
        FaultId(self.faults.len() - 1)
    }

    /// Ends a fault now, unless it has ended.
    pub fn end_fault(&mut self, FaultId(index): FaultId) {
        let Some(ActiveFault { fault, start_ms }) = self.faults[index].take() else { return };
        self.apply_fault(&fault, false);
        let (nodes, create_record): (_, fn(String) -> HistoryFault) = match fault {
            Fault::Crash(nodes, DiskState::Current) => (nodes, HistoryFault::Crash),
            Fault::Crash(nodes, _) => (nodes, HistoryFault::DiskLoss),
            Fault::Pause(node) => (vec![node], HistoryFault::Unreachable),
            Fault::Isolation(nodes) => (nodes, HistoryFault::Unreachable),
            Fault::OneWayPartition(senders, recipients) => {
                (std::cmp::min_by_key(senders, recipients, Vec::len), HistoryFault::Unreachable)
            }
            Fault::EvidenceLoss(_) | Fault::VoteLoss => return,
            Fault::LedgerStall => return self.record_fault(start_ms, HistoryFault::LedgerStall),
        };
        for node in nodes {
            self.record_fault(
                start_ms,
                create_record(self.fixture.extended_network.get_name(node)),
            );
        }
    }

    /// Ends every fault, including the loss of a segment's last honest copy.
    pub fn end_all_faults(&mut self) {
        (0..self.faults.len()).for_each(|index| self.end_fault(FaultId(index)));
        self.restore_segment_backups();
    }

    pub(crate) fn list_active_faults(&self) -> impl Iterator<Item = &Fault> {
        self.faults.iter().flatten().map(|active| &active.fault)
    }

    /// Records `fault` as lasting from `start_ms` until now.
    pub(crate) fn record_fault(&mut self, start_ms: u64, fault: HistoryFault) {
        let (end_ms, event) = (self.scheduler.now_ms, HistoryEvent::Fault(fault));
        self.client.history.push(Record { start_ms, end_ms, event });
    }

    fn apply_fault(&mut self, fault: &Fault, is_beginning: bool) {
        let update_count =
            |count: &mut usize| *count = if is_beginning { *count + 1 } else { *count - 1 };
        match fault {
            Fault::Crash(nodes, disk_state) => {
                for &node in nodes {
                    update_count(&mut self.get_process(node).crash_count);
                    if is_beginning {
                        self.crash_node(node, *disk_state);
                    } else if self.get_process(node).crash_count == 0 {
                        self.start_node(node);
                    }
                }
            }
            &Fault::Pause(node) => {
                update_count(&mut self.get_process(node).pause_count);
                self.deliver_backlog(node);
            }
            Fault::Isolation(nodes) => {
                let others: Vec<_> =
                    self.list_nodes().filter(|node| !nodes.contains(node)).collect();
                self.set_blocked(nodes, &others, is_beginning);
                self.set_blocked(&others, nodes, is_beginning);
            }
            Fault::OneWayPartition(senders, recipients) => {
                self.set_blocked(senders, recipients, is_beginning);
            }
            Fault::LedgerStall => update_count(&mut self.consensus.stall_count),
            Fault::EvidenceLoss(_) | Fault::VoteLoss => {}
        }
        self.update_connections();
        self.wake_schedulers();
    }

    fn set_blocked(&mut self, senders: &[NodeId], recipients: &[NodeId], is_blocked: bool) {
        for &sender in senders {
            recipients.iter().for_each(|&to| self.links.set_blocked((sender, to), is_blocked));
        }
    }

    pub(crate) fn crash_node(&mut self, node: NodeId, disk_state: DiskState) {
        let process = self.get_process(node);
        process.incarnation += 1;
        (process.backlog, process.timer_ms) = Default::default();
        let (now_ms, random) = (self.scheduler.now_ms, &mut self.scheduler.random);
        match node {
            NodeId::Auditor(id) => {
                let auditor = &mut self.auditors[usize::from(id.0)];
                auditor.crash(disk_state, now_ms, random);
                if disk_state != DiskState::Current {
                    auditor.loss_height = Some(self.consensus.blocks.len() as u64);
                }
            }
            NodeId::Gateway(_) | NodeId::Replica(..) => {
                self.gateways.entry(node).and_modify(|gateway| gateway.crash(disk_state, random));
                self.client.handle_gateway_crash(node, random);
                self.fail_requests(node);
            }
            NodeId::Ledger(firm) => {
                self.servers.remove(&firm);
                self.stop_scheduler(firm);
                let disk_state = self.bound_log_loss(firm, disk_state);
                self.lose_segment_files(firm, disk_state);
                self.crash_witness(firm, disk_state);
            }
            NodeId::Operator(_) | NodeId::OperatorConnection(..) => {}
        }
    }
}
