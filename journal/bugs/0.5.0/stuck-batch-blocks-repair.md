# One payment without a verdict stopped the repair of its batch (P5)

**Found by** a model tester (stored data over time).

**Symptom.** After 4 lost disks under load, 19 payments with verdicts stayed at 4 to 6 holders. A further loss stranded 5 of them.

**Cause.** Holders put a batch into the vault only when it settles, and no job started on an unsettled batch.

**Fix.** From version 5 on, a job starts on a closed batch that has been unsettled for 30 s. The event that starts it makes each holder archive its transactions with a verdict, and makes the ledger count
those shares in its digests. The task then waits in its campaign until the number of undecided transactions changes, because one that gets its verdict later can lack a holder too.
Waiting tasks do not count toward the limit of retries, and a campaign that only waits does not delay the repair after a disk's return.

| option | result |
| --- | --- |
| A new event for a partial settlement. | Gateways of release 0.4.0 would have to skip it, and the start of the job already says the same. |
| Split the task at each undecided position. | One batch could need hundreds of jobs. |
| Keep the whole item in the intake log. | The moved generation would stay readable until the write-off. |

The remainder's write must not overtake the archive, which waits for the ledger's check of the disk. A review of the draft found that.

**Cost.** One sync of the vault for each stuck batch that a job reaches. A re-audit still waits for the settlement of such a batch.

**Tests.** `payments_without_a_verdict_hold_up_no_repair_of_their_batch` (8 to 13 firms, with restarts and a further loss) and `payment_is_repaired_if_its_verdict_follows_the_repair_of_its_batch`.
