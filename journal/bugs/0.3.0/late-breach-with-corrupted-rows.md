# A breach shows late if an auditor corrupts its rows and ledger nodes lie

**Found by** a model's sweep of the simulator: seed 9640 fails `TimelyExposure` at 1d043bc7, and at 4f28952e too.

**Symptom.** With 10 firms, one auditor that corrupts its rows, 3 lying ledger nodes, a refresh and re-audits, the first checkpoint takes 8 attempts and ends at 38.5 s.
Three daily reports lack a payment 60 s after its verdict. No verdict is wrong.

**Cause,** from the run at 05534e60. Three attempts ended with changes of the roster. Four failed their runs, because one wrong share among 4 rows has 5 suspect firms, which are left out in turn.
The open date then also waited for two checkpoints of a date that was cut off under an earlier policy, and each computation took 10 s.

**Fix.** [Fewer rounds](../../checkpoint-rounds.md). The search for the firm and the order of the checkpoints are unchanged.

**Test.** `breach_shows_within_sixty_seconds_despite_a_falsified_row_new_members_and_an_earlier_policy` scripts the case. Seed 9640 stays as a plain test, but its run has changed.
