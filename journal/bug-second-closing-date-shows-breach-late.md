# A date cut off under an earlier policy shows its breach late (open)

**Found by** a model's sweep of the simulator at `2d72e10`: seed 60253 fails `TimelyExposure`. It was not run on real processes.

**Cause.** A checkpoint has one policy. `Days::create_plan` takes that of the earliest closing or cut-off date, or else the latest, and gives intraday
verdicts only to the dates of that policy. If two dates are cut off under different earlier policies before a checkpoint covers their payments, the second gets
no verdict while the first is fixed (2 checkpoints) and closed (1), with checkpoints of the latest policy in between, even if those have no verdict.
In the seed, checkpoint 2 adds the payments at 91 s, and checkpoint 8 shows the breach at 189 s. Slow links and an auditor that withholds fragments stretch that, but the order needs no fault.

**Proposed fix, not attempted.** Under the revised rules, record for each date whether it has covered payments without a verdict, and plan an intraday
checkpoint under its policy before any that fixes or closes another date. That costs one checkpoint for each such policy.

**Test.** `known_issue_breach_of_the_second_closing_date_shows_within_sixty_seconds_after_policy_changes`. With seeds 0 to 9, link outliers of up to 1.6 s and
no other fault, the breach shows after 77 to 92 s of virtual time, and after 22 to 29 s without the policy changes.
