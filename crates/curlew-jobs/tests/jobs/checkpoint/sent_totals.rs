//! A member reads what it has sent on an open date.

use std::cell::RefCell;
use std::rc::Rc;

use curlew_crypto::{Element, Extension, Seat};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::{Motion, TOTALS_START};
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_rules::SettlementDate;
use curlew_sim::{Config, DiskState};

use super::harness::*;
use super::totals::{RECEIVER, restart_gateway};
use crate::support::crash_auditors;

/// The sender and recipient of each request, and the recipient and row of each reply.
type Traffic = (Vec<(NodeId, NodeId)>, Vec<(NodeId, u64)>);

fn record_traffic(harness: &mut Harness) -> Rc<RefCell<Traffic>> {
    let traffic = Rc::<RefCell<Traffic>>::default();
    let recorded = traffic.clone();
    harness.simulation.set_frame_filter(move |sender, recipient, frame| {
        match codec::decode(frame) {
            Ok(Message::GetGroupTotals(_)) => recorded.borrow_mut().0.push((sender, recipient)),
            Ok(Message::GroupTotals(it)) => recorded.borrow_mut().1.push((recipient, it.position)),
            _ => {}
        }
        true
    });
    traffic
}

/// Returns the end of the covered positions, and what `group` has sent to member 1.
fn get_sent_total(harness: &Harness, group: Group) -> Option<(u64, i128)> {
    let totals = harness.simulation.get_sent_totals(group.member, group.date).ok()?;
    Some((totals.end_position, totals.currencies.get(&EUR).map_or(0, |it| it.as_ref().unwrap()[1])))
}

#[test]
fn sent_totals_follow_checkpoints_a_close_a_refresh_and_restarts() {
    let mut harness = Harness::start(create_config(4, 12));
    let later = Group { date: SettlementDate(DATE.0 + 1), ..GROUP };
    harness.pay([(GROUP, 1, 5), (RECEIVER, 0, 3), (later, 1, 900_000)]);
    assert_eq!(get_sent_total(&harness, GROUP), None);
    harness.run_checkpoint();
    harness.wait_until(|it| get_sent_total(it, GROUP) == Some((4, 5)));
    harness.pay([(GROUP, 1, 7)]);
    harness.run_checkpoint();
    harness.wait_until(|it| get_sent_total(it, GROUP) == Some((5, 12)));
    // The closing checkpoint stores no row of its date, which shifts the later rows.
    harness.close_day(DATE);
    restart_gateway(&mut harness, GROUP.member, DiskState::Current);
    harness.wait_until(|it| get_sent_total(it, later).is_some_and(|it| it.1 == 900_000));
    assert_eq!(get_sent_total(&harness, GROUP), None);
    harness.simulation.approve_motion(&Motion::Refresh);
    harness.wait_until(|it| {
        it.simulation.list_rows().into_values().flatten().all(|it| it.1.info.is_reshared())
    });
    for disk_state in [DiskState::Current, DiskState::Empty] {
        restart_gateway(&mut harness, GROUP.member, disk_state);
        harness.wait_until(|it| get_sent_total(it, later).is_some_and(|it| it.1 == 900_000));
    }
}

#[test]
fn each_of_40_members_asks_only_the_committee_and_gets_only_its_own_row() {
    let mut harness = Harness::start(Config { member_count: 40, ..create_config(1, 12) });
    let groups = (0..40).map(|index| Group { member: curlew_rules::MemberId(index), ..GROUP });
    harness.pay(groups.map(|group| (group, (group.member.0 + 1) % 40, 5)));
    let traffic = record_traffic(&mut harness);
    harness.run_checkpoint();
    harness.run_for(20_000);
    let (requests, replies) = traffic.take();
    println!("{} requests and {} replies", requests.len(), replies.len());
    assert!((40 * 6..=2 * 40 * 7).contains(&requests.len()), "{}", requests.len());
    let gateway = NodeId::Gateway(GROUP.member);
    let own_row = replies.iter().find(|it| it.0 == gateway).unwrap().1;
    for auditor in harness.simulation.fixture().network.clone().auditors() {
        let frame = Message::GetGroupTotals(0..u64::MAX).to_frame();
        harness.simulation.send_frame(gateway, NodeId::Auditor(auditor), frame);
    }
    harness.run_for(1000);
    let replies = traffic.take().1;
    assert!(
        replies.len() >= 6 && replies.iter().all(|&it| it == (gateway, own_row)),
        "{replies:?}"
    );
}

/// Has the auditors 0 to 2 serve shares that agree with those of 3 to 5 on the total of 1,000 minus
/// `threshold`. Returns the total that the gateway decodes, and the number of its requests.
fn fetch_from_liars(threshold: u64, is_seventh_holder_up: bool) -> (Option<i128>, usize) {
    let mut harness = Harness::start(create_config(0, 7));
    harness.pay([(GROUP, 1, 1000)]);
    harness.run_checkpoint();
    harness.run_for(1000);
    let rows = harness.simulation.list_rows().into_values().flatten();
    for (liar, row) in rows.filter(|it| it.0 < AuditorId(3) && it.1.info.position >= TOTALS_START) {
        let get_point = |auditor| {
            let seat: Seat = row.info.committee.find_seat(auditor).unwrap();
            Element::new(u8::from(seat).into())
        };
        let factors =
            [3, 4, 5].map(AuditorId).map(get_point).map(|it| (it - get_point(liar)) * it.invert());
        let error = -Element::new(threshold) * factors.into_iter().product::<Element>();
        let vault = harness.simulation.get_vault(liar);
        vault.edit_row(row.info.position, |row| row.flow[1] += Extension::from(error));
    }
    if !is_seventh_holder_up {
        crash_auditors(&mut harness.simulation, &[AuditorId(6)]);
    }
    let traffic = record_traffic(&mut harness);
    restart_gateway(&mut harness, GROUP.member, DiskState::Current);
    harness.run_for(5000);
    (get_sent_total(&harness, GROUP).map(|it| it.1), traffic.take().0.len())
}

#[test]
fn six_shares_that_agree_on_a_false_sent_total_neither_mislead_nor_compare() {
    for is_seventh_holder_up in [true, false] {
        let [below, above] = [999, 1001].map(|it| fetch_from_liars(it, is_seventh_holder_up));
        assert_eq!(below.0, is_seventh_holder_up.then_some(1000));
        assert_eq!(below, above);
    }
}

#[test]
fn gateway_asks_for_its_sent_totals_from_version_4_on() {
    for (genesis_version, expected) in [(3, false), (4, true)] {
        let mut harness = Harness::start(Config { genesis_version, ..create_config(4, 7) });
        harness.pay([(GROUP, 1, 5)]);
        let traffic = record_traffic(&mut harness);
        harness.run_checkpoint();
        harness.run_for(5000);
        assert_eq!(!traffic.borrow().0.is_empty(), expected, "{genesis_version}");
    }
}
