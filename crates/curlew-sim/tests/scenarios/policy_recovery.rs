//! Past policies are recovered from the ledger's entries.

use bytes::Bytes;
use curlew_ledger::{BlockInput, Ledger};
use curlew_messages::block::PolicyId;
use curlew_messages::entry::{EntryBody, PolicyChunk, PolicyProposal};
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::Proposal;
use curlew_messages::policy_upload::{ChunkLocation, UploadSearch, decode_chunk};
use curlew_messages::{NodeId, codec};
use curlew_rules::{Policy, ScreeningKey, SizeClass};
use curlew_sim::{Config, Fixture};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

/// Returns a chunk of `content` in 3 parts. Its count, its bytes or its signature may be wrong.
fn draw_chunk_entry(
    fixture: &Fixture,
    policy: PolicyId,
    content: &[u8],
    rng: &mut ChaCha8Rng,
) -> Bytes {
    let (firm, index) = (FirmId(rng.random_range(0..2)), rng.random_range(0..3));
    let part = content.chunks(content.len().div_ceil(3)).nth(index).unwrap();
    let bytes = Bytes::copy_from_slice(if rng.random_bool(0.8) { part } else { b"wrong" });
    let chunk =
        Some(PolicyChunk { index: index as u16, chunk_count: rng.random_range(1..5), bytes });
    let body = EntryBody::PolicyProposal(PolicyProposal { firm, revision: 0, policy, chunk });
    let signer = NodeId::Operator(if rng.random_bool(0.8) { firm } else { FirmId(6) });
    codec::encode(&body.sign(&fixture.network, &*fixture.get_keystore(signer))).into()
}

#[test]
fn every_upload_that_the_ledger_accepted_is_found_among_wrong_chunks() {
    let fixture = Fixture::new(&Config::new(0, 7));
    let (member_count, keys) =
        (fixture.members.member_count(), [ScreeningKey::from_identifier("A1")]);
    let policy = Policy::new(member_count, [], keys, SizeClass::Two).unwrap();
    let proposal = Proposal::Policy(policy.compute_part_digests().into_iter().collect());
    let approvals = fixture.approve_proposal(fixture.network.firms(), 0, &proposal);
    let (content, policy) = (policy.encode(), PolicyId { version: 1, digest: policy.digest() });
    let mut accepted_count = 0;
    for seed in 0..300 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let draw_block =
            |_| (0..3).map(|_| draw_chunk_entry(&fixture, policy, &content, &mut rng)).collect();
        let blocks: Vec<Vec<_>> = (0..10).map(draw_block).chain([approvals.clone()]).collect();
        let mut ledger = Ledger::new(fixture.network.clone());
        for (height, entries) in (1..).zip(&blocks) {
            ledger.execute(BlockInput { height, proposer: 0, elapsed_ms: 0, entries });
        }
        if ledger.policy().is_none() {
            continue;
        }
        accepted_count += 1;
        let mut search = UploadSearch::new(policy);
        let mut candidates = blocks.iter().enumerate().rev().flat_map(|(index, entries)| {
            search.prepend_block(&fixture.network, index as u64 + 1, entries)
        });
        let read_chunk = |&ChunkLocation { height, entry_index }: &_| {
            decode_chunk(&blocks[height as usize - 1][entry_index]).unwrap().1.bytes
        };
        let has_content =
            |locations: Vec<_>| locations.iter().flat_map(read_chunk).eq(content.clone());
        assert!(candidates.any(has_content), "seed {seed}");
    }
    assert!(accepted_count >= 50, "accepted_count is {accepted_count}");
}
