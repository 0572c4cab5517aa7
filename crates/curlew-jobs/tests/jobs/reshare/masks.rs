//! What the check values of a resharing reveal, recomputed from the stored shares and the beacon.

use curlew_crypto::{Digest, Extension, Seat};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::reshare::ReshareEvent;
use curlew_store::vault::Row;

use super::support::*;

/// The job that moved the only payment.
struct Transcript {
    challenge: Extension,
    messages: Vec<JobMessage>,
    /// By seat.
    old_rows: Vec<(AuditorId, Row)>,
    new_rows: Vec<(AuditorId, Row)>,
}

impl Transcript {
    /// With `is_diagnostic`, the first job fails, so that the recorded one is a retry.
    fn record(is_diagnostic: bool) -> Self {
        let mut network = Network::start(1, 1);
        let list_rows = |network: &Network| {
            let mut rows = network.simulation.list_rows().remove(&1).unwrap();
            rows.sort_by_key(|row| to_share(row).0);
            rows
        };
        let old_rows = list_rows(&network);
        network.edit_messages(move |message| !is_diagnostic || message.round != CHECK_ROUND);
        network.start_refresh();
        if is_diagnostic {
            network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
        }
        let messages = network.capture_messages();
        // The challenge must come from the block that follows the freeze, and from no earlier one.
        network.wait_for_event(|event| matches!(event, ReshareEvent::Challenged { .. }));
        let beacon = network.simulation.blocks().last().unwrap().certified.beacon();
        assert!(network.wait_for_campaigns(10_000));
        let is_diagnostic_plan =
            network.simulation.list_maintenance_events().rev().find_map(|event| {
                let MaintenanceEvent::Reshare(_, ReshareEvent::Planned(plan)) = event else {
                    return None;
                };
                Some(plan.is_diagnostic)
            });
        assert_eq!(is_diagnostic_plan, Some(is_diagnostic));
        let challenge = Extension::from_digest(&Digest::compute("reshare/challenge", beacon));
        Self { challenge, messages: messages.take(), old_rows, new_rows: list_rows(&network) }
    }

    /// Returns the elements of each entry in one stream of the messages that `select` accepts.
    fn list_entries(
        &self,
        (round, stream): (u32, usize),
        select: impl Fn(&JobMessage) -> bool,
    ) -> Vec<Vec<Extension>> {
        let messages = self.messages.iter().filter(|it| it.round == round && select(it));
        let decode = |&bytes| Extension::from_bytes(bytes).unwrap();
        let entries = messages.flat_map(|message| &message.streams[stream]);
        entries.map(|(_, entry)| entry.as_chunks().0.iter().map(decode).collect()).collect()
    }

    fn get_values(&self, stream: usize, holder: AuditorId) -> Vec<Extension> {
        self.list_entries((CHECK_ROUND, stream), |message| message.sender == holder).remove(0)
    }

    /// Returns each seat's check value minus the inner product with its share.
    fn list_masks(&self, stream: usize, rows: &[(AuditorId, Row)]) -> Vec<Extension> {
        let compute_mask = |row: &(AuditorId, Row)| {
            let terms = to_share(row).1.into_iter().zip(self.challenge.powers().skip(1));
            self.get_values(stream, row.0)[0] - terms.map(|(share, power)| share * power).sum()
        };
        rows.iter().map(compute_mask).collect()
    }

    /// Returns the seat index of each old holder that did not deal, with its 4 dealers' entries.
    fn list_dealt_masks(&self) -> Vec<(usize, Vec<Vec<Extension>>)> {
        let dealt = self.old_rows.iter().map(|&(holder, _)| {
            self.list_entries((DEALING_ROUND, OLD_SEAT_SHARES), |it| it.recipient == holder)
        });
        let dealt: Vec<_> = dealt.enumerate().filter(|(_, entries)| entries.len() == 4).collect();
        assert_eq!(dealt.len(), 3);
        dealt
    }
}

/// Returns the constant term of the polynomial through `values`, which must have degree exactly 3.
/// With a lower degree, 3 shares would determine it.
#[track_caller]
fn interpolate_cubic(values: &[Extension]) -> Extension {
    let subtract = |values: Vec<Extension>| values.windows(2).map(|it| it[1] - it[0]).collect();
    let differences: Vec<_> = (0..3).fold(values.to_vec(), |values, _| subtract(values));
    assert!(differences[0] != Extension::ZERO && differences == [differences[0]; 4]);
    let shares = Seat::ALL.into_iter().zip(values).map(|(seat, &value)| (seat, vec![value]));
    combine_shares(&shares.collect::<Vec<_>>())[0]
}

#[test]
fn check_values_are_masked_by_cubics_that_share_only_their_secret() {
    for is_diagnostic in [false, true] {
        let transcript = Transcript::record(is_diagnostic);
        let old_masks = transcript.list_masks(OLD_VALUES, &transcript.old_rows);
        let new_masks = transcript.list_masks(NEW_VALUES, &transcript.new_rows);
        let secret = interpolate_cubic(&old_masks);
        assert!(secret != Extension::ZERO && secret == interpolate_cubic(&new_masks));
        // A firm has other seats in the two committees, so related cubics would give it two points.
        let [old, new] = [&old_masks, &new_masks].map(|masks| [0, 1].map(|at| masks[at] - secret));
        assert!(old[0] * new[1] != old[1] * new[0]);
        // Three dealers can lie, so the mask of each must count.
        for (seat_index, entries) in transcript.list_dealt_masks() {
            assert!(entries.iter().all(|entry| entry[0] != Extension::ZERO));
            assert!(old_masks[seat_index] == entries.iter().map(|entry| entry[0]).sum());
        }
    }
}

#[test]
fn diagnostic_values_blind_each_mask_with_a_cubic_of_its_own() {
    let transcript = Transcript::record(true);
    let holders = transcript.old_rows.iter();
    let values: Vec<_> = holders.map(|row| transcript.get_values(OLD_VALUES, row.0)).collect();
    for (seat_index, entries) in transcript.list_dealt_masks() {
        for entry in entries {
            assert!(entry[1] != Extension::ZERO && entry[1] != entry[0]);
            assert!(
                values[seat_index][1..].contains(&(transcript.challenge * entry[0] + entry[1]))
            );
        }
    }
    let open = |index| interpolate_cubic(&Vec::from_iter(values.iter().map(|it| it[index])));
    let mask = interpolate_cubic(&transcript.list_masks(OLD_VALUES, &transcript.old_rows));
    assert!((1..=4).map(open).sum::<Extension>() != transcript.challenge * mask);
}
