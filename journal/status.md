# Status of release 0.4.0

The baseline is 05534e60, release 0.3.0. Every figure is for 12 keys a payment and 400,000 listed keys.

## Targets

Commit 6daefc9e against the baseline, in 3 alternating runs [on one machine](cost-at-12-keys.md#commit-6daefc9e) and
[on 21](where-the-time-goes.md#commit-6daefc9e), unless a row says otherwise.

| target | goal | baseline | now |
| --- | --- | --- | --- |
| p99 at 20,000/s and 30 ms, on separate, mostly quiet machines | half; 250 ms | 608, 588, 754 ms | 399, 357, 589 ms: 0.61 to 0.78 times |
| the same on one machine, which the baseline saturates | | 1,473 ms with similar stolen time | 334 to 341 ms |
| p50 at 400/s and 30 ms | 210 ms | 297 to 310 ms | 202 to 204 ms |
| p50 at 400/s and 100 ms | 625 ms | | [613 to 615 ms](deferred-notarize.md), at an earlier commit |
| p99 with a firm down and one slow, without the liar | 1.25 times | | 653 ms, or 1.6 times the median, with the onset; one run. 451 ms at 510d02e2. |
| the worst second when 3 firms fail | 1 s | | 983 ms; one run. 1,098 ms at 510d02e2. |
| CPU for a payment at 20,000/s, median | half | 1,423 µs | 955 µs, or 67%, as at df79f6f9 |
| bytes on all links, median | 35 KB | 53.5 KB | 36.3 KB; df79f6f9 met the goal with 34.5 |
| cores when idle; at 580/s | 0.3; 3.5 | 1.64; 9.1 | 0.55; 6.2 |
| p99 of admitted payments at 3 times the capacity | 1 s | | [1.3 to 2.1 s](overload.md) in the simulator, at an earlier commit |
| 100,000/s | | | Not reached. At 50,000/s, the busiest member's single-threaded gateway fell behind. |
| resharing: rate, CPU and bytes, against its parent commit | 2 times; 60%; 60% | | [1.28 times; 71%; 58%](resharing-sums.md), not measured again |
| the payments' p99 beside a refresh | 1.25 times | | [1.7 times](resharing-pace.md); one run |
| CPU and p99 with 2% voids | 5% more | | [2.8% more CPU](voids.md); a saturated host hid the p99 |
| the longest gap in a rolling upgrade | 5 s | a stop | 0.4 to 1.9 s with 8 firms at 50/s, at an earlier commit |

**Bottlenecks.** The p50 of 290 ms is above the goal, so the path must lose hops. The tail is the busiest member's one gateway thread. Every role's CPU profile is flat, so half needs fewer messages for each block.

## Open

| area | next steps |
| --- | --- |
| faults | [Known issues](../docs/known-issues.md): none loses data. K1 is a marked miss. K3 and K4 are false fails on ambiguous names that the verdict does not mark. [One seed's failure](bugs/0.4.0/unreproduced-omission.md) is not reproduced. 80% of the link is shown only in the simulator. |
| leads without a test | An emptied gateway answered certificate requests with 503 after 30 s, perhaps [a regression](testers-0.4.0.md). Four consensus fault tests once timed out together on an overloaded machine. `restarts_under_load_are_never_a_loss` has a coverage count that depends on timing. Relayed votes may amplify an overload. |
| latency | A cold start has a p99 of 1.1 to 1.5 s, against the baseline's 0.9 to 1.1. Not measured: 100 ms at 20,000/s, 30 minutes of load, the worst member, the liar on separate machines, more threads for the busiest gateway. |
| cost | Bring the bytes back under 35 KB. Gateways still verify votes, the archiver still replays, and the list is still scanned in each block. Admission by delay had no paper review. The interfaces are not timed. |
| changes without their own gain on processes | The window's half-life, the skip of disconnected leaders, early substitutes for disconnected holders, the witness's index and longer wait for reports, ring's cipher, and holders' wait for confirmations. |
| mechanisms that lack a step | The simulator runs neither the check of returns nor the votes to notarize without a sync. The witness's wait, aligned timers, holders' wait for confirmations and the changes to readiness had no paper review. No tester ran the leaver's census or the skip of leaders. Many new unit tests were not seen to fail. |
| upgrades | A tester followed the procedure, but not on 112 nodes. [11 version checks](protocol-versions.md) fail no test when inverted, and about 30 replicated timeouts are outside the table. |
| volume | [What remains](long-history.md#remains): the run with 175 million rows, a tool for long histories, a cheaper re-audit. The figures for ten years are extrapolated. An idle refresh moved only 34,500 rows a second on 21 machines. |
| voids | Built, with returns and ISO 20022 in the API. The p99 with voids needs an unsaturated host. A pacs.004 without a UETR [needs the advice's id](returns.md). |
| evidence | Not started. |
| structure | Not done: `ReadView`, the gateway's import cycles, the cut of the manual (93,000 words; the README has 785), a reviewer's trace, `cargo install --git`. |
| final check | [Some checks](testers-0.4.0.md#checks-that-curlew-history-lacked) are not in the repository. No history was checked at 20,000/s. Of 1,340 new seeds in 6 modes, one failed: K11, which has that seed as its test and no scripted scenario yet. Its cause is inferred from the history, and may be a check that is stricter than the promise. [Seven groups of tests](changed-tests-review-0.4.0.md) are weaker than before, after a review; the latest are the margin of `configured_uplink_rate_orders_a_burst_*` and the bound on a witness's wait. |

A change of the protocol redraws every simulated committee. Run `jobs`, `scenarios` and `seeds` after the last rebase. `checkpoint::slow_links` has thin margins.
