//! A liar's changes to its dealings in a checkpoint.

use curlew_crypto::{Digest, Element, Extension, packing};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::PositionSet;
use curlew_messages::message::JobFragment;
use curlew_messages::{Network, codec};

use super::harness::Attempt;

pub const SUM_ROUND: u32 = 0;
pub const RUN_ROUND: u32 = 1;
/// The first rounds of the sessions beside the one that checks the runs, which follows [`RUN_ROUND`].
pub const FIRST_AUTHENTICATOR_ROUND: u32 = 1 << 26;
pub const FIRST_TAG_ROUND: u32 = 1 << 27;
pub const FIRST_COMPARISON_ROUND: u32 = 1 << 31;
/// The first multiplication of the powers of the authenticators' keys.
pub const POWER_ROUND: u32 = FIRST_AUTHENTICATOR_ROUND + 3;
/// The index in the vector of the total that `Harness::pay_total` adds to.
pub const TOTAL_INDEX: usize = 2;

/// Adds `errors`, by index in the vector, to the sums in `fragment` if `shifts_sum`, and to its terms
/// of the runs whose avoided firms `shifts_run` selects.
pub fn shift_dealing(
    network: &Network,
    attempt: &Attempt,
    recipient: AuditorId,
    fragment: &mut JobFragment,
    errors: &[(usize, Extension)],
    shifts_sum: bool,
    shifts_run: impl Fn([FirmId; 2]) -> bool,
) {
    if fragment.round > RUN_ROUND {
        return;
    }
    let seat_index = attempt.list_members().iter().position(|&id| id == recipient).unwrap();
    if fragment.round == SUM_ROUND && shifts_sum {
        shift_secrets(fragment, attempt.slot_count, seat_index, errors);
    } else if fragment.round == RUN_ROUND {
        let digest = Digest::compute("checkpoint/challenge", attempt.challenge_beacon.unwrap());
        let get_weight = |index| Extension::from_digest(&digest).powers().nth(index + 1).unwrap();
        let error: Extension = errors.iter().map(|&(index, error)| error * get_weight(index)).sum();
        let runs = list_runs(network, attempt).into_iter().enumerate();
        let runs = runs.filter(|&(_, pair)| shifts_run(pair));
        let errors = Vec::from_iter(runs.map(|(run, _)| (run, error)));
        shift_secrets(fragment, get_claim_length(fragment), seat_index, &errors);
    }
}

/// Replaces the flows that the sender claims in `fragment`, which is of [`RUN_ROUND`].
pub fn replace_claimed_flows(fragment: &mut JobFragment, flows: &PositionSet) {
    let (_, remainder) = codec::decode_prefix::<PositionSet>(&fragment.bytes).unwrap();
    fragment.bytes = [&codec::encode(flows), remainder].concat().into();
}

/// The claimed flows and totals precede the dealt runs.
fn get_claim_length(fragment: &JobFragment) -> usize {
    let (_, body) = codec::decode_prefix::<[PositionSet; 2]>(&fragment.bytes).unwrap();
    fragment.bytes.len() - body.len()
}

/// Adds `errors` to the secrets of a dealing without changing the shares of seats 1 to 3.
fn shift_secrets(
    fragment: &mut JobFragment,
    header_length: usize,
    seat_index: usize,
    errors: &[(usize, Extension)],
) {
    let Some(index) = seat_index.checked_sub(3) else { return };
    let (header, body) = fragment.bytes.split_at(header_length);
    let mut words = vec![Element::ZERO; body.len() * 8 / 61];
    packing::unpack(body, &mut words).unwrap();
    for &(element_index, error) in errors {
        if let Some(share) = Extension::from_words_mut(&mut words).get_mut(element_index) {
            *share += -error * Element::new([1, 4, 10, 20][index]);
        }
    }
    let mut message = header.to_vec();
    packing::pack(&words, &mut message);
    fragment.bytes = message.into();
}

/// Returns the two firms that each run avoids.
fn list_runs(network: &Network, attempt: &Attempt) -> Vec<[FirmId; 2]> {
    let participants = network.auditors().filter(|&auditor| attempt.is_participant(auditor));
    let mut firms: Vec<_> = participants.filter_map(|auditor| network.get_firm(auditor)).collect();
    firms.dedup();
    let pair_with_earlier = |(index, &second): (usize, &FirmId)| {
        firms[..index].iter().map(move |&first| [first, second])
    };
    firms.iter().enumerate().flat_map(pair_with_earlier).collect()
}
