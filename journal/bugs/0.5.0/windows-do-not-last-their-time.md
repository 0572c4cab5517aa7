# Void and statement windows did not last their time (P18)

**Found by** a model tester of voids. One member's bursts stretched a void window of 15 s to 25 s. A shortened window did not apply while an earlier one was open. A replica with a full queue answered voids with 429.

**Causes.** Both windows ran on confirmed time, which cuts each block's interval to the (`f + 1`)th longest recent one. Windows ended only from the front of one queue. A replica counted its pending payments against every request.

**Fix.** From protocol version 5 on, a window ends when ledger time has passed it and `f + 1` ledger nodes report that their own clocks have. A node reports only at an expiry, at most every 100 ms, with one height
for each duration. Each block's void window has its own timer. A replica leaves voids, lookups and advices a capacity that payments cannot use.

| option | why not |
| --- | --- |
| The `Stopwatch`, scaled by `n / (n - f)`, as the report proposed | Bursts that fall on `f` proposers still stretch it, and liars whose blocks take no time shorten it by `f / n`. No function of the claims can tell these two apart. |
| One block interval while a window is open | 25 blocks a second for an hour, and the same liars. |
| Voters bound the sum of the claims | It changes when every node votes, and a paused voter stays late unless proposers repay its debt. |

A node's timer starts again with its process. For the long statement window, the unscaled `Stopwatch` is therefore a second lower bound.

**Cost.** While voidable payments flow, each ledger node signs up to 10 entries a second. A window ends about two blocks late.

**Tests.** `windows.rs` and `voids::window_needs_both_its_ledger_time_and_four_reports` in the simulator's scenarios, and `overload_states_that_nothing_is_queued_only_if_no_other_owner_takes_part` for the replica.
