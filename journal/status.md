# Status of release 0.4.0

The baseline is 05534e60, release 0.3.0. Every figure is for 12 keys a payment and 400,000 listed keys.

## Targets

Commit 1ec0b8c4 against the baseline, on one machine of 32 cores. [The runs](cost-at-12-keys.md) have the method and the stolen time. Nothing was measured on separate machines.

| target | goal | baseline | now |
| --- | --- | --- | --- |
| p99 at 20,000/s and an emulated 30 ms, in two runs with at most 2 s stolen | 250 ms | 1,191 and 1,210 ms | 663 and 910 ms |
| p50 at 400/s and 30 ms | 210 ms | 298 ms | 298 ms |
| p99 with slow, down and lying firms | 1.25 times | | not measured |
| CPU for a payment at 20,000/s, median | half | 1,420 µs | 1,215 µs |
| bytes on all links, median | 35 KB | 54.1 KB | 39.5 KB |
| idle network, median | 0.3 cores | 1.56 | 1.27 |
| 100,000/s; ten years of history; rolling upgrades | | | not started |
| the README's first command, one run | 2 minutes | 5 to 8 minutes, by a review | 98 s, with the dependencies downloaded |

The bottleneck at 20,000/s is CPU: the load takes about 24 of the 32 cores, so any stolen time shows in the tail. At low load it is the 13 one-way delays.

## Open

| area | next steps |
| --- | --- |
| faults | [Nine known issues](../docs/known-issues.md). K1 and K2 are unmarked wrong passes, and K7 loses data after a forbidden copy, so they come before further speed work. [Leads](testers-0.4.0.md#leads-not-confirmed). |
| latency | Land [vote receipts](vote-receipts.md#remaining-steps) once their flush is measured. Slow firms do not leave the draw or the leader schedule. No `diagnose`, and no "busy hosts" mode. A cold gateway [needs one round](congestion-control.md) to open its window. The archiver's export and the checkpoints' scans are not paced. |
| cost | The work for each block is almost untouched: messages, signatures, consensus, and the scan of the list. Substitutes verify 6 to 9% of the shares at saturation without a fault. Key derivation takes about 24 µs. Overload is still controlled by count. |
| upgrades | [Protocol versions](protocol-versions.md) and the fixtures of 0.3.0 exist. Negotiation, skippable events, the motions, the state digest, `next-protocol` and the beacon key's index do not. The recordings catch 131 of 158 inverted version checks. About 30 replicated timeouts are outside the table. |
| structure | The gateway [is split](gateway-parts.md), with import cycles left inside `replicas/` and `verdict_durability/`. Not done: `ReadView`, the manual's grouping and cut (84,000 words), this journal's index, the Debian package. |
| volume, voids, evidence | Not started, apart from [bounded recounts](holder-recounts.md). |
| final check | The recorder and checker are not in the repository. Histories were checked only at low rates. Of 150 new seeds in each mode, one fails (K9). The README's figures on separate machines are those of 0.2.0. |

A change of the protocol redraws every simulated committee. Run `jobs`, `scenarios` and `seeds` after the last rebase; the test of K9 depends on its seed.
