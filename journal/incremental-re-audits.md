# Incremental re-audits

## Problem

A list changes daily. Each re-audit screened a row against every key added since its first verdict, so its cost grew
with the row's age. It also put every holder's positions and votes on the ledger: 14.6 bytes a row on each ledger node.

## Where the latest verdict is kept

| option | result |
| --- | --- |
| In each holder's row | Not built. Every re-audit would rewrite the store, a resharing would have to move the field, and a holder that missed a job would choose another circuit than its peers. |
| In the ledger's state | Not built. It grows with the number of failures. |
| **In the blocks that recorded it** | Chosen. The ledger keeps their heights by range, for two versions, and names them in each job. All holders thus read the same verdicts. |

## What goes on the ledger

| option | result |
| --- | --- |
| Each holder lists only its failures | Not built. Nothing would show that 7 holders evaluated a row that passes, so a lost row would pass. |
| One auditor tallies the holders' reports | Not built. It could report a pass for a row whose honest holders are absent. |
| **4 talliers of distinct firms, and one summary that everyone signs** | Chosen. One tallier is honest, and each signer checks its own rows. |

A summary does not attribute faults. The earlier, itemized job stays for that, and takes whatever a summary leaves undecided.
One lying tallier can therefore force the old cost, but no wrong verdict.

The member of a payment took most of the remaining bytes. A summary has a digest of the senders instead, and the
certificate carries them.

## Threads

A re-audit's lanes are divided into at most 8 sessions that advance in lockstep and share their messages, so the rounds
and deadlines are those of one session. The number follows from the plan, so auditors with different processors agree.
A resharing deals and checks chunks of rows in parallel, and sends the same bytes for any number of threads.

## Measurements

8 auditors in a development build, on 32 vCPUs with a load average of 70 to 115 from other work. The times are only indications.

| operation | 1 thread | 4 threads |
| --- | --- | --- |
| re-audit of 300,000 rows, 100 added keys | 19.9 and 27.0 s; 246 MB | 8.3 and 16.6 s; 441 MB |
| the same, 1 added key | 23.8 s; 216 MB | 7.9 and 6.5 s; 348 MB |
| replacing an auditor, about 1.05 million rows | 17.1 and 21.5 s; 189 MB | 12.4 and 23.7 s; 366 MB |

Memory is the largest auditor's peak. The replacement shows no gain without idle processors.

A ledger node's archive grew by 0.21 bytes a row during the first re-audit and by 0.17 during the second, all blocks included.
