//! The archiver's access to the ledger's blocks and state.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use curlew_messages::Network;
use curlew_messages::block::{CertifiedBlock, SignedResult};
use curlew_segments::parse_value;

/// Blocking access to what a ledger node has executed.
pub trait BlockSource {
    /// Returns the highest certified height, or 0.
    fn get_height(&self) -> u64;

    /// Returns the network at the roster of the last executed block.
    fn get_network(&self) -> Arc<Network>;

    /// Returns the result of a block, if the archive has it.
    fn read_signed_result(&self, height: u64) -> Option<SignedResult>;

    /// Returns the entries of a block, if the archive has it.
    fn read_entries(&self, height: u64) -> Option<Vec<Bytes>>;

    /// Returns the verified content of a policy, if the node has it.
    fn read_policy(&self, version: u64) -> Option<Bytes>;
}

pub(crate) fn read_block(
    source: &dyn BlockSource,
    height: u64,
) -> io::Result<(SignedResult, CertifiedBlock)> {
    let signed = source.read_signed_result(height);
    let signed = signed.ok_or_else(|| create_absence_error(format!("block {height}")))?;
    let block = CertifiedBlock::new(parse_value(&signed.result)?, signed.signature);
    Ok((signed, block))
}

pub(crate) fn read_entries(source: &dyn BlockSource, height: u64) -> io::Result<Vec<Bytes>> {
    source.read_entries(height).ok_or_else(|| create_absence_error(format!("block {height}")))
}

pub(crate) fn create_absence_error(subject: String) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("the node has yet to restore {subject}"))
}
