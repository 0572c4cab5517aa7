# Vote receipts

## Problem

Since [a served verdict must be durable](bugs/0.3.0/served-verdict-not-final.md), a gateway waited for the block that records the votes. The path had 13 one-way
delays (δ) and 2 waits for a block. Holders already sent their votes to every ledger node, and those already stored votes in a stall.

## Options

| option | path | result |
| --- | --- | --- |
| Serve on 4 votes. | 9δ, 1 wait | Rejected: it is the bug above. |
| Have 4 holders store the votes at once. | 11δ, 1 wait | Not built: a round trip from the gateway, and a further commit and signature checks at each holder. |
| **Witnesses store the votes from the reports, and send receipts.** | 10δ, 1 wait | Chosen. [docs/protocol.md](../docs/internals/main-path.md#vote-receipts) has the rules. |
| Also draw a committee for each submission, during its ordering. | 7δ, 1 wait | Rejected on paper. Its threshold signature and challenges cost about 225 µs a payment, and it loses the lanes. |
| Also draw in timed rounds, outside the ordering block. | 9δ, 2 waits | Rejected on paper; see below. |

Timed rounds failed a model's review. A batch that misses its round falls back to its block's beacon, so a cheating member deals one commitment to two committees,
and gets conflicting verdicts with one lying proposer. The rounds need a second threshold key, which one lying dealer disables. One lost disk reopens a round
whose beacon is known, which forges a pass. An old block draws retired auditors. Encrypted answers need the position, so the path has 9δ and not 7δ. With all
of that repaired, the estimate was 180 and 505 ms, and each missed round costs a refusal.

## Latency

`curlew-sim latency --rate RATE --round-trip-ms MS`, with seed 0, in ms of virtual time. Computation takes no time there, so these figures show the path and no CPU cost.

| payments/s | round trip, ms | p50 before | p50 after | p99 before | p99 after |
| --- | --- | --- | --- | --- | --- |
| 5 | 30 | 277 | 195 | 325 | 287 |
| 400 | 30 | 295 | 220 | 402 | 309 |
| 5,000 | 30 | 310 | 233 | 403 | 337 |
| 400 | 100 | 855 | 618 | 946 | 739 |
| 400 | 200 | 1,683 | 1,193 | 1,853 | 1,352 |

The table precedes the shorter proof. With it, the p50 at 400 payments a second is 222 and 610 ms.
The floor of the present draw is 10δ, or 150 ms at a round trip of 30 ms. The rest is the wait for a block, the syncs, the lingers and the slowest holder.
From a round trip of about 260 ms on, the path exceeds the window of 1.6 s, and verdicts wait for their block as before.

On real processes, `benchmarks/measure.sh` gave these figures in three alternating runs of 0d9dc704 and a7314a84, on an idle machine of 32 cores with at most 2 s stolen.

| load, at a round trip of 30 ms | | p50, ms | p99, ms | CPU for a payment, µs |
| --- | --- | --- | --- | --- |
| 400/s for 8 s | before | 306, 303, 303 | 376, 337, 338 | 34,078, 31,459, 31,513 |
| | after | 230, 229, 230 | 263, 260, 262 | 33,253, 32,953, 33,509 |
| 20,000/s for 15 s | before | 2,298, 1,499, 1,464 | 8,479, 3,434, 5,968 | 1,779, 1,592, 1,646 |
| | after | 1,477, 1,462, 1,342 | 6,722, 7,803, 7,315 | 1,680, 1,714, 1,681 |

The median CPU time rose by 6% and 2%. At 20,000/s both builds saturated the machine and audited 16,400 to 18,400 a second, so those latencies show only a queue.
[The next steps](shorter-path.md) follow the remaining time.

## Decisions

- **Only witnesses can deny a receipt.** The first design also took the word of 4 holders that they had not voted. One lying voter defeats that, and a restarted holder
  cannot say it. The price: while over `f` ledger nodes and a replica are down, the other replicas answer 503 where they said `pending`.
- **A window instead of a lease.** The stall path makes the dealer wait out the other processes' cached replies, for 1.5 s. Here the others wait out the dealer's
  window, so the wait is off the path, and their result is permanent. Both sides first had 2 s, which is unsafe on clocks that differ; the dealer now has 1.6 s.
- **A witness logs detached votes, not reports.** Receipts then share the record, the relay and the message of the stall path. A limit of 8 votes for each holder and batch
  replaces a limit on bytes.
- **A witness answers only for unsettled batches**, and not while it executes blocks again. A reply with its height would rarely be usable, since a gateway lags it.
- **`unknown` needs the witnesses' denials.** A repetition first got that state 3 s after a restart, even if the only witnesses with its votes had not replied. A change of timing exposed it.
- **Vote seals are per batch.** An epoch usually needs none, since its batches settle first, and a payment that never gets its verdict delays one epoch by a block.

## What did not go

The aim was one mechanism. A verdict is promised with 4 holders and no ledger node, which receipts cannot give, so the holders' storage stays, with its leases.

| | came | went |
| --- | --- | --- |
| timers | 5: the window and the wait for it, a receipt's linger, the delay of a witness's relay, the repetition of vote seals | none |
| states | a witness's count and 2 fields of its log, a batch's unsealed witnesses, the dealer's receipts, another process's denials | the witness's separate store for stalls |
| messages and entries | a query with its reply, and the vote seal | none |

The gateway no longer relays receipted votes after 500 ms. It first skipped the holders' storage for them too. That saves nothing while the ledger runs, and leaves
fewer copies in a stall. It still verifies the votes itself, for certificates and for its heartbeats.

A witness verifies no further signature, since it shares a cache with the block's execution. It adds one message for each batch, and one sync for the batches that complete
within 4 ms, unless a sync for acceptance receipts comes first.

## The gateway's flush

The first version served a verdict before its gateway had written the votes anywhere. That had two faults in a stall. A restart could leave an index with the verdict and
without its votes, and so without a certificate. And after a power loss from which no ledger node returned, the gateway answered 503 for the payment.

| option | cost | result |
| --- | --- | --- |
| Flush the index before serving. | The index has no journal, so each flush writes a run. On 10 firms and 3 members at 1,500 payments a second, gateways wrote 1,026 and 1,528 bytes for a payment, against 385 and 345. | Built, and removed. A slow disk at the gateway also delays every verdict. |
| Append the index's rows to a log, with a sync that overlaps the receipts' hop. | One sync for each block and gateway, or 1,000 a second, and a second way to recover the authenticated store. The log needs all rows, since the index must be that of a prefix of the ledger. | Not built. |
| Flush only if no block has followed the ordering. | A run for most payments at low load. | Not built. The ledger can stall a block later, so it promises nothing. |
| **Write the votes to the index's buffer before the verdict, and sync nothing.** | none | Chosen. |

The order of the writes fixes the first fault. An index that lacks the verdict gets the ordering from a ledger node, and the votes from the witnesses.

The second was [already a stated limit](../docs/reference/security.md#when-a-gateway-gives-no-answer) for recorded verdicts, which wait for no flush either. It now also covers a verdict that is served in the first 2 s
of a stall. Without receipts, the restarted gateway answers 503 in that same run, and the client has not seen the verdict.

## Limits

An operator's commands read the ledger, and can show `pending` for a block after the sender has the verdict.

## Tests

`gateway_recovery::vote_receipts` has 15 scenarios. Each of 16 defences was disabled in turn, and each failed at least one of them. The random runs lose votes, and check `DurableVerdicts`.
A model tester found no lost verdict in 26 rounds on processes, without lying witnesses, write-offs or clock skew. It found that an advice at another replica got 503 at once,
which `immediate_advices` now covers.
