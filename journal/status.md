# Status of release 0.5.0

The baseline is 93e67695, release 0.4.0. P and N ids are those of its testers, K ids those of [the known issues](../docs/known-issues.md), and [bugs/0.5.0](bugs/0.5.0) has the entries.
"Fixed" means that the bug's scripts exited with 0 on a development build near the fix, on a machine with a load average of 100 to 470. On f770336b, 52 of them ran again: 51 exited with 0, and `lookup_fails_at_proxy_goaway` had not ended after 150 s.

## Bugs

| id | state | rest |
| --- | --- | --- |
| P1, P2, P5, P6, P8, P9 | fixed | K34; N85's second half |
| P3 | fixed | K20, K21, K43. The test of the kind has 4 fixed cases and one client. |
| P4 | fixed; one script changed | K33, K44; a snapshot of the vault alone |
| P7 | fixed; both scripts unchanged, from 0.4.0 to version 5 | N25. Their copies for version 6 are not made; `upgrade/stopped-attesters` covers that step. |
| P10 | fixed | K37. A lead: nightly stops may now add up to a step. |
| P11, P12 | fixed; one script changed | K38; a re-audit waits for a stuck batch |
| P13, P14, P15, P17, P18 | fixed | P14's history was not repeated. `stale_reads` lacks the pruned phase, paused gateways and replicas. |
| P16 | fixed | K42 |
| P19 | fixed | A gap beyond the retention of totals still gives a marked pass. |
| P20 | the four tested cases are fixed | K52, N19, N41 |
| P21, P22 | fixed | K23. The holder alerts reach only members. |
| P23 | mostly fixed | K52 |
| P24 | N51 and N52 fixed | K24, K45; N51's racing conflict |
| P25, P26, P27, P28 | fixed | K1 |
| P29 | fixed | |
| P30 | fixed | K55 |
| P31 | partly fixed | K31 |
| P32, P33, P34, P35 | fixed | |
| P36, P39 | fixed but for declared leaks | K35, K41. Own evidence in the index would remove the first half of K41. The traffic test compares no times within a command. |
| P37, P38, P40 | fixed | Ended viewer keys are forgotten with a disk. |
| P41 | fixed | K54. Policies and blobs neither are chunked nor resume. Jobs did not run at 1 Mbit/s. |
| P42 | scripts fixed | K51 |
| P43 | scripts fixed | K35, K50. An empty gateway admitted payments after about 3 s at 12 million positions; 30 million were not run. |
| P44 | script, K8 and K14 fixed | K5, K6, K47, K53. The bound of 60 s is not checked with a void window of 30 s. The manual describes the limits of K53, which stays a bug. |
| P45 | open; gaps of 2.1 s instead of 5.9 | K48 |
| P46 | fixed | |
| P47 | fixed | K39 and the rest of N91 |
| P48 | partly fixed | K49, K56; N59's CPU quota, N62, N70 and N71 |
| N92 to N110, and the other leads and bounds | not started | |

| model testers | finds | state |
| --- | --- | --- |
| of the core, on 0.4.0 | 5, all with replicas | fixed, but for K45 |
| of the input files, on 0.4.0 | 17 | fixed |
| of the operator's tools, on 0.4.0 | 6 | fixed, but for K38 |
| of the fixes to lists, clients and statements | 7 | fixed |
| of the upgrade and the fixes to stale answers | 4 | fixed, but for K42 |
| of the fixes to disks, windows and advices | 2 | fixed |
| of checkpoints, statements, returns and voids | 5 | 2 fixed; K53 |
| of links, imports and partitions | 1 | fixed |

## Not done yet

| area | what |
| --- | --- |
| cost | At 400/s, CPU rose by 13% and the p99 by 10 ms, [for an unknown cause](where-the-time-goes.md#one-machine). A re-audit beside the peak and a repair did 600 payments a second. A model tester found `policy set` nearly twice as slow, perhaps from the build. |
| speed work without its own check | No tester took commit 4430c5f9, the last fixes of `void` and returns, or ledger nodes on slow links. Most new tests were not seen failing. The pace of re-audits, the window's four changes and the fixes for partitions have no gain of their own. [The second review](second-review-0.5.0.md) lists G3, C4's missing test and T3. |
| **no full CI run passed** | Three runs failed 3, 1 and 1 tests. Three causes are fixed, and one is in the next row. In the last, `fault_of_any_auditor_file_is_repaired_or_loses_nothing` had an auditor refuse its damaged disk as an earlier copy; the test passed in the other two. The cause is unknown. A loss of the previous round may still have counted as unrepaired. |
| tests that failed once since | `stored_list_gives_unclassified_matches_until_it_is_loaded_again` (then 34 passes; `wait_for_gateways` may end at a transient error) and `void_and_lookup_of_a_file_concern_only_payments_with_its_content`, both on an overloaded machine |
| without a tester | P3, P5, P8, P11, P12, P17, P23, P40 to P42, P46, P47, the traffic of P36 and P39, the replicas' fixes, and the fixes of the last three testers' finds |
| tests not seen failing | Many of those for P3, P9, P22, P25 to P28, P37 to P39, P41, P42 and P46. Their scripts did fail. |
| weaker tests | [The review](changed-tests-review-0.5.0.md) lists them. No scenario has a divergence in an unprepared upgrade. The last section of the known issues has no expected-failure tests. |
| history checker | No rule yet for a stale `voidable`, a refusal before an acceptance, a late breach or another member's `pending`. `upgrade/rolling` has no voids; a tester's histories had them. |
| tests that failed once under that load | `client_gets_the_receipt_after_cancelled_calls`, `thousands_of_submissions_share_one_connection` and the page's export of an edited form; two upgrade scenarios, in which a restarted ledger node took 67 and 123 s to be ready. No cause is known; all passed on an otherwise idle machine. |
| testers' leads | 4 of 10 ledger nodes restored from backups halt the ledger. A refresh across a broken link left 1,180 rows with 6 holders. Pauses alone mark failed statements `unverified`. Written-off payments keep shares that no refresh erases. A cover payment and its pacs.009 both count. `2027-01-1` at the end of a cut file is read as a date. Two ledger nodes logged a corrupt segment without a fault. A submission whose token is revoked gets 401 and can be accepted. |

## Targets of this release

The baseline is 93e67695, on 21 machines. Rows have 3 alternating runs unless they say otherwise; see [the gateway's throughput](gateway-throughput.md#results) and [where the time goes](where-the-time-goes.md#release-050).

| target | goal | baseline | now | met | what stands in the way |
| --- | --- | --- | --- | --- | --- |
| an overloaded gateway's share of plain TCP | 80% | 82 to 97% | 93 to 106%, and 12% more payments | yes | |
| the same, paused half of the time | 80% | 74 to 88% | 79 to 95% | in 2 of 3 | its CPU, and substitutes |
| the worst second of a cold start | 600 ms | 901 to 1,057 | 489 to 627; up to 1,090 on busy hosts | in 2 of 3 | cold TCP connections |
| at 100 ms, after the third second | 1.2 s | 9.2 to 11.6 | 1.9 to 2.8 | no | losses in bursts |
| beside a repair, a list and a re-audit | 1 s | 11 s, in an earlier run | 1,253 ms, one run | no | probably the list's change |
| the p99 of 10 minutes | half; 250 ms | 353 ms; one run, 4% stolen | 280 ms; one run, 2% stolen | no | 10 hops, and [waits](path-under-load.md) that each save messages |
| 60,000/s for 2 minutes | 1 s | not run | 3.9 s, one run | no | a gateway's machine that lost 25% of its time |

## Targets, as measured for release 0.4.0

The baseline is 05534e60, release 0.3.0. Every figure is for 12 keys a payment and 400,000 listed keys.

The figures are from 3 alternating runs [on one machine](cost-at-12-keys.md#commit-7f7a66bf) or [on 21](where-the-time-goes.md#commit-1763ee8a), unless a row says otherwise.

| target | goal | baseline | now | met |
| --- | --- | --- | --- | --- |
| p99 at 20,000/s and 30 ms, on separate machines | half; 250 ms | 534, 553, 816 ms | 360, 322, 359 ms; 0.67 times at equal stolen time | no |
| the same on one machine, which the baseline saturates | | 1,819 to 4,051 ms | 321 to 332 ms | |
| the same at 100 ms | 1 s | | 5,452 ms from a cold start, and 856 to 1,630 ms for each later second; one run | no |
| p50 at 400/s and 30 ms | 210 ms | about 300 ms | 203 to 205 ms | yes |
| p50 at 400/s and 100 ms | 625 ms | | [613 to 615 ms](deferred-notarize.md), at an earlier commit | yes |
| p99 with a firm down, one slow and a liar | 1.25 times | | 1,034 ms, or 2.9 times; one run, with a late spike of unknown cause | no |
| the worst second when 3 firms fail | 1 s | | 1,483 ms on busy hosts; one run. 983 ms at 6daefc9e. | no |
| CPU for a payment at 20,000/s | half | 1,438 µs | 1,005 µs, or 70%; 65% at 30 ms | no |
| bytes on all links | 35 KB | 53.9 KB | 34.7 KB | yes |
| CPU with 1,000,000 listed keys | 15% more | | [16 to 20% more](profile-guided-build.md#1000000-listed-keys) | no |
| cores when idle; at 580/s | 0.3; 3.5 | 1.8; 9.1 | 0.35 after 30 s without payments; about 6 | no |
| p99 of admitted payments at 3 times the capacity | 1 s | | [1.3 to 2.1 s](overload.md) in the simulator, at an earlier commit | no |
| 100,000/s | | | [Not sustained](where-the-time-goes.md#more-threads-and-processes-for-the-busiest-members), nor 50,000/s, on busy hosts | no |
| resharing: rate, CPU and bytes | 2 times; 60%; 60% | | [1.5 to 1.6 times; 50%; 54%](resharing-pace.md#an-idle-refresh-against-release-030) in the quiet pair | not the rate |
| replacing an auditor of 175 million rows | 10 minutes | | 21 minutes, [extrapolated from 2 million](resharing-volume.md) | no |
| the payments' p99 beside a refresh | 1.25 times | | [1.7 times](resharing-pace.md); one run at an earlier commit | no |
| p99 and CPU with 2% voids | 5% more | | [2, 42 and 9%; 3, 8 and 6%](voids.md) | no |
| a file's share of 20, 100 and 1,000 Mbit/s | 80% | | [99, 97 and 94%](congestion-control.md#the-links-share-on-processes); 70% of 1,000 without segmentation offload | with offload |
| the longest gap in a rolling upgrade | 5 s | a stop | 373 ms in two runs on a small cluster; the test reports it and does not assert it | yes |

**Bottlenecks.** The p50 of 265 ms is above the goal for the p99, and [no stage dominates](serial-work.md), so the path must lose hops. Every role's CPU profile is flat, so half needs fewer messages for each block.
An optional [profile-guided build](profile-guided-build.md) saved 4 to 20% at 580/s, and is not measured at 20,000/s.

## Left open by release 0.4.0

| area | next steps |
| --- | --- |
| leads without a test | The history checker misses [a permanent refusal that is followed by an acceptance](bugs/0.4.0/stale-refusal-of-a-new-member.md). `TimelyExposure` demands too much while seals are missing. With a liar, the loss of another firm fails attempts of 3 checkpoints in a row. A gateway that followed the blocks took 22.6 s for 64 concurrent certificates. Four consensus tests once timed out on an overloaded machine, and [one seed's failure](bugs/0.4.0/unreproduced-omission.md) is not reproduced. Relayed votes may amplify an overload. |
| latency | A cold start has a p99 of about 1 s. Not measured: 30 minutes of load, the worst member and the p99.99. |
| cost | Gateways still verify votes, the archiver still replays, and the list is still scanned in each block; each is 1 to 3%. |
| changes without alternating runs of their own | The window's half-life, the skip of disconnected leaders, early substitutes, the witness's index and longer wait, ring's cipher, and holders' wait for confirmations. [Three changes to the gateway's threads](serial-work.md) have only estimates near their standard error. |
| mechanisms that lack a step | The simulator runs neither the check of returns nor the votes to notarize without a sync. Admission by delay, the witness's wait, aligned timers, holders' wait and the changes to readiness had no paper review. Kept exclusions of dealers were reviewed only as a diff. No tester ran the deferral of payments to a new member. |
| upgrades | [4 of 262 mutants](protocol-versions.md) of the version checks fail no test: one only scans more, and three differ only before the switch. The ledger's timeouts are pinned by a test, and are not in the table of versions. |
| volume | [What remains](long-history.md#remains): the run with 175 million rows, a tool for long histories, a cheaper re-audit. The figures for ten years are extrapolated. Rows that no checkpoint has covered move at 20,000 a second. |
| voids | Find why voids raise the p99; the more frequent checkpoints are a candidate. A pacs.004 without a UETR [needs the advice's id](returns.md). |
| evidence | Not started. |
| structure | [The counts](gateway-parts.md): timing constants rose from 342 to 384, and 21 import cycles remain in other crates. Four components have no `TimerTable`, and short branches for earlier releases are outside `compat`. The manual has 60,000 words. |
| final check | [Five histories at 20,000/s](promise-check-0.4.0.md) have no violation; the last preceded the fix for new members and the stricter marks. In each of 6 modes, 1,500 new seeds ran at 1763ee8a and 500 at 5d62390d. Five failed: one for that bug and three for errors of the simulator, all fixed, and K18, which has its seed as its test and no scripted scenario. The demo ran on 2 cores without root. The tests ran without root only on 8 cores, where a race in a test of `curlew-dns` hung; it is fixed. [Several tests](changed-tests-review-0.4.0.md) are weaker than before, after a review. |

A change of the protocol redraws every simulated committee. Run `jobs`, `scenarios` and `seeds` after the last rebase. `checkpoint::slow_links` and
`restarted_auditor_becomes_ready_although_it_is_suspended_as_slow` have thin margins.
