//! A member and 3 accomplice firms that forge a pass together.
//!
//! The member deals only the transactions whose committee has all 3 firms. It proves each so that 3
//! honest holders accept their shares, skips the fourth, and tells the accomplices what to sign.

use std::collections::BTreeMap;
use std::sync::Mutex;

use bytes::Bytes;
use curlew_crypto::{Digest, THRESHOLD};
use curlew_proof::BlockChallenge;
use curlew_proof::byzantine::prove_forged_pass;
use curlew_rules::Outcome;
use serde::{Deserialize, Serialize};

use crate::block::{BlockResult, Event};
use crate::codec::Stored;
use crate::entry::EntryBody;
use crate::gateway::DealJob;
use crate::gateway::dealer::group_seats_by_holder;
use crate::gateway::jobs::Dealt;
use crate::message::{Answer, Message};
use crate::report::{Acknowledgement, Report, Vote};
use crate::substitution::{Attestation, SeatMap, SubstituteReport};
use crate::{AuditorId, FirmId, Network, NodeId, Outcomes, codec};

/// The firms that [`MemberBehaviour::ForgedPass`](super::MemberBehaviour::ForgedPass) colludes with.
pub const ACCOMPLICE_FIRMS: [FirmId; THRESHOLD - 1] = [FirmId(0), FirmId(1), FirmId(2)];

/// Starts the frame of a [`Forgery`]. No [`Message`] has this variant index.
const FORGERY_TAG: u32 = u32::MAX;

/// What the member tells one accomplice about one batch.
#[derive(Serialize, Deserialize)]
struct Forgery {
    batch: u64,
    proof_root: Digest,
    /// The seat that nobody verifies, for each forged transaction of the accomplice.
    skipped_seats: SeatMap,
    /// The accomplice's answers, by recipient.
    answers: BTreeMap<AuditorId, Vec<Answer>>,
}

/// Replaces [`DealJob::run`].
pub(super) fn deal_forgeries(mut job: DealJob, network: &Network) -> Dealt {
    let is_accomplice = |id| network.get_firm(id).is_some_and(|it| ACCOMPLICE_FIRMS.contains(&it));
    let challenge = BlockChallenge::new(job.policy.clone(), &job.beacon);
    let (mut dealings, mut forged) = (Vec::new(), BTreeMap::new());
    for (index, payment) in std::mem::take(&mut job.payments).into_iter().enumerate() {
        let position = job.batch + index as u64;
        let seats = job.draw.get_committee(position).seats();
        let honest: Vec<_> = seats.filter(|it| !is_accomplice(it.1)).map(|it| it.0).collect();
        dealings.push(if let [first, second, third, skipped] = honest[..] {
            let (dealing, answers) =
                prove_forged_pass(payment, &challenge, position, [first, second, third]);
            forged.insert(index, (skipped, answers));
            dealing
        } else {
            payment.prove(&challenge, position)
        });
    }
    let mut dealt = Dealt { frames: Vec::new(), ..job.encode_deals(dealings) };
    for (holder, mut seats) in group_seats_by_holder(&dealt.assignment.committees) {
        seats.retain(|(index, seat)| forged.get(index).is_some_and(|(skipped, _)| skipped != seat));
        if seats.is_empty() {
            continue;
        } else if !is_accomplice(holder) {
            dealt.frames.push((holder, dealt.dealer.encode_holder_deal(&seats)));
            continue;
        }
        let mut forgery = Forgery {
            batch: job.batch,
            proof_root: dealt.dealer.proof_root(),
            skipped_seats: seats.iter().map(|&(index, _)| (index, forged[&index].0)).collect(),
            answers: BTreeMap::new(),
        };
        for (index, seat) in seats {
            let (position, bytes) = (job.batch + index as u64, forged[&index].1[seat.index()]);
            let holders = dealt.assignment.committees[index].auditors().into_iter();
            for recipient in holders.filter(|&id| !is_accomplice(id)) {
                forgery.answers.entry(recipient).or_default().push(Answer { position, bytes });
            }
        }
        dealt.frames.push((holder, codec::encode(&(FORGERY_TAG, forgery)).into()));
    }
    dealt
}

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
