//! The start of the latest protocol version in an upgraded network.

use curlew_messages::activation::{Activation, ReleaseAttestation};
use curlew_messages::entry::EntryBody;
use curlew_messages::{FirmId, NodeId, ProtocolVersion};
use curlew_sim::Config;

use crate::support::start_simulation;

#[test]
fn latest_version_needs_the_attestations_of_more_than_f_ledger_nodes_in_one_entry() {
    let mut simulation = start_simulation(Config { genesis_version: 2, ..Config::new(0, 10) });
    // Each pair is the named firm and the signer.
    for (pairs, expected) in [
        ([(0, 0), (1, 1), (2, 2), (2, 2)], false),
        ([(4, 4), (5, 5), (6, 6), (3, 6)], false),
        ([(0, 0), (1, 1), (2, 2), (3, 3)], true),
    ] {
        let fixture = simulation.fixture();
        let attestations = Vec::from(pairs.map(|(firm, signer)| {
            let keystore = fixture.get_keystore(NodeId::Ledger(FirmId(signer)));
            ReleaseAttestation::sign(
                &fixture.network,
                ProtocolVersion::LATEST,
                FirmId(firm),
                &*keystore,
            )
        }));
        let body = EntryBody::Activation(
            ProtocolVersion::LATEST,
            Activation { firm: FirmId(0), attestations },
        );
        simulation.add_entry(fixture.sign_entry(body));
        simulation.run_for(1000);
        let is_active = simulation.network().protocol_version() == ProtocolVersion::LATEST;
        assert_eq!(is_active, expected, "{pairs:?}");
    }
}

#[test]
fn activation_replaces_only_the_default_checkpoint_interval_of_release_0_1() {
    for (genesis_version, interval_ms, expected_ms) in
        [(1, 30_000, 15_000), (1, 40_000, 40_000), (2, 30_000, 30_000)]
    {
        let mut config = Config { genesis_version, ..Config::new(0, 7) };
        config.schedule.checkpoint_interval_ms = interval_ms;
        let mut simulation = start_simulation(config);
        simulation.activate_latest_version();
        simulation.run_for(1000);
        assert_eq!(simulation.get_status().schedule.checkpoint_interval_ms, expected_ms);
    }
}
