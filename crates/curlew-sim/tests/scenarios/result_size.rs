//! The size of a block's result does not grow with the ledger's state.

use curlew_crypto::Digest;
use curlew_ledger::Ledger;
use curlew_messages::block::{BlockResult, Event};
use curlew_messages::codec::Stored;
use curlew_messages::entry::{EntryBody, Submission, Tag, TransactionRecord};
use curlew_messages::report::{Acknowledgement, Report, Vote};
use curlew_messages::shards::SessionOpening;
use curlew_messages::{AuditorId, IndexSet, Outcomes};
use curlew_rules::{
    Currency, MemberId, Outcome, PublicTerms, SettlementDate, SizeClass, TransactionKind,
};
use curlew_sim::{Config, Fixture, create_policy};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::ledger::Chain;

const MEMBER_COUNT: usize = 250;
/// With 1,050, one block without a budget would have more items than a follower decodes.
const ORDERING_BLOCK_COUNT: u64 = 30;
const PROOF_ROOT: Digest = Digest([1; 32]);

/// Returns a chain of 7 auditors, on which every position is an unclosed batch.
fn create_backlog() -> Chain {
    let fixture = Fixture::new(&Config {
        member_count: MEMBER_COUNT,
        auditor_counts: vec![1; 7],
        ..Config::new(0, 7)
    });
    let mut chain = Chain { ledger: Ledger::new(fixture.network.clone()), fixture, height: 0 };
    chain.approve_policy(
        0..5,
        1,
        0,
        &create_policy(MEMBER_COUNT, &mut ChaCha8Rng::seed_from_u64(0)),
    );
    let (tag, session) = (Tag([0; 16]), 1);
    let mut execute_for_members = |create_body: &dyn Fn(MemberId) -> EntryBody| {
        let bodies = (0..MEMBER_COUNT as u8).map(MemberId).map(create_body);
        chain.execute_block(0, &Vec::from_iter(bodies.map(|body| chain.fixture.sign_entry(body))));
    };
    execute_for_members(&|member| {
        EntryBody::ShardClaim(SessionOpening { member, session, nonce: tag }.into())
    });
    let terms = PublicTerms {
        kind: TransactionKind::Payment,
        currency: Currency(*b"EUR"),
        settlement_date: SettlementDate(1),
        size_class: SizeClass::Two,
    };
    let record = TransactionRecord { id_tag: tag, content_tag: tag, terms, commitment: PROOF_ROOT };
    for sequence in 0..ORDERING_BLOCK_COUNT {
        execute_for_members(&|member| {
            let (sequence_floor, policy_version, records) = (sequence, 1, vec![record]);
            EntryBody::Submission(Submission {
                member,
                session,
                sequence,
                sequence_floor,
                policy_version,
                records,
            })
        });
    }
    chain
}

/// Executes one block with the votes or the acknowledgements of `auditor`, and returns the settled batches.
fn report_batches(chain: &mut Chain, auditor: u16, batches: &[u64], is_vote: bool) -> Vec<u64> {
    let (mut outcomes, indices, proof_root) =
        (Outcomes::default(), IndexSet::from_size(1), PROOF_ROOT);
    outcomes.insert(0, Outcome::IllFormed);
    let entries = Vec::from_iter(batches.chunks(4096).map(|batches| {
        let (voted, acknowledged) = batches.split_at(if is_vote { batches.len() } else { 0 });
        chain.fixture.sign_entry(EntryBody::Report(Report {
            auditor: AuditorId(auditor),
            height: 0,
            disk_counter: Default::default(),
            acknowledgements: acknowledged
                .iter()
                .map(|&batch| Acknowledgement { batch, proof_root, indices })
                .collect(),
            votes: voted
                .iter()
                .map(|&batch| Vote { batch, proof_root, policy_version: 1, outcomes })
                .collect(),
        }))
    }));
    let stored = chain.execute_block(0, &entries).to_stored();
    let events = BlockResult::from_stored(&stored).expect("followers decode the result").events;
    let get_settled = |event| if let Event::Settled { batch } = event { Some(batch) } else { None };
    events.into_iter().filter_map(get_settled).collect()
}

#[test]
fn acknowledgements_that_settle_a_backlog_take_several_blocks() {
    let mut chain = create_backlog();
    let mut batches = Vec::from_iter(1..=MEMBER_COUNT as u64 * ORDERING_BLOCK_COUNT);
    for (auditor, is_vote) in (0..6).map(|it| (it, false)).chain((0..4).map(|it| (it, true))) {
        for batches in batches.chunks(4096) {
            assert!(report_batches(&mut chain, auditor, batches, is_vote).is_empty());
        }
    }
    while !batches.is_empty() {
        let settled = report_batches(&mut chain, 6, &batches, false);
        assert!(
            (1..7000).contains(&settled.len()),
            "{} batches settle in one block",
            settled.len()
        );
        assert!(batches.drain(..settled.len()).eq(settled));
    }
}
