# A request was `refused` during a background import, and `accepted` after it (P1)

**Found by** a model tester of stored data.

**Symptom.** A gateway was killed with a batch in flight, and later lost its disk. The repeated request got `refused` while the log was being imported, and `accepted` afterwards.

**Cause.** A restart orphans the open batches, and the refusal of an orphaned batch is none. A segment's chunk of batches lacks that flag, and its conversion to the index's record set it to `false`.
Only the member's log has it. Above the floor, the record kept the wrong flag for good.

**Fix.** A record has `origin: Option<BatchOrigin>`, with the same encoding, so no code can read the flag without deciding what `None` means. `Index::is_orphaned` then reads a row of its own,
which the import and the lookup of a subject write from the log. A lookup follows the log to the chunk that settles the batch, because the claim can be in a later segment than the ordering.

| option | verdict |
| --- | --- |
| Copy the flag into the record. | The backfill writes the same row on another thread, and could overwrite it. |
| Put the flag into the chunk of batches. | It changes the segments, and helps with none that exists. |
| Repair the records that release 0.4.0 has imported. | That release may have reported their refusals, so the repair would be this bug. |

**Cost.** One more read for a transient refusal whose record is from a segment.

**Tests.** `gateway_recovery::equivalence` compares the answers and the index after a restart, a replay, an import and a skipped log with those before. The two tests of a skipped log fail without the fix.
`repro_refusal_accepted_after_background_import.py` exits with 0.
