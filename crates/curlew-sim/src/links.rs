//! Connections between nodes. Like TLS over TCP, a connection delivers a prefix of its frames in
//! order; frames on different connections overtake each other.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_messages::NodeId;

use crate::scheduler::{Event, Input, Scheduler};

/// One direction of a connection.
#[derive(Default)]
struct Link {
    is_connected: bool,
    /// Changes whenever the connection starts or ends, which drops the frames in transit.
    epoch: u32,
    last_arrival_ms: u64,
    /// Whether a frame was lost, after which the connection delivers no more.
    is_broken: bool,
    /// The number of partitions that drop this direction's frames.
    block_count: usize,
}

pub(crate) struct Links {
    /// By sender and recipient.
    links: BTreeMap<(NodeId, NodeId), Link>,
    max_delay_ms: u64,
}

impl Links {
    pub fn new(nodes: &[NodeId], max_delay_ms: u64) -> Self {
        let pairs = nodes.iter().flat_map(|&from| nodes.iter().map(move |&to| (from, to)));
        let linked = pairs.filter(|&(from, to)| match (from.to_identity(), to.to_identity()) {
            (NodeId::Ledger(_), NodeId::Ledger(_)) => false,
            (NodeId::Gateway(first), NodeId::Gateway(second)) if first != second => false,
            _ => from != to,
        });
        Self { links: linked.map(|pair| (pair, Link::default())).collect(), max_delay_ms }
    }

    pub fn get_epoch(&self, sender: NodeId, recipient: NodeId) -> u32 {
        self.links[&(sender, recipient)].epoch
    }

    /// Sends `frame`, which takes `extra_delay_ms` longer than the link's random delay.
    pub fn send_frame(
        &mut self,
        scheduler: &mut Scheduler,
        pair: (NodeId, NodeId),
        frame: Bytes,
        extra_delay_ms: u64,
    ) {
        let link = self.links.get_mut(&pair).expect("a node sends only to its peers");
        link.is_broken |= link.block_count > 0;
        if link.is_connected && !link.is_broken {
            self.transmit(scheduler, pair, Input::Frame(pair.0, frame), extra_delay_ms);
        }
    }

    /// Drops the frames in transit, and restarts the connection. [`Self::update_connections`] must follow.
    pub fn abort_connection(&mut self, pair: (NodeId, NodeId)) {
        let link = self.links.get_mut(&pair).expect("a node aborts only its connections");
        (link.is_broken, link.last_arrival_ms) = (link.is_connected, 0);
    }

    /// Adds or removes a partition of one direction. [`Self::update_connections`] must follow.
    pub fn set_blocked(&mut self, pair: (NodeId, NodeId), is_blocked: bool) {
        if let Some(link) = self.links.get_mut(&pair) {
            link.block_count = if is_blocked { link.block_count + 1 } else { link.block_count - 1 };
        }
    }

    /// Starts and ends connections. One that is blocked both ways ends. One that is blocked one way
    /// looks alive until the partition heals, and then restarts if it lost a frame.
    pub fn update_connections(
        &mut self,
        scheduler: &mut Scheduler,
        is_up: impl Fn(NodeId) -> bool,
    ) {
        let pairs: Vec<_> = self.links.keys().copied().filter(|(from, to)| from < to).collect();
        for (first, second) in pairs {
            let directions = [(first, second), (second, first)];
            let links = directions.map(|pair| &self.links[&pair]);
            let is_open = links.iter().all(|link| link.block_count == 0);
            let was_connected = links[0].is_connected;
            let is_connected = is_up(first)
                && is_up(second)
                && (is_open || was_connected && links.iter().any(|link| link.block_count == 0));
            let is_reset = is_open && links.iter().any(|link| link.is_broken);
            if is_connected == was_connected && !is_reset {
                continue;
            }
            for pair in directions {
                let link = self.links.get_mut(&pair).expect("links exist in both directions");
                (link.is_connected, link.is_broken) = (is_connected, false);
                link.epoch += 1;
                // The new epoch may drop the notice of the previous end, so it is repeated.
                self.transmit(scheduler, pair, Input::Connection(pair.0, false), 0);
                if is_connected {
                    self.transmit(scheduler, pair, Input::Connection(pair.0, true), 0);
                }
            }
        }
    }

    fn transmit(
        &mut self,
        scheduler: &mut Scheduler,
        pair: (NodeId, NodeId),
        input: Input,
        extra_delay_ms: u64,
    ) {
        let link = self.links.get_mut(&pair).expect("the caller found the link");
        link.last_arrival_ms = link
            .last_arrival_ms
            .max(scheduler.draw_time_with_outliers(self.max_delay_ms) + extra_delay_ms);
        let event = Event::Remote { sender: pair.0, recipient: pair.1, epoch: link.epoch, input };
        scheduler.schedule_event(link.last_arrival_ms, event);
    }
}
