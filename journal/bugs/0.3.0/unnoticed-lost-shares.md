# An auditor lost shares unnoticed (F32, F33, K6a)

**Found by** model testers of the vault, of finality and of restores. The documents admitted K6a as a limit.

**Symptom.** After a missing or truncated intake file, a backup copied over the directory, or an old partition or manifest, no repair
started and `holders` said 7. Later losses stranded payments. With 7 firms no day closed.

**Cause.** Each file vouched only for itself. The counter that the ledger checks is in the newest intake file, and covered no other.

**Fix.** The ledger counts the shares that each auditor has received, and the auditor compares its store with that after each start
and job. docs/storage.md has the rules. These options were rejected on paper:

| option | reason |
| --- | --- |
| A list of files under the counter | One more marker, which misses whatever the store itself drops. |
| The ledger counts live rows | It does not know the old holders of a moved row. Neither side subtracts, so it need not. |
| Rebuild the holdings from the history, or ask the peers | Each start would take time in proportion to the history. |
| A set hash instead of a count | It needs equality. A crash between an erasure and the root's write inserts a row twice, and an auditor keeps shares that the ledger counts as lost. A count can ignore a surplus. |

- The store writer is ahead of the job runner, so new rows would hide a deficit. The comparison subtracts those of later blocks.
- The root keeps each manifest's version, which confines a rollback's repair to its partition, and finds one in a running process.
- An old partition revives rows that have moved. Dropping the partition would destroy shares that a repair may need, so the events are applied again.
- Of two manifest copies whose sequence numbers are not consecutive, the later one now counts, so `--one-manifest` loses nothing.
- The scrub did not read long-open intake segments, and a truncated `identity` stopped the auditor. Both are fixed.

Failed attempts: the first version reported the positions of commits that a restart had only replayed. The first end-to-end test
passed without the replay, because a restart replays a short ledger anyway; it now pauses the process.

**Tests**, each seen to fail with its part of the fix disabled: `reshare::holdings::missing_*` and `old_vault_*` (jobs),
`tests::holdings` and `scrub_reports_the_long_open_items_*` (store), and `old_partition_regains_its_rows_*` (end to end). Every
simulation now also requires that an intact, honest auditor finds nothing missing.

**Real processes.** The four scripts and their three variants exit with 0. A sweep deleted, truncated and rolled back each file and
directory of an auditor with open batches and stored rows, and copied backups over the directories. In all 90 cases a re-audit then
had every verdict right and no row to repair; 40 had started a repair. Before the fix, 1 of the 6 cases that were run failed.
15 power losses and 60 kills under load and continuous
refreshes reported no loss.

36 of the cases also passed with 8 firms and a refresh after the backup. 35 were applied to a running process. In two of those the
auditor stayed down after the deletion of an intake file. From reading, it exited when it deleted that file itself; it now continues
(`round_continues_if_a_file_*`), and both pass. It still exits, and names the file, if its whole intake directory is gone. The sweep
had then started the re-audit before the restart. With the restart first, both such cases pass.

**Cost.** The first comparison of a process reads every manifest: 30 to 41 ms for 1,430 partitions of one row each, from the page
cache. Later ones took 0.4 to 1.8 ms. Most ends of jobs add an event with one number for each auditor, and ledger nodes compute the committee
of every committed row; neither was measured. A deficit repairs all of the auditor's rows that were settled or committed since its previous comparison.

Later fixes replaced the counts with [digests](surplus-hides-missing-shares.md), and removed [the delay of repeated findings](repeated-loss-recorded-late.md).
