# Auditors with stalled disks stayed in the draw (C3)

**Found by** a model tester of the core.

**Symptom.** With the auditor disks of 3 of 12 firms frozen, a quarter of the payments was refused for the whole stall, and every node was ready.

**Cause.** Heartbeats and readiness did not depend on the store. Suspension for missing acknowledgements is capped, because members can cause it.

**Fix.** An auditor whose commit has taken twice `silence_timeout_ms` sends no heartbeat and is not ready, until the commit ends.

**Test**, seen to fail without the fix: `auditors_leave_the_draw_while_their_disks_stall`. The script exits with 0, also with `--all-members`.

**Cost.** A sync of over 2 s suspends its auditor for that time. An idle auditor notices a stall only at its next share, so that payment
can need a second attempt.
