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

**Open.** With the member's keys, two valid values exist and nothing tells which is true. Moving one would break the promise that one liar among 5
changes nothing, so the row waits. See `known_issue_member_and_liar_among_five_holders_stop_no_close`. Two liars that agree on their errors still
keep a row waiting too; I did not work on that. See `known_issue_row_is_repaired_although_two_liars_without_the_keys_agree_on_their_errors`.
