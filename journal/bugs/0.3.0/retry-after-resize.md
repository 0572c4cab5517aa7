# The retry of an accepted advice got no receipt after a resize (V3)

**Found by** a model tester of the core, as a lead. On processes, after a change from 1 to 3 replicas, the retry got `advice-log-incomplete` at all three, although the first still had its confirmed mark.

**Cause.** A retry needed marks on a majority of the present processes, and a new process answered like one that had lost its log.

**Fix.** The ledger's session numbers show that a process is the first ever with its index. It has then lost no mark, and is left out of the count. A confirmed mark gives
the receipt if the remaining processes leave no majority for another request. That also covers one lost log of two.

Letting every confirmed mark decide was rejected. A mark can be that of a request whose response was lost. After two logs were restored without it, another request can accept the advice
on those two while the third process is down. If both lose their logs again, the three logs equal those after an ordinary acceptance and a loss, and a receipt would be the second.
So when logs that can form a majority are lost, or belong to processes that have run before, the answer stays `advice-log-incomplete` until `restore-advices`.

**Tests.** `retry_gets_its_receipt_before_the_logs_of_new_processes_are_restored` and `retry_needs_only_the_marks_that_leave_no_majority_for_another_request`.
The first was seen to fail without the fix. On processes, all three now give the receipt; another key still gets `advice-replayed`, and another advice `advice-log-incomplete`.

**Cost.** One further variant in the messages between replicas.

**After a restart.** The session numbers identify only the first start, so the retry failed again once the added processes had restarted. The advice log now decides instead. A further row names the
latest session in which its only gap was the one before the process's first start. Each start renews the row only if it finds neither a loss nor another majority, so the process
answers as if it had kept running. A process that release 0.2.0 added has no such row, and needs the restoration that it prescribed.

`retry_gets_its_receipt_after_new_processes_restart_without_a_restore` was the expected failure, and the log's three `added_process_*` tests cover restarts, reverts and removals. On processes, the retry
got 409 before and gets its receipt now.

**Open.** The tester's soak, which also erases and reverts logs and brings removed processes back, had 13 such retries, and no other violation. Those with a lost majority have no fix, by the argument above.
`known_issue_retry_gets_its_receipt_after_most_logs_are_lost` shows that case.

After a removal, the removed processes may have had the only marks: `known_issue_retry_gets_its_receipt_after_processes_are_removed`. On processes, that retry and
one with another key both got `advice-log-incomplete`.
