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
4 absent holders can now hide a row from a job; two cannot.

**Open.** With absences in 5 firms, the ledger cannot tell a refused position from a row that 2 liars deny, so campaigns move
their rows and stay unfinished. That needs a record of the positions with rows, which upgraded ledgers lack. See
`known_issue_refresh_finishes_while_five_firms_have_a_stopped_auditor_without_shares`.
