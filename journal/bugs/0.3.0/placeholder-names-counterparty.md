# A placeholder showed everyone that a payment was for a removed member

**Found by** a model tester of the fix of [refusals without an attempt](refusal-without-attempt.md), from reading. The other sections settle its further leads.

**Symptom.** A payment that was queued or being retried at its counterparty's removal got a public position with the currency `XXX`. That policy version changes
nothing else, so the position named the counterparty. No release had this.

**Cause.** Every payment that could not be committed got a placeholder, although only a refusal whose reason can end needs one.

**Fix.** The gateway refuses it as `member_not_eligible` by itself, as it does at admission.

**Test.** `queued_payment_to_a_removed_member_gets_no_position` failed before. There is no script.

**Cost.** None.

Payments that ledger nodes had already seen were [a further leak](removal-names-counterparty.md).

## A barred payment selected its group's key

**Cause.** Every ordered transaction got a group row. A payment with a mistyped year thus bound that date to the key of its time, and a thief of that key could
derive the date's authenticator key after any number of rotations.

**Fix.** A barred transaction's row selects no key, unless it precedes the upgrade, since later payments of that group may have used the key.

My first version would have failed honest members' days: an import from segments did not know that a transaction was barred if its batch settled in the next segment. That also lost
the row that keeps such a refusal final after other content has taken its id. The import now builds both rows when it reads the batch's result.

**Test.** `barred_payments_select_no_group_key_and_keep_their_refusals_after_an_import` found 185 of 200 refusals without the fix of the import. It reads the rows, and rotates no key.

**Cost.** The group row has version 3, and version 2 is read.

## Refuted: an interrupted revision must not count as current

A revision is interrupted if another replica has reported its process as failed. No client was told of that refusal, so a retry or its coordinator still completes it. It is
pending, and counts like any pending revision. If it did not, a return to the earlier balances would keep their revision, and the retry would then replace them.
`retry_of_an_interrupted_correction_replaces_no_later_statement` passes without a change.
