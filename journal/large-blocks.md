# Large blocks, and what a small one costs

This continues [lane-cost.md](lane-cost.md).

## Execution

The block interval is at least 3 execution times, so 400,000 payments a second need well under 0.8 µs each on the
executor's thread. `cargo bench -p curlew-sim --bench execution` runs blocks of 80,000 payments. The figures are
milliseconds a block, in three alternating runs without LTO, on 32 vCPUs at a load of 97.

| build | `prepare` | `execute` | `apply_beacon` |
| --- | --- | --- | --- |
| before | 18.1, 19.6, 18.6 | 38.2, 40.0, 39.6 | 10.5, 10.6, 10.3 |
| bitmaps, one thread | 23.8, 23.1, 23.4 | 26.8, 26.1, 27.0 | 9.3, 9.4, 9.1 |
| bitmaps, 8 threads | 9.0, 12.0, 11.8 | 19.3, 20.2, 18.1 | 5.6, 4.6, 4.2 |

`prepare` overlaps with the consensus votes. The rest fell from 0.62 to 0.29 µs a payment. The later build also has
other changes of that hour. A block of 800 payments took 2.0 to 2.6 ms in all with either build.

- **Bitmaps by holder, not by seat.** Seven bitmaps for each of 12 holders are 5 KB a batch, and most batches have under 20
  transactions. A transaction is stored if at most one of its holders lacks it, which needs no seats.
- **Roots in `execute`.** A batch joins submissions after their admission, so its tree is unknown in `prepare`. Preparing only the
  leaves would move half the hashes, for a second data path. The batches are hashed in parallel instead.
- **Signatures in groups of 128,** so that threads can share them. On one thread `prepare` became 25% slower, probably
  because a group repeats fewer keys.
- **Not built: verifying each entry on arrival.** A single check costs twice a batched one, and the votes already hide `prepare`.

Such a block has 6.2 MiB, and the limit was 4. It is now 12 MiB, while a proposal stays within 4 MiB, so only the queue of
responses grew. The archive's write takes 2 to 4% of a ledger node's CPU at 20,000/s, runs beside the votes, and is unchanged.

## A client that withholds its entries

A proposal names broadcast entries by digest. A client that sent each node other entries made all voters fetch every block, whole.

| option | outcome |
| --- | --- |
| nodes acknowledge each entry before it is referenced | A round trip and 132 messages for every entry of an honest client. |
| a voter that never received an entry distrusts its author | A Byzantine leader replays old entries, and all clients are distrusted. A client that is merely 100 ms late escapes. |
| the leader counts requests | Most requests are overtaken by the entry itself, and cost nothing. |
| **voters report a fetch that delayed them by 10 ms** | The leader acts only if the others were no quorum, so Byzantine voters alone cannot cause it. |

The leader then sends that client's entries whole for 255 proposals. A doubling penalty was rejected: an honest gateway with an
occasional stall would end at the maximum. Voters now fetch only the entries that they lack.

## What a small block costs

The default cluster at 20,000/s without checkpoints, on 32 idle vCPUs without AVX-512, after
[auditors on demand](auditors-on-demand.md): about 840 µs a payment, against a goal of 400. At 100/s it takes 5.5 cores,
of which the ledger nodes take 3.5. The profile is flat.

| role | cores | largest parts of the role |
| --- | --- | --- |
| gateways | 6.5 | commitments and proofs 21% or more, links 12%, `sendto` 7%, HTTP requests 6%, parking 6%, votes 5%, the block's challenge 5% |
| ledger nodes | 5.5 | decoding and verifying entries 15%, `sendto` 10%, the witness 10%, parking 8%, Simplex's actors 8%, execution 5% |
| auditors | 3.9 | verifying shares 28%, links 14%, `sendto` 12%, the store 13% |

| change | result |
| --- | --- |
| Ledger nodes interpolate with small integers, and skip the pairing when `2f + 1` shares are already there. | Kept, because it also shortens the slowest nodes' way to the certificate. Its gain is below the noise: 3.4 to 3.8 cores at 100/s, against 3.6 to 3.7. |
| [One runtime worker](../experiments/runtime-threads) at gateways and ledger nodes | 757 and 811 against 837 and 912 µs, with a quarter fewer context switches and the same latency. The auditors, which did not change, differed by 3 to 4%. Not the default: it would halve a large member's socket capacity, and tokio cannot add a worker at run time. |
| A gateway's single-threaded runtime, woken every 2 ms | 826 µs in one run. Without that interval, the one run was disturbed by the host. |
| Huge pages for the allocator, and no thread pool | 831 µs in one run. |

The wrong guess was that signatures and pairings dominate. All Ed25519 checks are about 7% of the whole. What remains is mostly
115,000 context switches a second. The largest single lever is the second submission of each gateway in each block, an estimated
8% of the CPU, which saves 10 ms of waiting. Beyond that, only fewer blocks help.
