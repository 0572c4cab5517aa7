# An outage of half of the auditors suspended nobody (C4)

**Found by** a model tester of the core.

**Symptom.** Three of 12 firms ran half of the auditors. While they were down, a quarter of the payments was refused.

**Cause.** A ledger node added no finding unless most auditors were healthy, for any length of time. That rule protects against its own
faults and against congestion.

**Fix.** It still adds the silent auditors, if healthy ones remain in 7 firms. Counting firms instead of auditors was rejected: it
misses an outage of half of each firm's auditors. Late auditors are still not added, so congestion does not narrow the draw.

**Test**, seen to fail without the fix: `half_of_the_auditors_leave_the_draw_if_they_are_down_and_seven_firms_remain`. The script exits with 0.

**Cost.** None measured. Such an outage is detected after 3 s, and not at the closing of its connections.
