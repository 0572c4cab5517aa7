# The cost of a moved transaction

This continues [resharing.md](resharing.md). Beside 20,000/s a replacement moved 19,000 to 61,000
transactions a second, against a floor of 200,000. **It is cheaper now and no longer defeats itself on
a busy machine, but the floor is still missed.**

## Old against new

60 auditors and 6 members on an 8-core virtual machine, 600,000 stored payments without flows, no
load. The builds alternate, and each run restarts its cluster. The new rows have one more element. The
new build also has the main path's changes, which lower the fixed cost of blocks but not the custody
threads' time.

| | at `ac03124` | at `5b825a1` |
| --- | --- | --- |
| refresh, s | 16.7, 14.8, 16.5 | 8.9, 10.2, 10.6 |
| custody threads, µs for each row | 104, 90, 99 | 57, 62, 64 |
| whole auditors, µs | 154, 133, 145 | 84, 90, 95 |
| wire, KB | 7.5, 9.4, 9.5 | 6.4, 6.4, 6.4 |
| honest suspects | 6, 6, 6 | 0, 0, 0 |
| replacement, custody threads, µs | 103, 83, 94 | 78, 68, 67 |

Part of the gain is that the old build's suspects made its jobs diagnostic. An earlier refresh of the
old build without suspects took 76 µs, while the host was faster.

## On 32 cores

9 to 11 million stored, on a host that withheld about a quarter of the processors' time and had no
AVX-512. There 20,000/s alone had a p99 of 563 ms and cost 871 µs. The old build did not run on it.
Each replacement moved 1.2 to 1.6 million, an estimated tenth of them with flows. The load lasted 20 s.

| load | custody threads | moved a second | p99, ms |
| --- | --- | --- | --- |
| 20,000/s | bound to the auditor's processor, as `cluster up` leaves them | 56,000, 63,000, 66,000 | 970, 935, 970 |
| 20,000/s | unbound | 58,000, 34,000, 53,000 | 921, 996, 1,060 |
| none | bound; unbound | 74,000; 81,000 | |

No run had a suspect or a wrong verdict. Unbinding gained nothing, so it is not built. The two runs
without load were the seventh and eighth replacement and wrote 3.6 and 4.4 KB for each moved row, three
times the usual; I presume that over half of the first rows were dead by then and were compacted. They
used about 9 cores, and I did not find what they waited for. **So these runs neither show nor exclude a
loss against the earlier 213,000 a second.**

## Timeouts fed themselves

On 8 cores, four full jobs took over 10 s. After an overloaded fill and four replacements, 47 of 60 honest
auditors were suspects, so new seats went to the others and jobs were diagnostic, at 10 to 13 KB a row.
I inferred the 4 s receive timeout as the cause and did not trace it. That may be what the run of 19,000 a
second met. The ledger has since begun to ignore suspects that span 4 firms.

| cause | change | effect alone |
| --- | --- | --- |
| outputs left only after every queued block; a block could expire a timeout while the awaited fragments were queued behind it | outputs leave after each task, and fragments go first | not enough: the 47 suspects are from this build |
| four jobs, whatever the machine | a window: 2 jobs at first, up to 4 when fast, smaller when slow | no suspect in 14 of 14 runs above |

The window follows the time that two thirds of the auditors take. A job's duration would let one liar
shrink it eightfold. Its thresholds of 2, 3.5 and 7 s are reasoned from the timeout, not tuned.

## Changes to the data path

They were measured together. The figures are shares of the machine in a profile of a refresh, before
and after; the later one was of diagnostic jobs, which have more values.

| change | before | after |
| --- | --- | --- |
| a scan decodes only the position of a row that it skips; the second scan and the commit skip 8 rows in 9 of a replacement | 38 ns for each of 180 rows | not measured alone |
| an auditor follows only its firm through a draw's shuffle | 3.5% | 1.7% |
| no `memset` on an empty buffer, whose dangling pointer I suspect of a microcode assist with AVX-512 | 2.1% | under 0.5% |
| cubics through seats 1 to 4 by differences; readers load 1 KiB of each of 180 streams at once | 8.8% for values, checks and reads | 8.4% |
| streams and rows are reserved; a row is dealt while it is in the cache | 3.6% for zeroing pages | 1.7% |

The planned rows are still read in a second scan. Keeping the claim's rows would mix rows from before and
after a checkpoint drops their flows, and honest holders would then disagree.

## Wrong guesses

- **The allocator's purge delay.** Setting it seemed to save a quarter. `cluster up` already sets it; I had
  compared a restarted cluster with one right after its fill.
- **Page zeroing as a steady cost.** It is mostly the first touch of a job's memory, so short campaigns
  overstate it.

## Limits

At about 60 µs of custody time and 25 µs elsewhere, 200,000 a second need 17 cores. A moved transaction
writes at least 1.1 KB: 820 B of rows and 300 B of key trees, more after earlier erasures. A disk of
245 MB/s that also takes 20,000 payments a second therefore allows about 60,000.

| not built | estimate |
| --- | --- |
| seeds for 3 of a dealing's 7 shares, and of its masks | 1.5 of 6.4 KB, but only about 5 µs, as both sides must expand them. It brings back the risk of a reused seed. |
| a key for each auditor and chunk, mixed into the keys of its rows, so that a leaver's rows are erased by dropping 16 bytes | the 300 B of key trees, except for exceptions and large networks |
| an AES draw for jobs | 4 µs |

## Open

Once, on 8 cores, the joining auditor became a suspect in its first job, which makes later jobs
diagnostic for 10 minutes. My guess is that the drain started before all its connections were up.

[resharing-sums.md](resharing-sums.md) continues this page at 12 keys.

## Release 0.1.0 with 20 million transactions

These figures are of release 0.1.0 at 2 keys, on 32 cores, except for the day close, which dates from commit 8bb8df9e. One cluster was filled to 20 million transactions, most of them at 60,000/s or more. It took 70 GB on all
disks together while it still held the latest flows. Times of a replacement are the ledger's, from the
start of the drain to its end.

```sh
curlew auditor replace f02-a1 --cluster net --wait
curlew day close 2027-01-08 --cluster net
curlew reaudit --rule sanctions --to 2000000 --wait --output csv --cluster net
```

| `auditor replace` | load | moved | time, s | moved a second | note |
| --- | --- | --- | --- | --- | --- |
| 20 million stored, flows dropped | none | 2,344,233 | 9.9 | 237,000 | the largest auditor took 202 MB |
| 6.7 million stored | 20,000/s for 40 s | 785,497 | 23.2 | 33,800 | the payments had a p50 of 185 ms and a p99 of 904 ms; 1,310 ms in the worst second |

| operation | size | time, s | note |
| --- | --- | --- | --- |
| `day close`, right after `submit` | 1 million payments on that date | 7.6 | includes the wait of 5 s for missing statements; the rest depends on the payments since the last checkpoint |
| `reaudit`, `sanctions`, 100 added keys, gateways stopped | 2,000,000 | 28.2 | 71,000 a second, 376 µs of CPU each; 12% had been reshared |
| `reaudit`, `counterparty_limit`, all limits halved | 400,000 | 28.3 | 14,100 a second, 1,880 µs each; the largest auditor took 262 MB |
| `cluster up` of all 112 nodes | 20 million stored | 1.8 | |
| `cluster start` of one auditor | 20 million stored | 0.3 | the largest auditor had taken 214 MB |
| `holders` | 20 million stored | 0.6 | |
| `certificate`, `verify` | | 0.2, 0.1 | |

One month of an auditor's shares, 175 million, would thus have taken 12 minutes without load and 86 at 20,000/s.

| command | input | time, s | peak memory of the command, MB |
| --- | --- | --- | --- |
| `generate` | 5,000,000 rows | 6.0 | 22 |
| `submit --wait` | those rows | 93.0 | 312 |
| `verdicts` | 5,000,000 verdicts | 6.9 | 61 |
| `policy set` | 1,000,000 keys | 3.1 | 211 |
