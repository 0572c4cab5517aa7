# The cost of the archiver and the witness

This continues [payment-cost.md](payment-cost.md). The goal for the archiver was 0.5 µs for each payment and node. It is not reached.

## Problem

On separate machines at 130,000 to 400,000 payments a second, the archiver took a whole core. On one machine at 60,000/s it had
22% of a ledger node's profile, the witness 21%, execution and its helpers 26%, and the runtime's threads 32%.

## Changes

| change | reason |
| --- | --- |
| a cache of decoded blocks, of at most 256 MB | A segment lasts a second or less at those rates, and it read every block with an event of a batch that it settled. The first cache evicted blocks with only acknowledgements; a test that counts reads found that. |
| one call decompresses a block | The streaming decoder copied the content into a growing buffer. |
| nice 19 for the archiver | Consensus never waits for it. On a saturated machine, segments now lag further. |
| the witness verifies in batches, and shares a cache of valid signatures with the executor | Ed25519 was 54% of the witness. The archiver does not use that cache, because its lock would invert priorities. |
| a bitmap in place of `is_substitute` | 0.6% of the node. |
| reused zstd contexts for blobs | Creating contexts, including those for blocks, was 0.7% of the node. |
| no second read of a new segment | Consolidation read and hashed the whole file to learn that its votes were small. |

## Measurements

CPU of all 12 ledger nodes in µs for each payment, at an offered 60,000/s, with 16 codegen units. Each row is one run. Builds
and tests shared the machine, and **their noise exceeds the differences**: the runtime's code is the same in every row.

| build | load average | archiver | witness | runtime |
| --- | --- | --- | --- | --- |
| before | 42 | 23.8 | 24.9 | 47.6 |
| before | 372 | 15.2 | 11.4 | 40.1 |
| the first three changes | 288 | 16.4 | 11.7 | 33.1 |
| the first five | 78 | 20.2 | 18.9 | 51.3 |
| all | 204 | 19.1 | 17.4 | 51.7 |
| all | 45 | 16.8 | 16.4 | 51.8 |
| before | 43 | 18.3 | 12.4 | 54.9 |

The last two runs were consecutive, and show no gain. The ledger nodes took 106 µs in both, and the p99 was 2,421 ms with the
changes and 278 ms without.

The archiver's largest remaining parts are the zeroing of new pages, SHA-256 of the blobs and again of the file, Ed25519, and
two draws of each committee.

## Decoding on arrival

The archiver now decodes a block's entries when it replays the block, instead of at the segment's end. It then has the parsed result,
and the executor has just verified the reports. The signature cache became a direct-mapped table of keyed 128-bit tags without a
lock, so the archiver can use it, and it shrank from at least 8 MB to 1 MB.

| build | archivers | witnesses |
| --- | --- | --- |
| before | 32.6 | 42.1 |
| after | 21.9 | 38.5 |

These are µs for each payment at all 12 nodes, from the threads' `schedstat`, for 140,000 payments offered at 10,000/s, which make one
full segment. Each is one run without LTO at a load average of 180. Both were saturated, so they had few blocks and reports, and the
second had the longer backlog. The two changes were not measured separately. The archivers are 3.6 times above the goal of 6 µs.

The export, the draws, the choice of votes, the hashes and the compression still run at the segment's end, at all nodes together.

Decompressed public keys are not cached. At 580 payments a second all decompression at ledger nodes is 2.2% of the network's CPU, and
at most half of that is keys. `ed25519-zebra` takes only compressed keys for a batch, so the cache needs a batch equation of our own.
