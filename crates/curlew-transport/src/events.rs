//! The queue of all peers' events. It can hold a peer's events back, so that one machine simulates distance.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep};

use crate::link::Link;
use crate::{Event, PeerId};

/// An event, with the link whose receive window it occupies.
pub(crate) struct Delivery<P> {
    pub(crate) event: Event<P>,
    pub(crate) link: Arc<Link<P>>,
    /// The end of the peer's [`added_delay`](crate::Peer::added_delay), if it has one.
    pub(crate) due_time: Option<Instant>,
}

impl<P: PeerId> Delivery<P> {
    fn release_event(self) -> Event<P> {
        self.link.release_event(&self.event);
        self.event
    }
}

/// The events of all peers, in order of arrival. A peer whose unread messages exceed 256 KiB is
/// slowed by TCP flow control.
pub struct Events<P: PeerId> {
    receiver: mpsc::UnboundedReceiver<Delivery<P>>,
    /// By due time and number.
    delayed: BTreeMap<(Instant, u64), Delivery<P>>,
    delayed_count: u64,
    timer: Pin<Box<Sleep>>,
}

impl<P: PeerId> Events<P> {
    pub(crate) fn new(receiver: mpsc::UnboundedReceiver<Delivery<P>>) -> Self {
        let timer = Box::pin(tokio::time::sleep_until(Instant::now()));
        Self { receiver, delayed: BTreeMap::new(), delayed_count: 0, timer }
    }

    /// Waits for the next event; `None` once the endpoint is dropped. Cancel-safe.
    pub async fn recv(&mut self) -> Option<Event<P>> {
        poll_fn(|context| self.poll_event(context)).await
    }

    /// Returns the next event if one is waiting.
    pub fn try_recv(&mut self) -> Option<Event<P>> {
        let mut event = self.take_due_event();
        while event.is_none() {
            let delivery = self.receiver.try_recv().ok()?;
            event = self.handle_delivery(delivery);
        }
        event
    }

    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Option<Event<P>>> {
        let mut event = self.take_due_event();
        while event.is_none() {
            event = match (self.receiver.poll_recv(context), self.delayed.first_key_value()) {
                (Poll::Ready(Some(delivery)), _) => self.handle_delivery(delivery),
                (result, None) => return result.map(|_| None),
                (_, Some((&(due_time, _), _))) => {
                    if self.timer.deadline() != due_time {
                        self.timer.as_mut().reset(due_time);
                    }
                    ready!(self.timer.as_mut().poll(context));
                    self.take_due_event()
                }
            };
        }
        Poll::Ready(event)
    }

    /// Holds `delivery` back if it is delayed, and returns the next event that is due.
    fn handle_delivery(&mut self, delivery: Delivery<P>) -> Option<Event<P>> {
        let Some(due_time) = delivery.due_time else { return Some(delivery.release_event()) };
        self.delayed_count += 1;
        self.delayed.insert((due_time, self.delayed_count), delivery);
        self.take_due_event()
    }

    fn take_due_event(&mut self) -> Option<Event<P>> {
        let first = self.delayed.first_entry().filter(|it| it.key().0 <= Instant::now())?;
        Some(first.remove().release_event())
    }
}

/// Reopens the receive windows, so that the endpoint can still send.
impl<P: PeerId> Drop for Events<P> {
    fn drop(&mut self) {
        self.receiver.close();
        let waiting = std::iter::from_fn(|| self.receiver.try_recv().ok());
        for delivery in std::mem::take(&mut self.delayed).into_values().chain(waiting) {
            delivery.release_event();
        }
    }
}
