# Resharing

## Problem

An auditor holds 175 million shares for each month of traffic, each on its own committee. Replacing it,
losing a firm or refreshing must move them at 500,000 a second beside peak load, in bounded memory,
with no reconstruction and no moment below 4 holders.

## Published schemes

I opened the abstract of CHURP (Maram et al., CCS 2019), the abstract of Baron et al.
("Communication-Optimal Proactive Secret Sharing for Dynamic Groups") and the README of COBRA. The rows
on Herzberg et al. and Desmedt-Jajodia, and the details of the others, are from memory.

| scheme | idea | why not as it is |
| --- | --- | --- |
| Herzberg, Jarecki, Krawczyk, Yung | add sharings of zero; recover a lost share with a blinding polynomial | the committee is fixed, so refresh, repair and replacement are three protocols; it is verified with commitments in a group |
| Desmedt-Jajodia | each old holder shares its share; new holders interpolate | passive security only. **The dealing step is this.** |
| CHURP | bivariate polynomials and polynomial commitments; quadratic off-chain traffic | made for one key: pairings for each secret, and a trusted setup |
| COBRA | two jointly generated polynomials with one secret blind the old share and unblind the new | commitments for each secret, and one replica group for all secrets |
| Baron et al. | constant amortized cost by packing many secrets | needs many secrets on one committee; ours share none |

Commitments in a group cost 575 µs for 4 secrets even when batched
([verifiable-secret-sharing.md](verifiable-secret-sharing.md)); the budget here is about 20 µs for a
transaction. So the check is a random inner product with a challenge from the ledger's beacon.

## Who remembers a committee

The ledger must count 6 acknowledgements of true new holders, and cannot hold 18 billion committees.

| option | cost | verdict |
| --- | --- | --- |
| replace only the leaver's seat; ledger nodes keep a table on disk | 18 B a transaction on 12 nodes, outside snapshots; finding one leaver's rows repeats 4.3 million draws a second on each node, about 8 cores in all (estimate) | no |
| replace only the seat; holders state the new committee | 3 liars outside a committee could pad its acknowledgements | no |
| **draw a fresh committee for every moved row** | holders claim their rows: about 1 B each with Rice codes | chosen |

A fresh draw depends only on the job's beacon and the position, so the ledger needs no history. All 7
shares change in any resharing, so it costs no more bytes than keeping 6 holders. It also gives a new
auditor its part of the load, and it is what a re-audit needs after an abort. The price: beyond the
bounds, 4 colluding firms get a new 7.1% chance at a transaction in each generation.

## Departures from the reviewed design

| design | built | argument |
| --- | --- | --- |
| pairwise seeds from ephemeral keys | every share is sent explicitly, from a ratcheted in-memory seed | no seed can be reused; costs about 1.4 KB a transaction |
| after a failure, dealers publish blinded cubics under a ledger root and receivers post disputes | on a retry, old holders send blinded mask shares with their values, and new holders report disputes | Only old holders ever need eviction, because a doubtful new holder or dealer is just not drawn again. An honest holder can be made the outlier only through a mask, and then that mask's blinded shares are off their cubic. It saves two ledger rounds. |
| one accusation by 4 firms evicts | two successive jobs | an honest auditor that crashes after the freeze is accused once |
| a failed tag moves the row as `unverified` | it stays | moving a record that is known to be wrong would show 7 holders of garbage |
| keys are spent after the freeze | after the acknowledgements, and only if the other holders are lost or evicted | a crash or an outage does not waste the one-time key |
| copy unaffected rows under a new file key | per-row keys ([vault.md](vault.md)) | rewriting everything is 11 GB for 20 million transactions |

## Wrong guesses

- **Fold the row's public part into the inner product.** It is free, but a liar could then state a
  committee without 2 of its honest holders, and 2 liars among the remaining 5 fit any cubic.
- **Let old holders confirm the public part with their values.** Sound, but a forged one from any
  auditor made honest holders look wrong. Now all 4 dealers send its hash in the first round.
- **Wait for every connected auditor.** A restarted auditor is connected and has left its job, so a
  job took 30 s in the crash test. A connection that ended during a job now shortens the wait to 1 s.
- **Lateness is evidence.** The first run on 60 real auditors shared its cores with 8 compilers, at a
  load average near 70. Late acknowledgements left missing seats; their repair, with flows, added load;
  late values got 24 honest auditors evicted and 36 suspected; rows were then down to 4 participants,
  and 2 ended `unverified` although nothing was lost. No simulator test had made everyone slow. Now
  blame that names 4 firms is void, at most 2 firms are evicted, keys are spent only on recorded losses,
  a slow auditor is waited for unlike a silent one, and repairs that can wait do so under congestion.
- **Absence is not the liars' choice.** The ledger waited 3 s for stragglers and an auditor 15 s for a
  dealing, so 2 liars could make 2 honest holders miss the freeze, and 2 liars among 5 fit any cubic.
  The ledger now waits longer than the auditors, and a row does not move with fewer than 6 participants
  unless they are all of its claimants.
- **Size a job by its range.** A few missing seats among 600,000 transactions with flows took 40 jobs.
  Claims now cover up to 1.5 million positions, and the ledger cuts the plan at its size limit.

## Roofline

For one moved transaction with 2 screening keys and no flow:

| resource | amount |
| --- | --- |
| dealings | 28 × 114 B to new seats, 28 × 18 B to old seats, 7 × 70 B of public part |
| check values | 98 × 18 B |
| wire in all | about 6 KB, so 3 GB/s at 500,000 a second |
| disk | 7 rows of about 100 B, so 350 MB/s at that rate; the test machine's one disk writes 244 MB/s |
| ledger | 7 claims of about 1 B; 2 × 0.6 B in the feed of each follower |
| scan | 60 public rows, when one auditor of 60 leaves |
| draws | one on each auditor, so 60 |

## Speed

All on 60 auditors, one run each. The target was 500,000 a second under 20,000/s of load, with a floor
of 200,000. **Under that load it is 19,000 to 61,000, so the floor is missed.** Without load it is 213,000.
[resharing-cost.md](resharing-cost.md) continues this section.

| step | figure |
| --- | --- |
| first profile: a refresh, no link-time optimization, busy machine | 262 µs of CPU for each transaction; mostly calls that were not inlined, so it misled me |
| release settings, tables in place of binary searches, readers that decode an entry once | 115 µs on that machine and 128 µs on an idle one of 8 cores, idle ledger included; measured together |
| a replacement on 32 idle cores, 2 jobs of 16,384 rows for each auditor | 857,181 in 5.2 s, 163,000 a second; 76 µs each; the machine was 61% idle |
| the same beside 20,000/s | 792,270 in 14.3 s, 55,000 a second; p99 817 ms |
| 4 jobs of 10,240 rows, 20 million stored | 2,342,864 in 11.0 s, 213,000 a second; 116 µs each, the command's 4 s of waiting included |
| the same beside 20,000/s | 2,409,183 in 39.5 s, 61,000 a second; p99 657 ms |
| the same, 6 million stored, on a machine whose disk writes 244 MB/s | 721,670 in 37.6 s, 19,000 a second; p99 2.7 s |

The last change was not timed alternately, and its run is longer, so its gain is not established. In the
run of 61,000 a second the load ended about 7 s early. I did not profile the last row; the payments alone
write 226 MB/s.

I had estimated 15 to 20 µs. The custody threads take about 50 µs, and their profile is flat: copies
12%, decoding the public columns of two scans 13%, the 60 draws 10%, then the check values, the cubics
and encryption at 4 to 5% each. TLS, the feed and the ledger add 25 µs.

The limit under load is CPU. The main path takes 21 of the about 25 cores that these machines deliver,
and 4 cores at 76 µs are 53,000 a second. The newest rows also carry flows, which are 9 times as large.
200,000 a second beside that load needs 20 µs, or a main path that is half as expensive. The disk comes
next: 16 B are written for each stored row, which allows 260,000 a second at 250 MB/s.

| not built | estimate |
| --- | --- |
| One sum for each pair of firms in place of the 98 check values of each row, compared by a zero test as in a checkpoint, with the per-row check as the fallback | removes about a third of the CPU and 40% of the bytes; opening the sums in the clear would leak a share of a row that a holder lacks |
| seeds for 3 of the 7 shares of a dealing | 1.4 of 6 KB |
| keep the rows of the claim's scan | 4 µs |
| an AES draw in place of SHA-256 | 3 µs |
| stage rows on another thread | hides the disk when there is no load |

At 2 million transactions a replacement took 1.8 s and at 20 million 11.0 s, so the time grows no faster
than the history. The largest auditor had 243 MB, 209 MB and, under load, 311 MB.
