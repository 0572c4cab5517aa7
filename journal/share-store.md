# The share store

Problem: 60 auditors share one disk, each commits 20-50 times a second, and the commit is on the
acceptance path. Most bytes must be erased within seconds; the rest is kept for good.

All figures are from the shared 32-core machine (virtio, ext4 without a journal, `discard`), at load
averages of 23-29 from other people's builds. Tail latencies are noisy, so every run is listed.

## The write path

A Python probe, before the design: 60 processes, 64 KiB and an `fdatasync` 30 times a second, one
run of 2 s each.

| file | p50 | p99 | CPU per commit |
| --- | --- | --- | --- |
| append, buffered | 0.9 ms | 2.2 ms | 394 us |
| append, `O_DIRECT` | 0.7 ms | 2.4 ms | 281 us |
| overwrite, buffered | 0.5 ms | 0.9 ms | 248 us |
| overwrite, `O_DIRECT` | 0.5 ms | 1.0 ms | 247 us |

So intake files are recycled. They are not preallocated: a file grows once and is overwritten from
then on. `fallocate` was not measured; unwritten extents still need a metadata update per commit.

Then the built store with one thing changed at a time: `store_benchmark 60 2000 1000 8`, three
alternating runs. Each variant is the one-line edit shown.

| variant | p50, ms | p99, ms | cores |
| --- | --- | --- | --- |
| as built | 1.6, 0.76, 0.82 | 24, 18, 10 | 1.04, 0.95, 0.85 |
| buffered (`custom_flags(0)`) | 1.8, 0.88, 0.79 | 12, 324, 6 | 1.28, 1.09, 1.04 |
| create and unlink (`MAX_FREE_FILES = 0`) | 1.0, 1.1, 1.2 | 45, 32, 216 | 1.04, 1.14, 1.18 |
| rounds on the commit thread (`finish_round` after the spawn) | 0.88, 1.0, 0.99 | 29, 22, 24 | 1.02, 1.08, 1.08 |
| one archive write per round (`WRITE_BYTES = 16 MiB`) | 0.87, 1.1, 0.95 | 23, 195, 18 | 0.93, 1.03, 0.91 |

- Recycling and the background thread each had the lower p99 in all three runs.
- `O_DIRECT` saves 13-19% of the CPU. I expected it to lower the tail too, but buffered writes had
  the lower p99 in two runs of three. It stays for the CPU, and because 60 archives would otherwise
  fill the page cache.
- Writing the archive in 256 KiB pieces shows no gain beyond the noise. It stays because it bounds
  the write buffer.
- With 60 stores at 360 and 720 MB/s in total, p99 was 98 and 147 ms (one run each), against 1.9 ms
  for one store alone. I did not separate our own traffic from the other users' writeback, nor the
  first three seconds, in which the files still grow.

## Decisions made by reasoning

- **No key-value library.** An LSM or B-tree leaves deleted values in old files and pages for an
  unbounded time, and erasure within seconds is the requirement.
- **A key per segment, not per item.** Per-item keys would avoid copying, but need a key table that
  is synced in place: a second sync per commit.
- **Copies get their own segment.** My first plan copied long-open items into the active segment.
  They would then share it with short-lived items and be copied again every round; a ledger stall
  of 60 s at 8 MB/s would rewrite 480 MB every 2 s. A separate segment also moves the copy off the
  commit thread. The price is an ordering rule, the `(epoch, serial)` label.
- **One round of grace.** The segment just sealed is left alone, since most of its items close
  within a second.
- **Erasure writes a new header with a fresh key.** An erased file is an empty segment, so the
  format has no "erased" state, and a zeroed header is always damage.
- **The durable offset in each record** separates corruption from a torn tail, also when sectors
  reach the disk out of order. "The first bad record ends the log" loses intact items silently.
- **Recovery rewrites the open items.** After a failed `fsync`, Linux can serve pages that will
  never reach the disk, so readable does not mean durable.
- **The archive's index is its file names**, and the head has its own directory. A manifest would
  be one more format to keep consistent.

## What testing found

The crash model passed on its first run, so I broke the code in seven ways. Six were caught: no
commit before a round, erasure newest first, copies ordered after the active segment, no archive
sync, no erasure of a copy that was closed during its round, and no directory sync. The seventh,
not syncing the old archive head at restart, was not, and on reflection that sync was useless: the
open copies of its unsynced records still exist. I deleted it.

The model itself first allowed a real loss: `archive`, `put`, `remove`, `commit` and a crash, all
within one round. The tombstone cancelled the open copy that backed the unsynced archive record.
`remove` now writes no tombstone for such a key, and the model forbids the loss.

A full disk was also checked on a 3 MiB tmpfs: the call fails with the path and `ENOSPC`.

## Open

- The intake log has since given up `O_DIRECT`; see [disk-writes.md](disk-writes.md).
- Restart takes 70-330 ms. My guess is the stale tails of recycled files, which are searched for
  descriptors every 32 bytes; I did not profile it.
- The archive described here was replaced by [the vault](vault.md), and the benchmark's arguments
  changed with it.
