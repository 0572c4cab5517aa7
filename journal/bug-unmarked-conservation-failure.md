# Another party's lie failed a true statement without a mark (K11, K12)

**Found by** models that listed the limits in the journal and the documents.

**Symptom.** A member and 2 liars changed a payment in a move, or 3 firms changed a sender's totals. The sender was marked, and the
receiver's true statement got a plain, final `fail`.

**Cause.** Only a member's own inputs could mark its verdict, because a mark on the receiver would name it.

**Fix.** The committee marks every evaluated `daily_conservation` that fails as `unverified`, if another sender of its currency and date is
marked. Both facts are public already. I rejected marking passes too: one cheating member could then mark every verdict of a day.

**Tests.** `true_statement_that_a_marked_payment_fails_is_marked_too` and
`changed_totals_mark_their_sender_and_name_none_of_its_receivers` failed before. In the second, a member without a payment gets the same
mark as the receivers. No `byzantine` behaviour shares a member's keys, so I did not run it on processes.

**Cost.** A member that gets itself marked also puts the mark on others' real failures of that currency and date. They remain failures.

**Open.** With the member's keys, 3 lying firms, or liars beside only 3 reachable honest holders, change a value that nothing marks. See
`known_issue_change_with_three_honest_holders_fails_no_statement_without_a_mark`. The available shares are exactly those of an
honest payment with the same absences, so a rule must treat both alike. I built neither of the two rules that do:

| rule | effect without any liar |
| --- | --- |
| wait for 6 holders | Two lost holders stop all day closes for good, against the first promise. |
| mark every move from 4 or 5 holders | Each outage of 2 firms marks honest members' verdicts, which the simulator's invariants forbid. |

Marking only the failed statements of a date with such a move would cover the 3 honest holders, and not the 3 firms. It needs a further
flag in the stored rows, and is not built. A complete fix checks the commitment inside the computation.
