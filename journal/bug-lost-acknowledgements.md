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

## One report without a quorum of seals

With `f` ledger nodes down, one lagging witness could have a payment with 3 holders accepted. A transaction with fewer than 4 remaining holders now needs
`f + 1` reports, which rule out a quorum of seals. Otherwise it waits until an absent witness seals it, or until the firms change the ledger nodes. A report also
seals the witness's other transactions, and is logged first; without that, receipts of different transactions would keep a batch open with all nodes up.

`one_receipt_does_not_restore_lost_acknowledgements_without_a_quorum_of_seals` was the expected failure. Three tests beside it cover the ways in which the batch closes;
the change of the ledger nodes has none. The wait delays listings and day closes, as the stranded payment did.

**Open: 4 or 5 remaining holders.** The ledger sees `n - f - 1` seals, one report and `f` absent nodes. Those `f`, the reporter and `n - 2f - 1` sealers that lie or
have lost their logs could be a quorum of receipts, so a refusal could break the promise on reported acceptances. Waiting would let one lying auditor and one late holder
stop all listings for as long as `f` nodes are down. The ledger therefore accepts such a payment, which stays auditable and is repaired.
`known_issue_one_receipt_accepts_no_transaction_with_five_holders` shows it. This argument has had no second reader.
