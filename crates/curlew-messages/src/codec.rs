//! The binary encoding of messages, ledger entries and stored records.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};

use curlew_crypto::Digest;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::protocol::ProtocolVersion;

/// Bounds the encodings that are made for every transaction, such as its leaf and its index row.
const SHORT_LENGTH: usize = 64;

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes end early or hold an invalid value.
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    /// Bytes follow the value.
    #[error("{0} trailing bytes")]
    TrailingBytes(usize),
    /// A stored record is of another release.
    #[error("format version is {actual:?}, expected {expected}")]
    Version {
        /// The version that this release writes.
        expected: u8,
        /// The record's first byte.
        actual: Option<u8>,
    },
    /// A snapshot is of a protocol version that this release lacks.
    #[error(
        "upgrade required: it is of protocol version {required}, and this release has {latest}. Start the \
         later release; the data is intact"
    )]
    UpgradeRequired {
        /// The snapshot's version.
        required: u8,
        /// The latest version of this release.
        latest: u8,
    },
    /// A record of an earlier release holds work in progress.
    #[error("it has an open batch, or an unfinished checkpoint, resharing or re-audit")]
    NotIdle,
}

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    append(value, Vec::with_capacity(SHORT_LENGTH))
}

/// Returns the length of the encoding of `value`, without allocating it.
pub fn compute_length(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .unwrap_or_default()
}

/// Appends the encoding of `value` to `buffer`.
pub fn append<T: Serialize + ?Sized>(value: &T, buffer: Vec<u8>) -> Vec<u8> {
    postcard::to_io(value, buffer).expect("protocol types have a known length")
}

/// Decodes a value that fills `bytes` exactly. Memory use is proportional to `bytes.len()`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        (_, trailing) => Err(DecodeError::TrailingBytes(trailing.len())),
    }
}

static UNDECODABLE_FRAME_COUNT: AtomicU64 = AtomicU64::new(0);

/// Like [`decode`], for a frame from a peer. A failure adds to [`count_undecodable_frames`].
pub fn decode_frame<'a, T: Deserialize<'a>>(frame: &'a [u8]) -> Option<T> {
    decode(frame).inspect_err(|_| _ = UNDECODABLE_FRAME_COUNT.fetch_add(1, Ordering::Relaxed)).ok()
}

/// Returns how many frames this process has dropped because they are malformed or of another version.
pub fn count_undecodable_frames() -> u64 {
    UNDECODABLE_FRAME_COUNT.load(Ordering::Relaxed)
}

/// Decodes the value at the start of `bytes`, and returns it with the bytes that follow it.
pub fn decode_prefix<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), DecodeError> {
    Ok(postcard::take_from_bytes(bytes)?)
}

/// Work in progress in the layout of an earlier release. It never decodes, so an `Option` of it must
/// be `None`, and a `Vec` of it, which also stands for a set or a map, must be empty.
#[derive(Serialize)]
pub enum Unfinished {}

impl<'de> Deserialize<'de> for Unfinished {
    fn deserialize<D: serde::Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        Err(serde::de::Error::custom(DecodeError::NotIdle))
    }
}

/// Like [`decode`], for an intact record whose layout has [`Unfinished`] fields.
pub fn decode_idle<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    decode(bytes).map_err(|error| match error {
        // postcard discards the message of a custom error.
        DecodeError::Malformed(postcard::Error::SerdeDeCustom) => DecodeError::NotIdle,
        error => error,
    })
}

thread_local! {
    /// The version whose fields the thread encodes and decodes.
    static FIELD_VERSION: Cell<ProtocolVersion> = const { Cell::new(ProtocolVersion::LATEST) };
}

/// Runs `operation`, which encodes or decodes a record that has only the fields of `version`.
pub fn with_fields_of<T>(version: ProtocolVersion, operation: impl FnOnce() -> T) -> T {
    let previous = FIELD_VERSION.replace(version);
    let value = operation();
    FIELD_VERSION.set(previous);
    value
}

pub(crate) fn get_field_version() -> ProtocolVersion {
    FIELD_VERSION.get()
}

/// Defines a module for `#[serde(with)]` on the fields that `$version` adds to stored records.
macro_rules! define_since_module {
    ($name:ident, $version:ident) => {
        #[doc = concat!("For `#[serde(with)]`: a field that [`ProtocolVersion::", stringify!($version), "`] adds.")]
        ///
        /// Inside [`with_fields_of`] an earlier version, it takes no byte and decodes as its default.
        pub mod $name {
            use super::*;

            /// Writes `value`, or nothing.
            pub fn serialize<S: Serializer>(
                value: &impl Serialize,
                sink: S,
            ) -> Result<S::Ok, S::Error> {
                match FIELD_VERSION.get() >= ProtocolVersion::$version {
                    true => value.serialize(sink),
                    false => sink.serialize_unit(),
                }
            }

            /// Reads the value, or nothing.
            pub fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
                source: D,
            ) -> Result<T, D::Error> {
                match FIELD_VERSION.get() >= ProtocolVersion::$version {
                    true => T::deserialize(source),
                    false => Ok(T::default()),
                }
            }

            /// For `#[serde(deserialize_with)]` on one field of a variant that the version adds to an
            /// entry. Inside [`with_fields_of`] an earlier version it fails, like that version's release.
            pub fn deserialize_variant<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
                source: D,
            ) -> Result<T, D::Error> {
                match FIELD_VERSION.get() >= ProtocolVersion::$version {
                    true => T::deserialize(source),
                    false => Err(serde::de::Error::custom("the variant is of a later version")),
                }
            }
        }
    };
}

define_since_module!(since_v3, V3);
define_since_module!(since_v4, V4);
define_since_module!(since_v5, V5);
#[cfg(feature = "next-protocol")]
define_since_module!(since_v6, V6);

/// Hashes the encoding of `value` in `domain`.
pub fn hash<T: Serialize + ?Sized>(domain: &'static str, value: &T) -> Digest {
    match postcard::to_slice(value, &mut [0; SHORT_LENGTH]) {
        Ok(bytes) => Digest::compute(domain, bytes),
        Err(_) => Digest::compute(domain, append(value, Vec::with_capacity(4 * SHORT_LENGTH))),
    }
}

/// A record that is written to disk behind a one-byte format version.
pub trait Stored<'a>: Serialize + Deserialize<'a> {
    /// The version of the layout. Any change of the layout needs a new version and a migration.
    const FORMAT_VERSION: u8;

    /// Encodes the version and the record.
    fn to_stored(&self) -> Vec<u8> {
        let mut buffer = Vec::with_capacity(1 + self.estimate_length());
        buffer.push(Self::FORMAT_VERSION);
        append(self, buffer)
    }

    /// The number of bytes that [`Self::to_stored`] reserves for the record.
    fn estimate_length(&self) -> usize {
        0
    }

    /// Decodes and converts the `record` that follows an earlier `version` byte. Returns `None` if
    /// this release does not read that version.
    fn from_earlier_version(_version: u8, _record: &'a [u8]) -> Option<Result<Self, DecodeError>> {
        None
    }

    /// Decodes the output of [`Self::to_stored`] in this or an earlier release.
    fn from_stored(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let decoded = match bytes.split_first() {
            Some((&version, record)) if version == Self::FORMAT_VERSION => Some(decode(record)),
            Some((&version, record)) => Self::from_earlier_version(version, record),
            None => None,
        };
        let actual = bytes.first().copied();
        decoded.unwrap_or(Err(DecodeError::Version { expected: Self::FORMAT_VERSION, actual }))
    }
}

/// For `#[serde(with)]`: bytes that are a hexadecimal string in JSON.
pub(crate) mod hex_bytes {
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub(crate) fn serialize<S: Serializer>(bytes: &Bytes, sink: S) -> Result<S::Ok, S::Error> {
        if sink.is_human_readable() { hex::serialize(bytes, sink) } else { bytes.serialize(sink) }
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(source: D) -> Result<Bytes, D::Error> {
        match source.is_human_readable() {
            true => hex::deserialize::<_, Vec<u8>>(source).map(Bytes::from),
            false => Bytes::deserialize(source),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Stored<'_> for (u16, bool) {
        const FORMAT_VERSION: u8 = 3;
    }

    #[test]
    fn record_of_a_version_has_no_later_field() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Record(#[serde(with = "since_v4")] u8, #[serde(with = "since_v3")] u8, u8);

        for (version, bytes, expected) in [
            (ProtocolVersion::V2, &[2][..], Record(0, 0, 2)),
            (ProtocolVersion::V3, &[3, 2], Record(0, 3, 2)),
            (ProtocolVersion::V4, &[4, 3, 2], Record(4, 3, 2)),
        ] {
            assert_eq!(with_fields_of(version, || encode(&Record(4, 3, 2))), bytes);
            assert_eq!(with_fields_of(version, || decode(bytes)), Ok(expected));
        }
        assert_eq!(encode(&Record(4, 3, 2)), [4, 3, 2]);
    }

    #[test]
    fn only_undecodable_frames_are_counted() {
        assert_eq!([&[1][..], &[2], &[1, 1]].map(decode_frame), [Some(true), None, None]);
        assert_eq!(count_undecodable_frames(), 2);
    }

    #[test]
    fn stored_record_rejects_other_versions_and_trailing_bytes() {
        let mut bytes = (300, true).to_stored();
        assert_eq!(<(u16, bool)>::from_stored(&bytes), Ok((300, true)));
        bytes.push(0);
        assert_eq!(<(u16, bool)>::from_stored(&bytes), Err(DecodeError::TrailingBytes(1)));
        bytes[0] = 4;
        let expected = DecodeError::Version { expected: 3, actual: Some(4) };
        assert_eq!(<(u16, bool)>::from_stored(&bytes), Err(expected));
    }
}
