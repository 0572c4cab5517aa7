//! The nodes of the tree, and the insertion of one segment's values.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use curlew_messages::codec::Stored;
use curlew_messages::segment::BlobId;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::blob::MAX_BLOB_BYTES;
use crate::{BlobSource, Key, create_data_error, hash_blob, parse_value};

/// The most entries of a node. A segment rewrites one path for each key range that it extends, and
/// a reader needs one round trip for each level.
const MAX_ENTRY_COUNT: usize = 32;
/// A longer value is a blob of its own.
const MAX_INLINE_BYTES: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Child {
    Node(BlobId),
    Blob(BlobId),
    Value(Bytes),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// The key of a value, or the last key under a node.
    pub(crate) key: Vec<u8>,
    pub(crate) child: Child,
}

/// Entries by ascending key.
#[derive(Serialize, Deserialize)]
pub(crate) struct Node(pub(crate) Vec<Entry>);

impl Stored<'_> for Node {
    const FORMAT_VERSION: u8 = 1;
}

/// The uncompressed blobs of one segment.
pub struct SegmentContent {
    /// The blobs with their ids, by index.
    pub blobs: Vec<(BlobId, Bytes)>,
    /// The root of the tree.
    pub tree_root: BlobId,
}

/// Collects the values of one segment.
pub struct TreeWriter {
    segment: u64,
    /// Supplies the blobs of earlier segments.
    source: Arc<dyn BlobSource>,
    blobs: Vec<(BlobId, Bytes)>,
    values: BTreeMap<Vec<u8>, Child>,
}

impl TreeWriter {
    /// Starts the segment with the index `segment`.
    pub fn new(segment: u64, source: Arc<dyn BlobSource>) -> Self {
        Self { segment, source, blobs: Vec::new(), values: BTreeMap::new() }
    }

    /// Sets the value of `key`.
    pub fn insert(&mut self, key: Key<'_>, value: impl Into<Bytes>) {
        let child = self.add_value(value.into());
        self.values.insert(key.to_bytes(), child);
    }

    /// Whether this segment has set `key`.
    pub fn contains_key(&self, key: Key<'_>) -> bool {
        self.values.contains_key(&key.to_bytes())
    }

    /// Inserts the values, of which there is at least one, into the tree under `previous_root`.
    pub fn finish(mut self, previous_root: Option<BlobId>) -> io::Result<SegmentContent> {
        let values = std::mem::take(&mut self.values).into_iter();
        let values = Vec::from_iter(values.map(|(key, child)| Entry { key, child }));
        let mut level = match previous_root {
            Some(root) => self.insert_into_node(&root, &values)?,
            None => self.add_level(&values),
        };
        while level.len() > 1 {
            level = self.add_level(&level);
        }
        let [Entry { child: Child::Node(tree_root), .. }] = level[..] else {
            return Err(create_data_error("a segment has no value"));
        };
        match self.blobs.iter().map(|(_, blob)| blob.len()).find(|&it| it > MAX_BLOB_BYTES) {
            Some(length) => Err(create_data_error(format!(
                "a blob has {length} bytes, expected at most {MAX_BLOB_BYTES}"
            ))),
            None => Ok(SegmentContent { blobs: self.blobs, tree_root }),
        }
    }

    /// Returns the entries of the nodes that replace node `id`.
    fn insert_into_node(&mut self, id: &BlobId, mut values: &[Entry]) -> io::Result<Vec<Entry>> {
        let entries = self.read_node(id)?;
        let (mut replacements, last_index) = (Vec::new(), entries.len() - 1);
        for (index, entry) in entries.into_iter().enumerate() {
            let count = values.partition_point(|it| it.key <= entry.key || index == last_index);
            match entry.child {
                Child::Node(child) if count > 0 => {
                    replacements.extend(self.insert_into_node(&child, &values[..count])?);
                    values = &values[count..];
                }
                _ => replacements.push(entry),
            }
        }
        // Only a leaf has values left.
        let merged = (values.iter().cloned())
            .merge_join_by(replacements, |new, old| new.key.cmp(&old.key))
            .map(|entries| entries.into_left());
        Ok(self.add_level(&merged.collect_vec()))
    }

    /// Splits `entries` into nodes of about equal length.
    fn add_level(&mut self, entries: &[Entry]) -> Vec<Entry> {
        let node_count = entries.len().div_ceil(MAX_ENTRY_COUNT).max(1);
        let chunks = entries.chunks(entries.len().div_ceil(node_count).max(1));
        chunks.map(|entries| self.add_node(entries.to_vec())).collect()
    }

    /// Returns the entry of a new node with `entries`, which are not empty.
    pub(crate) fn add_node(&mut self, entries: Vec<Entry>) -> Entry {
        let key = entries.last().expect("a node has an entry").key.clone();
        Entry { key, child: Child::Node(self.add_blob(Node(entries).to_stored().into())) }
    }

    fn add_value(&mut self, value: Bytes) -> Child {
        match value.len() {
            0..=MAX_INLINE_BYTES => Child::Value(value),
            _ => Child::Blob(self.add_blob(value)),
        }
    }

    /// Returns the entries of a node of an earlier segment.
    pub(crate) fn read_node(&self, id: &BlobId) -> io::Result<Vec<Entry>> {
        Ok(parse_value::<Node>(&self.source.read_blobs(&[*id])?[0])?.0)
    }

    pub(crate) fn add_blob(&mut self, content: Bytes) -> BlobId {
        let index = self.blobs.len() as u32;
        let id = BlobId { segment: self.segment, index, digest: hash_blob(&content) };
        self.blobs.push((id, content));
        id
    }
}
