//! Moves frames between a link's queues and an established TLS session.
//!
//! The link's task reads, and runs the timers. Any thread may write. A buffer for each connection would
//! dominate idle memory and miss the cache, so all connections of a thread share its buffers.

mod keep_warm;

use std::cell::RefCell;
use std::convert::Infallible;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, Sleep};
use tokio_util::sync::PollSemaphore;

use self::keep_warm::KeepWarm;
use crate::PeerId;
use crate::error::ConnectionError;
use crate::frame::{Decoder, HEARTBEAT};
use crate::link::{Fragment, Link};
use crate::liveness::{Liveness, TickSchedule};
use crate::moderation::record_read;
use crate::tls::Session;

/// The most that a connection reads, and encrypts, before it yields to other tasks.
const BATCH_BYTES: usize = 128 << 10;

thread_local! {
    static BUFFERS: RefCell<Buffers> = RefCell::default();
}

/// Holds no data between calls.
#[derive(Default)]
struct Buffers {
    received: Vec<u8>,
    sent: Vec<u8>,
    messages: Vec<Bytes>,
    fragments: Vec<Fragment>,
}

pub(crate) struct Connection {
    session: Session,
    /// Wakes the link's task.
    waker: Waker,
    /// The start of a record whose end has yet to arrive.
    incomplete_record: Vec<u8>,
    /// The ciphertext that the socket has not taken yet, at most one batch.
    unsent: Bytes,
    /// The failure of a write outside the link's task.
    write_error: Option<ConnectionError>,
    decoder: Decoder,
    long_frame_permits: PollSemaphore,
    /// Held from the middle of a long frame until the caller has taken its message.
    long_frame_permit: Option<OwnedSemaphorePermit>,
    liveness: Liveness,
    /// `None` if idleness does not slow the connection.
    keep_warm: Option<KeepWarm>,
    ticks: TickSchedule,
    is_timer_armed: bool,
    /// Whether the last batch emptied the queue, and so ended at a frame boundary.
    has_sent_whole_queue: bool,
}

/// Closes the connection of a link when it is dropped.
struct ConnectionGuard<'a, P>(&'a Link<P>);

impl<P> Drop for ConnectionGuard<'_, P> {
    fn drop(&mut self) {
        *self.0.connection.lock() = None;
    }
}

/// Exchanges frames until the connection fails.
pub(crate) async fn run_connection<P: PeerId>(
    link: &Arc<Link<P>>,
    session: Box<Session>,
    ticks: TickSchedule,
) -> Result<Infallible, ConnectionError> {
    let waker = std::future::poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let _guard = ConnectionGuard(link);
    *link.connection.lock() = Some(Box::new(Connection {
        keep_warm: session.socket.is_slow_after_idle().then(KeepWarm::default),
        session: *session,
        waker,
        incomplete_record: Vec::new(),
        unsent: Bytes::new(),
        write_error: None,
        decoder: Decoder::new(link.peer.max_frame_bytes),
        long_frame_permits: PollSemaphore::new(link.long_frame_permits.clone()),
        long_frame_permit: None,
        liveness: Liveness::default(),
        ticks,
        is_timer_armed: false,
        has_sent_whole_queue: true,
    }));
    let mut timer = pin!(tokio::time::sleep_until(ticks.get_next_tick()));
    let mut warm_timer = pin!(tokio::time::sleep_until(Instant::now()));
    std::future::poll_fn(|context| {
        let mut connection = link.connection.lock();
        let connection = connection.as_mut().expect("only the guard removes the connection");
        BUFFERS.with_borrow_mut(|buffers| {
            connection.advance(link, context, timer.as_mut(), buffers)?;
            connection.keep_window_open(context, warm_timer.as_mut(), &mut buffers.sent)
        })?;
        Poll::Pending
    })
    .await
}

/// Writes up to `max_batch_count` batches of the queue of `link` on the calling thread, without blocking.
/// The link's task continues with the rest.
pub(crate) fn write_queue<P: PeerId>(link: &Link<P>, max_batch_count: usize) {
    for remaining_count in (0..max_batch_count).rev() {
        // The lock is released between batches, so that the task can read.
        let Some(connection) = &mut *link.connection.lock() else { return };
        let (waker, was_warm) = (connection.waker.clone(), connection.is_warm());
        let context = &mut Context::from_waker(&waker);
        let result = BUFFERS.with_borrow_mut(|it| connection.write_frames(link, context, it));
        let has_more = result.map_err(|it| connection.write_error = Some(it)) == Ok(true);
        let needs_timer = !connection.is_timer_armed || connection.is_warm() != was_warm;
        if connection.write_error.is_some() || needs_timer || has_more && remaining_count == 0 {
            waker.wake();
        }
        if !has_more {
            return;
        }
    }
}

impl Connection {
    fn advance<P: PeerId>(
        &mut self,
        link: &Arc<Link<P>>,
        context: &mut Context<'_>,
        mut timer: Pin<&mut Sleep>,
        buffers: &mut Buffers,
    ) -> Result<(), ConnectionError> {
        link.check_interruption().inspect_err(|error| {
            if matches!(error, ConnectionError::Aborted) {
                self.session.socket.discard_unsent_bytes();
            }
        })?;
        let is_reading = self.read_frames(link, context, buffers)?;
        self.write_error.take().map_or(Ok(()), Err)?;
        if self.is_timer_armed && timer.is_elapsed() {
            self.is_timer_armed = false;
            if self.liveness.handle_tick(is_reading)? {
                self.send_heartbeat(context, &mut buffers.sent)?;
            }
        }
        if self.write_frames(link, context, buffers)? {
            context.waker().wake_by_ref();
        }
        if !self.is_timer_armed && (self.liveness.needs_tick() || !is_reading) {
            self.is_timer_armed = true;
            timer.as_mut().reset(self.ticks.get_next_tick());
            // The task's waker never changes, so one poll per tick registers it.
            if pin!(tokio::task::coop::unconstrained(timer)).poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
        }
        Ok(())
    }

    fn send_heartbeat(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut Vec<u8>,
    ) -> Result<(), ConnectionError> {
        // A heartbeat between two fragments of a frame would become part of its body.
        if self.has_sent_whole_queue && self.unsent.is_empty() {
            self.send_plaintext([&HEARTBEAT[..]], context, buffer)?;
        }
        Ok(())
    }

    fn is_warm(&self) -> bool {
        self.keep_warm.as_ref().is_some_and(|it| it.due_time.is_some())
    }

    fn keep_window_open(
        &mut self,
        context: &mut Context<'_>,
        mut timer: Pin<&mut Sleep>,
        buffer: &mut Vec<u8>,
    ) -> Result<(), ConnectionError> {
        while let Some(keep_warm) = &mut self.keep_warm
            && let Some(due_time) = keep_warm.due_time
            && timer.as_mut().poll(context).is_ready()
        {
            if timer.deadline() < due_time {
                timer.as_mut().reset(due_time);
            } else {
                keep_warm.record_write(Instant::now(), 0);
                self.send_heartbeat(context, buffer)?;
            }
        }
        Ok(())
    }

    /// Acquires or releases the permit for a long frame. Returns false while it waits for one.
    fn update_permit(&mut self, context: &mut Context<'_>) -> bool {
        if !self.decoder.has_long_frame() {
            self.long_frame_permit = None;
        } else if self.long_frame_permit.is_none() {
            let Poll::Ready(permit) = self.long_frame_permits.poll_acquire(context) else {
                return false;
            };
            self.long_frame_permit = permit;
        }
        true
    }

    /// Reads one batch. Returns false if the receive window or a missing permit prevents reading.
    fn read_frames<P: PeerId>(
        &mut self,
        link: &Arc<Link<P>>,
        context: &mut Context<'_>,
        Buffers { received, messages, .. }: &mut Buffers,
    ) -> Result<bool, ConnectionError> {
        if !link.check_receive_window() || !self.update_permit(context) {
            return Ok(false);
        }
        received.resize(BATCH_BYTES, 0);
        let mut read_bytes = 0;
        while read_bytes < BATCH_BYTES {
            // After a short read, tokio returns `Pending` without another system call.
            let start = self.incomplete_record.len();
            let mut buffer = ReadBuf::new(&mut received[start..]);
            if Pin::new(&mut self.session.socket).poll_read(context, &mut buffer)?.is_pending() {
                return Ok(true);
            }
            let length @ 1.. = buffer.filled().len() else { return Err(ConnectionError::Closed) };
            record_read();
            read_bytes += length;
            received[..start].copy_from_slice(&self.incomplete_record);
            let result = self.decode_ciphertext(&mut received[..start + length], messages);
            // Messages that precede an error are valid, and must not stay in the shared buffer.
            link.deliver_messages(messages);
            result?;
            // The next poll releases the permit, and an idle socket would not cause one.
            if self.long_frame_permit.is_some() && !self.decoder.has_long_frame() {
                break;
            }
        }
        context.waker().wake_by_ref();
        Ok(true)
    }

    fn decode_ciphertext(
        &mut self,
        ciphertext: &mut [u8],
        messages: &mut Vec<Bytes>,
    ) -> Result<(), ConnectionError> {
        let rest = self.session.records.decrypt(ciphertext, |plaintext| {
            self.liveness.handle_received(self.decoder.decode(plaintext, messages)?);
            Ok(())
        })?;
        self.incomplete_record = rest.to_vec();
        Ok(())
    }

    /// Encrypts one batch of queued frames, once the previous batch has left, and writes it with
    /// one system call. Returns whether another batch can follow at once.
    fn write_frames<P: PeerId>(
        &mut self,
        link: &Link<P>,
        context: &mut Context<'_>,
        Buffers { sent, fragments, .. }: &mut Buffers,
    ) -> Result<bool, ConnectionError> {
        if !self.unsent.is_empty() {
            let length = write_ciphertext(&mut self.session, context, &self.unsent)?;
            self.unsent.advance(length);
            if !self.unsent.is_empty() {
                return Ok(false);
            }
            self.unsent = Bytes::new();
        }
        // The stream has a gap after a failed write.
        if self.write_error.is_some() {
            return Ok(false);
        }
        self.has_sent_whole_queue = link.take_fragments(BATCH_BYTES, fragments);
        if fragments.is_empty() {
            return Ok(false);
        }
        let parts = fragments.iter().flat_map(|Fragment { header, body }| {
            [header.as_ref().map_or(&[][..], |header| header), body]
        });
        let result = self.send_plaintext(parts, context, sent);
        fragments.clear();
        result?;
        if let Some(keep_warm) = &mut self.keep_warm {
            keep_warm.record_write(Instant::now(), sent.len());
        }
        self.liveness.handle_sent();
        Ok(self.unsent.is_empty() && !self.has_sent_whole_queue)
    }

    /// Encrypts `parts` into `buffer`, writes that, and keeps what the socket does not take.
    fn send_plaintext<'a>(
        &mut self,
        parts: impl IntoIterator<Item = &'a [u8]>,
        context: &mut Context<'_>,
        buffer: &mut Vec<u8>,
    ) -> Result<(), ConnectionError> {
        assert!(self.unsent.is_empty());
        buffer.clear();
        self.session.records.encrypt(parts, buffer)?;
        let length = write_ciphertext(&mut self.session, context, buffer)?;
        if length < buffer.len() {
            self.unsent = Bytes::copy_from_slice(&buffer[length..]);
        }
        Ok(())
    }
}

/// Returns how much of `ciphertext` the socket took. If that is not all, it wakes the task when it has space.
fn write_ciphertext(
    session: &mut Session,
    context: &mut Context<'_>,
    ciphertext: &[u8],
) -> io::Result<usize> {
    let mut offset = 0;
    while offset < ciphertext.len() {
        match Pin::new(&mut session.socket).poll_write(context, &ciphertext[offset..])? {
            Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
            Poll::Ready(length) => offset += length,
            Poll::Pending => break,
        }
    }
    Ok(offset)
}
