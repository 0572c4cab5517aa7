# Auditors on demand

## Problem

With [lanes](lanes.md), a block involves 12 auditors. All others still received it, and signed a progress report four times a second,
which every ledger node verified and stored. The block interval therefore grew by 0.15 ms for each auditor. The goal is that
1,008 auditors cost at most 1.3 times the CPU of 60.

## Who reports silence

| option | outcome |
| --- | --- |
| each proposer lists the silent auditors in its block | It needs 7 proposers' turns, which is slowest just when leaders are dead, and a new field in every block. |
| **each node submits a signed entry when its list changes** | All reports fit in the next block, and a healthy network has none. |

The threshold is `2f + 1` nodes. Jobs need to tell slow auditors from dead ones, and an early refusal needs to know that no
acknowledgement will come, so a report has three conditions.

The ledger used to know within 375 ms whether an absent holder was also silent. It no longer does, so absence now suspends
provisionally, and becomes a penalty only if the nodes do not find the auditor down. [Refusing a transaction whose missing holders are
suspended](absent-holders.md) had failed before. It works for unreachable holders: heartbeats go to all nodes, so a change of
sources is no silence, and the rule is off when fewer than 7 firms remain.

## Who may skip a block

| option | outcome |
| --- | --- |
| trust the source | One Byzantine node hides a lane, and the honest auditor is penalized. |
| skip, and rewind when a deal names a skipped block | One member can make every holder rewind. |
| a deal carries its own proof | A pairing at each holder, and no later events. |
| **skip what `f + 1` nodes have omitted** | The confirmations that replace the pairing carry it. A certificate needs as many nodes, so they are not late. |

A lane's auditors get every block until it is settled, not only those with its events. That would spare about a third of the
blocks at 60 auditors, by a count, but each would wait for confirmations.

## Results

One machine with 32 vCPUs, at 20,000/s without checkpoints, for 6 to 10 s.

| 60 auditors, alternating | CPU for each payment, µs | auditors' cores | p99, ms |
| --- | --- | --- | --- |
| before | 948, 894, 883 | 4.8, 4.5, 4.4 | 149, 149, 143 |
| after, with [bitmaps](large-blocks.md) and a gateway's thread pool | 868, 862, 843 | 3.9, 3.9, 3.8 | 134, 131, 126 |

The first version had two heartbeats a second at 1,008 auditors, and 12 confirmations for each idle block. I had estimated
about 1 core for that. A message to an otherwise idle process costs several times one to a busy process.

| 1,008 auditors | auditors' and ledger nodes' cores at 1/s | CPU for each payment, µs | against 60 | p99, ms |
| --- | --- | --- | --- | --- |
| first version | 3.6, 2.1 | 1,390; 1,356 | 1.48; 1.44 | 898; 1,097 |
| one heartbeat a second, 7 confirmers, no 100 ms tick while idle | 2.4, 1.5 | 1,266; 1,185 | 1.51; 1.42 | 817; 469 |

Each row is one cluster on another host, whose 60 auditors took 941 and 837 µs, so the ratio shows no gain. The machine was nearly
saturated, used over 100 GB, and spent 17% of the auditors' time in page faults. Release 0.1.0 took 2.8 times. On 129 machines, the
first version took 1.39 times. What remains of an idle auditor is 12 heartbeats, 9 messages and 4 store timers a second.

| two firms fail, at a round trip of 30 ms | p99 of 10 s, from about 1 s before | slowest |
| --- | --- | --- |
| killed | 999 ms | 1,271 ms |
| paused; a timeout for each auditor | 1,730 ms | 2,161 ms |
| paused; a firm's missed heartbeats add up | 1,226; 1,618; 1,218 ms | 1,491; 2,006; 1,594 ms |

The run of 1,618 ms had the most time withheld by the host.
