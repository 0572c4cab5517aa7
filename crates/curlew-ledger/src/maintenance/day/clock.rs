//! The wall-clock time that a quorum of ledger nodes attests, since the ledger has no clock.

use std::collections::BTreeMap;

use curlew_messages::Network;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::day::{ClockReading, TimeAttestation, WallTime};
use serde::{Deserialize, Serialize};

use crate::Instant;

/// A reading is void after this many blocks, so no proposer can collect the wrong times of several nodes.
const MAX_READING_AGE_BLOCKS: u64 = 64;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct WallClock {
    /// Each firm's latest time, with the ledger time of its attestation.
    attestations: BTreeMap<FirmId, (WallTime, u64)>,
    /// The latest time that the clocks of a quorum of firms have reached.
    pub(super) time: Option<WallTime>,
    /// The [`ClockReading::height`] of each of `attestations`, unless it is 0.
    #[serde(with = "curlew_messages::codec::since_v3")]
    heights: BTreeMap<FirmId, u64>,
}

impl WallClock {
    pub(super) fn apply_attestation(
        &mut self,
        network: &Network,
        ClockReading { height, attestation: TimeAttestation { firm, time } }: ClockReading,
        now: Instant,
    ) {
        let recent_heights = now.height.saturating_sub(MAX_READING_AGE_BLOCKS)..now.height;
        let known_height = self.heights.get(&firm).copied().unwrap_or(0);
        if (height == 0 || recent_heights.contains(&height))
            && self
                .attestations
                .get(&firm)
                .is_none_or(|&(known, _)| (known_height, known) < (height, time))
        {
            self.attestations.insert(firm, (time, now.time_ms));
            self.heights.extend((height > 0).then_some((firm, height)));
        }
        let times = self.list_times(network, 0);
        self.time = self.time.max(times.into_iter().nth_back(network.firm_quorum() - 1));
    }

    pub(super) fn has_attestations(&self) -> bool {
        !self.attestations.is_empty()
    }

    /// Returns the median of the firms' clocks at the ledger time `now_ms`. That of a quorum lies
    /// between two honest clocks. Ledger time can drift, so no rule depends on it.
    pub(super) fn estimate_time(&self, network: &Network, now_ms: u64) -> Option<WallTime> {
        let times = self.list_times(network, now_ms);
        (times.len() >= network.firm_quorum()).then(|| times[times.len() / 2])
    }

    /// Returns the current firms' times in ascending order, each advanced up to `now_ms`.
    fn list_times(&self, network: &Network, now_ms: u64) -> Vec<WallTime> {
        let mut times =
            Vec::from_iter(self.list_clock_times(network, now_ms).map(|(_, time)| time));
        times.sort_unstable();
        times
    }

    /// Returns each current firm's time, advanced up to `now_ms`.
    pub(super) fn list_clock_times(
        &self,
        network: &Network,
        now_ms: u64,
    ) -> impl Iterator<Item = (FirmId, WallTime)> {
        network.firms().filter_map(move |firm| {
            let &(time, attested_ms) = self.attestations.get(&firm)?;
            let elapsed_seconds = now_ms.saturating_sub(attested_ms).div_ceil(1000);
            Some((firm, WallTime(time.0.saturating_add(elapsed_seconds))))
        })
    }
}
