# The rounds of a checkpoint

## Problem

Each round of a checkpoint's computation waits for the slowest of 42 messages. With 1% of outliers, or auditors that wait for a core, a breach took
about 60 s to show, and any change that reshuffled the simulator's beacons could flip a test. Two sessions had about 50 rounds each in the simulator, and the
comparisons of 280 groups of 40 had 91.

## Changes

The counts are for 4 members and one group, whose checks have 2 levels.

| change | rounds saved |
| --- | --- |
| A coin is the hash of committed links, so it is its own confirmation. The digest of the announcements travels with it. | 3 + 1 + 4 |
| The products of the roots go to the kings together with their squares. | 3 |
| That step also makes the masks of both checks. The first claim's imaginary word is dealt with the first level. | 6 |
| An opening that follows a coin or an opening needs no confirmation. | 3 |
| The verdict's zero test joins the second check, and the session needs no MAC key. | 7 |
| The members' authenticators and the committee's have sessions of their own. | the first session has 17, not about 45 |
| A range that is merged as the higher operand stays an unreduced sum. Blocks of 1, 2, 3, … digits then need the 30 reductions of a chain. | 22 of 30, for over 512 values only |

Terms with the same right operand share a word of the check's vectors, so those have 91 words for a total instead of 120, although the blocks have more terms.

| `cargo bench -p curlew-mpc`, `daily_exposure` | rounds | traffic | CPU, test profile on a loaded machine, run at the same time |
| --- | --- | --- | --- |
| before | 91 | 191.4 MB | 1.70, 1.83, 1.81 s |
| after | 38 | 191.2 MB | 1.72, 1.86, 1.84 s |

No timer or ledger state came or went. A wide lane gained its hash chain, and a member two sessions. The coins now rest on SHA-256 as a random oracle.
A commitment names its seat but not its session: a copied one gives a liar no knowledge of the 4 fresh honest links.
The argument in docs/mpc.md is a model's, and another model reviewed its outline.

## Effect

Virtual seconds until a breach shows. The figures before are from [the bug's file](bugs/0.3.0/late-daily-breach.md).

| case | before | after |
| --- | --- | --- |
| outliers of 3 s on all links, 100 seeds | 36 to 56; 60.1 after a reshuffle | 25 to 45, median 30 |
| a crash, a cut-off and a new policy, outliers of 1.2 s | 38 to 47, 20 seeds | 15 to 21, 100 seeds |
| the same with outliers of 3 s | 53 to 82; 12 of 20 fail | 35 to 87, median 42; 2 of 100 fail, and none with [faster repairs](#repairs) |
| a crash 12 s into the breach's own checkpoint | 54 to 73; 16 of 20 fail | 19 to 55, 100 seeds |
| auditors wait 0.3 s, 1 s and 2 s for a core, seed 0 | 31, 97, and over 20 minutes at 1.2 s | 23, 40, 70; at most 23 and 45, and at least 72, in 12 other seeds |
| a falsified row, 3 new members and an earlier policy, 24 seeds | not run | 28 to 52; at most 54 in 100 |

## Repairs

With short computations, the remaining late breaches all waited for a repair.

| cause | change |
| --- | --- |
| A crash left a row with 5 holders, and outliers made its tag check time out 3 times. | The check sends second copies after an outlier. The slowest of 100 seeds fell from 87 to 59 s. |
| With a withholder left out, a corrupt auditor was the second exclusion. Two more attempts failed before the repair. | That mismatch requests the repair at once, and the request avoids the withholder. |
| During that request's backoff of 250 ms, the background campaign locked the rows and waited 9 s for the withholder. | An exclusion follows without a backoff. |

| corruption and a withholder, seconds until the breach shows | 8 firms | 12 firms |
| --- | --- | --- |
| fewer rounds alone, seed 0 | 70 | not run |
| the early repair, 100 seeds | 53 to 58 | 55 to 62; 6 fail |
| also no backoff, 60 seeds | 44 to 51 | 45 to 51 |

A task gained one list, and no timer. An exclusion that moves nothing is followed by an attempt with all holders and a backoff, so a liar that aborts the tag check
blocks no row for good, and other campaigns keep their turns. A false report of corruption still gets one repair in each checkpoint. If a second liar is left out as a dealer, that
repair now also moves its rows in the reported range.

A second attempt that starts before the first one's timeout was not built. After a crash the members abort within 2.5 s, and most of the time goes to the three computations.

## Roofline

With the masks made in advance, a comparison needs the masked opening, 5 merges, the zero test, a check and the verdict: 14 rounds, against 24.

| not built | why |
| --- | --- |
| preprocessing during the scans | It saves those 10 rounds, but the other sessions take 18, and a member's delay would have to be told from its paced scan. |
| coins by Fiat and Shamir | A liar could grind the first coefficients, whose error is 2^-61. |
| keeping the flows in memory between the two scans | By count, 6 reads instead of 10: under 1% of the CPU for a payment, for 20 MB of fresh pages at each of 60 auditors at 20,000 payments a second. |
| one message for all sessions | Fewer frames, but each session would wait for the comparisons' megabytes. |

My first round numbers for the new sessions were the bits that mark pings and acknowledgements, and every checkpoint failed.

## Still open

The case with a crash, a cut-off, a new policy and outliers of 3 s was taken for fixed, since its slowest of 100 seeds took 59 s. The shorter proof then changed every simulated draw, and
2 of 80 seeds took 60.2 and 61.9 s, with a median of 43 s. In one of them two checkpoints each needed a further attempt. Its test is an expected failure again, as in 0.3.0.
Attempts that overlap would remove that cause, and are not built.
