# Shortening the path after vote receipts

## Problem

With [vote receipts](vote-receipts.md), a payment takes 10 one-way delays (δ) and a wait for a block. At 400 payments a second and a round trip of 30 ms that is 170 ms,
the target is 210 ms, and the measured p50 was 230 ms.

## Trace

Temporary timestamps at each step of ee77bb14 gave this path on the default cluster. Each column is one run of 6 s, and has the median over blocks or batches, in ms from the previous step.
The host withheld much CPU time in the first and third run (93 and 81 s of waiting in 30 s), and 5 s in the second. Its syncs took about 3 ms.

| step | 400/s, δ = 15 | 400/s, δ = 50 | 10,000/s, δ = 15 | what it holds |
| --- | --- | --- | --- | --- |
| the proposal arrives | 17.3 | 52.2 | 18.8 | δ |
| the leader's vote arrives | 3.0 | 4.6 | 11.7 | sync |
| notarization | 22.9 | 57.0 | 30.0 | sync, δ |
| finalization | 22.5 | 57.3 | 30.2 | sync, δ |
| the signature share leaves | 1.8 | 1.8 | 12.4 | execution |
| the gateway has the block | 19.1 | 53.6 | 33.7 | δ |
| the deals leave | 1.6 | 1.6 | 5.5 | proof |
| the last holder has its deal | 21.0 | 56.1 | 55.0 | δ |
| the last acknowledgement leaves | 7.0 | 6.1 | 60.8 | linger, sync |
| a witness has all of them | 19.1 | 55.6 | 24.8 | δ |
| its receipt leaves | 3.1 | 3.6 | 9.7 | sync |
| a holder votes | 18.4 | 52.9 | 80.0 | δ; under load, plain answers |
| a witness has 4 votes | 18.6 | 54.5 | 43.7 | δ |
| its vote receipt leaves | 2.9 | 4.6 | 8.7 | sync |
| the gateway serves | 19.2 | 53.4 | 40.0 | δ |
| from the proposal | 197.5 | 514.9 | 465.0 | |
| block interval | 45 | 115 | 70 | |
| the client's p50 | 246 | 639 | 707 | also δ, the wait for a proposal, and HTTP |

At low load no wait is large. Six syncs in series take about 20 ms, and each hop takes 2 to 6 ms more than δ. A part of that is the emulation, whose timers round up to whole milliseconds.
Both targets, 210 and 625 ms, were missed in these runs.

## Votes to notarize without a sync

This later entered the product; see [deferred-notarize.md](deferred-notarize.md).

## Lingers

The guess was that the waits for a lane's other batches cost 10 to 20 ms. They cost nothing at the median. A verdict needs the slowest of 7 holders in any case, and
groups that differ between holders release fewer answer keys. Each row is one run of `curlew-sim latency --rate 1500 --warm-up 1 --max-work-delay-ms 16`, whose p50 varies by about 2 ms
and whose p99 varied from 434 to 547 ms without a pattern.

| change | p50, ms | reports, thousands |
| --- | --- | --- |
| none | 270 | 65 |
| a commit waits at most 8 ms for other deals; not at all | 275; 287 | 102; 151 |
| answers do not wait | 272 | 67 |
| votes wait at most 4 ms; not at all | 271; 271 | 71; 74 |
| a receipt waits half of its batch's age; not at all | 274; 275 | 69; 71 |
| a vote receipt does not wait | 272 | 61 |
| the gateway publishes each change at once | 272 | 65 |

All of them stay.

## Plain answers on demand

Each holder sent its plain answers after the acceptance, although the encrypted ones had usually given the outcome. It now sends them only if it lacks an outcome, has decrypted an
invalid answer, or gets one. They go to 6 seats instead of 5, so that 4 holders without the outcome get it from each other. One flag and one set came for each batch, and no timer.
These are 4 seeds of each rule in one build of the simulator, at 400/s. All messages of the state machines are about 290,000.

| work takes | messages with plain answers, thousands: always | on demand | p50, ms: always | on demand |
| --- | --- | --- | --- | --- |
| no time | 18 to 19 | 3 | 195 to 197 | 195 to 196 |
| up to 6 ms, and 1% of it 20 times as long | 19 to 20 | 7 to 19 | 219 to 221 | 218 to 221 |

With jitter, most lanes still need them, because a key is released only with the last batch of its report. With one key for each batch, at 1,500 payments a second in the simulator:

| condition | p50, ms | with a key for each batch | messages with plain answers, thousands |
| --- | --- | --- | --- |
| work takes up to 16 ms | 271 | 269 | 39, then 7 |
| hosts pause 3% of the time | 230 | 230 | 36, then 7 |
| 0.3% of the packets are lost | 257 | 244 | 45, then 4 |

That is not in the product: its key shares take about 1.4 KB a payment at 20,000/s (computed), and it gained only under loss. A cheaper form was not built. The gateway would choose one key for
a batch, derive each holder's pad from it, and give each witness one seed for its session. A witness's share would be a PRF of the batch and its proof root, with `f` public
corrections in the deal. That needs no deposit, and 16 bytes in a receipt.

## A restarted gateway

A gateway admits nothing until the batches of its earlier process are closed, and those that were never dealt waited for the deadline of 3 s. Its clients then waited 1 to 2 s for `Retry-After`.
The opening of a sole gateway now orphans those batches, as a replica's does, and a submission in the first 3 s waits for readiness. One timer came, for that wait.

Admitting other payments before the old batches close would not help those that were in flight. In the simulator, the last verdict comes 1,215 to 1,267 ms after the start (8 seeds).

On processes, with 12 firms, 1,000 payments a second, 400,000 listed keys and a round trip of 30 ms, the busiest gateway got SIGKILL and was started at once. The slowest verdict took 1,540 and 1,300 ms,
and on a busier machine 1,833 and 1,380 ms. No payment was refused. An earlier measurement without the change gave 4.5 s.

## A cold window

Before its first acceptance a gateway knows nothing about its uplink, and [a commitment cannot be taken back](congestion-control.md). A stored window would cover a restart, but neither a
first start nor an idle period. The operator knows the rate, so it is an optional setting. It took a burst of 500 payments at a round trip of 100 ms from 1,212 to 903 ms in the simulator.
Without the setting, the first round is as slow as before.

## Hops that were not removed

These are on paper, and have had no review.

| design | saves | why not |
| --- | --- | --- |
| Beacon shares with the votes to finalize, encrypted like the answers. Each node deals a key for the view with threshold `n - f`, and releases its shares of the others' keys with its vote. A share then opens exactly when a finalization can exist, so the threshold of the beacon stays `f + 1`. | δ, and the execution | A node must execute a notarized block, and undo that if it is not finalized. A lying leader can cause that in each of its views, and the ledger has no cheap undo. It is the best candidate left. |
| Acknowledgements as votes on a masked outcome. The proof root already fixes the answers, and the sender knows the outcome. Witnesses store `f + 1`-of-`n` shares of the opening, and release them once the ledger has the acceptance. | 2δ and a sync | A served verdict would have no signatures on its outcome if its holders then fail. It needs a new kind of certificate, and a proof that binds the masked outcome. |
| Witnesses evaluate, and sign the outcome. | δ | The same: a verdict needs the signatures of 4 auditors. |
| One round of receipts for acceptances and votes. | 2δ | A holder would vote, and so evaluate, while the transaction can still be refused. |
| One submission, timed just before each proposal. | up to 7 ms | The gateway must predict a proposal 2.4 blocks ahead, from a leader at another distance each time. A miss costs a block interval. |
| Pipelined proposals. | 30 ms at a round trip of 100 ms, and nothing at 30 ms | An earlier prototype took 50% more CPU. |
