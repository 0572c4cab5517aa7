//! Pruning loses nothing, whoever is away and whatever ledger nodes send.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use curlew_api::Wait;
use curlew_crypto::Digest;
use curlew_messages::byzantine::MemberBehaviour;
use curlew_messages::certificate::{
    Certificate, HolderSignature, SegmentProof, TransactionCertificate,
};
use curlew_messages::message::Message;
use curlew_messages::segment_requests::{SegmentReply, SegmentRequest};
use curlew_messages::{AuditorId, FirmId, NodeId, codec};
use curlew_rules::Outcome;
use curlew_segments::{compress_blob, decompress_blob, may_read_blob};
use curlew_sim::{Config, DiskState, Fault, FeedBehaviour, Simulation};

use crate::support::*;

fn start_pruning_simulation() -> Simulation {
    start_with_forgers(Config::new(0, 7))
}

/// Two of the ledger nodes forge their replies.
fn start_with_forgers(config: Config) -> Simulation {
    let faulty_ledger_nodes = [0, 1].map(|firm| (FirmId(firm), FeedBehaviour::Forged)).into();
    let block_retention_ms = Some(2000);
    start_simulation(Config { block_retention_ms, faulty_ledger_nodes, ..config })
}

/// Submits payments of another member until every block so far is below the floor.
pub fn prune_blocks(simulation: &mut Simulation) {
    let height = simulation.blocks().len() as u64;
    for _ in 0..2000 {
        if simulation.get_floor().height > height + 1 {
            return;
        }
        submit_payment(simulation, OTHER_MEMBER);
        simulation.run_for(100);
    }
    panic!("the floor has not passed height {height}");
}

/// Returns 40 payments of [`MEMBER`] in 20 batches, once they have their verdicts.
fn complete_payments(simulation: &mut Simulation) -> Vec<usize> {
    let payments = Vec::from_iter((0..20).flat_map(|_| {
        simulation.run_for(60);
        simulation.submit_payments(MEMBER, 2, 0)
    }));
    payments.iter().for_each(|&payment| _ = wait_for_state(simulation, payment, Wait::Verdict));
    payments
}

fn get_certificate(simulation: &Simulation, position: u64) -> Box<Certificate<SegmentProof>> {
    match simulation.create_segment_certificate(position) {
        Some(TransactionCertificate::FromSegment(certificate)) => certificate,
        other => panic!("position {position} has the certificate {other:?}"),
    }
}

/// Checks that resubmitting `payments` returns their states and takes no position.
fn assert_recognized(simulation: &mut Simulation, payments: &[usize]) {
    // After a short isolation, a gateway is still ready when it learns of the floor.
    let has_imported =
        |it: &Simulation| it.get_index(MEMBER).get_coverage().unwrap().imported.is_some();
    assert!(simulation.run_until(TIMEOUT_MS, |it| has_imported(it) && it.is_gateway_ready(MEMBER)));
    let count_batches =
        |it: &Simulation| it.batches().values().filter(|it| it.batch.member == MEMBER).count();
    let list_states = |it: &Simulation| Vec::from_iter(payments.iter().map(|&at| it.get_state(at)));
    let expected = (count_batches(simulation), list_states(simulation));
    payments.iter().for_each(|&payment| simulation.resubmit_payment(payment));
    simulation.run_for(3000);
    assert_eq!((count_batches(simulation), list_states(simulation)), expected);
    assert!(complete_payment(simulation, MEMBER).get_outcome().is_some());
}

#[test]
fn certificate_has_endorsements_and_the_votes_of_an_auditor_that_gave_none() {
    // A segment lasts longer than the wait for the absent auditor's endorsement.
    let config = Config { block_retention_ms: Some(12_000), ..Config::new(0, 7) };
    let (mut simulation, absent) = (start_simulation(config), AuditorId(3));
    simulation.set_frame_filter(move |sender, _, frame| {
        sender != NodeId::Auditor(absent)
            || !matches!(codec::decode(frame), Ok(Message::Endorsement(..)))
    });
    complete_payments(&mut simulation);
    prune_blocks(&mut simulation);
    let signatures =
        Vec::from_iter((1..=40).flat_map(|it| get_certificate(&simulation, it).proof.signatures));
    let is_vote = |signature: &&HolderSignature| matches!(signature, HolderSignature::Vote(_));
    let (votes, endorsements): (Vec<_>, Vec<_>) = signatures.iter().partition(is_vote);
    assert!(votes.iter().any(|it| it.auditor() == absent) && endorsements.len() > votes.len());
    assert!(endorsements.iter().all(|it| it.auditor() != absent));
    assert_clean(simulation);
}

/// A segment that lacks one of the 4 votes that the ledger counted is never built.
#[test]
fn vote_with_a_noncanonical_encoding_stops_no_segment() {
    let faulty_members = [(MEMBER, MemberBehaviour::FalseOutcome)].into();
    let config = Config { block_retention_ms: Some(2000), faulty_members, ..Config::new(0, 7) };
    let mut simulation = start_simulation(config);
    let (_, position) = accept_without_verdict(&mut simulation);
    let vote = create_vote(&simulation.batches()[&position], Outcome::IllFormed);
    let mut document = serde_json::json!(vote);
    document["outcomes"]["fails_sanctions"] = serde_json::json!([]);
    let votes = [serde_json::from_value(document).unwrap(), vote, vote, vote];
    for (auditor, vote) in (0..).map(AuditorId).zip(votes) {
        let (entry, _) = sign_vote(&simulation, simulation.network(), auditor, vote);
        simulation.add_entry(entry);
    }
    simulation.run_for(5000);
    assert_eq!(simulation.batches()[&position].verdicts.get(0), Some(Outcome::IllFormed));
    assert_eq!(get_certificate(&simulation, position).claims.get_outcome(), Outcome::IllFormed);
}

#[test]
fn altered_segment_certificate_is_rejected() {
    let mut simulation = start_pruning_simulation();
    complete_payments(&mut simulation);
    simulation.run_for(5000);
    let [original, other] = [10, 40].map(|position| get_certificate(&simulation, position));
    let is_valid = |alter: fn(&mut SegmentProof, &SegmentProof)| {
        let mut proof = original.proof.clone();
        alter(&mut proof, &other.proof);
        proof.into_certificate(simulation.network(), 10).is_ok()
    };
    assert!(is_valid(|_, _| ()));
    assert!(!is_valid(|proof, _| drop(proof.signatures.pop())));
    assert!(!is_valid(|proof, _| proof.signatures[0] = proof.signatures[1].clone()));
    assert!(!is_valid(|proof, other| proof.signatures = other.signatures.clone()));
    assert!(!is_valid(|proof, other| proof.commitment = other.commitment));
    assert!(!is_valid(|proof, _| proof.settlement.batch.member = OTHER_MEMBER));
    assert!(!is_valid(|proof, _| proof.settlement.batch.block.beacon.0[0] ^= 1));
    assert!(!is_valid(|proof, _| proof.settlement.certification.header.height += 1));
    assert!(!is_valid(|proof, _| proof.settlement.segment_index ^= 1));
}

#[test]
fn auditor_endorses_only_what_it_has_signed() {
    let (mut simulation, auditor) = (start_pruning_simulation(), AuditorId(2));
    let captured = Rc::new(Cell::new(None));
    let sink = captured.clone();
    simulation.set_frame_filter(move |_, recipient, frame| {
        if let Ok(Message::GetEndorsement(_, request)) = codec::decode(frame)
            && recipient == NodeId::Auditor(auditor)
        {
            sink.set(Some(request));
        }
        true
    });
    complete_payments(&mut simulation);
    simulation.run_for(5000);
    let (request, network) = (captured.take().unwrap(), simulation.network());
    assert!(request.is_valid(network, auditor) && !request.is_valid(network, AuditorId(1)));
    let mut altered = [(); 4].map(|()| request.clone());
    altered[0].verdicts[0].outcome = Outcome::IllFormed;
    altered[1].verdicts[0].policy_version += 1;
    altered[2].verdicts.last_mut().unwrap().position += 1000;
    altered[3].reports.pop();
    assert!(altered.iter().all(|request| !request.is_valid(network, auditor)));
}

#[test]
fn auditor_that_returns_after_the_block_retention_loses_no_share() {
    let (mut simulation, auditor) =
        (start_with_forgers(Config::new(0, 7).with_substitute_firm()), AuditorId(0));
    complete_payments(&mut simulation);
    // The auditor stops after its acknowledgement, and before it has seen the batch close.
    submit_payment(&mut simulation, MEMBER);
    assert!(
        simulation.run_until(TIMEOUT_MS, |it| it.batches().get(&41).is_some_and(|it| it.is_closed))
    );
    let crash = crash_auditor(&mut simulation, auditor);
    let count_rows = move |it: &Simulation| {
        let rows = it.list_rows();
        (1..=41)
            .filter(|at| rows.get(at).is_some_and(|it| it.iter().any(|it| it.0 == auditor)))
            .count()
    };
    assert!(count_rows(&simulation) < 41);
    prune_blocks(&mut simulation);
    simulation.end_fault(crash);
    simulation.run_for(20_000);
    assert_eq!(count_rows(&simulation), 41);
    assert_eq!(simulation.get_auditor(auditor).unwrap().open_batch_count(), 0);
    assert_clean(simulation);
}

#[test]
fn floor_waits_for_a_batch_without_a_verdict_and_segments_do_not() {
    let mut simulation = start_pruning_simulation();
    let (payment, position) = accept_without_verdict(&mut simulation);
    let count_segments = |it: &mut Simulation| it.get_segment_files(FirmId(2)).0.lock().len();
    let segment_count = count_segments(&mut simulation);
    assert!(simulation.run_until(10 * TIMEOUT_MS, |it| it.blocks().len() > 400));
    assert!(count_segments(&mut simulation) > segment_count + 10);
    assert!(simulation.get_floor().height <= simulation.batches()[&position].height);
    deliver_all_frames(&mut simulation);
    let outcome = wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome();
    prune_blocks(&mut simulation);
    assert_eq!(Some(get_certificate(&simulation, position).claims.get_outcome()), outcome);
}

#[test]
fn gateway_behind_the_floor_recognizes_every_earlier_payment() {
    let crash = |disk_state| Fault::Crash(vec![GATEWAY], disk_state);
    for fault in [crash(DiskState::Empty), crash(DiskState::Old), Fault::Isolation(vec![GATEWAY])] {
        let mut simulation = start_pruning_simulation();
        let payments = complete_payments(&mut simulation);
        let fault = simulation.begin_fault(fault);
        prune_blocks(&mut simulation);
        simulation.end_fault(fault);
        assert_recognized(&mut simulation, &payments);
        assert_clean(simulation);
    }
}

#[test]
fn import_that_is_interrupted_after_any_reply_loses_no_payment() {
    let mut simulation = start_pruning_simulation();
    let payments = complete_payments(&mut simulation);
    prune_blocks(&mut simulation);
    for reply_limit in 1.. {
        let is_cut = Rc::new(Cell::new(false));
        let (sink, mut reply_count) = (is_cut.clone(), 0);
        simulation.set_frame_filter(move |sender, _, frame| match codec::decode(frame) {
            Ok(Message::SegmentReply { reply: SegmentReply::Blobs(_), .. }) => {
                reply_count += usize::from(sender > NodeId::Ledger(FirmId(1)));
                true
            }
            Ok(Message::SegmentRequest { request: SegmentRequest::Blobs(_), .. }) => {
                sink.set(reply_count >= reply_limit);
                !sink.get()
            }
            _ => true,
        });
        for disk_state in [DiskState::Empty, DiskState::Current] {
            let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], disk_state));
            simulation.end_fault(crash);
            assert!(
                simulation.run_until(TIMEOUT_MS, |it| is_cut.get() || it.is_gateway_ready(MEMBER))
            );
        }
        deliver_all_frames(&mut simulation);
        assert_recognized(&mut simulation, &payments);
        if !is_cut.get() {
            break;
        }
    }
    assert_clean(simulation);
}

/// Gives the gateway of [`MEMBER`] one blob for each request, until it is ready or has had `max_chunk_count`
/// chunks of its log. Returns those chunks.
fn import_single_blobs(simulation: &mut Simulation, max_chunk_count: usize) -> Vec<Vec<u8>> {
    let replies = Rc::<RefCell<Vec<_>>>::default();
    let (withheld, is_sending) = (replies.clone(), Rc::new(Cell::new(false)));
    let is_passed = is_sending.clone();
    simulation.set_frame_filter(move |sender, recipient, frame| match codec::decode(frame) {
        Ok(Message::SegmentReply { request_id, reply: SegmentReply::Blobs(blobs) })
            if recipient == GATEWAY && !is_passed.get() =>
        {
            withheld
                .borrow_mut()
                .extend(blobs.first().map(|blob| (sender, request_id, blob.clone())));
            false
        }
        _ => true,
    });
    let (mut chunks, end_ms) = (Vec::new(), simulation.now_ms() + TIMEOUT_MS);
    while !simulation.is_gateway_ready(MEMBER) && chunks.len() < max_chunk_count {
        assert!(simulation.now_ms() < end_ms);
        for (sender, request_id, blob) in replies.take() {
            // Only the member's gateway may read a chunk of its log.
            chunks.extend(
                (!may_read_blob(NodeId::Gateway(OTHER_MEMBER), &blob)).then(|| blob.to_vec()),
            );
            let message =
                Message::SegmentReply { request_id, reply: SegmentReply::Blobs(vec![blob]) };
            is_sending.set(true);
            simulation.send_frame(sender, GATEWAY, message.to_frame());
            is_sending.set(false);
        }
        simulation.run_for(10);
    }
    chunks
}

#[test]
fn interrupted_import_continues_after_its_last_chunk_from_a_later_segment() {
    let mut simulation =
        start_simulation(Config { block_retention_ms: Some(2000), ..Config::new(0, 7) });
    let payments = [(); 3].map(|()| complete_payments(&mut simulation)).concat();
    prune_blocks(&mut simulation);
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    simulation.end_fault(crash);
    let first_chunks = import_single_blobs(&mut simulation, 3);
    simulation.run_for(5000);
    assert!(!simulation.is_gateway_ready(MEMBER));
    // This completes a flush, which the simulator does not do periodically.
    simulation.set_flush_stall(GATEWAY, false);
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Current));
    prune_blocks(&mut simulation);
    simulation.end_fault(crash);
    let later_chunks = import_single_blobs(&mut simulation, usize::MAX);
    assert!(!later_chunks.is_empty() && later_chunks.iter().all(|it| !first_chunks.contains(it)));
    deliver_all_frames(&mut simulation);
    assert_recognized(&mut simulation, &payments);
    assert_clean(simulation);
}

#[test]
fn ledger_node_restores_missing_and_corrupt_segments() {
    let (mut simulation, firm) = (start_pruning_simulation(), FirmId(4));
    complete_payments(&mut simulation);
    prune_blocks(&mut simulation);
    let crash =
        simulation.begin_fault(Fault::Crash(vec![NodeId::Ledger(firm)], DiskState::Current));
    let files = simulation.get_segment_files(firm);
    let mut corrupt = files.0.lock()[&2].to_vec();
    corrupt[300] ^= 1;
    files.0.lock().retain(|index, _| index % 2 == 0);
    files.0.lock().insert(2, corrupt.clone().into());
    prune_blocks(&mut simulation);
    simulation.end_fault(crash);
    assert!(simulation.run_until(10 * TIMEOUT_MS, |it| {
        it.get_segment_store(firm).is_complete() && files.0.lock()[&2] != corrupt
    }));
    assert!(files.0.lock().keys().zip(0..).all(|(&actual, expected)| actual == expected));
    assert_clean(simulation);
}

/// Returns a segment's `file` with the last bit of the compressed part `index` flipped, and a valid
/// checksum.
fn alter_part(file: &[u8], index: usize) -> Vec<u8> {
    let read_offset = |at: usize| u32::from_le_bytes(file[16..].as_chunks().0[at]) as usize;
    let (start, end) = (read_offset(index), read_offset(index + 1));
    let mut content = decompress_blob(&file[start..end], usize::MAX).unwrap().to_vec();
    *content.last_mut().unwrap() ^= 1;
    let (part, mut altered) = (compress_blob(&content), file[..16].to_vec());
    for offset in (0..(read_offset(0) - 16) / 4).map(read_offset) {
        let moved = if offset > start { offset + part.len() + start - end } else { offset };
        altered.extend((moved as u32).to_le_bytes());
    }
    altered.extend([&file[read_offset(0)..start], &part, &file[end..file.len() - 32]].concat());
    altered.extend(Digest::compute("segment/file", &altered).0);
    altered
}

#[test]
fn downloaded_segment_with_a_changed_signature_or_blob_is_rejected() {
    let (mut simulation, firm) = (start_pruning_simulation(), FirmId(4));
    complete_payments(&mut simulation);
    simulation.run_for(5000);
    let index = get_certificate(&simulation, 20).proof.settlement.segment_index as u64;
    let file = simulation.get_segment_files(firm).0.lock()[&index].to_vec();
    let store = simulation.get_segment_store(firm);
    let outcomes = [alter_part(&file, 1), alter_part(&file, 2), file].map(|file| {
        let download = store.check_headers(vec![(index, file.into())]).pop().flatten().unwrap();
        store.insert_download(download, simulation.network()).unwrap()
    });
    assert_eq!(outcomes, [false, false, true]);
}

#[test]
fn listing_is_checked_while_only_a_backup_has_its_segments() {
    let mut simulation = start_pruning_simulation();
    complete_payments(&mut simulation);
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    prune_blocks(&mut simulation);
    simulation.end_fault(crash);
    complete_payment(&mut simulation, MEMBER);
    let expected = simulation.request_listing(MEMBER, 0).unwrap();
    simulation.begin_fault(Fault::Crash(list_ledger_nodes(&simulation), DiskState::Empty));
    assert_eq!(simulation.request_listing(MEMBER, 0), Some(expected));
    assert_clean(simulation);
}

#[test]
fn last_honest_copy_of_each_segment_restores_all_other_ledger_nodes() {
    let mut simulation = start_pruning_simulation();
    complete_payments(&mut simulation);
    prune_blocks(&mut simulation);
    let nodes = Vec::from_iter((2..7).map(|firm| NodeId::Ledger(FirmId(firm))));
    let crash = simulation.begin_fault(Fault::Crash(nodes, DiskState::Old));
    simulation.end_fault(crash);
    // Payments continue without any honest copy, and no node deletes a block meanwhile.
    complete_payments(&mut simulation);
    for store in (2..7).map(|firm| simulation.get_segment_store(FirmId(firm))) {
        assert!(store.count_missing_segments() > 0 && store.get_prunable_height().is_none());
    }
    simulation.end_all_faults();
    prune_blocks(&mut simulation);
    assert!(
        (2..7).all(|firm| simulation.get_segment_store(FirmId(firm)).count_missing_segments() == 0)
    );
}

#[test]
fn queued_blocks_that_a_segment_has_overtaken_show_no_missing_share() {
    let mut simulation = start_with_forgers(Config::new(0, 7).with_substitute_firm());
    simulation.run_for(1500);
    accept_without_verdict(&mut simulation);
    let auditor = NodeId::Auditor(AuditorId(0));
    // Without the new policy, `auditor` queues the later blocks.
    let withhold_policy = |simulation: &mut Simulation, delivers_answers| {
        simulation.set_frame_filter(move |_, recipient, frame| match codec::decode(frame) {
            Ok(Message::Policy { .. } | Message::PolicyDelta { .. }) => recipient != auditor,
            Ok(Message::Answers(_) | Message::EncryptedAnswers(_)) => delivers_answers,
            _ => true,
        })
    };
    withhold_policy(&mut simulation, false);
    simulation.change_policy();
    simulation.run_for(300);
    // The ledger lists the holdings at this start, while the batch is unsettled.
    let nodes = vec![NodeId::Auditor(AuditorId(1))];
    let crash = simulation.begin_fault(Fault::Crash(nodes, DiskState::Current));
    simulation.end_fault(crash);
    simulation.run_for(1500);
    let ledgers = Vec::from_iter(simulation.network().firms().map(NodeId::Ledger));
    let partition = simulation.begin_fault(Fault::OneWayPartition(ledgers, vec![auditor]));
    withhold_policy(&mut simulation, true);
    prune_blocks(&mut simulation);
    simulation.end_fault(partition);
    simulation.run_for(5000);
    simulation.set_frame_filter(|_, _, _| true);
    simulation.run_for(10_000);
    assert_eq!(simulation.list_maintenance_events().find_map(|it| it.get_loss()), None);
    assert_clean(simulation);
}

#[test]
fn final_check_takes_the_certificates_of_a_replica_that_started_from_a_segment_from_that() {
    let config = Config { block_retention_ms: Some(60_000), replica_count: 2, ..Config::new(0, 7) };
    let (replica, mut simulation) = (config.list_replicas(MEMBER)[1], start_simulation(config));
    let get_latest_segment = |it: &Simulation| it.get_index(MEMBER).get_coverage().unwrap().latest;
    while get_latest_segment(&simulation).is_none_or(|it| it.header.last_height <= 256) {
        submit_payment(&mut simulation, MEMBER);
        simulation.run_for(200);
    }
    let crash = simulation.begin_fault(Fault::Crash(vec![replica], DiskState::Empty));
    simulation.end_fault(crash);
    simulation.set_frame_filter(move |_, recipient, frame| {
        recipient != replica || !matches!(codec::decode(frame), Ok(Message::Block(_)))
    });
    simulation.run_for(1000);
    simulation.prefer_replica(Some(replica));
    assert_clean(simulation);
}

/// Returns the hidden payment, if any, at a gateway that starts from a segment while no checkpoint runs.
/// The first payment of [`MEMBER`] follows `chunk_count` payments of another member, each in its own chunk.
fn find_hidden_payment_after_import(chunk_count: usize) -> Option<String> {
    let mut config = Config { block_retention_ms: Some(1000), ..Config::new(0, 7) };
    config.schedule.checkpoint_interval_ms = 3_600_000;
    let mut simulation = start_simulation(config);
    for _ in 0..chunk_count {
        complete_payment(&mut simulation, OTHER_MEMBER);
        simulation.run_for(2500);
    }
    complete_payment(&mut simulation, MEMBER);
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    prune_blocks(&mut simulation);
    simulation.end_fault(crash);
    simulation.run_for(65_000);
    assert!(simulation.get_index(MEMBER).get_coverage().unwrap().imported.is_some());
    simulation.find_hidden_payment()
}

#[test]
fn group_without_a_verdict_is_stale_after_8_archived_chunks() {
    assert_eq!(find_hidden_payment_after_import(8), None);
}

#[test]
fn group_without_a_verdict_is_stale_after_16_archived_chunks() {
    assert_eq!(find_hidden_payment_after_import(16), None);
}

#[test]
fn group_without_a_verdict_is_stale_after_40_archived_chunks() {
    assert_eq!(find_hidden_payment_after_import(40), None);
}
