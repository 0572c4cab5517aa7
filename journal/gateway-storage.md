# Authenticated storage for the gateway

## Problem

The index is the only guard against accepting a payment twice, and its most important answer is "no
such row". With fjall that answer had no proof:

- Without one keyspace's `current` file, the library created the keyspace empty beside an intact
  checkpoint, and a payment got two positions.
- Its journal's checksum omits the sequence number, so one bit hid a write for good.
- Every error at opening counted as corruption, so a limit on descriptors deleted a healthy index.
- A commit sleeps under backpressure, and the state machine could run one.

The advice log was a bitmap without a checksum, and a missing file was an empty log. A verdict counted
from votes was pending again after a kill. The process tests in `gateway_files.rs` show the deleted
index, the second advice and the pending verdict with the released executable.

## Options for the index

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| A running digest of the member's tags on the ledger, compared with a scan at each start | The start takes time proportional to the history. It covers one table, misses corruption after the start, and a ledger of version 1 has no such digest. |
| Checksums on rows, and a digest for each bucket of keys, above fjall | Proving an absence becomes a range scan over every level, without Bloom filters. The library still parses damaged files first. |
| A Merkle trie above any store | Each random key rewrites a path of nodes. Listings need ordered scans. |
| A B-tree library above a layer of verified pages | A random key dirties a page: 80 MB/s at 20,000 payments a second. |
| Immutable runs that are Merkle trees, chained by their footers | Chosen: about 1,200 lines. |

The index needs no journal and no deletion, which are most of a general LSM tree. I began with a
manifest that lists the runs' roots. Any prefix of the flushes is a valid index, though, so the footers
can chain the runs themselves. That removed the one file whose loss costs everything, and made a
rollback the same case as a crash.

The check against the ledger is then small: the chain binds all rows to the checkpoint, and the
checkpoint's beacon is compared with the ledger's. The beacon covers that block's result, which has the
next position but no digest of earlier blocks. So it tells apart two ledgers of one genesis only when
their states at that height differ.

`docs/gateway-storage.md` has the measurements. A lookup costs more than the 0.8 to 1.7 µs that
`gateway-cost.md` reports for a small fjall index, because a filter that is not cached is hashed. It now
runs on the request's thread. The result is cached with the flush count at which it was read, so the
state machine searches only newer runs and nothing needs invalidation. The two stores were not compared
on one machine, and nothing above 31 million rows was measured.

My first version answered 500 to the request that found a corrupt page, so `submit` gave up while the
gateway was repairing itself. The sweep on real processes found that; it is 503 now. With a byte
overwritten in the largest run and later a kill, under 4,000 payments a second, 120,000 payments were
listed once each, and the slowest verdict took 5.2 s (development profile, 7 firms).

## The advice log

It uses the same store with two directories. Two copies cannot show that both are old, and the record
must stay off the ledger. Sessions are on the ledger anyway, so the log records each nonce before the
opening is sent.

- Comparing only the previous session is wrong: a start with a lost log records its nonce and crashes,
  and the next start finds that nonce. The log compares every session since its last comparison.
- Recording session numbers after the opening reports a loss after every crash in between.
- Sessions alone miss last night's backup of a gateway that has run for weeks. While a session is open,
  the log therefore holds the inode numbers and creation times of its directories. Snapshots of both
  disks keep those, and only a witness outside the machine would show them.
- A file of version 1 knows no session, and the old runbook said to restore it from a backup. Nonces
  now have a fixed prefix of 4 bytes, and such a file vouches only for sessions without it.

Refusing to start after a loss would stop payments for the sake of advices. Refusing only the positions
that were ordered before the loss is as safe, since no earlier process can have seen a later one.

## Verdicts after a kill

| attempt | result |
| --- | --- |
| 503 for the member's earlier payments until the ledger has their verdicts | The simulator found runs in which a payment had lost too many holders. Its verdict never came, and the 503 hid every later verdict of that gateway's listing. |
| That wait ends after 30 s in which at most 2 firms have an unreachable auditor | 600 seeds passed. But a large network seldom meets that condition, so later verdicts could still be hidden for long. |
| Counted verdicts are written before they are served, and the wait ends after 30 s of a running ledger | Chosen. |

Neither half suffices alone: the write can be deleted, and the wait must end. The write is not synced,
because 40 gateways would each flush the disk several times a block; I did not measure that. A write
holds all counted verdicts of unsettled batches, so there is no log to truncate. The history checker no
longer excuses a restart.

## The benchmarks of the key-value store

```sh
cargo run --release -p curlew-lsm --example lsm_benchmark -- DIRECTORY 30
```

One thread looks up each new key and writes its row, while flushes and merges run. This is one run on
32 vCPUs of an AMD EPYC machine at a load average of 70 to 110, with the files in the page cache. It dates from commit 4619321c.

| rows | files | lookup on a request's thread, µs | lookup and write on the state machine, µs | rows a second |
| --- | --- | --- | --- | --- |
| 1 million | 5 | 2.1 | 1.4 | 279,000 |
| 10 million | 3 | 6.2 | 1.4 | 130,000 |
| 17 million, the slowest | 4 | 17.5 | 3.3 | 48,000 |
| 30 million | 6 | 10.4 | 1.6 | 82,000 |

At 30 million rows the store had 2.3 GB, had written 12.6 GB, and opened in 0.4 ms. The process peaked
at 104 MB. A lookup of a new key reads one filter of each run, so it stays fast while the page cache
holds the filters, which take 1.5 bytes for each row.

```sh
cargo run -p curlew-lsm --example lsm_bursts -- DIRECTORY 40 1000 150
```

This gives 40 stores 250 KB/s each for 150 s, about the rate of the indexes at 20,000 payments a second. In one run on 32 shared Xeon vCPUs, they
together wrote 34 MB in the median second and 68 MB in the worst. A store had 7.5 files on average and at most 17.
