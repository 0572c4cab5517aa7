//! Moves frames between a link's queues and an established TLS session.
//!
//! The link's task reads, and runs the timers. Any thread may write. rustls is driven directly: a `TlsStream`
//! reads its socket 4 KiB at a time, and a read buffer per connection would dominate idle memory. All connections of
//! a thread share one buffer.

mod keep_warm;

use std::cell::RefCell;
use std::convert::Infallible;
use std::io::{self, BufRead, IoSlice, Write};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, Sleep};
use tokio_util::sync::PollSemaphore;

use self::keep_warm::KeepWarm;
use crate::PeerId;
use crate::downloads::LongMessage;
use crate::error::ConnectionError;
use crate::frame::{Decoder, HEARTBEAT};
use crate::link::{Fragment, Link};
use crate::liveness::{Liveness, TickSchedule};
use crate::moderation::record_read;
use crate::socket::Socket;
use crate::tls::Session;

/// The most that a connection reads, and encrypts, before it yields to other tasks.
const BATCH_BYTES: usize = 128 << 10;

thread_local! {
    static BUFFERS: RefCell<Buffers> = RefCell::default();
}

/// Holds no data between calls.
#[derive(Default)]
struct Buffers {
    ciphertext: Vec<u8>,
    messages: Vec<Bytes>,
    fragments: Vec<Fragment>,
}

pub(crate) struct Connection {
    session: Session,
    /// Wakes the link's task.
    waker: Waker,
    /// The failure of a write outside the link's task.
    write_error: Option<io::Error>,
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
    mut session: Box<Session>,
    ticks: TickSchedule,
) -> Result<Infallible, ConnectionError> {
    let waker = std::future::poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let _guard = ConnectionGuard(link);
    // `write_frames` bounds the ciphertext that rustls holds.
    session.tls.set_buffer_limit(None);
    let mut connection = Box::new(Connection {
        keep_warm: session.socket.is_slow_after_idle().then(KeepWarm::default),
        session: *session,
        waker,
        write_error: None,
        decoder: Decoder::new(link.peer.max_frame_bytes),
        long_frame_permits: PollSemaphore::new(link.long_frame_permits.clone()),
        long_frame_permit: None,
        liveness: Liveness::default(),
        ticks,
        is_timer_armed: false,
        has_sent_whole_queue: true,
    });
    // The handshake's last read may have included frames.
    BUFFERS.with_borrow_mut(|it| connection.receive_ciphertext(link, &[], &mut it.messages))?;
    *link.connection.lock() = Some(connection);
    let mut timer = pin!(tokio::time::sleep_until(ticks.get_next_tick()));
    let mut warm_timer = pin!(tokio::time::sleep_until(Instant::now()));
    std::future::poll_fn(|context| {
        let mut connection = link.connection.lock();
        let connection = connection.as_mut().expect("only the guard removes the connection");
        BUFFERS.with_borrow_mut(|it| connection.advance(link, context, timer.as_mut(), it))?;
        connection.keep_window_open(context, warm_timer.as_mut())?;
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
        let result =
            BUFFERS.with_borrow_mut(|it| connection.write_frames(link, context, &mut it.fragments));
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
    pub(crate) fn get_incomplete_message(&self) -> Option<LongMessage> {
        self.decoder.get_incomplete_message()
    }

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
                self.queue_heartbeat()?;
            }
        }
        if self.write_frames(link, context, &mut buffers.fragments)? {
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

    fn queue_heartbeat(&mut self) -> io::Result<()> {
        // A heartbeat between two fragments of a frame would become part of its body.
        if self.has_sent_whole_queue && !self.session.tls.wants_write() {
            self.session.tls.writer().write_all(&HEARTBEAT)?;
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
    ) -> io::Result<()> {
        while let Some(keep_warm) = &mut self.keep_warm
            && let Some(due_time) = keep_warm.due_time
            && timer.as_mut().poll(context).is_ready()
        {
            if timer.deadline() < due_time {
                timer.as_mut().reset(due_time);
            } else {
                keep_warm.record_write(Instant::now(), 0);
                self.queue_heartbeat()?;
                // A full socket wakes the task when it has space.
                let _ = self.flush_ciphertext(context)?;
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
        Buffers { ciphertext, messages, .. }: &mut Buffers,
    ) -> Result<bool, ConnectionError> {
        if !link.check_receive_window() || !self.update_permit(context) {
            return Ok(false);
        }
        ciphertext.resize(BATCH_BYTES, 0);
        let mut read_bytes = 0;
        while read_bytes < BATCH_BYTES {
            // After a short read, tokio returns `Pending` without another system call.
            let mut buffer = ReadBuf::new(ciphertext);
            if Pin::new(&mut self.session.socket).poll_read(context, &mut buffer)?.is_pending() {
                return Ok(true);
            }
            let length @ 1.. = buffer.filled().len() else { return Err(ConnectionError::Closed) };
            record_read();
            read_bytes += length;
            self.receive_ciphertext(link, buffer.filled(), messages)?;
            // The next poll releases the permit, and an idle socket would not cause one.
            if self.long_frame_permit.is_some() && !self.decoder.has_long_frame() {
                break;
            }
        }
        context.waker().wake_by_ref();
        Ok(true)
    }

    fn receive_ciphertext<P: PeerId>(
        &mut self,
        link: &Arc<Link<P>>,
        ciphertext: &[u8],
        messages: &mut Vec<Bytes>,
    ) -> Result<(), ConnectionError> {
        let result = self.decode_ciphertext(ciphertext, messages);
        // Messages that precede an error are valid, and must not stay in the shared buffer.
        link.deliver_messages(messages);
        result
    }

    fn decode_ciphertext(
        &mut self,
        mut ciphertext: &[u8],
        messages: &mut Vec<Bytes>,
    ) -> Result<(), ConnectionError> {
        let tls = &mut self.session.tls;
        loop {
            let state = tls.process_new_packets()?;
            let mut plaintext_bytes = state.plaintext_bytes_to_read();
            while plaintext_bytes > 0 {
                let mut reader = tls.reader();
                let plaintext = reader.fill_buf()?;
                let length = plaintext.len();
                self.liveness.handle_received(self.decoder.decode(plaintext, messages)?);
                reader.consume(length);
                plaintext_bytes -= length;
            }
            if state.peer_has_closed() {
                return Err(ConnectionError::Closed);
            }
            if ciphertext.is_empty() {
                return Ok(());
            }
            tls.read_tls(&mut ciphertext)?;
        }
    }

    /// Encrypts one batch of queued frames, once the previous batch has left, and writes it with
    /// one system call. Returns whether another batch can follow at once.
    fn write_frames<P: PeerId>(
        &mut self,
        link: &Link<P>,
        context: &mut Context<'_>,
        fragments: &mut Vec<Fragment>,
    ) -> io::Result<bool> {
        if self.flush_ciphertext(context)?.is_pending() {
            return Ok(false);
        }
        self.has_sent_whole_queue = link.take_fragments(BATCH_BYTES, fragments);
        if fragments.is_empty() {
            return Ok(false);
        }
        let mut slices = Vec::with_capacity(2 * fragments.len());
        for Fragment { header, body } in &*fragments {
            slices.extend(header.iter().map(|header| IoSlice::new(header)));
            slices.push(IoSlice::new(body));
        }
        // Without a buffer limit, rustls takes all slices.
        let result = self.session.tls.writer().write_vectored(&slices);
        fragments.clear();
        let byte_count = result?;
        if let Some(keep_warm) = &mut self.keep_warm {
            keep_warm.record_write(Instant::now(), byte_count);
        }
        self.liveness.handle_sent();
        Ok(self.flush_ciphertext(context)?.is_ready() && !self.has_sent_whole_queue)
    }

    fn flush_ciphertext(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Session { socket, tls, .. } = &mut self.session;
        while tls.wants_write() {
            match tls.write_tls(&mut NonblockingWriter { socket, context }) {
                Ok(0) => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                Ok(_) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Poll::Pending,
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        Poll::Ready(Ok(()))
    }
}

/// Presents the socket to rustls, with `WouldBlock` for `Pending`.
struct NonblockingWriter<'a, 'b> {
    socket: &'a mut Socket,
    context: &'a mut Context<'b>,
}

impl Write for NonblockingWriter<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        match Pin::new(&mut *self.socket).poll_write_vectored(self.context, slices) {
            Poll::Ready(result) => result,
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
