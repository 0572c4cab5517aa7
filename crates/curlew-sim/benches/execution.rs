//! Times the stages of the ledger's state machine on the blocks of 20,000 and 400,000 payments a second.
//!
//! Each block orders new payments of 40 members, acknowledges those of the previous block, and votes
//! on those of the block before that. `prepare` overlaps with the consensus votes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_ledger::{BlockInput, Ledger};
use curlew_messages::block::{BlockResult, Event};
use curlew_messages::entry::{EntryBody, MAX_SUBMISSION_SIZE, Submission, Tag, TransactionRecord};
use curlew_messages::report::{Acknowledgement, Report, Vote};
use curlew_messages::shards::SessionOpening;
use curlew_messages::{LaneDraws, Network, Outcomes, codec};
use curlew_rules::{
    Currency, MemberId, Outcome, PublicTerms, SettlementDate, SizeClass, TransactionKind,
};
use curlew_sim::{Config, Fixture, create_policy};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const MEMBER_COUNT: u8 = 40;
const WARM_UP_BLOCK_COUNT: u64 = 4;
const PROOF_ROOT: Digest = Digest([1; 32]);

/// Returns submissions of about `payment_count` payments, of which member `n` has a part `1 / (n + 1)`.
fn create_submissions(height: u64, payment_count: usize) -> Vec<EntryBody> {
    let total_weight: f64 = (1..=MEMBER_COUNT).map(|rank| 1.0 / f64::from(rank)).sum();
    let create_record = |index: usize| TransactionRecord {
        id_tag: Tag([1; 16]),
        content_tag: Tag([2; 16]),
        terms: PublicTerms {
            kind: TransactionKind::Payment,
            currency: Currency([*b"EUR", *b"USD", *b"JPY"][index * index % 7 % 3]),
            settlement_date: SettlementDate(1),
            size_class: SizeClass::Two,
        },
        commitment: Digest([3; 32]),
    };
    let mut submissions = Vec::new();
    for member in (0..MEMBER_COUNT).map(MemberId) {
        let count = payment_count as f64 / total_weight / f64::from(member.0 + 1);
        let records: Vec<_> = (0..count.round() as usize).map(create_record).collect();
        let sequence_floor = height << 16;
        for (sequence, records) in (sequence_floor..).zip(records.chunks(MAX_SUBMISSION_SIZE)) {
            submissions.push(EntryBody::Submission(Submission {
                member,
                session: 1,
                sequence,
                sequence_floor,
                policy_version: 1,
                records: records.to_vec(),
            }));
        }
    }
    submissions
}

/// Returns each holder's acknowledgements and votes on the batches of `result`.
fn create_reports(
    network: &Network,
    result: &BlockResult,
    beacon: Digest,
) -> (Vec<EntryBody>, Vec<EntryBody>) {
    let mut draws = LaneDraws::from_header(network, &result.header, beacon);
    let mut votes = BTreeMap::<_, Vec<_>>::new();
    for event in &result.events {
        let Event::Ordered(ordered) = event else { continue };
        let (batch, mut outcomes) = (ordered.first_position, BTreeMap::<_, Outcomes>::new());
        let committees = draws.get_draw(batch).assign_batch(batch, ordered.size()).committees;
        for (index, committee) in committees.iter().enumerate() {
            let (counterparty_limit, sanctions) = (index % 50 != 9, index % 97 != 20);
            for holder in committee.auditors() {
                let outcome = Outcome::WellFormed { counterparty_limit, sanctions };
                outcomes.entry(holder).or_default().insert(index, outcome);
            }
        }
        for (holder, outcomes) in outcomes {
            let vote = Vote { batch, proof_root: PROOF_ROOT, policy_version: 1, outcomes };
            votes.entry(holder).or_default().push(vote);
        }
    }
    let create_pair = |(auditor, votes): (_, Vec<Vote>)| {
        let acknowledge = |&Vote { batch, proof_root, outcomes, .. }| Acknowledgement {
            batch,
            proof_root,
            indices: outcomes.indices(),
        };
        let create = |acknowledgements, votes| {
            let (height, disk_counter) = (result.header.height, Default::default());
            EntryBody::Report(Report { auditor, height, disk_counter, acknowledgements, votes })
        };
        (create(votes.iter().map(acknowledge).collect(), Vec::new()), create(Vec::new(), votes))
    };
    votes.into_iter().map(create_pair).unzip()
}

/// Adds the duration of `operation` to `total`.
fn measure_time<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let (started_at, output) = (Instant::now(), operation());
    *total += started_at.elapsed();
    output
}

fn run_blocks(fixture: &Fixture, payment_count: usize, block_count: u32) {
    let policy = create_policy(MEMBER_COUNT.into(), &mut ChaCha8Rng::seed_from_u64(0));
    let mut entries = fixture.approve_policy(fixture.network.firms(), 1, 0, &policy);
    entries.extend((0..MEMBER_COUNT).map(MemberId).map(|member| {
        let opening = SessionOpening { member, session: 1, nonce: Tag([0; 16]) };
        fixture.sign_entry(EntryBody::ShardClaim(opening.into()))
    }));
    let (mut ledger, mut due_votes) = (Ledger::new(fixture.network.clone()), Vec::new());
    let (mut totals, mut verdict_count) = ([Duration::ZERO; 3], 0);
    for height in 1..=WARM_UP_BLOCK_COUNT + u64::from(block_count) {
        let input = BlockInput { height, proposer: 0, elapsed_ms: 40, entries: &entries };
        let beacon = codec::hash("bench/beacon", &height);
        measure_time(&mut totals[0], || ledger.prepare(&entries));
        let result = measure_time(&mut totals[1], || ledger.execute(input));
        measure_time(&mut totals[2], || ledger.apply_beacon(beacon));
        for event in &result.events {
            if let Event::Voted { verdicts, .. } = event {
                verdict_count += verdicts.indices().len() as u32;
            }
        }
        if height == WARM_UP_BLOCK_COUNT {
            (totals, verdict_count) = Default::default();
        }
        let (acknowledgements, votes) = create_reports(ledger.network(), &result, beacon);
        let votes = std::mem::replace(&mut due_votes, votes);
        let bodies = [create_submissions(height, payment_count), acknowledgements, votes];
        entries = bodies.into_iter().flatten().map(|body| fixture.sign_entry(body)).collect();
    }
    let [prepare, execute, apply_beacon] = totals.map(|total| total / block_count);
    println!(
        "{} verdicts, {} entries and {} KiB a block: prepare {prepare:.2?}, execute {execute:.2?}, \
         apply_beacon {apply_beacon:.2?}",
        verdict_count / block_count,
        entries.len(),
        entries.iter().map(Bytes::len).sum::<usize>() >> 10,
    );
}

fn main() {
    let (auditor_counts, member_count) = (vec![16; 12], MEMBER_COUNT.into());
    let fixture = Fixture::new(&Config { auditor_counts, member_count, ..Config::new(0, 12) });
    run_blocks(&fixture, 800, 200);
    run_blocks(&fixture, 80_000, 10);
}
