# Unconfirmed leads after the fixes to release 0.2.0

Model testers and the authors of the fixes left these. None has been shown twice to break a promise; confirmed bugs are in the README's known issues.

| area | lead | source |
| --- | --- | --- |
| upgrade | In `upgrade/lost_payments.rs` a day did not close within 120 s of the write-off. The test may have taken a partial remedy while auditors were starting, and now waits for a complete one. | one run on a loaded machine; 11 others passed |
| upgrade | An auditor was not ready 60 s after an upgrade from 0.1.0, at a load average above 300. | 1 of 3 upgrades; no log |
| ledger | The 38 s without verdicts under successive partitions at 20,000 payments a second is unexplained. | not seen in two runs at 1d043bc7 |
| jobs | With 4 of 7 auditors down, censuses are slow. | one run |
| jobs | A daily verdict took over 75 s when a declared loss overlapped outages of 3 firms, and 64 s when 10 rows moved only after a partitioned firm had returned. | one run each, at a load average above 150 |
| replicas | Not all processes were ready 50 s after a change from 1 to 3. | 1 of 2 runs, without logs; perhaps a port conflict |
| jobs | A campaign counted 190 stranded rows, although 83 were lost. | one run with 6 overlapping corruptions |
| jobs | After two auditors restart together, `job_faults` advises repairing their link for about 90 s. | three model testers |
| jobs | With 3 corrupt auditors and one with wrong shares, 8 rows did not move in 130 s. That fits the documented case of 4 holders with a liar. | one run |
| replicas | An array got 409 with a part accepted, without a fault of its coordinator. Relayed locks may have fixed it. | 1 of 14,447 arrays; 0 of 19,249 since |
| storage | Repairs move rows onto the temporary directories of auditors without their volumes. Replacing 4 of those at once leaves such rows with 3 shares, which is beyond the bound of 2 losses. | two model testers |
| jobs | A `write-off` of 109 positions took over 60 s at a round trip of 300 ms. A member's drain took 28 s and 34 s instead of 15 s. | two runs each, on a loaded machine |
| jobs | The withdrawal of a loss starts `damage` campaigns for ranges whose stranded rows have expired. They finish without harm. | a model tester |
| approvals | No command withdraws the pending approval of a write-off after its holders have returned. | a model tester |
| replicas | A stale replica's stream that is filtered to its own member may end at another member's pending entry. | read, not run |
| API | A payment may be written as a JSON array of its values. In a ledger stall, an array with a repeated statement and a correction gets 503, although the correction is filed later. | model testers |
| input | `XEVLFRPP-KST`, an IBAN with a currency appended and `ETH 0x…` pass in `screen`. `lookup --ids` cannot find an id that starts with U+FEFF. | a model tester |

[triage.md](triage.md) has the older leads and limits, and marks those that are open.

[The review of changed tests](changed-tests-review.md) marks those that are weaker.
