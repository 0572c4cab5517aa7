# A restarted gateway forgot open batches, and an isolated one denied a verdict (P15)

**Found by** a model tester of the main path.

**Open batches.** After a restart or an import, the status had no undecided position, so the documented listing ended before a confirmed payment. Those queries read the cache of unsettled batches, which started empty.

The index now has a row with the unsettled batches below a position, and a start loads those and scans the rest. The row stays true when it is outdated, as after a rollback, and a missing one is the same as position 0.
A scan from the latest segment's highest floor needs no row, but one payment without a verdict holds that floor back, and the start would take longer each day.

**Denied verdict.** `verdict-pending` needed a proof of recency only with replicas. Now every one does, for certificates and advices, from the periodic query.

**Cost.** One small row for each block that orders a batch. In a stall, a certificate without a verdict gets 503 instead of 409.

**Tests.** `gateway_that_is_killed_at_any_point_has_the_index_of_one_that_never_stopped` and `isolated_gateway_denies_no_recorded_verdict`. `repro_restart_forgets_open_batches.py` and `repro_isolated_gateway_denies_verdict.py` exit with 0.
