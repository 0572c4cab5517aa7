# A blocked checkpoint kept its other rows from being repaired

**Found by** a model's sweep of the simulator: seeds 4638 and 6633 at 76d13e92. Promises: R13, and that a failing row holds up no other.

**Symptom.** A row with 5 or 6 honest holders still lacked its seventh after 300 s. In both seeds another input of the same checkpoint was beyond the bounds of a repair:
one with a withholder among 4 holders in 4638, and with two among 6 in 6633.

**Cause.** A blocked checkpoint kept its precedence over repairs without limit. It also starts a census every 10 s, which locks its inputs.

| seed | cause |
| --- | --- |
| 4638 | Every census and every attempt of the checkpoint preempted the retry of the missing-seat repair. The withholder stretched that retry to 36 s. A preempted attempt does not count, so the same strategy started over 20 times, and the one without the evicted withholder never ran. |
| 6633 | The checkpoint's request locks all its inputs and goes first. Other campaigns get the lock only during its retry delay of 0.25 to 1 s, which the waiting census mostly outlasted. The repair of row 12 had no job for 240 s. |

Seed 6633 passed at 6df0cdaa only because its run had changed.

**Fix.** A checkpoint is *overdue* once one of its repairs has timed out, or after 16 attempts. It then preempts no missing-seat repair, and after a failed job its request queues among the starved campaigns.
A census without a running checkpoint preempts none either. This applies only under the revised rules, and adds no state. Seed 4638 runs as before until 77 s, and repairs its rows at 122 s.

**Tests.** All four of `reshare::blocked_checkpoints` fail without the fix.

| case, in virtual time | before, 4 seeds | after, 6 seeds |
| --- | --- | --- |
| dealings take 12 s, and a row awaits its write-off | no repair in 400 s | 17 to 22 s |
| dealings take 12 s, and a row's tags fail | no repair in 400 s | 32 to 58 s |
| one of 6 holders withholds, and another row's tags fail | 56 to 58 s, or none in 400 s | 56 to 102 s |
| a corrupt share, auditors' links of 600 ms, and another row's tags fail | no repair in 400 s | 6 to 17 s |

**Cost.** An overdue checkpoint, its request and the census for a write-off can wait for a missing-seat job, as they already did for other campaigns. A withholder stretches such a job to 36 s, or longer with a tag check.
Starved campaigns can also run between the omissions of an overdue request's search for a liar, so that search may need a further request.
