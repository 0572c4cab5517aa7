//! Jobs that are large enough to check sums over all their rows.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use curlew_crypto::{Digest, Extension};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{ReshareEvent, ResharePost};
use curlew_messages::maintenance::{MaintenanceEvent, PostBody};
use curlew_sim::{Config, JobBehaviour, JobLiar};
use curlew_store::vault::{Change, Vault};

use super::support::*;
use crate::support::{TIMEOUT_MS, crash_auditors, erase_disks};

const ROW_COUNT: usize = 400;
const LIAR: AuditorId = AuditorId(2);

/// Returns the numbers of sum checks and of checks of each row.
fn count_checks(network: &Network) -> (usize, usize) {
    let mut counts = (0, 0);
    for event in network.simulation.list_maintenance_events() {
        match event {
            MaintenanceEvent::Reshare(_, ReshareEvent::SumCheckStarted { .. }) => counts.0 += 1,
            MaintenanceEvent::Reshare(_, ReshareEvent::Challenged { .. }) => counts.1 += 1,
            _ => {}
        }
    }
    counts
}

fn wait_for_commit(network: &mut Network) {
    network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    network.simulation.run_for(200);
}

#[test]
fn job_without_faults_sends_four_of_seven_shares_and_no_value_of_a_row() {
    let mut network = Network::start(0, ROW_COUNT);
    let byte_counts = Rc::<RefCell<BTreeMap<u32, usize>>>::default();
    let recorded = byte_counts.clone();
    network.simulation.set_fragment_filter(move |_, _, fragment| {
        *recorded.borrow_mut().entry(fragment.round).or_default() += fragment.bytes.len();
        true
    });
    assert_eq!(network.refresh().moved_count, ROW_COUNT as u64);
    assert_eq!(count_checks(&network), (1, 0));
    network.assert_unchanged(7, &[]);
    network.assert_erased_before(network.list_commits()[0].generation);
    let byte_counts = byte_counts.take();
    assert!(byte_counts.keys().eq(&[DEALING_ROUND, SUM_ROUND]));
    // Descriptions, fingerprints, masks and headers take under 1,600 bytes a row.
    let count_bytes = |at| 4 * 4 * 16 * (network.get_secret(at).len() + 1) + 1600;
    assert!(byte_counts[&DEALING_ROUND] < (1..=ROW_COUNT as u64).map(count_bytes).sum());
}

#[test]
fn no_seed_is_sent_twice() {
    let mut network = Network::start(0, 8);
    let messages = network.capture_messages();
    network.refresh();
    network.refresh();
    let messages = messages.take().into_iter().filter(|message| message.round == DEALING_ROUND);
    let seeds = Vec::from_iter(messages.flat_map(|message| message.streams[SEEDS].clone()));
    assert!(seeds.len() > 200 && BTreeSet::from_iter(&seeds).len() == seeds.len());
}

#[test]
fn rows_of_a_lost_auditor_move_by_sums() {
    let mut network = Network::start(1, 2 * ROW_COUNT);
    network.lose_auditors(&[AuditorId(5)]);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    assert_eq!(count_checks(&network), (1, 0));
    network.assert_unchanged(7, &[AuditorId(5)]);
}

#[test]
fn rows_with_five_holders_have_no_sum_check() {
    let mut network = Network::start(2, ROW_COUNT);
    crash_auditors(&mut network.simulation, &[AuditorId(5), AuditorId(6)]);
    assert_eq!(network.refresh().moved_count, ROW_COUNT as u64);
    assert_eq!(count_checks(&network).0, 0);
}

#[test]
fn wrong_share_fails_the_sums_and_the_same_job_moves_its_rows() {
    let mut network = Network::start(3, ROW_COUNT);
    network.simulation.get_vault(network.list_holders()[0]).edit_row(1, |row| {
        row.record[0] += Extension::ONE;
    });
    network.start_refresh();
    wait_for_commit(&mut network);
    assert_eq!(count_checks(&network), (1, 1));
    assert!(network.list_commits()[0].positions.len() >= ROW_COUNT - 1);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    network.assert_unchanged(7, &[]);
}

/// Returns the positions that [`LIAR`] deals to 7 other auditors in the first job of `start_job`.
fn list_dealt_positions(start_job: impl Fn() -> Network) -> Vec<u64> {
    let mut network = start_job();
    let messages = network.capture_messages();
    wait_for_commit(&mut network);
    let mut counts = BTreeMap::<u64, usize>::new();
    for message in
        messages.take().iter().filter(|it| (it.sender, it.round) == (LIAR, DEALING_ROUND))
    {
        message.streams[NEW_SEAT_SHARES]
            .iter()
            .for_each(|it| *counts.entry(it.0).or_default() += 1);
    }
    counts.into_iter().filter(|&(_, count)| count == 7).map(|(position, _)| position).collect()
}

/// Runs the first job of `start_job`, in which [`LIAR`] adds `errors` to the first element of some rows. The
/// `liars` know the honest sums from an identical run, and cancel every total that includes one of them.
/// Returns the network and the number of totals that are not zero.
fn run_with_fitting_sums(
    start_job: impl Fn() -> Network,
    errors: &[(u64, Extension)],
    liars: &[AuditorId],
) -> (Network, usize) {
    let (errors, liars) = (BTreeMap::from_iter(errors.iter().copied()), liars.to_vec());
    let add_errors = move |message: &mut JobMessage| {
        if (message.sender, message.round) == (LIAR, DEALING_ROUND) {
            for (position, entry) in &mut message.streams[NEW_SEAT_SHARES] {
                let (count, error) = ((entry.len() - FINGERPRINT_BYTES) / 16, errors.get(position));
                shift_element(entry, count, error.copied().unwrap_or(Extension::ZERO));
            }
        }
        true
    };
    let shares = Rc::<RefCell<BTreeMap<AuditorId, Vec<Extension>>>>::default();
    let (mut network, recorded, edit) = (start_job(), shares.clone(), add_errors.clone());
    network.simulation.set_fragment_filter(move |sender, recipient, fragment| {
        if fragment.round == SUM_ROUND {
            let chunks = fragment.bytes.as_chunks().0.iter();
            let sums = chunks.map(|&bytes| Extension::from_bytes(bytes).unwrap()).collect();
            recorded.borrow_mut().entry(sender).or_insert(sums);
        }
        edit_fragment(sender, recipient, fragment, &edit)
    });
    wait_for_commit(&mut network);
    let (mut shares, mut nonzero_count) = (shares.take(), 0);
    let firms = Vec::from_iter(shares.keys().copied());
    let triples = (0..firms.len()).flat_map(|third| {
        (0..third).flat_map(move |second| (0..second).map(move |first| [first, second, third]))
    });
    for (index, triple) in triples.map(|triple| triple.map(|it| firms[it])).enumerate() {
        let included = shares.iter().filter(|(id, _)| !triple.contains(id));
        let total: Extension = included.map(|(_, sums)| sums[index]).sum();
        match liars.iter().find(|id| !triple.contains(id)) {
            Some(liar) => shares.get_mut(liar).unwrap()[index] += -total,
            None => nonzero_count += usize::from(total != Extension::ZERO),
        }
    }

    let (mut network, senders) = (start_job(), liars.clone());
    network.simulation.set_fragment_filter(move |sender, recipient, fragment| {
        if fragment.round == SUM_ROUND {
            let bytes = Vec::from_iter(shares[&sender].iter().flat_map(|sum| sum.to_bytes()));
            assert!(senders.contains(&sender) || fragment.bytes == bytes);
            fragment.bytes = bytes.into();
        }
        edit_fragment(sender, recipient, fragment, &add_errors)
    });
    network.simulation.set_post_filter(move |post| {
        if let PostBody::Reshare(ResharePost::SumsChecked(counter)) = &mut post.body {
            *counter = counter.or(liars.contains(&post.auditor).then(Default::default));
        }
        true
    });
    wait_for_commit(&mut network);
    (network, nonzero_count)
}

fn start_refresh() -> Network {
    let mut network = Network::start(4, ROW_COUNT);
    network.start_refresh();
    network
}

#[test]
fn three_liars_with_fitting_sums_cannot_change_one_row_of_many() {
    let errors = [(list_dealt_positions(start_refresh)[0], Extension::ONE)];
    let (network, nonzero_count) =
        run_with_fitting_sums(start_refresh, &errors, &[0, 1, LIAR.0].map(AuditorId));
    assert_eq!((nonzero_count, count_checks(&network)), (1, (1, 1)));
    assert_eq!(network.list_commits()[0].positions.len(), ROW_COUNT - 1);
    network.assert_unchanged(7, &[]);
}

#[test]
fn opposite_errors_in_two_rows_do_not_cancel() {
    let positions = list_dealt_positions(start_refresh);
    let errors = [(positions[0], Extension::ONE), (positions[1], -Extension::ONE)];
    let (network, _) = run_with_fitting_sums(start_refresh, &errors, &[LIAR]);
    assert_eq!(network.list_commits()[0].positions.len(), ROW_COUNT - 2);
    network.assert_unchanged(7, &[]);
}

#[test]
fn two_liars_among_six_holders_cannot_change_a_row() {
    let lost = AuditorId(5);
    let start_repair = || {
        let mut network = Network::start(1, 2 * ROW_COUNT);
        network.lose_auditors(&[lost]);
        network
    };
    let position = list_dealt_positions(start_repair)[0];
    let rows = Network::start(1, 2 * ROW_COUNT).simulation.list_rows().remove(&position).unwrap();
    let accomplice = rows.iter().map(|row| row.0).find(|id| ![LIAR, lost].contains(id)).unwrap();
    let (network, nonzero_count) =
        run_with_fitting_sums(start_repair, &[(position, Extension::ONE)], &[LIAR, accomplice]);
    // The error shows in the triples of the liars and one of the 5 firms without an old seat.
    assert_eq!((nonzero_count, count_checks(&network)), (5, (1, 1)));
    assert!(network.list_commits()[0].positions.iter().all(|moved| moved != position));
}

#[test]
fn holder_that_lacks_a_row_or_has_other_seats_for_it_fails_the_sums() {
    for is_erased in [true, false] {
        let mut network = Network::start(9, ROW_COUNT);
        let (holders, messages) = (network.list_holders(), network.capture_messages());
        let vault = network.simulation.get_vault(holders[0]);
        match is_erased {
            true => vault.apply(0, &[Change::Erase(1..2)]).unwrap(),
            false => vault.edit_row(1, |row| {
                let mut auditors = row.info.committee.auditors();
                auditors.swap(0, 1);
                row.info.committee = auditors.into();
            }),
        }
        network.start_refresh();
        wait_for_commit(&mut network);
        assert_eq!(count_checks(&network), (1, 1));
        assert!(messages.borrow().iter().any(|message| message.round == CHECK_ROUND));
        assert!(network.wait_for_campaigns(TIMEOUT_MS));
        network.assert_unchanged(7, &[]);
    }
}

#[test]
fn campaign_skips_the_sum_check_after_it_has_failed() {
    // A job with flows of 40 members has under 2,000 rows, and the first two start at once.
    let config = Config { member_count: 40, auditor_counts: vec![1; 8], ..create_config(3) };
    let mut network = Network::from_config(config, 4500);
    network.simulation.set_fragment_filter(|sender, _, it| (sender, it.round) != (LIAR, SUM_ROUND));
    network.refresh();
    let (sum_check_count, job_count) = count_checks(&network);
    assert!(sum_check_count == 2 && job_count > 2, "{sum_check_count} of {job_count}");
}

#[test]
fn liar_that_fails_the_sums_of_one_receiver_costs_no_seat_and_makes_no_suspect() {
    for is_withheld in [false, true] {
        let mut network = Network::start(5, ROW_COUNT);
        network.simulation.set_fragment_filter(move |sender, recipient, fragment| {
            let is_affected = (sender, recipient.0, fragment.round) == (LIAR, 7, SUM_ROUND);
            if is_affected {
                fragment.bytes = vec![0; fragment.bytes.len()].into();
            }
            !(is_affected && is_withheld)
        });
        network.start_refresh();
        wait_for_commit(&mut network);
        assert_eq!(count_checks(&network), (1, 1));
        let commit = network.list_commits().remove(0);
        assert_eq!((commit.positions.len(), commit.missing), (ROW_COUNT, vec![]));
        assert_eq!(network.simulation.get_status().suspects, []);
        network.assert_unchanged(7, &[]);
        network.assert_erased_before(commit.generation);
    }
}

#[test]
fn staged_rows_that_fail_the_second_check_are_erased() {
    let (mut network, victim) = (Network::start(6, ROW_COUNT), AuditorId(7));
    network.simulation.set_post_filter(|post| {
        post.auditor != LIAR || !matches!(post.body, PostBody::Reshare(ResharePost::SumsChecked(_)))
    });
    network.edit_messages(move |it| (it.recipient, it.round) != (victim, CHECK_ROUND));
    network.start_refresh();
    wait_for_commit(&mut network);
    let commit = network.list_commits().remove(0);
    assert_eq!(Vec::from_iter(commit.missing.iter().map(|it| it.0)), [victim]);
    assert!(network.simulation.get_vault(victim).list_all_rows().is_empty());
    network.assert_unchanged(6, &[]);
}

/// Two values under one mask would give the difference of two inner products with a share.
#[test]
fn values_after_failed_sums_keep_the_first_challenge() {
    let mut network = Network::start(7, ROW_COUNT);
    let old_rows = network.simulation.list_rows().remove(&1).unwrap();
    network.simulation.set_post_filter(|post| {
        if let PostBody::Reshare(ResharePost::SumsChecked(counter)) = &mut post.body {
            *counter = counter.filter(|_| post.auditor != LIAR);
        }
        true
    });
    let messages = network.capture_messages();
    network.start_refresh();
    network.wait_for_event(|event| matches!(event, ReshareEvent::SumCheckStarted { .. }));
    let beacon = network.simulation.blocks().last().unwrap().certified.beacon();
    let rho = Extension::from_digest(&Digest::compute("reshare/challenge", beacon));
    wait_for_commit(&mut network);
    let messages = messages.take();
    let list_entries = |round, stream: usize, select: &dyn Fn(&JobMessage) -> bool| {
        let selected = messages.iter().filter(|it| it.round == round && select(it));
        let entries = selected.flat_map(|it| it.streams[stream].first()).filter(|it| it.0 == 1);
        Vec::from_iter(
            entries.map(|it| Extension::from_bytes(it.1[..].try_into().unwrap()).unwrap()),
        )
    };
    let mut checked_count = 0;
    for row @ (holder, _) in &old_rows {
        // A dealer's own mask is in no message.
        let masks = list_entries(DEALING_ROUND, OLD_SEAT_SHARES, &|it| it.recipient == *holder);
        if masks.len() == 4 {
            let terms = to_share(row).1.into_iter().zip(rho.powers().skip(1));
            let expected: Extension = terms.map(|(share, power)| share * power).chain(masks).sum();
            assert!(
                list_entries(CHECK_ROUND, OLD_VALUES, &|it| it.sender == *holder)[0] == expected
            );
            checked_count += 1;
        }
    }
    assert_eq!(checked_count, 3);
}

#[test]
fn auditor_that_loses_its_disk_during_the_sum_check_gets_its_seats_again() {
    for delay_ms in [0, 20, 60] {
        let mut network = Network::start(8, ROW_COUNT);
        network.start_refresh();
        network.wait_for_event(|event| matches!(event, ReshareEvent::SumCheckStarted { .. }));
        network.simulation.run_for(delay_ms);
        erase_disks(&mut network.simulation, &[AuditorId(4)]);
        network.simulation.run_for(30_000);
        assert!(network.wait_for_campaigns(TIMEOUT_MS));
        network.assert_unchanged(7, &[]);
    }
}

#[test]
fn random_liar_changes_no_row_and_stops_no_refresh() {
    for (seed, behaviour) in (10..).zip(&JobBehaviour::ALL[..4]) {
        let job_liars = [(LIAR, JobLiar { behaviour: *behaviour, probability: 0.2 })].into();
        let mut network =
            Network::from_config(Config { job_liars, ..create_config(seed) }, ROW_COUNT);
        network.refresh();
        network.assert_unchanged(6, &[LIAR]);
    }
}
