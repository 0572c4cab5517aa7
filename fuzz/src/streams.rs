//! Transport frames, and the bodies of HTTP requests and responses.

use std::iter;

use curlew_api::{Advice, ListedTransaction, PaymentUpdate, VerdictEvent};
use curlew_client::fuzzing::decode_lines;
use curlew_http::fuzzing::parse_body;
use curlew_rules::{MemberId, Outcome};
use curlew_transport::fuzzing::decode_frames;

use crate::files::{create_payments_file_seeds, read_records};

const MAX_FRAME_BYTES: usize = 1000;

/// Reads `input` as a chunk length and a stream.
fn split_chunk_length(input: &[u8]) -> Option<(usize, &[u8])> {
    input.split_first().map(|(&length, stream)| (usize::from(length) + 1, stream))
}

/// The division of a stream into chunks must have no effect.
pub fn check_transport_frames(input: &[u8]) -> Option<()> {
    let (chunk_length, stream) = split_chunk_length(input)?;
    let expected = decode_frames(iter::once(stream), MAX_FRAME_BYTES);
    assert_eq!(decode_frames(stream.chunks(chunk_length), MAX_FRAME_BYTES), expected);
    assert!(expected.0.iter().all(|message| message.len() <= MAX_FRAME_BYTES));
    expected.1.then_some(())
}

/// A message, a heartbeat and an empty message.
pub fn create_transport_frames_seeds() -> Vec<Vec<u8>> {
    vec![[&[2][..], &5_u32.to_be_bytes(), b"hello", &[0xff; 4], &[0; 4]].concat()]
}

/// A stream that is valid in chunks must have the same documents as a whole.
pub fn check_client_lines(input: &[u8]) -> Option<()> {
    fn check_stream<T: serde::Serialize + serde::de::DeserializeOwned>(input: &[u8]) -> Option<()> {
        let (chunk_length, stream) = split_chunk_length(input)?;
        let documents = decode_lines::<T>(stream.chunks(chunk_length))?;
        let expected = decode_lines::<T>(iter::once(stream)).unwrap();
        assert_eq!(
            serde_json::to_value(documents).unwrap(),
            serde_json::to_value(expected).unwrap()
        );
        Some(())
    }
    check_stream::<VerdictEvent>(input).max(check_stream::<PaymentUpdate>(input))
}

/// A stream of verdicts.
pub fn create_client_lines_seeds() -> Vec<Vec<u8>> {
    let listed = ListedTransaction::new(1, MemberId(0), 1, Some(Outcome::PASS));
    let transaction = listed.to_transaction("m01".into());
    let event =
        VerdictEvent { transaction: Some(transaction), cursor: 2, reaudit_verdict_count: None };
    let line = serde_json::to_string(&event).unwrap() + "\n";
    vec![[&[7], line.repeat(2).as_bytes()].concat()]
}

/// The order of the further parties must not change the order of the screening keys, on which the
/// opening of an advice depends.
pub fn check_payment_json(input: &[u8]) -> Option<()> {
    for mut record in parse_body(str::from_utf8(input).ok()?)? {
        let expected = record.validate().ok()?;
        record.other_identifiers.reverse();
        record.other_names.reverse();
        assert!(record.validate() == Ok(expected));
    }
    Some(())
}

/// Arrays, single payments and advices.
pub fn create_payment_json_seeds() -> Vec<Vec<u8>> {
    let seeds = create_payments_file_seeds().into_iter().flat_map(|file| {
        let records = read_records(&file).unwrap();
        let advice = Advice {
            version: 1,
            position: 1,
            payment: records[0].clone(),
            opening: vec![1; 448],
            certificate: None,
            inclusion: Vec::new(),
        };
        [serde_json::to_vec(&records), serde_json::to_vec(&records[0]), serde_json::to_vec(&advice)]
    });
    seeds.map(Result::unwrap).collect()
}
