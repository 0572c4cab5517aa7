# Progress of resharing and checkpoints against liars

## Problem

[The review](custody-review.md) and [the simulator](simulator.md) left faults that cost no record, but
let one auditor stop a row, and through it every checkpoint, until an operator acted. A rolled-back disk
could also go unnoticed. Times are virtual, and options without figures were reasoned about and not built.
The author is a model.

## Old disks

| gap | fix |
| --- | --- |
| A job's acknowledgement left before the counter that covers its rows. | The task waits for the store's next commit, and the post carries the counter. It costs one `fdatasync` a job. |
| The post of the previous process can be ordered after the disk check. | A job drops the posts of an auditor whose start it has seen. |
| So can a report of the main path. | A higher count from a block before the check is a loss. |
| Shares were acknowledged while the counter waited for its check. Seed 1705 restarted an auditor, and rolled it back 0.7 s later. | Nothing is acknowledged before the check. |

The second fix also ends the stall after a power loss: no step waits for an auditor that has restarted,
so the refresh in the test ends within 3 s instead of after a timeout of 30 s.

| option | why not |
| --- | --- |
| use the vault's height, which is durable before the post | Other jobs raise it, so a copy from before the stage can have the same height. |
| let the auditor notice a commit for which it has no staged rows | It needs the roster of every missed block, and the ledger believes in 7 holders until then. |
| count in a second field while the check is pending | The process's own reports then overtake its start. Telling processes apart needs a nonce in every report. |

Wrong guess: my first version of the third fix made honest restarts a loss, which
`restarts_under_load_are_never_a_loss` showed. A new process reports from a low height while it catches
up. It now reports no counter before its check.

## One liar among 5 or 6 holders

A row fails if 2 new holders do, and an accusation took 4 firms. The liar could also dispute 3 dealers, of
which any 4 of the other 5 holders include one.

| option | verdict |
| --- | --- |
| new holders confirm the secret to each other, and 3 confirmations replace the own check | No. It adds a round, and does nothing against false disputes. |
| publish the check values on the ledger after a complaint | No, for the same reasons. It also puts 16 bytes of each row on the ledger. |
| evict after disputes with 3 firms | No. It is sound against 2 liars, but 3 firms could then evict anyone. |
| add up complaints across jobs, and draw without the complainants | Built. It evicts a withholder among 5, where nobody can be left out. Only failed retries count, or scattered delays would add up. |
| retry without the firm that the evidence points to | Built. It needs no proof and so covers every lie. |

An omission is safe because it is treated as an ambiguous eviction: a row that it leaves with 5 holders
needs its repair tags. It never leaves 4, or one liar could get an honest holder omitted and then change a
total, which has no tag. Since it spends keys, a refresh omits in its fourth attempt at the earliest. A
checkpoint's repair omits in the second, if the checkpoint suspects the same firm.

Two wrong values among 7 are beyond unique decoding, but the true pair always leaves 5 values on a cubic.
If no other pair does, both are named. Colluding liars can always provide a second pair.

Not built: a wrong value among 5. The fifth holder would deal too, so that the new holders have the parity
of the 5 shares, and the opened repair key would select one of 5 corrections. It works once for each row and
never for totals, and it needs three faults in one committee.

## Evictions

| fault | fix |
| --- | --- |
| A row that needed an evicted honest holder waited 10 minutes. | Lenient attempts include evicted auditors. |
| Nobody was evicted from 7 firms, and 8 firms with one down had the same stall. | An evicted auditor is absent as a holder, and a receiver of last resort. |
| Other campaigns accused a damaged auditor of withholding. | The plan lists what a damaged auditor claimed. |
| One late job on a starved machine made 47 of 60 honest auditors suspects. | Suspects in 4 firms, and 4 disjoint disputes, are void. |

I first meant to put reported damage into every selector, as a loss. A report covers intact rows too, up to
all positions, so 4 such reports would have stranded rows that have 7 shares. The claim is exact.

## Checkpoints

| fault | evidence | fix |
| --- | --- | --- |
| Two evicted auditors took both exclusions, while a third collected about 50 strikes. Those then outweighed the second liar's. | seed 449 | An eviction counts like one strike, and strikes decay. |
| A member that waited for the liar was left out as a dealer, which cost a repair. | 30.5 s for one close | A failed member loses only its seat. |
| That let a false accuser use the only spare firm on its victim. | seed 1830, caused by the previous fix | The most named auditor is unseated first. |
| Each checkpoint drew the same liar again. | reading | Committees avoid it for 10 minutes. |
| A flow or a total with exactly 4 running holders needed a declared loss. | `losing_a_whole_committee_strands_nothing` | Keys are spent after 30 s. After 10 minutes the row moves as `unverified`. |

The 10 minutes count expired repairs, not the age of the checkpoint. After a long outage, firms return one
at a time, and many rows have exactly 4 running holders for a moment.

Day closes with one of 12 firms down and one liar in every job, 16 seeds each, including the 3 s in which the
ledger notices the outage. They precede the second fix above, after which 12 seeds each stay under 30 s.

| the liar, for 5%, 30% and all of its chances | slowest close, s |
| --- | --- |
| changes messages | 6, 7, 7 |
| withholds messages | 30, 21, 20 |
| withholds posts | 6, 13, 11 |
| falsifies posts | 5, 5, 5 |
| changes its rows | 6, 6, 7 |
| withholds from 2 auditors in every round | 19 |

Drawing several committees at once was not built. It multiplies the dealing and the computation, and most of
the delay is the dealers' and the repair's, which all committees share. A liar that answers just before each
timeout is not handled. A budget for the wait behind the slowest peer would name it, but the simulator's
slowest links would use about half of a useful budget without any liar (estimate).

## Starvation

| evidence | fix |
| --- | --- |
| Seed 1541: eight campaigns retried rows that could not move, with timeouts of 16 s. All were starved, so priority decided, and the last ones made no progress. | The longest waiter goes first. A stalled piece alternates with new ones, pauses as long as it ran, and mostly has short timeouts. |
| Seed 42: re-audits of one range overlapped for 5 minutes, and no repair got its lock. | A refused lock blocks later requests. A checkpoint's repair and starved campaigns go before re-audits. |
| A failing checkpoint held its lock for 16 attempts, about 200 s. | It yields after each attempt from the fourth on. |
| Seeds 32 and 584: a re-audit avoided an honest auditor for good, since an avoided auditor's failure rate never changed. | A job that fails without an auditor counts in its favour. |

I wrote a scenario after seed 1541 and removed it, because it passed without the fixes. Unit tests cover the
lock queue and the delays; the order among starved campaigns and the alternation of pieces have only the sweep.

## False claims

One false claim counted as a stranded row, which kept a loss on record. A real row has 6 holders, so few claims
count only if known faults and 2 liars can explain the missing ones. Wrong guess: I first allowed for neither
damage nor liars. In seed 1214 a re-audit then finished without a row's verdict and reported nothing.

## The checks

I put 27 of the fixes behind temporary switches, one at a time. Twenty-two failed a test at once, and two more
fail a new or stricter scenario. The lock queue, the delays and the failure rates got unit tests, which I did not
run against the switches.

| check | change |
| --- | --- |
| time for jobs after the last fault | 5 minutes again, from 15. Re-audits extend it up to 15. |
| a row with a liar that lies only at times | must move with 5 honest holders, not 6 |
| a re-audit | must finish with one spare firm for each liar, not 3 |
| an old disk right after a job | no longer excused |
| `losing_a_whole_committee_strands_nothing` | declares no loss again, and may take 15 minutes instead of 5 |
| `TimelyExposure` with a liar | still exempt. Required, it failed 4 of 1,000 seeds; the two that I read had links on which one computation took 25 s or more without any lie. |
| `nobody_is_evicted_from_a_network_of_seven_firms` | replaced by `eviction_from_a_network_of_seven_firms_stops_no_job` |

Two checks were wrong, and nobody but their author has reviewed the changes:

- The holder counts were read 3 s after the last commit. In seed 218 they matched a gateway about 4 s behind, with
  3 Byzantine ledger nodes and a rotation of 5 s. The check now waits for the gateway's height.
- A finished re-audit had to cover every row that could move at the end. In seed 428 a row had 3 honest
  holders and a liar, was rightly reported as stranded, and moved later. Such rows are now exempt if the re-audit reports any as stranded.

The earlier change to `check_holders` in `curlew-faults` was right to follow the latest committee, but was
weaker for a moved row: a new holder counted with a share of any generation. Only the latest counts now.

## Sweeps

| commit | seeds | failed |
| --- | --- | --- |
| `b28beaa` | 0 to 2,999 | 1214, fixed above |
| `a915e1b` | 3,000 to 5,499 | none |
| `c8ed642` | 0 to 1,999 | none |
| `131f0df` | 5,500 to 7,999 | none |

Earlier sweeps failed `TimelyExposure` without any liar in up to 4 of 2,000 seeds, all that I read on the slowest
links, where a day close of 154 rounds took up to 36 s. It now has about 80 rounds.

On real processes (20 auditors, 100 payments a second, load average 30 to 73, one run each), 12 scenarios of
`churn`, `daily`, `reaudit`, `total-crash` and `auditor-recovery` passed at `b28beaa`. With a firm down and another
withholding round 0 or 20, the breaches showed after 35 s and 34 s.
