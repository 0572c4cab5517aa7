# The history checker took an isolated replica's empty page for a late verdict

**Found by** a sweep of the simulator: seed 80032 with `--replicas` failed `TimelyVerdicts` at 2dbe1341. It is a fault of the simulator's history, not of the gateway.

**Cause.** The three payments had their verdicts within 1 s of their acceptance, and the first process listed them throughout. The other two were isolated from 6 s to 232 s. The simulated client read
their indexes, and recorded the empty pages under the member's name. The checker excuses an unreachable gateway, but that name is the first process's, which had no fault.

**Fix.** An empty page is recorded under its process's name. A fault of the first process therefore no longer excuses the empty pages of the others either.

**Test.** `empty_page_of_an_isolated_process_counts_as_no_late_verdict_of_the_others` fails without the fix. At 2dbe1341 with only the change of the client, the seed passes with an otherwise identical log.

**Lead.** In a draft of that test, the member's own payment got no verdict while two replicas were isolated together. That was [a bug of the gateway](replicas-isolated-together.md).
