//! Checks, without a write, that release 0.1.0 left the ledger idle.

#[cfg(test)]
mod replay_tests;
#[cfg(test)]
mod tests;

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use curlew_consensus::{OrderedBlock, StoredBlock, StoredState};
use curlew_disk::ignore_missing;
use curlew_ledger::{BlockInput, Ledger};
use curlew_messages::Network;

use crate::compat::barrier::{DATA_VERSION, pass_barrier};
use crate::config::LedgerConfig;
use crate::process::Identity;

/// Returns when this node and a quorum can continue from their data. This release has all rules of
/// `data_version` 2 and later, so such a ledger need not be idle.
pub(crate) fn prepare_upgrade(
    config: &LedgerConfig,
    identity: &Identity,
    data_version: Option<u32>,
) -> anyhow::Result<()> {
    let directory = config.node.data_directory.join("consensus");
    if data_version.map_or_else(|| read_snapshot_version(&directory), Ok)? == 1 {
        check_idle_ledger(&identity.network, &directory)?;
    }
    pass_barrier(identity, Some(config.listen_address))
}

/// Returns the format version of the latest snapshot in `directory`, which rises with the data version.
fn read_snapshot_version(directory: &Path) -> io::Result<u32> {
    let state = ignore_missing(StoredState::read_all(directory))?.unwrap_or_default().pop();
    Ok(state.and_then(|state| state.snapshot.first().copied()).map_or(DATA_VERSION, u32::from))
}

/// Fails unless this release can continue from the consensus data in `directory`.
fn check_idle_ledger(network: &Arc<Network>, directory: &Path) -> anyhow::Result<()> {
    let check = || {
        let state = StoredState::read_all(directory)?.pop().context("there is no snapshot")?;
        replay_idle_blocks(network, directory, &state, |_, _| ())
    };
    check().context(
        "cannot upgrade, because the ledger was not idle; the data is unchanged. Start the previous \
         release, submit and approve nothing, and stop it 5 minutes after its last job has ended",
    )
}

/// Executes the blocks after `state` as a start would, and passes each height and state to `visit`.
fn replay_idle_blocks(
    network: &Arc<Network>,
    directory: &Path,
    state: &StoredState,
    mut visit: impl FnMut(u64, &Ledger),
) -> anyhow::Result<()> {
    let mut ledger = Ledger::new(network.clone());
    let describe_snapshot = || format!("the last snapshot is that of block {}", state.height);
    ledger.restore_snapshot(&state.snapshot).with_context(describe_snapshot)?;
    let mut check = ledger.check_idle().with_context(describe_snapshot)?;
    let mut next_height = state.height + 1;
    let replay_block = |StoredBlock { block, outcome }| {
        let OrderedBlock { height, epoch, proposer, elapsed_ms, ref entries } = block;
        let input = BlockInput { height, proposer, elapsed_ms, entries };
        check.check_entries(ledger.network(), input)?;
        let Some(outcome) = outcome.filter(|_| height == next_height) else { return Ok(()) };
        next_height += 1;
        ledger.enter_epoch(epoch);
        let result = ledger.execute_idle(input)?;
        ensure!(
            result.compute_digest() == outcome.digest,
            "block {height} has another result under the rules of this release"
        );
        ledger.apply_beacon(outcome.beacon);
        visit(height, &ledger);
        Ok(())
    };
    state.visit_blocks(directory, state.height + 1, replay_block).with_context(describe_snapshot)
}
