//! Pins the encodings of entries, events and motions with the samples of `fixtures/0.3.0/encodings`.

use std::fmt::Debug;

use curlew_messages::block::Event;
use curlew_messages::entry::EntryBody;
use curlew_messages::maintenance::Motion;
use curlew_messages::{ProtocolVersion, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/0.3.0/encodings");

struct Sample {
    bytes: Vec<u8>,
    /// The number of values of [`list_mutations`] that release 0.3.0 decodes.
    decodable_count: usize,
    description: String,
}

fn read_samples(name: &str) -> Vec<Sample> {
    let content = std::fs::read_to_string(format!("{DIRECTORY}/{name}.txt")).unwrap();
    let samples = Vec::from_iter(content.lines().map(|line| {
        let [bytes, count, description] = Vec::from_iter(line.splitn(3, ' '))[..] else {
            panic!("expected 3 columns in {line}")
        };
        Sample {
            bytes: hex::decode(bytes).unwrap(),
            decodable_count: count.parse().unwrap(),
            description: description.to_owned(),
        }
    }));
    assert!(!samples.is_empty());
    samples
}

/// Sets each byte in turn to each possible tag of a variant, and appends zeros for that variant's fields.
fn list_mutations(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    itertools::iproduct!(0..bytes.len(), 0..32).map(move |(index, tag)| {
        let mut mutation = [bytes, &[0; 256]].concat();
        mutation[index] = tag;
        mutation
    })
}

fn check_encodings<T: Debug + Serialize + DeserializeOwned>(name: &str) {
    for Sample { bytes, description, .. } in read_samples(name) {
        let value: T = codec::decode(&bytes).expect(&description);
        // Release 0.3.0 lacks this field.
        assert_eq!(format!("{value:?}").replace(", is_statement_missing: false", ""), description);
        assert_eq!(codec::encode(&value), bytes, "{description}");
    }
}

#[test]
fn every_variant_keeps_its_encoding() {
    check_encodings::<EntryBody>("entries");
    check_encodings::<Event>("events");
    check_encodings::<Motion>("motions");
}

/// A Byzantine proposer can put any bytes into a stored block. If this release decoded them and release
/// 0.3.0 did not, the block could get another result.
#[test]
fn protocol_version_3_decodes_no_later_variant_of_an_entry() {
    let is_decodable = |bytes: &Vec<u8>| {
        let result = codec::with_fields_of(ProtocolVersion::V3, || codec::decode_prefix(bytes));
        // It has no effect without the signature of an honest ledger node of this release.
        result.is_ok_and(|(body, _)| !matches!(body, EntryBody::Activation(..)))
    };
    for Sample { bytes, decodable_count, description } in read_samples("entries") {
        assert_eq!(
            list_mutations(&bytes).filter(is_decodable).count(),
            decodable_count,
            "an enum within {description} has a variant without `codec::since_v4::deserialize_variant`"
        );
    }
}
