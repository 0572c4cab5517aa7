# `day close` could time out while the statement window was still running

**Found by** a model tester of the operator's tools, as a lead: on a loaded machine a window of 600 s ended after 656 s.

**Cause.** The window is in confirmed ledger time, which counts no block as longer than `f + 1` recent ones, and so is slower than a clock.
The command allowed its nominal length and `--timeout`.

**Fix.** The timeout counts from the last time that a window advanced.

**Test.** `day_close_outlasts_a_statement_window_that_runs_slowly` fails without the fix. **Cost.** None.
