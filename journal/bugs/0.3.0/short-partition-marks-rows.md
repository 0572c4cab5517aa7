# A partition of 4 s got rows marked `unverified` without a liar

**Found by** the simulator, with seed 120252 and `--pruning` at 4f28952e.

**Symptom.** `JustifiedBlame` failed: 21 rows with 5 holders moved as `unverified`, although every auditor was honest.

**Cause.** One of 7 firms was in a one-way partition for 4.2 s. Its claims were ordered, so its auditors got seats. They were silent, so no step waited for them, and an attempt failed in under 0.5 s.
The ledger counted each as an abort, and one task reached its limit. The simulator's check was right.

**Fix.** [The aborts must outlast an ordinary fault](restart-lets-liar-mark-rows.md), which also has the cost. With that change alone, the seed's log was the same up to the commit that marked the rows.
That commit moved none, and the next job moved all 21 with matching tags.

**Test.** `reshare::seven_firms::one_way_partition_of_a_firm_among_seven_marks_no_row` needs no seed, and fails without the fix.
