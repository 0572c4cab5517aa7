# Uncounted shares hid missing ones

**Found by** the author of [the comparison with the ledger](unnoticed-lost-shares.md), as its limit.

**Cause.** Both sides kept a count, and the store's could be higher. A surplus hid a deficit of its size.

**Fix.** Both sides also sum a hash of each share's position and generation, and the digests must be equal. Equality needed every source of a surplus to go:

| source | now |
| --- | --- |
| The auditor keeps an open batch that the ledger has recorded as lost. | It follows the same events, and archives the batch as uncounted. |
| A crash between an erasure and the root's write inserts a row twice. | The root records the erasure first. |
| The ledger restarts its digest at the loss of a disk. | An empty digest matches any store. |
| An upgraded store counts before the ledger does. | Only its first comparison allows a higher count. |
| A segment settles a batch, and the auditor then applies earlier, queued blocks. | It skips their comparisons. |

The first version missed the last row: seed 52179 with `--pruning` reported a false loss. No other of 600 seeds did.

**Tests.** `uncounted_rows_hide_no_missing_ones` was the expected failure. Each of these failed with its row's fix disabled:
`shares_that_are_recorded_as_lost_neither_hide_nor_cause_a_later_finding`, `failure_at_any_step_is_recovered_by_repeating_the_operation` and
`queued_blocks_that_a_segment_has_overtaken_show_no_missing_share`. The first of the three passes with plain counts, so it shows only the absence of a false finding.

**Real processes.** The scripts of K1, F32, F33, K6a, K7 and F34 pass with their variants, and so does that of a backup from before the upgrade.
15 power losses and 60 kills under load and refreshes reported no loss. The test target `auditor_files` now runs 57 faults of files and directories on one cluster.
It also passed with the comparison of digests disabled. Each round applies two cases, and in a cluster of 7 the repair of one gives every auditor new shares. Both cases that
need the comparison, an old copy of the whole vault in place of it or over it, shared their round with one that another check notices.
`old_copy_of_a_vault_is_repaired_without_another_fault` runs them alone, once the intake log no longer has the payments; each failed with the comparison disabled.
All 57 cases also passed alone, in one run that CI does not repeat.

**Cost.** One SHA-256 for each position on a ledger node and two for each share on an auditor, about 10 more bytes for each auditor in the event, and one more write of the root
when a job moves a batch that is still in the intake log. None was measured. An open batch has format version 2.
