# Crates by role

## Problem

`curlew-protocol` had grown to 29,400 lines with its tests. It held the wire types and the state machines of all three
roles, and the wire types imported the module that held the ledger's job logic. Any edit rebuilt all of it, and a
role could reach into another's state through `pub(crate)`.

## The move

A script moved top-level items and rewrote their imports. An item of the former `custody` module went to
`curlew-messages` if it was public, and to `curlew-ledger` otherwise. That rule was right for all but one private
helper. Visibility was widened only where the compiler asked.

The scripted scenarios moved to `curlew-sim`, which ends the cycle of development dependencies between the two crates.

Evidence that behaviour is unchanged: seeds 0 to 23 at `--log-level trace` give 26,637 lines before and after, and
they are identical apart from the renamed variants and the wall time.

## Names

| was | is |
| --- | --- |
| custody, custodian, `curlew-custody` | maintenance, job runner, `curlew-jobs` |
| damage | corruption |
| `Folder` | `Accumulator` |
| the gateway's `Register` and `Checkpoint` | `IndexWriter` and `Cursor` |
| consensus's `Committee` | `ValidatorSet` |

JSON keeps `custody`, `previous_custody_height` and `damage`, and hash domains keep theirs: certificates of 0.1.0 have them.

Kept: *vault* and *intake* are directories that operators see. *Roster*, *motion*, *campaign*, *checkpoint* and *seat*
are in the command line or its output. Renaming those in the code alone would give each thing two names.
