# Processes use an old roster

## Found by

A model tester of the operator's tools. The last two cases were its leads from reading.

## How it showed

A gateway that restarted from a segment inside its process dialed the ledger nodes with the keys of its start, for ever. An
unreadable `roster` file was ignored, and the one beside the genesis missed a second `firm move --ledger`.

## Cause

The identity was loaded once. Read errors counted as an absent file, which commands created with mode 0600. The comparison before
a write left out the ledger address.

## Fix

Each restart reads the stored roster. A read error names the file, the shared file has mode 0644, and the comparison covers what
followers dial.

## Tests

`network_works_after_every_firm_has_rotated_its_keys` now has such a restart, and `membership::tests` the other cases. All three
failed without the fix. The tester's script exits with 0.

## Cost

A process with an unreadable roster no longer starts.
