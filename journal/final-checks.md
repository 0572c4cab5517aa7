# Checks of commit 4f28952e

They ran at the same time on one machine, with a test build, at load averages of up to 234.

| check | result |
| --- | --- |
| the testers' scripts, with [their changed set-ups](tester-scripts.md) | 92 of 94 runs passed. Both runs with partitions at 20,000 payments a second failed; the overload leaves that undecided. |
| a model tester's check of recorded requests against the promises | Both its standard and its large mode exited with 1. Three of its six scenarios passed. In two, processes exited unexpectedly, probably because the kernel was killing processes for lack of memory. In `repairs`, the operations timed out after 150 s, which is unexplained. None showed a lost payment or a wrong verdict. |
| 500 seeds in each mode of the simulator | 120449 with `--replicas` fails `ConsistentVotes`: refused positions have an honest vote, [beyond the fault bounds](bug-seed-beyond-witness-bound.md). 120252 with `--pruning` fails `JustifiedBlame`: rows with 5 holders moved as unverified, [after a short partition](bug-short-partition-marks-rows.md). |

The promise check decides nothing about privacy, liars, input files, write-offs, retention, clocks, upgrades or the web page.

A model tester of the last screening fix found that a plain list's `Abdul Karim Al Plover` misses `Al Plover, Abdul`, and `Ivo Karl West` misses `Ivo West`.
That is [fixed](bug-person-with-ambiguous-name-part.md).
Its lead about the re-audit of an exempted name of 11 capitals is [confirmed](bug-exemption-in-reaudit.md).
