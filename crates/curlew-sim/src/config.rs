//! The parameters of one simulation.

use std::collections::BTreeMap;

use curlew_messages::NodeId;
use curlew_messages::byzantine::{AuditorBehaviour, MemberBehaviour};
use curlew_messages::genesis::GENESIS_VERSION;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::{DayWindows, Schedule, VoidWindow};
use curlew_messages::shards::ReplicaId;
use curlew_messages::void::VoidTerms;
use curlew_rules::MemberId;

use crate::{AcceptanceFaults, FeedBehaviour, JobLiar, LinkConditions};

/// The network, its timing and its adversary.
#[derive(Clone, Debug)]
pub struct Config {
    /// Fixes the keys, the beacons, the payments and every delay.
    pub seed: u64,
    /// The number of auditors of each firm.
    pub auditor_counts: Vec<usize>,
    /// The firm of each auditor that may join later, in the order of admission.
    pub spare_auditor_firms: Vec<FirmId>,
    /// An auditor whose heartbeats are lost; see [`Self::with_substitute_firm`].
    pub unreported_auditor: Option<AuditorId>,
    /// The number of members in the genesis.
    pub member_count: usize,
    /// The number of gateway processes of the first member. The others have one.
    pub replica_count: usize,
    /// The number of members that may join later.
    pub spare_member_count: usize,
    /// A member that submits nothing in a random run, since its gateway may be gone before the run's
    /// last lookups.
    pub receive_only_member: Option<MemberId>,
    /// The conditions of each link between two parties.
    pub link_conditions: LinkConditions,
    /// The greatest usual random delay of a frame, on top of `link_conditions`. One frame in 100 takes
    /// up to 20 times as long.
    pub max_link_delay_ms: u64,
    /// The greatest usual duration of a disk sync or a gateway job, with the same outliers.
    pub max_work_delay_ms: u64,
    /// The time that a ledger node takes to sync a vote, and to execute a block.
    pub ledger_work_delay_ms: u64,
    /// The least time between blocks.
    pub block_interval_ms: u64,
    /// The block interval for each 1,000 transactions per second.
    pub block_interval_growth_ms: u32,
    /// The lying auditors.
    pub faulty_auditors: BTreeMap<AuditorId, AuditorBehaviour>,
    /// The auditors that lie in resharing, checkpoints and re-audits.
    pub job_liars: BTreeMap<AuditorId, JobLiar>,
    /// The cheating members.
    pub faulty_members: BTreeMap<MemberId, MemberBehaviour>,
    /// The Byzantine ledger nodes, which also drop entries and propose hostile blocks.
    pub faulty_ledger_nodes: BTreeMap<FirmId, FeedBehaviour>,
    /// The faults that are aimed at witnessed acceptance.
    pub acceptance_faults: Option<AcceptanceFaults>,
    /// The ledger's first schedule.
    pub schedule: Schedule,
    /// The ledger's first windows of days; `None` founds it with a version 1 genesis.
    pub day_windows: Option<DayWindows>,
    /// The ledger's first block retention. With `None`, the ledger nodes build no segment.
    pub block_retention_ms: Option<u64>,
    /// Whether a sole gateway with an empty index admits payments before it has imported its log.
    pub skips_logs: bool,
    /// The terms of the members that have any.
    pub void_terms: BTreeMap<MemberId, VoidTerms>,
    /// The ledger's first void window.
    pub void_window: VoidWindow,
    /// The ledger has the rules of this version until
    /// [`Simulation::activate_latest_version`](crate::Simulation::activate_latest_version).
    pub genesis_version: u32,
    /// Set only to show that a check can fail.
    pub planted_bug: Option<PlantedBug>,
}

impl Config {
    /// Returns a fast, honest network of 3 members and `firm_count` firms with one auditor each.
    pub fn new(seed: u64, firm_count: usize) -> Self {
        Self {
            seed,
            auditor_counts: vec![1; firm_count],
            spare_auditor_firms: Vec::new(),
            unreported_auditor: None,
            member_count: 3,
            replica_count: 1,
            spare_member_count: 0,
            receive_only_member: None,
            max_link_delay_ms: 5,
            max_work_delay_ms: 5,
            link_conditions: LinkConditions::default(),
            ledger_work_delay_ms: 0,
            block_interval_ms: 50,
            block_interval_growth_ms: 2,
            faulty_auditors: BTreeMap::new(),
            job_liars: BTreeMap::new(),
            faulty_members: BTreeMap::new(),
            faulty_ledger_nodes: BTreeMap::new(),
            acceptance_faults: None,
            schedule: Schedule::default(),
            day_windows: None,
            block_retention_ms: None,
            skips_logs: false,
            void_terms: BTreeMap::new(),
            void_window: VoidWindow::default(),
            genesis_version: GENESIS_VERSION,
            planted_bug: None,
        }
    }

    /// Sets a statement window of 1 s, and lets a date leave the date window after a day.
    pub fn with_short_day_windows(self) -> Self {
        let day_windows = DayWindows {
            statement_window_ms: 1000,
            past_day_count: Some(1),
            ..DayWindows::default()
        };
        Self { day_windows: Some(day_windows), ..self }
    }

    /// Adds a firm whose auditor stays suspended. It verifies a late seat, and is on no committee.
    pub fn with_substitute_firm(mut self) -> Self {
        self.unreported_auditor = Some(AuditorId(self.auditor_counts.iter().sum::<usize>() as u16));
        self.auditor_counts.push(1);
        self
    }

    /// Returns the gateway processes of `member`.
    pub fn list_replicas(&self, member: MemberId) -> Vec<NodeId> {
        let replicas = ReplicaId::list(if member.0 == 0 { self.replica_count } else { 1 });
        replicas.map(|replica| NodeId::from_replica(member, replica)).collect()
    }

    pub(crate) fn is_byzantine(&self, node: NodeId) -> bool {
        match node {
            NodeId::Auditor(auditor) => self.faulty_auditors.contains_key(&auditor),
            NodeId::Gateway(member) | NodeId::Replica(member, _) => {
                self.faulty_members.contains_key(&member)
            }
            NodeId::Ledger(firm) => self.faulty_ledger_nodes.contains_key(&firm),
            NodeId::Operator(_) | NodeId::OperatorConnection(..) => false,
        }
    }

    pub(crate) fn has_double_signers(&self) -> bool {
        self.acceptance_faults.is_some_and(|faults| faults.has_double_signers)
    }

    pub(crate) fn has_bug(&self, bug: PlantedBug) -> bool {
        self.planted_bug == Some(bug)
    }
}

/// A bug in the code that drives the state machines of nodes that count as honest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// Auditors acknowledge shares before the disk sync.
    EarlyAcknowledgement,
    /// Witnesses send their receipts without writing their logs.
    UnloggedReceipts,
    /// Auditors never erase a record.
    SkippedErasure,
    /// Auditors corrupt their answers.
    CorruptedAnswers,
    /// Auditors vote for false outcomes.
    FalseVotes,
    /// Auditors sign two outcomes for each transaction.
    DoubleVotes,
    /// Gateways write payments to their index.
    PlaintextInIndex,
    /// A restarted gateway derives other tags, so it does not recognize its payments.
    ForgottenPayments,
    /// Gateways answer lookups while they rebuild their index.
    EarlyLookup,
    /// Gateways report a pending payment as refused.
    EarlyRefusal,
    /// Gateways report a void before the ledger has it.
    EarlyVoid,
    /// Listings leave out the transactions that have no verdict.
    OmittedPending,
    /// The first gateway lists every verdict as a pass.
    FalseListing,
    /// Certificates lack one vote.
    ThreeSignatures,
    /// Gateways never report that a statement is accepted.
    UnreportedStatements,
    /// Auditors acknowledge a new row that they do not store.
    UnstoredRows,
    /// Auditors add 1 to the share of each amount that they store in a resharing.
    ChangedRecords,
    /// Auditors keep the rows of old generations.
    KeptGenerations,
    /// Restarted auditors do not have their disks checked.
    UncheckedDisks,
    /// The first auditor sends nothing to others in jobs.
    DroppedFragments,
    /// Auditors do not post in re-audits.
    IgnoredReaudits,
}
