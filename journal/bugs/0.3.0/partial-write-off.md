# A write-off made the other lost positions "not lost"

**Found by** a model tester of the operator's tools, as a lead.

**Symptom.** Just after `write-off 1`, `write-off 2` failed with "is not lost", and `status` showed no blockage.

**Cause.** A write-off plans the checkpoint again. The new one did not count as stalled until it had failed twice, so the ledger discarded its census.

**Fix** (`WriteOffs::advance`, under the revised rules). Checkpoints also count as stalled while the census lists a lost flow or lost totals. Censuses continue, so the list stays current.

**Test.** `other_positions_stay_lost_after_a_write_off` failed without the fix. On real processes, 2 of 4 successive write-offs failed before the fix and none after it (one run each).

**Cost.** None known.
