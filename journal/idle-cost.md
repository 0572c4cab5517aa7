# The cost of an idle network

An idle default cluster took 1.2 to 1.4 cores, mostly for the [advice counters](bugs/0.3.0/reverted-advice-log.md): 9,600 messages a
second. [A collector](#the-collector) later removed most of those. The goal of 0.3 cores is not reached.

## Options

A receipt must wait for a message that follows its write, and the times of the messages must not depend on advices. The rate of
counters therefore trades against the latency of a first receipt.

| option | result |
| --- | --- |
| a counter only when an advice needs one | Its time marks the member as the receiver of a recent payment. |
| a sync only when the count has changed | The ledger node would learn the same. |
| a slower rate while the ledger orders no payment | A further mode, which gains nothing in a network that is in use. |
| one counter with each periodic read barrier, every 500 ms | A receipt would wait 250 ms on average. Not measured. |
| all gateways send at the same times, and the sender runs on a worker thread | Chosen. A ledger node syncs once for all counters, and a reply no longer wakes the gateway's main thread. |
| an interval of 250 ms, with the read barrier at every second tick | Built (5d2d858c), and undone: it saves 0.3 cores, but makes every sequential verification of advices 2.5 times slower. |

The ticks take their phase from the wall clock at the start. Unsynchronized clocks cost only syncs: at most 50 a second, against 20
before. No timer or state was added.

## Measurements

The threads' `schedstat` for 4 s, without LTO, at a load average of 180 to 230. Each row is one run; an earlier one of the first row had
1.24 cores.

| build | cores | writes of the ledger nodes, MB/s |
| --- | --- | --- |
| before | 1.39 | 9.2 |
| common ticks and the worker thread, at 100 ms | 1.09 | 5.2 |
| the same at 250 ms | 0.79 | 2.4 |

**Cost of 250 ms.** A first receipt waits 145 ms on average for its counter and the start of the sync, against 75 ms (computed). A client that verifies
advices one after the other gets 4 a second instead of 10; concurrent ones share a counter.

## What is left

By a line through the last two rows, the counters still take 0.5 cores at 100 ms, and 0.6 remain without them. The auditors' main threads take
0.11, for their heartbeats and ticks. The read barriers are 1,920 messages a second. I did not profile the remainder.

## The collector

Each gateway must send a counter every 100 ms, or receipts get slower. What can go is the factor 12: one auditor merges the counters of a tick, so a tick takes 2 × (40 + 12) messages, not 960. The replies carry the
ledger nodes' heights, which replaces the 1,920 messages a second of the periodic read barrier. With the direct round of every 10 s, that is about 1,200 a second (computed).

| option | result |
| --- | --- |
| counters in blocks | 3.8 GB a day (computed), and no idle ledger |
| a write quorum of `f + 1` | A start would need all of those nodes. |
| signed receipts | About 0.09 cores for the gateways' checks (computed). A MAC key comes with each direct reply. |
| sequence numbers against replays | My first design. A process that is resumed from a memory snapshot would overwrite the higher count, and the collector could drop the only reply that shows it. |
| compare-and-swap on the previous counter | Chosen. It stops replays and keeps that evidence, and a ledger node needs no further state. A node that misses one counter fails until the next direct round. |
| a direct copy of a counter whose collected round is late | It could arrive after a later counter, and lower the slot. Each counter takes one route, and the next direct one decides for a failed one. |

The collector's open rounds and two lingers came, and the gateway's keys and backoff. A first receipt takes one more round trip.

`curlew-counters/tests/rounds.rs` runs the three parts with a collector that drops, delays, replays and alters. A test fails without each input of the two MACs and of the key, without the count of distinct
nodes, and without the change to direct rounds. The counters are not in `curlew-sim`.

Together with [the cheaper links](link-cost.md), an idle cluster went from 1.57, 1.48 and 1.49 cores to 0.79, 0.76 and 0.80. The goal of 0.3 is not reached:

| threads | cores | wake-ups a second | mostly for |
| --- | --- | --- | --- |
| gateways | 0.21 | 2,400 | the counter and the state machine's tick, each every 100 ms. tokio's timer wheel wakes twice for a timer above 64 ms. |
| ledger nodes' servers | 0.20 | 3,800 | 2,880 heartbeats of auditors |
| auditors | 0.15 | 1,400 | those heartbeats |
| consensus | 0.13 | 1,400 | an empty block each second, probes and pings |
| the counters' stores | 0.04 | 500 | 120 syncs |

Heartbeats at common times would share wake-ups, but only where all auditors are equally far away. Fewer of them would delay the detection of a failed firm. I changed neither.

## Common phases

Heartbeats, the gateways' ticks, the transport's ticks and the ledger nodes' status and repair checks now take their phase from the wall clock. Consensus pings every 2 s instead of 500 ms,
because its probes already keep a connection active. No timer or state came. Three alternating runs of 5 s, on a host that is slower than the one above:

| threads | cores before | after | wake-ups a second before | after |
| --- | --- | --- | --- | --- |
| ledger nodes' servers | 0.27, 0.26, 0.29 | 0.09, 0.09, 0.08 | 3,900 | 440 |
| consensus, also with [one sync less](deferred-notarize.md) | 0.15, 0.15, 0.15 | 0.13, 0.13, 0.09 | 1,440 | 940 |
| auditors | 0.21, 0.20, 0.21 | 0.17, 0.18, 0.15 | 1,580 | 1,180 |
| gateways | 0.25, 0.25, 0.27 | 0.24, 0.24, 0.20 | 2,540 | 1,930 |
| all | 0.94, 0.92, 1.00 | 0.69, 0.70, 0.57 | 10,200 | 5,200 |

The host became faster before the last run, so the gain is about 25%, and **0.3 cores is not reached**. The servers' part needs equal distances: in a real network only a firm's own auditors
arrive together. On an idle ledger those heartbeats also trigger the liveness checks, which can now be up to one interval later.

The rest is flat. A gateway's tick takes 0.6 ms, of which the counter is about a third, and an auditor's heartbeat is 12 writes. Only longer intervals would remove them, at the price of slower receipts and slower failure detection.

## A slower tick on an idle ledger

A trace showed 3 wake-ups of a gateway for each counter: the tick, the reply, and one of tokio's timer wheel. No symbol had over 2% of the profile, since all code is cold at each wake-up. So I built
the option that I had rejected above. From 30 s after the ledger's last batch, the counter and the state machine's tick take 500 ms. Both depend only on what the ledger sees, and a pending
payment restores the tick at once. The consensus probes and the scan of stale days now have common phases too.

Two clusters ran side by side on a Xeon with a load average of 200, without LTO. Figures are from the threads' `schedstat`, in three consecutive windows of 8 s.

| threads | cores before | after | wake-ups a second before | after |
| --- | --- | --- | --- | --- |
| gateways | 0.197, 0.189, 0.194 | 0.069, 0.075, 0.068 | 1,540 | 700 |
| auditors | 0.123, 0.122, 0.119 | 0.102, 0.102, 0.099 | 880 | 780 |
| consensus, by the common phase alone | 0.091, 0.086, 0.085 | 0.076, 0.076, 0.078 | 780 | 660 |
| ledger nodes' servers and counters | 0.087, 0.091, 0.091 | 0.061, 0.065, 0.061 | 610 | 380 |
| all | 0.53, 0.52, 0.52 | 0.34, 0.35, 0.34 | 4,250 | 2,960 |

**Within 30 s of a payment it is 0.50 against 0.52, and 0.3 cores is not reached.** `measure.sh` now waits 35 s, so its earlier figures are those of that first state. An advice on an idle
ledger waits 200 ms longer on average (computed), and a client that verifies them one after the other gets 2 a second. One deadline came, and no timer.

| rejected | result |
| --- | --- |
| an active query every 500 ms of the wall clock, as before | Built. After the direct round of every 10 s, it preceded each later counter, so the barrier never became passive again. On an idle ledger it now follows after 600 ms. |
| a tick that sleeps until the next real deadline | The counter would still wake the process, and a request would run the overdue tick. Its messages could then show a ledger node that an advice had arrived. |
| auditors' heartbeats every 500 ms, with the same timeout | About 0.07 cores (computed), for half of the slack before a suspension. They are 2,880 of the remaining messages a second. |
| a `timerfd` in place of tokio's wheel | About 400 wake-ups, or 0.01 cores (computed) |
