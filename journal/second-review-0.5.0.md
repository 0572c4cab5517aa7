# Second review of the changes after release 0.4.0

A model that wrote none of these changes read commits 304e22a3 to 6a748be2. It built and ran nothing. No history below was reproduced, its figures are computed from constants, and the proposed lines are not compiled.

G1, G2, G4, T1, T2 and T4 to T7 were then fixed, and T3 in the jobs harness. After this review, `commands_print_final_facts_in_a_ledger_stall_also_after_a_restart_of_the_gateway`
got a change of the daily limits in its set-up, and a test of returns a longer pattern; nobody has reviewed those.

## The congestion window (commit 1dab3dda)

| id | kind | history | proposed fix |
| --- | --- | --- | --- |
| G1 | refusals, without a liar | The uplink sends 1 Gbit/s. The holders' disks take 20 MB/s, and pings are answered at once. A decision after 2 s halves the window, but the next delivery or padding round reopens it to up to 750 ms of the link, 94 MB. That takes the holders 4.7 s, so batches expire at 3 s. The uplink has not timed out, so each refusal counts toward a payment's 3 attempts. | No rate opens the window while the latest queueing delay exceeds 1.5 s. After that, cap the floor at the halved window, and raise the cap slowly. |
| G2 | refusals, with 3 liars | A batch has at most 11 connected holders, so its delivery needs all replies but 2. The liars answer no ping, which delays substitutes to 1.5 s or more. That delay becomes the timeout, so a second substitute is due only at the deadline. One liar withholds its seat, another is the first substitute, and the attempt is refused although 6 holders have stored it and an honest seventh firm is available. A saturated uplink alone causes a delay of 1.4 s. | Set `timeout_ms` at the first notice, before the wait. Limit the wait to a quarter of the acceptance timeout, since witnesses repeat a notice only at 1.5 times the batch's age. |
| G3 | minor | Padding goes to every connected auditor, also through a relay, and a round ends once three quarters have replied. An auditor on a slow link can get several frames of up to 1 MiB every 5 s, ahead of its deals. | Skip an auditor that has not answered the previous round, or is relayed. |
| G4 | comment | "Faulty auditors can feign only a third of the bytes" needs 12 equal frames. With 7 holders, 3 liars feign half. | Correct the comment. |

G2 contradicts the bound "a payment is accepted" of the [security model](../docs/reference/security.md#bounds).

| question | answer |
| --- | --- |
| Can liars stall a gateway? | No new way was found. An unanswered round ends after 5 s and holds back no payment. A series ends at 64 MiB a round. |
| Can a member exhaust an auditor? | No more than before. The auditor drops padding without a reply, as it drops any unexpected frame of up to 32 MiB. |
| Does anything depend on a receiver? | No. The inputs are the lengths and holders of deals, the member's own load, and delays. |
| Can a node of release 0.4.0 get `Padding`? | Not in a supported upgrade. It needs member version 5, which follows protocol version 5. An auditor drops a frame that it cannot decode. |

## Reconnection, and the shorter wait of a restarted ledger node (commits a82aeab0, 4c05fcb2)

No promise became false. The security model names no such timeout, and the [consensus page](../docs/internals/consensus.md#recovery) counts a node with an undetected rollback as one of the `f` faults.

That case is slightly more likely now. A node of 12 starts from an old disk, and 3 liars answer it, with 4 honest peers that have received none of its lost votes. The peers that remember one take over 500 ms to answer, and no finalization arrives meanwhile. The node then relies on its journal, where it used to wait 3 s. It still needs 7 reports.

A dial yields only to an authenticated connection. No finding.

## The write log (commit 6b5e8473)

No history was found in which a kill loses a served verdict, beyond the documented limits of 500 ms and 32 MiB.

| interface | what precedes it |
| --- | --- |
| every authenticated response, also on the web page's own port | a wait for the log, after the handler has returned |
| each chunk of a stream | the same |
| frames to another process of the member | a wait in the event loop; this commit adds no test of it |
| frames to auditors and ledger nodes, probes, the monitoring port | no wait; they serve no verdict to a client |

A row is appended to the log before it is readable, so a response cannot show a row that its wait misses.

## The findings of the first review

| id | state | how |
| --- | --- | --- |
| C1 | fixed | The timer is set only under version 5. |
| C2 | fixed | A later policy also clears the task's subjects. |
| C3 | fixed | Later rows have their own repair, which always checks tags. |
| C4 | fixed, without a test | A group is withheld unless 4 firms have dealt a term. |
| C5 | fixed; the bound stays | Windows are merged, scans are paced, and the limit of 34 million positions is documented. |
| C6 | in part | Only the later flows get the new repair. The journal lists the rest as open. |
| C7 | in part | A written-off group is no longer withheld, and only the first 3 retries grow. Runs that only disagree start no partial checkpoint. |
| B1 | fixed | Each client gets one bulk entry in a view. |
| B2 | fixed | The latest delta is cached. Any other request still costs a compression, but has a long reply. |
| B3 | in the manual; the code was not read | The pace grows as the load falls. |
| I1 | fixed, unless the answers take over 3 s | The first import waits for `f + 1` answers. |
| I2 | fixed | That wait ends after 3 s. |
| P1 | fixed | A preference ends after 2 s, and the next peer is random. |
| P2 | fixed | Only reports short of a quorum restart the timeout. |
| A1 | fixed | A marked date ends the gap. |
| A2, A3, A4 | documented | A2 and A3 are in the security model, and A4 in the daily rules. |

## Changed tests

A script compared the body of every test in the changed files. Diffs of the harnesses and the history checker were read too. *Unlisted* means that its author's list of replaced tests lacks it.

### Less strict

| id | test | what is lost | lines that restore it |
| --- | --- | --- | --- |
| T1 | `delivery_is_not_measured_for_an_unused_window_or_after_a_late_decision` (unlisted) | Its second half now expects the opposite. It guarded against G1. | Fix G1, and append to `delay_near_the_deadline_shrinks_the_window_below_its_floor`: `let sent_ms = harness.deal_batch(window).unwrap(); harness.reply_to_ping(sent_ms, 780, 9); assert!(harness.get_window() <= window / 2);` |
| T2 | `earlier_payments_keep_their_ids_and_advices_and_new_ones_are_distinct` | The new check is inside an `if`, so it passes whether or not an advice has references. | Loop over `(lines, has_references) in [(lines.clone(), true), (convert_to_former(lines), false)]`, and put `assert_eq!(advices.contains("message_references"), has_references);` before the `if`. |
| T3 | the jobs harness and the history checker | After a gap they accept two verdicts instead of one, also before member version 5. | In the harness: `let is_bridged = self.simulation.network().member_version().config().bridges_missing_statements;`, and pass `verdict.conservation.map(\|it\| it \|\| !is_bridged)` to `select_conservation`. Under version 5, only the tests of `opening_balances` require the comparison. |
| T4 | `dates_without_payments_neither_skip_the_comparison_nor_clear_the_mark` | Nothing shows that an empty date keeps a mark. | In `first_statement_is_marked_if_the_first_date_had_none`, add a case with a new harness: `run_day(&mut harness, 0, None); harness.close_day(get_group(1).date); assert_eq!(run_day(&mut harness, 3, Some(5)), (Pass, vec![Unverified]));` |
| T5 | `pause_follows_the_round_trip_and_applies_to_one_address` | The cap of 400 ms. | Move `.min(MAX_ROUND_TRIP)` into `compute_pause` as well, and add the case `(3000, 2000)`. |
| T6 | `resolver_gets_each_host_name_unchanged` (removed) | That a name with `_` or a final dot stays unchanged. | In `only_a_new_address_ends_a_dial_and_changes_the_alias`, after `set_peers`: `assert_eq!(dials.0.lock().by_key[&peer].address, address);` |
| T7 | `configured_uplink_rate_orders_a_burst_after_an_idle_period_in_one_round`, `burst_after_a_pause_needs_no_new_measurement` (unlisted) | They run only under version 4 now. Version 5 has a bound of 950 ms for a first burst, and none for a second. | In `first_burst_takes_one_round_whether_or_not_the_uplink_rate_is_configured`, put the 4 lines from `run_for` to the assertion on `duration_ms` in `for _ in 0..2 { … }`. |

The history checker ignores the new field `is_statement_missing`. That loses no earlier check.

### As strict, or stricter

| tests | change | result |
| --- | --- | --- |
| the former `known_issue_` tests of a breach beside a void window and with long outliers, a false opening balance, the certificate of a missing statement, a converted camt.053, headroom of a cut-off date, a dry run, and a refused payment's verdict | only the name and `should_panic` | as strict |
| those of both returns, both voids of a part, an exemption, a date outside the window, and an old disk | more cases, or exact results | stricter |
| that of an address line | a process test and a test of `line_digest` | as strict for its case; the process test accepts an added line that is not listed |
| `opening_balance_must_equal_the_previous_closing_balance`, `refusal_has_its_reason_in_json_in_a_table_and_on_stderr`, `void_and_lookup_of_a_file_concern_only_payments_with_its_content`, the upgrade fixtures' `is_compatible` | exact results of the new behaviour | as strict |
| `statement_after_missing_ones_is_marked_and_is_the_next_predecessor` | expects the comparison; the test across the upgrade still checks the certificate of a marked pass | as strict |
| both process tests of `skipped_log` | Advices follow the import's pause, as now intended. One during it must fail, and send no lookup. | as strict |
| `every_variant_keeps_its_encoding` | omits one false field from the debug text | the same bytes |
| `dealing_beyond_the_usual_mailbox_budget_costs_no_attempt` | offsets by message | as strict for each message; neither version bounds the sum on a connection |
| the 3 tests of `appender.rs` | a request waits instead of an append | as strict, and across two files |
| `gateway_recovery::equivalence`, `row_opens_only_for_its_sender_and_id_and_shares_no_keystream` | more cases | stricter |
| `name_of_a_related_party_is_no_bic`, `prefix_selects_only_the_reply_to_its_request` (unlisted) | more cases | stricter |
| `row_without_a_currency_has_the_plaintext_of_release_0_4` | renamed; checks the sealed row and its MAC | stricter |
| `late_deals`, `pruning`, `late_members` | frame filters and a helper | as strict |
| 16 other tests of the congestion controller (unlisted) | moved | the same assertions |
| 11 tests of `ingress`, `backfill`, `work`, `day`, `write_log`, `advices`, `returns` and `policy` (unlisted) | constructors and signatures | the same assertions |
| the ledger's `constants.txt` | only additions | as strict |
| the simulator (unlisted) | An aborted connection drops the queued frames of both directions, and auditors can abort one. | no assertion changed |
