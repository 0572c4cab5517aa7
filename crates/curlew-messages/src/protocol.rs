//! The protocol versions, and the ledger rules and replicated timeouts of each.
//!
//! A ledger node executes stored blocks again at each start, and must get the certified results. A
//! value in the table therefore never changes for a released version.

use curlew_rules::KeyEncoding;
use serde::{Deserialize, Serialize};

/// A set of ledger rules, and the format of the ledger's snapshots under them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "u8", try_from = "u8")]
pub enum ProtocolVersion {
    /// Release 0.2.0. An idle ledger of release 0.1.0 continues under it.
    V2 = 2,
    /// Release 0.3.0.
    V3 = 3,
    /// Release 0.4.0.
    V4 = 4,
    /// Release 0.5.0.
    V5 = 5,
    /// The example of a later release.
    #[cfg(feature = "next-protocol")]
    V6 = 6,
}

/// A number that is no [`ProtocolVersion`] of this release.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("protocol version is {0}, expected {min} to {max}", min = ProtocolVersion::ALL[0], max = ProtocolVersion::LATEST)]
pub struct UnknownVersion(u8);

impl ProtocolVersion {
    /// Every version that this release executes, ascending.
    pub const ALL: [Self; 4 + cfg!(feature = "next-protocol") as usize] = [
        Self::V2,
        Self::V3,
        Self::V4,
        Self::V5,
        #[cfg(feature = "next-protocol")]
        Self::V6,
    ];
    /// The version of a new network, to which an upgraded one switches.
    pub const LATEST: Self = Self::ALL[Self::ALL.len() - 1];
    /// The first version that a network leaves without a stop.
    pub const FIRST_ROLLING: Self = Self::V4;

    /// Returns the version with `number`, or [`Self::LATEST`] in place of a later one.
    pub(crate) fn from_number(number: u8) -> Self {
        Self::ALL.into_iter().find(|&it| it as u8 >= number).unwrap_or(Self::LATEST)
    }

    /// The rules and replicated timeouts of this version.
    pub const fn config(self) -> &'static ProtocolConfig {
        match self {
            Self::V2 => const { &ProtocolConfig::new(Self::V2) },
            Self::V3 => const { &ProtocolConfig::new(Self::V3) },
            Self::V4 => const { &ProtocolConfig::new(Self::V4) },
            Self::V5 => const { &ProtocolConfig::new(Self::V5) },
            #[cfg(feature = "next-protocol")]
            Self::V6 => const { &ProtocolConfig::new(Self::V6) },
        }
    }
}

impl From<ProtocolVersion> for u8 {
    fn from(version: ProtocolVersion) -> Self {
        version as u8
    }
}

impl TryFrom<u8> for ProtocolVersion {
    type Error = UnknownVersion;

    fn try_from(number: u8) -> Result<Self, UnknownVersion> {
        Self::ALL.into_iter().find(|&it| it as u8 == number).ok_or(UnknownVersion(number))
    }
}

impl std::fmt::Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (*self as u8).fmt(formatter)
    }
}

/// Defines [`ProtocolConfig`] from rows of the form `name: type = first value, V4 => later value;`.
macro_rules! define_protocol_config {
    ($($(#[$doc:meta])+ $name:ident: $type:ty = $first:expr $(, $(#[$condition:meta])? $since:ident => $value:expr)*;)+) => {
        /// The ledger rules and replicated timeouts of one [`ProtocolVersion`].
        #[derive(Debug, PartialEq, Eq)]
        pub struct ProtocolConfig {
            $($(#[$doc])+ pub $name: $type,)+
        }

        impl ProtocolConfig {
            const fn new(version: ProtocolVersion) -> Self {
                let mut config = Self { $($name: $first,)+ };
                $($($(#[$condition])? if version as u8 >= ProtocolVersion::$since as u8 {
                    config.$name = $value;
                })*)+
                config
            }
        }
    };
}

define_protocol_config! {
    // Blocks and entries.

    /// `SessionOpening`, `Approval` and `Time` entries take effect. No current program sends them.
    applies_superseded_entries: bool = true, V4 => false;
    /// A block's reports, expiries and job steps are limited by the size of its result.
    bounds_result_size: bool = false, V3 => true;
    /// A ledger node signs entries with its running key until the next epoch starts.
    keeps_ledger_key_until_epoch: bool = false, V3 => true;
    /// While an upgrade is prepared, each block at a multiple of this height has a digest of the state.
    state_digest_interval_blocks: u64 = 64;

    // Segments.

    /// The changed ranges whose holders even a short segment may recount. Earlier releases had no bound,
    /// so the first value affects only segments that they took minutes to build, or could not build.
    min_recounted_range_count: u64 = 1024, V4 => 4;

    // Batches.

    /// How much longer a transaction with fewer than 4 holders waits for the seals of absent witnesses. Listings
    /// end at it meanwhile, so this must leave later verdicts within their 60 s.
    seal_timeout_ms: u64 = 20_000;
    /// The draw requires all 7 seats, and motions keep a firm that can substitute.
    has_substitutes: bool = false, V3 => true;
    /// So does the draw of a network that has no firm for a substitute.
    always_requires_all_seats: bool = false, V4 => true;
    /// Witnesses' receipt reports close a batch, and relayed votes and barred batches advance it.
    has_receipt_reports: bool = false, V3 => true;
    /// Witnesses confirm a batch's votes, and an epoch waits until they have sealed those receipts.
    has_vote_receipts: bool = false, V4 => true;
    /// Payments can be voided. Tombstones have batches of their own, and a checkpoint takes several windows.
    has_voids: bool = false, V4 => true;
    /// A void window or a statement window ends when ledger time and the clocks of `f + 1` ledger nodes have passed it.
    has_window_timers: bool = false, V5 => true;
    /// A gateway fetches its member's sent totals after each checkpoint.
    serves_group_totals: bool = false, V4 => true;

    // Screening.

    /// The keys that a gateway derives for a payment.
    key_encoding: KeyEncoding = KeyEncoding::V2, V3 => KeyEncoding::V3, V4 => KeyEncoding::V4, V5 => KeyEncoding::V5;

    // Policies and motions.

    /// How long an approval counts, in confirmed ledger time.
    approval_lifetime_ms: u64 = 7 * 24 * 3_600_000;
    /// How long after its end a refresh is the one that a firm means if it has not seen it.
    late_refresh_period_ms: u64 = 24 * 3_600_000;
    /// Firms approve motions and policies with `ApprovalRequest` entries, which get receipts.
    has_approval_requests: bool = false, V3 => true;
    /// A request repeats a decided re-audit without a range only under the same window.
    compares_reaudit_windows: bool = false, V5 => true;

    // Auditors and firms.

    /// Slow auditors are suspended only while this many firms stay eligible.
    min_firm_count_without_slow_auditors: usize = 10;
    /// An auditor gets no penalty for the batches of an outage that close after its return.
    excuses_outages: bool = false, V4 => true;
    /// A penalty ends, a lagging auditor is drawn and a skipped leader proposes when payments need them.
    lifts_exclusions: bool = false, V5 => true;
    /// Slow auditors count toward the limit of the suspensions that members' batches can cause.
    limits_slow_auditors: bool = false, V5 => true;
    /// Each block names the auditors that are suspended only as slow.
    announces_slow_auditors: bool = false, V5 => true;
    /// A removal keeps 10 firms, and an unforced loss keeps active auditors in 9.
    guards_firm_counts: bool = false, V4 => true;
    /// A motion can name a joiner that is already admitted, and withdraw a pending key rotation.
    allows_repeated_roster_changes: bool = false, V3 => true;
    /// A lost disk or corruption is recorded at once, and counts only until its repair ends.
    records_losses_at_once: bool = false, V3 => true;
    /// An old disk that its operator has not accepted is refused if its loss could strand a row.
    refuses_old_disks: bool = false, V4 => true;
    /// It is also refused unless its auditor finds the disk with its latest shares overwritten.
    refuses_disk_copies: bool = false, V5 => true;
    /// Campaigns move the decided transactions of a stuck batch, which its holders then archive.
    moves_rows_of_stuck_batches: bool = false, V5 => true;
    /// A stranded row can be written off, and a loss leaves the record once its stranded rows are gone.
    resolves_stranded_rows: bool = false, V5 => true;
    /// An auditor's start ends the reports of its broken links.
    forgets_links_at_restart: bool = false, V5 => true;
    /// An evicted auditor that takes part in a retry as a holder gets a new seat only if it cannot be spared.
    denies_seats_to_evicted: bool = false, V5 => true;
    /// If not all suspects can be spared, those with the most conflicts in the fault table get no new seat.
    denies_seats_to_likeliest_suspects: bool = false, V5 => true;
    /// The ledger counts each auditor's shares, and tracks the positions that have no row.
    tracks_holdings: bool = false, V3 => true;
    /// A drained leaver retires only on its own report that it holds no needed row.
    retires_on_vault_report: bool = false, V4 => true;

    // Members.

    /// A removed member drains before it stops being eligible.
    drains_members: bool = false, V3 => true, V4 => false;
    /// The ledger keeps the number of each member's gateway processes.
    counts_replicas: bool = false, V4 => true;
    /// A removed member receives payments up to a last date.
    has_last_dates: bool = false, V4 => true;
    /// A new limit row for a removed member and `*` replaces its kept rows for single members.
    replaces_leavers_pair_rows: bool = false, V5 => true;

    // Days and checkpoints.

    /// How long the rest of a committee has to post after the first abort or the sixth vote.
    checkpoint_last_post_timeout_ms: u64 = 1000;
    /// How long a step waits for slow auditors in a congested network, where a retry only adds load.
    checkpoint_congested_timeout_ms: u64 = 60_000;
    /// An unresponsive committee member delays the first attempt by this much, and each later one by 1 s more.
    checkpoint_receive_timeout_ms: u64 = 5000;
    /// Replaces `checkpoint_receive_timeout_ms` in a congested network.
    checkpoint_congested_receive_timeout_ms: u64 = 15_000;
    /// The limit to which further attempts raise the receive timeout.
    checkpoint_max_receive_timeout_ms: u64 = 60_000;
    /// How long a checkpoint waits for a repair before it tries again with whoever is then available.
    checkpoint_repair_timeout_ms: u64 = 60_000;
    /// The time between two censuses. It exceeds two retransmissions of a holder's answers and votes.
    census_interval_ms: u64 = 10_000;
    /// `ClockReading` entries attest the time.
    has_clock_readings: bool = false, V3 => true;
    /// A step of the attested time of over a day cuts off no date until it is confirmed.
    confirms_clock_steps: bool = false, V4 => true;
    /// So does a step that exceeds a day together with the recent ones.
    sums_clock_steps: bool = false, V5 => true;
    /// Dates close in ascending order.
    closes_dates_in_order: bool = false, V3 => true;
    /// A date that is cut off keeps its policy, and the open dates get verdicts under the current one.
    has_policy_per_date: bool = false, V3 => true;
    /// A write-off can cover statements and closed dates, and its census covers undecided rows.
    has_extended_write_offs: bool = false, V3 => true;
    /// A statement that follows a missing one is marked, since its opening balance is not compared.
    marks_uncompared_openings: bool = false, V4 => true;
    /// Such a statement is compared with the last filed one and the flows since, and a signed verdict states that
    /// its statement is missing. Gateways read both, so this follows the member version.
    bridges_missing_statements: bool = false, V5 => true;
    /// If the runs disagree although a dealer is left out, reported corruption is repaired at once, away from that dealer.
    repairs_corruption_early: bool = false, V4 => true;
    /// A checkpoint's repair that goes on to exclude a firm has no backoff.
    retries_exclusions_at_once: bool = false, V4 => true;
    /// Later checkpoints leave out the same dealers until an attempt fails, if that required no repair.
    keeps_dealer_exclusions: bool = false, V4 => true;
    /// If no single firm explains why the runs disagree, the committee names the holders of the inconsistent rows.
    locates_inconsistent_holders: bool = false, V5 => true;
    /// An attempt at a checkpoint takes the payments up to its start, also if it is a retry.
    extends_checkpoint_retries: bool = false, V5 => true;
    /// A policy with the daily limits of its predecessor causes no new daily verdicts. It follows the member version.
    keeps_daily_verdicts: bool = false, V5 => true;
    /// While a checkpoint is blocked, partial ones judge the groups whose rows can be folded. It follows the member version.
    has_partial_checkpoints: bool = false, V5 => true;
    /// The most partitions among which a committee divides its comparisons. Each takes about 60 MB.
    max_comparison_partition_count: usize = 1, V5 => 16;

    // Resharing.

    /// Each failed job moves its campaign back by this much in the queue of starved campaigns.
    failed_job_penalty_ms: u64 = 30_000;
    /// The limit of the sum of a campaign's penalties.
    max_campaign_penalty_ms: u64 = 600_000;
    /// A campaign that has had no job for this long is starved, and goes first whatever its priority.
    starvation_timeout_ms: u64 = 30_000;
    /// Missing seats are collected for this long, so that an outage starts few campaigns.
    missing_seat_delay_ms: u64 = 5000;
    /// Reports of inconsistent holders, failed tags and broken links feed the fault table.
    attributes_job_faults: bool = false, V3 => true;
    /// Campaigns are queued by failures and age, and jobs are sized and timed for their receivers.
    schedules_campaigns_fairly: bool = false, V3 => true;
    /// Rows that cannot move are counted exactly, and their repair is repeated when a disk returns.
    tracks_stranded_rows: bool = false, V3 => true;
    /// A drain records the positions of such rows, waits for absent leavers, and can be repeated.
    repeats_drains: bool = false, V3 => true, V4 => false;
    /// A row moves as `unverified` if its tag checks have given no result for long.
    moves_rows_after_aborts: bool = true, V4 => false;
    /// A large job checks sums over all its rows, and checks each row only if that fails.
    checks_reshared_sums: bool = false, V4 => true;
    /// How long a campaign skips that check after it has failed, since a liar can make it time out.
    sum_check_pause_ms: u64 = 60_000;
    /// The most separate ranges of transactions, and of totals, in a repair of corruption or of missing seats.
    max_repair_range_count: usize = 1, V4 => 64;
    /// During the repair of a loss, such a repair first moves the rows that lack a further holder.
    has_early_repair_passes: bool = false, V4 => true;
    /// The most jobs of one campaign, if they do not slow each other down.
    max_reshare_job_count: u64 = 4, V4 => 16;
    /// Whether the move rate limits campaigns while payments arrive.
    paces_resharing: bool = false, V4 => true;

    // Re-audits.

    /// The wait for votes. It exceeds the deadlines of all rounds of the authentication and of one circuit.
    reaudit_vote_timeout_ms: u64 = 45_000;
    /// A resharing that takes longer is cancelled, so that the rows that it moved get their verdicts.
    reaudit_repair_timeout_ms: u64 = 120_000;
    /// Only itemized jobs attribute faults, so all jobs are itemized for this long after a summary fails.
    reaudit_itemized_period_ms: u64 = 120_000;
    /// After preemptions for this long, in which no job has run to its end, a retry keeps its lock.
    reaudit_max_preemption_period_ms: u64 = 120_000;
    /// For each rule, the most ranges whose latest re-audit the ledger remembers: one or two for each 131,072 positions.
    max_baseline_range_count: usize = usize::MAX, V4 => 32_768;
    /// A re-audit records its stranded and expired payments, and holds back the end of retention.
    tracks_reaudit_gaps: bool = false, V3 => true;
    /// A re-audit yields to a checkpoint's repair, and does not wait for unresponsive auditors.
    preempts_reaudits: bool = false, V3 => true;
    /// The move rate also limits re-audits, and the resharing that they request, while payments arrive.
    paces_reaudits: bool = false, V5 => true;
    /// A re-audit's summary needs the signatures of 7 firms.
    requires_seven_summary_signers: bool = false, V3 => true;

    // The example of a later release.

    /// The ledger counts its batches, and states the count in each block that orders one.
    counts_batches: bool = false, #[cfg(feature = "next-protocol")] V6 => true;
}
