# The id of a refused payment stayed taken after its counterparty's removal

**Found by** a model tester of the clients, with `refused_payment_id_not_freed.py`.

**Symptom.** After `too_few_auditors` and then `member_not_eligible`, the corrected payment got 409.

**Cause.** Only the calendar could turn an earlier transient refusal into one that frees the id.

**Fix.** No gateway stores the counterparty, so the id is free if the policy has changed since the attempt and any member is not eligible on the date.
For the same reason a lookup still gives `too_few_auditors`, the reason of the last attempt.

**Test.** `removal_of_its_counterparty_frees_the_id_of_a_refused_payment` failed with the fix disabled. The script passes.

**Cost.** After a removal, other content can also take the id of an unrelated refused payment.

## A regression

A model tester of the core showed, with `repro_refusal_forgotten_after_removal.py`, that such content erased the first refusal: a copy of the refused request was then accepted. Only barred attempts
had a row under their content tag. Now every own transaction has one, which doubles those rows of the index.
`refusal_for_too_few_auditors_outlasts_other_content_that_a_removal_admits` failed before the fix. The script exits with 0.
