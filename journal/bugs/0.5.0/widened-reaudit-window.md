# A re-audit under a widened window omitted the added payments (P17)

**Found by** a model tester (stored data over time).

**Symptom.** After `--reaudit-window` was widened, `curlew reaudit --wait` exited with 0 and printed only the old window's verdicts.

**Cause.** The subject of a request without a range has no window, so the ledger took the request for a late run of the earlier decision.

**Fix.** From version 5 on, the window in force is part of the value that such a request names, so a request under another window is a new proposal. Approvals from before and after a change of the window do not add up. There is no other cost.

The first attempt only compared the ranges of the decision and the request. The tester's script passed with it, but because the command exited with 1: the approval book still took the request for a repetition. The simulator's test showed that.

**Test.** `request_without_a_range_covers_what_a_wider_window_adds`.
