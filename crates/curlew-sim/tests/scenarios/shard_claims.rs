//! The ledger's rules for the sessions of several gateway processes, on scripted blocks.

use std::ops::Range;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_messages::block::{Batch, Event};
use curlew_messages::entry::{EntryBody, Submission, Tag, TransactionRecord};
use curlew_messages::shards::{ReplicaId, SessionOpening, ShardClaim, ShardSet};
use curlew_rules::{
    Currency, PublicTerms, SettlementDate, SizeClass, StatementPart, TransactionKind,
};

use crate::ledger::Chain;
use crate::support::MEMBER;

/// The first sessions of three replicas.
const SESSIONS: [u64; 3] = [1, (1 << 40) + 1, (2 << 40) + 1];

fn create_claim(session: u64, shards: Range<usize>, replaced_sessions: &[u64]) -> ShardClaim {
    ShardClaim {
        opening: SessionOpening { member: MEMBER, session, nonce: Tag([0; 16]) },
        shards: ShardSet::ALL.iter().filter(|shard| shards.contains(&shard.index())).collect(),
        replaced_sessions: replaced_sessions.to_vec(),
        failed_replicas: Vec::new(),
    }
}

fn create_record(shard: u8) -> TransactionRecord {
    let terms = PublicTerms {
        kind: TransactionKind::Payment,
        currency: Currency(*b"EUR"),
        settlement_date: SettlementDate(1),
        size_class: SizeClass::Two,
    };
    let (id_tag, content_tag, commitment) = (Tag([shard; 16]), Tag([0; 16]), Digest([0; 32]));
    TransactionRecord { id_tag, content_tag, terms, commitment }
}

impl Chain {
    /// Returns a chain in which the first two sessions own shards 0 to 31 and 32 to 63.
    fn with_two_replicas() -> Self {
        let mut chain = Self::with_sessions();
        assert!(chain.claim_shards(create_claim(SESSIONS[1], 32..64, &SESSIONS[..1])));
        chain
    }

    fn claim_shards(&mut self, claim: ShardClaim) -> bool {
        let entry = self.fixture.sign_entry(EntryBody::ShardClaim(claim));
        self.execute_block(0, &[entry]).events.iter().any(|event| event.get_claim().is_some())
    }

    /// Submits each list of records in its session, and returns the ordered batches.
    fn order_records(&mut self, lists: &[(u64, Vec<TransactionRecord>)]) -> Vec<Batch> {
        let create_entry = |((session, records), sequence)| -> Bytes {
            let (member, sequence_floor, policy_version) = (MEMBER, 0, 1);
            let submission =
                Submission { member, session, sequence, sequence_floor, policy_version, records };
            self.fixture.sign_entry(EntryBody::Submission(submission))
        };
        let entries = lists.iter().cloned().zip(1000 * self.height..).map(create_entry);
        let events = self.execute_block(0, &Vec::from_iter(entries)).events.into_iter();
        events
            .filter_map(|it| if let Event::Ordered(batch) = it { Some(batch) } else { None })
            .collect()
    }

    fn order_record(&mut self, session: u64, record: TransactionRecord) -> bool {
        !self.order_records(&[(session, vec![record])]).is_empty()
    }

    /// Fills the member's window from the first session, and returns the batches.
    fn fill_window(&mut self) -> Vec<u64> {
        let batches = self.order_records(&vec![(SESSIONS[0], vec![create_record(0); 256]); 257]);
        assert_eq!(batches.iter().map(Batch::size).sum::<usize>(), 65_536);
        batches.iter().map(|batch| batch.first_position).collect()
    }
}

#[test]
fn claim_fails_unless_it_names_every_session_that_it_replaces() {
    let mut chain = Chain::with_two_replicas();
    assert!(!chain.claim_shards(create_claim(SESSIONS[2], 30..34, &SESSIONS[..1])));
    assert!(chain.claim_shards(create_claim(SESSIONS[2], 30..34, &SESSIONS[..2])));
    assert!(!chain.claim_shards(create_claim(SESSIONS[2], 0..64, &SESSIONS)));
    assert!(!chain.claim_shards(create_claim(SESSIONS[0] + 1, 0..64, &SESSIONS[..2])));
    assert!(chain.claim_shards(create_claim(SESSIONS[0] + 1, 0..64, &SESSIONS)));
}

#[test]
fn session_orders_only_records_of_the_shards_that_it_still_owns() {
    let mut chain = Chain::with_two_replicas();
    for (shard, owner) in [(0, 0), (31, 0), (32, 1), (63, 1), (64, 0)] {
        for (index, session) in SESSIONS.into_iter().enumerate() {
            assert_eq!(chain.order_record(session, create_record(shard)), index == owner);
        }
    }
    assert_eq!(chain.order_records(&[(SESSIONS[0], [0, 32].map(create_record).into())]), []);
}

#[test]
fn only_the_owner_of_the_first_shard_orders_parts_of_statements() {
    let (mut chain, mut part) = (Chain::with_two_replicas(), create_record(40));
    part.terms.kind = TransactionKind::Statement { revision: 0, part: StatementPart::ALL[0] };
    assert!(!chain.order_record(SESSIONS[1], part));
    assert!(chain.order_record(SESSIONS[0], part));
}

#[test]
fn batch_joins_the_submissions_of_one_session_only() {
    let lists = [0, 1, 0, 1].map(|index| (SESSIONS[index], vec![create_record(32 * index as u8)]));
    let batches = Chain::with_two_replicas().order_records(&lists);
    let actual = Vec::from_iter(batches.iter().map(|batch| (batch.session, batch.size())));
    assert_eq!(actual, [(SESSIONS[0], 2), (SESSIONS[1], 2)]);
}

#[test]
fn throttle_covers_all_sessions_of_a_member() {
    let mut chain = Chain::with_two_replicas();
    chain.fill_window();
    assert!(!chain.order_record(SESSIONS[1], create_record(32)));
}

#[test]
fn orphaned_batches_close_early_and_fill_the_window_until_their_deadline() {
    let mut chain = Chain::with_two_replicas();
    let batches = chain.fill_window();
    let claim = create_claim(SESSIONS[2], 0..32, &SESSIONS[..1]);
    assert!(chain.claim_shards(ShardClaim { failed_replicas: vec![ReplicaId(0)], ..claim }));
    let seals = chain.create_seals(batches.clone());
    let events = (0..8).flat_map(|_| chain.execute_block(100, &seals).events);
    assert_eq!(events.filter(|it| matches!(it, Event::Closed { .. })).count(), batches.len());
    assert!(!chain.order_record(SESSIONS[2], create_record(0)));
    (0..25).for_each(|_| drop(chain.execute_block(100, &[])));
    assert!(chain.order_record(SESSIONS[2], create_record(0)));
}
