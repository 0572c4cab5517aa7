# Job messages and vault files had no fuzz target (M42, A37)

**Found by** a model's reading of the tests. The simulator's liars changed only one bit of a message, and `share_store` only opened and scanned a corrupt store.

**Now** `job_messages` changes the content, length, round, job and offset of the messages of 1 to 3 liars in a whole simulation. `vault_files` mixes the files of six ages of one store,
corrupts them, and then inserts, stages, commits, scrubs, restarts and erases. Both fail on a panic, an overflow or an allocation above 32 MiB.

| target | coverage-guided inputs | random inputs with many edits | failures |
| --- | --- | --- | --- |
| `job_messages` | 3,357, in three processes of 15 minutes | 1,500 | 0 |
| `vault_files` | 42,131, in 13 minutes | 4,000 | 0 |

These ran at 02c9a4c, on a loaded machine. With an unchecked length planted in the reader of resharing messages, the 34th random input failed. No bug was planted for `vault_files`.

**Not covered.** The runs are short. `job_messages` has 4 payments, so no message has a second fragment; it changes no post or relay packet, and does not require a job to finish
while the liars act. CI compiles both targets and runs neither.
