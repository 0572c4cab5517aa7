//! Decodes stored values.

use std::io;

use curlew_messages::codec::Stored;

/// Decodes a stored value.
pub fn parse_value<T: for<'a> Stored<'a>>(value: &[u8]) -> io::Result<T> {
    T::from_stored(value).map_err(create_data_error)
}

/// Returns the error for stored data that is not what it must be.
pub fn create_data_error(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}
