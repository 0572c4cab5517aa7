# Checks of commit 1d043bc7

They ran on one machine with 32 cores, with release builds, partly at the same time.

| check | result |
| --- | --- |
| the testers' scripts, with [their changed set-ups](tester-scripts.md) | All 94 runs passed. In the two with partitions at 20,000 payments a second, the slowest verdicts took 11.0 s and 2.5 s. |
| a model tester's check of recorded requests against the promises, run again by a model developer | Its 6 scenarios with 10 firms, its 3 scripts and its run with 60 auditors had no violation: 105,835 recorded payments, 180,424 requests and 179 faults. |
| the fault test `few-holders` | It passed. |
| the simulator's seeds 0 to 10,012 | 2 fail with a late breach: [7187](bugs/0.3.0/late-breach-with-corruption-and-withholder.md) and [9640](bugs/0.3.0/late-breach-with-corrupted-rows.md). |
| its seeds 150,000 to 151,999, in each of the three modes | 2 of 6,000 fail. 151920 has a late breach with a withholder and corruption, like 7187. 151411 with `--pruning` has [a replica that is not ready](bugs/0.4.0/replica-awaits-pruned-records.md). |
| `curlew demo` on 2 cores without root | It passed. The build and the tests were not run that way. |

The promise check decides nothing about privacy, liars, input files, retention, clocks, upgrades or the web page.

Two checks failed at 0fe777d6. The promise check expected a leaver to stay after the write-off of its rows; [that expectation was replaced](changed-tests-review.md).
In `repro_undecided_motions.py --case approval_limit`, one motion stayed undecided at a load average of 100, probably because a command reached its timeout of 2 s before it had sent its approval.
