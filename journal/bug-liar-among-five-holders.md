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

## Open: liars with the member's keys

See `known_issue_member_and_liar_among_five_holders_stop_no_close`. A model that wrote none of the first fix tried to refute its argument, and could not.

- Seats 1 to 3 lie on two cubics with valid tags, seat 4 on `f` and seat 5 on `g`. The stored state is the same whichever of the two lies, and the limit can lie
  between the two amounts. Any close therefore gives a wrong or an unevaluated verdict in one of two worlds with one liar and 4 honest holders. The documents promise
  correct totals and no write-off there, and do not promise progress.
- Comparing the record with the flow does not help, since the member has both keys. Opening the shares' hashes would reconstruct the payment.
- The same parties need no forgery to stop closes. The member skips a seat and the liar discards its share, so the 2 outages leave 3 shares.

**Attempt.** I moved a row with two valid values as `unverified`. The day then closes, and `member_and_liar_among_five_holders_change_nothing_whichever_holder_is_omitted`
fails. That trades a bound on safety for availability, so I reverted it. The cost is that all closes wait until a holder returns or the firms declare the liar lost.
