# Four bugs in the fixes of the advices

**Found by** a model tester of those fixes, on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A replica that restarted without a quorum of ledger nodes stopped all advices. | It answered no command while it waited for the counters. | It abstains until then. | `pending_operation_answers_grants_and_defers_revocations` covers only the abstention. |
| An advice was accepted twice, although 2 of 7 ledger nodes had the higher counter. | A start read only the first quorum. | It waits 2 s for every node. | Only the tester's script. |
| The keys `K/0` and `K` both got the receipt. | The first equalled the chunk key of release 0.2.0 for the second. | Such a key gets that release's suffix. | `revert_of_both_logs_fails_closed_and_a_kill_does_not` |
| The upgrade failed closed after an earlier, restored removal. | Starts with the same first position looked new to a log of 0.2.0. | They count as compared. | `upgrade_after_a_restored_removal_is_no_loss_unless_it_removes_another_process` |

The tester's four scripts exit with 0. The last two tests fail with their fixes disabled.

**Cost.** While a ledger node is down, a gateway takes 2 s longer to become ready. A log of 0.2.0 misses a change of the replica count that followed its last start
without any payment in between. A counter that only unreachable ledger nodes have is still missed.
