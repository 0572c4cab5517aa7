# An empty gateway that admits payments at once

An empty gateway admitted nothing before it had imported its member's log, at 2.4 µs for each payment. For a member with 23% of the payments that is
14 minutes after one month and 28 hours after ten years. The target is one minute, with no id accepted twice, and at most 8 µs more for a payment.

## Options

| option | verdict |
| --- | --- |
| A limit on the age of repeated ids | Rejected. It ends a promise, and a month still takes 14 minutes. |
| A lookup in the segments | They are ordered by height, so an absence takes the whole log. |
| An index of ids like the gateway's on every ledger node | Sound with `f + 1` equal replies, but a model's review estimated 24 µs a payment. |
| An index of ids in the certified tree | One reply would suffice. Random keys would make each segment rewrite most of the tree's leaves. |
| A local index of 12 bytes, from a hash of the id to a chunk of the log | Built. The replies only select chunks, which the gateway verifies. |

Each level of the index merges 8 files and splits their keys 8 ways. Every file therefore has about the size of one span, and no merge grows with the history.

A lookup that needs the skipped log and has no stored reply is an error, not an absence. That paid off at once: the check of former ISO 20022 ids was
written at the same time, knew nothing of the skipped log, and would have answered 503 instead of counting a payment twice.

No timer of the protocol came, and one of the archiver. The gateway got one row of progress and two tables. The blocking import stays for small ledgers and replicas.

## Cost

`cargo test -p curlew-archiver --lib print_cost -- --ignored --nocapture` indexes 18 million ids in memory. These are 3 runs on a busy machine, with only that crate at
`opt-level` 3. They leave out the files' system calls.

| | ns |
| --- | --- |
| reading a payment from its segment, and level 0 | 232, 363, 199 |
| each further level | 33 to 45 |
| one id in one file | 6,200, 5,700, 6,000 |

At 10 blocks a second, one month has 5 levels and ten years have 8. On 12 nodes the median run gives 4.6 and 6.0 µs a payment, and the worst 6.0 and 7.3.
After ten years a lookup reads about 28 files on each node, with 3 reads each, so an importing gateway cannot take a peak of thousands of payments a second.

## Wrong guesses

- The first version skipped the log only at member version 4. An empty gateway knows only the genesis, so no upgraded network would have skipped. It now always
  skips, and waits for the import if the blocks after the segment have an earlier version.
- A batch that is read from a segment does not say whether it was orphaned, and only the whole log gives the key of each group. A member with former replicas, or
  with an open date from before a key rotation, therefore waits.
