use curlew_messages::roster::RosterChange;
use curlew_messages::upgrade::DisputedResult;
use curlew_messages::{AuditorId, Genesis};

use super::*;

const GENESIS: &str = include_str!("../../../../fixtures/0.3.0/genesis.json");

/// Returns the view of 10 ledger nodes, of which 3 may lie, while version 5 is prepared.
fn create_releases(create_report: impl Fn(u8) -> VersionReport) -> Releases {
    let genesis = Genesis { version: 4, ..serde_json::from_str(GENESIS).unwrap() };
    let change =
        RosterChange::ChangeProtocol { change: ProtocolChange::Prepare(5), first_position: 1 };
    let network = Network::new(genesis).unwrap().apply_changes(&[change]).unwrap();
    let reports = network.firms().map(|firm| (firm, create_report(firm.0))).collect();
    Releases::new(network.into(), reports, true)
}

#[test]
fn faulty_ledger_nodes_neither_raise_nor_lower_a_version() {
    let auditors = [0, 1, 2].map(|index| NodeId::Auditor(AuditorId(index)));
    let releases = create_releases(|firm| {
        let peers = match firm {
            ..3 => [[(auditors[0], 5), (auditors[1], 4), (auditors[2], 5)]; 2].concat(),
            _ => vec![(auditors[0], 4), (auditors[1], 5)],
        };
        VersionReport { latest_version: 4, peers, dispute: None }
    });
    assert_eq!(auditors.map(|node| releases.get_version(node)), [Some(4), Some(5), None]);
}

#[test]
fn rollback_is_advised_only_against_2f_plus_1_nodes() {
    for (counts, expected) in [
        ([7, 3], "halted at block 9, for which f08-ledger, f09-ledger, f10-ledger have"),
        ([6, 4], "change no release"),
        ([7, 0], "change no release"),
        ([2, 1], "f01-ledger, f02-ledger, f03-ledger cannot certify block 9"),
    ] {
        let releases = create_releases(|firm| {
            let digest = Digest([u8::from(firm >= counts[0]); 32]);
            let dispute = DisputedResult { height: 9, digest, is_signed: false };
            let dispute = (firm < counts[0] + counts[1]).then_some(dispute);
            VersionReport { latest_version: 4, peers: Vec::new(), dispute }
        });
        let problems = releases.to_status().problems;
        assert!(problems.len() == 1 && problems[0].contains(expected), "{counts:?}: {problems:?}");
    }
}

#[test]
fn require_is_refused_while_a_replica_is_stopped() {
    let genesis = Genesis { version: 4, ..serde_json::from_str(GENESIS).unwrap() };
    let network = Network::new(genesis).unwrap();
    let gateways = network.nodes().filter(|it| it.as_replica().is_some());
    let mut peers = Vec::from_iter(gateways.map(|it| (it, 5)));
    peers.push((NodeId::Replica(peers[0].0.as_replica().unwrap().0, ReplicaId(2)), 5));
    let report = VersionReport { latest_version: 5, peers, dispute: None };
    let reports = network.firms().map(|firm| (firm, report.clone())).collect();
    let releases = Releases::new(network.into(), reports, true).with_replica_counts(vec![3, 1]);
    let error = releases.check_gateways(5).unwrap_err().to_string();
    assert!(error.contains("unreachable: m01-g2. "), "{error}");
}
