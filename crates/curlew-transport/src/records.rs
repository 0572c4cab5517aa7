//! The TLS 1.3 record protocol (RFC 8446, section 5) of an established session.
//!
//! rustls runs the handshake and the key schedule. Its own record layer allocates and copies each
//! record up to three times, so this one encrypts and decrypts in the caller's buffer. See journal/link-cost.md.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::crypto::cipher::{self, Iv};
use rustls::kernel::KernelConnection;
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage};

use crate::error::ConnectionError;

pub(crate) const HEADER_BYTES: usize = 5;
const MAX_CONTENT_BYTES: usize = 1 << 14;
/// The content, its type, padding and the tag (section 5.2).
const MAX_BODY_BYTES: usize = MAX_CONTENT_BYTES + 256;
/// The start of every protected record: the outer type `application_data` and the legacy version.
const HEADER_PREFIX: [u8; 3] = [APPLICATION_DATA, 3, 3];

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// The two `KeyUpdate` messages (section 4.6.3).
const UPDATE_NOT_REQUESTED: &[u8] = &[24, 0, 0, 1, 0];
const UPDATE_REQUESTED: &[u8] = &[24, 0, 0, 1, 1];

/// Half of rustls's limit for AES-GCM, which is below the 2^24.5 records of section 5.5.
const MAX_RECORDS_PER_KEY: u64 = 1 << 23;

/// Derives the next traffic secrets (section 7.2), for a client or a server.
pub(crate) trait KeySchedule: Send {
    fn update_sending_key(&mut self) -> Result<(u64, ConnectionTrafficSecrets), Error>;
    fn update_receiving_key(&mut self) -> Result<(u64, ConnectionTrafficSecrets), Error>;
}

impl<Side: Send> KeySchedule for KernelConnection<Side> {
    fn update_sending_key(&mut self) -> Result<(u64, ConnectionTrafficSecrets), Error> {
        self.update_tx_secret()
    }

    fn update_receiving_key(&mut self) -> Result<(u64, ConnectionTrafficSecrets), Error> {
        self.update_rx_secret()
    }
}

/// The key of one direction.
struct TrafficKey {
    key: LessSafeKey,
    iv: Iv,
    sequence_number: u64,
}

impl TrafficKey {
    fn new((sequence_number, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("the provider has one cipher suite")
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("the key has 16 bytes");
        Self { key: LessSafeKey::new(key), iv, sequence_number }
    }

    /// Returns the nonce of the next record (section 5.3).
    fn take_nonce(&mut self) -> Nonce {
        let nonce = cipher::Nonce::new(&self.iv, self.sequence_number);
        self.sequence_number += 1;
        Nonce::assume_unique_for_key(nonce.0)
    }

    /// Turns `buffer[start..]`, which is the space for a header and then the content, into a record.
    fn seal_record(&mut self, buffer: &mut Vec<u8>, start: usize, content_type: u8) {
        buffer.push(content_type);
        let (header, body) = buffer[start..].split_at_mut(HEADER_BYTES);
        let length = (body.len() + AES_128_GCM.tag_len()) as u16;
        header[..3].copy_from_slice(&HEADER_PREFIX);
        header[3..].copy_from_slice(&length.to_be_bytes());
        let nonce = self.take_nonce();
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), body);
        buffer.extend_from_slice(tag.expect("a record is within the cipher's limit").as_ref());
    }
}

/// The keys of a session. After an error it must not be used again.
pub(crate) struct RecordLayer {
    sending: TrafficKey,
    receiving: TrafficKey,
    /// The sequence number at which the sending key is replaced.
    update_sequence_number: u64,
    schedule: Box<dyn KeySchedule>,
}

impl RecordLayer {
    pub(crate) fn new((secrets, schedule): (ExtractedSecrets, impl KeySchedule + 'static)) -> Self {
        Self {
            sending: TrafficKey::new(secrets.tx),
            receiving: TrafficKey::new(secrets.rx),
            update_sequence_number: MAX_RECORDS_PER_KEY,
            schedule: Box::new(schedule),
        }
    }

    /// Appends the concatenation of `parts` to `ciphertext`, in as few records as possible.
    pub(crate) fn encrypt<'a>(
        &mut self,
        parts: impl IntoIterator<Item = &'a [u8]>,
        ciphertext: &mut Vec<u8>,
    ) -> Result<(), ConnectionError> {
        let mut parts = parts.into_iter().filter(|part| !part.is_empty());
        let mut next_part = parts.next();
        while next_part.is_some() {
            if self.sending.sequence_number >= self.update_sequence_number {
                self.update_sending_key(ciphertext)?;
            }
            let (start, mut free_bytes) = (ciphertext.len(), MAX_CONTENT_BYTES);
            ciphertext.extend_from_slice(&[0; HEADER_BYTES]);
            while free_bytes > 0
                && let Some(part) = next_part
            {
                let (prefix, rest) = part.split_at(part.len().min(free_bytes));
                ciphertext.extend_from_slice(prefix);
                free_bytes -= prefix.len();
                next_part = if rest.is_empty() { parts.next() } else { Some(rest) };
            }
            self.sending.seal_record(ciphertext, start, APPLICATION_DATA);
        }
        Ok(())
    }

    fn update_sending_key(&mut self, ciphertext: &mut Vec<u8>) -> Result<(), Error> {
        let start = ciphertext.len();
        ciphertext.extend([0; HEADER_BYTES].iter().chain(UPDATE_NOT_REQUESTED));
        self.sending.seal_record(ciphertext, start, HANDSHAKE);
        self.sending = TrafficKey::new(self.schedule.update_sending_key()?);
        self.update_sequence_number = MAX_RECORDS_PER_KEY;
        Ok(())
    }

    /// Decrypts the complete records at the start of `ciphertext` in place, and passes the application
    /// data of each to `handle_data`. Returns the remaining bytes, which are less than a record.
    pub(crate) fn decrypt<'a>(
        &mut self,
        mut ciphertext: &'a mut [u8],
        mut handle_data: impl FnMut(&[u8]) -> Result<(), ConnectionError>,
    ) -> Result<&'a [u8], ConnectionError> {
        while let Some(length) = parse_record_length(ciphertext)?
            && length <= ciphertext.len()
        {
            let record;
            (record, ciphertext) = ciphertext.split_at_mut(length);
            let (header, body) = record.split_at_mut(HEADER_BYTES);
            // The header is authenticated, so a record with another prefix fails here.
            let nonce = self.receiving.take_nonce();
            let plaintext = self.receiving.key.open_in_place(nonce, Aad::from(header), body);
            let plaintext = plaintext.or(Err(Error::DecryptError))?;
            // Zeros after the content type are padding (section 5.4).
            let type_index = plaintext.iter().rposition(|&byte| byte != 0).unwrap_or_default();
            match (plaintext.get(type_index), &plaintext[..type_index]) {
                (Some(&APPLICATION_DATA), data) => handle_data(data)?,
                (Some(&HANDSHAKE), message @ (UPDATE_NOT_REQUESTED | UPDATE_REQUESTED)) => {
                    self.receiving = TrafficKey::new(self.schedule.update_receiving_key()?);
                    if message == UPDATE_REQUESTED {
                        self.update_sequence_number = 0;
                    }
                }
                (Some(&ALERT), _) => return Err(ConnectionError::Closed),
                _ => return Err(Error::from(InvalidMessage::InvalidContentType).into()),
            }
        }
        Ok(ciphertext)
    }
}

/// Returns the length, with its header, of the record that `bytes` start, or `None` if they end within the header.
pub(crate) fn parse_record_length(bytes: &[u8]) -> Result<Option<usize>, Error> {
    let Some(&[.., high, low]) = bytes.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    match usize::from(u16::from_be_bytes([high, low])) {
        length @ ..=MAX_BODY_BYTES => Ok(Some(HEADER_BYTES + length)),
        _ => Err(InvalidMessage::MessageTooLarge.into()),
    }
}

#[cfg(test)]
mod tests;
