# One liar among 5 holders stopped all day closes (K10)

**Found by** models that listed the limits in the journal and the documents.

**Symptom.** With 2 holders down and one sending wrong values, a row never moved, and checkpoints waited for it.

**Cause.** Five values show an error but not its seat. Nobody was named, and an exclusion never left a row with 4 holders.

**Fix.** New holders post the old holders that are in the most such rows. The ledger omits each of at most 5 firms in turn, without a backoff. The
row moves from the other 4 if its tags match and the omitted share gives no other valid value. I did not derive the candidates from the
claims: a liar takes part in a row that it has not claimed. A new repair mode keeps rows whose fifth holder is away waiting.

**Tests.** `liar_among_five_holders_stops_no_close_and_marks_no_verdict` fails with the reports disabled.
`member_and_liar_among_five_holders_change_nothing_whichever_holder_is_omitted` checks the safety of all 5 omissions. On processes, `churn/four-holders`
with 12 firms still passes; I did not reproduce the stall there.

**Cost.** Up to 5 further jobs for each failed attempt. A member and a liar that can also delay an omitted honest holder's dealing by over 3 s can change
the payment; otherwise they must keep that holder away for 30 s.

## Two liars among 6 or 7 holders

**Cause.** Two liars that agree on their errors make an honest holder the outlier, and two that do not leave no outlier. Every retry omitted at most one
firm, so a liar always took part, and the tags kept the row from moving.

**Fix.** New holders also post the holders of their first row whose 6 or 7 values give no secret. After 4 attempts that moved nothing, the ledger omits each pair of
their firms that 3 firms report, with evicted auditors taking part. In a search, a second valid value keeps the row where it is, so omitting 2 honest holders lets nobody change it.

**Tests.** `row_is_repaired_although_two_liars_without_the_keys_agree_on_their_errors`, `refresh_finishes_with_two_liars_without_the_keys_among_six_or_seven_holders`
and `two_liars_without_the_keys_among_six_holders_stop_no_close` fail with the search disabled.
`member_and_two_liars_among_seven_holders_change_nothing_whichever_pair_is_omitted` fails if a second valid value only marks the row. Two older tests asserted that such a
row is still waiting after 30 s. They now assert that nothing has moved at the first failed tag, and that the row then moves unchanged.

**Cost.** Up to 21 further jobs for one row, at most 7 between other attempts. The row then counts as moved from few holders.

**The order of the pairs.** Another fixer found that 2 holders that withhold 30% of their messages could keep a refresh unfinished for 300 s. Their victims' values are wrong too, so the search
went through pairs of honest holders, each with a timeout. It now omits first the pair with the most reports in all attempts so far. With the workload of
`retries_exclude_two_liars_that_make_their_victims_suspects`, 3 of 60 seeds took 440 to 750 s before, and none of 120 takes 300 s now.
`search_first_omits_the_pair_with_the_most_reports_in_all_attempts` checks the order; I ran it only with the fix.

**A lead that did not repeat.** `daily/two-lying-firms` with 12 firms of one auditor had left the day open for 60 s in 2 runs at a load average above 150. In 3 runs with 4 members at 42 to 64, before
that change of the order, the day closed in 5.6 to 5.8 s.

## Liars with the member's keys

**Cause.** Seats 1 to 3 lie on two cubics with valid tags, seat 4 on `f` and seat 5 on `g`. The stored state is the same whichever of the two lies, so the row cannot
move, and every checkpoint waited for it. Two liars do the same among 7 holders, without any outage.

| attempt | result |
| --- | --- |
| Move the row as `unverified`. | The day closes, but one liar can then change the record. Reverted. |
| Skip the position, and rely on the group's tag. | Not built: a group of one payment then sums to zero, which has a valid tag, and a member can choose keys that do the same for more. |
| Write the payment off. | Not built: it has 4 honest holders, and that would cancel every member's `daily_conservation`. |

**Fix.** Two valid values prove that the member's keys are out, so only that member needs to lose its verdicts. New holders report the conflict. If the row has not moved at the
deadline of a checkpoint's repair, the ledger names it as disputed at the start of each attempt. Its holders then fold a public flow without an amount, with a wrong tag and the mark `unverified`.
The shares stay where they are.

**Tests.** `member_and_liar_among_five_holders_stop_no_close` was the expected failure. It and `member_and_two_liars_among_six_or_seven_holders_stop_no_close` also check that
an honest member's breach shows unmarked within 45 s; 19 simulated runs took 7 to 41 s. No `byzantine` behaviour shares a member's keys, so I did not run it on processes.

**Cost.** The receiver's totals lack the payment even if a holder returns after the 30 s, so a statement that includes it fails with a mark. The row itself still waits, and with it
its re-audit and the end of a campaign. One event variant and two fields of the ledger's state are new.

## No fix: one liar among 4 running holders

See `known_issue_liar_among_four_running_holders_delays_no_daily_verdict`. Four of the row's 7 holders are then faulty. The promise of 60 s needs 4 honest ones, and release 0.2.0 documents the 10 minutes.

- The honest nodes that run have 3 shares, which are independent of the amount. Two executions with amounts on both sides of the limit look the same to them, so the sender gets no correct verdict
  until a holder returns. Nor does any `daily_conservation` of that currency and date, since any member can be the receiver.
- Only a marked verdict can come sooner, and it is final for the day. The sender is honest here, so leaving the payment out would show its receiver. Moving the row after 30 s lets the liar destroy it
  in any short outage of 3 firms. I tried that: a marked verdict comes within 60 s, and `holder_that_returns_within_ten_minutes_gives_an_unmarked_verdict_despite_a_liar_among_four` fails. I reverted it.
- Other senders' intraday verdicts could come from a checkpoint that is not stored. With 3 of 12 firms down, one lying auditor is the fourth holder of 1.4% of the payments, so every sender
  with a few hundred recent payments is affected itself. The liar can also stay silent, which is an outage of 4 holders. I did not build it.
