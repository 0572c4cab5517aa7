//! The segment file, on which the intake log is built: two copies of a header that wraps a random
//! key, then records encrypted with AES-256-GCM under that key.
//!
//! A record's nonce is its offset. Only the [`SegmentWriter`] that drew a key ever encrypts with
//! it, and its offset only grows, so neither a torn tail nor a restored disk repeats a nonce.

mod header;
mod item;
mod reader;
mod record;
mod writer;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, Tag, UnboundKey};

pub(crate) use header::{
    ERASED_EPOCH, HEADER_BYTES, HeaderError, Label, decode_header, generate_header,
};
pub(crate) use item::AttachmentAddress;
pub(crate) use reader::{ScanEvent, SegmentReader};
pub(crate) use record::Location;
pub(crate) use writer::{SegmentWriter, erase_segment};

pub(crate) const FORMAT_VERSION: u32 = 1;
pub(crate) const TAG_BYTES: usize = 16;

pub(crate) fn create_cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes"))
}

/// The nonce for a key that encrypts only one message.
pub(crate) fn create_constant_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

/// Encrypts `bytes` in place.
pub(crate) fn seal_bytes(cipher: &LessSafeKey, nonce: Nonce, bytes: &mut [u8]) -> Tag {
    let tag = cipher.seal_in_place_separate_tag(nonce, Aad::empty(), bytes);
    tag.expect("stored values are within AES-GCM's length limit")
}

/// Encrypts `buffer` from `start` on, and appends the tag.
pub(crate) fn seal_suffix(cipher: &LessSafeKey, nonce: Nonce, buffer: &mut Vec<u8>, start: usize) {
    let tag = seal_bytes(cipher, nonce, &mut buffer[start..]);
    buffer.extend_from_slice(tag.as_ref());
}

/// Decrypts the output of [`seal_suffix`].
pub(crate) fn open_bytes(
    cipher: &LessSafeKey,
    nonce: Nonce,
    mut bytes: Vec<u8>,
) -> Option<Vec<u8>> {
    let length = cipher.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?.len();
    bytes.truncate(length);
    Some(bytes)
}

pub(crate) fn generate_random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system random source failed");
    bytes
}

/// Copies the field at `offset` out of a fixed layout.
#[inline]
pub(crate) fn get_field<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    *bytes[offset..].first_chunk().expect("the layout contains the field")
}
