//! The protocol's binary encodings, certificates and the genesis.

use std::sync::Arc;

use curlew_crypto::Digest;
use curlew_indexer::index::{BatchRecord, PaymentRow, Table};
use curlew_indexer::memory_store::MemoryStore;
use curlew_messages::block::BlockResult;
use curlew_messages::certificate::Certificate;
use curlew_messages::codec::Stored;
use curlew_messages::entry::Entry;
use curlew_messages::message::Message;
use curlew_messages::{Draw, Network, NodeId, codec};
use curlew_store::StoredShares;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::check_round_trips;
use crate::ledger::{HISTORY, restore_ledger};
use crate::nodes::{run_auditor, run_gateway, start_auditor};
use crate::recording::{MEMBER, RECORDING};

/// Reads `input` as each type of message and stored record.
pub fn check_protocol_codec(input: &[u8]) -> Option<()> {
    let transcoders: [fn(&[u8]) -> _; _] = [
        |bytes| Some(codec::decode::<Message>(bytes).ok()?.to_frame().into()),
        |bytes| Some(codec::encode(&codec::decode::<Entry>(bytes).ok()?)),
        |bytes| Some(BlockResult::from_stored(bytes).ok()?.to_stored()),
        |bytes| Some(restore_ledger(&RECORDING.fixture, bytes)?.to_snapshot()),
        |bytes| Some(StoredShares::from_stored(bytes).ok()?.to_stored()),
        |bytes| Some(BatchRecord::from_stored(bytes).ok()?.to_stored()),
        |bytes| Some(PaymentRow::from_stored(bytes).ok()?.to_stored()),
    ];
    if start_auditor(Some(input)).is_some() {
        assert!(StoredShares::from_stored(input).is_ok());
    }
    check_round_trips(input, &transcoders)
}

/// Everything that the recorded nodes sent and stored.
pub fn create_protocol_codec_seeds() -> Vec<Vec<u8>> {
    let store = Arc::<MemoryStore>::default();
    run_gateway(store.clone(), RECORDING.list_frames(NodeId::Gateway(MEMBER)));
    let mut seeds = run_auditor(start_auditor(None).unwrap(), None);
    let rows = store.lock_rows().clone().into_iter();
    seeds.extend(rows.filter(|(key, _)| key.0 != Table::Progress).map(|(_, row)| row));
    seeds.extend(RECORDING.frames.iter().map(|(.., frame)| frame.to_vec()));
    seeds.extend(RECORDING.blocks.iter().flatten().map(|entry| entry.to_vec()));
    seeds.extend(HISTORY.iter().flat_map(|(state, result)| [state.clone(), result.to_stored()]));
    seeds
}

/// Reads `input` as JSON, or in the binary encoding, whose mutations are more often well-formed.
pub(crate) fn decode_json_or_binary<T: DeserializeOwned>(input: &[u8]) -> Option<T> {
    serde_json::from_slice(input).or_else(|_| codec::decode(input)).ok()
}

pub(crate) fn encode_json_and_binary(value: &impl Serialize) -> Vec<Vec<u8>> {
    vec![serde_json::to_vec(value).unwrap(), codec::encode(value)]
}

/// Without the keys, a certificate that verifies can only state the recorded verdicts.
pub fn check_certificate(input: &[u8]) -> Option<()> {
    let certificate: Certificate = decode_json_or_binary(input)?;
    let network = &RECORDING.fixture.network;
    let claims = certificate.proof.derive_claims(network, certificate.claims.position).ok()?;
    let expected = &RECORDING.certificate.claims;
    assert_eq!(
        (claims.position, claims.well_formed, claims.counterparty_limit, claims.sanctions),
        (expected.position, expected.well_formed, expected.counterparty_limit, expected.sanctions)
    );
    certificate.verify(network.genesis()).ok().map(|_| ())
}

/// The recorded certificate.
pub fn create_certificate_seeds() -> Vec<Vec<u8>> {
    encode_json_and_binary(&RECORDING.certificate)
}

/// In a valid genesis, each key identifies its node and a committee spans 7 firms.
pub fn check_genesis(input: &[u8]) -> Option<()> {
    let genesis = decode_json_or_binary(input)?;
    let network = Network::new(genesis).ok()?;
    for node in network.nodes() {
        assert_eq!(network.find_node(network.get_public_key(node).unwrap()), Some(node));
    }
    let committee = Draw::new(&network, Digest([1; 32]), &[]).get_committee(1);
    let auditors = &network.genesis().auditors;
    let mut firms: Vec<_> =
        committee.seats().map(|(_, id)| auditors[usize::from(id.0)].firm).collect();
    firms.sort();
    assert!(firms.is_sorted_by(|first, second| first < second));
    Some(())
}

/// The recorded genesis.
pub fn create_genesis_seeds() -> Vec<Vec<u8>> {
    encode_json_and_binary(RECORDING.fixture.network.genesis())
}
