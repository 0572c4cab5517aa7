# Review of the comparisons on unverified totals

Since dcca693e a checkpoint compares the totals with the limits in a second session, while the first one still verifies them. A model that wrote none of that change read it
against [the privacy bound](../docs/reference/security.md#bounds): 3 lying firms, as dealers and as committee members.

**Result.** It found nothing that liars learn beyond the documented values. This is an argument from the code, not a proof.

| attack | why it reveals nothing |
| --- | --- |
| Add an error to a total, also one that leaves the range of the comparison. | `compute_breaches` opens one value that depends on each margin: its sum with a fresh mask that covers the field. The mask's bits are checked first, without any input. |
| Deal sums that lie on no cubic. | Honest dealers' terms are cubics, so the masked shares deviate by the liars' own errors. Whether the opening aborts depends on those alone. With 4 honest seats, the error can instead be a known shift, as above. |
| Make the check of the products depend on a total. | After the masked opening, every operand is a function of the mask's bits and of public values. The total itself is in no product. |
| Finish the comparisons first, and stall or fail a check. | `evaluate_exposures` needs the `Totals` that only a passed first session creates. The signs stay shared, and are dropped with the attempt. |
| Let one honest member pass the checks, and abort them at another. | The honest shares fix each opened result, so one passes only if the totals are right, and all that pass select the same slots. The opening needs all 7. |
| Change a total so that the runs agree. | Its authenticator fails, and its signs are left out of `open_exposures`. Groups share no mask and no guard. |
| Combine the two sessions, or two attempts. | Each session has its own randomness, seeds, MAC key and round numbers. Both read the same frozen shares. |

No test made the comparisons finish before a check that then fails. `comparisons_stop_before_their_opening_while_a_liar_stalls_a_check` now does, and it fails if the opening does not wait.
