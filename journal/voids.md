# Checks, voids and exposure

[docs/voids.md](../docs/voids.md) has the behaviour and the protocol. This note has the state, the reasons and the rejected options.

## State

| part | state |
| --- | --- |
| `check` | built: API, client, command, and a test of the gateway's frames (`end_to_end/check.rs`) |
| `void_if_failed`, `voidable`, `void`, `finality` | built: API, client, commands, `bench --void-fraction`, `curlew-sim --voids` |
| `exposure` | built: `GET /v1/days/{date}/headroom`, client, command; see [docs/totals.md](../docs/totals.md#exposure-during-the-day) |
| the Python client | built: `clients/python`; see [docs/python-client.md](../docs/python-client.md) |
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

- `curlew-sim --voids --first-seed 1000 --seed-count 150`: 149 seeds keep every invariant; seed 1019 is below.
- With 40 members that each have one open group, a simulated checkpoint causes 294 requests and 241 replies for `exposure` (`checkpoint::sent_totals`).

## Open

- **The cost of voids at 20,000 payments/s is not measured.** The target is 5% of the p99 and the CPU with 2% voided. Compare `benchmarks/measure.sh` with and without
  `CLUSTER_OPTIONS=--voidable BENCH_OPTIONS='--void-fraction 0.02'`.
- Seed 1019 of `--voids` violates `CoveredOrStale`. That is K10, which also occurs without voids: see [its note](bugs/0.4.0/missing-stale-row.md).
- A batch is unsettled for segments until its window ends, so a mix of voidable and other members fragments the chunks of a segment. The cost is not measured.
- The test of a receiver's traffic compares the kinds of frames, not their times, and verifies no advice.
- Apart from the planted bug `EarlyVoid`, no defence was removed to see its test fail.
- Nobody but the author has followed the gated flow of the member guide.
