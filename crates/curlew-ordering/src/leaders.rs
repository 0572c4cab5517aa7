//! The leader of each view, and how long it may take.

use std::time::Duration;

/// How long a proposal may be overdue before the next leader takes over. The pacer lengthens it.
const LEADER_TIMEOUT: Duration = Duration::from_millis(150);

/// The order in which the nodes of one epoch lead.
pub struct LeaderSchedule {
    /// The epoch.
    pub epoch: u64,
    /// Each node's index, in the order of Simplex's participants.
    pub node_indices: Vec<usize>,
    /// `None` if this node only follows the epoch.
    pub own_index: Option<usize>,
}

impl LeaderSchedule {
    /// The number of nodes.
    pub fn node_count(&self) -> usize {
        self.node_indices.len()
    }

    /// The number of nodes that may be faulty.
    pub fn fault_tolerance(&self) -> usize {
        curlew_beacon::get_fault_tolerance(self.node_count())
    }

    /// The number of votes in a certificate.
    pub fn quorum(&self) -> usize {
        self.node_count() - self.fault_tolerance()
    }

    /// Leaders rotate every view, so a censor delays an entry by one view. Simplex's elector must agree.
    pub fn get_leader_index(&self, view: u64) -> usize {
        self.node_indices[(self.epoch.wrapping_add(view) % self.node_count() as u64) as usize]
    }
}

impl AsRef<Self> for LeaderSchedule {
    fn as_ref(&self) -> &Self {
        self
    }
}

/// The timeouts of Simplex, on the clock that the [`Pacer`](crate::Pacer) controls.
#[derive(Clone, Copy)]
pub struct ViewTimeouts {
    /// From the start of a view to its proposal.
    pub leader: Duration,
    /// From the start of a view to its certification.
    pub certification: Duration,
    /// A leader that has sent nothing for this long is skipped without a wait.
    pub inactivity: Duration,
}

impl ViewTimeouts {
    /// Derives the timeouts from the configured `min_block_interval`.
    pub fn new(min_block_interval: Duration) -> Self {
        let leader = min_block_interval + LEADER_TIMEOUT;
        let certification = leader + LEADER_TIMEOUT;
        Self { leader, certification, inactivity: certification + Duration::from_millis(10) }
    }
}
