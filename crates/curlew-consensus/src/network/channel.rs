//! The channels between ledger nodes, and what each may hold.

use std::num::NonZeroU32;

use crate::block::MAX_SENT_BYTES;
use crate::messages::FULL_RESPONSE_BYTES;
use crate::{MAX_BLOCK_BYTES, MAX_RESULT_BYTES};

/// Holds any message without entries or results; the largest is a certificate of 32 signatures.
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 4 << 10;
/// Holds the largest proposal with its header, its key message and the lengths of its entries.
const MAX_BLOCK_MESSAGE_BYTES: usize = MAX_SENT_BYTES + (64 << 10);
/// Holds a response that is almost full, followed by the largest block and result.
pub const MAX_MESSAGE_BYTES: usize =
    MAX_BLOCK_BYTES + MAX_RESULT_BYTES + FULL_RESPONSE_BYTES + (1 << 20);

/// The discriminant is the channel's number on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Channel {
    Votes,
    Certificates,
    Resolver,
    Blocks,
    Forwards,
    Shares,
    Requests,
    Responses,
    Approvals,
}

/// What a node queues from one peer on one channel, and equally what it queues for that peer.
pub struct Limits {
    pub message_bytes: usize,
    pub queued_bytes: usize,
    /// Also the burst size of the channel's rate limit. The library's shared queue has that many
    /// slots for each peer, so no peer can take those of another.
    pub queued_message_count: NonZeroU32,
}

impl Channel {
    pub const ALL: [Self; 9] = [
        Self::Votes,
        Self::Certificates,
        Self::Resolver,
        Self::Blocks,
        Self::Forwards,
        Self::Shares,
        Self::Requests,
        Self::Responses,
        Self::Approvals,
    ];

    pub const fn get_limits(self) -> Limits {
        let (message_bytes, largest_count, message_count) = match self {
            Self::Votes | Self::Certificates | Self::Shares => {
                (MAX_CONTROL_MESSAGE_BYTES, 128, 128)
            }
            Self::Resolver => (MAX_CONTROL_MESSAGE_BYTES, 64, 64),
            Self::Requests => (MAX_CONTROL_MESSAGE_BYTES, 32, 32),
            Self::Approvals => (MAX_CONTROL_MESSAGE_BYTES, 8, 8),
            Self::Blocks => (MAX_BLOCK_MESSAGE_BYTES, 3, 8),
            Self::Forwards => (MAX_BLOCK_MESSAGE_BYTES, 2, 32),
            Self::Responses => (MAX_MESSAGE_BYTES, 2, 16),
        };
        Limits {
            message_bytes,
            queued_bytes: largest_count * message_bytes,
            queued_message_count: NonZeroU32::new(message_count).expect("every count is positive"),
        }
    }
}
