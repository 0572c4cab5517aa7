# A return by `TxId` was refused after 8 transactions to other members (K32)

**Found by** a model tester of the daily rules.

**Cause.** The search ended at the first step without a row, but a receiver has rows only for its own transactions.

**Fix.** A gap ends a series only once each requested `TxId` has a match.

**Cost.** An unknown `TxId` takes 4,096 lookups instead of about 16. The series of one request share 16,384 lookups across gaps in each step, so a large request can still get 422 for a distant original.
An original whose id includes its `TxId` and `CreDtTm` is still not found; the manual says so.

**Test.** `returns::return_finds_its_original_after_transactions_to_other_members`.
