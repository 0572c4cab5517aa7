# A lagging gateway denied members and acceptances (F29, F10)

**Found by** model testers of restoration and of client histories.

**How it showed.** A restored gateway called a later member's advice invalid, and named it `Gateway(MemberId(2))` in a final report. A partitioned one answered `not-accepted` to an advice with a final certificate.

**Cause.** Names were resolved against the roster on disk, and readiness, which tolerates 10 s without a block, stood for recency.

**Fix.** [The read barrier](stale-operator-view.md) precedes the denial of a name, a currency or a position, through its periodic query. A closed day or fixed totals need no proof only if the roster has all their members. `submit` waits for a complete member list.

**Tests.** `every_read_gives_the_current_answer_or_an_error` gets `not-accepted` on release 0.2.0, and fails at the closed day with the roster check disabled. `only_a_current_gateway_rejects_an_unknown_counterparty` fails with its fix disabled. The two restoration scripts passed 5 of 5 runs, and the advice script twice.

**Cost.** Such a denial waits for the next periodic query, which starts every 500 ms.
