# Results for the known limits and leads of release 0.2.0

Models listed what the documents (D) and the journal (A, M) of that release admitted, and the faults of 0.1.0 (S, C, L, W). Model testers left leads, and a model's review
named stale views (a), retries (b), waits (c), motions (d), bounds (e) and panics. The results are model-labelled.

| result | meaning |
| --- | --- |
| fixed | The linked file or the test shows it. Those records were read, and their scripts were not run again. |
| refuted | It does not happen. |
| outside | It happens, and is outside every promise of the brief and of that release's documents. |
| no fix | It happens, and a [reviewer](no-fix-review.md) found no way to prevent it. |
| open | It is not settled. "Known issue" means that the README lists it, with an expected-failure test. |

| source | item | result | evidence |
| --- | --- | --- | --- |
| D1, M1, A1, A22 | Simulator seeds left a row's holders unrestored. | fixed | [failing job seeds](bugs/0.3.0/failing-job-seeds.md). A22 names no seed; 400 with `--replicas` now pass. |
| D2 | A re-audit certificate of a small network had too few signers. | fixed | [failing job seeds](bugs/0.3.0/failing-job-seeds.md) |
| D3, M8, A6 | A served verdict became `unknown`, and then written off. | fixed | [served verdict not final](bugs/0.3.0/served-verdict-not-final.md) |
| D3 | Replicas list it as `unknown` while no node with its votes is reachable. | **open** | Known issue. |
| D4, M5, A23 | Successive partitions at 20,000 payments a second delayed verdicts by 38 s. | **open** | One cause is fixed ([tcp backoff after partition](bugs/0.3.0/tcp-backoff-after-partition.md)). At 76d13e9, with 1,000 a second on 8 shared cores, the slowest verdict took 8.0 s, and 4.2 s in a rotation of 8 partitions. At 1d043bc7 and 20,000 a second, it took 11.0 s and 2.5 s. |
| D5 | Lost totals stopped every day close. | fixed | [lost totals](bugs/0.3.0/lost-totals.md) |
| D6 | A partition led to the write-off of an intact payment. | fixed | [partition write off](bugs/0.3.0/partition-write-off.md) |
| D7, A17 | An advice was accepted twice after both advice logs were reverted. | fixed | [reverted advice log](bugs/0.3.0/reverted-advice-log.md), which lists its limits. |
| D8 | The loss of a gateway's one disk loses both advice logs. | outside | Earlier advices fail closed until `restore-advices`, as promised. |
| D9, M17 | An old copy of one vault partition went unnoticed. | fixed | [unnoticed lost shares](bugs/0.3.0/unnoticed-lost-shares.md) |
| D9 | The scrub does not see corruption under cached blocks. | fixed | [scrub reads the cache](bugs/0.3.0/scrub-reads-cache.md) |
| D10, M6, A5 | One liar among 5 holders, or two among 7, kept a row from moving. | fixed | [liar among five holders](bugs/0.3.0/liar-among-five-holders.md) |
| D10 | The same with the member's keys. | fixed | Checkpoints and closes go on; see the file of the previous row. The row itself waits, as release 0.2.0 documents. |
| D11 | The progress of jobs against liars is simulated, not proved. | outside | No proof is promised. `JobsFinish` checks it with 2 liars. |
| D12 | An honest auditor was evicted. | fixed | [failing job seeds](bugs/0.3.0/failing-job-seeds.md) |
| D13 | A re-audit's lock delayed a daily verdict. | fixed | [failing job seeds](bugs/0.3.0/failing-job-seeds.md) |
| D14, M9, A11 | A payment with under 4 holders stops closes and pruning until its write-off. | outside | It takes more than the 2 lost holders of the promise. |
| D15, M23 | A request for a certificate showed a ledger node the likely receiver. | fixed | [receiver named by request](bugs/0.3.0/receiver-named-by-request.md) |
| D16 | A public verdict can narrow down the receiver. | outside | Verdicts are listed as public. |
| D17, M2, M3 | A member and 1 or 2 liars changed a payment, and its receiver failed without a mark. | fixed | [unmarked conservation failure](bugs/0.3.0/unmarked-conservation-failure.md). The failure is marked; the payment can still change. |
| D18, M7, A8 | Three firms failed true statements without a mark. | fixed | [unmarked conservation failure](bugs/0.3.0/unmarked-conservation-failure.md) |
| D18 | The same with the sender's keys. | outside | Daily verdicts are promised against 2 lying firms. Known issue; the file of the previous row has the argument. |
| D19, A13 | A cheating member, 3 liars and a lost disk can give conflicting verdicts. | outside | That is 4 faulty holders, and the bound is 3. |
| D20 | An accepted payment can be refused if over `n - 2f - 1` ledger nodes lie or lose their logs. | outside | Beyond the stated bound. |
| D21, D40 | Over `f` faulty ledger nodes stop the ledger or its pruning. | outside | The bound is `f`. |
| D22, A24 | A ledger node's rollback that no peer remembers lets it vote twice. | outside | It is one of the `f` faults. |
| D23, A15 | Ledger nodes that all restarted empty began a second history. | fixed | [second history](bugs/0.3.0/second-history.md) |
| D24 | No verdict in a ledger stall once the dealing gateway process is gone. | **open** | [Fixed](bugs/0.3.0/no-verdict-without-dealing-process.md), also [after a kill](bugs/0.3.0/acceptance-reported-before-flush.md), except for a known issue of a gateway that reaches no ledger node. |
| D25, M14, A19 | A slow liar delayed a breach to 68 s on an upgraded network. | fixed | [late daily breach](bugs/0.3.0/late-daily-breach.md) |
| D25, M27 | A row with 4 running holders and a wrong tag delays daily verdicts by 10 minutes. | outside | Four holders are then faulty. Known issue; [liar among five holders](bugs/0.3.0/liar-among-five-holders.md) has the argument. |
| D26, M4 | A member and 3 accomplices forged a pass with 8 or 9 firms. | fixed | [forged pass](bugs/0.3.0/forged-pass.md) |
| D26 | The same with 7 firms. | outside | Below 10 firms the promise is 2 accomplices. Known issue; the file of the previous row has the argument. |
| D27, A9 | Three of fewer than 10 firms can forge blocks. | outside | They exceed `f`. |
| D28, A3 | One party can fill the ledger's disks. | no fix | Quotas bound it, and a test checks the bound. No promise limits the space of blocks; [ledger disk filling](bugs/0.3.0/ledger-disk-filling.md) |
| D29, M12 | A forgotten or truncated sanctions list took effect. | fixed | [unconfirmed delisting](bugs/0.3.0/unconfirmed-delisting.md) |
| D30, M10 | Typing errors, transliterations and short numbers pass the screening. | outside | Only the documented variants are promised. |
| D31, M26 | About 0.1% of ordinary names match, and an exemption clears every party with its key. | outside | Matching is documented by key, without a promised rate. |
| D32 | A member can use the daily limits of 45 open dates at once. | outside | The limit is for each settlement date. |
| D33, M11 | A delayed retry of a statement replaced its correction. | fixed | [delayed statement replaces correction](bugs/0.3.0/delayed-statement-replaces-correction.md) |
| D33 | So can a delayed first copy without `as_of`. | **open** | Known issue. |
| D34 | A payment that is sent again under a new `MsgId` counts twice. | outside | It has another `payment_id`. |
| D34, A14 | An advice also verifies with another payment id. | fixed | [advice with altered id](bugs/0.3.0/advice-with-altered-id.md); a known issue for payments of earlier releases |
| A14 | A payment with parties in other fields counted as a repetition. | fixed | [other payment counts as repetition](bugs/0.3.0/other-payment-counts-as-repetition.md). Payments of earlier releases are a known issue. |
| D35 | A date closed before an earlier one. | fixed | [close before earlier date](bugs/0.3.0/close-before-earlier-date.md) |
| D36, M31 | One member's many currencies delay a date's totals. | outside | The limit of 224 owed statements is documented. |
| D37, M16 | A network of 0.1.0 with a stuck checkpoint could not upgrade. | fixed | [stuck checkpoint upgrade](bugs/0.3.0/stuck-checkpoint-upgrade.md) |
| D37 | The same with a re-audit that retries for ever. | outside | An upgrade needs an idle ledger, and stopping the auditors first makes it idle; [stuck checkpoint upgrade](bugs/0.3.0/stuck-checkpoint-upgrade.md#re-audits-that-retry) |
| D38, M28 | An upgraded ledger node without snapshots exited at each start. | fixed | [upgrade refusals](bugs/0.3.0/upgrade-refusals.md) |
| D39, M13 | Within 768 blocks of an upgrade from 0.1.0, `f` liars can make an empty node certify other results. | fixed | [replay from earlier snapshot](bugs/0.3.0/replay-from-earlier-snapshot.md) |
| D41 | An empty node cannot reach the ledger after most firms have rotated their keys. | outside | One running ledger node with its first key suffices. Otherwise it needs the documented copy of the roster; [empty node after key rotations](empty-node-after-key-rotations.md) |
| D42 | A gateway cannot run without its first key. | outside | That key needs a backup. |
| D43 | Two processes with one key displace each other. | outside | The documents say so for gateways. A copied ledger node is one of the `f` faults. |
| D44 | A node exits on a full disk or an I/O error. | outside | That is promised, with the file's name ([ledger error names no file](bugs/0.3.0/ledger-error-names-no-file.md)). |
| D45 | With replicas, a failed request could leave an advice without any receipt. | fixed | [advice lost to failed request](bugs/0.3.0/advice-lost-to-failed-request.md) |
| D45 | A request that got 409 was partly queued. | fixed | [conflict queues part](bugs/0.3.0/conflict-queues-part.md) |
| D46, M21 | Old shares outlasted every refresh after an `unverified` move. | fixed | [superseded shares](bugs/0.3.0/superseded-shares.md) |
| D46 | They survive on a stopped auditor, in backups and in remapped blocks. | outside | Erasure is promised for the files of an auditor that has applied the move. |
| D47, A10 | The stolen keys of `f + 1` ledger nodes of any time forge blocks. | outside | They exceed `f`. |
| D48 | `verify` accepted a provisional certificate that retired keys could forge. | fixed | [provisional certificate verifies](bugs/0.3.0/provisional-certificate-verifies.md) |
| D49, M22, A18 | A stolen gateway key allows a search for its member's payments. | outside | The thief then is that member, and the brief's keys stand in for an HSM. A gateway must recognize a repeated payment from its keys and the ledger alone, so their holder can always test a guess. |
| D50 | A gateway that is resumed from a memory snapshot can deal a firm two seats. | outside | That release's security model assumes that none is. It also takes 3 lying firms, since an honest substitute stores nothing. |
| D51, A25 | Three lying firms can test one guess of a wrong statement's discrepancy. | outside | That release's privacy bound excepts it. The view equals that of a true statement after a sender's wrong tag, which must pass. The attempt marks a sender, and a dry run prevents it. |
| D52, A32 | Outsiders can fill the handshake slots of an open consensus port, or read exposed metrics. | outside | No availability is promised against floods, and monitoring is documented as unauthenticated. |
| D53 | One lying ledger node misstated `status`. | fixed | [false ledger status](bugs/0.3.0/false-ledger-status.md) |
| D54, A30 | An auditor that keeps reporting corruption slows a refresh. | outside | A refresh has no promised duration. |
| D55, M38 to M41, A7, A20, A27, A36 | Fault tests and checkers were relaxed. | fixed | [weakened tests](bugs/0.3.0/weakened-tests.md) |
| M15 | On a machine short of CPU, a breach took over 60 s. | **open** | It still does. `daily/wrong-shares` ran twice at 4fb7ec4, with 60 auditors and 200 payments a second on 8 shared cores. At a load average of 90 to 133 the breaches showed after 44 s. At 309 to 452, when a median verdict took 4.8 s, none showed in 60 s. Known issue; [late daily breach](bugs/0.3.0/late-daily-breach.md#auditors-that-wait-for-a-core). |
| M18 | A step to 400,000 payments a second congests the network for 80 s. | outside | That is 20 times the peak. |
| M19 | The ledger stops for up to 7 s when a node resumes while `f` others are killed. | outside | It resumes well within the 60 s. The cause is still a guess. |
| M20 | One auditor's votes on old positions inflated block results. | fixed | `Ledger::apply_report` bounds them for each auditor and block. |
| M24, A26 | Four firms, or a member that abandons draws, can influence committees. | no fix | Four firms exceed the bound of 3. Each draw is unpredictable. A member that withholds deals looks like a partitioned one, whose payment must be refused and may be retried. It chooses only for its own payments, and verdicts hold for a chosen committee. |
| M25 | A camt.053 of two days was filed as one. | fixed | [two day statement](bugs/0.3.0/two-day-statement.md) |
| M29 | Gateways that were cut off from 3 firms refused some payments. | fixed | [partitioned gateway refuses](bugs/0.3.0/partitioned-gateway-refuses.md) |
| M30 | A member that abandons draws keeps listings up to 3 s behind. | outside | Within the 60 s. |
| M32, A29 | Restarts, or over a third of the members, get honest auditors suspended. | outside | They return by themselves, as promised. |
| M33 | A slow ledger node delayed a takeover. | fixed | [slow record source](bugs/0.3.0/slow-record-source.md) |
| M33, A28 | A takeover took 3.1 s on a loaded machine. | **open** | `gateway-failover` at 4fb7ec4, with 10 firms and 1,500 payments a second on 8 shared cores, had no violation or refusal in 342,419 payments. The slowest verdicts of 5 faults took 0.5 to 2.1 s. Two cuts had 17.5 and 6.3 s as the load average rose to 350, but the phases before them had 14.2 and 9.5 s without a fault. |
| M34 | Followers took the height of a replaying ledger node for the latest. | fixed | [stale operator view](bugs/0.3.0/stale-operator-view.md) |
| M35 | After a power cut, one client got no response for 15 s. | outside | Not run again. [The record](promise-check.md) has a TCP stall at an MTU of 60,000, which the client's ping timeout ended. Those payments took at most 30 s, within the 60 s. |
| M36 | An auditor's shares did not verify under QEMU 7.2 with VAES. | outside | That emulator computes AES wrongly. Under QEMU 7.2.22 with `-cpu max`, a C program without Curlew gets another upper half from a 256-bit `vaesenc` than from `aesenc`, whereas natively they are equal. `shorter_expansion_is_a_prefix` fails there, and passes with `-vaes`. Such a node is one of the faulty ones. |
| M37 | Commands with one operator key closed each other's connections. | fixed | [concurrent commands](bugs/0.3.0/concurrent-commands.md) |
| M37 | The unit of a retired auditor keeps restarting if it is started again. | outside | The guide says to disable it, and each start names the cause. |
| M42, A37 | Gaps in the tests, such as torn blocks, colluding liars in random runs, and fuzzing of job messages and vault files. | **open** | Job messages and vault files [have fuzz targets](job-and-vault-fuzzing.md). The simulated disk tears blocks at 512 bytes for the auditors' store, the logs and the registers; `curlew-lsm` is tested with zeroed ranges. Colluding liars remain. The others were not checked. |
| A2 | A block result could exceed the bound of its decoders. | fixed | [result size](bugs/0.3.0/result-size.md) |
| A4 | A cheating member could keep a batch open for ever. | fixed | [batch open for ever](bugs/0.3.0/batch-open-for-ever.md) |
| A12 | Two firms that withhold acknowledgements from one member cut its rate. | outside | The promise covers one lying auditor. |
| A16 | `f` liars and one honest node with a divergent result certify that result. | outside | That is `f + 1` faults. |
| A21 | With outliers of 3 s on all links, a breach can take over 60 s. | **open** | Known issue. It is much rarer now ([late daily breach](bugs/0.3.0/late-daily-breach.md)). |
| A30 | Overlapping campaigns repeated each other's failures. | fixed | [failing job seeds](bugs/0.3.0/failing-job-seeds.md) |
| A30 | Links of 500 ms time out every first tag check. | outside | The second check moves the row, and no time is promised for a repair; [confirmed remainders](confirmed-remainders.md) |
| A31 | A forged block result was decoded before its signature check. | fixed | [forged results memory](bugs/0.3.0/forged-results-memory.md). One result still takes about 170 MB. |
| A33 | A refused batch and its unchanged retry have one public digest. | outside | That shows no amount or party. |
| A34 | At 190,000 payments a second, an early build had 2,048 "missing or wrong" results. | **open** | That rate was not run again. Two overloaded runs of 76d13e9 with partitions audited 702,284 payments, with no wrong or unlisted verdict. `bench` counted the other 1,054,275 as missing at its timeout, all but 7,118 of them not yet accepted. That fits the assumed cause, and does not prove it. |
| A35 | With a killed ledger node, 1 of 12 benchmarks of an early build had 2.7 blocks a second. | **open** | Not reproduced in 12 runs at 4fb7ec4 on 8 shared cores: 34.1 to 34.9 blocks a second, and no entry over 273 ms. They used tmpfs, so the suspected cause, a busy disk, is untested. |
| lead | Power losses made an advice log fail closed. | fixed | [reverted advice log](bugs/0.3.0/reverted-advice-log.md). The power losses were not repeated. |
| lead | Two quick starts, or a resumed memory snapshot, may hide an auditor's old disk. | fixed | From reading: the auditor now compares its store with the ledger's digests after every start and job ([unnoticed lost shares](bugs/0.3.0/unnoticed-lost-shares.md)). |
| lead | A replica's repeated round, or a resumed payment, restarted a refused payment. | fixed | [refused payment accepted later](bugs/0.3.0/refused-payment-accepted-later.md) |
| lead | Further operator commands trusted one stale ledger node. | fixed | `every_read_gives_the_current_answer_or_an_error` |
| lead | A creditor with the identifier `NOTPROVIDED` and an IBAN was refused. | fixed | `party_is_identified_by_any_of_its_values` |
| lead | A listed name with ` -- ` passed. | fixed | `curlew screen` now matches such a line. |
| lead | A decomposed name had other keys, and JSON accepted a rounded identifier. | fixed | [screening keys](bugs/0.3.0/screening-keys.md), [unscreened parties](bugs/0.3.0/unscreened-parties.md) |
| lead | Equal numbers of two clearing systems selected one member. | fixed | [member directory codes](bugs/0.3.0/member-directory-codes.md) |
| lead | A camt.053 inherited an addressee, joined statements in the wrong order, or was refused for `ITBD`. | fixed | [partial statements](bugs/0.3.0/partial-statements.md) |
| lead | `missing_statement` showed which members had no entry on a day. | fixed | Such days are now filed ([partial statements](bugs/0.3.0/partial-statements.md)). |
| lead | One reverted advice log beside a lost one looked like a crash. | fixed | [reverted advice log](bugs/0.3.0/reverted-advice-log.md) |
| lead | Nodes that upgrade from different snapshots may differ in their suspensions. | fixed | `suspensions_start_and_end_with_the_same_results_and_states_from_any_snapshot` |
| lead | A payment of an earlier release with over 48 keys may conflict with itself. | refuted | Payments with 8 to 28 address lines, from either release, kept their positions when repeated after an upgrade on real processes. |
| lead | An unsettled batch stops the download for advices of version 1. | outside | It lasts only for a payment with under 4 holders, until its write-off. |
| lead | A resharing counted an acknowledgement of a lost disk. | fixed | [lost acknowledgements](bugs/0.3.0/lost-acknowledgements.md) |
| lead | A declared loss ignored corruption and open batches. | fixed | [declared loss ignores corruption](bugs/0.3.0/declared-loss-ignores-corruption.md) |
| lead | A truncated intake file went unnoticed. | fixed | [unnoticed lost shares](bugs/0.3.0/unnoticed-lost-shares.md) |
| lead | A policy approval never expired. | fixed | `ApprovalBook::remove_expired` covers policies too. |
| lead | A late `reaudit --cancel` exited with 1. | fixed | [undecided motions](bugs/0.3.0/undecided-motions.md) |
| lead | After `firm remove --config`, a command with `--cluster` said "is no firm's operator key". | fixed | [It connects with the key of an active firm.](bugs/0.3.0/connection-with-retired-key.md) |
| lead | The owner's `firm rotate-operator-key` exits with 1 although the rotation has passed. | fixed | [A later run connects with the new key.](bugs/0.3.0/repeated-operator-rotation.md) |
| lead | A quorum that is restored from the output of `init` starts a second history. | outside | Those nodes have exactly the files of a first start. The manual says to leave `first-start` out of backups. |
| lead | In a ledger stall, a payment's `time` was up to 4 s before its submission. | outside | The manual states it to within a few seconds. |
| lead | Equal balances got a new revision after `gateway rotate-key`. | fixed | The tester's script exits with 0. |
| lead | A sanctions approval from 0.1.0 does not combine with later ones. | outside | The upgrade now voids all pending approvals ([superseded approvals](bugs/0.3.0/superseded-approvals.md)). |
| lead | `day cut-off` named a wrong cause at 224 owed statements. | fixed | [late daily breach](bugs/0.3.0/late-daily-breach.md) |
| lead | The page counted one position too many, named no time zone, and offered firms a payment id. | fixed | From reading `custody.js`, `format.js` and `lookup.js`. |
| lead | Never run by those testers: erasure, over 2^20 positions under faults, and `init` with `--config` rotations. | fixed | Later testers ran them, and each find has its file. |
| review a | `auditor replace` inferred a replacement from the joiner alone. | fixed | [unmade roster change](bugs/0.3.0/unmade-roster-change.md) |
| review a | A partitioned gateway served old re-audits, daily verdicts, policies, holders and totals. | fixed | [stale gateway reads](bugs/0.3.0/stale-gateway-reads.md) |
| review a | One node's status ended a `--wait`, or skipped an approval. | fixed | [false ledger status](bugs/0.3.0/false-ledger-status.md) |
| review a | Holder counts omitted batches that stay open. | fixed | `accepted_payment_of_an_open_batch_counts_with_its_fewest_possible_holders` |
| review b | A retry of a statement was compared only with the latest revision. | fixed | [delayed statement replaces correction](bugs/0.3.0/delayed-statement-replaces-correction.md) |
| review b | A late `write-off` exited with 1. | fixed | [undecided motions](bugs/0.3.0/undecided-motions.md) |
| review c | One lost chunk discarded a snapshot's download. | fixed | [executor waits for pruned data](bugs/0.3.0/executor-waits-for-pruned-data.md) |
| review c | Proposals and verifications may wait for a block after a view change. | refuted | From reading: `spawn_request` drops each task once Simplex drops its receiver. |
| review c | The lookup of senders had no deadline. | fixed | [executor waits for pruned data](bugs/0.3.0/executor-waits-for-pruned-data.md) |
| review c | `--wait` for a joiner, an epoch or a member has no deadline. | outside | None is documented. The command can be stopped and repeated. |
| review d | A late `policy set`, `schedule set`, `auditor move` or key rotation restored an earlier value. | fixed | [superseded approvals](bugs/0.3.0/superseded-approvals.md) |
| review d | A repeated `refresh` started a second one. | fixed | [undecided motions](bugs/0.3.0/undecided-motions.md) |
| review e | A result's size, and the lists of annotations and records, were checked only after finalization. | fixed | [result size](bugs/0.3.0/result-size.md) |
| review e | One step of a job has no check of its result's size. | fixed | [result size](bugs/0.3.0/result-size.md#steps-and-posts) |
| review e | A request for an endorsement can exceed its decoder's limit. | outside | The original votes then stay in the segment. |
| review e | A frame of over 257 KiB to a ledger node is sent and not delivered. | fixed | Every post is traced, and the two unbounded ones got a bound; [result size](bugs/0.3.0/result-size.md#steps-and-posts) |
| review e | A command logs no failed send or undecodable reply. | outside | It repeats the request, so only the diagnosis suffers. |
| review panic | A placement has receivers in fewer than 7 firms. | refuted | From reading: a job ends when the roster changes ([result size](bugs/0.3.0/result-size.md)). |
| review panic | The roster refuses a block's combined changes. | refuted | From reading: they are validated together ([result size](bugs/0.3.0/result-size.md)). |
| review panic | `replace_members` fails after a change of the members. | refuted | From reading: a removed member keeps its index, so every limit row stays valid. |
| S1 | Renewed disks lose policies. | fixed | `renewing_every_disk_in_turn_loses_nothing` |
| S2 | A lost index file gives a second acceptance. | fixed | `loss_of_any_file_of_an_older_index_changes_no_answer` |
| S3 | A flipped bit leaves a payment pending. | fixed | `any_fault_in_any_file_leaves_a_prefix_that_includes_the_earlier_runs` |
| S4 | An I/O error deletes the index. | fixed | `exhausted_file_descriptors_delete_nothing` |
| S5 | A peer fills a ledger node's memory. | fixed | the three budget tests in curlew-consensus, `network::tests` |
| S6 | An interrupted command cannot resume. | fixed | `interrupted_changes_of_membership_happen_once` |
| S7 | The archive is repaired at one record a second. | fixed | `corrupt_run_that_nobody_reads_is_repaired_as_one_gap` |
| S8 | A served verdict is pending again. | fixed | `verdict_is_not_pending_again_after_a_kill` |
| C1 | An unannounced cent fails its receiver. | fixed | `receiver_finds_an_unannounced_cent_in_its_totals_and_passes` |
| C2 | The day report names a receiver. | fixed | `report_and_revisions_do_not_name_the_receiver_of_a_late_payment` |
| C3 | One auditor marks all daily verdicts. | fixed | `liar_among_six_holders_of_the_totals_marks_no_verdict` |
| C4 | A refused transaction is stored as a pass. | fixed | `refused_transaction_dealt_during_a_gap_is_never_stored` |
| C5 | A member and an auditor delay all verdicts. | fixed | `member_and_liar_delay_no_other_breach_and_mark_no_other_verdict` |
| C6 | A lost payment stops all checkpoints. | fixed | `day_closes_after_the_write_off_of_payments_that_accomplices_discarded` |
| C7 | Three accomplices forge a pass. | fixed | `member_with_three_accomplice_firms_gets_no_forged_pass` |
| C8 | A member prevents re-audits. | fixed | `payment_with_a_wrong_authenticator_gets_no_well_formed_verdict` |
| C9 | Dates are unbounded. | fixed | `payments_are_barred_outside_the_date_window` |
| C10 | Reports of corruption redraw committees. | fixed | `reports_of_corruption_give_four_firms_no_further_committees` |
| C11 | Retired keys sign a conflicting certificate. | fixed | `keys_of_4_holders_cannot_forge_a_final_certificate_in_any_version` |
| C12 | An ill-formed payment has a valid advice. | fixed | `receiver_rejects_the_advice_of_a_liars_ill_formed_payment` |
| C13 | The first gateway key opens every payment. | fixed | `payments_need_the_key_of_their_session_and_survive_rotations_and_an_empty_disk` |
| C14 | A batch is matched by its sequence number. | fixed | `gateway_stops_at_a_batch_that_a_copy_of_its_process_submitted` |
| C15 | Three firms test guesses of a discrepancy. | fixed | `error_in_a_senders_total_after_the_cut_off_tests_no_guess_of_a_discrepancy` |
| C16 | Verifying an advice names its receiver. | fixed | `advice_of_either_version_verifies_while_no_ledger_node_runs` |
| L1 | A failed download replaced the sanctions list. | fixed | `failed_download_is_no_list` |
| L2 | Ordinary variants of listed names passed. | fixed | `verdicts_and_reaudits_agree_with_screen_on_variants_and_exemptions` |
| L3 | Annotated lines of a plain list matched nothing. | fixed | `plain_list_takes_identifiers_names_and_comments` |
| L4 | Official lists lost wallets, numbers and names. | fixed | `remarks_give_every_wallet_and_labeled_number` |
| L5 | A camt.053 of several days failed a true statement. | fixed | `statement_of_several_days_gives_the_balances_of_each` |
| L6 | Parties in address lines or further columns were not screened. | fixed | `name_in_an_address_line_is_screened_and_is_not_content`, `placeholder_or_unscreened_column_is_refused` |
| L7 | Short account numbers matched, and no false match could be cleared. | fixed | `short_number_of_an_official_list_matches_no_account`, `exemption_outlasts_list_updates_until_it_is_withdrawn` |
| L8 | A long `MsgId` took 6 GB. | fixed | `curlew validate` now refuses that file, and names the field. |
| L9 | Valid messages with 13 party values, or in ISO-8859-1, were refused. | fixed | `curlew validate` now reads both files. |
| L10 | A re-audit hung when a row was left with 4 holders a second time. | fixed | `row_moves_from_four_honest_holders_any_number_of_times` |
| L11 | Pending policy approvals were invisible, and voided each other. | fixed | `changes_are_previewed_guarded_and_approved_independently` |
| L12 | A query parameter was ignored, and `init key` printed no JSON. | fixed | `every_operation_rejects_an_unknown_query_parameter`, and a run of that command |
| W1 | A narrow screen cut off the failed rule. | fixed | `failed rule is in view on a narrow screen` |
| W2 | A lookup hid a failed re-audit. | fixed | `lookup and violations show the latest re-audit verdict` |
| W3 | A restarted gateway plotted its backlog as a rate. | fixed | `restarted gateway does not plot the verdicts that it missed` |
| W4 | The headline rate was an old one. | fixed | `headline rate is the current one in every time range` |
| W5 | Further violations were left out without a mark. | fixed | `list of violations says how many it leaves out` |
| W6 | A damaged link gave no cause. | fixed | `cut or altered link gets the page with the cause` |
| W7 | A focused list froze without a notice. | fixed | `focused list says that it is paused, and gets the focus back from the dialog` |
| W8 | A pasted payment id with a space was not found. | fixed | `lookup ignores what copying adds around a payment id or a position` |
