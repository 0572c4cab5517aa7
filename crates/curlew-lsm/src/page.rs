//! A node of a run's tree: keys and values, then the end offset of each, then the entry count.

use bytes::Bytes;
use curlew_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::Entry;

const WORD_BYTES: usize = size_of::<u32>();

/// The location and digest of a page or a filter.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Pointer {
    pub(crate) offset: u64,
    pub(crate) length: usize,
    pub(crate) digest: Digest,
}

/// A value of an interior page, or the root of a run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Subtree {
    pub(crate) page: Pointer,
    pub(crate) is_leaf: bool,
    /// The Bloom filter of all its keys, if its children are leaves.
    pub(crate) filter: Option<Pointer>,
}

pub(crate) fn hash_page(content: &[u8]) -> Digest {
    Digest::compute("lsm/page", content)
}

/// A verified page. An interior page has the last key of each subtree.
pub(crate) struct Page(pub(crate) Bytes);

impl Page {
    pub(crate) fn len(&self) -> usize {
        self.read_word(0)
    }

    /// Returns the index of the first entry whose key is at least `key`, or the entry count.
    pub(crate) fn find_index(&self, key: &[u8]) -> usize {
        let (mut start, mut end) = (0, self.len());
        while start < end {
            let middle = start.midpoint(end);
            if self.get_key(middle) < key { start = middle + 1 } else { end = middle }
        }
        start
    }

    pub(crate) fn get_key(&self, index: usize) -> &[u8] {
        self.get_field(2 * index)
    }

    pub(crate) fn get_value(&self, index: usize) -> &[u8] {
        self.get_field(2 * index + 1)
    }

    pub(crate) fn get_entry(&self, index: usize) -> Entry {
        (self.0.slice_ref(self.get_key(index)), self.0.slice_ref(self.get_value(index)))
    }

    pub(crate) fn get_subtree(&self, index: usize) -> Subtree {
        postcard::from_bytes(self.get_value(index)).expect("a verified interior page has subtrees")
    }

    fn get_field(&self, field_index: usize) -> &[u8] {
        let get_end = |index| self.read_word(2 * self.len() - index);
        &self.0[field_index.checked_sub(1).map_or(0, get_end)..get_end(field_index)]
    }

    fn read_word(&self, index_from_end: usize) -> usize {
        let (_, words) = self.0.as_rchunks::<WORD_BYTES>();
        u32::from_le_bytes(words[words.len() - 1 - index_from_end]) as usize
    }
}

#[derive(Default)]
pub(crate) struct PageBuilder {
    content: Vec<u8>,
    field_ends: Vec<usize>,
}

impl PageBuilder {
    /// Returns the encoded length of the entries.
    pub(crate) fn count_bytes(&self) -> usize {
        self.content.len() + WORD_BYTES * self.field_ends.len()
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.field_ends.len() / 2
    }

    pub(crate) fn append_entry(&mut self, key: &[u8], value: &[u8]) {
        for field in [key, value] {
            self.content.extend_from_slice(field);
            self.field_ends.push(self.content.len());
        }
    }

    pub(crate) fn into_page(mut self) -> Page {
        let entry_count = self.count_entries();
        for word in self.field_ends.into_iter().chain([entry_count]) {
            self.content.extend(u32::try_from(word).expect("a page is below 4 GiB").to_le_bytes());
        }
        Page(self.content.into())
    }
}
