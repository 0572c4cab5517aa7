# The cost of a block with lanes and witnesses

This continues [lanes.md](lanes.md) and [witnessed-acceptance.md](witnessed-acceptance.md). The goal was 400 µs
for each payment at 20,000/s. It is not reached.

## Method

The default cluster without checkpoints, for 8 to 10 s, in a release build without LTO. Other work kept the
32 vCPUs at a load of 45 to 125, and the machine has no instruction counters. The cluster then makes 2 to 19
blocks a second, and longer blocks lower the CPU for each payment, so that figure cannot compare two builds.
Messages and CPU for each block can, roughly. A temporary counter in the transport gave the messages. Each
row is one run.

## A lane was not one unit

A lane needs 144 receipt messages, 132 of answers and 288 of reports. It took 3 to 23 times as many. Batches
finish at different times: a small one needs only some of the 12 acknowledgements, and a large one is dealt later. Each
completion cost every witness a sync and 12 messages. Each of those could complete a quorum, which caused a
round of answers, and then a signed vote for 12 ledger nodes. The busier the machine, the more groups there were.

| load | build | blocks/s | receipts | answers | reports | all messages outside consensus | CPU, ms a block |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000/s | before | 10.1 | 710 | 657 | 906 | 5,630 | 781 |
| 4,000/s | groups | 10.6 | 306 | 170 | 475 | 4,042 | 627 |
| 20,000/s | before | 7.7 | 1,483 | 2,006 | 1,675 | 9,913 | 1,442 |
| 20,000/s | groups, idle auditors | 6.7 | 736 | 497 | 1,092 | 6,444 | 1,387 |
| 20,000/s | the same | 14.1 | 238 | 160 | 379 | 4,242 | 821 |

In those runs a receipt waited for 20 ms or more. The simulator separates the changes, and shows their latency. It
had 12 firms, 24 members with `60 / rank` payments, 80 rounds, and delays with outliers. A cell has a round's
receipt, answer and vote messages, and the mean time from the deal to the verdict, whose noise is about 3 ms.

| what waits for the rest of its block | links of up to 5 ms | up to 15 ms |
| --- | --- | --- |
| nothing | 971, 720, 918; 54 ms | 1,314, 683, 1,115; 93 ms |
| answers | 956, 428, 658; 53 ms | 1,338, 512, 978; 92 ms |
| votes | 1,024, 741, 648; 55 ms | 1,318, 729, 660; 92 ms |
| receipts, for 1/8 of the batch's age | 736, 611, 836; 57 ms | 888, 671, 1,140; 90 ms |
| answers and votes | 1,025, 469, 579; 52 ms | 1,333, 521, 638; 94 ms |
| all; receipts for 1/8 | 682, 428, 531; 56 ms | 881, 518, 625; 88 ms |
| **all; receipts for 1/4** | 617, 414, 497; 58 ms | 732, 506, 609; 88 ms |
| all; receipts for 1/2 | 532, 351, 424; 58 ms | 618, 504, 611; 89 ms |
| all; receipts for 20 ms (20 rounds) | 439, 329, 394; 62 ms | 609, 486, 594; 97 ms |

Each stage waits only for batches that are about to finish it, so a missing deal delays none of them. The fixed
20 ms cost too much latency on a fast network. A fraction of the age is short there, and long at saturation.

## Idle auditors

On the busy machine, confirmations often took more than 15 ms, and pairings were about 3% of all CPU. Four
auditors of five are outside the lane, and no payment waits for them. They now wait up to 100 ms, until a
deal arrives. At 4,000/s the auditors' main threads took 139 against 161 ms a block, while the other roles' time rose by
5%. An idle machine without distance has timely confirmations, and should gain nothing.

## Capacity

60,000/s were offered for 7 s, alternately, at a load of 74 to 102. The previous release was built with LTO
and one codegen unit, and the others were not, which explains an unknown part of the difference.

| build | audited a second | CPU for each payment, µs | of that, ledger nodes |
| --- | --- | --- | --- |
| the previous release | 56,000; 52,600; 55,900 | 253; 287; 269 | 41; 46; 45 |
| with the changes above, blocks of 120 ms | 42,600; 37,800; 48,200 | 366; 380; 386 | 74; 80; 86 |
| the same, blocks of 200 ms | 42,000; 36,900; 57,400 | 368; 371; 297 | 73; 72; 60 |

On a contended machine, capacity has fallen. Two earlier pairs had 48,300 and 40,600 against the release's 40,600
and 55,900, at 409 and 425 against 315 and 298 µs. The interval's growth had been lowered from 3 to 2 ms for the
latency at 20,000/s. It is now 4 ms above 25,000/s, which gives about the release's intervals from 40,000/s
on. With a fixed cost of about 450 ms for a block, that should save 23 µs at 60,000/s; only one run of three showed a gain.

## What is left

A profile at 4,000/s and 12.6 blocks a second is flat:

| part | share |
| --- | --- |
| the kernel, of which wake-ups and context switches are about 11 points | 31% |
| BLS at gateways and ledger nodes | 5% |
| Ed25519 at ledger nodes; at their witnesses | 3.5%; 1.5% |
| allocation; copies | 4.5%; 2.5% |
| the gateways' pass over the sanctions table | 1% |
| the gateways' index writes and merges; the verdict journal | 0.8%; 0.3% |

Of 4,000 messages a block, 1,000 are submissions, 1,450 are deals, announcements and votes, and 420 are the auditors' feed.
Half the cost therefore needs about half as many blocks.

Under contention, witnesses also find seats late that are only slow. A block then has 140 to 540 deals to
substitutes beside its 480 deals, and up to 1,000 notices. The lateness counts from a batch's first stored
transaction, which can follow the sixth of 12 acknowledgements. That is unchanged.

## Wrong guesses, and what was not decided

| idea | result |
| --- | --- |
| the index and the verdict journal write too often | About 1% together. |
| page zeroing, which was 13 to 19% of the first profiles | It is the heaps' growth in a new cluster, and under a backlog. At a steady load it was about 3%. Runs of a few seconds overstate the cost. |
| one runtime thread for gateways and ledger nodes | At 4,000/s, 198 against 219 ms a block at gateways, and 123 against 129 at ledger nodes. At 20,000/s the machine's load decided every comparison. The defaults stay, because capacity could not be compared. |
| submissions to the next leaders only | It would save up to 700 messages a block. Gateways do not know the view. Not built. |
