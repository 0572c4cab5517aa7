# The web page showed a voided payment as one that counts (P23)

**Found by** a model tester that used the page in Chromium.

| symptom | cause | fix |
| --- | --- | --- |
| A voided payment had three passes and a "Final certificate". | Only the export read `finality`, and the dialog never refreshed. | The dialog and both lists show it, and poll once a second while a payment is voidable. |
| `/v1/overview` called every violation `final`. The new browser test found this. | Its rows came from the summary, which has no finality. | It reads the batch of each, at most 60 for an overview. After a start from a segment, that can need a ledger node. |
| A day that closed on the page listed and exported 6 of 8 violations. | The last position was fixed at "Show day". | The list is reloaded before the heading says "final", and an export of an open day reads the last position anew. |
| The focus dropped to the body. | Its button was disabled or replaced. | `updateChildren` restores it for every table, and the paging buttons pass it on. |
| Failures of re-audits read as further violations. | The text said "not counted above". | It says that they overlap. The overview has no count of the overlap. |
| Messages named no cause or next step, and the error of a stall stayed. | | New texts, bounds on the date, and a retry after the stall. |

The dialog fetches the certificate beside its polls, because that request can take 30 s. The cost is one listing a second for each view with a voidable payment.

**Tests.** The five tests of `web/tests/finality.test.js` fail with release 0.4.0.

**Open.** The latency plot omits payments that waited through a ledger stall. A gateway's restart raises "Late checkpoints" for 1 to 2 s.
In a stall, a gateway's banner blames the gateway first, and "Show day" is refused for a closed day.
