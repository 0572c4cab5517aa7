# A breach shows late if an auditor corrupts its rows and ledger nodes lie (open)

**Found by** a model's sweep of the simulator: seed 9640 fails `TimelyExposure` at 1d043bc7, and at 4f28952e too.

**Symptom.** With 10 firms, one auditor that corrupts its rows, 3 lying ledger nodes, a refresh and re-audits, the first checkpoint takes 8 attempts and ends at 38.5 s.
Three daily reports lack a payment 60 s after its verdict. No verdict is wrong.

**The cause is not established,** and no fix was tried, for lack of time.

**Test.** `known_issue_breach_is_timely_with_corrupted_rows_and_lying_ledger_nodes`. It depends on the seed, so a change that only alters the run does not fix the bug.
