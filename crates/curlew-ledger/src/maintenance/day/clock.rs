//! The wall-clock time that a quorum of ledger nodes attests, since the ledger has no clock.

use std::collections::BTreeMap;

use curlew_messages::Network;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::day::{TimeAttestation, WallTime};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct WallClock {
    /// Each firm's latest time, with the ledger time of its attestation.
    attestations: BTreeMap<FirmId, (WallTime, u64)>,
    /// The latest time that the clocks of a quorum of firms have reached.
    pub(super) time: Option<WallTime>,
}

impl WallClock {
    pub(super) fn apply_attestation(
        &mut self,
        network: &Network,
        TimeAttestation { firm, time }: TimeAttestation,
        now_ms: u64,
    ) {
        if self.attestations.get(&firm).is_none_or(|&(known, _)| known < time) {
            self.attestations.insert(firm, (time, now_ms));
        }
        let times = self.list_times(network, 0);
        self.time = self.time.max(times.into_iter().nth_back(network.firm_quorum() - 1));
    }

    /// Returns the median of the firms' clocks at the ledger time `now_ms`. That of a quorum lies
    /// between two honest clocks. Ledger time can drift, so no rule depends on it.
    pub(super) fn estimate_time(&self, network: &Network, now_ms: u64) -> Option<WallTime> {
        let times = self.list_times(network, now_ms);
        (times.len() >= network.firm_quorum()).then(|| times[times.len() / 2])
    }

    /// Returns the current firms' times in ascending order, each advanced up to `now_ms`.
    fn list_times(&self, network: &Network, now_ms: u64) -> Vec<WallTime> {
        let attestations = network.firms().filter_map(|firm| self.attestations.get(&firm));
        let mut times = Vec::from_iter(attestations.map(|&(time, attested_ms)| {
            WallTime(time.0.saturating_add(now_ms.saturating_sub(attested_ms).div_ceil(1000)))
        }));
        times.sort_unstable();
        times
    }
}
