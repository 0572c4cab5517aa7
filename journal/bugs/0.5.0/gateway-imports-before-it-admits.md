# A gateway imported its log before it admitted a payment (P43, K36, K50, N54)

**Found by** model testers, stored data and leads, and by the run at full size: 33 s after 34 million payments.

| symptom | cause | fix |
| --- | --- | --- |
| An empty gateway did not skip its log while the ledger had pruned nothing. | It applied a few blocks before a tick compared the offers of segments, and only an index without a block could skip. | An empty index that is far behind takes no block and no segment before `f + 1` nodes have named theirs, or for 3 s. A review by a model found the early segment, and the wait without an end. |
| A gateway with an old disk never skipped. | A row of the ordinary table always won over a skipped one, so an old refusal would have hidden a later acceptance. | The attempt with the highest position counts. The background import covers only the gap. |
| A member with former replicas waited. | The orphaned flag was missing from segments' batches. | The fix of P1 had removed that reason, so the condition is deleted. |
| One lookup blocked all submissions. | One lock covered the query and the download of every chunk. | Only the query is shared. A joint one that selects a chunk is split 8 ways, until each request has its own reply. |
| A key rotation made the gateway wait for its whole log. | The key of a group follows from its first transaction. | It waits only until the import, newest first, has passed the open dates, and not at all if its disk has them. |

## What an old disk adds

- A batch that was unsettled at the backup is outdated: its payment may have been voided since. Such a row is not final, and its lookup replaces the batch's record.
- A second skip can follow an unfinished import. It takes over that import's start. The marker of a lookup has the height of its query, so none of the first skip counts. A lock keeps the import's thread from storing the progress of the replaced log.
- Release 0.4.0 would prefer the old rows after a rollback. An index with rows therefore skips only from member version 5 on. The follower now moves to the segment's last block when the import starts, so it knows the version in time, and the policy arrives meanwhile.

The limits follow the 5 s: a gateway replays at most 1,024 blocks or 524,288 positions instead of 2,048 blocks, and imports at most 1,048,576 positions in the foreground instead of 4,194,304. At the measured 1 µs a position, the old limit alone took 4 s.

## Options

| option | verdict |
| --- | --- |
| Treat an old disk as empty. | Simpler, but an absence of 10 minutes would cost an import of all history, 28 hours after ten years. |
| Import the gap into the ordinary table. | Release 0.4.0 could read it, but the import's thread could overwrite an attempt that the gateway has just made. |
| One queue for submissions and one for lookups. | A repeated old file would still block new payments. |
| Find the groups' keys in the checkpoints. | They lack the transactions between the last checkpoint and the rotation. |

**Cost.** A hit in the ordinary table from before a skip reads a second table. A new payment that shares a query with an earlier id takes up to 4 further round trips.

**Not fixed.** Replicas that are all empty wait for their imports. So does an empty gateway on the day of a key rotation, for that day's payments. A lookup still shows its tag (K35).

**Tests.** `gateway_that_skips_its_log_gives_the_same_answers_with_an_old_disk` restores 6 backups from between the steps of one history, and `..._after_its_member_had_replicas` has orphaned batches of two processes.
Also `gateway_with_an_old_disk_admits_payments_before_it_imports_only_the_later_blocks`, `second_skip_trusts_no_lookup_of_the_first_and_keeps_its_unimported_part`,
`empty_gateway_skips_its_log_on_a_ledger_that_has_pruned_nothing` and `request_gets_only_the_chunks_of_its_own_subjects`. The three scripts exit with 0.
