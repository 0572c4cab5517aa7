# A payment was accepted under its former and its new id

**Found by** a model tester of the fixes. [The new ids](iso20022-payment-ids.md) caused it.

**Symptom.** The `submit` of 0.2.0 sent a `MsgId` with a slash to an upgraded network, and the new `submit` repeated the file. Both were accepted.

**Cause.** A former id counted only below the first position after the upgrade, which says nothing about the client's release.

**Fix.** On an upgraded network a former id counts at any position, if the content is equal.

**Test.** The last case of `earlier_payments_keep_their_ids_and_advices_and_new_ones_are_distinct`. `former_id_accepted_twice.py --old-client` exits with 0.
Each new test failed with its fix disabled.

**Cost.** `PAY` with `28/1` and then `PAY/28` with `1` counted once again, until [the gateway compared references](reused-message-id.md).

**A pending payment.** A model tester suspected the same for a payment that is undecided at the upgrade. Its lookup gets 503 until the ledger has decided, so that is safe. But one that an earlier
`submit` had queued at an upgraded gateway was `pending`, which counted as absent. The command now waits. `payment_that_is_pending_under_its_former_id_gets_no_second_id` failed without that.
