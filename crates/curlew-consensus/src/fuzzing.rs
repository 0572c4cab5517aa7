//! Entry points for the fuzz targets.

use std::io;
use std::path::Path;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_ordering::Forward;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::block::Block;
use crate::codec;
use crate::execution::{Contribution, ResharingMessage, Snapshot};
use crate::messages::{Approval, Envelope, Request, Response, SignatureShare};
use crate::storage::{Archive, Commit, Location, Record};

/// For each type of message and record, a function that decodes it and encodes it again.
pub const TRANSCODERS: [Transcoder; 10] = [
    transcode::<Block>,
    transcode::<Record>,
    transcode::<Forward>,
    transcode::<SignatureShare>,
    transcode::<Contribution>,
    transcode::<Snapshot>,
    transcode::<Envelope<Request>>,
    transcode::<Envelope<Response>>,
    transcode::<Approval>,
    transcode::<ResharingMessage>,
];

type Transcoder = fn(&[u8]) -> Option<Vec<u8>>;

fn transcode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<Vec<u8>> {
    codec::decode::<T>(bytes).map(|value| codec::encode(&value))
}

/// Writes an archive to `directory` with a block for each of `entries`, from height 1, and returns
/// the encoded records.
pub fn write_archive(directory: &Path, entries: &[Bytes]) -> io::Result<Vec<Vec<u8>>> {
    let archive = Archive::open(directory, Location::default(), |_, _| ())?;
    let (digest, mut records) = (Digest([1; 32]), Vec::new());
    for (height, entry) in (1..).zip(entries) {
        let mut block = Block { entries: vec![entry.clone()], ..Block::create_genesis(digest) };
        block.header.height = height;
        let commit = Commit { height, block_digest: digest, previous: digest, certification: None };
        archive.append_commit(archive.append_block(&block)?, &commit)?;
        records.push(codec::encode(&Record { block, commit: Some(commit) }));
    }
    Ok(records)
}

/// Returns the encoded record at each height from 1 to `block_count`, if it is readable.
pub fn read_archive(directory: &Path, block_count: u64) -> io::Result<Vec<Option<Vec<u8>>>> {
    let archive = Archive::open(directory, Location::default(), |_, _| ())?;
    let read_record = |height| {
        let parts = archive.read_block(height)?.zip(archive.read_commit(height)?);
        Ok(parts.map(|(block, commit)| codec::encode(&Record { block, commit: Some(commit) })))
    };
    (1..=block_count).map(read_record).collect()
}
