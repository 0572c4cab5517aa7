//! A member that deals late, or to too few holders, does not delay the other members' votes.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use curlew_api::Wait;
use curlew_messages::entry::EntryBody;
use curlew_messages::message::Message;
use curlew_messages::{AuditorId, codec};
use curlew_rules::MemberId;
use curlew_sim::{Config, Simulation};

use crate::support::*;

const MEMBER_COUNT: u8 = 4;
const HOLDER_COUNT: usize = 7;
const ONE_WAY_DELAY_MS: u64 = 15;
/// The nodes' clocks drift, and are rounded to milliseconds.
const TOLERANCE_MS: u64 = 2;
const ROUND_COUNT: usize = 6;

/// How `MEMBER` deals.
#[derive(Clone, Copy)]
struct Dealing {
    delay_ms: u64,
    holder_count: usize,
}

const TIMELY: Dealing = Dealing { delay_ms: 0, holder_count: HOLDER_COUNT };
const LATE: Dealing = Dealing { delay_ms: 60, ..TIMELY };

type SentItems<T> = Rc<RefCell<BTreeSet<(AuditorId, T)>>>;

struct Network {
    simulation: Simulation,
    /// The holder and the batch of each vote that was sent.
    votes: SentItems<u64>,
    /// The holder and the batches of each report with acknowledgements, which takes one commit.
    commits: SentItems<Vec<u64>>,
    /// The payments in a round of `MEMBER`, and of each other member.
    payment_counts: (usize, usize),
}

impl Network {
    /// Every delay is fixed, so equal rounds take equal times.
    fn start() -> Self {
        let simulation = start_simulation(Config {
            member_count: MEMBER_COUNT.into(),
            max_link_delay_ms: 0,
            max_work_delay_ms: 0,
            block_interval_ms: 200,
            ..Config::new(0, HOLDER_COUNT)
        });
        let mut network = Self {
            simulation,
            votes: Rc::default(),
            commits: Rc::default(),
            payment_counts: (1, 1),
        };
        network.set_dealing(TIMELY);
        network.simulation.run_for(3000);
        network
    }

    fn set_dealing(&mut self, Dealing { delay_ms, holder_count }: Dealing) {
        let mut recipients = BTreeMap::<_, BTreeSet<_>>::new();
        let (votes, commits) = (self.votes.clone(), self.commits.clone());
        self.simulation.set_frame_filter(move |sender, recipient, frame| {
            if let Some(EntryBody::Report(report)) = decode_entry(frame) {
                votes.borrow_mut().extend(report.votes.iter().map(|it| (report.auditor, it.batch)));
                let batches = Vec::from_iter(report.acknowledgements.iter().map(|it| it.batch));
                commits
                    .borrow_mut()
                    .extend((!batches.is_empty()).then_some((report.auditor, batches)));
            }
            let (GATEWAY, Ok(Message::Deal(deal))) = (sender, codec::decode(frame)) else {
                return true;
            };
            let recipients = recipients.entry(deal.batch).or_default();
            recipients.extend((recipients.len() < holder_count).then_some(recipient));
            recipients.contains(&recipient)
        });
        self.simulation.set_frame_delay(move |sender, _, frame| {
            let is_delayed =
                matches!((sender, codec::decode(frame)), (GATEWAY, Ok(Message::Deal(_))));
            ONE_WAY_DELAY_MS + if is_delayed { delay_ms } else { 0 }
        });
    }

    /// Has one block order the payments of each member. Returns the time from that block until every holder
    /// has voted for the members other than `MEMBER`.
    fn run_round(&mut self, dealing: Dealing) -> u64 {
        self.set_dealing(dealing);
        let Self { simulation, votes, payment_counts: (own_count, other_count), .. } = self;
        let last_batch = simulation.batches().last_key_value();
        let first_position = last_batch.map_or(1, |(first, it)| first + it.batch.size() as u64);
        let payments = Vec::from_iter((0..MEMBER_COUNT).map(MemberId).flat_map(|member| {
            simulation.submit_payments(
                member,
                if member == MEMBER { *own_count } else { *other_count },
                0,
            )
        }));
        assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches().contains_key(&first_position)));
        let batches = simulation.batches().range(first_position..);
        let others =
            Vec::from_iter(batches.filter(|it| it.1.batch.member != MEMBER).map(|it| *it.0));
        let sizes = simulation.batches().range(first_position..).map(|(_, it)| it.batch.size());
        assert_eq!((others.len() + 1, sizes.sum()), (MEMBER_COUNT.into(), payments.len()));
        let start_ms = simulation.now_ms();
        assert!(simulation.run_until(TIMEOUT_MS, |_| {
            let vote_count = votes.borrow().iter().filter(|it| others.contains(&it.1)).count();
            vote_count == HOLDER_COUNT * others.len()
        }));
        let duration_ms = simulation.now_ms() - start_ms;
        for payment in payments {
            let outcome = wait_for_state(simulation, payment, Wait::Verdict).get_outcome();
            assert!(outcome.is_some() || dealing.holder_count < HOLDER_COUNT);
        }
        simulation.run_for(1000);
        duration_ms
    }

    /// Returns the longest of `count` rounds.
    fn run_rounds(&mut self, dealing: Dealing, count: usize) -> u64 {
        (0..count).map(|_| self.run_round(dealing)).max().unwrap()
    }
}

#[track_caller]
fn assert_only_first_round_is_delayed(dealing: Dealing) {
    let mut network = Network::start();
    let expected_ms = network.run_rounds(TIMELY, ROUND_COUNT) + TOLERANCE_MS;
    assert!(network.run_rounds(dealing, 1) > expected_ms);
    let actual_ms = network.run_rounds(dealing, ROUND_COUNT);
    assert!(actual_ms <= expected_ms, "{actual_ms} ms, expected {expected_ms} ms");
    deliver_all_frames(&mut network.simulation);
    assert_clean(network.simulation);
}

#[test]
fn late_deals_delay_no_other_member() {
    assert_only_first_round_is_delayed(LATE);
}

#[test]
fn withheld_deals_delay_no_other_member() {
    assert_only_first_round_is_delayed(Dealing { holder_count: 0, ..TIMELY });
}

#[test]
fn deals_to_five_holders_cost_no_other_member_its_answer_key() {
    assert_only_first_round_is_delayed(Dealing { holder_count: 5, ..TIMELY });
}

#[test]
fn timely_deals_between_late_ones_do_not_make_the_holders_wait_again() {
    let mut network = Network::start();
    let expected_ms = network.run_rounds(TIMELY, ROUND_COUNT) + TOLERANCE_MS;
    network.run_rounds(LATE, 2);
    for _ in 0..3 {
        network.run_rounds(TIMELY, 2);
        assert!(network.run_rounds(LATE, 1) <= expected_ms);
    }
    assert_clean(network.simulation);
}

#[test]
fn member_with_slower_proofs_shares_the_commit_and_a_late_one_adds_one() {
    for (delay_ms, expected_count) in [(18, 1), (LATE.delay_ms, 2)] {
        let mut network = Network::start();
        network.run_rounds(Dealing { delay_ms, ..TIMELY }, ROUND_COUNT);
        assert_eq!(network.commits.borrow().len(), expected_count * HOLDER_COUNT * ROUND_COUNT);
    }
}

#[test]
fn large_majority_of_a_block_does_not_wait_for_a_slower_member() {
    const SLOWER: Dealing = Dealing { delay_ms: 15, ..TIMELY };
    for (payment_counts, is_wait_expected) in [((12, 12), false), ((40, 12), true), ((1, 4), true)]
    {
        let mut network = Network::start();
        // The congestion windows open, so that one block takes all payments of a round.
        for member in (0..MEMBER_COUNT).map(MemberId) {
            network.simulation.submit_payments(member, 200, 0);
        }
        network.simulation.run_for(3000);
        network.payment_counts = payment_counts;
        let timely_ms = network.run_rounds(TIMELY, 2);
        let wait_ms = network.run_rounds(SLOWER, 2).saturating_sub(timely_ms);
        let has_waited = wait_ms + TOLERANCE_MS >= SLOWER.delay_ms;
        assert_eq!(has_waited, is_wait_expected, "{wait_ms} ms with {payment_counts:?}");
    }
}
