# Keeping a ledger node's history whole

## Policies

A node wrote a policy's file only when it executed a block under that policy. One that installed a snapshot never
got the earlier ones, and still reported a complete archive. With d993dcc, 7 firms, two policies and an empty disk
for each ledger node in turn, version 1 was on no disk afterwards.

What a ledger node serves, and where an empty disk gets it:

| data | source |
| --- | --- |
| blocks, results, evidence, re-audit votes, custody blocks | the archive, by backfill |
| roster, status, beacon key, the policy in force | the snapshot |
| handover | any peer; it carries a signature |
| earlier policies | nothing did |

| option | judgement |
| --- | --- |
| Put all policies in the snapshot. | Up to 16 MiB for each list update, in every snapshot, for ever. |
| Fetch files from peers by digest. | It cannot heal a network that has lost every copy, so it needs the next option too. |
| Rebuild files from the archive. | Chosen. Headers have the digest and entries the upload, so files are derived data. No new message or format. |

A bisection of the headers finds the block that put a version in force, and the search goes back from there. Its
cost is the blocks between upload and quorum. Going forward from the previous version would read that version's
whole life.

My first idea was the latest chunk of each index. It is wrong: the only uploader may be Byzantine, and the ledger
ignores what it sends after a valid upload, while a proposer can include unsigned chunks. What holds is that the
valid upload is a consecutive run of one firm's authentic chunks. The search keeps one run for each pair of index
count and stated chunk count, which is at most 64 × 64 for a firm. A test compares it with the real ledger on
random hostile uploads.

The damaged d993dcc cluster above, upgraded, had both files on all 7 nodes when it became ready, and re-audited a
payment of version 1. **Pruning must keep the blocks of uploads and activations, or add the fetch from peers.**

Readiness now includes complete history. A rolling replacement waits on readiness, and that is when history is lost.

## Archive repair

A corrupt record was found only by a reader. Its repair needed the next commit; in a corrupt run that was corrupt
too, so the repair gave up and retried after a second, one height further. A gap now extends to the next intact
record on both sides. A scrub finds what nobody reads, and the search for gaps also sees absent and truncated
segments. Completeness was a Prometheus gauge that a repair could set after a new loss; it is now a state machine.

`benches/repair.rs`, test profile, 4 nodes, a 32 ms round trip, 150 MB in about 300 blocks, 3 runs each. Other
work kept the load average of the 32 cores between 30 and 105.

| version | an eighth corrupt, until all is read | empty disk, MB/s |
| --- | --- | --- |
| d993dcc: one request, then as long a pause | 57, 56, 56 s | 15, 15, 16 |
| whole gaps; 6 requests in flight, each sized from the last response | 1.2, 1.4, 1.1 s | 33, 32, 33 |
| sized from a moving average, and responses may be 3 times the target | 0.61, 0.59, 0.70 s | 72, 67, 53 |
| writes overlap the download and share syncs | 0.55, 0.50, 0.52 s | 68, 73, 73 |

The second row is exactly 1 MiB a round trip: after one empty block the next range had 128 blocks, and all that
its first response lacked was fetched serially. The last step is within the noise of this machine. The window's
ceiling is 6 MiB a round trip, or 197 MB/s; I did not find out how much of the rest is the ramp of a 2 s transfer
and how much the load. The window reacts to delay above the minimum, so distance alone does not shrink it.
