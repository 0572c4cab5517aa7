# Seeds that failed `JustifiedBlame`

A model's sweeps found them.

| seed | commit | finding |
| --- | --- | --- |
| 80234 with `--pruning` | 2dbe1341 | Fixed: [a step ended early](bug-step-ends-early.md). |
| 80266 | 2dbe1341 | A checkpoint's repair excludes the whole firm of a suspect that has crashed, as documented. The simulator flags that firm's other auditor, which had no fault, so its check is too strict. |
| 6411 | 76d13e92 | With 3 Byzantine ledger nodes, an honest auditor posted nothing for 7 s after a ledger stall, missed two claims, and was evicted. Fixed: [a false backlog](bug-false-backlog-after-stall.md). |
