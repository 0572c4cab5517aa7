# The ledger nodes' work for each block

This continues [block-cost.md](block-cost.md) and [archiver-cost.md](archiver-cost.md). The 12 ledger nodes took 28% of all CPU at
20,000/s, and 60% at 100/s. The aim was 60% less, without a higher p50. **It is not reached:** the changes with a switch in the
measurement below save 17% at 580/s, and 15% for each payment at 20,000/s. [Vote receipts](vote-receipts.md) came at the same time, and add work at every witness.

## Measurements

The default cluster with its small list, 12 keys and no distance, on an idle 32-vCPU AMD EPYC machine, without LTO. One executable had a
temporary switch for each change, and ran the variants in turn, three times. The figures are the CPU time of all 12 nodes in ms for each
block, from the threads' `schedstat`, over 4 s at 580/s and 7 s at 20,000/s. The vCPUs waited 4 to 9 s for their host in each round of 110 s.

| variant | 580/s | 20,000/s | its blocks a second | its p50, ms |
| --- | --- | --- | --- | --- |
| all switched off | 193, 187, 186 | 756, 485, 426 | 11.4, 17.2, 19.5 | 523, 238, 132 |
| held certificates, the wait for shares, the report buffer, whole reports | 162, 161, 163 | 378, 361, 339 | 20.4, 21.8, 21.9 | 123, 126, 118 |
| and the witness on the server's event loop | 161, 161, 160 | 309, 347, 329 | 22.2, 21.3, 21.9 | 108, 130, 118 |
| and the padded log | 155, 155, 161 | 341, 331, 322 | 21.3, 21.9, 22.0 | 118, 118, 114 |

At 20,000/s the machine is near saturation. The first row always ran first, and its longer blocks hold more payments, so only its last run
compares: 426 against 322, or 415 against 354 µs for each payment. At 580/s every variant had 23 blocks a second and a p50 of 51 to 55 ms.
There, each change shows in its own threads:

| change | threads | before | after |
| --- | --- | --- | --- |
| held certificates | consensus | 63.1, 61.4, 61.2 | 55.7, 55.1, 55.4 |
| the wait for `2f + 1` shares | executor | 40.2, 39.6, 38.9 | 25.9, 25.5, 26.2 |
| the report buffer, with whole reports in the log | witness | 39.1, 37.5, 37.5 | 32.0, 31.5, 31.8 |
| the witness on the server's event loop | server, witness, log | 76.2, 75.6, 75.9 | 74.5, 74.0, 73.1 |
| the padded log | log | 5.8, 5.6, 5.5 | 4.2, 4.0, 4.5 |

Whole reports also lower the nodes' writes at 20,000/s from 4.7 to 3.0 MB a block, and the padding adds 0.4 MB.
Divided shares, the bitmap operations, the blocks in memory and the staggered segments had no switch, and are in all rows. Their own gains were not measured.

## Certificates

Simplex broadcasts each notarization and finalization: 264 of a block's 700 consensus messages.

| option | certificates that a node sends for a block | |
| --- | --- | --- |
| broadcast | 22 | |
| hold for 30 ms; a peer that needed one gets all at once for 1 s | 18 to 22 on a busy machine | Built. Nearly every peer counted as lagging, probably because one of the slowest 3 sees the finalization first and never votes to finalize. |
| hold for 50 ms, replace the notarization by the finalization, and count a later vote as progress | 1.2 | Chosen. |

With an honest leader all `n - f` honest nodes vote, so each assembles both certificates. A lying leader, or a broken link while `f` nodes are
down, costs the hold. Any vote to nullify releases what is held. The simulator models Simplex, so only tests on real processes cover this.

## The result's signature

A node ran a pairing as soon as it had `f + 1` shares, although `2f + 1` need none. It now waits up to 3 ms for them. The first version
stopped waiting for 16 blocks after one failed wait, and a busy machine then still paired in most blocks; it now takes three in a row. The nodes sign with a
divided key and exchange the [divided shares](beacon-shares.md) that gateways get.

## The witness

A report that cannot complete its transactions waits up to 3 ms, so that a lane's signatures are verified in one batch. The counts that decide
this are unverified, and the rules behind the buffer are unchanged. A vote report is logged once, instead of a Merkle proof and a signature
for each of its 40 votes.

I expected the move to the server's event loop to save a wake-up for each report. It saves only an eighth of the context switches, and 3% of those
threads' time at 580/s. At 20,000/s they took 143 to 156 ms against 152 to 171 in the two later rounds.

An append of 2 KB with its sync took 216 and 349 µs of CPU and 1.7 and 1.2 ms, and an overwrite 121 and 54 µs and 0.4 and 0.15 ms (ext4 without a
journal, a busy disk). The log is therefore padded with zeros. One write of 128 KiB made the page cache use large folios, and the
process's written bytes rose fourfold, so it writes page by page. The archive is not padded, because its repair finds a truncation by the file's length.

Timers and states: a queue and a timer for certificates, a deadline and a failure count for shares, counts and a timer for reports, and a due
time for a segment came. The witness's thread went.

## Rejected

| idea | result |
| --- | --- |
| Ed25519 from tables of each key's multiples | Built as a benchmark: 31, 28, 25 and 24 µs a signature in batches of 1, 4, 8 and 100, against 56, 25, 21 and 21 for `ed25519-zebra`. The library's public addition is not vectorized, and a table has 130 KB. Batches gain more. |
| submissions authenticated by their link | At most 8% of a ledger node at 20,000/s, or 2% of a payment. A voter would have to refuse blocks, the link's key would have to survive a rotation between vote and execution, and an invalid signature could cost a view. Not built. |
| one submission for each block, timed to precede the proposal | About 10% of a ledger node (computed). A miss delays all of a gateway's payments by a block, and at a round trip of 30 ms the gateway must predict the proposal to a few ms. Not built. |
| fewer submissions of small members | About 8% (computed), for up to 27 ms more for those members. |
| submissions only to the next leaders | The leader would send 780 KB with each proposal; see [large-blocks.md](large-blocks.md). |
| parsing the vote journal only after a vote | 1% of a node. Only the parse shows that the library's writes are complete. |

## What is left

Shares of a ledger node in one profile of the last variant:

| part | 580/s | 20,000/s |
| --- | --- | --- |
| Ed25519: witness; executor; votes | 6; 4; 4% | 8; 8; 2% |
| the rest of the witness | 5% | 12% |
| execution, with the decoding of entries and the draws | 5% | 13% |
| archiver | 2% | 10% |
| the server, and the links to other roles | not recorded | 21% |
| consensus: links; Simplex without signatures | 16; 9% | 9; 4% |
| waiting for sockets and threads | 13% | 5% |

A floor for a block at 580/s is about 65 ms (computed): for each node, 37 consensus messages and 150 others at 15 µs, 60 signatures at 21 µs, 5 syncs
at 100 µs, 0.3 ms of BLS and 0.5 ms of execution. Going below it needs fewer messages, and so another hop. The archiver still replays each block and draws each
committee twice more; at 20,000/s that is 3% of a node.

## A second attempt

The aim was half of a ledger node's CPU. **It is not reached: the changes below save about 4% at 580/s, and nothing measurable at 20,000/s.**

These are shares of the 12 nodes in `perf`, with 400,000 listed keys and an emulated round trip of 30 ms, on 32 idle AMD EPYC vCPUs without AVX-512 or LTO. That host was slow: a node took 18 and 32 ms for a block.

| part | 580/s | 20,000/s |
| --- | --- | --- |
| kernel: wake-ups and scheduling | 22% | 14% |
| kernel: TCP and the rest | 13% | 10% |
| tokio, the transport, commonware and ciphers | 16% | 10% |
| Ed25519; BLS | 12%; 2% | 13%; 1% |
| state machines, maps, codecs, hashes, allocation and copies | 32% | 48% |
| the same time by thread: server and witness; consensus; executor; archiver | 44; 38; 15; 2% | 41; 24; 25; 9% |

A node handles about 230 and 350 messages for a block (computed), and switches threads 120 times. In the last row but one, no step that I could remove exceeds 2%.

One executable had a switch for each change. A load ran while the variants alternated in random windows of 1.1 s, in three rounds. Figures are cores of all nodes at 580/s, with 11, 1 and 0.4 s stolen.
The rounds at 20,000/s lost 34 to 68 s to the host, and their variants differ by less than the noise.

| change | figure | without | with |
| --- | --- | --- | --- |
| [one sync less](deferred-notarize.md) | consensus | 1.55, 1.49, 1.47 | 1.49, 1.44, 1.37 |
| a verified report is recognized by its encoding, without its Merkle tree | executor | 0.75, 0.73, 0.68 | 0.73, 0.69, 0.66 |
| | archiver | 0.090, 0.086, 0.078 | 0.080, 0.068, 0.067 |
| reports wait until a transaction has 6 seats or 4 votes | server | 1.82, 1.77, 1.79 | 1.84, 1.78, 1.72 |
| | reports in one verification, simulator | 2.9, 3.0, 2.9 | 3.7, 3.8, 3.6 |
| all three | ledger nodes | 4.26, 4.08, 4.04 | 4.19, 4.02, 3.86 |
| an index of the witness's waiting batches, with [common phases](idle-cost.md#common-phases); separate builds | server | 2.17, 2.20, 2.20 | 2.13, 2.06, 1.84 on a faster host |

The longer wait shows no gain on processes at 580/s, where a lane's reports arrive together. It stays for its larger batches in `curlew-sim latency --rate 1500 --warm-up 1 --duration 2 --max-work-delay-ms 16`,
whose p50 was 266 to 271 ms without it and 267 to 273 with it. A due time came, and no timer. The index has no figure of its own; the scans that it replaces were 30% of the ledger's code in a profile of the simulator, which polls far more often than a process.

| rejected | result |
| --- | --- |
| a wait of 10 ms once a transaction has 6 seats | Built. A member that deals to 5 holders then delayed the others by 10 ms, and a scenario failed. |
| waking the executor once for all signature shares | It already wakes only 5 times for a block. |
| submissions authenticated by their link | At most 7% of a node, for a new rule of validity in consensus |
| cached decompressed keys | About 2% (computed), for a batch equation of our own |
| 4 confirmers in place of 6 | About 2% (computed). Two silent sources among them would no longer be detected. |
| no block for an auditor between the draw and the acceptance | About 2% of the messages (computed) |
| the AVX-512 backend of `curve25519-dalek` | Not measured. It needs a compiler flag, and the benchmark's hosts lack IFMA. |

Half would need half of the messages and fewer reports, and so another hop or longer blocks.

On a starved machine, at 2 blocks a second, relayed votes and their forwards appeared in the profile. Each of 100 followers may relay 256 votes a second as separate entries, although the
holders' reports may only be waiting for a block. I did not measure their share.
