//! Checks the record layer against that of rustls.

use std::io::{Read, Write};
use std::sync::Arc;

use curlew_crypto::SoftwareKeystore;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;

use super::*;
use crate::tls::stream::{Side, complete_handshake};
use crate::tls::{create_configs, get_server_name};

/// Returns a record layer, and the rustls connection at the other end of its session.
fn connect_to_rustls(is_client: bool) -> (RecordLayer, rustls::Connection) {
    let keystore = Arc::new(SoftwareKeystore::from_seed(&[0; 32].into()));
    let (client, server) = create_configs(keystore, Vec::new()).unwrap();
    let (mut own_end, other_end) = tokio::io::duplex(1 << 16);
    futures::executor::block_on(async {
        if is_client {
            let mut tls = UnbufferedClientConnection::new(client, get_server_name()).unwrap();
            let accept = tokio_rustls::TlsAcceptor::from(server).accept(other_end);
            let (own, other) = tokio::join!(complete_handshake(&mut tls, &mut own_end), accept);
            (own.and(tls.into_record_layer()).unwrap(), other.unwrap().into_inner().1.into())
        } else {
            let mut tls = UnbufferedServerConnection::new(server).unwrap();
            let connector = tokio_rustls::TlsConnector::from(client);
            let connect = connector.connect(get_server_name(), other_end);
            let (own, other) = tokio::join!(complete_handshake(&mut tls, &mut own_end), connect);
            (own.and(tls.into_record_layer()).unwrap(), other.unwrap().into_inner().1.into())
        }
    })
}

fn encrypt_with_rustls(tls: &mut rustls::Connection, plaintext: &[u8]) -> Vec<u8> {
    tls.set_buffer_limit(None);
    tls.writer().write_all(plaintext).unwrap();
    let mut ciphertext = Vec::new();
    while tls.wants_write() {
        tls.write_tls(&mut ciphertext).unwrap();
    }
    ciphertext
}

fn decrypt_with_rustls(tls: &mut rustls::Connection, mut ciphertext: &[u8]) -> Vec<u8> {
    let mut plaintext = Vec::new();
    while !ciphertext.is_empty() {
        tls.read_tls(&mut ciphertext).unwrap();
        tls.process_new_packets().unwrap();
        // It ends with `WouldBlock`.
        let _ = tls.reader().read_to_end(&mut plaintext);
    }
    plaintext
}

fn encrypt_parts(records: &mut RecordLayer, parts: &[&[u8]]) -> Vec<u8> {
    let mut ciphertext = Vec::new();
    records.encrypt(parts.iter().copied(), &mut ciphertext).unwrap();
    ciphertext
}

/// Decrypts `ciphertext`, which arrives in chunks of `chunk_length`, and returns the data before any error.
fn decrypt_chunks(
    records: &mut RecordLayer,
    ciphertext: &[u8],
    chunk_length: usize,
) -> (Vec<u8>, Result<(), ConnectionError>) {
    let (mut buffer, mut plaintext) = (Vec::new(), Vec::new());
    let result = ciphertext.chunks(chunk_length).try_for_each(|chunk| {
        buffer.extend(chunk);
        let append_data = |data: &[u8]| Ok(plaintext.write_all(data)?);
        records.decrypt(&mut buffer, append_data).map(<[u8]>::to_vec).map(|rest| buffer = rest)
    });
    (plaintext, result)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), cases: 32, ..Default::default() })]

    #[test]
    fn rustls_and_the_record_layer_read_each_other_across_key_updates(
        is_client: bool,
        steps in vec((vec(prop_oneof![0..3_usize, 16_380..16_390_usize, 0..40_000_usize], 0..4), 0..3), 1..6),
        chunk_length in 1..20_000_usize,
    ) {
        let (mut records, mut rustls) = connect_to_rustls(is_client);
        for (lengths, updater) in steps {
            match updater {
                0 => rustls.refresh_traffic_keys().unwrap(),
                1 => records.update_sequence_number = records.sending.sequence_number + 1,
                _ => {}
            }
            // Trailing zeros of the data are no padding.
            let create_part = |&length: &usize| Vec::from_iter((0..length).map(|it| (it % 3) as u8));
            let parts = Vec::from_iter(lengths.iter().map(create_part));
            let expected = parts.concat();
            let ciphertext = encrypt_with_rustls(&mut rustls, &expected);
            let (actual, result) = decrypt_chunks(&mut records, &ciphertext, chunk_length);
            prop_assert!(result.is_ok() && actual == expected);
            let ciphertext = encrypt_parts(&mut records, &Vec::from_iter(parts.iter().map(Vec::as_slice)));
            prop_assert!(decrypt_with_rustls(&mut rustls, &ciphertext) == expected);
        }
    }
}

#[test]
fn sending_key_changes_at_its_limit_and_on_request() {
    let (mut records, mut rustls) = connect_to_rustls(true);
    for _ in 0..3 {
        encrypt_parts(&mut records, &[b"a"]);
    }
    assert_eq!(records.sending.sequence_number, 3);
    rustls.refresh_traffic_keys().unwrap();
    decrypt_chunks(&mut records, &encrypt_with_rustls(&mut rustls, b"a"), 100).1.unwrap();
    encrypt_parts(&mut records, &[b"a"]);
    assert_eq!(records.sending.sequence_number, 1);
    records.sending.sequence_number = MAX_RECORDS_PER_KEY - 1;
    encrypt_parts(&mut records, &[&[0; 2 * MAX_CONTENT_BYTES]]);
    assert_eq!(records.sending.sequence_number, 1);
}

#[test]
fn altered_record_yields_no_data() {
    for offset in 0..HEADER_BYTES + 4 + 17 {
        let (mut records, mut rustls) = connect_to_rustls(true);
        let mut ciphertext = encrypt_with_rustls(&mut rustls, b"data");
        ciphertext[offset] ^= 1;
        // A raised length needs further bytes to fail.
        ciphertext.extend([0; 300]);
        let (plaintext, result) = decrypt_chunks(&mut records, &ciphertext, 1000);
        assert!(plaintext.is_empty() && result.is_err(), "offset {offset}");
    }
}

#[test]
fn replayed_dropped_and_reflected_records_fail() {
    for (order, expected) in [([0, 0], "0"), ([1, 0], ""), ([0, 2], "0")] {
        let (mut records, mut rustls) = connect_to_rustls(true);
        let [first, second] = [b"0", b"1"].map(|data| encrypt_with_rustls(&mut rustls, data));
        let [_, reflected] = [b"0", b"1"].map(|data| encrypt_parts(&mut records, &[data]));
        let ciphertext = order.map(|index| &[&first, &second, &reflected][index][..]).concat();
        let (plaintext, result) = decrypt_chunks(&mut records, &ciphertext, 1000);
        assert!(plaintext == expected.as_bytes() && result.is_err(), "order {order:?}");
    }
}

#[test]
fn oversized_record_fails_at_its_header_and_an_alert_closes() {
    let (mut records, mut rustls) = connect_to_rustls(false);
    assert!(decrypt_chunks(&mut records, &[23, 3, 3, 0x41, 1], 5).1.is_err());
    rustls.send_close_notify();
    let (_, result) = decrypt_chunks(&mut records, &encrypt_with_rustls(&mut rustls, b""), 100);
    assert!(matches!(result, Err(ConnectionError::Closed)));
}
