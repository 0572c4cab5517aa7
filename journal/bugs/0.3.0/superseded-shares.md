# Old shares outlasted every refresh after an `unverified` move (K15)

**Found by** a model that listed the limits in the documents.

**Symptom and cause.** Such a move keeps the previous generation as evidence, and every later commit skipped those rows. Four
thefts at any times then revealed the payment.

**Fix.** A commit treats a superseded row like any other of an earlier generation, so the next move that passes its checks erases
it. That includes rows that earlier releases kept.

**Test.** `ill_formed_transaction_moves_as_unverified_and_its_old_shares_are_kept_until_a_refresh` failed before. The store's model
test compares the files with the simulator's vault. I did not run it on processes.

**Cost.** The evidence ends with that move. No command reads it.
