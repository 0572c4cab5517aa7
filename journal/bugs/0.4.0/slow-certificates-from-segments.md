# An emptied gateway answered certificate requests with 503

**Found by** a model tester, [in one history](../../testers-0.4.0.md#histories). Its guess was the skipped log.

**Cause.** The skipped log plays no part: without a delay, 64 certificates of other members took 17 s after a blocking import, 25 s after a skipped log, and 5 s before the disk's loss, in one run each.
After either start the batches come from segments. The gateway then sent one request for each of the 256 positions of an anonymity set, 8 at a time, and fetches one set at a time. That is 32 round trips for each certificate.

**Fix.** From member version 4 on, one request names up to 32 positions. They lie within 512 of each other, which bounds the segments that it loads.

| 10 firms, 45,000 payments, round trip 30 ms; 3 alternating runs at a load average of 38 to 188 | before | after |
| --- | --- | --- |
| one certificate, s | 1.73, 1.34, 2.51 | 0.32, 0.45, 0.47 |
| 64 random ones at once, s | 503 after 30 in each run | 4.35, 4.54, 3.64 |

**Tests.** `requests_to_ledger_nodes_are_equal_for_all_payments_of_an_anonymity_set` now also bounds the number of requests, and fails without the fix.

**Left.** A gateway that has followed the blocks still sends one request for each batch. At 300 payments a second, the same 64 certificates took 22.6 s there, in one run.
