//! The tunnels of the simulated auditors and gateways.

use std::sync::Arc;

use bytes::Bytes;
use curlew_messages::{AuditorId, Network, NodeId};
use curlew_relay::{Router, forward_frame};

use crate::Simulation;
use crate::scheduler::Input;

pub(crate) const PROCESS_RUNS: &str = "only a running process gets input";

/// Shows `network` and `input` to `router`.
pub(crate) fn update_router(
    router: &mut Router,
    now_ms: u64,
    network: &Arc<Network>,
    input: &Input,
) {
    router.update_roster(now_ms, network);
    match input {
        &Input::Connection(peer, is_connected) => {
            router.handle_connection(now_ms, peer, is_connected)
        }
        Input::Frame(peer, frame) => drop(router.handle_frame(now_ms, *peer, frame)),
        _ => {}
    }
}

impl Simulation {
    /// Forwards `input` if it asks `relay` to do so, and returns whether it does.
    pub(crate) fn relay_input(&mut self, relay: NodeId, input: &Input) -> bool {
        let Input::Frame(sender, frame) = input else { return false };
        let Some((recipient, frame)) = forward_frame(*sender, frame) else { return false };
        if recipient != relay && self.processes.contains_key(&recipient) {
            self.send_frame(relay, recipient, frame);
        }
        true
    }

    /// Shows `input` to the router of `id`, and passes its events on. The auditor ignores packets.
    pub(crate) fn handle_router_input(&mut self, id: AuditorId, now_ms: u64, input: &Input) {
        let node = &mut self.auditors[usize::from(id.0)];
        let (router, machine) =
            node.router.as_mut().zip(node.machine.as_mut()).expect(PROCESS_RUNS);
        update_router(router, now_ms, machine.network(), input);
        router.poll_events().into_iter().for_each(|it| machine.handle_tunnel_event(now_ms, it));
    }

    /// Sends the `frames` of `id` and those of its router, and returns the router's timeout. The frame
    /// filter sees a frame before it enters a tunnel, and then each packet.
    pub(crate) fn route_frames(
        &mut self,
        id: AuditorId,
        now_ms: u64,
        frames: Vec<(NodeId, Bytes)>,
    ) -> u64 {
        let (sender, node) = (NodeId::Auditor(id), &mut self.auditors[usize::from(id.0)]);
        let (mut router, machine) =
            node.router.take().zip(node.machine.as_mut()).expect(PROCESS_RUNS);
        for peer in machine.poll_duplication_requests() {
            router.start_duplication(now_ms, peer);
        }
        self.send_routed_frames(sender, &mut router, now_ms, frames);
        self.auditors[usize::from(id.0)].router.insert(router).poll_timeout()
    }

    /// Like [`Self::route_frames`], for the process `gateway`.
    pub(crate) fn route_gateway_frames(
        &mut self,
        gateway: NodeId,
        now_ms: u64,
        frames: Vec<(NodeId, Bytes)>,
    ) -> u64 {
        let mut router = self.get_gateway_node(gateway).router.take().expect(PROCESS_RUNS);
        frames
            .iter()
            .for_each(|(recipient, frame)| self.check_dealt_seats(gateway, *recipient, frame));
        self.send_routed_frames(gateway, &mut router, now_ms, frames);
        self.get_gateway_node(gateway).router.insert(router).poll_timeout()
    }

    fn send_routed_frames(
        &mut self,
        sender: NodeId,
        router: &mut Router,
        now_ms: u64,
        frames: Vec<(NodeId, Bytes)>,
    ) {
        for (recipient, frame) in frames {
            if !router.is_direct(recipient) {
                if self.frame_filter.as_mut().is_none_or(|it| it(sender, recipient, &frame)) {
                    router.send_frame(now_ms, recipient, frame);
                }
            } else if self.transmit_frame(sender, recipient, frame.clone()) {
                // A frame that a test drops or delays has no copy.
                router.retain_fragment(now_ms, recipient, &frame);
            }
        }
        for (recipient, frame) in router.poll_frames(now_ms) {
            self.send_frame(sender, recipient, frame);
        }
    }
}
