# A date cut off under an earlier policy shows its breach late

**Found by** a model's sweep of the simulator at `2d72e10`: seed 60253 fails `TimelyExposure`. It was not run on real processes.

**Cause.** A checkpoint has one policy. `Days::create_plan` takes that of the earliest closing or cut-off date, or else the latest, and gives intraday
verdicts only to the dates of that policy. If two dates are cut off under different earlier policies before a checkpoint covers their payments, the second gets
no verdict while the first is fixed (2 checkpoints) and closed (1), with checkpoints of the latest policy in between, even if those have no verdict.
In the seed, checkpoint 2 adds the payments at 91 s, and checkpoint 8 shows the breach at 189 s. Slow links and an auditor that withholds fragments stretch that, but the order needs no fault.

**Fix.** Under the revised rules the ledger records, for each date, the policy version of its latest complete verdicts. A date that a checkpoint has skipped gets the next one,
and then each date under an earlier policy that lacks verdicts. While a further policy waits, that checkpoint neither fixes nor closes a date. New payments under the
latest policy get no such priority, or they would starve every close. The two checkpoints that fix totals still follow each other.

**Test.** `breach_of_the_second_closing_date_shows_within_sixty_seconds_after_policy_changes` was the expected failure. With seeds 0 to 9, link outliers of up to 1.6 s and
no other fault, the breach showed after 77 to 92 s of virtual time, and after 22 to 29 s without the policy changes.

**Cost.** One more checkpoint for each such policy before the first date's totals are fixed, and one added field in the ledger's state.
