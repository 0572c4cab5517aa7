//! A payload preceded by its length and its CRC-32, both little-endian.

use std::io;

use crate::ReadableFile;

pub const FRAME_HEADER_BYTES: u32 = 8;
const MAX_PAYLOAD_BYTES: u32 = 1 << 30;

pub fn encode_frame(payload: &[u8]) -> io::Result<Vec<u8>> {
    let length = u32::try_from(payload.len())
        .ok()
        .filter(|length| (1..=MAX_PAYLOAD_BYTES).contains(length))
        .ok_or_else(|| io::Error::other(format!("record has {} bytes", payload.len())))?;
    Ok([&length.to_le_bytes(), &crc32fast::hash(payload).to_le_bytes(), payload].concat())
}

/// Returns `None` if the frame at `offset` is absent, torn or corrupt.
pub fn read_frame(file: &dyn ReadableFile, offset: u32) -> io::Result<Option<Vec<u8>>> {
    let header = file.read_range(offset.into(), FRAME_HEADER_BYTES as usize)?;
    let &[length, checksum] = header.as_chunks().0 else { return Ok(None) };
    let [length, checksum] = [length, checksum].map(u32::from_le_bytes);
    // A run of zero bytes would pass as an empty payload.
    if !(1..=MAX_PAYLOAD_BYTES).contains(&length) {
        return Ok(None);
    }
    let payload_offset = u64::from(offset) + u64::from(FRAME_HEADER_BYTES);
    let payload = file.read_range(payload_offset, length as usize)?;
    let is_intact = payload.len() == length as usize && crc32fast::hash(&payload) == checksum;
    Ok(is_intact.then_some(payload))
}
