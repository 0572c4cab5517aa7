//! The binary encoding of messages and stored records.

pub use curlew_crypto::bounded::deserialize_bounded;
use postcard::ser_flavors::Size;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Allocates once. A buffer that grows to a block's length would be copied at every doubling.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let length = postcard::serialize_with_flavor(value, Size::default()).unwrap_or_default();
    postcard::to_io(value, Vec::with_capacity(length)).expect("every sequence has a known length")
}

/// Returns `None` for malformed input and for trailing bytes.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::take_from_bytes(bytes)
        .ok()
        .filter(|(_, rest)| rest.is_empty())
        .map(|(value, _)| value)
}
