# Re-auditing stored transactions

## Problem

A list or a limit changes, and every stored transaction needs a verdict under the new version, from
its own committee, with the gateways stopped. The ledger has no state for a settled transaction. It
does not know which positions were accepted, who sent them or who holds them.

## What a verdict means

| option | result |
| --- | --- |
| screen against the keys added since a version that the operator names | Cheap, but `pass` then means something else for each choice, under the same (position, rule, version). A payment that failed earlier would pass. |
| screen against the whole list | Always right, but 5.1 ms a transaction for 100,000 keys against 0.22 ms for 100. |
| **keep the original verdicts in each row, and screen the difference to its own policy** | Always right and cheap. Only a payment that failed, after a key was removed, needs the whole list. |

The price is that auditors fetch old policies. The difference grew with a row's age, until re-audits became
[incremental](incremental-re-audits.md).

## Who must sign

Four matching firms include an honest holder, whose output is right, so 4 would do for correctness.
The promise is 4 *holders*, and the ledger cannot name a reshared row's committee, so it takes 7 firms.
That gives a liar a veto, which the abort gave it already.

A signature over a whole job would put up to 300 KB into a certificate. Votes and events are therefore
cut into segments of 1,024 positions under a Merkle root.

Progress was first read from a ledger node's status. One lying node could then end the command's
output early, so it is a certified event now.

## Failures found

| found by | failure | fix |
| --- | --- | --- |
| simulator | One silent auditor aborted every lane. All waited 11 s for it, clocks differed by 10%, and the next round allowed 0.2 s, so the fast ones dropped the slow ones. | 0.5 s a round, and a quarter of each wait is added to the next. |
| simulator | With 3 lying firms of 11, the last rows never finished. Avoidance used one job's failure rates, in which all were equal, so it excluded a random half. | Rates accumulate over the re-audit, and equal rates exclude nobody. |
| simulator | In 8 firms, rows that need no computation kept the liar's failure rate below the outlier threshold, so rows moved repeatedly. | The highest rate is always avoided. |
| rereading | Three lying firms and an absent one could claim a decided position into a retry, which recorded it twice. | Claims count only for the retry's positions. |
| 60 auditors | `counterparty_limit` fell to about 2,000 a second. On the loaded machine a job of any size apparently took over 6 s, and each such job halved the next. | Only missed deadlines shrink a job below a quarter: 3,180/s became 5,868 to 9,138/s, under uncontrolled load. |

Counting a holder's own missing vote against it was rejected. A liar can make one honest holder abort
in the last round, and in a network of 8 that holder would be avoided forever.

## Measurements

docs/re-audits.md has the table. The machine ran several other clusters and builds, so the target of
50,000 a second for `sanctions` is neither shown nor refuted: the re-audit got 8 to 13 cores. In a
profile of 4 auditors and a ledger node, the custody threads had 39% of the samples. The largest
entries were context switches (11%), page faults (9%) and `combine_shares` (6%).

Untried: a third concurrent job, which would cover the two ledger rounds of each job better, and
skipping the claim round for ranges that a previous re-audit found complete.

## On an idle machine

With 20 million transactions stored on 60 auditors and 32 cores, one run each: `sanctions` against 100
added keys took 42.9 s for 2,000,000 positions (46,600 a second, against a target of 50,000), and
`counterparty_limit` 24.8 s for 400,000 (16,100 a second). Both times are the command's, and it used 25
and 26 cores, so the limit is CPU. These two runs' verdicts were counted, not compared.
