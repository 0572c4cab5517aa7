# Nodes multiplied their backlog on a slow link, and a ledger node never caught up (part of P41)

**Found by** a review by a model (followers), and by [this script](slow-link.py.txt) (ledger nodes). It limits one node to 1 Mbit/s each way, with a queue of 100 packets.
The runs are single ones of debug builds, at a load average of 100 to 300, with 10 firms and a policy of 0.8 MB.

## Followers

**Cause.** A follower has two sources, and while it lagged it replaced one every 400 ms. Each ledger node queues megabytes of a backlog at once, and the end of a subscription does not remove them.
While 1,024 blocks waited for a policy, it dropped all further ones and asked for them again.

**Fix.** A node that sends only copies of a backlog for 200 ms loses its subscription, and after 500 ms its connection. The follower then keeps one source, and tries another at intervals that double up to 5 s.
With a full queue it subscribes nowhere. No message has changed, so it needs nothing new of a ledger node.

| about 500 blocks behind | before | after |
| --- | --- | --- |
| gateway | 15.9 s, 1.22 MB | 3.5 s, 0.39 MB |
| auditor | 6.8 s, 0.75 MB | 4.6 s, 0.09 MB; 0.37 MB after 10 s more, against 0.95 |
| empty gateway, with 1,229 and 1,879 blocks of history | 15.0 s, 1.87 MB | 21.2 s, 2.61 MB |

In a network of release 0.4.0 the gateway took 5.1 s and 0.46 MB, and the auditor 14.4 s and 1.76 MB, probably with the policy, which its former process had not stored.

| option | verdict |
| --- | --- |
| Fetch the backlog with `GetBlocks`. | Bounded, but it lacks the records that a starting gateway needs. |
| A window in the subscription. | It needs no aborts, but ledger nodes of 0.4.0 would still need them. |
| Never replace a source that delivers. | One that trickles would hold the follower back for good. |

**Cost.** Three slow sources in a row delay a catch-up by about 3 s instead of 1.2 s. A catch-up on a slow link aborts a connection every 5 s.

## Ledger nodes

**Cause.** A response of 1 MiB takes 9 s, a request timed out after 3 s, and a late response was discarded. Each request for blocks was also repeated after 100 ms, and 6 segments were downloaded at once.
After 2 s without an executed block, the node started a snapshot beside the blocks that it was fetching.

**Fix.** A request for blocks is sized for 750 ms at the last measured rate, from 64 KiB to 1 MiB, and a slow response lengthens the next hedge delay. A request waits up to 30 s while its peer is sending a long frame.
Segments are downloaded one at a time unless chunks take under 1 s, and a lost chunk is requested again. Arriving runs of blocks are no stall.

| about 250 blocks behind | before | after |
| --- | --- | --- |
| idle ledger, current disk | no block in 120 s, 15 MB | current after 27 s and 3.3 MB |
| idle ledger, empty disk | no snapshot in 120 s, 15 MB | **unreliable**: one run followed the ledger with an unfinished backfill after 110 s, and the last had no snapshot after 160 s |
| one payment a second | not current after 140 s | **not current after 110 s** |
| one payment a second, 2 Mbit/s | not run | current after 26 s and 5.8 MB; two runs before the last change failed |

The last change: on a link that was measured as slow, a request is not repeated while its peer sends a long frame, and a range has 40 s. A block with 0.8 MB of a policy had been requested without end.

**Cost.** The first long catch-up of a process takes one or two more round trips. A peer that trickles a snapshot or a segment holds it for 30 s a chunk instead of 3 s.

**Not fixed.** The two marked rows. At one payment a second, a node received about 280 KB from each of 9 peers in 30 s, which with its headers nearly fills 1 Mbit/s. A node that is behind adds 90 probes a second.
A snapshot's chunk has 1 MiB whatever the link, and often misses its 30 s in what remains; a shorter one needs a new request. In one run at 2 Mbit/s the node sent 29 MB, for an unknown reason.
Every snapshot has the whole policy. Policies and blobs still cross in whole messages, and start again after a lost connection. Jobs were not run on a slow link.

**Tests.** `backlog_crosses_a_slow_link_once_and_slow_sources_delay_it_by_seconds`, `response_that_is_arriving_has_a_longer_timeout`, and those of `response_size`.
