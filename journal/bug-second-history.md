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

A node that has only its key and the genesis has exactly the files of its first start, so it cannot tell the two apart. A second
history takes a quorum of such nodes.

## Tests

`ledger_nodes_that_all_restart_empty_wait_for_the_history` failed without the fix. The changed systemd units were not run.

## Cost

A ledger node's unit can write to its configuration directory. Where that is read-only, the node warns and the operator creates
the marker.
