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
