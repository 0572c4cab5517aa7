//! One honest simulation, the source of valid protocol input.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::LazyLock;

use bytes::Bytes;
use curlew_gateway::TaggedPayment;
use curlew_messages::NodeId;
use curlew_messages::certificate::Certificate;
use curlew_rules::{MemberId, Policy};
use curlew_sim::{Config, Fixture, Simulation};

/// The member that submits the payments.
pub const MEMBER: MemberId = MemberId(0);

pub static RECORDING: LazyLock<Recording> = LazyLock::new(Recording::new);

pub struct Recording {
    pub fixture: Fixture,
    pub policy: Policy,
    pub payments: Vec<TaggedPayment>,
    pub certificate: Certificate,
    /// The entries of each block, from height 1.
    pub blocks: Vec<Vec<Bytes>>,
    /// Each frame with its sender and recipient.
    pub frames: Vec<(NodeId, NodeId, Bytes)>,
}

impl Recording {
    fn new() -> Self {
        // With 7 auditors, each holds every transaction.
        let config = Config::new(1, 7);
        let mut simulation = Simulation::new(config.clone());
        let frames = Rc::new(RefCell::new(Vec::new()));
        let recorded_frames = frames.clone();
        simulation.set_frame_filter(move |sender, recipient, frame| {
            recorded_frames.borrow_mut().push((sender, recipient, frame.clone()));
            true
        });
        let indices = simulation.submit_payments(MEMBER, 2, 0);
        let is_settled =
            |simulation: &Simulation| simulation.batches().values().any(|batch| batch.is_settled);
        assert!(simulation.run_until(10_000, is_settled));
        simulation.run_for(100);
        Self {
            fixture: Fixture::new(&config),
            policy: simulation.policies()[0].clone(),
            payments: indices.iter().map(|&index| simulation.get_payment(index).clone()).collect(),
            certificate: simulation.request_certificate(MEMBER, 1).expect("the batch is settled"),
            blocks: simulation.blocks().iter().map(|block| block.entries.clone()).collect(),
            frames: frames.take(),
        }
    }

    /// Returns the frames for `recipient` with their senders.
    pub fn list_frames(&self, recipient: NodeId) -> Vec<(NodeId, Bytes)> {
        let frames = self.frames.iter().filter(|frame| frame.1 == recipient);
        frames.map(|(sender, _, frame)| (*sender, frame.clone())).collect()
    }
}
