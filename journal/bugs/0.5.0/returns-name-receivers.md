# Returns and the advice log showed receivers and senders (P39, N15)

**Found by** a model tester, in the part "privacy and access", and by a review by a model (N15).

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A return between a change of the list and its re-audit failed in public, and then its original. | The check read only recorded verdicts. | A return is rejected if the policy in force fails it for a cause that its original shares: a listed party, or an amount above the limits of both directions. | `return_is_refused_in_another_currency_and_if_it_would_fail_together_with_its_original` |
| After a start from a segment, the return of a failed original was admitted. | The check ignored that re-audits were still being downloaded. | 503 until the index has them. | `return_waits_for_the_download_of_the_reaudits_and_the_voids` |
| While a member verified advices, all its returns arrived within 20 ms of the advice counter's tick. | The read of an alias queued behind a grant, which waits for that counter. | Aliases are read by a task of their own. Reads of positions stay in order, because they confirm that a mark is durable. | `only_reads_of_aliases_pass_the_grants` |
| The number of rows in the advice log showed how many payments came from voidable members. | A voidable payment got no rows. | From member version 5 every accepted advice gets both, and a retry writes none again. See [the voided positions](advices-from-the-void-window.md). | `rows_of_a_voidable_payment_are_those_of_a_final_one_once_every_process_reads_them_so` |

**Wrong guess.** Dummy rows for a voidable payment would have needed no member version. But a replica that missed the later real row would answer with the dummy.

**What remains.** A party that is listed after a return fails both payments in the next re-audit. Both verdicts must be public and right, and the return was valid when it was sent, so no check can prevent that. The security model now says so.
Before the activation of member version 5, the rows are those of release 0.4.0, whose processes take every row for a final payment.

**Cost.** An invalid return waits for the periodic query before its 422, since an outdated policy or finality must reject nothing.
