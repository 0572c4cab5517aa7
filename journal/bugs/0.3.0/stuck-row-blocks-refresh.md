# A row that could not move stopped scheduled refreshes (F19)

**Found by** a model tester of resharing, with 3 of 10 auditors down.

**Cause.** A refresh started only when none was running, and one with an exception ran for ever.

**Fix.** A refresh with only retries left does not delay the next. The oldest keeps running, since replacing it would reset its
retry strategies in each interval. Later ones are replaced, so at most two run.

**Test.** `reshare::outages::row_that_cannot_move_delays_no_scheduled_refresh` fails under the earlier rules.

**Script.** `repro_refresh_blocked.py` exits with 0, and saw 5 refreshes in 60 s.

**Cost.** Two campaigns can retry the same row.
