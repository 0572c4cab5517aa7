# What an auditor costs besides the proof

This continues [block-cost.md](block-cost.md), [relay.md](relay.md) and [transport.md](transport.md).

## Problem

On 32 vCPUs the 60 auditors used 482 µs for each payment at 20,000/s and 229 µs at 46,000/s. With
about 12.5 and 4 blocks a second, that fits 7.8 ms for each auditor and block, plus 187 µs for each
payment. At 20,000/s, three fifths of their CPU was therefore the cost of blocks.

## Method

Most figures are from all 112 processes on an 8-vCPU AMD EPYC virtual machine, at 3,000/s with 300 ms
blocks. Those blocks have about half the payments of a block at 20,000/s, and that machine is as busy as
the large one. It exaggerates whatever depends on a fixed number of milliseconds, so
[the large machine](#the-large-machine) has the last word. Its host added noise of about 10%, and once 20%.

## Roofline

With cold caches, a `send` costs about 36 µs in the kernel, which includes the receiver's TCP input, and
each send or receive about 15 µs in TLS and the event loop. So an auditor's block costs what its messages
cost.

| for each auditor and block | needed | before | after |
| --- | --- | --- | --- |
| sends: 11 of answers and 8 of votes as a relay's share, 2 to its relay, 2 for each report | 25 | about 76 | about 27 |
| receives: 35 deals, 11 of answers, 7 from the ledger, 2 as a relay | 55 | about 70 | about 48, some with 2 messages |
| `epoll_wait` | a few | about 45 | about 11 |
| commits | 1 | about 10 | 1 to 3 by design; not counted |

The counts are system calls in 1.3 s of one run each. Deals are the floor: one message for each member
with a batch. For each payment the floor is 7 receptions of about 2.4 KB, with a kernel copy and AES-GCM
each, about 10 µs together.

## Changes

Each row turns one change off. Three alternating runs, µs of the auditors' CPU per
payment:

| build | auditors | all processes |
| --- | --- | --- |
| before (runs of an earlier series) | 1,028; 1,074; 1,065 | 2,305; 2,429; 2,344 |
| after; it also has the shorter proof, and the gateway's and the store's changes | 598; 625; 646 | 1,720; 1,774; 1,827 |
| without lingers that follow the block interval | 715; 792; 802 | 1,952; 2,138; 2,167 |
| without groups of deals | 835; 677; 686 | 2,188; 1,838; 1,880 |
| without the poll interval | 712; 722; 739 | 1,827; 1,888; 1,929 |
| with [inbound relays](relay.md#inbound-relays), which firms of 5 do not use | 647; 632; 687 | 1,867; 1,855; 1,990 |

**Lingers that follow the block interval.** The relay had shown no gain, and the count of sends explains
it: under load a firm's auditors are more than 6 ms apart, so the relay sent each one's answers on alone,
which is the mesh plus a hop. A longer linger is nearly free. It ends when all senders have contributed,
and a verdict needs only the 4 fastest firms.

**Groups of deals.** The first deal of a block started a commit and a report of its own, and commits
followed each other as fast as the disk allowed, although reports are 20 ms apart. Now verified deals
wait for the block's other deals, at the pace of ledger entries, and the report follows the commit at once.
An auditor does not know which small batches have a seat for it without drawing every committee, which
would make its cost grow with the network's rate. It uses the expected number instead. Nothing is
acknowledged before it is durable, and a group is handed to the store before the next block's events.

**The poll interval.** A busy auditor sleeps on a timer between polls, so senders do not wake it. An
earlier attempt with a fixed 1 ms had failed: messages are more than 1 ms apart. The interval is 5 ms at
20,000/s and zero after a small block.

The poll interval also caused a regression. With 300 ms blocks the interval exceeded the 15 ms that a block waits for
confirmations, and pairings were about 7% of the main thread. That timeout now includes two intervals.

**Answers.** Each goes to the next 5 seats and not to all 6, so any 2 silent holders still cause no
request. Positions are differences, so an answer takes 33 bytes and not 37, or 39 on a long ledger.

With that timeout, the shorter answers and further changes to the proof and the store, one run had 406 µs.

## The large machine

One binary on 32 vCPUs without AVX-512, at 20,000/s for 10 s with 80 ms blocks. "Off" has the fixed
lingers, no groups of deals, no poll interval and 6 recipients; it still stores deals at the pace of
entries, so it understates the gain. A star marks a run in which the host took more than 1 processor.

| setting | auditors, µs | all processes, µs | p99, ms |
| --- | --- | --- | --- |
| off | 407*; 347*; 327 | 946*; 833*; 788 | 435*; 336*; 287 |
| on | 292*; 272; 268 | 757*; 708; 700 | 349*; 289; 275 |
| no poll interval | 296 | 740 | 321 |
| 8 polls a block, not 16 | 275 | 733 | 368 |
| deals wait a sixth, or half, of a block and not a third | 269; 273 | 700; 714 | 328; 278 |
| relays wait half a block, not a quarter | 284* | 741* | 333* |
| 6 recipients of an answer | 290*; 276 | 750*; 715 | 323*; 285 |

The median was 212 to 225 ms in all but two runs (244 ms: the first, and the one with 8 polls), so the
lingers cost no measurable latency. Context switches fell from about 100,000 to 82,000 a second. The
auditors sent 2,425 bytes a payment, against 2,655 with 6 recipients. The fractions are not sensitive.

With 80,000/s offered, "on" audited 72,600/s at 174 µs in the auditors, and "off" 45,000/s at 248 µs. That is one
run each, both disturbed, with the data in memory.

## What is left

The main thread at 15,500/s in batches of 512, where it is 73% of an auditor's 167 µs:

| part | share |
| --- | --- |
| verifying shares | 43% |
| system calls for sockets | 9% |
| TLS, AES-GCM and framing | 11% |
| answers: decoding, routing, checking, interpolating | 11% |
| the event loop, its timers and reports | 8% |
| records for the store | 5% |
| Merkle paths, leaves and draws | 4% |

No single function outside the proof is above 2%, apart from `memcpy`.

## Retransmission in a large network

With 1,008 auditors, 42 on a machine, 10,000/s collapsed from the packet rate. Four causes were in this
part:

| cause | change |
| --- | --- |
| The retry timer started at the deal. When the ledger was slow, even first answers and votes bypassed the relay. | That timer starts at the acceptance. |
| Every holder repeated its answers to every other until the ledger recorded the verdict. | Only a holder without the outcome retries, with a request. |
| Keepalive probes every 2 s, on 44,000 connections a machine. | The time grows with the square of the number of peers, up to 30 s. |
| Each one-way message cost a heartbeat within 1 s, and a timer wake-up at both ends. | A heartbeat answers 3 s of messages, and an endpoint's connections share one tick. |

A request is safe because the reply is what the requester was already due: a holder answers only another
holder, and only for a transaction that was accepted under its own proof root. Any 4 honest holders still
finish, because each one that lacks an answer keeps asking the other 6 directly. It costs one more
one-way delay than a repetition did. A paused peer is now detected after 5 to 6 s, not 4 to 5.

## Failed or not built

| idea | result |
| --- | --- |
| CUBIC in place of BBR, whose pacing uses timers | 1,009 against 1,028 and 1,074 µs; within the noise |
| AES-128-GCM | It was already the only suite. The cipher is 2% of the main thread. |
| rustls's unbuffered API | From its source at 0.23: it saves one copy on receiving and adds one on sending. Copies in rustls are about 3% of the main thread. Not built. |
| a record layer of our own on extracted keys | It would save those 3%, and replace the reviewed part of TLS. Not built. |
| deals through the firm's relay | 480 messages a block and not 2,400, but nearly twice the bytes, and a relay would see or re-encrypt its firm's shares. Not built. |
| votes reach the ledger with the next acknowledgements | One entry fewer for each auditor and block, but listings would often take a further block. Not built. |
| answers to 4 seats | Two silent holders would cause a request for two thirds of their pairs. Not built. |
| the ledger checks a holder's commitments, so deals need no path to the commitment root | 0.55 KB a payment. Holders would store shares that nothing ties to the ledger yet, and the ledger would keep every leaf. Not built. |

**Wrong guess.** I expected work that every auditor does for every transaction of the network. There is
none: an auditor draws only the committees of the shares that it is sent, and a block has a few events
for each batch.
