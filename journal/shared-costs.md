# The auditors' CPU, and the costs that all roles share

This continues [link-cost.md](link-cost.md) and [auditor-cost.md](auditor-cost.md). The goal was half of the auditors' CPU. **It is missed:** the changes save about a tenth of it.

## Problem

At 20,000/s and a round trip of 30 ms, a payment took 1,230 µs on 32 AMD EPYC vCPUs without AVX-512 and without LTO, and the auditors 390 to 480 of those. The machine was near saturation.
These are µs for each payment by `perf`, from five runs of 3c16ebf2's code:

| part of an auditor | user | kernel | part of all roles | µs |
| --- | --- | --- | --- | --- |
| main thread | 290 | 86 | `memmove` | 83 |
| commits | 17 | 21 | wake-ups, context switches and interrupts | 78 |
| rounds of the store | 8 | 19 | the allocator | 65 |
| checkpoints | 15 | 8 | SHA-256 | 41 |
| scrub | 2 | 2 | AES-GCM | 31 |

The left half is from the slowest run. No function of the main thread has over 6% of the auditors' time. By a count in [shared-messages.md](shared-messages.md#roofline), the proof needs about 55 µs at
the dealer and 7 holders together. With TLS, one copy and a commit for each lane, I estimate the auditors' floor at 100 µs.

A block had about 7,000 TCP segments with data. The auditors' part in the calmest run:

| for each block | messages | bytes for each payment |
| --- | --- | --- |
| reports, to 12 ledger nodes | 721 | 505 |
| votes to gateways | 514 | 142 |
| deals; to substitutes | 465; 31 | 26,801; 596 |
| receipts, with the releases of keys | 350 | 327 |
| plain answers; encrypted ones | 340; 312 | 1,049; 926 |
| confirmations; blocks, both also to gateways | 284; 209 | 8; 1,508 |
| heartbeats | 170 | 0 |

A class of 480 messages costs about 15 µs (computed), so no single class is worth a change of the protocol. Substitutes took 2% of the deals' bytes, and 5 to 10% while the host withheld 1.5 to 3 cores.

## Method

Runs differed by more than most changes gain. So [all nodes switch each change in random windows of 2 s](../experiments/switched-windows), and a least-squares fit gives its effect with a standard error.
A backlog outlasts a window, so the errors are too small, above all for latencies. Saved CPU also becomes more blocks within a window.

## Results

The first series is one run of 65 windows without stolen time. The second is five runs of 33 windows on another host, which withheld 3.0, 2.9, 1.5, 0.6 and 1.9 cores. Its first run fell behind, and
28,222 verdicts missed the timeout of 15 s. No verdict was wrong.

| change | series | all nodes, µs | auditors, µs | p50, ms | each run, µs | kept |
| --- | --- | --- | --- | --- | --- | --- |
| `SCHED_BATCH` | 1 | −55 ± 14 | −31 ± 13 | −60 ± 47 | | |
| | 2 | −29 ± 8 | −13 ± 6 | +9 ± 52 | −30, −17, −47, −27, −30 | yes |
| polls every 1.5 ms | 1 | −52 ± 15 | −39 ± 14 | −117 ± 51 | | |
| polls every 0.5 to 2 ms, by the lateness of sleeps | 2 | −10 ± 9 | −23 ± 8 | −150 ± 64 | +32, −24, −24, −33, −3 | yes |
| and up to 4 ms | 2 | +3 ± 11 | −12 ± 9 | +41 ± 75 | +15, −4, +22, −10, −10 | |
| jemalloc | 2 | −14 ± 9 | −11 ± 7 | −121 ± 62 | −14, +30, −17, −20, −32 | |
| a LIFO cache for each thread, in front of mimalloc | 2 | −24 ± 10 | −13 ± 8 | −120 ± 71 | +6, −8, −30, −48, −49 | |
| a pairing waits for the round's other frames | 2 | −14 ± 8 | −6 ± 6 | −24 ± 54 | −8, −38, −5, +7, −30 | |
| CUBIC in place of BBR | 1 | −12 ± 14 | −15 ± 13 | −39 ± 47 | | |
| no quick acknowledgements | 1 | +4 ± 15 | −4 ± 14 | +49 ± 51 | | |
| auditors not bound to processors | 1 | +26 ± 14 | +1 ± 12 | −22 ± 47 | | |

- **Scheduling.** A woken thread no longer preempts a running one, which removes a sixth of the context switches. At 400/s, in one run of 25 windows, the p50 of 211 ms changed by +0.4 ± 1.7 ms, and the p99 of 241 by +4.
- **The poll interval.** A fixed 1.5 ms would delay every hop of an idle machine. The interval is three times the mean lateness of the last 16 sleeps, and a sleep counts for at most 2 ms, so one pause of a host
  changes nothing. Much of the gain became 1.4 more blocks a second, on 14. At 400/s the p50 changed by +0.4 ± 1.7 ms.
- **Allocators.** mimalloc reuses a freed block only after the rest of its page, when it is cold. jemalloc's gain is within the noise, and at 400/s it took 7 ± 4% more CPU. The cache may gain 2%, but it is an allocator of our own. Its
  baseline also paid for the switch. mimalloc already has huge pages, and zeroing pages takes 2 µs, so purging is no longer a cost.

Both kept changes gain only where threads compete for processors. One mean for each thread came, and no timer.

## AES-GCM

aws-lc uses VAES only with AVX-512, and ring also with AVX2. These are mean µs to send and to receive a message through rustls in memory, in 600 alternating repetitions on an EPYC with AVX-512. The lower
rows hide AVX-512 from aws-lc by `OPENSSL_ia32cap`.

| AVX-512 | implementation | 300 bytes | 3 KB | 120 KB | 120 KB in records of 4 KB |
| --- | --- | --- | --- | --- | --- |
| yes | aws-lc | 4.1 | 5.6 | 38 | 52 |
| | ring | 3.6 | 5.2 | 50 | 61 |
| no | aws-lc | 5.2 | 8.2 | 134 | 149 |
| | ring | 4.5 | 6.1 | 75 | 87 |

So the processor selects the implementation. By the profile that saves about 12 µs a payment without AVX-512. Whole runs could not resolve it: 1,183 and 1,229 µs against 1,212, 1,220 and 1,210.
The store keeps aws-lc, which erases its keys. rustls's unbuffered interface saves one copy on receiving and adds two on sending, and [our own record layer](link-cost.md#tls-records) stays rejected.

## Pairings

Auditors verified about 80 block signatures a second at 400/s on an idle machine, and 120 at 20,000/s. Their own firm's copy of a block precedes the other confirmations by a one-way delay, and a holder with an unaccepted
share waited only 15 ms. Since [witnesses](witnessed-acceptance.md) it needs no block for that, so it now waits like an idle auditor, for up to 100 ms.

On a busy machine, 36 auditors at 200/s and 30 ms then took 697 pairings instead of 1,608, in six alternating windows of 5 s each. That is about 0.07 cores for the default cluster (computed).
The rest have a deal that waits for its block.

## Wrong guesses, and what is left

- I first blamed the pairings on the order of reads. Deferring them to the end of a round removed about a fifth at saturation, or 2 µs. Keeping later blocks behind an unconfirmed one removed none, and made an auditor with too few confirmations fall behind.
- I expected small TLS records to avoid the growth of rustls's buffer. They cost more than it.

| not built | estimate |
| --- | --- |
| witnesses forward the votes to the gateway, and holders send them only on a retry | 15 to 25 µs; a gateway would lose its votes in a ledger stall |
| ledger nodes send the blocks after a lane's in groups | 10 µs |
| a settled batch reaches the vault without being encoded and decoded | 5 µs |
| two SHA-256 streams at once in a holder's checks | 6 µs |
| profile-guided optimization | unknown, and perhaps the largest for so flat a profile; it needs a second build |

Checkpoints at 100,000/s were not measured here.
