//! The state that the caller and a peer's task share: the send queue, the receive window and the connection.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::task::Waker;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::time::Instant;

use crate::connection::Connection;
use crate::downloads::LongMessage;
use crate::error::ConnectionError;
use crate::events::Delivery;
use crate::frame::{Header, encode_header};
use crate::telemetry::Metrics;
use crate::tls::Session;
use crate::{Event, MAX_FRAME_BYTES, Peer, PeerId, SendError};

/// A send queue below this size accepts any message, whatever the other queues hold.
const RESERVED_QUEUE_BYTES: usize = 1 << 20;
const MAX_QUEUE_BYTES: usize = 64 << 20;
const MAX_TOTAL_QUEUE_BYTES: usize = 512 << 20;
/// A peer's socket is not read while its undelivered events exceed this size. That also bounds
/// how many of its messages precede another peer's.
const RECEIVE_WINDOW_BYTES: usize = 256 << 10;
/// The window of a peer with an added delay, which includes the bytes in transit: 670 MB/s at 100 ms.
const DELAYED_WINDOW_BYTES: usize = 64 << 20;
/// Charged per queue entry, so that empty messages are bounded too.
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// An empty send queue keeps at most this many slots.
const IDLE_QUEUE_CAPACITY: usize = 64;

const MAX_COMPLETED_MESSAGE_COUNT: usize = 16;

/// A frame or a part of one; only the first part has the header.
pub(crate) struct Fragment {
    pub(crate) header: Option<Header>,
    pub(crate) body: Bytes,
}

pub(crate) struct Link<P> {
    pub(crate) peer: Peer<P>,
    /// Shared by the instances of the peer's key.
    pub(crate) long_frame_permits: Arc<Semaphore>,
    /// The latest protocol version of the peer, from its last handshake.
    pub(crate) peer_version: AtomicU8,
    /// Locked before `state`.
    pub(crate) connection: Mutex<Option<Box<Connection>>>,
    state: Mutex<State>,
    /// Signalled when the send queue falls below its reserve or the connection closes.
    queue_space: Notify,
    /// Bounded by the receive windows.
    events: mpsc::UnboundedSender<Delivery<P>>,
    metrics: Arc<Metrics>,
}

#[derive(Default)]
struct State {
    status: Status,
    connection_count: u64,
    queue: VecDeque<Fragment>,
    queued_bytes: usize,
    undelivered_bytes: usize,
    /// Whether a thread or the task will write the queue without being asked again.
    has_writer: bool,
    /// Whether the task waits for space in the receive window.
    is_window_closed: bool,
    is_abort_requested: bool,
    /// The latest session that the listener has accepted, until the task takes it.
    accepted_session: Option<Box<Session>>,
    task_waker: Option<Waker>,
    /// The latest long messages that have arrived whole.
    completed_messages: VecDeque<LongMessage>,
}

impl State {
    fn wake_task(&self) {
        self.task_waker.iter().for_each(Waker::wake_by_ref);
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Status {
    #[default]
    Disconnected,
    Connected,
    /// The peer left the peer list. Its task may still be running, but emits no event.
    Retired,
}

impl<P: PeerId> Link<P> {
    pub(crate) fn new(
        peer: Peer<P>,
        long_frame_permits: Arc<Semaphore>,
        events: mpsc::UnboundedSender<Delivery<P>>,
        metrics: Arc<Metrics>,
    ) -> Self {
        let (peer_version, connection, state, queue_space) = Default::default();
        Self {
            peer,
            long_frame_permits,
            peer_version,
            connection,
            state,
            queue_space,
            events,
            metrics,
        }
    }

    /// Sets the waker of the link's task, which never changes.
    pub(crate) fn register_task(&self, waker: Waker) {
        self.state.lock().task_waker = Some(waker);
    }

    /// Makes `session` replace the connection, and any earlier session that still waits.
    pub(crate) fn offer_session(&self, session: Box<Session>) {
        let mut state = self.state.lock();
        if state.status != Status::Retired {
            state.accepted_session = Some(session);
            state.wake_task();
        }
    }

    pub(crate) fn take_accepted_session(&self) -> Option<Box<Session>> {
        self.state.lock().accepted_session.take()
    }

    pub(crate) fn request_abort(&self) {
        let mut state = self.state.lock();
        state.is_abort_requested = state.status == Status::Connected;
        state.wake_task();
    }

    /// Fails if the connection must end.
    pub(crate) fn check_interruption(&self) -> Result<(), ConnectionError> {
        match &*self.state.lock() {
            State { accepted_session: Some(_), .. } => Err(ConnectionError::Replaced),
            State { is_abort_requested: true, .. } => Err(ConnectionError::Aborted),
            _ => Ok(()),
        }
    }

    pub(crate) fn is_connected(&self) -> bool {
        self.state.lock().status == Status::Connected
    }

    pub(crate) fn mark_connected(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if state.status == Status::Disconnected {
            state.status = Status::Connected;
            state.connection_count += 1;
            self.metrics.connected_peers.inc();
            self.emit_event(&mut state, Event::Connected(self.peer.id));
        }
    }

    pub(crate) fn mark_disconnected(self: &Arc<Self>) {
        self.close_connection(&mut self.state.lock());
    }

    pub(crate) fn retire(self: &Arc<Self>) {
        let mut state = self.state.lock();
        self.close_connection(&mut state);
        (state.status, state.accepted_session) = (Status::Retired, None);
    }

    fn close_connection(self: &Arc<Self>, state: &mut State) {
        if state.status == Status::Connected {
            state.status = Status::Disconnected;
            state.queue = VecDeque::new();
            (state.has_writer, state.is_abort_requested) = (false, false);
            self.release_queue_bytes(state.queued_bytes, state);
            self.metrics.connected_peers.dec();
            self.metrics.disconnects.inc();
            self.emit_event(state, Event::Disconnected(self.peer.id));
        }
    }

    pub(crate) fn send(&self, message: Bytes) -> Result<(), SendError> {
        self.enqueue_for_task(&mut self.state.lock(), message)
    }

    /// Queues `message` without waking the task. Returns whether the caller must now write the queue.
    pub(crate) fn enqueue(&self, message: Bytes) -> bool {
        self.enqueue_message(&mut self.state.lock(), message) == Ok(true)
    }

    pub(crate) fn count_queued_bytes(&self) -> usize {
        self.state.lock().queued_bytes
    }

    pub(crate) fn send_with_queue_limit(
        &self,
        message: Bytes,
        limit_bytes: usize,
    ) -> Result<(), SendError> {
        let mut state = self.state.lock();
        if state.queued_bytes >= limit_bytes {
            self.metrics.queue_overflows.inc();
            return Err(SendError::QueueFull { queued_bytes: state.queued_bytes });
        }
        self.enqueue_for_task(&mut state, message)
    }

    pub(crate) async fn send_with_backpressure(&self, message: Bytes) -> Result<(), SendError> {
        let connection_count = self.state.lock().connection_count;
        loop {
            let queue_space = self.queue_space.notified();
            {
                let mut state = self.state.lock();
                if state.connection_count != connection_count {
                    return Err(SendError::Disconnected);
                }
                if state.queued_bytes < RESERVED_QUEUE_BYTES {
                    return self.enqueue_for_task(&mut state, message);
                }
            }
            queue_space.await;
        }
    }

    fn enqueue_for_task(&self, state: &mut State, message: Bytes) -> Result<(), SendError> {
        if self.enqueue_message(state, message)? {
            state.wake_task();
        }
        Ok(())
    }

    /// Returns whether the queue had no writer.
    fn enqueue_message(&self, state: &mut State, message: Bytes) -> Result<bool, SendError> {
        if message.len() > MAX_FRAME_BYTES {
            return Err(SendError::TooLarge { length: message.len() });
        }
        if state.status != Status::Connected {
            return Err(SendError::Disconnected);
        }
        let cost = message.len() + ENTRY_OVERHEAD_BYTES;
        if state.queued_bytes >= RESERVED_QUEUE_BYTES
            && (state.queued_bytes + cost > MAX_QUEUE_BYTES
                || self.metrics.queued_bytes.get() as usize + cost > MAX_TOTAL_QUEUE_BYTES)
        {
            self.metrics.queue_overflows.inc();
            return Err(SendError::QueueFull { queued_bytes: state.queued_bytes });
        }
        state.queued_bytes += cost;
        self.metrics.queued_bytes.inc_by(cost as i64);
        self.metrics.sent_messages.inc();
        let header = Some(encode_header(message.len()));
        state.queue.push_back(Fragment { header, body: message });
        Ok(!std::mem::replace(&mut state.has_writer, true))
    }

    /// Moves up to `max_bytes` from the send queue to `fragments`. Returns whether the queue is
    /// now empty. If it is not, the caller remains its writer.
    pub(crate) fn take_fragments(&self, max_bytes: usize, fragments: &mut Vec<Fragment>) -> bool {
        let mut state = self.state.lock();
        let mut taken_bytes = 0;
        while taken_bytes < max_bytes
            && let Some(front) = state.queue.front_mut()
        {
            if front.body.len() > max_bytes - taken_bytes {
                let body = front.body.split_to(max_bytes - taken_bytes);
                taken_bytes = max_bytes;
                fragments.push(Fragment { header: front.header.take(), body });
            } else {
                taken_bytes += front.body.len() + ENTRY_OVERHEAD_BYTES;
                fragments.extend(state.queue.pop_front());
            }
        }
        if taken_bytes > 0 {
            self.release_queue_bytes(taken_bytes, &mut state);
        }
        if state.queue.is_empty() {
            state.queue.shrink_to(IDLE_QUEUE_CAPACITY);
        }
        state.has_writer = !state.queue.is_empty();
        !state.has_writer
    }

    fn release_queue_bytes(&self, byte_count: usize, state: &mut State) {
        let was_above_reserve = state.queued_bytes >= RESERVED_QUEUE_BYTES;
        state.queued_bytes -= byte_count;
        self.metrics.queued_bytes.dec_by(byte_count as i64);
        if was_above_reserve && state.queued_bytes < RESERVED_QUEUE_BYTES {
            self.queue_space.notify_waiters();
        }
    }

    fn get_window_bytes(&self) -> usize {
        if self.peer.added_delay.is_zero() { RECEIVE_WINDOW_BYTES } else { DELAYED_WINDOW_BYTES }
    }

    /// Returns whether the receive window has space. If not, the task is woken when it has.
    pub(crate) fn check_receive_window(&self) -> bool {
        let mut state = self.state.lock();
        state.is_window_closed = state.undelivered_bytes >= self.get_window_bytes();
        !state.is_window_closed
    }

    pub(crate) fn deliver_messages(self: &Arc<Self>, messages: &mut Vec<Bytes>) {
        let mut state = self.state.lock();
        self.metrics.received_messages.inc_by(messages.len() as u64);
        for message in messages.drain(..) {
            if let Some(long_message) = LongMessage::new(&message, message.len()) {
                state.completed_messages.truncate(MAX_COMPLETED_MESSAGE_COUNT - 1);
                state.completed_messages.push_front(long_message);
            }
            if state.status == Status::Connected {
                self.emit_event(&mut state, Event::Message(self.peer.id, message));
            }
        }
    }

    pub(crate) fn take_completed_messages(&self) -> VecDeque<LongMessage> {
        std::mem::take(&mut self.state.lock().completed_messages)
    }

    pub(crate) fn get_incomplete_message(&self) -> Option<LongMessage> {
        self.connection.lock().as_ref()?.get_incomplete_message()
    }

    fn emit_event(self: &Arc<Self>, state: &mut State, event: Event<P>) {
        let cost = get_event_cost(&event);
        let delay = Some(self.peer.added_delay).filter(|it| !it.is_zero());
        let due_time = delay.map(|delay| Instant::now() + delay);
        // Without a receiver, events are discarded and the endpoint can still send.
        if self.events.send(Delivery { event, link: self.clone(), due_time }).is_ok() {
            state.undelivered_bytes += cost;
        }
    }

    /// Returns the space of `event`, which left the event queue, to the receive window.
    pub(crate) fn release_event(&self, event: &Event<P>) {
        let mut state = self.state.lock();
        state.undelivered_bytes -= get_event_cost(event);
        if state.undelivered_bytes < self.get_window_bytes()
            && std::mem::take(&mut state.is_window_closed)
        {
            state.wake_task();
        }
    }
}

fn get_event_cost<P>(event: &Event<P>) -> usize {
    match event {
        Event::Message(_, message) => message.len() + ENTRY_OVERHEAD_BYTES,
        Event::Connected(_) | Event::Disconnected(_) => ENTRY_OVERHEAD_BYTES,
    }
}
