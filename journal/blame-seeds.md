# Seeds that failed `JustifiedBlame`

A model's sweeps found them.

| seed | commit | finding |
| --- | --- | --- |
| 80234 with `--pruning` | 2dbe1341 | Fixed: [a step ended early](bugs/0.3.0/step-ends-early.md). |
| 80266 | 2dbe1341 | Fixed by b64a913d, and the check was right: a checkpoint's first repair omitted a suspect's whole firm, whose other auditor had no fault. With that change applied to 2dbe1341, the run is the same up to that plan, and passes. |
| 6411 | 76d13e92 | With 3 Byzantine ledger nodes, an honest auditor posted nothing for 7 s after a ledger stall, missed two claims, and was evicted. Fixed: [a false backlog](bugs/0.3.0/false-backlog-after-stall.md). |
