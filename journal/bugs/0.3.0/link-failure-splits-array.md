# A link failure between the phases split an array

**Found by** a model tester of the gateway's fixes, with `repro_link_loss_splits_array.py`.

**Symptom.** The coordinator lost one owner and the ledger nodes for 8 s. That owner admitted other content, and the retry got 409 although a part of the array was accepted.

**Cause.** A link reset dropped the reservation, and a process enforced a lock only on the shards that it had gained since.

**Fix.** A reservation that ends without its admission (link reset, abort or denied commit) enforces the array's lock on its ids. Enforcing every lock from its arrival
was rejected, because two concurrent conflicting arrays would defer each other.

**Test.** `array_is_queued_atomically_although_a_link_fails_between_its_phases` failed without the fix. The script passed 3 of 3 runs.

**Cost.** After a link failure, other content under a reserved id can get 503 for 30 s, even if nothing of the array was queued.
