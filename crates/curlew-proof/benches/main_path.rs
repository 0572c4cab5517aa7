//! Times each step of the main path on one thread, and Prio3 beside it.
//!
//! `cargo bench -p curlew-proof` runs every case. Numbers after `--` select one:
//! `MEMBER_COUNT LISTED_KEY_COUNT KEY_COUNT [BUNDLE_SIZE]`.

#[path = "../tests/common/mod.rs"]
mod common;

use std::hint::black_box;
use std::time::Instant;

use common::{Network, POSITION, create_group_key, write_message};
use curlew_crypto::{COMMITTEE_SIZE, Digest, THRESHOLD};
use curlew_proof::{
    ANSWER_LENGTH, BUNDLE_SIZE, BlockChallenge, CompiledPolicy, Evaluation, HolderChallenge,
    commit, prove_bundle, verify_bundle,
};
use curlew_rules::{MemberId, Payment};
use prio::codec::Encode;
use prio::vdaf::prio3::Prio3;
use prio::vdaf::{Aggregator, Client, VerifyTransition};
use rand::{Rng, SeedableRng};

const BATCH_COUNT: usize = 41;
const EVICTION_BYTES: usize = 128 << 20;
/// Each holder sends its answer to every other holder.
const ANSWER_MESSAGE_COUNT: usize = COMMITTEE_SIZE * (COMMITTEE_SIZE - 1);

/// Runs `step` and returns its result and its duration in microseconds.
fn measure<T>(step: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    let result = black_box(step());
    (result, start.elapsed().as_secs_f64() * 1e6)
}

/// Returns the median of each column of `BATCH_COUNT` samples, and the range of the last column.
fn summarize<const N: usize>(mut take_sample: impl FnMut() -> [f64; N]) -> ([f64; N], String) {
    let mut samples: Vec<_> = (0..BATCH_COUNT).map(|_| take_sample()).collect();
    let medians = std::array::from_fn(|column| {
        samples.sort_by(|left, right| left[column].total_cmp(&right[column]));
        samples[BATCH_COUNT / 2][column]
    });
    (medians, format!("{:.1} to {:.1}", samples[0][N - 1], samples[BATCH_COUNT - 1][N - 1]))
}

/// Output buffers that are reused between batches, as a server reuses them.
#[derive(Default)]
struct Buffers {
    messages: [Vec<u8>; 12],
    log: Vec<u8>,
}

/// Takes a bundle of `size` new payments through every step and checks each outcome. Returns, per
/// payment and over 12 holders, the bytes sent, stored and retained, then each step's time and their sum.
fn run_batch(
    network: &mut Network,
    key_count: usize,
    size: usize,
    buffers: &mut Buffers,
) -> [f64; 8] {
    let Buffers { messages, log } = buffers;
    messages.iter_mut().chain([&mut *log]).for_each(Vec::clear);
    let (payments, seeds): (Vec<_>, Vec<_>) = (0..size)
        .map(|index| {
            let mut payment = Payment { member: MemberId(0), ..network.draw_payment(key_count) };
            if index % 16 == 0 && !network.policy.policy().sanctions_keys().is_empty() {
                payment.screening_keys[1] = network.draw_listed_key();
            }
            (payment, network.draw_seed())
        })
        .unzip();
    let mut statements = network.draw_statements(&payments);
    statements.retain(|statement| !statement.seats.is_empty());
    let (committed, commit_us) = measure(|| {
        let commit = |(payment, seed)| commit(&network.policy, payment, seed, &create_group_key());
        payments.iter().zip(&seeds).map(|input| commit(input).unwrap()).collect()
    });
    let ((), prove_us) = measure(|| {
        let dealing = prove_bundle(committed, &network.block, POSITION, &statements[0].committees);
        for (statement, message) in statements.iter().zip(&mut *messages) {
            write_message(&dealing, statement, message);
        }
    });
    let (shares, verify_us) = measure(|| {
        let verify = |(statement, message): (_, &Vec<u8>)| {
            let shares = verify_bundle(&network.holder, statement, message).unwrap();
            shares.iter().for_each(|share| share.holding.write(log));
            shares
        };
        statements.iter().zip(&*messages).map(verify).collect::<Vec<_>>()
    });
    let mut holdings = vec![Vec::new(); size];
    for (held, share) in statements.iter().flat_map(|it| &it.seats).zip(shares.iter().flatten()) {
        holdings[(held.position - POSITION) as usize].push(&share.holding);
    }
    let expected: Vec<_> =
        payments.iter().map(|payment| network.policy.policy().evaluate(payment).ok()).collect();
    let ((), decide_us) = measure(|| {
        for (holdings, &expected) in holdings.iter().zip(&expected) {
            for (index, holding) in holdings.iter().enumerate() {
                let mut evaluation = Evaluation::new(holding);
                for offset in 1..THRESHOLD {
                    let other = holdings[(index + offset) % COMMITTEE_SIZE];
                    evaluation.add_answer(other.seat(), &other.answer()).unwrap();
                }
                assert_eq!(evaluation.outcome(), expected);
            }
        }
    });
    let mut retained = Vec::new();
    holdings.iter().flatten().for_each(|holding| holding.write_retained(&mut retained));
    let sent_length =
        messages.iter().map(Vec::len).sum::<usize>() + size * ANSWER_MESSAGE_COUNT * ANSWER_LENGTH;
    let [sent, stored, retained] = [sent_length, log.len(), retained.len()].map(|n| n as f64);
    let total_us = commit_us + prove_us + verify_us + decide_us;
    [sent, stored, retained, commit_us, prove_us, verify_us, decide_us, total_us]
        .map(|value| value / size as f64)
}

fn run_case(member_count: usize, listed_key_count: usize, key_counts: &[usize], size: usize) {
    let mut network = Network::new(member_count, listed_key_count);
    let (_, compile_us) = measure(|| CompiledPolicy::new(network.policy.policy().clone()));
    // A node's other work evicts the list from the caches between two blocks, and so does this buffer.
    let mut other_data = vec![0u8; EVICTION_BYTES];
    let mut evict_caches =
        || black_box(&mut other_data).iter_mut().step_by(64).for_each(|it| *it ^= 1);
    let ([block_us, holder_us], _) = summarize(|| {
        let beacon = Digest(network.random.random());
        evict_caches();
        let block_us = measure(|| BlockChallenge::new(network.policy.clone(), &beacon)).1;
        [block_us, measure(|| HolderChallenge::new(&network.holder_policy, &beacon)).1]
    });
    println!(
        "{member_count} members, {listed_key_count} listed keys (largest bucket {}): compile \
         {:.0} ms, block challenge {block_us:.0} us, holder challenge {holder_us:.0} us",
        network.policy.policy().largest_bucket_size(),
        compile_us / 1e3,
    );
    let mut buffers = Buffers::default();
    for &key_count in key_counts {
        let ([sent, stored, retained, commit, prove, verify, decide, total], range) =
            summarize(|| run_batch(&mut network, key_count, size, &mut buffers));
        println!(
            "  {key_count:2} keys: commit {commit:5.1}  prove {prove:5.1}  7 holders {verify:5.1}  \
             7 verdicts {decide:3.1}  total {total:5.1} us ({range})  \
             sent {sent:6.0} B  stored {stored:5} B  retained {retained:5} B"
        );
    }
}

/// Prio3 SumVec over 320 bits with 7 aggregators. It needs all 7 and has no list lookup.
fn run_prio() {
    const LENGTH: usize = 320;
    let aggregator_count = COMMITTEE_SIZE as u8;
    let prio = Prio3::new_sum_vec(aggregator_count, 1, LENGTH, LENGTH.isqrt() + 1).unwrap();
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let verify_key = random.random();
    let ([sent, shard, verify, total], range) = summarize(|| {
        let measurement = (0..LENGTH).map(|_| random.random_range(0..=1)).collect();
        let nonce = random.random();
        let ((public, inputs), shard_us) =
            measure(|| prio.shard(b"", &measurement, &nonce).unwrap());
        let (verifier_shares, verify_us) = measure(|| {
            let (states, shares): (Vec<_>, Vec<_>) = (inputs.iter().enumerate())
                .map(|(id, input)| {
                    prio.verify_init(&verify_key, b"", id, &(), &nonce, &public, input)
                })
                .map(Result::unwrap)
                .unzip();
            let message = prio.verifier_shares_to_message(b"", &(), shares.clone()).unwrap();
            for state in states {
                let transition = prio.verify_next(b"", state, message.clone()).unwrap();
                assert!(matches!(transition, VerifyTransition::Finish(_)));
            }
            shares
        });
        // Only the leader collects verifier shares, as in Prio3's usual deployment.
        let input_lengths = inputs.iter().map(|input| input.encoded_len().unwrap());
        let verifier_lengths =
            verifier_shares[1..].iter().map(|share| share.encoded_len().unwrap());
        let sent = input_lengths.chain(verifier_lengths).sum::<usize>()
            + COMMITTEE_SIZE * public.encoded_len().unwrap();
        [sent as f64, shard_us, verify_us, shard_us + verify_us]
    });
    println!(
        "prio, Prio3 SumVec, {LENGTH} elements: shard {shard:.1}  7 aggregators {verify:.1}  \
         total {total:.1} us ({range})  sent {sent} B"
    );
}

fn main() {
    let numbers: Vec<usize> = std::env::args().filter_map(|text| text.parse().ok()).collect();
    if let [member_count, listed_key_count, key_count, ..] = numbers[..] {
        let size = numbers.get(3).copied().unwrap_or(BUNDLE_SIZE);
        return run_case(member_count, listed_key_count, &[key_count], size);
    }
    for (member_count, listed_key_count) in
        [(40, 0), (40, 20_000), (40, 100_000), (40, 1_000_000), (256, 100_000)]
    {
        run_case(member_count, listed_key_count, &[2, 6, 12], BUNDLE_SIZE);
    }
    run_prio();
}
