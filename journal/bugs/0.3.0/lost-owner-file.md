# A lost `owner` file skips the upgrade's checks

## Found by

A model tester of the operator's tools. It was a lead from reading.

## How it showed

A node of an earlier release without a valid `owner` file claimed and migrated its data without the idle check or the barrier.

## Cause

No marker was taken for a new directory.

## Fix

A directory with data and without a roster of this release passes the barrier. A ledger node takes the version from its latest
snapshot.

## Tests

`busy_cluster_is_refused_and_no_node_writes` now deletes that file for one node of each role. It failed without the fix.

## Cost

Such a node waits for the ledger nodes once.
