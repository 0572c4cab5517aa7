# One payment without a verdict hid all later verdicts

**Found by** a model tester of the fixes. It was a recorded cost of [the fix of served verdicts](served-verdict-not-final.md).

**Symptom.** With 4 holders of one payment down, its sender's restarted or replicated gateway ended the listing there, and still omitted a `sanctions: fail` 65 s later.

**Cause.** The gateway cannot tell whether another process has served that verdict, and waited for the holders without a timeout.

**Fix.** After 20 to 30 s the listing shows that entry as `unknown`, as release 0.2.0 did, and continues. It does not if a holder has returned the votes, or if no later
position exists. Lookups still get 503, and the history checker still counts `unknown` after a served verdict as a violation.

| option | why not |
| --- | --- |
| List it as `pending`. | That can be false. |
| Omit it. | A reader would pass an accepted payment unnoticed. |
| A new value. | Clients of 0.2.0 could not decode the page. |

The ledger also ignored relayed votes of a retired signer, so a served verdict could stay unrecorded. They now count, like such a holder's acknowledgements.

**Tests.** `payment_with_four_unreachable_holders_hides_no_later_entry` and `served_verdict_is_recorded_although_its_signers_are_retired`.
`pending_payment_blocks_listing.py` exits with 0, also with `--replicas`, and so do both variants of `repro_served_verdict_not_final.py`.
Each new test failed with its fix disabled.

**Cost.** A served verdict whose votes are only on unreachable disks is listed as `unknown` until one returns. Nothing that the gateway can reach tells this from a payment
that never had a verdict. A submission that repeats such a payment got 503 as a whole. Both were narrowed later: [the first](served-verdict-without-holders.md), [the second](one-payment-fails-array.md). A retired key can still vote on the open transactions of its own seats.
