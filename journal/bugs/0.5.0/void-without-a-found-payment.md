# `void` of a large part of a message printed `voided` while its payments counted (K22)

**Found by** a model tester of the daily rules, with the last 70 of 140 transactions.

**Cause.** An id with a `TxId` is a series of its own, so 70 rows shared 4,096 lookups and none reached its number. A row without a match kept its unused id, and the void of that id read as success.

**Fix.** The first such row gets 4,096 lookups, and the others are probed from its offset on, up to 16 times. A numbered row for which no payment is found is an error, also if its id ends with a hash.
Its id is still voided, since the submission of that file may be on its way.

**Options.** Success for a series without any used number keeps the former result for a message that never arrived, but the search is bounded and cannot prove that.

**Cost.** Up to 4,096 more lookups for an unknown file, and about 130,000 for a scattered part. `void` of a message without UETRs that never arrived, or whose payment was voided while pending, now exits with 1.

**Tests.** `voids::void_of_a_large_part_finds_transactions_whose_ids_have_their_references` and `void_of_a_numbered_transaction_without_a_payment_is_an_error`.
