//! The wall-clock time that a quorum of ledger nodes attests, since the ledger has no clock.

use std::collections::BTreeMap;

use curlew_rules::SettlementDate;
use serde::{Deserialize, Serialize};

use crate::{FirmId, Network};

/// States that a ledger node's clock has reached a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeAttestation {
    /// The firm of the ledger node.
    pub firm: FirmId,
    /// The time.
    pub time: WallTime,
}

/// Minutes since 1970-01-01 00:00 UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WallTime(pub u64);

impl WallTime {
    const MINUTES_PER_DAY: u64 = 24 * 60;

    /// Returns the time that is `minutes` after 00:00 UTC of `date`.
    pub fn from_date(date: SettlementDate, minutes: u64) -> Self {
        Self(u64::from(date.0) * Self::MINUTES_PER_DAY + minutes)
    }

    /// Returns the date in UTC.
    pub fn to_date(self) -> SettlementDate {
        SettlementDate(u16::try_from(self.0 / Self::MINUTES_PER_DAY).unwrap_or(u16::MAX))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct WallClock {
    attested_times: BTreeMap<FirmId, WallTime>,
    /// The latest time that the clocks of a quorum of firms have reached.
    pub(super) time: Option<WallTime>,
}

impl WallClock {
    pub(super) fn apply_attestation(&mut self, network: &Network, attestation: TimeAttestation) {
        let known = self.attested_times.entry(attestation.firm).or_insert(attestation.time);
        *known = attestation.time.max(*known);
        let times = network.firms().filter_map(|firm| self.attested_times.get(&firm).copied());
        let mut times = Vec::from_iter(times);
        times.sort_unstable();
        self.time = self.time.max(times.into_iter().nth_back(network.firm_quorum() - 1));
    }
}
