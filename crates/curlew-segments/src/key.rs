//! The keys of the tree. Their encoding is part of certified history.

use std::ops::Range;

use curlew_rules::MemberId;

/// The key of a value. Keys of one variant are adjacent, and sort by their fields.
#[derive(Clone, Copy, Debug)]
pub enum Key<'a> {
    /// A row of an index table that every gateway needs, or that later events change.
    StateRow(u8, &'a [u8]),
    /// An immutable row of an index table that grows with history.
    BulkRow(u8, &'a [u8]),
    /// A [`BatchChunk`](crate::BatchChunk), by its last position.
    Batches(u64),
    /// The [`Commitments`](crate::Commitments) of that chunk.
    Commitments(u64),
    /// The signed result of a block with a maintenance event, by height.
    MaintenanceBlock(u64),
    /// The entries of a block that hold votes of a re-audit, by height.
    ReauditVotes(u64),
    /// The content of a policy, by version.
    Policy(u64),
    /// The chunks of a segment and its nodes of the accumulator, by index.
    Segment(u64),
    /// The holder counts of a range of positions, by the index of the range.
    RangeHolders(u64),
    /// The sum of the holder counts of all ranges.
    TotalHolders,
    /// The ranges whose holder counts await a recount.
    StaleHolders,
    /// The state of the index after the last block, apart from its rows.
    Summary,
    /// The [`MemberLog`](crate::MemberLog) of a member.
    MemberLog(MemberId),
}

impl Key<'_> {
    /// Encodes the key.
    pub fn to_bytes(self) -> Vec<u8> {
        let (prefix, number) = match self {
            Self::StateRow(table, key) => return [&[0, table], key].concat(),
            Self::BulkRow(table, key) => return [&[1, table], key].concat(),
            Self::Batches(position) => (2, position),
            Self::Commitments(position) => (3, position),
            Self::MaintenanceBlock(height) => (4, height),
            Self::ReauditVotes(height) => (5, height),
            Self::Policy(version) => (6, version),
            Self::Segment(index) => (7, index),
            Self::RangeHolders(index) => (8, index),
            Self::TotalHolders => (9, 0),
            Self::Summary => (10, 0),
            Self::MemberLog(member) => (11, member.0.into()),
            Self::StaleHolders => (12, 0),
        };
        [&[prefix][..], &number.to_be_bytes()].concat()
    }

    /// Returns the range that has only this key.
    pub fn to_exact_range(self) -> Range<Vec<u8>> {
        self.to_bytes()..[self.to_bytes(), vec![0]].concat()
    }

    /// Returns the range from this key to the last one of its variant, and of its table.
    pub fn to_open_range(self) -> Range<Vec<u8>> {
        let start = self.to_bytes();
        let end = match self {
            Self::StateRow(table, _) | Self::BulkRow(table, _) => vec![start[0], table + 1],
            _ => vec![start[0] + 1],
        };
        start..end
    }

    /// Returns the range of every [`Self::StateRow`].
    pub fn get_state_range() -> Range<Vec<u8>> {
        vec![0]..vec![1]
    }

    /// Returns the table and the key of an encoded [`Self::StateRow`] or [`Self::BulkRow`].
    pub fn split_row_key(encoded: &[u8]) -> Option<(u8, &[u8])> {
        let [_, table, key @ ..] = encoded else { return None };
        Some((*table, key))
    }
}
