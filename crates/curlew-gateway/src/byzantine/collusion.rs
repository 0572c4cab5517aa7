//! The member's part in a [`Forgery`].

use std::collections::BTreeMap;

use curlew_messages::byzantine::{ACCOMPLICE_FIRMS, FORGERY_TAG, Forgery};
use curlew_messages::message::Answer;
use curlew_messages::{Network, codec};
use curlew_proof::BlockChallenge;
use curlew_proof::byzantine::prove_forged_passes;

use crate::DealJob;
use crate::submission::dealer::group_seats_by_holder;
use crate::submission::jobs::{Bundle, Dealt};

/// Replaces [`DealJob::run`].
pub(super) fn deal_forgeries(mut job: DealJob, network: &Network) -> Dealt {
    let is_accomplice = |id| network.get_firm(id).is_some_and(|it| ACCOMPLICE_FIRMS.contains(&it));
    let challenge = BlockChallenge::new(job.policy.clone(), &job.beacon);
    let (mut dealings, mut forged) = (Vec::new(), BTreeMap::new());
    for Bundle { first_position, payments, committees } in job.take_bundles() {
        let split_honest_seats = |position| {
            let seats = job.draw.get_committee(position).seats();
            let honest: Vec<_> = seats.filter(|it| !is_accomplice(it.1)).map(|it| it.0).collect();
            let &[verifiers @ .., skipped] = honest.as_array::<4>()?;
            Some((verifiers, skipped))
        };
        let positions = (first_position..).take(payments.len());
        let (verifiers, skipped_seats): (Vec<_>, Vec<_>) =
            positions.map(|position| split_honest_seats(position).unzip()).unzip();
        let (dealing, answers) =
            prove_forged_passes(payments, &challenge, first_position, &committees, &verifiers);
        let indices = (first_position - job.batch) as usize..;
        for (index, (skipped, answers)) in indices.zip(skipped_seats.into_iter().zip(answers)) {
            forged.extend(skipped.map(|skipped| (index, (skipped, answers))));
        }
        dealings.push(dealing);
    }
    let mut dealt = Dealt { frames: Vec::new(), ..job.encode_deals(dealings) };
    for (holder, mut seats) in group_seats_by_holder(&dealt.assignment.committees) {
        seats.retain(|(index, seat)| forged.get(index).is_some_and(|(skipped, _)| skipped != seat));
        if seats.is_empty() {
            continue;
        } else if !is_accomplice(holder) {
            dealt.frames.push((holder, dealt.dealer.encode_holder_deal(holder, &seats)));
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
