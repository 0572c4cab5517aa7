# A pending key rotation halts the ledger

## Found by

A model tester of the operator's tools.

## How it showed

With 2 of 7 ledger nodes down, a third's rotation stayed pending. That node could then restart with neither key, and the rotation
of a down node was refused.

## Cause

A start, the followers' connections and some entries used the roster's key, and consensus that of the running epoch. Nothing could
end a pending rotation but its epoch.

## Fix

All of them use the running epoch's key. That matters more since reads need a quorum of ledger nodes. A rotation to the keys in
force withdraws a pending one. Permitting several pending rotations was rejected: any limit has a state that blocks the needed
one, and without a limit the next list can lack a quorum for good.

## Tests

`pending_rotation_neither_halts_the_ledger_nor_blocks_another`, which failed without the fix, and
`keys_in_force_withdraw_a_pending_rotation`. The tester's script exits with 0.

## Cost

A stolen ledger key also serves followers until the epoch starts, as one of the `f` faults that it already was in consensus.
