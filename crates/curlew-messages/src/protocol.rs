//! The protocol versions, and the ledger rules and replicated timeouts of each.
//!
//! A ledger node executes stored blocks again at each start, and must get the certified results. A
//! value in the table therefore never changes for a released version.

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
}

/// A number that is no [`ProtocolVersion`] of this release.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("protocol version is {0}, expected {min} to {max}", min = ProtocolVersion::ALL[0], max = ProtocolVersion::LATEST)]
pub struct UnknownVersion(u8);

impl ProtocolVersion {
    /// Every version that this release executes, ascending.
    pub const ALL: [Self; 3] = [Self::V2, Self::V3, Self::V4];
    /// The version of a new network, to which an upgraded one switches.
    pub const LATEST: Self = Self::ALL[Self::ALL.len() - 1];

    /// The rules and replicated timeouts of this version.
    pub const fn config(self) -> &'static ProtocolConfig {
        match self {
            Self::V2 => const { &ProtocolConfig::new(Self::V2) },
            Self::V3 => const { &ProtocolConfig::new(Self::V3) },
            Self::V4 => const { &ProtocolConfig::new(Self::V4) },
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
    ($($(#[$doc:meta])+ $name:ident: $type:ty = $first:expr $(, $since:ident => $value:expr)*;)+) => {
        /// The ledger rules and replicated timeouts of one [`ProtocolVersion`].
        #[derive(Debug, PartialEq, Eq)]
        pub struct ProtocolConfig {
            $($(#[$doc])+ pub $name: $type,)+
        }

        impl ProtocolConfig {
            const fn new(version: ProtocolVersion) -> Self {
                let mut config = Self { $($name: $first,)+ };
                $($(if version as u8 >= ProtocolVersion::$since as u8 {
                    config.$name = $value;
                })*)+
                config
            }
        }
    };
}

define_protocol_config! {
    // Blocks and entries.

    /// A block's reports, expiries and job steps are limited by the size of its result.
    bounds_result_size: bool = false, V3 => true;
    /// A ledger node signs entries with its running key until the next epoch starts.
    keeps_ledger_key_until_epoch: bool = false, V3 => true;

    // Segments.

    /// The changed ranges whose holders even a short segment may recount. Earlier releases had no bound,
    /// so the first value affects only segments that they took minutes to build, or could not build.
    min_recounted_range_count: u64 = 1024, V4 => 4;

    // Batches.

    /// The draw requires all 7 seats, and motions keep a firm that can substitute.
    has_substitutes: bool = false, V3 => true;
    /// Witnesses' receipt reports close a batch, and relayed votes and barred batches advance it.
    has_receipt_reports: bool = false, V3 => true;

    // Policies and motions.

    /// Firms approve motions and policies with `ApprovalRequest` entries, which get receipts.
    has_approval_requests: bool = false, V3 => true;

    // Auditors and firms.

    /// A motion can name a joiner that is already admitted, and withdraw a pending key rotation.
    allows_repeated_roster_changes: bool = false, V3 => true;
    /// A lost disk or corruption is recorded at once, and counts only until its repair ends.
    records_losses_at_once: bool = false, V3 => true;
    /// The ledger counts each auditor's shares, and tracks the positions that have no row.
    tracks_holdings: bool = false, V3 => true;

    // Members.

    /// A removed member drains before it stops being eligible.
    drains_members: bool = false, V3 => true;

    // Days and checkpoints.

    /// `ClockReading` entries attest the time.
    has_clock_readings: bool = false, V3 => true;
    /// Dates close in ascending order.
    closes_dates_in_order: bool = false, V3 => true;
    /// A date that is cut off keeps its policy, and the open dates get verdicts under the current one.
    has_policy_per_date: bool = false, V3 => true;
    /// A write-off can cover statements and closed dates, and its census covers undecided rows.
    has_extended_write_offs: bool = false, V3 => true;

    // Resharing.

    /// Reports of inconsistent holders, failed tags and broken links feed the fault table.
    attributes_job_faults: bool = false, V3 => true;
    /// Campaigns are queued by failures and age, and jobs are sized and timed for their receivers.
    schedules_campaigns_fairly: bool = false, V3 => true;
    /// Rows that cannot move are recorded by position, and their drain or repair is repeated.
    tracks_stranded_rows: bool = false, V3 => true;

    // Re-audits.

    /// A re-audit records its stranded and expired payments, and holds back the end of retention.
    tracks_reaudit_gaps: bool = false, V3 => true;
    /// A re-audit yields to a checkpoint's repair, and does not wait for unresponsive auditors.
    preempts_reaudits: bool = false, V3 => true;
    /// A re-audit's summary needs the signatures of 7 firms.
    requires_seven_summary_signers: bool = false, V3 => true;
}
