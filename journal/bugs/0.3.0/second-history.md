# Ledger nodes that restart empty begin a second history (K17)

## Found by

It was a documented limit.

## How it showed

All 7 ledger nodes of a running network voted on a new chain when they were started on empty data directories.

## Cause

An empty data directory looks like a first start.

## Fix

After the first block, a node writes a marker beside its key. With that, or with a roster later than the genesis, it votes only on
a chain of which it has seen a block, a finalization or a handover. A flag for the first start was rejected: it breaks every
existing set-up script, and stays in unit files.

That left nodes that were restored from bare keys. `init firm` now creates the file `first-start` together with a new ledger key, and only
a node with that file starts a history. The node deletes it after the first block. A quorum of complete copies of the directories from before the first
start still has exactly the files of that start, and cannot be told from it.

## Tests

`ledger_nodes_that_all_restart_empty_wait_for_the_history` failed without either file. The changed systemd units were not run.

## Cost

A ledger node's unit can write to its configuration directory. Where that is read-only, the node warns and the operator deletes
`first-start`. A set-up that copies single files to a ledger node must copy that one too.
