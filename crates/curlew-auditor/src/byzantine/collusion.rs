//! An accomplice's part in a [`Forgery`].

use std::sync::Mutex;

use bytes::Bytes;
use curlew_messages::block::{BlockResult, Event};
use curlew_messages::byzantine::{FORGERY_TAG, Forgery};
use curlew_messages::codec::Stored;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::Message;
use curlew_messages::report::{Acknowledgement, Report, Vote};
use curlew_messages::substitution::{Attestation, SubstituteReport};
use curlew_messages::{NodeId, Outcomes, codec};
use curlew_rules::Outcome;

/// What an accomplice sends beside the output of its honest state machine.
#[derive(Default)]
pub(super) struct AccompliceOutput {
    pub(super) entries: Vec<EntryBody>,
    pub(super) frames: Vec<(NodeId, Bytes)>,
}

#[derive(Default)]
struct AccompliceState {
    /// The forgeries of the unsettled batches.
    forgeries: Vec<Forgery>,
    height: u64,
    policy_version: u64,
    is_due: bool,
}

/// After each block, it acknowledges, answers and votes for every forgery, and attests its skipped
/// seat.
#[derive(Default)]
pub(super) struct Accomplice(Mutex<AccompliceState>);

impl Accomplice {
    pub(super) fn observe_frame(&self, frame: &Bytes) {
        let mut state = self.0.lock().expect("no holder of the lock panics");
        if let Ok((FORGERY_TAG, forgery)) = codec::decode_prefix(frame) {
            state.forgeries.extend(codec::decode(forgery).ok());
            state.is_due = true;
        } else if let Ok(Message::Block(item)) = codec::decode(frame)
            && item.height > state.height
            && let Ok(BlockResult { header, events }) = BlockResult::from_stored(item.result)
        {
            state.forgeries.retain(|it| !events.contains(&Event::Settled { batch: it.batch }));
            state.policy_version = header.policy.map_or(0, |policy| policy.version);
            (state.height, state.is_due) = (item.height, true);
        }
    }

    pub(super) fn poll_output(&self, auditor: AuditorId) -> AccompliceOutput {
        let mut state = self.0.lock().expect("no holder of the lock panics");
        if !std::mem::take(&mut state.is_due) || state.forgeries.is_empty() {
            return AccompliceOutput::default();
        }
        let (mut acknowledgements, mut votes) = (Vec::new(), Vec::new());
        let (mut attestations, mut frames) = (Vec::new(), Vec::new());
        for &Forgery { batch, proof_root, ref skipped_seats, ref answers } in &state.forgeries {
            let (indices, mut outcomes) = (skipped_seats.indices(), Outcomes::default());
            indices.iter().for_each(|index| outcomes.insert(index, Outcome::PASS));
            acknowledgements.push(Acknowledgement { batch, proof_root, indices });
            attestations.push(Attestation { batch, proof_root, seats: skipped_seats.clone() });
            votes.push(Vote { batch, proof_root, policy_version: state.policy_version, outcomes });
            for (&recipient, answers) in answers {
                let frame = Message::Answers(answers.clone()).to_frame();
                frames.push((NodeId::Auditor(recipient), frame));
            }
        }
        let disk_counter = Default::default();
        let report = Report { auditor, height: 0, disk_counter, acknowledgements, votes };
        let attested = SubstituteReport { auditor, attestations };
        let entries = vec![EntryBody::Report(report), EntryBody::SubstituteReport(attested)];
        AccompliceOutput { entries, frames }
    }
}
