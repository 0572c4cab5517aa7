//! A scan of a key range that performs no I/O: it names the blobs that it lacks.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use curlew_messages::segment::BlobId;

use crate::parse_value;
use crate::tree::{Child, Entry, Node};

/// With so many bytes of values ahead of their turn, a cursor asks only for its next blob.
const MAX_BUFFERED_BYTES: usize = 32 << 20;

/// Yields the values of a key range in ascending order, none left out.
pub struct TreeCursor {
    range: Range<Vec<u8>>,
    /// The subtrees and values that remain, by ascending key.
    queue: VecDeque<Entry>,
}

impl TreeCursor {
    /// Starts a scan of `range` under the node `root`.
    pub fn new(root: BlobId, range: Range<Vec<u8>>) -> Self {
        Self { range, queue: [Entry { key: Vec::new(), child: Child::Node(root) }].into() }
    }

    /// Whether every value has been returned.
    pub fn is_finished(&self) -> bool {
        self.queue.is_empty()
    }

    /// Returns the next key and its value, unless the scan is finished or lacks a blob.
    pub fn poll_value(&mut self) -> Option<(Vec<u8>, Bytes)> {
        match self.queue.pop_front_if(|entry| matches!(entry.child, Child::Value(_)))? {
            Entry { key, child: Child::Value(value) } => Some((key, value)),
            _ => None,
        }
    }

    /// Returns the next blobs that the scan needs, at most `limit`.
    pub fn list_missing_blobs(&self, limit: usize) -> Vec<BlobId> {
        let (mut ids, mut buffered_bytes) = (Vec::new(), 0);
        for entry in &self.queue {
            match &entry.child {
                Child::Value(value) => buffered_bytes += value.len(),
                Child::Node(id) | Child::Blob(id) => ids.push(*id),
            }
        }
        ids.truncate(if buffered_bytes < MAX_BUFFERED_BYTES { limit } else { 1 });
        ids
    }

    /// Takes the verified `contents` of a prefix of [`Self::list_missing_blobs`].
    pub fn add_blobs(&mut self, contents: Vec<Bytes>) -> io::Result<()> {
        let (mut contents, mut resolved) = (contents.into_iter().peekable(), Vec::new());
        while contents.peek().is_some()
            && let Some(Entry { key, child }) = self.queue.pop_front()
        {
            match (contents.next_if(|_| !matches!(child, Child::Value(_))), child) {
                (Some(content), Child::Node(_)) => self.select_entries(&content, &mut resolved)?,
                (Some(content), _) => resolved.push(Entry { key, child: Child::Value(content) }),
                (None, child) => resolved.push(Entry { key, child }),
            }
        }
        resolved.into_iter().rev().for_each(|entry| self.queue.push_front(entry));
        Ok(())
    }

    /// Appends the entries of `node` that can have a key of the range.
    fn select_entries(&self, node: &[u8], output: &mut Vec<Entry>) -> io::Result<()> {
        for entry in parse_value::<Node>(node)?.0 {
            if entry.key >= self.range.end {
                output.extend(matches!(entry.child, Child::Node(_)).then_some(entry));
                break;
            }
            // No key lies between this one and the end of the range.
            let is_last = self.range.end.strip_suffix(&[0]) == Some(&entry.key);
            output.extend((entry.key >= self.range.start).then_some(entry));
            if is_last {
                break;
            }
        }
        Ok(())
    }
}
