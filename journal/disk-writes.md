# What a payment writes

Problem: the whole test cluster shares one disk, which on some machines writes 245 MB/s. A payment
wrote 10.9 KB by the processes' counters, so 20,000/s nearly filled that disk. The aim was 5.5 KB.
**It is now 8.3 KB, and 8.9 KB at the device; the aim is below this protocol's floor of 6.4 to 7.2 KB.**

## Method

Most figures are from an 8-core virtual machine (ext4 without a journal) with 14 auditors, 40 members
and 4,000/s in blocks of 80 ms. An auditor there has the batches of 17,000/s on 60 auditors. Each is one
run of about 60 s, after 70 s or more of warm-up. Bytes are from the `block_bio_queue` tracepoint, by
thread; the first column is from the threads' own counters. The host's speed varied by up to 1.5 times.

| per payment | at the start | flows written once | and grouped commits |
| --- | --- | --- | --- |
| intake log, B | 5,935 | 5,998 | 5,234 |
| its inode blocks, B | not traced | 1,297 | 258 |
| vault, segment headers and erasure, B | 3,414 | 974 | 1,048 |
| their inode blocks, B | not traced | 118 | 146 |
| checkpoints, B | 72 | 115 | 80 |
| commits | 0.45 | 0.43 | 0.064 |
| syncs of the rounds, about | | 0.03 | 0.04 |
| commit thread, µs | 62 | 82 | 34 |
| round thread, µs | 27 | 19 | 15 |
| scrub, µs | 3.8 | 9.9 | 1.4 |

The last column also has the authenticators, which add about 120 B to the shares and 60 B to the vault.
The [grouping](auditor-cost.md) is the auditor's. At full size, 20,000/s for 40 s made 0.071 flushes for
each payment, all processes together.

## Floor

| part | bytes | why it stays |
| --- | --- | --- |
| 4 explicit shares of record and flow, 3 seeds | 3,330 | durable before the acknowledgement |
| answers and their checks | 1,440 | any 4 restarted holders must finish the verdict against a liar |
| permanent rows | 640 | the intake log's copy is erased, or shares a file with flows |
| 12 copies of the ledger, 40 indexes | 1,000 to 1,800 | [stored-bytes.md](stored-bytes.md) |

That is 6.4 to 7.2 KB. The rest is framing and tags (about 400 B), references (240 B), padding and inode
blocks (about 550 B), and manifests and headers (about 170 B). Copying open items does not show until the
latency passes a second: an overloaded fill at 55,000/s wrote 11.9 KB.

## Writing a flow once

| option | outcome |
| --- | --- |
| a file for flows beside the intake log | a second sync in every commit |
| keep settled batches open until the checkpoint | a refusal or a resharing copies a whole segment; a restart reads a minute of log; memory grows if checkpoints stall |
| the vault adopts the segment and its key | answers and refused shares would outlive their 3 s |
| **a key for each explicit share, derived from the segment's; the vault stores that key** | chosen: saves 2.3 KB, and erasing a flow is erasing 48 bytes by the existing key tree |

The price:

- Checkpoints read the intake files, so those go through the page cache and no longer use `O_DIRECT`.
  That cost the commit thread about 20 µs at 122 commits a second. The cache must hold 5 KB for each
  payment of the last 70 s, where it held 3 KB, and a fresh virtual machine pays host faults for it.
- An auditor retains about 130 MB of intake files, and its vault is about 50 MB smaller.
- Opening erases every retained file again, because a readable header need not be durable. All 112
  nodes with 9 million payments started in 2.3 and 2.9 s.

The fault tests read the intake log by opening a copy of each file as a store, which 70 files made
slow. They now call `inspect_intake`, which also sees items that a later record of the same file removes.

## Surprises

- **Every commit wrote an inode block.** `fdatasync` after an overwrite sent 32 KiB of data and 4 KiB of
  metadata, with `O_DIRECT` too. I take it to be the modification time, which ext4 without a journal
  writes regardless. Only fewer commits help.
- **The first buffered version seemed to write more than before:** 10.9 KB in the intake log alone. The
  process's counter charges a whole large folio for each partial overwrite; a probe showed 1.8 times the
  true bytes, and 12 times after readahead. A recycled file is now evicted from the cache. With grouped
  commits the counter gave 5,253 B against 7,270 B without eviction, at equal bytes on the device. The
  CPU of those two runs is not comparable, as the host slowed down.
- **`vmstat` showed 300 MB on top of the steady writes every 40 s.** The gateways never synced their
  indexes, and all 40 fill their memtables at the same rate. They now sync twice a second and draw the
  memtable's size. I did not trace which of the two caused the bursts, nor repeat that `vmstat`.
- **The scrub used 0.3 cores at 20,000/s,** rereading small vaults from the cache. It now pauses 9 times
  as long as a pass took.

Blobs are synced in pieces of 128 KiB, so that 60 auditors staging a job queue 8 MB and not 60 MB ahead of
a commit. That is arithmetic: none of these runs had the slow disk.

## Not built

| idea | estimate |
| --- | --- |
| a Merkle path in place of 6 answer hashes and the cubic | 600 B; changes the proof and lengthens every answer |
| file number and length implied by the chunk | 50 B |
| overwrite without updating the time | 260 B; needs the `lazytime` mount option |
