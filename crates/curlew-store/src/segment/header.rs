//! A segment's header: magic, format version, nonce, then the encrypted key and label. It fits in
//! one sector, so a crash leaves each copy either old or new.

use aws_lc_rs::aead::{Aad, LessSafeKey, Nonce};
use curlew_crypto::Secret;
use curlew_disk::BLOCK_BYTES;
use zeroize::Zeroizing;

use super::{FORMAT_VERSION, TAG_BYTES, create_cipher, generate_random_bytes, get_field};

/// Each copy has its own block.
pub(super) const FIRST_RECORD_OFFSET: usize = 2 * BLOCK_BYTES;

const MAGIC: &[u8; 8] = b"curlewsg";
const NONCE_OFFSET: usize = 12;
const CIPHERTEXT_OFFSET: usize = 24;
const CIPHERTEXT_BYTES: usize = 32 + 16 + TAG_BYTES;
pub(crate) const HEADER_BYTES: usize = CIPHERTEXT_OFFSET + CIPHERTEXT_BYTES;

/// The first number of an erased segment's label.
pub(crate) const ERASED_EPOCH: u64 = 0;

/// Two authenticated numbers whose meaning belongs to the file's user.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Label(pub(crate) u64, pub(crate) u64);

pub(crate) struct Header {
    pub(crate) cipher: LessSafeKey,
    pub(crate) label: Label,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum HeaderError {
    Corrupt,
    UnsupportedVersion(u32),
}

/// Draws a key. Returns its cipher and the header.
pub(crate) fn generate_header(wrapping_key: &LessSafeKey, label: Label) -> (LessSafeKey, Vec<u8>) {
    let key = Secret::generate();
    let nonce = generate_random_bytes();
    let mut block = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &nonce].concat();
    let mut content = [&key.expose()[..], &label.0.to_le_bytes(), &label.1.to_le_bytes()].concat();
    let nonce = Nonce::assume_unique_for_key(nonce);
    let tag = wrapping_key
        .seal_in_place_separate_tag(nonce, Aad::from(&block), &mut content)
        .expect("the header is within AES-GCM's length limit");
    block.extend(content.iter().chain(tag.as_ref()));
    (create_cipher(key.expose()), block)
}

/// Decodes the copy at the start of `block`.
pub(crate) fn decode_header(
    wrapping_key: &LessSafeKey,
    block: &[u8],
) -> Result<Header, HeaderError> {
    if block.len() < HEADER_BYTES || !block.starts_with(MAGIC) {
        return Err(HeaderError::Corrupt);
    }
    let version = u32::from_le_bytes(get_field(block, MAGIC.len()));
    if version != FORMAT_VERSION {
        return Err(HeaderError::UnsupportedVersion(version));
    }
    let nonce = Nonce::assume_unique_for_key(get_field(block, NONCE_OFFSET));
    let mut content = Zeroizing::new(get_field::<CIPHERTEXT_BYTES>(block, CIPHERTEXT_OFFSET));
    let content = wrapping_key
        .open_in_place(nonce, Aad::from(&block[..CIPHERTEXT_OFFSET]), &mut *content)
        .map_err(|_| HeaderError::Corrupt)?;
    let [first, second] = [32, 40].map(|offset| u64::from_le_bytes(get_field(content, offset)));
    let cipher = create_cipher(Secret::from(get_field(content, 0)).expose());
    Ok(Header { cipher, label: Label(first, second) })
}
