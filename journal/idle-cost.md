# The cost of an idle network

An idle default cluster took 1.2 to 1.4 cores, mostly for the [advice counters](bugs/0.3.0/reverted-advice-log.md): 9,600 messages a
second. The goal of 0.3 cores is not reached.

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
