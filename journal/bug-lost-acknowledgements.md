# The ledger counted acknowledgements of lost disks (F34, C1)

**Found by** a model tester of finality, for acceptance. A model tester of the vault read the same mistake in resharing, and one of the
core showed it.

**Symptom.** Three holders acknowledged, and returned with empty disks. The ledger recorded the losses, and then accepted the payment
with 3 shares. A resharing committed in the same way, and its old holders erased their rows.

**Cause.** Batches, resharing jobs and checkpoints counted every acknowledgement that they had collected.

**Fix.** A recorded loss or corruption withdraws the auditor's acknowledgements from the batches and jobs that it concerns.

Withdrawing alone would stall a batch: a witness that has receipted it never seals it, and holders may have evaluated it. Such a
witness now reports its receipt, and the acknowledgements then count. One report must suffice, because a quorum of receipts and a
quorum of seals may share only one honest log. It counts only after twice the acceptance timeout, so that the seals of the others normally
precede a lying or lagging witness. If that witness's own seal is needed for the quorum, it can still have the payment accepted.

**Tests**, seen to fail without the fix: `lost_disks_do_not_count_toward_an_acceptance_or_a_receipt`,
`commit_does_not_count_an_acknowledgement_of_a_disk_that_was_lost_since` and `totals_are_stored_only_with_six_votes_of_intact_disks`.
`transaction_with_receipts_from_before_the_losses_is_accepted` fails without the report. Both scripts exit with 0.

**Cost.** Such a payment is refused at the deadline and tried again, and such a job is repeated. The ledger records a receipted one
6 s after its ordering. There is one new kind of entry.
