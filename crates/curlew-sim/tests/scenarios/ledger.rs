//! The ledger's state machine on scripted blocks.

use std::ops::Range;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_ledger::{BlockInput, Ledger};
use curlew_messages::block::{BlockResult, Event};
use curlew_messages::entry::{EntryBody, Submission, Tag, TransactionRecord};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::report::{Report, Vote};
use curlew_messages::shards::SessionOpening;
use curlew_messages::witness::Seal;
use curlew_messages::{Outcomes, codec};
use curlew_rules::{
    Currency, LimitRow, MemberId, Policy, PublicTerms, ScreeningKey, SettlementDate, SizeClass,
    TransactionKind,
};
use curlew_sim::{Config, Fixture, create_policy};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::support::{MEMBER, OTHER_MEMBER};

/// A ledger of 12 firms, which propose in turn.
pub struct Chain {
    pub fixture: Fixture,
    pub ledger: Ledger,
    pub height: u64,
}

fn draw_policy(seed: u64) -> Policy {
    create_policy(3, &mut ChaCha8Rng::seed_from_u64(seed))
}

impl Chain {
    pub fn new() -> Self {
        let fixture = Fixture::new(&Config::new(0, 12));
        Self { ledger: Ledger::new(fixture.network.clone()), fixture, height: 0 }
    }

    /// Returns a chain with a policy and the sessions of two members.
    pub fn with_sessions() -> Self {
        let mut chain = Self::new();
        chain.approve_policy(0..9, 1, 0, &draw_policy(0));
        let openings = [MEMBER, OTHER_MEMBER].map(|member| {
            let opening = SessionOpening { member, session: 1, nonce: Tag([0; 16]) };
            chain.fixture.sign_entry(EntryBody::ShardClaim(opening.into()))
        });
        chain.execute_block(0, &openings);
        chain
    }

    pub fn execute_block(&mut self, elapsed_ms: u32, entries: &[Bytes]) -> BlockResult {
        self.height += 1;
        let (height, proposer) = (self.height, (self.height % 12) as u16);
        let result = self.ledger.execute(BlockInput { height, proposer, elapsed_ms, entries });
        self.ledger.apply_beacon(codec::hash("test/beacon", &height));
        result
    }

    /// Returns the entries by which a quorum of witnesses seals `batches`.
    pub fn create_seals(&self, batches: Vec<u64>) -> Vec<Bytes> {
        let create_seal =
            |firm| EntryBody::Seal(Seal { firm: FirmId(firm), batches: batches.clone() });
        (0..self.fixture.network.firm_quorum() as u8)
            .map(|firm| self.fixture.sign_entry(create_seal(firm)))
            .collect()
    }

    /// Returns the version and digest in force afterwards.
    pub fn approve_policy(
        &mut self,
        firms: Range<u8>,
        version: u64,
        height: u64,
        policy: &Policy,
    ) -> Option<(u64, Digest)> {
        let entries = self.fixture.approve_policy(firms.map(FirmId), version, height, policy);
        self.execute_block(0, &entries).header.policy.map(|policy| (policy.version, policy.digest))
    }

    /// Submits 256 transactions for each of `sequences`, and returns how many submissions are ordered.
    pub fn submit_batches(&mut self, member: MemberId, sequences: Range<u64>) -> usize {
        let (currency, settlement_date) = (Currency(*b"EUR"), SettlementDate(1));
        let terms = PublicTerms {
            kind: TransactionKind::Payment,
            currency,
            settlement_date,
            size_class: SizeClass::Two,
        };
        let (id_tag, content_tag, commitment) = (Tag([0; 16]), Tag([0; 16]), Digest([0; 32]));
        let entries = sequences.map(|sequence| {
            self.fixture.sign_entry(EntryBody::Submission(Submission {
                member,
                session: 1,
                sequence,
                sequence_floor: 0,
                policy_version: 1,
                records: vec![TransactionRecord { id_tag, content_tag, terms, commitment }; 256],
            }))
        });
        let events = self.execute_block(0, &entries.collect::<Vec<_>>()).events;
        events
            .iter()
            .map(|it| if let Event::Ordered(batch) = it { batch.parts.len() } else { 0 })
            .sum()
    }

    /// Executes empty blocks with `elapsed_times_ms`, and returns whether a batch is still unclosed.
    pub fn advance_time(&mut self, elapsed_times_ms: &[u32]) -> bool {
        for &elapsed_ms in elapsed_times_ms {
            // Seals count only for a batch that is expiring, so the deadline alone decides.
            let seals = self
                .create_seals((1..self.ledger.get_status().positions.end).step_by(256).collect());
            self.execute_block(elapsed_ms, &seals);
        }
        self.ledger.has_pending_deadline()
    }
}

#[test]
fn policy_needs_nine_of_twelve_firms_on_one_content() {
    let (mut chain, [first, second]) = (Chain::new(), [0, 1].map(draw_policy));
    assert_eq!(chain.approve_policy(0..8, 1, 0, &first), None);
    assert_eq!(chain.approve_policy(0..8, 1, 1, &first), None, "a firm counts once");
    assert_eq!(chain.approve_policy(8..12, 1, 2, &second), None);
    assert_eq!(chain.approve_policy(8..9, 1, 1, &first), None, "the firm has a later approval");
    assert_eq!(chain.approve_policy(8..9, 1, 4, &first), Some((1, first.digest())));
    for version in [1, 3] {
        let policy = chain.approve_policy(3..12, version, 5, &second);
        assert_eq!(policy, Some((1, first.digest())), "versions are consecutive");
    }
    assert_eq!(chain.approve_policy(3..12, 2, 5, &second), Some((2, second.digest())));
}

#[test]
fn daily_limits_change_eight_times_a_day_and_the_rest_of_a_policy_at_any_time() {
    let create_policy = |daily_limit, transaction_limit, identifier| {
        let currency = Currency(*b"EUR");
        let row =
            LimitRow { member: None, counterparty: None, currency, transaction_limit, daily_limit };
        Policy::new(3, [row], [ScreeningKey::from_identifier(identifier)], SizeClass::Two).unwrap()
    };
    let mut chain = Chain::new();
    let is_admitted = |chain: &mut Chain, policy: Policy| {
        let version = chain.ledger.policy().map_or(1, |(policy, _)| policy.version + 1);
        chain.approve_policy(0..9, version, chain.height, &policy).unwrap().0 == version
    };
    let advance_hours = |chain: &mut Chain, hour_count: u32| {
        // Confirmed time follows the claims once 4 proposers agree.
        for elapsed_ms in [vec![3_600_000; 3 + hour_count as usize], vec![0; 12]].concat() {
            chain.execute_block(elapsed_ms, &[]);
        }
    };
    assert!((0..2).all(|limit| is_admitted(&mut chain, create_policy(limit, 0, "A1"))));
    advance_hours(&mut chain, 1);
    assert!((2..9).all(|limit| is_admitted(&mut chain, create_policy(limit, 0, "A1"))));
    assert!(!is_admitted(&mut chain, create_policy(9, 0, "A1")));
    assert_eq!(chain.ledger.get_status().daily_limit_delay_ms, 23 * 3_600_000);
    assert!(is_admitted(&mut chain, create_policy(8, 1, "B2")));
    advance_hours(&mut chain, 23);
    assert!(is_admitted(&mut chain, create_policy(9, 1, "B2")));
    assert!(!is_admitted(&mut chain, create_policy(10, 1, "B2")));
}

#[test]
fn policy_for_another_member_count_never_takes_effect() {
    let policy = create_policy(4, &mut ChaCha8Rng::seed_from_u64(0));
    assert_eq!(Chain::new().approve_policy(0..12, 1, 0, &policy), None);
}

#[test]
fn replayed_submission_is_ordered_once() {
    let mut chain = Chain::with_sessions();
    assert_eq!(chain.submit_batches(MEMBER, 0..2), 2);
    assert_eq!(chain.submit_batches(MEMBER, 0..3), 1);
}

#[test]
fn member_that_abandons_draws_is_throttled_alone() {
    let mut chain = Chain::with_sessions();
    assert_eq!(chain.submit_batches(MEMBER, 0..16), 16);
    assert!(!chain.advance_time(&[500; 8]));
    let status = chain.ledger.get_status();
    let actual = [MEMBER, OTHER_MEMBER].map(|it| status.abandoned_draw_counts[usize::from(it.0)]);
    assert_eq!(actual, [status.positions.end - 1, 0]);
    assert_eq!(chain.submit_batches(MEMBER, 16..32), 1);
    assert_eq!(chain.submit_batches(OTHER_MEMBER, 0..16), 16);
    assert_eq!(chain.submit_batches(MEMBER, 17..32), 0);
    assert!(!chain.advance_time(&[500; 8]));
    assert_eq!(chain.submit_batches(MEMBER, 17..32), 1);
}

#[test]
fn three_proposers_cannot_end_a_deadline() {
    let mut chain = Chain::with_sessions();
    chain.submit_batches(MEMBER, 0..1);
    assert!(chain.advance_time(&[1000; 3]));
    assert!(!chain.advance_time(&[10; 4]));
}

#[test]
fn honest_block_before_any_acknowledgement_does_not_count_toward_a_deadline() {
    let mut chain = Chain::with_sessions();
    chain.submit_batches(MEMBER, 0..1);
    // One prompt honest block, then 3 slow Byzantine proposers that censor the acknowledgements.
    assert!(chain.advance_time(&[10, 1000, 1000, 1000]));
    assert!(!chain.advance_time(&[10; 4]));
}

#[test]
fn one_auditor_causes_few_repeated_events_in_a_block() {
    let mut chain = Chain::with_sessions();
    chain.submit_batches(MEMBER, 0..8);
    let create_report = |batches: Range<u64>| {
        let (proof_root, outcomes) = (Digest([0; 32]), Outcomes::default());
        let votes = batches.map(|batch| Vote { batch, proof_root, policy_version: 1, outcomes });
        let (auditor, acknowledgements) = (AuditorId(0), Vec::new());
        let report = Report {
            auditor,
            height: 0,
            disk_counter: Default::default(),
            acknowledgements,
            votes: votes.collect(),
        };
        chain.fixture.sign_entry(EntryBody::Report(report))
    };
    let reports = [2..400, 600..1000].map(create_report);
    assert_eq!(chain.execute_block(0, &reports).events.len(), 64);
}
