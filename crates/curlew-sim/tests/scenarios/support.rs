//! Steps that several scenarios share.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use curlew_api::{PaymentState, Wait};
use curlew_messages::block::Event;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::Message;
use curlew_messages::report::{Report, SignedVote, Vote};
use curlew_messages::{Network, NodeId, Outcomes, codec};
use curlew_rules::{MemberId, Outcome};
use curlew_sim::{BatchTruth, Config, DiskState, Fault, FaultId, Simulation};

pub const MEMBER: MemberId = MemberId(0);
pub const OTHER_MEMBER: MemberId = MemberId(1);
pub const GATEWAY: NodeId = NodeId::Gateway(MEMBER);

/// The promised time to a verdict.
pub const TIMEOUT_MS: u64 = 60_000;

/// Frames with their senders and recipients.
pub type Frames = Rc<RefCell<Vec<(NodeId, NodeId, Bytes)>>>;

/// Returns a simulation in which every session is open.
pub fn start_simulation(config: Config) -> Simulation {
    let members = (0..config.member_count as u8).map(MemberId);
    let substitute = config.unreported_auditor;
    let mut simulation = Simulation::new(config);
    let is_ready = |simulation: &Simulation| {
        members.clone().all(|member| simulation.get_gateway(member).unwrap().has_complete_index())
            && substitute.is_none_or(|it| get_suspended(simulation).contains(&it))
    };
    assert!(simulation.run_until(TIMEOUT_MS, is_ready));
    simulation
}

pub fn assert_clean(simulation: Simulation) {
    assert_eq!(simulation.finish().violations, []);
}

/// Submits one payment, which the client does not submit again after a refusal.
pub fn submit_payment(simulation: &mut Simulation, member: MemberId) -> usize {
    simulation.submit_payments(member, 1, 0)[0]
}

#[track_caller]
pub fn wait_for_state(simulation: &mut Simulation, payment: usize, wait: Wait) -> PaymentState {
    let get_state = |it: &Simulation| it.get_state(payment).filter(|state| state.satisfies(wait));
    simulation.run_until(TIMEOUT_MS, |simulation| get_state(simulation).is_some());
    get_state(simulation).expect("the state did not arrive within the timeout")
}

/// Submits one payment and waits for its verdict or refusal.
#[track_caller]
pub fn complete_payment(simulation: &mut Simulation, member: MemberId) -> PaymentState {
    let payment = submit_payment(simulation, member);
    wait_for_state(simulation, payment, Wait::Verdict)
}

/// Returns the index and position of a payment that is alone in its batch and on 7 disks. It has no
/// verdict, because answers are dropped until [`deliver_all_frames`].
pub fn accept_without_verdict(simulation: &mut Simulation) -> (usize, u64) {
    drop_answers(simulation);
    let payment = submit_payment(simulation, MEMBER);
    let position = wait_for_state(simulation, payment, Wait::Accepted).get_position().unwrap();
    simulation.run_for(500);
    assert_eq!(simulation.list_storing_auditors(position, 0).len(), 7);
    (payment, position)
}

/// Returns how many own transactions `gateway` knows to be accepted. It may report them later.
pub fn count_known_acceptances(simulation: &Simulation, gateway: NodeId) -> u64 {
    simulation.get_replica(gateway).unwrap().statistics().accepted_count
}

/// Prevents every further verdict until [`deliver_all_frames`].
pub fn drop_answers(simulation: &mut Simulation) {
    capture_frames(simulation, false, |message| {
        matches!(message, Message::Answers(_) | Message::EncryptedAnswers(_))
    });
}

/// Collects the later frames that match `predicate`, and drops them unless `is_delivered`.
pub fn capture_frames(
    simulation: &mut Simulation,
    is_delivered: bool,
    predicate: impl Fn(&Message<'_>) -> bool + 'static,
) -> Frames {
    let frames = Frames::default();
    let captured = frames.clone();
    simulation.set_frame_filter(move |sender, recipient, frame| {
        let is_match = codec::decode(frame).is_ok_and(|message| predicate(&message));
        captured.borrow_mut().extend(is_match.then(|| (sender, recipient, frame.clone())));
        is_delivered || !is_match
    });
    frames
}

pub fn decode_entry(frame: &Bytes) -> Option<EntryBody> {
    let Ok(Message::Entry(entry)) = codec::decode(frame) else { return None };
    Some(codec::decode::<Entry>(entry).ok()?.body)
}

/// Makes the holders wait for the ledger's own acceptance.
pub fn drop_receipts(simulation: &mut Simulation) {
    capture_frames(simulation, false, |message| matches!(message, Message::Receipts(_)));
}

/// Makes a gateway wait for the ledger's own verdict, or in a stall for the holders' storage.
pub fn drop_vote_receipts(simulation: &mut Simulation) {
    simulation.set_frame_filter(|sender, _, frame| !is_vote_receipt(sender, frame));
}

pub fn is_vote_receipt(sender: NodeId, frame: &Bytes) -> bool {
    matches!((sender, codec::decode(frame)), (NodeId::Ledger(_), Ok(Message::VotesStored(..))))
}

pub fn deliver_all_frames(simulation: &mut Simulation) {
    simulation.set_frame_filter(|_, _, _| true);
}

pub fn crash_auditor(simulation: &mut Simulation, auditor: AuditorId) -> FaultId {
    simulation.begin_fault(Fault::Crash(vec![NodeId::Auditor(auditor)], DiskState::Current))
}

pub fn list_ledger_nodes(simulation: &Simulation) -> Vec<NodeId> {
    simulation.fixture().network.firms().map(NodeId::Ledger).collect()
}

pub fn list_events(simulation: &Simulation) -> impl Iterator<Item = &Event> {
    simulation.blocks().iter().flat_map(|block| &block.certified.result.events)
}

pub fn get_suspended(simulation: &Simulation) -> &[AuditorId] {
    &simulation.blocks().last().unwrap().certified.result.header.suspended
}

pub fn count_accepted(simulation: &Simulation) -> usize {
    simulation.batches().values().map(|batch| batch.get_accepted().len()).sum()
}

/// Returns a vote for `outcome` on the first transaction of the accepted `batch`.
pub fn create_vote(batch: &BatchTruth, outcome: Outcome) -> Vote {
    let mut outcomes = Outcomes::default();
    outcomes.insert(0, outcome);
    let proof_root = batch.acceptance.unwrap().proof_root;
    Vote { batch: batch.batch.first_position, proof_root, policy_version: 1, outcomes }
}

/// Signs `vote` as `auditor` of `network`, and returns the ledger entry and the detached vote.
pub fn sign_vote(
    simulation: &Simulation,
    network: &Network,
    auditor: AuditorId,
    vote: Vote,
) -> (Bytes, SignedVote) {
    let report = Report {
        auditor,
        height: 0,
        disk_counter: Default::default(),
        acknowledgements: Vec::new(),
        votes: vec![vote],
    };
    let keystore = simulation.fixture().get_keystore(NodeId::Auditor(auditor));
    let entry = EntryBody::Report(report.clone()).sign(network, &*keystore);
    (codec::encode(&entry).into(), report.detach_votes(entry.signature).next().unwrap())
}
