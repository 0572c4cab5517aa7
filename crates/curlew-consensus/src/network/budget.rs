//! Bounds the memory that the messages from, or for, each peer occupy.
//!
//! The network library bounds its queues by message count alone, and all peers share those of a
//! channel. So each buffer is charged to its peer before the library sees it, and the charge ends
//! when the buffer's last slice is dropped, in whichever queue that happens.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use commonware_runtime::telemetry::metrics::Counter;
use foldhash::HashMap;
use parking_lot::Mutex;

use super::channel::Channel;
use crate::peer::PeerKey;

#[derive(Clone, Copy, Default)]
struct Usage {
    byte_count: usize,
    message_count: u32,
}

struct Shared {
    /// Has no entry without a message. It outlasts connections, so reconnecting gains nothing.
    usages: Mutex<HashMap<(PeerKey, Channel), Usage>>,
    dropped_messages: Counter,
}

/// The budgets of every peer and channel, for one direction.
#[derive(Clone)]
pub struct Budgets(Arc<Shared>);

struct ChargedBuffer {
    buffer: Bytes,
    key: (PeerKey, Channel),
    budgets: Budgets,
}

impl Budgets {
    pub fn new(dropped_messages: Counter) -> Self {
        Self(Arc::new(Shared { usages: Mutex::default(), dropped_messages }))
    }

    /// Returns `buffer` with its charge attached, or `None` if it exceeds a limit of `channel`.
    pub fn charge_buffer(&self, peer: &PeerKey, channel: Channel, buffer: Bytes) -> Option<Bytes> {
        let (key, limits) = ((peer.clone(), channel), channel.get_limits());
        let mut usages = self.0.usages.lock();
        let Usage { byte_count, message_count } = usages.get(&key).copied().unwrap_or_default();
        let usage =
            Usage { byte_count: byte_count + buffer.len(), message_count: message_count + 1 };
        if buffer.len() > limits.message_bytes
            || usage.byte_count > limits.queued_bytes
            || usage.message_count > limits.queued_message_count.get()
        {
            self.0.dropped_messages.inc();
            tracing::debug!(%peer, ?channel, byte_count = buffer.len(), "a message exceeds its budget");
            return None;
        }
        usages.insert(key.clone(), usage);
        drop(usages);
        Some(Bytes::from_owner(ChargedBuffer { buffer, key, budgets: self.clone() }))
    }
}

impl AsRef<[u8]> for ChargedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for ChargedBuffer {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.budgets.0.usages.lock().entry(self.key.clone()) {
            entry.get_mut().byte_count -= self.buffer.len();
            entry.get_mut().message_count -= 1;
            if entry.get().message_count == 0 {
                entry.remove();
            }
        }
    }
}
