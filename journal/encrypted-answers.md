# Encrypted answers

## Problem

A holder waited for 9 receipts, then sent its answers, and then waited for 3 others. A trace on 17 machines put that last
hop at 21 ms of 299. It cannot simply come earlier: two firms that learn an outcome before they acknowledge can refuse by outcome.

## Options

| option | verdict |
| --- | --- |
| answer after seeing 6 acknowledgements | It computes the outcome of a transaction whose seventh seat is never verified. Not built. |
| the dealer releases a key | 960 more messages a block. Not built. |
| holders vote on a masked outcome | It saves a further hop, but changes the proof and the certificate. Not built. |
| holders encrypt, and witnesses hold shares of a key for each batch | Built (002a2ea). |
| the same with one key for a report's batches of a lane | Chosen. |

The threshold of the key is the quorum of receipts, and a share leaves only after the witness's log write. A key is thus
known only when every transaction under it is certain to be accepted. Plain answers still follow, so a false share or a
member with a stuck batch costs the gain and nothing else.

## Numbers

With a key for each batch and 60,000-byte packets, evaluation fell from 23 to 7 ms. With 1,500-byte packets it stayed at 20 to 31, and
alternating turns showed no gain: medians of 306, 349, 351 and 365 ms against 335, 352, 355 and 330 without. Each receipt had grown by 8 KB.
The wrong guess was that those bytes were free.

With one key, evaluation took 8 ms with 1,500-byte packets, although 37% of the shares still needed plain answers on those busy
hosts. At 20,000/s, alternating turns gave medians of 280, 255 and 242 ms against 291, 268 and 251.

## One key from the dealer

[A key for each holder and batch](latency-tail.md#one-answer-key-for-each-batch) took the links from 34.5 to 36.3 KB a payment. A batch had 144 deposits and 1,728 released shares.

| option | verdict |
| --- | --- |
| release only the shares that a holder needs, and deposit no root | About a third of those bytes (computed). Not enough. |
| shares of 8 bytes in a ramp scheme | 8 witnesses would leave only 61 bits of the key. Not built. |
| the dealer encrypts the answers itself | It would also remove the messages between holders, about 1% of the CPU. But no holder's answer would be checked in normal operation, and about 20 fault tests stop verdicts by dropping those messages. Not built. |
| the dealer chooses the key, and gives each holder a hash of it | Chosen. The deposits leave in the write of the submission, so no segment and no wake-up came. |

The privacy argument is the same, because it only ever protected an honest dealer. The binding to the proof root went, since such a dealer has one root. The ledger orders a submission once and whole, so a key belongs to one batch.
The simulator had no invariant for this secrecy. It has one now, which fails with a threshold of 1.

Bytes for each payment at 20,000/s by the tag of each frame, for 9f8d91be and the same with this change. The builds had temporary counters and no LTO, and ran in turn on 32 idle AMD EPYC vCPUs.

| | before | after |
| --- | --- | --- |
| deals | 26,660, 26,975, 26,962 | 26,985, 26,987, 26,986 |
| deals to substitutes | 3,183, 256, 389 | 176, 171, 222 |
| entries; blocks | about 1,600; 1,550 | the same |
| encrypted answers; announcements; checkpoints | 925; about 780; 790 | the same |
| **releases** | 616, 1,344, 1,318 | 125, 125, 125 |
| **deposits** | 161, 336, 330 | 23, 23, 23 |
| receipts; votes to gateways | about 275; 180 | the same |
| plain answers | 828, 49, 78 | 49, 60, 58 |
| all links | 40,655, 36,961, 37,191 | 35,495, 35,454, 35,243 |
| CPU, µs | 1,348, 1,132, 1,176 | 1,105, 1,110, 1,079 |
| p50; p99, ms | 761, 122, 135; 1,527, 229, 294 | 117, 119, 115; 201, 180, 184 |
| stolen, s | 27, 0, 4 | 0, 0, 0 |

Only the second pair has equal stolen time: 1.5 KB and 2% of the CPU. Plain answers did not rise, so 256 deposits a process suffice. The release build of the change had 34,018, 33,906 and 34,060 bytes,
870, 839 and 864 µs, and a p50 of 91 to 94 ms. Its load followed one at 580/s, and it had no baseline in that turn.

A holder's key and a batch's first sequence number came. The witnesses' early deposits and the shares by holder went.
