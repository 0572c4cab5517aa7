# A restart among 8 firms let a liar get rows marked `unverified`

**Found by** a model tester of the fixes as a lead, and confirmed by a model developer.

**Symptom.** With 8 firms, 2 empty disks, an auditor that alters its messages of the tag check and an honest one that is down for 15 s, 1 of 200 payments moved as `unverified`,
in 2 of 2 runs on real processes. Without the outage none did. The simulator shows it too, and there the payment is unchanged.

**Cause.** It came with [the repair among 7 firms](aborted-tag-check-blocks-repair.md). The ledger counted the firms that claim in one job, and took 3 aborts as proof that no other committee exists.
Those take about 2 s. [A short partition](short-partition-marks-rows.md) had the same effect without a liar.

**Fix.** The aborts must also last. An abort coincides with an *outage* if an active auditor has posted no claim, a participant is silent or has restarted, or a link is broken. The row moves
after 60 s of aborts without an outage, or after 10 minutes of any aborts, which is also how long a checkpoint waits before it forces a move. An interval between two aborts counts for at most 2 minutes,
so that separate restarts do not add up. The time is confirmed time.

| rejected option | reason |
| --- | --- |
| Count the firms of the roster. | A liar would block the repair for as long as an eighth firm is down. |
| Count no abort during an outage. | A liar can feign one, with the same result. |
| Wait 30 s if the roster has an eighth firm. | A reboot takes longer, and it does nothing for 7 firms. |

**Tests.** In `reshare::seven_firms`, these fail without the fix: `aborts_mark_no_row_while_an_auditor_that_can_take_the_seat_of_the_liar_restarts`, `aborts_that_end_within_a_minute_mark_no_row`,
`broken_link_among_seven_firms_marks_no_row` and `repeated_crashes_of_a_new_holder_among_seven_firms_mark_no_row`. `liar_blocks_no_repair_from_five_holders_while_the_eighth_firm_stays_down` shows
that the repair still ends. On real processes, the first case marked no payment in 3 of 3 runs.

**Cost.** The repair despite a liar that alters its messages takes 82 s in the simulator among 7 firms, and 112 s for 200 payments on real processes. While an auditor is down, it takes 11 to 14 minutes in the simulator,
and the rows keep 5 holders meanwhile. The ledger's state has a flag for each job and two series of aborts for each task.

## A flaw of that fix

A model tester of the fixes found that an honest auditor's downtime counted toward the 60 s. Among 7 firms, 32 s of tampering around 70 s of downtime marked rows, in 2 of 2 runs on real processes.
With 6 firms an attempt has no plan and records no abort, so nothing restarted that timeout. Now every attempt does so whose claims show an outage.
`downtime_between_aborts_among_seven_firms_marks_no_row` fails without that. A downtime that falls wholly between two attempts still counts. The limit of 10 minutes is unchanged.

## Open: longer faults

A liar among 7 firms still causes the mark (`known_issue_liar_among_seven_firms_marks_no_row`), and so does a link without a relay that stays broken for over 10 minutes
(`known_issue_link_broken_for_twelve_minutes_among_seven_firms_marks_no_row`). The ledger cannot tell the two apart, and the only alternative to the mark is to leave the rows with 5 holders.
