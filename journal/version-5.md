# Protocol version 5, and the first real rolling upgrade

## Problem

Release 0.4.0 promised that the next upgrade rolls, and had tested that only against a feature of its own code. Its barrier also refused the data of release 0.3.0 or earlier in any later release.

## Decisions

| question | options | choice |
| --- | --- | --- |
| networks before version 4 | require release 0.4.0 as a step; start version 4 and then roll; start the latest version at once | At once, with the member version. They stop anyway, and the second would leave them under the old rules until three motions. |
| attestations for that | more than `f`, as for version 4; a quorum | A quorum. A node of release 0.4.0 ignores the entry, so `f + 1` of them could have certified another result. |
| the previous executable in CI | a stored binary; a build from the history | The build. It shares the dependencies' output. |
| pinning version 4 | the table of constants alone; recordings too | Recordings too, because several changes of the rules landed at once. 2,901 were recorded at 93e67695, and 124 are in the fixture, chosen by test module and size and not by coverage. |

The genesis version is part of the network id, so every simulated committee changed. Four of 1,662 unit and simulator tests then failed:

| test | cause |
| --- | --- |
| two of `early_substitutes` | Their set-up resumed the late auditor before the gateway had the ledger's acceptance, so its vote could count as timely. It now waits for that; the assertions are unchanged. |
| `member_and_two_liars_among_six_or_seven_holders_stop_no_close` | [A bug](bugs/0.5.0/search-for-two-lying-holders.md). |
| `retries_exclude_two_liars_that_make_their_victims_suspects` | See the resharing's entries in [the bugs](bugs/0.5.0/). |

## Measurement

`upgrade/rolling` from the release executable of 93e67695 to the development profile, with 10 firms, 3 members and 50 payments a second, at a load average of 155 on 32 cores; one run: 0 violations and
0 refusals in 8,141 payments, and a longest gap in verdicts of 877 ms.
