//! The body of an item's record.
//!
//! An *attachment* is a byte range of an item that is encrypted under a key of its own, which
//! derives from the segment's. Whoever keeps that key can read the attachment, and nothing else,
//! after the segment is erased.
//!
//! A body is the length of the item's *inline part*, that part, and the attachments. The inline part
//! lists the ranges of the attachments and has all other bytes.

use std::ops::Range;

use aws_lc_rs::aead::LessSafeKey;
use curlew_messages::codec;

use super::record::{DESCRIPTOR_BYTES, Part, create_nonce};
use super::{TAG_BYTES, create_cipher, create_constant_nonce, open_bytes, seal_bytes, seal_suffix};
use crate::secret_bytes::SecretBytes;

const KEY_BYTES: usize = 32;
const LENGTH_BYTES: usize = size_of::<u32>();

/// Where an attachment is in its file, and its key.
#[derive(Clone)]
pub(crate) struct AttachmentAddress {
    pub(crate) offset: u32,
    /// Includes the tag.
    pub(crate) length: u32,
    pub(crate) key: [u8; KEY_BYTES],
}

impl AttachmentAddress {
    /// Decrypts the bytes at this address.
    pub(crate) fn decrypt(&self, ciphertext: &[u8]) -> Option<SecretBytes> {
        open_attachment(&self.key, ciphertext)
    }
}

impl Drop for AttachmentAddress {
    fn drop(&mut self) {
        self.key.fill(0);
        zeroize::optimization_barrier(&self.key);
    }
}

/// A decrypted item.
pub(crate) struct Item {
    pub(crate) bytes: Vec<u8>,
    pub(crate) has_attachments: bool,
}

/// Appends the body of the record at file position `offset` to `output`. `attachments` are disjoint
/// ascending ranges of `bytes`.
pub(super) fn encode_item(
    cipher: &LessSafeKey,
    offset: u32,
    bytes: &[u8],
    attachments: &[Range<usize>],
    output: &mut Vec<u8>,
) -> Vec<AttachmentAddress> {
    let (body_start, inline_start) = (output.len(), output.len() + LENGTH_BYTES);
    output.resize(inline_start, 0);
    *output = codec::append(attachments, std::mem::take(output));
    let mut previous_end = 0;
    for range in attachments {
        output.extend_from_slice(&bytes[previous_end..range.start]);
        previous_end = range.end;
    }
    output.extend_from_slice(&bytes[previous_end..]);
    seal_suffix(cipher, create_nonce(offset, Part::Item), output, inline_start);
    let inline_length = (output.len() - inline_start) as u32;
    output[body_start..inline_start].copy_from_slice(&inline_length.to_le_bytes());

    let keys = derive_keys(cipher, offset, attachments.len());
    let append_attachment = |(range, &key): (&Range<usize>, _)| {
        let start = output.len();
        output.extend_from_slice(&bytes[range.clone()]);
        seal_suffix(&create_cipher(&key), create_constant_nonce(), output, start);
        let offset = offset + (DESCRIPTOR_BYTES + start - body_start) as u32;
        AttachmentAddress { offset, length: (output.len() - start) as u32, key }
    };
    attachments.iter().zip(keys.as_chunks().0).map(append_attachment).collect()
}

/// Decrypts `body`, which belongs to the record at file position `offset`.
pub(super) fn decode_item(cipher: &LessSafeKey, offset: u32, mut body: &[u8]) -> Option<Item> {
    let inline_length = u32::from_le_bytes(body.split_off(..LENGTH_BYTES)?.try_into().ok()?);
    let inline = body.split_off(..inline_length as usize)?.to_vec();
    let inline = SecretBytes(open_bytes(cipher, create_nonce(offset, Part::Item), inline)?);
    let (attachments, mut inline): (Vec<Range<usize>>, _) =
        postcard::take_from_bytes(&inline).ok()?;
    let keys = derive_keys(cipher, offset, attachments.len());
    let mut bytes = Vec::with_capacity(inline.len() + body.len());
    for (range, key) in attachments.iter().zip(keys.as_chunks().0) {
        bytes.extend_from_slice(inline.split_off(..range.start.checked_sub(bytes.len())?)?);
        bytes.extend_from_slice(&open_attachment(key, body.split_off(..range.len() + TAG_BYTES)?)?);
    }
    bytes.extend_from_slice(inline);
    Some(Item { bytes, has_attachments: !attachments.is_empty() })
}

/// The keys of a record's attachments are a keystream of the segment's cipher that encrypts nothing.
fn derive_keys(cipher: &LessSafeKey, offset: u32, count: usize) -> SecretBytes {
    let mut keys = SecretBytes(vec![0; KEY_BYTES * count]);
    if count > 0 {
        _ = seal_bytes(cipher, create_nonce(offset, Part::AttachmentKeys), &mut keys);
    }
    keys
}

fn open_attachment(key: &[u8; KEY_BYTES], ciphertext: &[u8]) -> Option<SecretBytes> {
    open_bytes(&create_cipher(key), create_constant_nonce(), ciphertext.to_vec()).map(SecretBytes)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn each_attachment_has_a_key_of_its_own_that_no_ciphertext_reveals() {
        let (mut keys, mut output) = (HashSet::new(), Vec::new());
        for (segment_key, offset) in [(1, 8192), (1, 12_288), (2, 8192)] {
            // The ciphertext of zeros is the keystream.
            let (cipher, bytes) = (create_cipher(&[segment_key; KEY_BYTES]), [0; 512]);
            let addresses = encode_item(&cipher, offset, &bytes, &[0..64, 64..128], &mut output);
            keys.extend(addresses.iter().map(|address| address.key));
        }
        assert_eq!(keys.len(), 6);
        assert!(!output.windows(KEY_BYTES).any(|window| keys.contains(window)));
    }
}
