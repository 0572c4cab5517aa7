# A partition led to the write-off of an intact payment (K7)

**Found by** a model tester of the vault. docs/write-offs.md admitted it as a limit.

**Symptom.** Six intact holders reached the ledger but not each other. After 45 s `status` advised a write-off, which erased the
payment. `holders` still said 6.

**Cause.** The census covered only vault rows. For a transaction without a verdict, the ledger inferred that holders which answer and do
not vote have discarded their shares. The holder counts ignored write-offs.

**Fix.** Auditors also claim their open shares. Such a transaction is lost only if fewer than 4 claim it, and no holder without a
recorded loss is absent, since one holder can have the votes of a served verdict. After its write-off it has 0 holders. Segments from
before the revised rules keep their tallies.

**Tests**, seen to fail under the earlier rule: `payment_without_a_verdict_is_lost_only_if_its_holders_lack_their_shares` and
`write_off_in_a_certified_range_leaves_no_holder`. The script exits with 0: the payment gets `pass` after the partition.

Two existing tests rested on the inference. An auditor with the behaviour `DiscardedShares` now claims nothing in a census. In
`declared_losses`, 3 liars keep their shares and send wrong answers, which the ledger cannot tell from a partition. That test now
requires `waiting`, and `lost` once the liars are declared lost.

**Cost.** One more job in each census. Liars that claim a share prevent its write-off until they are declared lost, as they already
did for settled transactions.
