# Congestion control in bytes

This supersedes the window of [congestion.md](congestion.md).

## Problem

The window started at 4,096 payments, which is 150 MB at size class 12, and never shrank on a refusal. On an uplink of 100 Mbit/s half of a file
was refused. At 20 Mbit/s the retries and the queued deals of refused batches kept the link full for good.

A commitment cannot be taken back, and its shares must arrive within 3 s of its ordering. So the first window must fit the slowest supported link,
and a member that sends 4,700 payments a second at a round trip of 100 ms needs 30 times as much at once.

## Options

Only the last was built. The figures of the others are computed.

| option | why not |
| --- | --- |
| Slow start by doubling | 5 rounds of 0.65 s for that member. |
| Commit optimistically, and deal what the link allows | The rest is refused. Each refusal costs 16 in the ledger's throttle, and looks like a discarded draw. |
| Delivery rate, as in BBR | It grows only 5-fold in a round at 100 ms. Subtracting the round trips from its interval overestimates a busy link. |
| Probe with padding before the first batch | On a cold TCP connection it measures TCP's slow start, and a token bucket passes it at line rate. |
| Acknowledge every deal | Two more messages for each holder and batch, on the main path. |
| One batch's bytes over its queueing delay | Chosen. It is a lower bound of the link's rate, and opens the window up to 33-fold in a round. |

## What failed, and wrong guesses

- **Growth from each batch's own delay.** A small batch that was ordered just before a large one finished had a short delay and a large load.
  It opened the window from 4.1 to 5.4 MB at 20 Mbit/s, which is 2.2 s of queue. A batch now inherits the worst delay that was seen during its life.
- **Waiting for refused deals to drain.** The first version kept their bytes in flight until a ping returned. After a drop from 1,000 to 20 Mbit/s that
  takes 50 s (computed), and most of it is in the kernel's buffers. Aborting the connections raised a file at 4 Mbit/s from 66% to 80% of the link
  in the simulator, together with the lower bound of the next item.
- **One minimum for the window.** At 256 KiB, delay from stalled processes would throttle a fast link, and a dead link would keep payments pending for ever.
  Delay now lowers it to 2 MiB, and only a timeout that pings have confirmed goes down to one payment.
- **The client.** `submit` kept 2,048 payments in flight whenever they took over 1 s, which at 100 ms they always do. Its target is now 3 times the least latency.

## Results

In the simulator, with 10 firms and size class 12, the shares' part of the link's capacity over a whole file, before the changes above. No attempt was refused.

| Mbit/s | payments | round trip of 0 or 30 ms | 100 ms |
| --- | --- | --- | --- |
| 20 | 1,500 | 92% | 89% |
| 100 | 4,000 | 93% | 85% |
| 1,000 | 20,000 | 87% | 77%, of 6.4 s |

The slowest verdict of each 100 ms, in ms, for one cold gateway with 4,700 payments a second on an unlimited link:

| round trip | start, old | start, new | steady, both | after a pause of all auditors for 1 s |
| --- | --- | --- | --- | --- |
| 0 | 170 | 170 | 120 | within 60 ms of the old |
| 30 | 360 | 450, for 0.2 s | 290 | the same |
| 100 | 900 | 1,340, and above 960 for 0.9 s | 870 | the same |

That one round at the start, and after idleness, is the price of refusing nothing on a slow link.

On real processes, with `tc htb`, 10 firms, a list of 100,000 keys and `curlew submit --wait`. Other work kept the 32 cores at the load shown,
so every figure is a lower bound. Each figure is one run, the link's bytes include all headers and retransmissions, and no payment was refused in any.

| uplink, Mbit/s | round trip, ms | payments | refused attempts | link busy | load |
| --- | --- | --- | --- | --- | --- |
| 20 | 0; 100 | 2,000 | 0 | 98%; 96% | 71; 107 |
| 100 | 0; 100; 100 | 8,000 | 0 | 94%; 99%; 71% | 90; 36; 144 |
| 1,000 | 0; 0; 100 | 60,000; 60,000; 80,000 | 0 | 96%; 95%; 96% | 20; 21; 22 |
| 1,000 | 0; 100 | 50,000; 60,000 | 0 | 55%; 48% | 82; 137 |
| 1,000, and 20 after 2 s | 0 | 8,000 | 1,658 | acceptances resumed within 6 s | 91 |
| 20, with a bucket of 10 MB | 0 | 3,000 | 2,204 | 48 s, against 46 s without the bucket (computed) | 43 |

At a load of 214 the first version used 77% of 20 Mbit/s and 47% of 100. Other members' verdicts then took 1 s too, and the controller
takes that delay for a queue.

## The link's share on processes

One `curlew submit --wait` at size class 12, with 10 firms and 400,000 listed identifiers, in a network namespace. `tc htb` limits all that the gateway sends to other nodes,
with an MTU of 1,500, no segmentation offload, a queue of about 100 ms and no added delay. The share is the link's bytes over its capacity for the command's whole run, start and last verdict included.
Each row has 3 runs, at commit 5a20d380, or at 1cec3391 for 1,000 Mbit/s. Every payment passed, and no attempt was refused.

| uplink, Mbit/s | payments | time, s | share of the link | KB a payment | packets dropped | load on 32 cores |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 3,000 | 35.0 to 35.5 | 98.8 to 99.2% | 28.9 to 29.4 | 0.8 to 1.2% | 32 to 88 |
| 100 | 15,000 | 32.0 to 32.5 | 97.0 to 97.5% | 25.9 to 26.4 | 0.1 to 0.2% | 39 to 98 |
| 1,000 | 100,000 | 29.8 to 30.1 | [70.1 to 70.7%](#the-70-came-from-the-measurement) | 26.1 to 26.6 | 0% | 5 to 9, otherwise idle |

A busy link could be one of retransmissions. Counting only the lowest 25.9 KB for each payment, the share at 20 Mbit/s is still 87%.

With 4 of 10 ledger nodes paused for 15 s, from 10 s after the start, the same files took 49.7 to 50.1 s, 47.0 to 47.7 s and 45.3 to 45.6 s in 3 runs each. So the stall costs its own
length, and again no attempt was refused.

### The 70% came from the measurement

The script turned segmentation offload off (`ip link set lo mtu 1500 gso_max_segs 1`). On a loopback device, the sending thread then runs the filter, the shaper and the receiver's TCP
for each of 83,000 packets a second. Once a socket has blocked, its link's task [continues the writing](../crates/curlew-transport/src/connection.rs), on the gateway's one thread.
On a busy machine, that thread ran or waited for a core without a pause for seconds at a time, about half each, while the shaper's queue was empty. `perf` put 61% of it in `writev`, and 4% in encryption.

With `gso_max_segs 44`, the kernel handles up to 64 KB as one packet, and the shaper still counts each segment's headers. These are 3 alternating runs of each row with one executable
(33133c6e), 100,000 payments and 1,000 Mbit/s. Other work kept the 32 cores at a load of 50 to 87, and each node had its own session for the scheduler. Stolen time was not recorded.
No packet was dropped, and no attempt was refused.

| segments a packet | `thread_count` | time, s | share of the link | KB a payment | the one thread's system time, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | 31.9; 34.5; 36.2 | 73.6; 66.1; 63.6% | 28.5 to 29.3 | 12.8 to 16.4 |
| 1 | 4 | 26.7; 26.3; 26.6 | 93.8; 94.5; 92.6% | 30.7 to 31.3 | |
| 44 | 1 | 21.6; 21.9; 21.8 | **94.6; 94.2; 94.3%** | 25.6 to 25.8 | 0.9 to 1.1 |

**The goal of 80% is met with offload**, at 4,600 payments a second, and no code changed. One more pair at 1763ee8a, with all nodes in one session, gave 96.6% in 21.1 s with offload and 61.5% in 37.5 s without.
Four threads fill the link without offload, but with more bytes for each payment: at 25.6 KB, their share is 77 to 78%.

The other suspects:

- **The shaper.** Ten plain TCP senders, each on its own thread and without offload, carried 95.8 to 97.4% of its rate with its burst of 32 KB, and 98.9 to 100.1% with 1,250 KB, in 3 runs each.
- **The start.** The first verdict came after 0.8 s.
- **The command's window, the backoff, the admission and the congestion window.** They are the same in all rows. A traced run with offload had 207 responses with 429 in 13.5 s, and the link was at
  96% or more in 43 of the 47 samples after the first verdict.

Not measured: a physical network interface, and the runs with offload or the profile on an idle machine.

## State

Came: one record for each undecided batch, a round trip for each auditor, the messages `Ping` and `Pong`, and no timer beyond the tick and the
submission's. Went: the window in payments and its path estimate. The bytes of submissions (3% at class 12) and of substitutes' deals are not
counted; they act through the delay.

## Refusals in an outage

The first version shrank the window for every batch that ran into the deadline. With 5 of 10 auditors stopped, a file of 600 payments then took 57 s to be refused, against 10 s in 0.3.0.
A batch with fewer than 6 connected holders, whose pings were answered, now doubles the window instead: 18 s. Each figure is one run on a busy machine.
