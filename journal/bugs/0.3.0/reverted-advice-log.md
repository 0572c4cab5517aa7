# An advice was accepted twice after both logs were reverted (K6b)

**Found by** the documents, which admitted it, and by model testers of the vault, of restorations and of the operator's tools.

**Symptom.** A second receipt after a revert of both copies in place, after a restored backup beside an emptied mirror, after the loss of the newest
file from both copies, and after the upgrade of a restored backup of 0.1.0.

**Cause.** Nothing outside the member's disks recorded how far the latest session had written, so each of these looked like a crash.

## Options

Only the last was built.

| option | result |
| --- | --- |
| fail closed after every unclean stop | Safe, but each crash then needs a manual restoration. |
| inode numbers or birth times of the files | A volume snapshot preserves them. |
| a message for each acceptance | Its time marks the member as the receiver of a recent payment. |
| a periodic ledger entry | Each gateway would keep an idle ledger making blocks, and fill its disks. |
| a periodic message, stored outside consensus | Chosen. |

Every 100 ms each process sends all ledger nodes its session's write count under randomized authenticated encryption, and each node keeps the last in
a slot. A receipt waits for the next count to reach `n - f` nodes, and a start reads `n - f`, so one honest node is in both sets. A liar can only
withhold. Only durable counts are sent, so no crash looks like a loss. Each reply has the previous value, which also stops a process that was resumed from
a memory snapshot; only a unit test covers that.

The file of 0.1.0 names no session, but the uncompressed index beside it has the latest nonce, and the upgrade now searches for it.

## Two further bugs

- A model tester saw plain power losses fail closed, and guessed that a deleted run had returned with other content. That does fail closed, and such a
  file is now superseded by its name. I did not repeat the power losses.
- My history check on real processes showed 4 violations among 544 advices with the counter in place, all at reverts. The requests' times fit a snapshot with
  an unconfirmed mark that was revoked afterwards. Such a mark now counts only in a complete log. With that, and the fix in
  [bug-advice-lost-to-failed-request.md](advice-lost-to-failed-request.md), the same seed and one more had no violation in 1,438 advices and 12,353 requests.
  The check delays and duplicates requests under two keys for each advice, while 3 processes are killed, paused, reverted, emptied, removed, added and
  restored, and the policy changes.

## A receipt without any ledger node

A receipt waited at most 2 s for the ledger nodes, so a revert before the next contact still went unnoticed. Take two runs from one snapshot. In the first the
gateway loses power. In the second it is cut off from every node, accepts an advice, and is reverted. All state is then equal, so a start that continues in the first
accepts twice in the second. A gateway that reaches nobody must therefore refuse.

Refusing whenever the ledger nodes have no quorum would stop advices in most stalls. Instead a majority of the auditors stores the counts that the ledger nodes do not, and a start reads
both groups. That traffic depends only on the ledger nodes' replies, so it shows no advice. Without either quorum the mark is revoked and the answer is 503.

`revert_is_a_loss_although_no_ledger_node_has_the_counter` runs on processes, and failed with the fix disabled. It replaces an expected failure that called the log directly, below the wait.
The cost: an isolated gateway accepts no advice, nor does one that has reached no majority of the auditors since its start. A stopped auditor delays a gateway's readiness by 2 s.

## What stays open

1. **A revert of the nodes with the latest count too,** and some memory snapshots. See [lost advice counters](lost-advice-counters.md).
2. **Advices that an earlier release accepted and lost within its last session,** or an old `advices` file beside a current index. Those releases left no trace.

`restore-advices` now runs in both cases.

A model tester saw a gateway of 0.1.0 fail closed at the upgrade, after it was killed just after a start. That release syncs its index periodically, so the index can lack the session. Its files are then
those of a backup from before that session, which must fail closed. I left that: no answer is wrong, and `restore-advices` ends it.

**Tests.** `revert_of_both_logs_fails_closed_and_a_kill_does_not` on processes, and in `advice_log/tests.rs` one for each of: a revert, a resumed process, a
returned file, an unconfirmed mark and a backup of version 1. Each fails with its fix disabled. The four scripts' cases exit with 0.

**Cost.** In one run of each development build on a loaded machine, one advice took 102 ms instead of 23 (median of 21), and 20,000 compact ones 2.7 s instead
of 1.9. Each gateway process exchanges 10 small frames a second with each ledger node, and is not ready until a quorum has answered once. With more than `f`
silent ledger nodes, a receipt takes 2 s. A gateway of 0.1.0 that upgrades without its index fails closed.

## A regression

A model tester of the fix found that SIGTERM just after a 503 left an unrevoked mark, so the advice was a replay without a receipt. The shutdown now waits for the
revocation. `advice_that_was_unavailable_is_unused_after_a_graceful_restart` failed without that.

As a reviewer, that tester accepted that an isolated gateway must refuse advices. It rejected the arguments for unsynced counters and memory snapshots: syncing, or waiting for
both groups, would close them at a cost in speed or availability. See [lost advice counters](lost-advice-counters.md).
