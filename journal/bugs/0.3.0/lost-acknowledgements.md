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

## A lagging witness

The case of 4 or 5 remaining holders was left open, with this argument. The ledger sees `n - f - 1` seals, one report and `f` absent nodes. Those `f`, the reporter and
`n - 2f - 1` sealers that lie or have lost their logs could be a quorum of receipts, so it may not refuse, and waiting stops all listings.

A second model read that and found what it overlooks: each acknowledgement has its holder's height. A witness now counts one only once it has that block. An honest
receipt therefore rests on 6 acknowledgements from below the height of each of their losses, and the ledger requires exactly that of a report. No number of lagging or lying
witnesses, and no change of the ledger nodes, makes an acknowledgement count together with one that followed its recorded loss.

What remains is a disk that is lost after its acknowledgement, of which the sixth holder has not heard. No protocol can exclude that: the run is the same, for every other node, as one in which
the disk is lost just after the acceptance. Such a loss counts toward the 2 that an accepted payment survives.

**Tests,** both seen to fail without the fix: `no_receipt_accepts_a_transaction_that_never_had_six_holders`, which replaces the expected failure, and
`receipt_waits_for_the_latest_block_of_its_holders`. The fixture of the four tests above forged reports that no honest witness sends any more. Its sixth holder now
acknowledges before the losses, and their assertions are unchanged.

**Cost.** A witness that is a block behind a holder receipts later. Each open batch keeps a height for each holder. Neither was measured.
