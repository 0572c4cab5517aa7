# Open bugs that have had no fix yet (P20, P30, P43, P45)

Model testers of release 0.4.0 found all four. [The known issues](../../../docs/known-issues.md) name their expected-failure tests.

| id | what is known |
| --- | --- |
| P20 | Four cases repeat in process tests: the limits of a cut-off date, headroom outside the window, the dry run of a closed date, and `pending` verdicts of a refused payment. |
| P30 | The receiver never learns a `TxId`, so it cannot resolve a return by it. A fix needs it in the advice, bound by the commitment, and a second alias row in the advice log. Both follow the member version. |
| P43 | The old disk repeats in the simulator. `needs_whole_log` also still waits for former replicas, although a skipped log now knows its orphaned batches. P1 and most of N55, which had to come first, are fixed. |
| P45 | With 12 firms, 10 payments a second and another 3 firms isolated every 8 s, the simulator gave a verdict within 2 s of each change. The gap therefore needs the load or real connections. |
