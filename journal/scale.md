# Growing to 1,000 auditors

## Problem

1,008 auditors had audited 3,100 of 20,000 payments a second, and the cause was unknown. The target is a
CPU cost for each payment within twice that of 60 auditors.

## Test bed

24 virtual machines of 8 cores ran the auditors, 2 for each firm, and 5 ran the gateways. The ledger nodes
first shared 4 machines and then had one each. Traffic passes through a tunnel process on each machine.
CPU is that of the nodes' processes, without the tunnels. Each figure is one run of 10 to 25 s, and a
payment counts as missing after 15 s.

## Steps

| build | 1,008 auditors | what limited it |
| --- | --- | --- |
| `ff12296` | 10,000/s collapsed to 1,751/s; connections timed out and were dialed again | Packets. One machine sent 11.6 million segments in under 3 minutes. Its 44,000 mesh connections each sent a keepalive every 2 s, and under a slow ledger every holder repeated its answers over the mesh. |
| keepalives and heartbeats by peer count, a relay at the receiving firm, retries only from holders without the outcome ([auditor-cost.md](auditor-cost.md)), and other work of that hour | 10,000/s at a p99 of 2.3 s; 20,000/s collapsed to 4,077/s | Three ledger nodes behind one tunnel. |
| the same, blocks of at least 150 ms, one machine for each ledger node | 20,000/s at 2.3 s; 35,000/s collapsed to 6,451/s | The mempool grew to 12,000 entries. Each auditor sent about 18 reports a second, and a block held 4,096 entries. |
| at most 5 reports of a kind per millisecond in the network; 8,192 entries a block; a window that shrinks beyond 1.5 s | **20,000/s collapsed to 4,618/s** | 41 of about 165 views failed. |
| timeouts that grow with the block size | 20,000/s at 1.6 s; of 35,000/s for 12 s, 78% had a verdict within 15 s, against 42 to 45% before | No view failed. Blocks are limited by their bytes. |

**Wrong guess.** I took the entry limit for the cause of the third row, and larger blocks made things
worse. The leader timeout was 150 ms whatever the block's size, and a leader needs longer than that to
send 4 MiB to 11 nodes. A failed view leaves a larger backlog, so the next block is full too. The rule
that doubles the timeouts never applied, because fewer than `f + 2` views failed in a row. The same could
happen to 60 auditors on slow links. I did not measure the three changes of the fourth row separately.

A Byzantine leader can now lengthen the timeouts by proposing a full block, to 9 times for the next
view and less for about 3 more, since a node records each block's size twice. That matters only if one of those views has a faulty leader too.

| other option | why not |
| --- | --- |
| a longer fixed timeout | Every crash of a leader would cost it, at any load. |
| timeouts by the local mempool's size | Nodes differ in it, and 4 with a short timeout are enough to fail a view. |
| smaller blocks | The ledger's throughput is then limited by the round trips. |

## Result

| auditors | load | p50, ms | p99, ms | cores: auditors, ledger nodes, gateways | CPU per payment, µs |
| --- | --- | --- | --- | --- | --- |
| 60 | 20,000/s | 279 | 432 | 6.6, 4.1, 5.0 | 788 |
| 252 | 20,000/s | 496 | 715 | 13.6, 5.9, 6.0 | 1,276 |
| 1,008 | 20,000/s | 1,159 | 1,602 | 29.2, 8.3, 7.3 | 2,237 |
| 1,008 | 10,000/s | 885 | 1,098 | 27.6, 7.7, 5.8 | 4,108 |
| 1,008 | 1,000/s | 746 | 956 | 17.7, 7.5, 2.7 | 27,942 |
| 60 | 50,000/s | 954 | 1,598 | 10.0, 3.4, 7.2 | 413 |
| 252 | 50,000/s | 2,593 | 5,911 | 15.7, 5.2, 7.9 | not sustained |
| 60 | 100,000/s | 3,508 | 13,197 | 12.2, 4.2, 10.4 | not sustained |

252 auditors cost 1.6 times as much as 60, and 1,008 cost 2.8 times, which misses the target. Nearly all
of the difference is fixed: an auditor that follows the ledger and reports on each block takes 18
thousandths of a core at 1,000/s and 29 at 20,000/s. Twice the cost would need blocks of about 600 ms.

The pacing cost latency at low rates: 1,000/s had a p99 of 624 ms on 44 cores before, and has 956 ms on 28.

**More auditors do not raise the throughput.** With 60 of them the auditors are not the limit on separate
machines. At 100,000/s the busiest gateway must send 430 MB/s through its tunnel, which I take to be the
limit of the last row without having confirmed it. With 1,008, an auditor has about one share of each
batch, so a payment takes 14 items in reports, each with a 32-byte proof root, and about 440 bytes of a block,
as estimated from what a ledger node received. Reports that name a root only once for each firm would lift that; they are not built.
