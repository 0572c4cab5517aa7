# `lookup --failed` and `verdicts --follow --failed` omitted rows (F27)

**Found by** model testers of governance, restoration, input formats and clients.

**How it showed.** While a gateway caught up, both omitted a re-audit failure. `lookup` of an ISO 20022 file without `--member-codes` printed nothing. `--follow --failed` never resolved a `pending` row that passed.

**Cause.** The filter ignored `incomplete`, took a BIC for another member, and treated a second row like a first one.

**Fix.** `lookup` exits with 1 after an incomplete answer, and at a sender that is no member. The stream waits for a complete source, and selects the verdict of each row that it printed as pending. A first attempt only warned in the stream, which still lost the row.

**Tests.** `every_read_gives_the_current_answer_or_an_error` covers `lookup`; its stale row fails on release 0.2.0. `stream_of_failures_resolves_a_pending_row_that_passes` fails with its fix disabled. The wait of the stream has only its script. All scripts pass, the two that depend on timing in 5 of 5 runs.

**Cost.** `lookup` exits with 1 during a ledger stall, and `--follow --failed` pauses.
