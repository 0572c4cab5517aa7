# The vault

Problem: resharing must erase a tenth of an auditor's rows, scattered uniformly, and the append-only
archive could erase nothing. One auditor gains 175 million rows a month for up to 10 years. The test
case is 60 auditors on one disk that writes 250 MB/s: 20 million transactions are 140 million rows,
and a replacement moves 2.3 million transactions, with a goal of 4.7 s and a floor of 11.7 s.

All measurements are from the shared 32-core machine at load averages of 55 to 285, so CPU times are
inflated and wall times are noisy.

## Erasure

Only the last row was built and measured. The others are arithmetic.

| layout | written per stored row to erase 11% | at 140 million rows and 250 MB/s |
| --- | --- | --- |
| a key per file; copy the survivors | 75 B | 42 s |
| overwrite the rows in place | 84 B: every 4 KiB page has a victim | 47 s |
| a table of 16-byte keys, one per row | 14 B, and 16 B more to store | 8 s |
| a puncturable key tree per chunk | **4.9 B**, and 0.1 B to store before that | 2.7 s |

The new rows cost 11.3 B per stored row, or 6.3 s, in any layout. Together that is 9 s, or 260,000
moved transactions a second: above the floor, and the goal is out of this disk's reach while every
new seat stores its words.

The tree uses fixed-key AES with feed-forward and 128-bit nodes. A key schedule per node would cost
more than the rest of a row, and 256-bit nodes would double the 4.9 B. A salt per tree keeps a
multi-target search to 8,192 nodes. The blobs around it are AES-256-GCM, so the 128 bits protect only
erased rows, against someone who has the disk and the keystore.

## Where the keys live

| option | why not |
| --- | --- |
| the trees inside the manifest | 600 KB, twice, for each job that touches a partition, however small |
| one copy-on-write tree of keys up to a single root | only one block is ever overwritten and `apply` is atomic, but every second appends a path of nodes, and that garbage dominates at low rates |
| a key-value library | keeps deleted values for an unbounded time |
| a temporary file and a rename | the old manifest's blocks are freed, not overwritten |

So the trees are blobs in the data file, and the manifest has only their keys. `apply` is atomic per
partition, which suffices because changes are idempotent.

Of two valid copies of a manifest the *earlier* one counts. My first sketch took the later one, but
after a failed sync that copy is readable and not durable, and the next write would begin by tearing
the only durable one. A process also rewrites any manifest of an earlier process that it touches,
because an erasure may have reached only one copy.

Partitions have 2^20 positions: 172,000 directories after 10 years. 2^22 would quarter that, but one
corrupt manifest or one compaction would then cover 340 MB in a network of 7 auditors.

## Small writes

At 5 payments a second a round adds one row, and every sync pads to 4 KiB. Small chunks therefore
share the short-lived file of the flows and are merged later, so the long-lived file never contains
padding. In the test with 1,500 single rows the vault never has more than 7 files. Below about 4,400
payments a second a record is thus written more than once; flows are rewritten only if 64 small chunks
accumulate before a checkpoint drops them.

Vault writes use the page cache: a checkpoint reads the flows within 30 s. Most flows have since moved
out of the vault; see [disk-writes.md](disk-writes.md).

## CPU

`vault_benchmark 2 10000000 1200000`, one run each, in ns per stored row. The changes were made
together, so the profile's shares are all that separates them.

| step | first version | now |
| --- | --- | --- |
| insert | 6,587 | 1,706 |
| scan, nothing selected | 133 | 69 |
| scan, everything selected | 1,900 | 716 |
| scan for one auditor's rows | 469 | 270 |
| commit | 265 | 124 |
| bytes per row | 86.4 | 83.7 |

- `Zeroizing<Vec<u8>>` clears one volatile byte at a time: 19% of the profile. A `fill` behind an
  optimization barrier replaced it.
- The `aes` crate's VAES backend broadcasts the round keys on every call, also for one block: about
  18%. A row, or a whole puncturing, now runs inside one call.
- Varints through serde became bit fields, which are also 3 bytes smaller.
- Insertion expanded every seeded share only to learn its length.

I expected 20 to 50 ns for a rejected row and measured 69 to 82 under load. The scan builds a whole
`RowInfo` for each row; a predicate on the committee alone could skip that. A scan that selects 11%
authenticates the whole record blob, which I preferred to a 16-byte tag on each 74-byte row.

## Late insertion

A batch stays in the intake log for two rounds after its rows are durable. After a crash in that time
it is inserted again, possibly after a commit has erased some of its rows. The root therefore keeps
the changes to the positions of batches that the intake log still holds, and applies them at insertion.

## Old disks

| option | why not |
| --- | --- |
| a random incarnation alone | a restored copy has the same one |
| a counter in the vault's root, reported every second | misses a copy that is less than a second old |
| compare the counter in every report | a delayed report looks like a regression, and a restored disk can count past the record before its first report is ordered |
| a list of recent sessions on disk | a crash loop during a ledger stall overflows it, and then looks like a loss |

The counter is an item of the intake log, so it costs no sync. It is frozen from the start until the
ledger has checked it, which removes both races. After a loss the incarnation becomes the ledger's
height; without that, the abandoned newer copy could later be restored unnoticed.

The check adds a block to every start. That changed the draws of all simulator tests, and two seeds
of the checkpoint tests then showed a real stall with one liar, which was fixed there.

## Holder counts

A gateway stores each commit's compressed positions by segment of 65,536, and repeats draws only
where a candidate has lost shares, on up to 8 threads. Storing committees would take 14 bytes per
transaction on each of 40 gateways. On a real cluster with 200,000 payments, after a refresh and with
two auditors excluded, `curlew holders` took 0.1 s and equalled the counts on the disks. I did not
measure 20 million.

## What testing found

The model test against `MemoryVault` passed on its first run, so I broke the code in eleven ways.
Eight were caught. One, keeping an erased row's flow key, failed only an unrelated assertion, because
the inspection skipped the flows of dead rows; it now reports them. The two that changed which copy of
a manifest counts survived, because the simulated disk never tore a failed sync. It does now, and a
test of the mirror alone catches both.

That test first demanded that a value which was *read* is never lost. That is false: after a failed
second sync, a restart reads the new value, and a power loss brings the old one back. It is harmless,
because a process rewrites a manifest before it relies on it, so the test demands it of completed writes.

## Open

- A refresh stages a second copy of a job's range, and dead rows stay until half of a file is dead.
- Reshared rows take 103 bytes, since no seat has a seed.
- One flipped bit costs an auditor a chunk, and the ledger repairs one range that covers all its
  damaged chunks.
- Cold reads are unmeasured: a replacement reads nearly all record blobs, 10 GB at 20 million.

## The benchmarks of the store

Measured with rows of format version 1 on an idle 8-core AMD EPYC virtual machine with AVX-512 and one virtio disk (ext4 without a
journal). All reads came from the page cache. The figures date from commit 387ad266.

In a network with 2 screening keys and 40 members, a payment's 7 holders write about 6.8 KB in all:

| Written to | Bytes |
| --- | --- |
| intake log | 5,230 |
| vault, segment headers and checkpoints | 1,110 |
| the file system's metadata | 420 |

The first benchmark does the storage work of replacing one of 60 auditors, which moves 11% of each
other auditor's rows. It runs 60 vaults with 4 million transactions, or 28 million rows without flows.
Ranges cover two runs. CPU and bytes are per stored row, whether or not it moves.

```sh
cargo run --release -p curlew-store --example vault_benchmark -- 60 4000000 1200000
```

| Step | Time | CPU | Bytes written |
| --- | --- | --- | --- |
| insert | 8.0-8.4 s | 2.0-2.1 us | 101 |
| scan that selects nothing | 0.16 s | 45 ns | |
| scan that decodes everything | 1.2 s | 350 ns | |
| scan for the leaver's rows | 0.59 s | 141-142 ns | |
| stage | 0.55 s | 102-107 ns | 13 |
| commit and erase | 0.26-0.27 s | 56-60 ns | 4.9 |

The vaults take 92 bytes per row before and 110 after. One vault with 100 million transactions
(`1 100000000 1200000`) has 333 files and the same costs per row, and opens in 6 ms.

In the second benchmark each store puts 800 items of 3 rows a second in 40 commits, and moves them to
its vault, with flows, after 0.5 s. Each row is one run.

```sh
cargo run --release -p curlew-store --example store_benchmark -- 60 3 8
```

| Stores | Commit p50 | Commit p99 | Cores | Restart of one store |
| --- | --- | --- | --- | --- |
| 1 | 1.5 ms | 3.5 ms | 0.04 | 21 ms |
| 60 | 1.3 ms | 6.9 ms | 1.5 | 35 ms |
