# `submit` and `statement submit` did not wait for a restarting gateway (F24)

**Found by** model testers of the gateway and the clients, with `submit_ignores_timeout_at_start.py` and `statement_wait_ends_at_gateway_restart.py`.

**Symptom.** `submit` failed at once with "Connection refused". `statement submit` stopped waiting for the totals, filed nothing and exited with 0.

**Cause.** The first requests preceded the retry loop, and the wait for a day's status ended at any error.

**Fix.** All of them are repeated after a transient error until `--timeout`.

**Tests.** `resubmission_has_the_same_results_without_its_currency_and_with_a_starting_gateway` and
`statement_is_idempotent_and_a_correction_is_the_next_revision` failed with the fixes disabled. Both scripts pass.

**Cost.** With a wrong address or a stopped cluster, these commands print the error at once but fail only after `--timeout`.
