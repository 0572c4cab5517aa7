//! The wall-clock time that a quorum of ledger nodes attests, since the ledger has no clock.

use std::collections::BTreeMap;

use curlew_messages::Network;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::day::{TimeAttestation, WallTime};
use serde::{Deserialize, Serialize};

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
