//! The side of a tunnel that sends frames.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use curlew_messages::codec;
use curlew_messages::message::Outbox;
use curlew_messages::relay::Packet;
use curlew_transport::TunnelSession;

use crate::{Chunk, MAX_CHUNK_BYTES, Path, REPLY_TIMEOUT_MS};

/// The most unacknowledged bytes, which is all that the tunnel can occupy of its relay's queue.
const WINDOW_BYTES: usize = 512 << 10;
/// What a chunk is charged beyond its length.
const CHUNK_OVERHEAD_BYTES: usize = 128;
/// The least throughput that a relay must have while the window is full.
const MIN_BYTES_PER_MS: usize = 16;
const HEARTBEAT_INTERVAL_MS: u64 = 1000;

struct SentChunk {
    cost_bytes: usize,
    deadline_ms: u64,
    ends_frame: bool,
}

pub(crate) struct OutboundTunnel {
    pub(crate) id: u64,
    pub(crate) path: Path,
    session: TunnelSession,
    /// The part of the current frame that waits for the window.
    remainder: Option<Bytes>,
    unacknowledged: VecDeque<SentChunk>,
    unacknowledged_bytes: usize,
    acknowledged_count: u64,
    /// The time of the latest acknowledgement, or of the first chunk after it.
    progress_ms: u64,
    sent_frame_count: u64,
    pub(crate) delivered_frame_count: u64,
    /// The duration of the handshake, or 0 until it is complete.
    pub(crate) round_trip_ms: u64,
}

impl OutboundTunnel {
    pub(crate) fn open(
        now_ms: u64,
        id: u64,
        path: Path,
        mut session: TunnelSession,
        outbox: &mut Outbox,
    ) -> Self {
        path.send_packet(Packet::Open(id, &session.take_ciphertext()), outbox);
        Self {
            id,
            path,
            session,
            remainder: None,
            unacknowledged: VecDeque::new(),
            unacknowledged_bytes: 0,
            acknowledged_count: 0,
            progress_ms: now_ms,
            sent_frame_count: 0,
            delivered_frame_count: 0,
            round_trip_ms: 0,
        }
    }

    pub(crate) fn is_established(&self) -> bool {
        self.session.is_established()
    }

    /// Whether the peer has every frame that was sent.
    pub(crate) fn is_drained(&self) -> bool {
        self.unacknowledged.is_empty()
    }

    /// Returns the time since which a reply is awaited, if one is.
    pub(crate) fn get_wait_start(&self) -> Option<u64> {
        (!self.is_established() || !self.is_drained()).then_some(self.progress_ms)
    }

    pub(crate) fn can_send_frame(&self) -> bool {
        self.is_established() && self.remainder.is_none()
    }

    /// Sends `frame` as far as the window allows, and returns its index. It requires [`Self::can_send_frame`].
    pub(crate) fn send_frame(&mut self, now_ms: u64, frame: Bytes, outbox: &mut Outbox) -> u64 {
        self.remainder = Some(frame);
        self.send_remainder(now_ms, outbox);
        self.sent_frame_count += 1;
        self.sent_frame_count - 1
    }

    /// Sends an empty chunk, if the handshake is complete.
    pub(crate) fn send_heartbeat(&mut self, now_ms: u64, outbox: &mut Outbox) {
        if self.is_established() {
            self.send_chunk(now_ms, &Chunk::default(), outbox);
        }
    }

    pub(crate) fn handle_reply(
        &mut self,
        now_ms: u64,
        ciphertext: &[u8],
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let was_established = self.is_established();
        for message in self.session.decrypt_messages(ciphertext)? {
            let count: u64 = codec::decode(&message).map_err(io::Error::other)?;
            while self.acknowledged_count < count
                && let Some(chunk) = self.unacknowledged.pop_front()
            {
                self.unacknowledged_bytes -= chunk.cost_bytes;
                self.acknowledged_count += 1;
                self.delivered_frame_count += u64::from(chunk.ends_frame);
                self.progress_ms = now_ms;
            }
        }
        // The heartbeat's packet ends the handshake.
        if !was_established && self.is_established() {
            self.round_trip_ms = now_ms - self.progress_ms;
            self.send_heartbeat(now_ms, outbox);
        }
        self.send_remainder(now_ms, outbox);
        Ok(())
    }

    /// Sends a heartbeat if one is due, and fails if a reply is overdue.
    pub(crate) fn handle_timeout(&mut self, now_ms: u64, outbox: &mut Outbox) -> io::Result<()> {
        if now_ms >= self.poll_timeout() {
            if !self.is_established() || !self.is_drained() {
                return Err(io::ErrorKind::TimedOut.into());
            }
            self.send_heartbeat(now_ms, outbox);
        }
        Ok(())
    }

    pub(crate) fn poll_timeout(&self) -> u64 {
        match self.unacknowledged.front() {
            Some(chunk) => chunk.deadline_ms.min(self.progress_ms + REPLY_TIMEOUT_MS),
            None if self.is_established() => self.progress_ms + HEARTBEAT_INTERVAL_MS,
            None => self.progress_ms + REPLY_TIMEOUT_MS,
        }
    }

    fn send_remainder(&mut self, now_ms: u64, outbox: &mut Outbox) {
        while self.unacknowledged_bytes < WINDOW_BYTES
            && let Some(remainder) = &mut self.remainder
        {
            let bytes = remainder.split_to(remainder.len().min(MAX_CHUNK_BYTES));
            let is_last = self.remainder.take_if(|it| it.is_empty()).is_some();
            self.send_chunk(now_ms, &Chunk { is_last, bytes }, outbox);
        }
    }

    fn send_chunk(&mut self, now_ms: u64, chunk: &Chunk, outbox: &mut Outbox) {
        if self.is_drained() {
            self.progress_ms = now_ms;
        }
        let cost_bytes = chunk.bytes.len() + CHUNK_OVERHEAD_BYTES;
        self.unacknowledged_bytes += cost_bytes;
        let timeout_ms = REPLY_TIMEOUT_MS + (self.unacknowledged_bytes / MIN_BYTES_PER_MS) as u64;
        self.unacknowledged.push_back(SentChunk {
            cost_bytes,
            deadline_ms: now_ms + timeout_ms,
            ends_frame: chunk.is_last,
        });
        self.session.encrypt_message(&codec::encode(chunk));
        self.path.send_packet(Packet::Data(self.id, &self.session.take_ciphertext()), outbox);
    }
}
