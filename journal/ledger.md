# The ledger: ordering, pacing and storage

The beacon key has its own entry, [beacon.md](beacon.md), and so has
[recovery](ledger-recovery.md). All figures come from `benches/latency.rs` on a 32-core machine that
other builds kept at a load average of 12 to 108. Compare only runs that alternate.

## Budget

A payment crosses the ledger twice within 500 ms, and within 1 s after a node is killed. Entries
reach 10 MB/s. Twelve ledger nodes share one disk of about 260 MB/s and 6,000 syncs/s with 100 other
processes.

## Simplex without marshal

The plan was Simplex with commonware's marshal, which stores, fetches and delivers blocks. Its
source shows a block written to a cache of verified blocks and again to the finalized archive, with
separate syncs for both, for certificates and for the acknowledged height. Two copies of 10 MB/s on
12 nodes are 240 MB/s, the whole disk. **Marshal was not benchmarked**; this arithmetic decided.

| option | why not |
| --- | --- |
| marshal on the runtime's storage | two writes of each block |
| marshal on in-memory storage, with durability and both of its stores implemented here | more adapter code than the code that it replaces, and snapshots need its floor protocol |
| **own block store under Simplex** | chosen; `chain.rs` and `sync/blocks.rs` are about 260 lines |

A block is appended to one log when it is verified and synced before the finalize vote. That record
is also the archive. Measured: 599 KB written per node for blocks of 546 KB. Execution waits for no
sync, since a finalization proves that a quorum has the block. Simplex still decides everything that
affects safety.

## Syncs of the vote journal

Wrong guess: that the journal cost one sync per vote. It has one file per view, and `strace` counted
about 9 syncs per node and block: 3 to create the file, 4 for votes and certificates, 1 to remove
it, and 1 for the block. At 33 blocks/s that is 3,600/s, and 8 of the 9 are sequential in the voter.

| option | syncs | verdict |
| --- | --- | --- |
| no vote syncs; abstain after every restart | 1 | a whole ledger could not restart safely |
| one write-ahead log of blob operations | 5 | keeps the syncs for certificates |
| a signing wrapper that arms the next sync | 3 | must reimplement the scheme's traits |
| **blobs in memory; an image is written when a vote is sent** | 3 | chosen |

The image holds about four views and overwrites one of two files in place. The vote sender blocks
Simplex's voter, which is also the only task that publishes certificates, so an unsynced vote cannot
leave inside one. `strace` then counted 4,813 syncs for about 1,500 node-blocks, start-up included.

Alternating runs, 25 ms interval, 5,000 entries of 400 B a second, load average 46-63:

| pair | before: p50 / p99 ms, CPU ms per block | after |
| --- | --- | --- |
| 1 | 43 / 80, 17.6 | 34 / 149, 13.4 |
| 2 | 1,278 / 4,380, 22.9 | 863 / 2,852, 16.1 |
| 3 | 151 / 333, 15.7 | 86 / 169, 11.7 |

The earlier form is commit "Add the replicated ledger with a threshold beacon".

## An idle ledger with a short leader timeout

Simplex has one fixed leader timeout. A 1 s heartbeat needs it above 1 s; the target after a kill
needs it near 200 ms.

| option | why not |
| --- | --- |
| a heartbeat of 150 ms | about 1 core for an idle ledger, from 12 ms per node and block |
| a timeout of 1.2 s | each turn of a dead leader breaks the target until it is skipped |
| stable leaders | a censor holds a whole term, and the acceptance deadline must span 4 proposers |
| **give Simplex a clock that pauses while no block is due** | chosen; an idle ledger takes 0.15 cores |

Nodes must then agree roughly on demand. An origin whose block is 25 ms overdue tells every node, and
every other node with an overdue block tells the leader, so neither message flows without a fault.
The same clock provides exponential backoff, which Simplex lacks.

With 12 nodes at a load average of about 19 (first version, 25 ms interval), p99 was 59 ms without
faults, 181 ms with 1 node killed, 192 ms with 3 killed and 196 ms with 3 paused; no entry took
longer than 278 ms. At a 50 ms interval, p50 was 44 ms and p99 71 ms.

A cap of 1,000 ms per block does not protect a 3 s deadline by itself: three consecutive Byzantine
leaders can claim all of it at once. Voters therefore wait until their own clock is within 250 ms of
the claim. Without that check, two such leaders of 7 produced 7,386 ms of ledger time in under 1 s.

## Mempool

Gossip to every node would triple the ledger's traffic, as each entry has two origins. Forwarding to
the next leader alone adds, by calculation, a sixth to the bytes of the blocks.

The first version let every origin send a full block to every leader, which is 24 MiB a view under a
backlog. An origin now sends twice what the last block took from it, and at least 512 KiB.
Alternating runs on tmpfs, with 60 MB/s offered for 2 s:

| | blocks/s | KB sent per node and block | p99, ms |
| --- | --- | --- | --- |
| before | 11.7, 11.5, 12.6 | 3,604, 3,616, 3,610 | 3,006, 3,098, 2,635 |
| after | 12.7, 13.2, 14.8 | 2,479, 2,469, 2,495 | 2,620, 2,414, 1,856 |

## What remains

- One run of 10 MB/s with a killed node fell to 2.7 blocks/s and a p50 of 7 s. Its blocks were full,
  which suggests that other work had the disk, but the disk was not sampled. Eleven other runs of
  that case had a p99 of 142-456 ms. Three of those, on tmpfs, gave a p50 of 34-57 ms against 65-97 ms
  on the disk.
- A profile of the first version put 43% of the CPU in the kernel, led by task switches, and about a
  quarter in BLS arithmetic. Each node makes five broadcasts a block, of which two repeat
  certificates that most peers have assembled themselves. Suppressing those was not tried, because
  a Byzantine voter could then force timeouts.
- The `byzantine` feature costs nothing at run time. It is off so that a production binary cannot be
  configured to misbehave; turn it on for fault tests.

## The consensus benchmark

```sh
cargo bench -p curlew-consensus --bench latency -- interval_ms=25 killed=3
```

The benchmark runs 12 processes on loopback with a trivial state machine. For 10 s it submits 5,000
entries of 2 KB a second, each to two nodes; the faults start after 1 s. Latency runs from
submission to the certified result at the origin.

The machine has 32 AMD EPYC cores and one ext4 disk, and other work kept its load average between 45
and 108, so these figures are pessimistic. Each is the median of 6 runs, with the range. They date from commit 8834ef3c, and
those of idling, memory and epochs from d0bf00e1.

| case | blocks/s | p50, ms | p99, ms | cores, all nodes |
| --- | --- | --- | --- | --- |
| 50 ms interval | 15 | 83 (54-153) | 154 (120-1,002) | 3.0 |
| 25 ms interval | 26 | 60 (41-156) | 231 (74-1,668) | 3.5 |
| 25 ms, 1 node killed | 27 | 58 (30-7,112) | 282 (142-9,325) | 3.7 |
| 25 ms, 3 nodes killed | 22 | 87 (32-129) | 267 (180-817) | 2.9 |
| 25 ms, 3 nodes paused | 27 | 58 (31-154) | 235 (133-314) | 3.5 |
| 7 nodes on 2 cores, 50 ms, 200 entries/s (3 runs) | 17 | 78 (64-79) | 160 (106-227) | 0.9 |
| idle (2 runs) | 1 | | | 0.21 |

| cost | value |
| --- | --- |
| CPU per node and block | 12 ms for an empty block, about 15 ms under this load |
| syncs per node and block | 2 |
| bytes written per node and block | the entries once, plus about 25 KB |
| start-up, key generation included | 0.7-2.8 s |
| peak memory of a node | 39 MB at 2,000 entries of 400 B a second |
| change of epoch at that load (`epochs=3`, 9 changes) | 0.5 s (0.4-1.0) from the request; no entry took over 0.5 s |
| verification of one certificate | 1.9 ms |
