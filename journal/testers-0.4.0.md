# What testers found in the fixes after release 0.3.0

Three models that wrote none of the code tested it on real processes. A fourth [reviewed the changed tests](changed-tests-review-0.4.0.md).
Each new mechanism also had a review on paper by a model that did not design it.

## Finds

| find | result |
| --- | --- |
| A plain list of 9,000 real companies failed 5,008 of 60,000 others, against 231 in 0.3.0. Words such as `PARTNERS` have the syntax of a BIC. | Reduced to 821. For the rest, see [person or organization](candidate-keys.md#person-or-organization). |
| The new rule for a camt.053's day was still a guess for periods of about 24 hours, and `--date` joined two days. | Fixed. |
| Wallets of other lengths, numbers, BICs in address lines, and names beside `c/o` passed. | Fixed, apart from K2 and a BIC of letters that an address line spells like a word. |
| A re-audit misses a reading that did not fit in the size class. | A bound, stated with every pass. A mark would be public and depend on the parties. Refusing such payments would refuse ordinary names. |
| An empty mount point inside the data directory lost 20 of 200 payments. | Fixed. |
| An earlier copy of the data directory lost 30 of 200. | [Fixed](data-directories.md#earlier-copies). |
| An unused `accept-disk` let a later start run without the volume. | Fixed: it names the node's count of starts. |
| A lowered daily limit read `pass` after 70 s. | Fixed. |

The 15 scripts that showed the faults of 0.3.0 exit with 1 on that release, and with 0 now. Those that assemble a genesis of 7 to 9 firms ran with 10, which
`genesis assemble` now requires. The script with a slow uplink and a steady load passes only with the shorter proof, since class 12 otherwise fills its link.

Four recorded histories with kills, pauses, partitions, power losses and lost disks had 12,921 accepted payments and no violation. The recorder needed
status 207, `as_of` and `--disk-lost`. Those runs had no lying node, write-off, clock skew, upgrade or `stale` verdict, and a low rate.

## Advices, the proof and the beacon

**A flaky test.** `retry_gets_its_receipt_after_a_restart_without_a_majority_of_auditors` failed in 1 of 18 runs on starved cores, and a script of its steps in 1 of 41.
Both coincided with one stall of the host. In the test, the first receipt had `reaudits_incomplete` and the retry did not, as the API specifies
after 4 s without a proof of recency. The tests that compare receipts now retry such a receipt, as a client must. Two guesses did not hold:

| guess | experiment | result |
| --- | --- | --- |
| The collector starves the periodic read barrier. | The gateway is paused for up to 1 s, two thirds of the time. | None of 153 receipts was incomplete; the slowest took 2.1 s. |
| Replicas lose a confirmation, so a retry without auditors gets 503. | The first process is paused for 1.6 s after the others' marks. | All 7 retries succeeded. The code allowed it, and [no longer does](bugs/0.4.0/testers-leads.md). |

**Accepted once.** 65 rounds with 1 or 3 processes presented 4 advices under 2 keys at once, killed the processes, and presented them again. The collector was
paused, killed or left alone. In 42 rounds, both logs of all or most processes were reverted. No advice was accepted twice, and the other 23 rounds reported no loss.
No round had a lying collector or a resumed memory snapshot.

**Read, without a find.** The binding of message shares and claims, the row weights, the consistency value, the key streams, openings and substitutes of the proof;
the divided beacon shares; and the AVX2, VAES and IFMA kernels. The IFMA kernels are unchanged apart from a moved macro, and did not run.

## Leads, not confirmed

- With replicas, a request that races a conflicting one can end `wait=verdict` early with `pending`. It was seen once; only one content was accepted.
- A new ledger node exited without a log line when its `firm add` failed. The command probably stopped it.
- Far-future groups that were accepted during a clock step still count toward their sender's limit.

## A lesson

A new protocol version or commitment changes every simulated draw. Three tests that passed by a thin margin failed that way, and one expected failure passed.
A sweep of 100 seeds with a slowest time of 59 s did not show that a bound of 60 s holds.

## Upgrades and voids, as their operators use them

A model that wrote none of them followed [the upgrade procedure](../docs/operations/upgrades.md) and [the member guide](../docs/guides/member-guide.md) on real processes: 10 firms from
`curlew init`, each with its own `--config`, and 2 to 4 members at about 30 payments a second each. The host was overloaded, so gaps between verdicts were not judged.

| runs | faults | result |
| --- | --- | --- |
| 4 rolling upgrades, 30,450 payments | installs before `prepare`, staggered approvals, rollbacks at each step, both `--force` options, lost disks under either release, a key rotation, pruned blocks, and a kill of every node when 3 had switched | Every verdict was right, every resubmission kept its position, and every day closed with a pass. |
| 0.3.0 to this release, 1,550 payments | a stop under load during a refresh | The same. Earlier advices, certificates and pacs.008 files held. A message with a listed BIC in an `AdrLine` keeps its earlier `pass`, with the mark `earlier_release`. |
| 3 days of voids, 7,589 ids | racing submissions, voids, lookups and advices; kills, pauses, lost disks, replicas with different terms, a key rotation, pruned blocks, the cut-off | No id had two outcomes. True balances passed, and the member that credited a voided payment failed. |

| find | result |
| --- | --- |
| A voided payment's advice got a `final` receipt once it was relabelled as version 1, at a gateway that had started on an empty disk after the payment's blocks were pruned. | Fixed: the copy of commitments has the verdicts of final payments only. |
| `curlew void` called a pacs.008 voided that 0.3.0 had accepted under another id, and that was in the totals. | Fixed for a payments file. A bare id of a UETR, as in the API, still names only itself. |
| A ledger node that was down during the activation exited with a decoding error. | It says `upgrade required`. |
| `protocol require` overlooks a stopped replica. | [Fixed](bugs/0.4.0/testers-leads.md). |
| `verify --require-final` accepts a voided payment. | Fixed. It also refuses a `voidable` certificate and a re-audit's, since either can be of a voided payment. |

A restarted auditor was sometimes unready for 11 to 24 s, for [the penalty of its missing acknowledgements](bugs/0.4.0/testers-leads.md). Voids during a rolling upgrade, and lying nodes, were not tried.

## The path of a payment

A further model read the code of vote receipts, the witness's buffer and log, orphaned batches, plain answers, collected counters, slow suspensions, the sum
check and the resumable import, and found no way to a wrong answer. It did not read the new proof, the divided beacon shares or the leader schedule.

It then recorded 15 histories with a Python recorder outside the repository: 298,000 accepted payments and 166,829 requests, on 10 to 12 firms of one auditor, at 100 to
400 payments a second. Each node had a loop-mounted ext4 image, so a power loss discarded its unsynced writes. The machine's load average was 60 to 420.

| histories | commit | faults |
| --- | --- | --- |
| 3 | be8a399d, 197a7c37, 2cb682b3 | kills, pauses, slow firms, partitions, power losses, old and empty disks and a lying auditor at once, with 2 gateway processes; two with a replacement |
| 4 | ffb8f48d, 197a7c37 with voids, 2cb682b3 | a consensus stall while verdicts were served, a power loss, and a restart into the stall; one with 3 gateway processes, and two with 3 empty ledger disks and 2 empty auditor disks |
| 2 | ffb8f48d | auditors cut off from each other and then a stall, with 3 gateway processes or with changes of the epoch |
| 2 | ffb8f48d | refreshes and replacements of up to 43,434 rows, with power losses and a liar in the dealings or the sum check |
| 3 | ffb8f48d | slow firms; 7 reverts of both advice logs; 28 imports of a gateway, of which 4 were interrupted |
| 1 | 197a7c37 | voids among replicas, with kills, partitions and lost disks |

No payment or advice was accepted twice, and no acceptance or served verdict was lost, changed or wrong. Totals, re-audits and `check` equalled the plaintext evaluation.
The checker detected each of 22 corruptions of a clean history; its checks of voids have no such test.

| find | result |
| --- | --- |
| A new auditor on a slower disk stayed suspended, and so unready, for 90 s without load. The upgrade waits for `/ready`, whose reason names no cause. | [Fixed](bugs/0.4.0/testers-leads.md). With equal disks, every successor became ready. This run timed out, and is not among the 15. |
| During a takeover, a wait at the surviving process ended with `pending` after 1.8 of 12 s, for a payment that followed a refusal. | Documented. The response is marked incomplete. `resume_payments` probably causes this and the lead about a racing conflict. |
| In a stall, another member's gateway listed `pending` up to 6.7 s after the sender had served the verdict. | The security model now says that only the sender's gateways never do so. |

Undecided: rates above 400 a second, write-offs, lying ledger nodes, mixed versions, privacy, and every bound on latency below the 60 s. The records do not
show the cause of a suspension, so they do not prove that a slow firm was suspended or its leader skipped.

### Pending entries in a replica's listing

Release 0.2.0 promised that a replica's listing never shows `pending`. Release 0.3.0 withdrew that, so the check of it had to go. The promise was a means: it kept `pending` from
following a verdict that another process had served, at the price of hiding later verdicts for 30 s. The end is unchanged, so nothing is weaker. Four checks replace it:

- No process of a member shows `pending` after any of them has served the verdict.
- Outside a stall, no complete page of another member does either.
- A replica's incomplete page has no pending entry of another member.
- `unknown` appears only in an incomplete page.

A history with 3 processes and 716 pending entries in pages passed them. `NoRegression` is the first of them in `curlew-history`.

### Checks that `curlew-history` lacked

Added, each with an edited history that fails it: one receipt key for each advice, a receipt's verdicts, a stream's cursor, one payment for each position, a payment's currency and date, and a
certificate's 7 firms and 6 acknowledgements.

| still only in the Python checker | what the repository's checker needs |
| --- | --- |
| A conflict is real, only one content is accepted, and a rejected item is not queued. | the content behind each state |
| The last three checks above. | the header `curlew-incomplete` |
| A payment's or a check's policy version was in force during its request. | when each version took effect |
| Filtered pages, the order of a stream's lines, and a constant `time`. | the query, and the order of records |
| No certificate is missing after its verdict, and every error has a listed type. | failed reads |
| Altered and compact advices. | their presentations |
| A member's totals, a statement's discrepancy and revision, and the order of a day's phases. | those responses |
| At least 4 holders at all times, a wait that lasts its timeout, and a drain within 8 s. | those responses and times |

`curlew-faults` also lacks power losses that discard unsynced writes, and random concurrent faults.

## Returns, old disks, overload and the skipped log

A model that wrote none of them read their code, and tested them on real processes with scripts outside the repository. The machine's load average was 60 to 420.
Each find had a control, and its steps were repeated after the fix, except the last.

| find | result |
| --- | --- |
| An auditor that the ledger refused for an old `shares/vault` had already archived its open batches there. 20 of 60 payments kept 3 holders after the volume returned. | Fixed in 510d02e2. |
| One that it refused for an old `shares/intake` had already removed chunks of the current vault. 40 of 60 payments kept 3 holders. | Fixed there too. Six further rounds under load, with 3 to 7 auditors, lost no row. |
| A pacs.004 without a UETR returned a voided or failed payment, linked to another with its `EndToEndId`. | [Refused](returns.md), with every pacs.004 that names its original only by `MsgId` and `EndToEndId`. |
| `Organization:Name`, without a space, listed nobody and gave no warning. | Fixed. |
| A listed party passed if the request's `charset` contradicted the XML declaration. | 415. |
| No request got 429 while blocks were over 500 ms apart. | Fixed. |
| A pacs.004 cannot name a payment that 0.3.0 accepted with a UETR. | The refusal names a remedy. |

| checked without a find | commit |
| --- | --- |
| Every command of the member guide, as written. | 2a67612c |
| Returns of voidable, voided, failed and re-audited originals; partial and repeated ones; altered links in advices; 3 gateway processes with one killed, a key rotation, and lost advice logs. | 2a67612c |
| A rolling upgrade of 10 firms and 2 members to `next-protocol`, with a rollback of 6 firms and of two gateway processes, under 366 payments with voids and returns. | 2a67612c |
| Swaps of a node's directory or its `data` at 4 to 7 of 10 auditors under load, in 6 rounds. At most 2 ran on a copy. A deleted `node.directories` stood in for a read-only key directory. | 2a67612c |
| None of 13,000 payments with 429 was queued, and all 5,000 others were decided, with 1 and 3 processes on a link of 20 Mbit/s. | 5c75ea52 |
| 16 kinds of request had equal answers before a disk loss, with a skipped log, after a restart and after the import, also for a closed date under a former key. The exceptions were 503: for the headroom, as after a blocking import, and for one request after every subject index was corrupted. | 5c75ea52 |
| Files from a cold start at 20 and 100 Mbit/s had no refused attempt. After a drop from 1,000 to 20 and to 5 Mbit/s, 1,333 and 1,112 attempts were refused, and no payment. | 92627cb8 |
| With `--move-rate 100`, rows with 5 holders overtook a refresh and a repair, within 15 s. Everything finished within 13 s of the last payment. | 92627cb8 |

### Histories

`curlew-faults record` ran for two members of 10 firms at 100 to 300 payments a second, and `curlew-history` checked the record; both were built at 2a67612c. Two further members ran 2,207 payments with racing voids, advices and
returns. Each node had a loop-mounted ext4 image, so a power loss discarded its unsynced writes. The random faults were kills, pauses and partitions of 3 firms, power losses of
3 firms, of 4 to 10 ledger nodes and of every node, also in a stall or a refresh, 2 empty firms, and empty gateways that could skip their log.

| commit | histories | payments | gateway processes |
| --- | --- | --- | --- |
| 5c75ea52 | 2 | 43,751 | 1; 3 |
| 92627cb8 | 1 | 58,519 | 1 |
| 9f272f60 | 3, one with only power losses | 77,986 | 1; 3; 1 |

| promise | check | result |
| --- | --- | --- |
| 1, durable shares | `holders` and `read-records` at the end | 7 consistent shares of every transaction, and no stale one |
| 2, no half acceptance | `AcceptedOnce`, `RefusalIsFinal`, `NoRegression` | no violation, with 15 refusals |
| 4, final and unique verdicts | `CorrectVerdicts`, `NoConflict`, `ValidCertificates`; the logs for conflicting votes | no violation |
| 5, order | `CompleteListings` | no violation |
| 5, 60 s | `TimelyVerdicts` | No violation, but the faults were so frequent that they excuse most delays. The slowest verdict took 64 s from its submission. |
| an advice is accepted once | `AdviceAcceptedOnce`; a second key for each final payment of the other two members | no violation |
| a void is final, and only final payments count | each id submitted and voided again at the end; the two members' totals | no id changed, and the totals were exact |

**Undecided.** In one history of 9f272f60 the recorder exited with 1, because a gateway that had lost its disk answered 16 requests for certificates with 503 after 30 s. That is probably
a queue: without faults, such a gateway took 17 s for 64 requests at once and under 1 s for one. At 2a67612c, with a blocking import, it took 4.5 s in one run. Latencies were not judged, since both commits had a p50 of 0.5 to 1.5 s without faults.
Not checked: promise 3, lying nodes, statements, daily verdicts and re-audits in a history, the census of a leaver's repair, the skipping of a leader, and rates above 300 a second.

## A newcomer's path, and the last mechanisms

A model that wrote none of the code ran these on real processes, with scripts outside the repository. The machine's load average was 35 to 100.

| check | commit | result |
| --- | --- | --- |
| A payment, traced from the README through [the main path](../docs/internals/main-path.md) | 4ffa6ce1 | Every linked file exists and has its step, except that the holder's checks are in `shares.rs`, which `deals.rs` calls. The sharing, the acceptance rule and the vote had no link, and key shares start the decryption, not receipts. All are corrected. |
| `cargo install --locked --git` from a local URL, then `curlew demo` outside a checkout | 4ffa6ce1 | The build took 8 min 43 s, and the demo 11 s. |
| The demo from the unpacked Debian package | 4ffa6ce1 | The same verdicts in 11 s. The package was not installed, so its units and `postinst` did not run. |
| The README's second block, after its `cargo install` | 4ffa6ce1 | Every command exited with 0. |

### `sanctions_match`

| find | result |
| --- | --- |
| False fails were `unambiguous`: `PARTNER0018` against a listed `PARTNER0017`, `Martinez Ana` against `BIC: MARTINEZ`, `Mrs Kestrelia` against `Organization: Kestrelia GmbH`, and `M/V Juan Plover` against `Person: Juan Plover`. | Fixed in 1763ee8a and 4606eb42, and repeated there. Of about 120 pairs, only equal texts and a declared BIC remain `unambiguous`. The fix added and removed none of one list's 156 keys. |
| `BIC: XBLKGB2L`, the recommended form, had a warning. | Fixed in 1763ee8a. |
| A list with a `Person: ` line that 0.3.0 had loaded needs `--allow-removal` to load again. | In the changelog. Four unlabelled lists and the fixtures of the official formats lost no key. A fifth was refused for a missing label, as documented. |

A cluster that 0.3.0 had filled kept its 25 verdicts, advices and certificates, and gave `unclassified` until the list was loaded again. After that, `submit`, its repetition after a restart, `check`, receipts and
the Python client agreed, also in an array of 3,000 with invalid items on 3 gateway processes. Lookups, re-audits and `verify` said `unclassified`. At 4ffa6ce1, 16 spellings of a list and 3 of a payments file gave the marks of
the clean file, and a list in Windows-1252 was refused with its cause.

### Takeovers, the answer key, the idle tick and kept exclusions

A simulated round trip cannot lose a submission, because the receiver applies the delay. A proxy therefore dropped what the owner sent to the ledger nodes.

| run | commit | result |
| --- | --- | --- |
| 40 rounds of 45 resubmitted payments on 3 processes. The owner was killed, paused or terminated, with lookups, voids, a paused or second coordinator, a further takeover, or 2 paused auditors. | 017386e2 | No payment was accepted after a reported refusal, or after its void (54). The 1,426 accepted ones were listed once. Without lookups or voids, every payment was accepted within its wait. |
| The control, from before both fixes | | Two kills ended the wait with 16 and 18 payments `pending`, and a SIGTERM refused 16. |
| 20,000 payments at 200/s and 200 ms, with 28 kills or pauses of 1 to 12 of the 12 ledger nodes | 017386e2 | No refusal, no wrong or missing verdict, and 7 holders for all. No metric counts plain answers, so the run does not show how many batches lost their key. |
| After 33 s or more without a payment | 4ffa6ce1 | A first payment took 15 ms, or 153 ms just after an auditor froze, and `diagnose` named a frozen auditor in 3.7 s. A check saw a new policy at once. An advice was not accepted again after a kill, or after a revert of the receiver's whole directory. |
| Receipts and checks on that idle ledger | 4ffa6ce1 | They took 46 to 674 ms, against 39 to 131 ms on an active one. With 3 of 10 ledger nodes frozen, they took up to 989 ms, where the API's page promised 500. It is corrected. |
| 36,000 payments at 300/s, with void windows and `wrong-job-messages` | e599726d | One checkpoint took 2 attempts and the following ones 1, also after a kill of all ledger nodes. After the loss of another firm, three in a row took 4, 3 and 2, and the others 1. All 21 true statements passed. |

The last run had no control without the change, and its rate says nothing about the 60 s at peak load.
