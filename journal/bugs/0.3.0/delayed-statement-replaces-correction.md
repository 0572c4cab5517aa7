# A delayed statement replaced its correction (K3)

**Found by** reading, and shown by a model tester of the input formats with `formats/repro_k3_retries.py`. A model tester of the clients found a second
symptom, with `accepted_statement_refused_on_retry.py`.

**Symptom.** After statement A and correction B, a late copy of A became revision 2, and the day failed. After a refused B, the accepted A was reported as `refused`.

**Cause.** A statement was compared only with the highest revision, refused or not.

**Fix.** It is compared with every revision, and an equal one is its result, with `replaced_by`. A return to earlier balances needs
[`as_of`](refused-payment-accepted-later.md). With that parameter, even a copy of a request that never arrived before cannot replace a later revision.
Without it, only [its connection](delayed-statement-after-repetition.md) tells such a copy from a new correction.

My first version answered the repetition of a refused statement with `day_cut_off`, because the lookup explained the refusal of a part by the rules for
payments. A model tester of the clients had noted that from reading.

**Tests.** `delayed_statement_does_not_replace_its_correction` and `refused_correction_leaves_the_accepted_statement_its_revision` failed with the fix disabled. Both scripts pass.

**Cost.** A breaking change for plain clients that return to earlier balances. The Rust client reads the status first, and its correction waits until a queued revision is ordered.
