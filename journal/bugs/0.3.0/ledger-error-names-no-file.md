# A ledger node with a full disk names no file (F48)

## Found by

A model tester of finality.

## How it showed

The error was `ledger storage failed: No space left on device`.

## Cause

Consensus, the witness log and `write_durably` returned bare I/O errors.

## Fix

They use `LabeledDisk`, which adds the path to every error.

## Tests

`failed_write_names_its_file` failed without the fix. The tester's script exits with 0.

## Cost

None.
