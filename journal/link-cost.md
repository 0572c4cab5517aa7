# What a message costs

This continues [transport.md](transport.md) and [large-blocks.md](large-blocks.md). The goal was 250 µs less for each payment at 20,000/s. It is not reached.

## Problem

A block caused about 5,200 messages and 4,000 context switches. In a profile of 20,000/s on separate machines, the links took about 26% of all CPU:

| part | share |
| --- | --- |
| `epoll_wait`, with the context switches | 5.1% |
| `send` and `recv` | 7.1% |
| futexes and tokio's `eventfd` | 3.2% |
| TLS: the cipher; copies; allocations and state | 1.0%; 1.8%; about 3% |
| tokio and the transport's tasks | about 5% |

The unit of cost is the wake-up. An idle cluster's threads took 50 to 110 µs for each, on a virtual machine with nothing else to do. A loop of `send` and `recv` takes 3.4 µs.

## Changes

| change | reason |
| --- | --- |
| The sender's thread encrypts and writes (`send_all`). | A message woke the task of its link, and from another thread the runtime too. |
| A link's task checks two flags. | Each of its polls also polled a channel and a `Notify`, 0.7% of all CPU. |
| A gateway has one thread, and two further ones write bursts of 1 MiB or more. | Two workers wake each other whenever two tasks are ready. One thread had lost at the peak, where deals were most of its work. |
| A ledger node has one thread for consensus, and one for the other roles. | The same, with as many threads as before. |
| While reads are less than 0.5 ms apart, a thread sleeps that long between polls. | A sleeping thread is not woken by its sockets. [Fixed intervals](block-cost.md#failed-or-not-kept) had gained nothing, because the sleep doubles the wake-ups of sparse traffic. |
| [A collector for advice counters](idle-cost.md#the-collector) | 11,500 messages a second, at any load |

The gateway's poll interval and each link's channel and `Notify` went. No timer came.

## Measurements

`benchmarks/measure.sh` with shorter loads, on 32 idle AMD EPYC vCPUs without AVX-512 and without link-time optimization, in three alternating runs. "Before" is cba3f235.
**"After" also had the own [record layer](#tls-records) and [huge pages for code](#not-kept), which the product lacks.** I estimate those at 3 to 4% of the CPU together.

| load | figure | before | after |
| --- | --- | --- | --- |
| none | cores | 1.57, 1.48, 1.49 | 0.79, 0.76, 0.80 |
| 600/s | CPU for a payment, ms | 19.0, 18.0, 18.1 | 15.3, 14.9, 15.5 |
| | p50, ms | 59, 56, 56 | 57, 56, 58 |
| 20,000/s | CPU for a payment, µs | 1,621, 1,486, 1,520 | 1,448, 1,415, 1,451 |
| | p50, ms | 1,311, 689, 652 | 469, 437, 398 |
| | stolen, s | 3, 4, 3 | 1, 0, 0 |
| 50,000/s offered for 5 s | audited a second | 23,100, 29,200, 27,200 | 30,500, 32,800, 33,000 |
| | stolen, s | 8, 5, 8 | 0, 0, 0 |

20,000/s saturates that machine: every variant below took 24 to 26 cores. Saved CPU then becomes more blocks and a lower latency, so the CPU for a payment understates a gain. The 1.9
cores that 600/s saves would be 95 µs at 20,000/s, with as many blocks.

Each row adds one switch to the row above, at 20,000/s for 7 s. The differences between neighbours are mostly within the noise.

| variant | CPU, µs | p50, ms | context switches, 1,000/s | stolen, s |
| --- | --- | --- | --- | --- |
| before | 1,621, 1,486, 1,520 | 1,311, 689, 652 | 60, 69, 70 | 3, 4, 3 |
| `send_all`, the flags and the record layer | 1,483, 1,424, 1,507 | 891, 365, 556 | 59, 81, 77 | 18, 0, 3 |
| the threads | 1,461, 1,460, 1,477 | 709, 508, 631 | 56, 70, 65 | 9, 0, 3 |
| the collector | 1,472, 1,424, 1,478 | 851, 472, 638 | 50, 66, 62 | 20, 2, 6 |
| huge pages | 1,384, 1,439, 1,479 | 478, 490, 518 | 70, 67, 69 | 0, 0, 1 |
| polls every 0.5 ms | 1,448, 1,415, 1,451 | 469, 437, 398 | 71, 71, 73 | 1, 0, 0 |
| polls every 1.2 ms instead | 1,378, 1,463, 1,417 | 357, 405, 303 | 64, 63, 64 | 1, 1, 0 |

The change of threads took the gateways from 8.0, 8.4 and 8.4 cores to 7.5, 7.8 and 7.6. The interval is 0.5 ms because only that was measured at a low load, where 1.2 ms could add 6 ms to a payment.

## TLS records

rustls copies a record once on sending and twice on receiving, and allocates for each. Its unbuffered interface still does most of that. A record layer of 170 lines on its `kernel` interface needs one copy and no allocation,
and passes a property test against rustls. By the profile it saves about 3% of all CPU. `transport_benchmark` at a load average of 300 could not tell the two apart.

It is [an experiment](../experiments/tls-records) only, because 3% does not pay for security code of our own.

## Not kept

| attempt | result |
| --- | --- |
| [Huge pages for the 38 MB of code](../experiments/huge-code-pages) | Two small clusters that ran at the same time differed by 2.4%, 1.1% and 0%. That does not pay for unsafe code and a linker option. |
| jemalloc with huge pages and 2 arenas, in place of mimalloc | 1,416, 1,389 and 1,377 µs against 1,448, 1,415 and 1,451, in the runs above. They last 7 s on a new cluster, so first page faults may be all of it. It deserves a long run. |
| A second tokio worker that a task blocks until the first is busy | Not built. From tokio's source: tasks that have yielded wait in a list of their worker, and would stall with it. |
| io_uring | Not built. It saves the entry into the kernel, and neither TCP nor the wake-up. |

## Wrong guesses, and what is left

I expected the threads alone to save the 10% of [an earlier trial](large-blocks.md#what-a-small-block-costs), and a quarter of the context switches. They saved about 3% of the CPU and a seventh of the switches.
A busy machine batches by itself: a thread that waits for a processor finds several messages.

At 600/s on a loaded machine, sockets and waits are still 20% of the CPU, tokio and the transport 10%, TLS 4%, and allocation and copies 11%. Outside rustls, no caller of the allocator or of `memcpy` in the links
reaches 0.3%. Fewer messages are the remaining lever: each report and each submission goes to 12 ledger nodes, and each of those answers every holder.
