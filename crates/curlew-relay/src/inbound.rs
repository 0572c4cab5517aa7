//! The side of a tunnel that receives frames.

use std::io;

use bytes::Bytes;
use curlew_messages::codec;
use curlew_messages::message::Outbox;
use curlew_messages::relay::Packet;
use curlew_transport::TunnelSession;

use crate::{ACKNOWLEDGEMENT_DELAY_MS, Chunk, MAX_CHUNK_BYTES, Path, REPLY_TIMEOUT_MS};

/// A tunnel without a chunk for this long has been dropped by its opener.
const IDLE_TIMEOUT_MS: u64 = 2 * REPLY_TIMEOUT_MS;
/// So many bytes are acknowledged without a delay, like a heartbeat.
const ACKNOWLEDGEMENT_INTERVAL_BYTES: usize = MAX_CHUNK_BYTES;

pub(crate) struct InboundTunnel {
    pub(crate) id: u64,
    pub(crate) start_ms: u64,
    pub(crate) expiry_ms: u64,
    session: TunnelSession,
    partial_frame: Vec<u8>,
    received_count: u64,
    unacknowledged_bytes: usize,
    acknowledgement_due_ms: u64,
}

impl InboundTunnel {
    pub(crate) fn new(now_ms: u64, id: u64, session: TunnelSession) -> Self {
        Self {
            id,
            start_ms: now_ms,
            expiry_ms: now_ms + IDLE_TIMEOUT_MS,
            session,
            partial_frame: Vec::new(),
            received_count: 0,
            unacknowledged_bytes: 0,
            acknowledgement_due_ms: u64::MAX,
        }
    }

    pub(crate) fn is_established(&self) -> bool {
        self.session.is_established()
    }

    pub(crate) fn count_buffered_bytes(&self) -> usize {
        self.partial_frame.len()
    }

    /// Returns the frames that `ciphertext` completes.
    pub(crate) fn decrypt_frames(
        &mut self,
        now_ms: u64,
        ciphertext: &[u8],
        max_frame_bytes: usize,
    ) -> io::Result<Vec<Bytes>> {
        let mut frames = Vec::new();
        for message in self.session.decrypt_messages(ciphertext)? {
            let Chunk { is_last, bytes } = codec::decode(&message).map_err(io::Error::other)?;
            if self.partial_frame.len() + bytes.len() > max_frame_bytes {
                let problem = format!("a frame exceeds {max_frame_bytes} bytes");
                return Err(io::Error::other(problem));
            }
            self.partial_frame.extend_from_slice(&bytes);
            frames.extend(is_last.then(|| std::mem::take(&mut self.partial_frame).into()));
            self.received_count += 1;
            self.unacknowledged_bytes += bytes.len();
            let is_urgent =
                bytes.is_empty() || self.unacknowledged_bytes >= ACKNOWLEDGEMENT_INTERVAL_BYTES;
            let due_ms = now_ms + if is_urgent { 0 } else { ACKNOWLEDGEMENT_DELAY_MS };
            self.acknowledgement_due_ms = self.acknowledgement_due_ms.min(due_ms);
            self.expiry_ms = now_ms + IDLE_TIMEOUT_MS;
        }
        Ok(frames)
    }

    pub(crate) fn poll_timeout(&self) -> u64 {
        self.expiry_ms.min(self.acknowledgement_due_ms)
    }

    /// Sends the handshake's reply, or one acknowledgement of all new chunks.
    pub(crate) fn send_reply(&mut self, now_ms: u64, path: Path, outbox: &mut Outbox) {
        if now_ms >= self.acknowledgement_due_ms {
            (self.unacknowledged_bytes, self.acknowledgement_due_ms) = (0, u64::MAX);
            self.session.encrypt_message(&codec::encode(&self.received_count));
        }
        let ciphertext = self.session.take_ciphertext();
        if !ciphertext.is_empty() {
            path.send_packet(Packet::Reply(self.id, &ciphertext), outbox);
        }
    }
}
