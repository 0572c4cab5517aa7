# What delays a daily verdict

## Problem

A daily breach must show within 60 s. One checkpoint runs at a time, over everything, so four causes each broke that bound (P44).

| cause | showed as |
| --- | --- |
| A new sanctions list had every group evaluated again. | K47 |
| The passes of 16,384 comparisons ran one after another, each with 24 rounds. | K47 |
| A retry kept its range, so a later payment waited for the retry and for a whole further checkpoint. | K8, K14, N38, N39 |
| One row that cannot move stopped all verdicts. | K6 |

## Where the time went

40 members had 17,200 groups, all changed, at an emulated round trip of 100 ms. That is 43 passes. The cluster had 8 cores of a machine with a load average of 80 to 280, so all times are noisy.

| optimized build of 304e22a3, one run | time |
| --- | --- |
| a checkpoint without comparisons | 8 s |
| one with all comparisons | 120 and 123 s, or 2.6 s for each pass |
| the 24 one-way delays of each pass, by count | 52 s |
| the auditors' CPU time, for each of the 7 members | 19 s |
| the rest, which is by elimination the transfers and the wait for the slowest member | about 40 s |

The three parts ran one after another. By count, each member sends 1.7 GB.

## Design

All four changes follow version 5. The first and the last have events that gateways read, so they follow the member version.
What is evaluated, and when, depends on the ledger's state and on who holds a row. None of that depends on a receiver.

### 1. Kept limits

The ledger records the consecutive policy versions that have the daily limits in force, by the digest that already bounds their changes.
A date whose verdicts have one of those versions gets new ones only for its changed groups. The event `DailyLimitsKept` tells the index that the earlier passes are not stale.

*Argument.* A `daily_exposure` verdict is a function of the totals and the daily limits. Both are unchanged, so it would be the same. Less is opened than before.

### 2. Comparisons in partitions

The committee divides the compared groups among up to 16 partitions, with the `run_partitions` of re-audits. Each is the unchanged protocol with its own seeds, masks and checks. They share their rounds, and each takes a core.
One round opens all results, after the checks of all partitions and of the totals. A member at which any partition has aborted aborts the opening.

*Argument.* The partitions share no randomness, and open only uniform values before the last round. A member sends its share of a result only if every check has passed at it, as before.
One partition has the messages of version 4. The timeouts and the delay budget apply to each 4 partitions, since these share the links.

### 3. Retries take the later payments

Before an attempt, the ledger seals the open window if the last seal is a third of the interval old, and waits up to 2 s for it to settle. Each of the first 3 retries is planned again up to there.

*Safety.* A new plan is an ordinary plan; a write-off already replaced one. A close reads only a date that takes no transactions any more, so all its attempts give the same verdicts.
*Privacy.* A liar on the committee can learn the verdicts of an attempt and then fail it, and so sees both plans' verdicts. Those are the verdicts of two checkpoints at least 5 s apart with the default interval, which any voidable member already causes.
*Liveness.* A task that has needed a repair is not extended, since the new rows could need another one each time. Only the first 3 retries are extended, and to 2^21 positions at most.

### 4. Partial checkpoints

A task is *blocked* if it has lacked holders for 10 s and its repair has tried every range and moves nothing in one of them, or if it has lacked them three times.
The ledger then runs a *partial* checkpoint, and another 10 s after each. It is an ordinary attempt on the latest totals and all settled flows since, with these differences:

- The vector has only the groups that lack a verdict. Nothing is stored or erased, and no date is fixed or closed.
- Missing holders do not end it. A row with fewer than 6 participants is folded by nobody, as always.
- Each row adds 1 to a public counter of its group, which the runs check like every element. The committee opens those counters instead of testing their sum and the claims.
- A group whose counter differs from the ledger's count, or for which fewer than 4 firms have dealt a term, is *withheld*: its comparison is not opened, and the event `VerdictsWithheld` makes it read `stale`.
- The task's repair also gets the latest totals, and the later flows get a repair of their own, so that the next one withholds fewer groups.
- It is not repeated while its end, the policy, the holders and the participants are the same.

*Safety.* With 2 liars, one run is right, so the counters and the totals are right or the attempt fails. A group with all its rows has the totals that a stored checkpoint would give it.
Three liars can raise a counter. One of the 4 dealing firms is honest, so the sum has a row with the member's key, and its authenticator then fails. The group is `unauthenticated`, which they can cause anyway.

*Privacy.* The counters follow from the public groups and holders. `daily_exposure` reads only its sender's rows, so a missing row changes nobody else's verdict; the claims protect `daily_conservation`, which a partial checkpoint never evaluates.
The comparison of an incomplete group is never opened. Its authenticator test is, and depends only on the member's key. Partial checkpoints are at least 10 s apart.

*Order.* No verdict may cover less than an earlier one, or a pass could follow a breach. The blocked task keeps its range, so that its repair can end. If a partial checkpoint has covered more, or had a later policy, the task stores its totals without intraday verdicts.
Its dates then count as skipped, and the next checkpoint follows at once, takes all windows up to the partial one's end, and judges them.

*Liveness.* A partial checkpoint holds a read lock, and so delays the repair. It starts only while that repair is stalled, and leaves it 10 s each time. After 3 failed attempts in a row it waits 10 s too.

## Review

A model reviewed the first build on paper, and nothing that it found had failed a test.

| finding | fix |
| --- | --- |
| A timer was set under version 4, whose snapshot omits it, so ledger nodes could diverge. | It is set from version 5 on. |
| The blocked task gave a pass under its earlier policy after a partial checkpoint's breach. | It loses its subjects then too. |
| New rows joined the task's repair, and so could move unverified without their own 10 minutes. | They have their own repair. |
| Three firms could forge all rows of a group, with a key of their choice. I had seen only the false pass. | 4 firms must deal a term. No test runs that attack. |
| The limit of 128 sealed windows ended partial checkpoints after 25 minutes. | Each merges the windows that it has covered. |

## Effect

| one checkpoint of the 17,200 groups, alternating | profile | seconds | largest auditor |
| --- | --- | --- | --- |
| before | optimized | 120, 123 | 404 MB |
| 16 partitions, with second copies after an outlier | dev | 46, 47, 35, 43, 40 | 1,536 MB |
| 16 partitions without them (chosen) | dev | 38, 35 | |
| 8 sessions with their own rounds on one thread, with second copies | dev | 29, 37, 62, 40 | 884 MB |
| the same without them | dev | 35, 37 | |
| 4 such sessions of 4 partitions | dev | 32, 40 | |

The variants cannot be told apart on 8 cores, which the 7 members share. I chose partitions because they exist, and can use more cores. Second copies are off with several partitions
because they send each message over three links instead of one; their cost in time is within the noise.

| change | before | after |
| --- | --- | --- |
| kept limits: `repro_late_breach_with_many_groups.py` | 83 and 90 s, by its report | 22 and 20 s |
| extended retries: two lies beside a void window, simulated | 63 s | under 60 s |
| extended retries: a crash with outliers of 3.4 s, 200 simulated seeds | the test ended at a seed of 61 s | median 31 s; 2 seeds take 61 and 62 s |
| also second copies from the start of a small tag check | | median 31 s, at most 55 s |
| partial checkpoints: another sender's breach beside a liar among 4 holders, simulated | 10 minutes, by K6 | under 60 s in 4 seeds |

Both late seeds had a repair whose tag check took 13 s and had to be repeated. My first guess was the backoff between its jobs, and removing that changed neither seed.

Partial checkpoints first ran every 10 s whatever had changed. Their lock then delayed another repair from under 90 to 160 s, which an existing test found.

The paced sender bypassed the window of 8 MiB for long messages, which single passes never reached. An existing test found that too, after the measurements above.

## What remains

- If nearly all of the 41,000 groups that 40 members may have change in consecutive checkpoints, a breach still takes over 60 s on these 8 cores: one checkpoint of 36,775 groups took 86 s in the dev profile. One committee compares everything, and by count each member sends 4 GB, or 10 GB with 256 members. That needs several committees.
- Every checkpoint still copies all totals.
- Partial checkpoints scan all flows since the blocked one, and end at 2^25 positions, which is 28 minutes at 20,000 payments/s.
- They do not start for a payment without a verdict, or for rows that only make the runs disagree.
- While a firm is down, an auditor that stays out of partial checkpoints keeps the groups of its recent rows withheld.
- All members still wait for a void window. With the longest, of 30 s, the 60 s were not checked.
