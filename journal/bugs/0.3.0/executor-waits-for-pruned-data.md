# A ledger node hangs after its peers have pruned (F16)

## Found by

A model tester of the ledger.

## How it showed

A node that was paused for longer than the block retention stayed at its old height until a restart.

## Cause

The executor considered a snapshot once, and then waited without end for blocks and signatures.

## Fix

One task runs beside all of those waits. After 2 s without an executed block it asks for a later snapshot, which then replaces the
state, also in the middle of a block. A timeout on each wait could not do that, since an executed block cannot be repeated. A
snapshot download now retries a lost chunk, and its server keeps the file open, so it outlasts the snapshot's removal.

The backfill already has a deadline. Simplex cancels a certification at a later finalization. Of the commands, the lookup of
senders got a timeout, without a test; `--wait` for a joiner or an epoch still has none.

## Tests

`node_that_waits_for_a_pruned_signature_installs_a_snapshot` timed out without the fix. Its first version passed without the fix,
because the node had prefetched the signature. `download_outlasts_the_removal_of_its_snapshot` covers the server, and failed
without its change. The tester's script exits with 0.

## Cost

A stalled executor polls its peers every 2 s.
