//! What a gateway sends to ledger nodes does not depend on which payment of an anonymity set is asked about.

use std::collections::BTreeSet;
use std::fs;

use curlew::cluster::Role;
use curlew_messages::codec;
use curlew_messages::message::Message;
use curlew_messages::segment::SegmentHeader;
use curlew_messages::segment_requests::SegmentRequest;
use walkdir::WalkDir;

use crate::harness::disks::{list_nodes, prune_blocks};
use crate::harness::{Execution, TestCluster, wait_until};

const PAYMENT_COUNT: u64 = 30;

/// The requests of a gateway that have positions or blobs.
#[derive(Debug, Default, PartialEq)]
struct Traffic {
    positions: BTreeSet<u64>,
    reaudit_positions: BTreeSet<u64>,
    /// The first position of each request for proofs from segments.
    proof_requests: BTreeSet<u64>,
    /// The segment and the index of each blob.
    blobs: BTreeSet<(u64, u64)>,
}

impl Traffic {
    fn add_request(&mut self, request: Message<'_>) {
        match request {
            Message::GetEvidence(it) => self.positions.extend([it.batch + it.index as u64]),
            Message::GetBatchEvidence { batch, indices, .. } => {
                self.positions.extend(indices.iter().map(|index| batch + index as u64));
            }
            Message::GetReauditVotes(it) => self.reaudit_positions.extend([it.verdict.position]),
            Message::SegmentRequest { request, .. } => match request {
                SegmentRequest::Proof(position) => {
                    self.positions.insert(position);
                    self.proof_requests.insert(position);
                }
                SegmentRequest::Proofs(position, offsets) => {
                    self.positions.extend(offsets.iter().map(|offset| position + offset as u64));
                    self.proof_requests.insert(position);
                }
                SegmentRequest::Batches(positions) => self.positions.extend(positions),
                SegmentRequest::Blobs(ids) => {
                    self.blobs.extend(ids.iter().map(|id| (id.segment, u64::from(id.index))));
                }
                SegmentRequest::Latest => {}
                SegmentRequest::Subjects(_) => panic!("a receiver has looked up a payment id"),
            },
            Message::SwapAdviceCounter(_)
            | Message::CollectCounter(_)
            | Message::GetStatus
            | Message::GetPolicy { .. } => {}
            request => panic!("unexpected request {:x}", request.to_frame()),
        }
    }
}

/// Restarts the gateway of m02, which empties its caches, and returns its requests until `command` ends.
fn record_traffic(cluster: &TestCluster, command: &str) -> Traffic {
    let log_path = cluster.get_path("cluster/nodes/m02/node.log");
    cluster.run_command("cluster stop m02").expect_success();
    fs::write(&log_path, "").unwrap();
    let mut start = cluster.build_cluster_command("cluster start m02");
    Execution::from_command(start.env("CURLEW_LOG", "info,ledger_requests=trace")).expect_success();
    cluster.run_offline(&format!("{command} --config cluster/clients/m02.toml")).expect_success();
    cluster.run_command("cluster stop m02").expect_success();
    let mut traffic = Traffic::default();
    for line in fs::read_to_string(log_path).unwrap().lines().filter(|it| it.contains("TRACE")) {
        let frame = hex::decode(line.rsplit(' ').next().unwrap()).unwrap();
        traffic.add_request(codec::decode(&frame).unwrap());
    }
    traffic
}

/// Returns the segment and the index of the tree's root in each segment file of the ledger nodes.
fn list_tree_roots(cluster: &TestCluster) -> BTreeSet<(u64, u64)> {
    // The offsets of a file's parts follow its prefix, and the first part is the header.
    const PREFIX_LENGTH: usize = 16;
    let nodes = list_nodes(cluster, Role::Ledger);
    let entries = (nodes.iter())
        .flat_map(|node| WalkDir::new(node.data_directory().join("segments")).min_depth(2))
        .map(Result::unwrap)
        .filter(|entry| entry.file_name().to_string_lossy().parse::<u64>().is_ok());
    BTreeSet::from_iter(entries.map(|entry| {
        let file = fs::read(entry.path()).unwrap();
        let offsets = file[PREFIX_LENGTH..].as_chunks().0;
        let [start, end] = [0, 1].map(|part| u32::from_le_bytes(offsets[part]) as usize);
        let root = codec::decode::<SegmentHeader>(&file[start..end]).unwrap().tree_root;
        (root.segment, u64::from(root.index))
    }))
}

/// Returns the traffic of `command`, after checking that it is the same for each of `positions` as `{}`.
fn compare_traffic(cluster: &TestCluster, command: &str, positions: [u64; 3]) -> Traffic {
    // A new segment replaces the root of the tree, also between two reads of one run.
    let [first, others @ ..] = wait_until("three runs read the same tree", || {
        let runs =
            positions.map(|it| record_traffic(cluster, &command.replace("{}", &it.to_string())));
        let all_roots = list_tree_roots(cluster);
        let roots = runs.each_ref().map(|run| &run.blobs & &all_roots);
        roots.iter().all(|it| *it == roots[0]).then_some(runs)
    });
    others.iter().for_each(|other| assert_eq!(*other, first, "{command}"));
    first
}

#[test]
fn requests_for_own_advices_do_not_depend_on_their_receivers() {
    let cluster = TestCluster::start(1);
    // More than two anonymity sets, of which only the first has a payment to m01.
    let create_row = |id| {
        let receiver = if id == 3 { "m01" } else { "m03" };
        format!("{id},m02,{receiver},D1,C1,0.01,EUR,2027-01-07")
    };
    cluster.write_payments("p.csv", &Vec::from_iter((0..520).map(create_row)));
    cluster.run_command("submit p.csv --wait --rate 400").expect_success();
    cluster.wait_for_listing(520);
    for option in ["", "--compact"] {
        let record = |selection| {
            record_traffic(&cluster, &format!("advice create p.csv {option} {selection}"))
        };
        let [first, second] = ["--payment-id 3", "--payment-id 100"].map(record);
        assert!(!first.positions.is_empty(), "{option}");
        assert_eq!(first, second, "{option}");
        let [rare, frequent] = ["--all --counterparty m01", "--all --counterparty m03"].map(record);
        assert_eq!(rare, frequent, "{option}");
    }
}

#[test]
fn requests_to_ledger_nodes_are_equal_for_all_payments_of_an_anonymity_set() {
    let cluster = TestCluster::start(1);
    for (round, sender) in ["m01", "m03", "m01"].into_iter().enumerate() {
        let create_row = |id| format!("{round}-{id},{sender},m02,D1,C{id},5.00,EUR,2027-01-07");
        cluster.write_payments("p.csv", &Vec::from_iter((0..PAYMENT_COUNT / 3).map(create_row)));
        cluster.run_command("submit p.csv --wait --rate 30").expect_success();
        // A change of the policy ends the segment.
        cluster.write_file("list.txt", ["C1", "C2", "C3"][..=round].join("\n"));
        cluster
            .run_command("policy set --sanctions list.txt --allow-large-removal")
            .expect_success();
    }
    cluster.run_command("reaudit --rule sanctions --wait").expect_success();
    let listing = cluster.wait_for_listing(PAYMENT_COUNT as usize);
    let expected = BTreeSet::from_iter(listing.iter().map(|it| it["position"].as_u64().unwrap()));
    // Each is in another batch and another segment.
    let positions = [0, 15, 29].map(|index| listing[index]["position"].as_u64().unwrap());
    assert_eq!(compare_traffic(&cluster, "certificate {}", positions).positions, expected);

    // The gateway follows the pruning, so no download in the background adds to its traffic.
    cluster.run_command("cluster start m02").expect_success();
    prune_blocks(&cluster);
    cluster.run_command("schedule set --block-retention unlimited").expect_success();
    let compare = |command| compare_traffic(&cluster, command, positions);
    let Traffic { positions: requested, proof_requests, .. } = compare("certificate {}");
    assert!(requested.is_superset(&expected));
    assert!(
        (1..=requested.len().div_ceil(32)).contains(&proof_requests.len()),
        "{proof_requests:?}"
    );
    for command in [
        "certificate {} --rule sanctions --policy-version 4",
        "verdicts --from {} --to {}",
        "holders --position {}",
    ] {
        assert!(!compare(command).blobs.is_empty(), "{command}");
    }
}
