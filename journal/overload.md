# Overload control by delay

## Problem

A gateway admitted 49,152 undecided payments, whatever its rate. With 50,000 a second offered and a capacity of 28,000, they waited 9.5 s in its queue at the p99.
It also parsed each request and derived its screening keys before it answered 429, which was 8% of all CPU in an overloaded run.

## Options

Only the last was built. The figures of the others are computed.

| option | why not |
| --- | --- |
| A smaller count | The right count differs 100-fold between a slow and a fast uplink. |
| The age of the oldest queued payment | It lags. At three times the capacity the last admitted payment waits three times the target, and the gateway rejects until its queue is empty. |
| Hold a request unread until the queue has room | Unread bodies fill an HTTP/2 connection's window and block the admitted request. The wait also only moves. |
| Reject at the owner of each shard | A request with several owners may be partly queued, so its answer would be 503, and the client would mark the process as failed. |
| `Retry-After` alone | A client waits 1 to 2 s, and the queue and the window together hold 1 s. `submit` has as few as 2 requests open. |
| Length over departure rate, with a retry time in milliseconds | Chosen. See [Overload](../docs/internals/protocol.md#overload). |

The count stays as the bound on memory during a burst and a ledger stall, in which no rate is known.

## Results

In the simulator, one gateway is offered three times its uplink's capacity for 25 s, and rejected requests are not repeated. There are 10 firms, size class 12 and
a round trip of 30 ms. The figures are of the verdicts of the last 15 s, in one run each. Goodput is the shares' part of the link. No attempt was refused.

| Mbit/s | control | goodput | p50, ms | p99, ms | most payments without a verdict | slowest of the whole run, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | count | 91% | 12,360 | 17,540 | 7,020 | 17,580 |
| 20 | delay | 90% | 1,220 | 1,340 | 153 | 4,500 |
| 40 | count | 94% | 12,240 | 17,360 | 13,954 | 17,480 |
| 40 | delay | 92% | 1,180 | 2,060 | 352 | 5,040 |
| 100 | count | 94% | 12,200 | 17,280 | 34,652 | 17,340 |
| 100 | delay | 93% | 1,100 | 1,260 | 706 | 3,320 |
| 300 | delay | 94% | 1,100 | 1,220 | 2,153 | 3,280 |

With the count, the latencies were still growing at the end. At 40 Mbit/s one step of the congestion window released about 2 s of payments at once,
and the p99 has the oscillation that followed.

On real processes, with `tc htb` on one gateway's links and 10 firms. Both sides ran at the same time on 32 cores at a load of 100 to 125, which limits
the faster links. The figure is the busy part of the link, with headers, for each run. No attempt was refused in these runs.

| client | Mbit/s | count | delay | requests with 429 |
| --- | --- | --- | --- | --- |
| `submit --wait`, 8,000 payments | 100 | 91% | 91% | 16 |
| `submit --wait`, 16,000 payments | 300 | 81%; 85%; 79% | 83%; 83%; 82% | 33; 61; 49 |
| `submit --wait`, 24,000 payments | 400 | 67% | 57% | 70 |
| `bench`, 1,200 a second for 10 s | 100 | 91% | 94% | 3,927 |

Two earlier runs with the delay alone gave 98% and 83% for the first row, 84% and 75% for the third, and 98% and 67% for the last. The first of them limited the link
directly after unlimited traffic, so the window was too large and 1,549 attempts were refused and retried, as [before](congestion-control.md#results).

## What remains

- **The p99 is above 1 s.** The queue adds 250 ms. The rest is ordering and the congestion window's target of 700 ms, which is unchanged.
- **The first burst is slow.** The second in which a gateway takes any burst admits 3 s of work or more at three times the capacity.
- **Retries are not first in, first out.** For a client that repeats every request, as `bench` does, the wait moves to the client: its p50 fell from 7.3 to 5.8 s and its p99 rose from 13.1 to 19.2 s.
- **One slow replica** is bounded only by the count, since the other processes forward to it.
- An overload of the CPU, and the CPU that the early 429 saves, were not measured.

## State

Came: a departure rate, the time at which the delay crossed its target and one flag in the gateway, and the last retry time in the HTTP server. No timer came or went.
