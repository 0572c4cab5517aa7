# Checks, voids and exposure

[docs/voids.md](../docs/guides/voids.md) has the behaviour and the protocol. This note has the state, the reasons and the rejected options.

## State

| part | state |
| --- | --- |
| `check` | built: API, client, command, and a test of the gateway's frames (`end_to_end/check.rs`) |
| `void_if_failed`, `voidable`, `void`, `finality` | built: API, client, commands, `bench --void-fraction`, `curlew-sim --voids` |
| `exposure` | built: `GET /v1/days/{date}/headroom`, client, command; see [docs/totals.md](../docs/guides/totals.md#exposure-during-the-day) |
| the Python client | built: `clients/python`; see [docs/python-client.md](../docs/guides/python-client.md) |
| returns, ISO 20022 bodies in the API | built: see [returns.md](returns.md) |

## Where the code is

| crate | file | content |
| --- | --- | --- |
| `curlew-messages` | `void.rs` | terms, the `void` entry, the two events |
| `curlew-ledger` | `voids.rs` | open windows and confirmed ledger time; defers a batch's settlement for checkpoints and segments |
| `curlew-gateway` | `admission/voids.rs`, `submission/voids.rs` | the idempotent step at the shard's owner; entries and tombstones |
| `curlew-http` | `routes/voids.rs` | repeats the step until each id is voided or final |
| `curlew-indexer`, `curlew-gateway` | `open_totals.rs`, `reads/sent_totals.rs` | the rows of the latest checkpoint; their fetch and authentication |
| `curlew-sim` | `voids.rs` | the voiding client and the invariants |

## Decisions

- **A void is decided before any checkpoint adds the payment.** Subtracting later would revoke daily verdicts, and would need the voided rows.
- **The terms are the two highest bits of `BatchPart::entry_index` in `ordered`.** A provisional certificate proves that event, so it proves the terms, and old blocks decode as "no terms".
  Rejected: bits of the sequence number, a transaction kind, and an event of their own, which a certificate does not contain.
- **`Exclusions` encodes voids as further marks in the list of barred transactions,** so a segment without voids has its old bytes.
- **A gateway stores no void request.** The caller repeats it, as it repeats a submission. Rejected: durable intents, which every takeover would have to recover.
- **A tombstone is a placeholder with a constant content tag,** in a batch and a queue of its own. Ordinary placeholders stall the pipeline until they are ordered.
- **The wait for a checkpoint is the window plus the range's length,** since a range is contiguous. Hence ranges of 5 s while a batch is voidable: 15 + 5 + 38 s for a lying holder is within the bound of 60 s.
- **`stale` counts from the ordering, not from finality.** That is earlier than necessary and never gives a false pass.
- **The advice of a voidable payment verifies,** with `finality` `voidable`. Rejected: failing it by default, which changes the flow of a member that uses neither setting.
- **The endpoint of `exposure` is `headroom`,** since `/v1/days/{date}/exposure` lists the intraday verdicts.
- **The rows of open totals are local to a gateway's index,** so segments are unchanged. The price is 503 after a start from a segment, until the next checkpoint.

## Measurements

- `curlew-sim --voids --first-seed 1000 --seed-count 150`: 149 seeds kept every invariant. Seed 1019 met [a missing stale row](bugs/0.4.0/missing-stale-row.md), which also occurs without voids.
- With 40 members that each have one open group, a simulated checkpoint causes 294 requests and 241 replies for `exposure` (`checkpoint::sent_totals`).

### Cost of 2% voids

`benchmarks/measure.sh EXECUTABLE 20000:30:30` at 3c16ebf2, without LTO, alternately without and with `CLUSTER_OPTIONS=--voidable BENCH_OPTIONS='--void-fraction 0.02'`.
The 32-core host was nearly saturated: the nodes took 27 to 28 cores. No verdict was wrong or missing, and all 12,000 voids of each run were in time.

| run | p50 ms | p99 ms | CPU µs a payment | stolen s | void p50 and p99 ms |
| --- | --- | --- | --- | --- | --- |
| none | 913 | 2,056 | 1,394 | 6 | |
| 2% | 1,015 | 1,924 | 1,406 | 26 | 391, 996 |
| none | 1,007 | 1,689 | 1,346 | 48 | |
| 2% | 876 | 1,874 | 1,402 | 15 | 343, 770 |
| none | 843 | 1,730 | 1,368 | 14 | |
| 2% | 888 | 1,588 | 1,415 | 13 | 335, 713 |

The target is 5%. The median CPU rose by 2.8%. The median p99 rose by 8% and its mean fell by 2%, while the runs without voids differ by 22%, so these runs
cannot decide that target. In the simulator, a breach shows within 2 s of its payment becoming final, in one run each with a window of 15 and 30 s.

The following runs alternate in the same way, at 20,000/s and 30 ms. On one machine they last 20 s. Commit 5a20d380 had no LTO, and 7f7a66bf is the plain release build.

| commit | p50, p99 ms without | with 2% | CPU µs without | with 2% | stolen s |
| --- | --- | --- | --- | --- | --- |
| 5a20d380 | 608, 1,421 | 417, 716 | 1,334 | 1,267 | 8, 15 |
| 5a20d380 | 370, 602 | 363, 844 | 1,252 | 1,267 | 4, 3 |
| 5a20d380 | 331, 504 | 355, 603 | 1,216 | 1,250 | 1, 1 |
| 5a20d380 | 298, 389 | 308, 512 | 1,148 | 1,181 | 0, 0 |
| 7f7a66bf | 265, 327 | 268, 335 | 973 | 1,006 | 1, 0 |
| 7f7a66bf | 273, 335 | 287, 477 | 1,038 | 1,116 | 1, 1 |
| 7f7a66bf | 260, 312 | 266, 340 | 949 | 1,006 | 0, 0 |

At 7f7a66bf the p99 rose by 2, 42 and 9%, and the CPU by 3, 8 and 6%. **Two of the three pairs miss the target of 5% for both,** although the medians differ by only 4 and 3%.
The p99 rose in all five pairs with at most 1 s stolen. The run with voids was always the second.

A void is faster than a payment. Its p50 was 154 to 192 ms at 5a20d380, and 141, 149 and 140 ms at 7f7a66bf, with a p99 of 186, 230 and 182. There all 8,000 voids of each run were in time, and no verdict was wrong or missing.

On 21 machines, runs of 30 s at 5a20d380 without LTO decided nothing, because the hosts withheld too much.

| run | p50 ms | p99 ms | cores | stolen from the median and the worst machine |
| --- | --- | --- | --- | --- |
| none | 345 | 1,371 | 28.0 | 11%, 46% |
| 2%; 100 payments passed the timeout of 10 s | 478 | 4,141 | 30.2 | 17%, 58% |
| none | 307 | 460 | 24.9 | 7%, 51% |
| 2% | 394 | 656 | 28.2 | 11%, 57% |
| none; it did not start in time | | | | |
| 2%, without a warm-up | 385 | 1,664 | 28.4 | 18%, 49% |

### Removed defences

One build had a switch for each of 34 defences of voids and returns, in the ledger, the gateway, the index, certificates and advices. The existing tests failed for 24.

| removal that no test noticed | now |
| --- | --- |
| the ledger's check of the term `voidable`; separate batches for other terms; the limit of 128 events | scenarios |
| the signature and the batch of a certificate's `void_window_ended` | a scenario that forges `final` |
| a voided payment makes no report `stale` | a scenario |
| the refusal of a certificate from within the window, by a gateway without its block. A voided payment then got a valid receipt. | an end-to-end test |
| the wait for recency before a receipt says `voidable` | an end-to-end test with a cut link |
| the readiness check of a void's step; the finality of a statement's parts in the index | scenarios |

Two planted leaks, an immediate recency query in the check of a return and in the verification of a voided payment's advice, passed two versions of the traffic tests.
Those compared the kinds of frames, and an idle gateway sends that kind too. `receiver_traffic.rs` now repeats each request 12 times and compares counts with an uninvolved
member's: 84 and 168 queries against 7 with the leaks.

## Open

- Voids miss their target for the p99 and the CPU in most quiet pairs. The cause was not traced.
- A batch is unsettled for segments until its window ends, so a mix of voidable and other members fragments the chunks of a segment. The cost is not measured.
- The traffic tests compare the kinds and counts of frames, not their times.
- Nobody but the author has followed the gated flow of the member guide.
