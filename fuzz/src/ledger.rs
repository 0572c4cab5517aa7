//! Blocks of arbitrary and of validly signed entries.

use std::sync::LazyLock;

use bytes::Bytes;
use curlew_ledger::{BlockInput, Ledger};
use curlew_messages::block::BlockResult;
use curlew_messages::codec;
use curlew_messages::codec::Stored;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_sim::Fixture;

use crate::recording::RECORDING;

/// The recorded height to start from, then blocks: proposer, elapsed tens of milliseconds, bodies.
pub(crate) type Input = (u8, Blocks);
type Blocks = Vec<(u8, u8, Vec<EntryBody>)>;

const MAX_BLOCK_COUNT: usize = 64;

/// The snapshot and the result of each recorded height, from 1.
pub(crate) static HISTORY: LazyLock<Vec<(Vec<u8>, BlockResult)>> = LazyLock::new(|| {
    let mut ledger = Ledger::new(RECORDING.fixture.network.clone());
    let blocks = (1..).zip(&RECORDING.blocks).map(|(height, entries)| {
        let result =
            execute_block(&mut ledger, BlockInput { height, proposer: 0, elapsed_ms: 50, entries });
        (ledger.to_snapshot(), result)
    });
    blocks.collect()
});

pub(crate) fn restore_ledger(fixture: &Fixture, snapshot: &[u8]) -> Option<Ledger> {
    let mut ledger = Ledger::new(fixture.network.clone());
    ledger.restore_snapshot(snapshot).ok().map(|()| ledger)
}

fn execute_block(ledger: &mut Ledger, block: BlockInput<'_>) -> BlockResult {
    let result = ledger.execute(block);
    ledger.apply_beacon(result.compute_digest());
    result
}

pub(crate) fn decode_bodies(entries: &[Bytes]) -> Vec<EntryBody> {
    entries.iter().map(|entry| codec::decode::<Entry>(entry).unwrap().body).collect()
}

/// Executes the blocks in `input` from a recorded state of the main path.
pub fn check_ledger(input: &[u8]) -> Option<()> {
    let (start_index, blocks): Input = codec::decode(input).ok()?;
    let (snapshot, start) = HISTORY.get(usize::from(start_index))?;
    check_blocks(&RECORDING.fixture, snapshot, start.header.height + 1, blocks, input)
}

/// Signs every body as its author, and adds `input` itself as an entry. A replica that restores a
/// snapshot before each block must reach the same results and state.
pub(crate) fn check_blocks(
    fixture: &Fixture,
    snapshot: &[u8],
    first_height: u64,
    blocks: Blocks,
    input: &[u8],
) -> Option<()> {
    let mut ledger = restore_ledger(fixture, snapshot)?;
    for (height, (proposer, elapsed, bodies)) in (first_height..).zip(blocks).take(MAX_BLOCK_COUNT)
    {
        let signed = (bodies.into_iter())
            .filter(|body| fixture.network.get_public_key(body.author()).is_some())
            .map(|body| fixture.sign_entry(body));
        let entries: &Vec<_> = &signed.chain([Bytes::copy_from_slice(input)]).collect();
        let proposer = u16::from(proposer) % fixture.network.firms().count() as u16;
        let block = BlockInput { height, proposer, elapsed_ms: 10 * u32::from(elapsed), entries };
        let mut replica =
            restore_ledger(fixture, &ledger.to_snapshot()).expect("a snapshot is restorable");
        let result = execute_block(&mut ledger, block);
        assert_eq!(execute_block(&mut replica, block), result);
        assert_eq!(replica.to_snapshot(), ledger.to_snapshot());
        assert_eq!(BlockResult::from_stored(&result.to_stored()), Ok(result));
    }
    Some(())
}

/// Each recorded block, followed by enough empty blocks for every deadline to pass.
pub fn create_ledger_seeds() -> Vec<Vec<u8>> {
    let seeds = (0..).zip(&RECORDING.blocks[1..]).map(|(start_index, entries)| {
        let empty_blocks = (1..6).map(|proposer| (proposer, 100, Vec::new()));
        let blocks = [(0, 5, decode_bodies(entries))].into_iter().chain(empty_blocks).collect();
        codec::encode::<Input>(&(start_index, blocks))
    });
    let proposal = RECORDING.fixture.approve_policy(
        RECORDING.fixture.network.firms(),
        2,
        1,
        &RECORDING.policy,
    );
    seeds.chain([codec::encode::<Input>(&(0, vec![(0, 5, decode_bodies(&proposal))]))]).collect()
}
