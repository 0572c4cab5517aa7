# Absent auditors stopped drains and re-audits (F18)

**Found by** model testers of resharing, of the rules and of the core.

| symptom | cause | fix |
| --- | --- | --- |
| With one auditor down in each of 4 firms, no drain or repair finished. | The ledger assumed that those 4 could be all holders of a row. | It counts the row's other holders, less losses or 2 liars. A running leaver's own claim ends its drain. |
| In that state no re-audit gave a verdict. | The job ended before any evaluation. | It evaluates the claimed rows. Only unclaimed positions wait, and only if they can be hidden rows. |
| The delay of missing-seat repairs doubled without a limit. | It was shifted by the number of unfinished campaigns. | It is always 5 s. The fourth campaign takes on further ranges. |
| With 3 of 12 firms down, no re-audit or replacement finished. | Only a checkpoint bounded a row's wait for a fifth holder. | Every task waits 30 s. |

That wait first used the confirmed time. On an idle ledger, long blocks alternate with the short ones of jobs, the confirmed time
lags far behind, and rows had not moved after 100 s. It now uses the ledger time, like a checkpoint's deadline;
see `wait_for_a_fifth_holder_ends_although_short_jobs_alternate_with_idle_blocks`.

**Tests.** In `reshare::outages` and `reaudit::outages`, the `leaver_retires_...` and `reaudit_finishes_...` tests and
`unfinished_repairs_of_missing_seats_delay_no_later_one` fail under the earlier rules.
`payment_whose_holders_are_all_down_stays_pending` shows that no row is missed.

**Scripts.** `repro_drain_never_ends.py`, `repro_missing_seat_delay.py`, `reaudit_stalls_with_four_absent_auditors.py` and
`repro_three_firm_outage_blocks_jobs.py` exit with 0.

**Cost.** More rows move from 4 holders, where a member and one lying holder can change that member's payment. Three liars and
4 absent holders can now hide a row from a campaign; two cannot. All 7 of its holders are then faulty, and jobs are promised against 2 lying firms. No answer is wrong:
a checkpoint counts its rows, and `payment_that_three_liars_deny_while_its_other_holders_are_down_is_counted_as_stranded` shows that a re-audit reports it.

## Absences in 5 firms

**Symptom.** Campaigns moved their rows and stayed unfinished, and so did a re-audit whose range had refused payments or statements.

**Cause.** The ledger could not tell a refused position, or a row that the job does not select, from a row that 2 liars deny.

**Fix.** The ledger records the positions without a row. A retry in such an outage includes a census, and is complete if every other
position has 3 holders among the claimants. An upgraded ledger finds its earlier positions without a row by censuses of its own.

| option | why not |
| --- | --- |
| assume that no row is hidden | Two liars could then keep a payment out of a re-audit. |
| count only absent auditors that have received a share | An auditor that stops usually has some. |
| count the rows of fixed blocks of positions | Jobs and the retention cut blocks anywhere. |

**Tests.** `refresh_finishes_while_five_firms_have_a_stopped_auditor_without_shares` was an expected failure before. The two
`..._despite_refused_positions_and_stopped_auditors` tests and the last case of `leaver_retires_while_many_firms_have_a_stopped_auditor`
fail if the census is ignored, and the upgraded case fails without the census after the upgrade. `two_liars_hide_no_row_whose_other_holders_are_stopped`
shows that no row is missed. `unfinished_repairs_of_missing_seats_delay_no_later_one` relied on the bug for its unfinished campaigns, and now
drops the census posts instead.

**Cost.** Up to about 3 MB of ledger state. A census adds about 4 bytes to the blocks for each position among 60 auditors, by calculation, once after the upgrade
and in the retries of such an outage. A range with a row that has fewer than 3 running holders still waits, and so does one whose refusals are no longer recorded.

## Absences since the upgrade

**Found by** a model tester of the fix: the census after an upgrade waited while 4 or more firms had a stopped auditor, so the stall remained.

**Cause.** No census can tell a refused position from a row of 5 absent holders and 2 liars. The history can.

**Fix.** A job with a census now [queries the history](stranded-count.md) for its range. That replaces both the census after the upgrade and the record at each
settlement, so the limit of 262,144 recorded ranges is gone too. A batch's record omits a write-off after the verdict, so the answer also reads the blocks with
job events up to the checkpoint that erased those flows.

**Tests.** `refresh_finishes_although_five_auditors_are_stopped_since_the_upgrade` was the expected failure.
`refresh_finishes_with_five_stopped_auditors_after_a_write_off_before_the_upgrade` covers the write-offs. The tester's `upgrade_with_stopped_auditors.py` passes.

**Cost.** In such an outage a range with refusals can take one more attempt.
