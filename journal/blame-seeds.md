# Two seeds that fail `JustifiedBlame` (open)

A model's sweep found them at `2dbe1341`. Both have changed their meaning since, and neither has a fix or a test.

| seed | finding |
| --- | --- |
| 80266 | A checkpoint's repair excludes the whole firm of a suspect that has crashed, as documented. The simulator flags that firm's other auditor, which had no fault, so its check is too strict. |
| 80234 with `--pruning` | With two withholding auditors, an honest one waited its 8 s for a dealing, posted 0.2 s after the step had closed, and was evicted. The step closed after 8.1 s of virtual time, although it should allow 12 s of confirmed time. The reason was not established. |
