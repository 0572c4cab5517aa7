# The web page showed stale or partial figures (F31)

**Found by** a model tester of the web page.

**How it showed.** It showed "None." for a day with violations, "still audited" during an outage, 7 holders with a hung firm, a daily `pass` without its extent, and pending payments as violations. It exported the previous form, and cut off a rule on a phone.

**Cause.** A day ended at the position of any earlier overview. Suspended auditors counted as usable, and 6 firms as enough in any network.

**Fix.** "Show day" takes its end from a new, complete overview, and waits up to 5 s for pending verdicts. The banner and the holder count leave out suspended auditors, and from 10 firms on the banner needs 7. Daily verdicts show their last position, the export follows the form, and the tables fit 320 px.

**Tests.** Six tests in `day.test.js` run in Chromium, and each fails on release 0.2.0. Two alter a response to make a race deterministic. None has 10 firms.

**Cost.** `curlew_stored_transactions` leaves out suspended auditors too. The page lists no day while the ledger is stalled.
