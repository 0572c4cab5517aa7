# Networks and nodes that cannot upgrade (K13)

## Found by

Model testers of restoration and of finality.

## How it showed

An idle network of 0.1.0 was refused after a suspended auditor had returned. An upgraded ledger node with a corrupt snapshot
exited at each start. A network of 0.1.0 with a checkpoint that never finishes is refused.

## Cause

A start executes the blocks after the last snapshot again, and this release has only the rules of 0.1.0 for idle blocks. Those
lacked its suspensions.

## Fix

The replay keeps the probes of 0.1.0 until a block has an entry of an upgraded ledger node. A node whose disk does not replay
installs a later snapshot from its peers.

The stuck checkpoint has [its own entry](stuck-checkpoint-upgrade.md).

## Tests

`archive_of_an_earlier_release_is_skipped_with_a_snapshot_from_peers` failed without the fix.
`suspensions_start_and_end_with_the_same_results_and_states_from_any_snapshot` has a new fixture. It failed without the probes.
Both testers' scripts exit with 0.

## Cost

One added field in the ledger's state.
