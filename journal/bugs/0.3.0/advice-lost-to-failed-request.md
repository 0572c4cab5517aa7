# A failed request could leave an advice without any receipt

**Found by** the model that fixed the advices, from reading.

**Symptom.** A coordinator marks a position for key A and crashes. Key B marks the other two processes and gets `advice-replayed`. The retry of A then gets
it too, and a duplicate of B gets a receipt.

**Cause.** Any other key's mark was a veto, and the marks of a replay were kept.

**Fix.** A mark is unconfirmed until its round has a majority. Only a confirmed mark is a veto, and a replay's marks are revoked. The existing scenario
`retry_succeeds_at_any_process_although_a_replay_has_marked_a_minority` expected two 503s that the kept mark caused, and now expects the two final answers.

Receipts now wait for [a counter](reverted-advice-log.md), so a grant stays open about as long as the interval of retries. In the history check, competing
requests then waited for seconds, apparently aborting each other. Rounds now queue by wait-die.

**Tests.** `mark_of_a_crashed_request_changes_no_later_result` and `least_round_waits_for_an_open_grant_and_greater_ones_are_deferred` fail with the fixes disabled.

**Cost.** A second, unsynced write for each advice with replicas. If a kill loses it, a replay can get 503 until all processes answer.
