//! Readers for the fixed-width fields of shares and holdings.

use curlew_crypto::packing::{self, PackingError};
use curlew_crypto::{Element, Extension};

/// The bytes do not encode the expected value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input ends inside a field.
    #[error("input has {actual} bytes left, expected at least {expected}")]
    Truncated {
        /// The length of the field.
        expected: usize,
        /// The length of the remaining input.
        actual: usize,
    },
    /// The header names no seat or no size class.
    #[error("header byte {0:#04x} does not name a seat and a size class")]
    InvalidHeader(u8),
    /// A field element is not in its only valid form.
    #[error(transparent)]
    Packing(#[from] PackingError),
}

pub(crate) fn read_slice<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8], DecodeError> {
    let actual = input.len();
    input.split_off(..length).ok_or(DecodeError::Truncated { expected: length, actual })
}

pub(crate) fn read_array<const N: usize>(input: &mut &[u8]) -> Result<[u8; N], DecodeError> {
    Ok(read_slice(input, N)?.try_into().expect("the slice has N bytes"))
}

pub(crate) fn read_words(input: &mut &[u8], words: &mut [Element]) -> Result<(), DecodeError> {
    let bytes = read_slice(input, packing::get_packed_length(words.len()))?;
    Ok(packing::unpack(bytes, words)?)
}

pub(crate) fn read_extensions(
    input: &mut &[u8],
    elements: &mut [Extension],
) -> Result<(), DecodeError> {
    read_words(input, Extension::as_words_mut(elements))
}

/// Reads `count` elements.
pub(crate) fn read_extension_list(
    input: &mut &[u8],
    count: usize,
) -> Result<Vec<Extension>, DecodeError> {
    let mut elements = vec![Extension::ZERO; count];
    read_extensions(input, &mut elements)?;
    Ok(elements)
}

pub(crate) fn write_extensions(elements: &[Extension], output: &mut Vec<u8>) {
    packing::pack(Extension::as_words(elements), output);
}
