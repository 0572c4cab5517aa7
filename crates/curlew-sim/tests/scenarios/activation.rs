//! The start of the latest protocol version in an upgraded network.

use curlew_ledger::Ledger;
use curlew_messages::activation::{Activation, ReleaseAttestation};
use curlew_messages::block::Event;
use curlew_messages::entry::{EntryBody, Tag};
use curlew_messages::genesis::GENESIS_VERSION;
use curlew_messages::maintenance::day::{TimeAttestation, WallTime};
use curlew_messages::maintenance::{Approval, Motion};
use curlew_messages::shards::SessionOpening;
use curlew_messages::{FirmId, NodeId, ProtocolVersion};
use curlew_rules::MemberId;
use curlew_sim::{Config, Fixture};

use crate::ledger::Chain;
use crate::support::start_simulation;

#[test]
fn stopped_network_needs_the_attestations_of_a_quorum_for_the_latest_version() {
    let mut simulation = start_simulation(Config { genesis_version: 3, ..Config::new(0, 10) });
    let version = ProtocolVersion::LATEST.into();
    for (count, expected) in [(6, 3), (7, version)] {
        let fixture = simulation.fixture();
        let attestations = Vec::from_iter((0..count).map(FirmId).map(|firm| {
            let keystore = fixture.get_keystore(NodeId::Ledger(firm));
            ReleaseAttestation::sign(simulation.network(), version, firm, &*keystore)
        }));
        let body = EntryBody::Activation(version, Activation { firm: FirmId(0), attestations });
        simulation.add_entry(fixture.sign_entry(body));
        simulation.run_for(1000);
        let versions = simulation.network().versions();
        assert_eq!([versions.protocol_version, versions.member_version], [expected; 2], "{count}");
    }
}

#[test]
fn version_4_needs_the_attestations_of_more_than_f_ledger_nodes_in_one_entry() {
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
                ProtocolVersion::V4,
                FirmId(firm),
                &*keystore,
            )
        }));
        let body = EntryBody::Activation(
            ProtocolVersion::V4.into(),
            Activation { firm: FirmId(0), attestations },
        );
        simulation.add_entry(fixture.sign_entry(body));
        simulation.run_for(1000);
        let is_active = simulation.network().protocol_version() == ProtocolVersion::V4;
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

#[test]
fn attestations_of_version_3_start_no_later_version() {
    let mut simulation = start_simulation(Config { genesis_version: 2, ..Config::new(0, 7) });
    let fixture = simulation.fixture();
    let attestations = Vec::from_iter(fixture.network.firms().map(|firm| {
        let keystore = fixture.get_keystore(NodeId::Ledger(firm));
        ReleaseAttestation::sign(&fixture.network, ProtocolVersion::V3, firm, &*keystore)
    }));
    let activation = Activation { firm: FirmId(0), attestations };
    for (body, expected) in [
        (
            EntryBody::Activation(ProtocolVersion::V4.into(), activation.clone()),
            ProtocolVersion::V2,
        ),
        (EntryBody::ActivationV3(activation), ProtocolVersion::V3),
    ] {
        simulation.add_entry(simulation.fixture().sign_entry(body));
        simulation.run_for(1000);
        assert_eq!(simulation.network().protocol_version(), expected);
    }
}

#[test]
fn transactions_keep_the_version_under_which_they_were_ordered() {
    let mut simulation = start_simulation(Config { genesis_version: 2, ..Config::new(0, 7) });
    simulation.activate_latest_version();
    let network = simulation.network();
    for (version, expected) in ProtocolVersion::ALL.into_iter().zip([0, 1, 1, 1]) {
        assert_eq!(network.get_first_position(version), Some(expected), "{version}");
    }
    let actual = [0, 1].map(|position| network.get_version_at(position));
    assert_eq!(actual, [ProtocolVersion::V2, ProtocolVersion::LATEST]);
}

#[test]
fn entries_of_earlier_programs_have_no_effect_after_the_switch() {
    for (genesis_version, expected) in [(3, true), (GENESIS_VERSION, false)] {
        let fixture = Fixture::new(&Config { genesis_version, ..Config::new(0, 7) });
        let mut chain = Chain { ledger: Ledger::new(fixture.network.clone()), fixture, height: 0 };
        let opening = SessionOpening { member: MemberId(0), session: 1, nonce: Tag([0; 16]) };
        let approval = Approval { firm: FirmId(0), height: 0, motion: Motion::Refresh };
        let times = (0..7).map(|it| TimeAttestation { firm: FirmId(it), time: WallTime(1 << 30) });
        let bodies = [EntryBody::SessionOpening(opening), EntryBody::Approval(approval)];
        let bodies = bodies.into_iter().chain(times.map(EntryBody::Time));
        let entries = Vec::from_iter(bodies.map(|body| chain.fixture.sign_entry(body)));
        let events = chain.execute_block(0, &entries).events;
        let status = chain.ledger.get_status();
        let effects = [
            events.contains(&Event::SessionOpened(opening)),
            !status.pending_motions.is_empty(),
            status.days.estimated_time.is_some(),
        ];
        assert_eq!(effects, [expected; 3], "genesis_version is {genesis_version}");
    }
}
