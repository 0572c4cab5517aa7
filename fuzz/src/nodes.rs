//! An arbitrary frame inserted among the recorded frames of an auditor or a gateway.

use std::sync::Arc;

use bytes::Bytes;
use curlew_api::PaymentState;
use curlew_auditor::{Auditor, StoreCommand};
use curlew_gateway::{Gateway, MemberKeys, ReplicaConfig, Request};
use curlew_indexer::index::Index;
use curlew_indexer::memory_store::MemoryStore;
use curlew_messages::block::Event;
use curlew_messages::genesis::AuditorId;
use curlew_messages::{NodeId, codec};

use crate::ledger::HISTORY;
use crate::recording::{MEMBER, RECORDING};

const AUDITOR: AuditorId = AuditorId(0);
const FRAME_INTERVAL_MS: usize = 5;

type Frames = Vec<(NodeId, Bytes)>;

/// Reads `input` as the index at which to insert a frame, the index of its sender, and the frame.
fn insert_frame(recipient: NodeId, input: &[u8]) -> Option<Frames> {
    let (&[frame_index, sender_index], frame) = input.split_first_chunk()?;
    let sender = RECORDING.fixture.network.nodes().nth(sender_index.into())?;
    let mut frames = RECORDING.list_frames(recipient);
    frames.insert(
        usize::from(frame_index).min(frames.len()),
        (sender, Bytes::copy_from_slice(frame)),
    );
    (sender != recipient).then_some(frames)
}

fn create_seeds(recipient: NodeId) -> Vec<Vec<u8>> {
    let seeds =
        (0..=u8::MAX).zip(RECORDING.list_frames(recipient)).map(|(index, (sender, frame))| {
            let sender_index = RECORDING.fixture.network.nodes().position(|node| node == sender);
            [&[index, sender_index.unwrap() as u8], &frame[..]].concat()
        });
    seeds.collect()
}

pub(crate) fn start_auditor(open_record: Option<&[u8]>) -> Option<Auditor> {
    let keystore = RECORDING.fixture.get_keystore(NodeId::Auditor(AUDITOR));
    let records = open_record.map(|record| (1, record.to_vec()));
    Auditor::new(RECORDING.fixture.network.clone(), AUDITOR, keystore, records).ok()
}

/// Delivers `frames`, or the recorded ones, and returns the open records that `auditor` stores.
pub(crate) fn run_auditor(mut auditor: Auditor, frames: Option<Frames>) -> Vec<Vec<u8>> {
    let frames = frames.unwrap_or_else(|| RECORDING.list_frames(NodeId::Auditor(AUDITOR)));
    RECORDING.fixture.network.nodes().for_each(|peer| auditor.handle_connection(peer, true));
    auditor.handle_timeout(0);
    let mut records = Vec::new();
    for (now_ms, (sender, frame)) in (0..).step_by(FRAME_INTERVAL_MS).zip(frames) {
        auditor.handle_frame(now_ms, sender, &frame);
        auditor.handle_timeout(now_ms);
        for (batch, command) in auditor.poll_store_request().unwrap_or_default().commands {
            if let StoreCommand::Put(record) = command {
                auditor.handle_stored(batch);
                records.push(record);
            }
        }
    }
    records
}

/// The auditor must be able to restart from whatever it stores.
pub fn check_auditor(input: &[u8]) -> Option<()> {
    let frames = insert_frame(NodeId::Auditor(AUDITOR), input)?;
    let records = run_auditor(start_auditor(None)?, Some(frames));
    assert!(records.iter().all(|record| start_auditor(Some(record)).is_some()));
    (!records.is_empty()).then_some(())
}

/// Each recorded frame.
pub fn create_auditor_seeds() -> Vec<Vec<u8>> {
    create_seeds(NodeId::Auditor(AUDITOR))
}

/// Delivers `frames` to a new gateway, which submits the recorded payments once it is ready.
pub(crate) fn run_gateway(store: Arc<MemoryStore>, frames: Frames) -> Gateway {
    let (network, keystore) =
        (&RECORDING.fixture.network, RECORDING.fixture.get_keystore(NodeId::Gateway(MEMBER)));
    let claims = HISTORY.iter().flat_map(|(_, result)| &result.events).filter_map(Event::get_claim);
    let opening = claims.map(|claim| claim.opening).find(|opening| opening.member == MEMBER);
    let mut gateway = Gateway::new(
        network.clone(),
        MEMBER,
        ReplicaConfig::default(),
        MemberKeys::from_first_key(keystore.clone()),
        Index::new(store),
        opening.unwrap().nonce,
    )
    .unwrap();
    network.nodes().for_each(|peer| gateway.handle_connection(peer, true));
    gateway.handle_timeout(0).unwrap();
    let mut payments = Some(RECORDING.payments.clone());
    for (now_ms, (sender, frame)) in (0..).step_by(FRAME_INTERVAL_MS).zip(frames) {
        if let Ok(message) = codec::decode(&frame) {
            gateway.handle_message(now_ms, sender, message).expect("no frame stops the gateway");
        }
        if let Some(payments) = payments.take_if(|_| gateway.check_readiness(now_ms).is_ok()) {
            gateway.start_request(now_ms, Request::SubmitPayments(payments)).unwrap();
        }
        gateway.handle_timeout(now_ms).expect("no frame stops the gateway");
        for job in gateway.poll_jobs() {
            gateway.handle_job_output(now_ms, job.run(network, &*keystore));
        }
    }
    gateway
}

/// The gateway must keep running, and every verdict must equal the plaintext evaluation.
pub fn check_gateway(input: &[u8]) -> Option<()> {
    let gateway = run_gateway(Arc::default(), insert_frame(NodeId::Gateway(MEMBER), input)?);
    RECORDING.payments.iter().try_for_each(|tagged| {
        let state = gateway.find_payment(tagged.id_tag).unwrap()?.state;
        let PaymentState::Accepted { outcome, .. } = state else { return None };
        assert_eq!(Ok(outcome?), RECORDING.policy.evaluate(&tagged.payment));
        Some(())
    })
}

/// Each recorded frame.
pub fn create_gateway_seeds() -> Vec<Vec<u8>> {
    create_seeds(NodeId::Gateway(MEMBER))
}
