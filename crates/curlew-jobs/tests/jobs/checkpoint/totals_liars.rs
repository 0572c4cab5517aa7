//! Three lying firms against a member's totals, and against the conservation rule that reads them.

use std::collections::BTreeSet;

use curlew_crypto::{Element, Extension, Seat, packing};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{DailyRule, DailyVerdict, RuleMarks, TotalsShare};
use curlew_messages::maintenance::day::Group;
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_proof::authenticator::create_authenticator;
use curlew_rules::{BalanceStatement, MemberId, TransactionKind};
use curlew_sim::DiskState;

use super::harness::*;
use super::totals::*;
use crate::support::crash_auditors;

const TOTAL: u64 = 1000;
/// What [`GROUP`] has sent to [`RECEIVER`] has this index in the sender's rows.
const RECEIVER_INDEX: usize = 1;

/// Adds `error` to element `index` of every stored flow and total of the payments of `group`. Three
/// firms can do that in any checkpoint, and a constant is its own share.
fn shift_rows(harness: &Harness, group: Group, index: usize, error: Extension) {
    for (auditor, row) in harness.simulation.list_rows().into_values().flatten() {
        let (info, vault) = (row.info, harness.simulation.get_vault(auditor));
        if Group::new(info.member, info.terms) == group
            && info.terms.kind == TransactionKind::Payment
            && !row.flow.is_empty()
        {
            vault.edit_row(info.position, |row| row.flow[index] += error);
        }
    }
}

/// Has the auditors 0 to 2 serve shares that agree with those of 3 to 5 on the received total minus
/// `threshold`. Returns the total that the gateway decodes, and the number of its requests.
fn fetch_from_liars(threshold: u64, is_seventh_holder_up: bool) -> (Option<i128>, usize) {
    let mut harness = Harness::start(create_config(0, 7));
    harness.pay([(GROUP, 1, TOTAL)]);
    harness.fix_totals(DATE);
    harness.run_for(1000);
    for (liar, row) in list_vector_copies(&harness).concat().iter().filter(|it| it.0 < AuditorId(3))
    {
        let get_point = |auditor| {
            let seat: Seat = row.info.committee.find_seat(auditor).unwrap();
            Element::new(u8::from(seat).into())
        };
        let factors =
            [3, 4, 5].map(AuditorId).map(get_point).map(|it| (it - get_point(*liar)) * it.invert());
        let error = -Element::new(threshold) * factors.into_iter().product::<Element>();
        let vault = harness.simulation.get_vault(*liar);
        vault.edit_row(row.info.position, |row| row.flow[0] += Extension::from(error));
    }
    if !is_seventh_holder_up {
        crash_auditors(&mut harness.simulation, &[AuditorId(6)]);
    }
    let traffic = record_traffic(&mut harness);
    restart_gateway(&mut harness, RECEIVER.member, DiskState::Current);
    harness.run_for(5000);
    let totals = harness.simulation.get_totals(RECEIVER.member, DATE).ok();
    (totals.map(|it| it.currencies[&EUR][0].received), traffic.take().requesters.len())
}

#[test]
fn six_shares_that_agree_on_a_false_total_neither_mislead_nor_compare() {
    for is_seventh_holder_up in [true, false] {
        let [below, above] = [TOTAL - 1, TOTAL + 1]
            .map(|threshold| fetch_from_liars(threshold, is_seventh_holder_up));
        assert_eq!(below.0, is_seventh_holder_up.then_some(TOTAL.into()));
        assert_eq!(below, above);
    }
}

#[test]
fn four_auditors_of_three_firms_cannot_serve_a_vector_of_their_own() {
    let mut config = create_config(1, 7);
    config.auditor_counts[0] = 2;
    let mut harness = Harness::start(config);
    harness.pay([(GROUP, 1, TOTAL)]);
    harness
        .simulation
        .set_frame_filter(|_, _, it| !matches!(codec::decode(it), Ok(Message::GetTotals)));
    harness.fix_totals(DATE);
    let entry = [Element::new(77), Element::ZERO];
    let authenticator = create_authenticator(&entry, Element::new(5));
    let mut words = Vec::new();
    packing::pack(&[&entry, Extension::as_words(&[authenticator])].concat(), &mut words);
    let auditors = [0, 1, 2, 3, 4, 5, 6].map(AuditorId);
    let committee = codec::decode(&codec::encode(&auditors)).unwrap();
    let share = TotalsShare { position: u64::MAX, generation: 1, committee, words: words.into() };
    let (frame, gateway) =
        (Message::Totals(DATE, vec![share]).to_frame(), NodeId::Gateway(RECEIVER.member));
    for &liar in &auditors[..4] {
        harness.simulation.send_frame(NodeId::Auditor(liar), gateway, frame.clone());
    }
    harness.run_for(500);
    harness.simulation.set_frame_filter(|_, _, _| true);
    assert_eq!(wait_for_totals(&mut harness, RECEIVER)[0], (0, TOTAL.into()));
}

/// Has [`GROUP`] pay `amounts[i]` to member i + 1, and adds the two limbs of `error` to each of those
/// totals before the cut-off. Returns each member's true statement with its discrepancy.
fn fix_with_error(amounts: &[u64], error: [i64; 2]) -> (Harness, Vec<(BalanceStatement, i128)>) {
    let mut config = create_config(2, 7);
    config.member_count = amounts.len() + 1;
    let mut harness = Harness::start(config);
    let payments = (1..).zip(amounts).filter(|it| *it.1 > 0).map(|(to, &it)| (GROUP, to, it));
    let position = harness.pay(payments)[0];
    let [low, high] = error.map(|limb| match Element::new(limb.unsigned_abs()) {
        magnitude if limb < 0 => -magnitude,
        magnitude => magnitude,
    });
    for auditor in harness.simulation.fixture().network.auditors() {
        harness.simulation.get_vault(auditor).edit_row(position, |row| {
            row.flow[1..=amounts.len()].iter_mut().for_each(|it| *it += Extension::new(low, high));
        });
    }
    harness.unauthenticated_members = vec![GROUP.member];
    harness.fix_totals(DATE);
    let marked = harness.reports[0].verdicts.iter().filter(|it| it.unauthenticated.is_set());
    assert!(marked.map(|verdict| verdict.group).eq([GROUP]));
    let checks = Vec::from_iter((1..=amounts.len() as u8).map(MemberId).map(|member| {
        let group = Group { member, ..GROUP };
        wait_for_totals(&mut harness, group);
        let totals = harness.simulation.get_totals(member, DATE).unwrap();
        assert_eq!(totals.unauthenticated, [(GROUP.member, EUR)]);
        let statement = harness.create_statement(group, 0);
        (statement, totals.compute_discrepancy(&statement))
    }));
    (harness, checks)
}

#[test]
fn changed_totals_mark_their_sender_and_name_none_of_its_receivers() {
    // The second error fails the authenticator and changes no sum.
    for (error, sum) in [([-500, 0], -500), ([1 << 24, -1], 0)] {
        for follows_totals in [false, true] {
            let (mut harness, checks) = fix_with_error(&[0, 499, 501], error);
            assert!(checks.iter().all(|&(_, discrepancy)| discrepancy == -sum), "{error:?}");
            let correction = if follows_totals { sum } else { 0 };
            let shift_statements = |difference| {
                Vec::from_iter(checks.iter().map(|&(it, _)| BalanceStatement {
                    closing_balance: it.closing_balance + difference,
                    ..it
                }))
            };
            harness.state_balances(&shift_statements(correction));
            // The plaintext evaluation has no error in its totals.
            shift_statements(correction - sum)
                .iter()
                .for_each(|it| harness.evaluator.add_statement(it));
            let mut verdicts = harness.close_day(DATE);
            assert_eq!(verdicts.remove(&GROUP).unwrap().unauthenticated, RuleMarks::All);
            let conservations = verdicts.values().map(|it| (it.conservation, it.unauthenticated));
            assert!(conservations.eq([(Some(correction == sum), RuleMarks::None); 3]), "{error:?}");
            let expected = RuleMarks::new(false, Some(correction != sum));
            assert!(verdicts.values().all(|it| it.unverified == expected), "{verdicts:?}");
        }
    }
}

#[test]
fn error_next_to_a_round_sign_boundary_gives_every_amount_the_same_discrepancy() {
    for boundary in [1 << 58, 1 << 59, 1 << 60, 3 << 59] {
        let amounts = [[0; 16], [TOTAL; 16]].concat();
        let (_, checks) = fix_with_error(&amounts, [boundary - 500, 0]);
        let [below, above] =
            [&checks[..16], &checks[16..]].map(|it| BTreeSet::from_iter(it.iter().map(|it| it.1)));
        assert_eq!(below, above, "boundary {boundary}");
    }
}

/// Closes a day on which the receiver states `discrepancy` too much, after `tamper` has changed the
/// stored totals. Returns the receiver's verdict.
fn close_after_tampering(discrepancy: i128, tamper: impl Fn(&mut Harness)) -> DailyVerdict {
    let mut harness = Harness::start(create_config(3, 7));
    harness.pay([(GROUP, 1, TOTAL)]);
    let mut statement = harness.create_statement(RECEIVER, 0);
    statement.closing_balance += discrepancy;
    harness.state_balances(&[statement]);
    tamper(&mut harness);
    harness.close_day(DATE)[&RECEIVER]
}

#[test]
fn error_in_a_senders_total_after_the_cut_off_tests_no_guess_of_a_discrepancy() {
    for (discrepancy, forces_fallback) in [(0, false), (25, false), (0, true), (25, true)] {
        let verdict = close_after_tampering(discrepancy, |harness| {
            harness.unauthenticated_members = vec![GROUP.member];
            shift_rows(harness, GROUP, RECEIVER_INDEX, Element::new(25).into());
            if forces_fallback {
                erase_latest_totals(harness);
            }
        });
        assert_eq!(verdict.conservation, Some(discrepancy == 0));
        assert_eq!(verdict.unauthenticated, RuleMarks::None);
    }
}

#[test]
fn error_in_a_member_vector_gives_one_verdict_for_every_guess() {
    for guess in [24, 25] {
        let verdict = close_after_tampering(25, |harness| {
            harness.unauthenticated_members = vec![RECEIVER.member];
            let info = list_vector_copies(harness)[0][0].1.info;
            shift_rows(harness, Group::new(info.member, info.terms), 0, Element::new(guess).into());
        });
        assert_eq!(verdict.conservation, Some(false));
        assert_eq!(verdict.unauthenticated, RuleMarks::Only(DailyRule::Conservation));
    }
}
