# The pace of a re-audit beside payments

## Problem

On separate machines at 20,000 payments a second, a firm's repair, a new list and a re-audit together gave a worst second of 11 s. [The list](policy-changes.md) has its own entry.
A re-audit ran two jobs at once and doubled their size until one took 6 s. Each job has up to 8 threads in each auditor, so a firm's 8 cores had 40 busy threads. A payment of 12 keys against 100 added ones sends 104 KB, so at 6,300 a second
each firm would send 55 MB/s in bursts, against 6 to 14 for the payments. Their nice value of 5 helps
little, since under `SCHED_BATCH` a woken thread of the main path preempts nobody. The resharing that a re-audit requests for rows with 6 holders was exempt from [the move rate](resharing-pace.md) too,
and during a firm's repair those are 7 rows in 12.

## What each kind of work takes from payments

This table is from reading the code, and from the cited entries.

| work | takes | limit beside payments |
| --- | --- | --- |
| refresh, drain, repair of a seventh holder | CPU, the auditors' main threads and links, vault syncs, the executor | the move rate |
| repair of rows with under 6 holders, or for a checkpoint | the same | none, on purpose |
| re-audit | CPU, main threads and links; itemized jobs also block space | none before; now the move rate |
| a re-audit's resharing | as a repair | none before; now the move rate |
| checkpoint | CPU and one committee's links | [its own pacer](checkpoints.md), in the auditors |
| new list | block space, the ledger nodes' links, every follower's main thread | [one chunk for each block, and a delta](policy-changes.md) |

## Options

| option | verdict |
| --- | --- |
| `SCHED_IDLE` for the job threads | Not built. On a full machine a job would miss its deadlines, and [timeouts feed themselves](resharing-cost.md#timeouts-fed-themselves). It limits no bytes. |
| Pauses between the rounds, in each auditor | Not built. Auditors that disagree on whether payments arrive would time out on each other. |
| One due time for resharing and re-audits | Not built. Whichever the ledger advances first would starve the other, and a re-audit waits for repairs. |
| The ledger's pacer, with a second due time | Built. |

A multiplication takes about 2 µs and a reshared share 19 µs, by the [earlier](re-audits.md#on-an-idle-machine) [measurements](resharing-pace.md#an-idle-refresh-against-release-030), and they send 62 and 660 bytes. Ten multiplications thus equal one share. A refresh at the default rate already gives
1.7 times the p99, and a re-audit can run beside one, so a share of the move rate buys 5.
A job has the multiplications of one second, which is about the duration of its rounds. At 60 auditors it is too small for a second thread.

My first version kept that rate beside any payment, as resharing does. A review by a model showed that the target network, with 580 payments a second on average, would then need 9 days for a month of history.
The rate therefore grows with the ratio of the move rate to the payments' rate, and is no limit in practice below about 1,000 a second.

A re-audit whose jobs are short and within their budget does not wait for the due time, so a few retries are not spread over seconds.

## Protocol

The row `paces_reaudits` of version 5 adds a due time, the measured load, and a flag for each re-audit to the snapshot. Safety and privacy are unaffected: only the start times and budgets of jobs change, and they follow from public state.
Liveness: the due time is at most one job's interval ahead, and the budget never falls below its earlier minimum. Only ordered transactions slow a re-audit, and never below the paced rate.
Liars that claim an early end of the budget cannot make a job count as full, since the fourth firm's claim decides. A timed-out repair is repeated as before.

## Measurements

**The pace's own gain is not measured.** The development machine was too busy for latencies, and the simulator has no processors.

The 11 s did not recur in one run on separate machines before this change, with the download storm [fixed](bugs/0.5.0/policy-download-storm.md) and a history of about a million payments. The seconds after the
request of the re-audit had a p99 of 303 to 457 ms, those after the firm's return 444 to 930, and [the list's](policy-changes.md) 1,409. That run did not record the re-audit's rate. So the list may have caused more of the 11 s than the re-audit did.

A wrong guess: I suspected the jobs' helper threads of the repair's seconds. Beside a refresh at 20,000 payments a second on separate machines, the seconds after the fourth had a p99 of 317 to 430 ms with 8 threads in each
auditor, and 307 to 430 with one (one run each). A paced job has rows for at most 3 threads anyway, so nothing changed. Why the seconds after a firm's return with empty disks are slower is open.

## Cost

Beside 12,000 payments a second or more, a re-audit is limited to 60,000 multiplications a second on each auditor. Its jobs are a tenth as large, so the ledger's 32,768 baseline ranges cover fewer positions, and the next
re-audit fetches more blocks for each job. On an idle network nothing changes, except that the budget takes four jobs to grow again after the payments stop.

The tests are `reaudit_has_small_jobs_at_the_move_rate_until_the_payments_stop` and `reaudit_rate_grows_as_the_load_falls_below_the_move_rate`.
