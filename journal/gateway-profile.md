# Where a gateway's CPU goes at 12 keys

This continues [gateway-cost.md](gateway-cost.md) and [proof-format-4.md](proof-format-4.md). The goal was half of the 40 gateways' CPU for a payment. **It is missed by far:**
the gain is about 4%, which the network's total does not show. No timer, state, message or format came or went, and every commitment and proof is the same as before.

## Profile and roofline

The default cluster at 20,000/s with 400,000 listed keys, on 32 AMD EPYC vCPUs without AVX-512, and without link-time optimization. That host was saturated, and took 1,280 to 1,500 µs
for a payment where others take 974. The parts are from `perf record -a -g` with frame pointers, scaled to the gateways' CPU time. They are the means of two runs of 0be3b2ee.

| part | µs | grows with |
| --- | --- | --- |
| commit, prove, encode the deals | 45, 55, 9 | payments |
| encrypt and send | 44 | mostly the 27 KB of a payment |
| screening keys; JSON, validation and tags; admission and the lookup | 25; 18; 9 | payments |
| HTTP/2 and the router | 24 | requests |
| the scan of the list | 29 | blocks |
| receive, `epoll_wait`, the driver's loop | 16, 14, 22 | messages |
| vote signatures; votes and receipts | 13; 8 | blocks |
| decode and index blocks, with flushes | 40 | blocks, and the members in each |
| stacks that `perf` did not resolve | 71 | In a later profile, 26 were `send` and `recv`, and at least 5 the beacon's arithmetic. |

The parts that grow with payments come to at least 205 of 465 µs, without HTTP. Half would therefore need almost no work for a block or a message, unless the proof shrinks, and 4 explicit shares are its floor.
In a profile of the proof, no function of ours has more than 9%. The rest is mostly cache misses: 112 processes share the caches, and each wakes for a few messages at a time.

## Changes

Three alternating runs on that host. "After" lacks the scan's AVX2 kernel and the AES-NI path, which followed from this profile. No verdict was wrong or missing.

| load | figure | before | after |
| --- | --- | --- | --- |
| 20,000/s for 7 s | gateways, µs | 468, 465, 464 | 442, 462, 444 |
| | all processes, µs | 1,496, 1,278, 1,415 | 1,400, 1,428, 1,423 |
| | p50, ms | 742, 135, 403 | 460, 474, 529 |
| | stolen, s | 0, 0, 0 | 0, 1, 2 |
| the same for 6 s with 1,000,000 listed keys | gateways, µs | 510, 509, 512 | 491, 504, 497 |
| | all processes, µs | 1,448, 1,447, 1,459 | 1,426, 1,467, 1,439 |
| 580/s for 3 s | gateways, cores | 2.83, 2.70, 2.73 | 2.65, 2.66, 2.82 |
| | p50, ms | 55, 53, 54 | 53, 54, 55 |

The longer list adds 9 to 12% to the gateways. The totals hide most of that, since a saturated network makes fewer blocks.

The final set of changes against 02a80935, on another such host, at 20,000/s for 7 s with a round trip of 30 ms. At most 1 s was stolen in a run.

| figure | before | after |
| --- | --- | --- |
| gateways, µs | 490, 490, 486 | 466, 473, 473 |
| all processes, µs | 1,448, 1,407, 1,296 | 1,411, 1,289, 1,308 |
| p50; p99, ms | 761, 576, 348; 1,303, 1,057, 489 | 706, 345, 380; 1,320, 444, 620 |
| the scan, µs | 10.6, 24.6, 16.6 | 16.7, 17.0, 16.8 |
| the index's events, writes and flushes, µs | 15.9, 27.2, 25.3 | 24.9, 24.8, 25.9 |

The last two rows depend on the number of blocks, which differed between the runs. By the beacon's part, the first and third runs before had the fewest.

Each change's own part in the first comparison's profiles, in µs for a payment. The first run was the machine's first, with a quarter of its time in page faults and with long blocks.

| change | part | before | after |
| --- | --- | --- | --- |
| New ids are looked up in the cached filters, without another thread. | validation, the lookup and the pool's threads | 35.5, 37.4, 39.2 | 30.6, 29.7, 28.4 |
| Index rows take one allocation, and cached records are boxed. | events, writes and flushes | 17.2, 24.1, 24.4 | 20.4, 19.3, 18.5 |
| The follower keeps each node's greatest confirmed height. | `has_reached` | 0.9, 1.4, 1.4 | 0.5, 0.8, 0.5 |

The crate's benchmark on a busy Zen 5, with a bundle of 24. The other instruction sets were forced by a temporary switch. Cells are the best, the median and the worst of 7 alternating runs, in µs.

| change | figure | before | after |
| --- | --- | --- | --- |
| Rows of whole cache lines, and weights that are split once | dealer's scan, IFMA | 339, 644, 1,148 | 214, 289, 365 |
| | the same with AVX2 | 407, 682, 932 | 258, 416, 597 |
| | the same with 1,000,000 keys | 1,033, 1,136, 1,923 | 600, 682, 1,257 |
| | holder's scan, AVX2 | 111, 192, 250 | 83, 125, 183 |
| AES-NI for processors without VAES | a payment, with its 7 holders | 154, 181, 243 | 99, 131, 174 |

With IFMA, packing without masks took a payment from 96 to 89 µs in the best of 31 runs, and from 143 to 137 in the median. Equal code differed by up to 8% in those runs, so this is weak evidence.

**Masked loads defeat the prefetcher of Zen 5.** A scan of 3.2 MB in C took 195 µs from the cache, 990 from memory with a mask on each load, and 196 without. Reading alone takes 125 to 140.

## Failed, or not built

| idea | result |
| --- | --- |
| Short messages shared in scalar code, an erasure with `fill`, and a reused buffer (5fbd0e3f) | Their symbols had 11% of the dealer's profile, but the cluster took 109, 108 and 109 µs for 121, 108 and 111, and the benchmark 89.8 for 88.6 at best. Reverted. |
| Fewer bounds checks and reductions in the division by a key, the slots' rounds and the extrapolation | 18,000 fewer instructions by callgrind, but `commit` took 33 µs for 28.5 at best. The division's new loop was the cause. Dropped. |
| No scan in each block | Not found. Every sumcheck round after the first needs the table folded over all buckets, and ρ must follow the commitment. |
| Verdicts from vote receipts that name the outcomes, and no votes to the gateway | The largest item left: 12 messages and about 9 signatures for each batch, about 35 µs by the profile. A gateway would serve a verdict whose signatures it lacks, so a provisional certificate in a stall would depend on a witness. Late auditors are also recognized by their votes. |
| The same votes, with their signatures checked only when the ledger is late | 13 µs, with the same question about certificates. |
| One index record for a block | The writes are 7 µs now. Readers need the rows of unsettled batches, so a record would need an overlay of its own. |
| One submission for a block, timed for the proposal | A gateway sees a block about two intervals after its proposal, so I expect its prediction to be poor under load. A miss costs a whole block. |
| A cache of screening keys by party | At most 25 µs. It keeps parties in memory after their payments, and its gain would come from the load generator's skew. |

## Wrong guesses

- I tuned the scan for AVX-512 first. The benchmark's host had none, so that turn showed almost nothing of it.
- Pairings took 3.5% of the gateways on a machine with a load above 100, where confirmations come late. On the idle host they took under 0.5%.
