# The promise check of release 0.4.0

A model that wrote none of the nodes' code did this check. It extended the recorder and the checker, and read the manual, the checker, the client and the code of retirement. It did not read the rest of the nodes.
[Earlier testers](testers-0.4.0.md) had checked this release at up to 400 payments a second.

**Question for separate machines.** Does every promise hold in a recorded history at 20,000 payments a second, with 60 auditors, 12 screening keys and 30 ms between parties, under kills, pauses,
partitions, power losses, old and empty disks and lying nodes? One machine has neither the spare cores for that rate nor a power loss.

**Answer.** No history violates one of the five promises. One further bound of the security model [failed at that rate](#a-daily-breach-can-take-over-60-s) if members can void. It is partly fixed, and the rest is known issue K14.

## Histories at 20,000 payments a second

12 firms had one virtual machine of 8 cores each, and the 45 gateway processes of 40 members shared 8. The round trip among them was 30 ms, and the list had 400,000 keys. 21 members were `voidable`,
and 11 had `void_if_failed`. The hosts withheld 23 to 63% of the firms' busy time in the first four histories, and 11 to 64% in the last, so the latencies say little.

One recorder on a further machine supplied and recorded the whole load, with `curlew-faults record --rate 20000 --screening-keys 12 --void-fraction 0.01 --complete-day`. A history of 150 s has 11 GB, and its check takes 5 to 10 minutes and up to about 23 GB of memory.

| history | commit | faults |
| --- | --- | --- |
| A | 5a20d380 | Kills, pauses and a slowdown of firms and gateways; partitions of 3 firms and of 6 from 6; power losses of 3 machines and of all 20; old disks of an auditor, a ledger node and a gateway; empty disks of a whole firm and a gateway; a kill of a firm in the day close. The 5 auditors of one firm each began another lie. |
| B | 5a20d380 | An auditor's removal and a refresh under load; a kill and a pause of a firm; partitions of 2 gateway machines and, one-way, of a firm; power losses of 2 machines, of all firms and of all gateways; old and empty gateway disks. Two ledger nodes and 3 auditors of one firm lied. |
| C | 86cdea3e | Only one auditor with `wrong-shares`. |
| D | 86cdea3e | Only one auditor that withholds messages, then posts, and then changes its messages in jobs. |
| E | 1763ee8a, the final protocol code | The faults of A within 120 s, and a ledger node that equivocates. The lies outlast the power losses, apart from `wrong-shares`, which is stopped after 37 s. |

| history | payments | accepted, each evaluated in plaintext | refused | accepted and voided | certificates | daily verdicts | slowest verdict | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 3,000,010 | 2,993,110 | 337 | 59,345 | 8,677 | 1,403 | 31 s | 0 |
| B | 2,999,577 | 2,995,119 | 0 | 60,342 | 6,900 | 1,121 | 16 s | 0 |
| C | 3,000,024 | 2,997,086 | 0 | 61,474 | 5,312 | 3,645 | 9 s | 0 |
| D | 3,000,190 | 2,997,049 | 0 | 61,767 | 5,242 | 2,817 | 11 s | 0 |
| E | 2,399,935 | 2,393,808 | 0 | 46,974 | 5,818 | 1,400 | 37 s | 0 |

A void ended the other ids before their acceptance. The slowest verdict counts from the payment's due time, including every outage.

Two mistakes of the tester's scripts changed A and B. The files that make a node lie were not synced, so those lies ended at the power loss of all firms, after about 115 s. In B, the copy for an auditor's old disk was not
synced either. That auditor refused the corrupt copy and stayed down, so B's final count of 7 holders includes it.

## Each promise

The brief's five promises come first, and then those of its text and of the manual. *Held* means no violation in any history above.

| promise | check | result |
| --- | --- | --- |
| 1. An accepted payment has 6 durable holders, and survives 2 losses. | `DurableHolders` every 5 s, `RestoredHolders` at the end. The exact totals need the stored shares of every payment. | Held. The counts are the ledger's; no disk was read at this rate. |
| 2. No half acceptance. | `AcceptedOnce`, `RefusalIsFinal`, `NoRegression`; a lookup of every id at the end | Held. |
| 3. Stored state reveals no amount or party. | A search of all data directories and logs for the workload's parties, after each history but D | None found. That shows only the absence of plaintext. |
| 4. Verdicts are signed, final and unique. | `CorrectVerdicts` and `NoConflict` for every payment, `ValidCertificates` for a sample | Held. |
| 5. Verdicts appear within 60 s, in ledger order. | `TimelyVerdicts`; `CompleteListings` for the pages and streams of 3 members | Held. At the senders, no delay needed a fault as its excuse. |
| A slow or lying auditor stalls no committee. | The longest time without a verdict in C and D | 0.5 s |
| The loss of a firm strands nothing. | The empty firm of A and E | Every payment returned to 7 holders, 190 s and 110 s after the last void. |
| A leaver's shares move before it retires. | The removal in B | It retired after 127 s, despite two power losses. |
| A payment is voided or final, and only its sender or a `fail` voids it. | `OneFinality` | Held. |
| Totals are exact. | `CorrectTotals` for all 10,920 rows of each history | Held. |
| Daily verdicts are correct. | `CorrectDailyVerdicts`, with every fifth of 280 statements wrong by one minor unit | Held. |
| An advice is accepted once. | `AdviceAcceptedOnce` for 180 to 300 advices in each history | Held. |
| Listings state a payment's terms. | `CorrectTerms` | Held. |
| Only a lying ledger node sends conflicting votes. | The logs of E | All 204 reports name the liar. |
| Nodes recover without an operator. | Exits and panics, in each history but D | None, apart from the corrupt copy. Empty disks were accepted with `accept-disk`. |
| A daily breach shows within 60 s despite one liar. | `TimelyExposure`; `curlew status` and `curlew day report` | **Failed** at 86cdea3e, as follows. |

## Finds

### A daily breach can take over 60 s

A payment waits for its void window of 15 s, for the running checkpoint and for its own. At this rate a checkpoint with a failed attempt takes 14 to 22 s, and each liar below made the first attempt of every checkpoint fail.
`TimelyExposure` missed it in D, because it reads one report every 5 s and counts from the verdicts of all earlier positions. Each further row is one run of `curlew bench` for 135 s. All but the last are of 86cdea3e.

| members | liar | longest backlog of the checkpoints, in seconds of payments | reports with `stale` |
| --- | --- | --- | --- |
| voidable, history C | `wrong-shares` | 55 | not counted |
| voidable, history D | `wrong-job-messages` | 63 | not counted |
| voidable | `wrong-job-messages` | 61 | 8 of 64 |
| not voidable | `wrong-job-messages` | 33 | 0 of 66 |
| voidable | none | 33 for 75 s; then 66, around a stall of one firm's links | 8 of 60 |
| voidable, at 1763ee8a | `wrong-job-messages` | 29 | 0 of 62 |

The rows read `stale`, so no answer was wrong. Commit e599726d keeps a liar excluded, and only the first checkpoint of the last run needed a second attempt. That run was on the machines of history E, so the two commits did not alternate.
Two consecutive failed attempts still exceed the bound: [K14](../docs/known-issues.md#delays).

Beyond the bounds, in A and E, no checkpoint finished for minutes, and the day closed 140 s and 56 s after its request.

### A handover refused payments after one attempt

All 337 refusals of A came 1.1 s after their submission, when a restarted gateway process took its shards back during the partition of 3 firms. On one machine at 86cdea3e, 3 of 12 firms were paused under 400 payments a second.
SIGTERM to one of 3 processes then caused 19 refusals, and SIGKILL or no signal none. The refusals were final and consistent, but needless.
Commit 017386e2 retries such an attempt. Two repetitions of the SIGTERM then had 0 and 1 refusals, and history E none.

## On one machine

| mechanism | commit | test | result |
| --- | --- | --- | --- |
| a leaver's repair | 86cdea3e | A leaver and 3 other auditors of 10 firms start on empty disks, once with 3 more absent. | It stayed while over 300 of 2,000 rows had 3 holders. With its volume back, `read-records` found all 2,000 unchanged on 7 disks, and it retired. |
| its census | 86cdea3e | The same with 30 auditors and 8 rows, of which none is stranded. | It retired within 25 s, and all rows were unchanged on 7 disks. |
| the skip of slow leaders | 04859c44 | 2 and then 5 of 12 ledger nodes run for a fifth of the time. | Both, and then exactly 3, were excluded, and returned afterwards. No violation in 36,000 payments. |
| the skip of disconnected leaders | 04859c44 | 3 ledger nodes are killed in that history. | The rate of blocks stayed at about 22 a second. |
| lying ledger nodes | 04859c44 | Three equivocate, inflate time, censor, and corrupt or withhold beacon shares, while others are killed and paused. | No violation in 27,002 payments. |
| statements under faults | 04859c44 | In that history's day close, auditors, gateways and 4 ledger nodes are killed. | All totals and 381 daily verdicts were correct. |
| a resubmission in a takeover | 04859c44 | The owner is killed 20 to 500 ms after 30 refused payments are submitted again, 14 times. | All were accepted, and no wait ended early. No concurrent lookup saw a refusal after `pending`, so that branch did not run. |

A port conflict kept the auditors of one or two firms down in the two histories.

## Did 0.3.0 weaken the promise about a replica's listing?

Release 0.2.0 said that a replica's listing "never shows `pending`, because another process may have served the verdict". Release 0.3.0 shows `pending` once no other process of the member can have served it.

**It withdrew that sentence, and weakened none of the brief's promises.** The stated purpose, that a member never sees `pending` after its own verdict, still holds. Promise 5 gained, since a pending entry no longer hides later verdicts for 30 s.

**[The replacement](testers-0.4.0.md#pending-entries-in-a-replicas-listing) is as strict for that purpose, and not for the sentence.** No check could be, since the old one fails on behaviour that is now documented.

| case | old check | replacement |
| --- | --- | --- |
| `pending` after any process of the same member has served the verdict | fails | `NoRegression` fails, which an edited history now shows for a listing. |
| `pending` at another member's replica after the sender has served the verdict, outside a stall | fails | Fails only in the earlier tester's script, which is not in the repository. |
| the same in a stall | fails | Allowed. A sole gateway could always do that, and the security model promises it only "for its sender". |
| `pending` before any verdict | fails | Allowed, as the API specifies. |

So "nothing is weaker" overstates it: in the third row a replica is now as weak as a sole gateway. Keep the present behaviour, because the old one would again hide verdicts behind one pending entry.

## Checks added to `curlew-history`

Each has an edited history that fails it, and a control that passes: a member's totals, the two results of a void, a void without a cause, the holders during faults, and a position's constant `time`.
The rest of [the earlier list](testers-0.4.0.md#checks-that-curlew-history-lacked) remains.

## Not decided

- Whether 3 auditors' shares reveal nothing. No history can show it.
- Whether every share is on its 7 disks at this rate. `read-records` needs all disks on one machine.
- A stall of over 60 s, a transaction with exactly 4 holders, a cheating member, a policy change, a re-audit, a write-off, pruning, clock skew and mixed versions, at this rate.
- Whether a complete page of another member shows `pending` after a verdict. The recorder lacks the header `curlew-incomplete`.
- Why one honest auditor of A was still suspended 6 minutes after the load. It was ready and not listed as slow, which fits a doubled penalty.
- The changes after 1763ee8a, which concern the classification of sanctions matches and the simulator.
- The promises about input files, commands, deployment and monitoring, which this check did not cover.
