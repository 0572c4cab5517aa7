//! A liar's changes to its dealings in a checkpoint of one group.

use curlew_crypto::{Digest, Element, Extension, packing};
use curlew_protocol::message::JobFragment;
use curlew_protocol::{AuditorId, FirmId, Network};

use super::harness::Attempt;

pub const SUM_ROUND: u32 = 0;
pub const RUN_ROUND: u32 = 1;
/// The index in the vector of the total that `Harness::pay_total` adds to.
pub const TOTAL_INDEX: usize = 2;
/// The marks of the row count and of one group precede the dealt sums.
const SUM_HEADER_LENGTH: usize = 2;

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
    let seat_index = attempt.list_members().iter().position(|&id| id == recipient).unwrap();
    if fragment.round == SUM_ROUND && shifts_sum {
        shift_secrets(fragment, seat_index, errors);
    } else if fragment.round == RUN_ROUND {
        let digest = Digest::compute("checkpoint/challenge", attempt.challenge_beacon.unwrap());
        let get_weight = |index| Extension::from_digest(&digest).powers().nth(index + 1).unwrap();
        let error: Extension = errors.iter().map(|&(index, error)| error * get_weight(index)).sum();
        let runs = list_runs(network, attempt).into_iter().enumerate();
        let runs = runs.filter(|&(_, pair)| shifts_run(pair));
        shift_secrets(fragment, seat_index, &Vec::from_iter(runs.map(|(run, _)| (run, error))));
    }
}

/// Adds `errors` to the secrets of a dealing without changing the shares of seats 1 to 3.
fn shift_secrets(fragment: &mut JobFragment, seat_index: usize, errors: &[(usize, Extension)]) {
    let Some(index) = seat_index.checked_sub(3) else { return };
    let header_length = if fragment.round == SUM_ROUND { SUM_HEADER_LENGTH } else { 0 };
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
