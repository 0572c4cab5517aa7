# An opening balance after a missing statement passed without a mark

The ledger gave such a statement the same predecessor as an account's first date: none. It now gives it the one
of a lost balance, which the committee marks `unverified`. The rule applies at each attempt, so it covers a close that was planned before the upgrade.

A comparison with the last filed balance would be wrong. A statement is only missing on a date with payments in its currency, and whether the member
received any is secret. It would need the account's net inflow carried from date to date as one more authenticated row.

A missing statement after a missing one gets no `unverified`, since nothing is evaluated. The passes that earlier releases
signed cannot change, so reports derive `opening_not_compared` for them from the index.
