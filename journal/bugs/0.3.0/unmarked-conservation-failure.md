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

## Three honest holders

With the member's keys, liars beside only 3 reachable honest holders changed a value that nothing marked. The first author argued that the shares are those of an
honest payment with the same absences, so a rule must wait for 6 holders for ever or mark every such move. A model that wrote none of that reviewed it: the
shares are indeed equal, but it suffices to mark the *failures* that such a move could explain.

**Fix.** A new holder stores `Provenance::FewHolders` in a row that moved from 4 or 5 holders, unless a committee's tags checked it. The value follows from the
plan and the participants, so liars cannot clear it. Checkpoints count those rows like unverified ones, and carry the value into the totals. It marks no verdict of
the sender and no pass, only the failed statements of all other members in that currency and date. The value is a new one of the byte that was `is_reshared`,
so stored rows need no migration.

**Tests.** `change_with_three_honest_holders_fails_no_statement_without_a_mark` (2 liars among 5, and 1 among 4) and
`wrong_statements_get_the_same_mark_whether_or_not_their_member_is_the_receiver` fail with the rule disabled.

**Regression.** On processes, `daily/two-lying-firms` then failed: the liars were evicted, rows moved from 5 holders, and real failures got the mark. Omitted and evicted holders
now deal for the tag check, and the ledger clears the value if all 7 new holders have received 6 or 7 old shares, of which 4 are honest. The scenario passed in one run after that.
`two_liars_with_wrong_shares_mark_no_wrong_statement` fails without it, and `liar_without_the_keys_neither_marks_nor_stalls_a_payment` checks that a partly withheld dealing corroborates nothing.

**Cost.** A move of flows with an evicted holder takes a tag check, and 3 s more if that holder is silent. After a move during an outage of 2 holders, real failures of that currency and date carry the mark too. Moves of an earlier release left no such record.

## Outside the promises: three lying firms with the sender's keys

See `known_issue_member_and_three_lying_firms_fail_no_statement_without_a_mark`. Three liars among 6 participating holders leave 3 honest shares, so the
view is that of an honest payment with *one* absent holder, and no move takes place. A rule that marks this failure must mark every real failure of a date
on which any payment had an absent holder. With 60 auditors that is nearly every date, and one auditor can make it every date. With all 7 holders
the change could be detected, by runs that avoid each triple of firms, but the member chooses 6 by skipping a seat.

**Attempt.** I marked every failed statement of a currency and date with another sender. The test above then passes, and
`wrong_statements_get_the_same_mark_whether_or_not_their_member_is_the_receiver` fails, because a plainly wrong statement gets the mark with one holder down. A mark on every
failure says nothing, and it withdraws the promise that an unmarked verdict exists and is correct against 2 firms, so I reverted it. A real fix evaluates
the commitment's hash inside the computation.

A sender needs no accomplice for the same effect: it can commit another amount than it pays. In both cases the receiver sees the sender and the amount in its totals before it files.

**Why it stays.** Daily verdicts are promised against 2 lying firms, and the brief keeps a payment auditable with 2 faulty holders. With stored shares of this format no rule does better:

| execution | the member commits | seats 4 to 6 | the receiver states | right verdict |
| --- | --- | --- | --- | --- |
| A | `f` | lie, and present `g`, which equals `f` at seats 1 to 3 | `f` | `pass`, or a mark |
| B | `g` | are honest | `f` | `fail` without a mark |

Seat 7 is absent in both. The 3 honest shares are equal, the commitment and the proof hide the rest, and the liars of A run the honest protocol on `g`. Only an opening of their share hashes tells the two apart.
In the clear that reconstructs the payment, and holders keep neither the witness nor the salt that a proof about the hash would need. A homomorphic commitment to each flow would do, and is another proof system.
Letting a receiver's advice clear its failure would name the receiver.
