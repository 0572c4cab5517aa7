//! The loss of a ledger node's segment files, and the check that it regains them.

use curlew_messages::{FirmId, NodeId};

use crate::{DiskState, Fault, Invariant, Simulation};

const DOWNLOAD_TIMEOUT_MS: u64 = 60_000;

impl Simulation {
    /// Removes the later half of a crashed node's files, or all of them.
    ///
    /// If `f` other nodes are Byzantine or have lost a disk, nothing promises that a segment survives. A
    /// last honest copy then moves to `segment_backups`, which no ledger node can read.
    pub(crate) fn lose_segment_files(&mut self, firm: FirmId, disk_state: DiskState) {
        let files = self.get_segment_files(firm);
        let end = match disk_state {
            DiskState::Current => return,
            DiskState::Old => files.0.lock().len() as u64 / 2,
            DiskState::Empty => 0,
        };
        let mut lost_files = files.0.lock().split_off(&end);
        let is_honest = |other| !self.config.is_byzantine(NodeId::Ledger(other));
        let others = (0..).map(FirmId).zip(&self.witnesses).filter(|&(other, _)| other != firm);
        let faulty_count =
            others.filter(|&(other, node)| node.has_lost_log || !is_honest(other)).count();
        lost_files.retain(|index, _| {
            let mut nodes = self.segment_files.iter().filter(|&(&other, _)| is_honest(other));
            nodes.all(|(_, files)| !files.0.lock().contains_key(index))
        });
        if is_honest(firm)
            && faulty_count >= curlew_beacon::get_fault_tolerance(self.witnesses.len())
        {
            self.segment_backups.entry(firm).or_default().0.lock().append(&mut lost_files);
        }
    }

    /// Restarts each ledger node that has lost a last honest copy, with that file.
    pub(crate) fn restore_segment_backups(&mut self) {
        for (firm, backup) in std::mem::take(&mut self.segment_backups) {
            if !backup.0.lock().is_empty() {
                let nodes = vec![NodeId::Ledger(firm)];
                let crash = self.begin_fault(Fault::Crash(nodes, DiskState::Current));
                self.get_segment_files(firm).0.lock().append(&mut backup.0.lock());
                self.end_fault(crash);
            }
        }
    }

    /// Requires every honest ledger node to have every segment again.
    pub(crate) fn wait_for_segment_downloads(&mut self) {
        let find_incomplete_node = |it: &Self| {
            it.servers.keys().copied().find(|&firm| {
                !it.config.is_byzantine(NodeId::Ledger(firm))
                    && it.get_segment_store(firm).count_missing_segments() > 0
            })
        };
        if !self.run_until(DOWNLOAD_TIMEOUT_MS, |it| find_incomplete_node(it).is_none()) {
            let description = format!("{:?} lacks a segment", find_incomplete_node(self));
            self.report_violation(Invariant::Quiescence, description);
        }
    }
}
