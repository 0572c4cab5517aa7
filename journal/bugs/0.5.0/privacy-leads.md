# The leads of the privacy tester

A model tester, in the part "privacy and access", left two leads.

**A payment to an ineligible member left a gap in the sequence numbers.** Confirmed by reading: the number was taken before the commit job rejected the payment. Ledger nodes saw the gap, and few members are ineligible.
The gateway now takes the number back, since nothing that was derived from it has left the process. A gap remains if a later submission has started before that job ends.
The test is `submission_of_only_ineligible_payments_leaves_no_gap_in_the_sequence_numbers`.

**Two requests for one foreign certificate, before and after the last anonymity set splits, intersect in under 256 payments.** True, and not changed. A payment among the latest `k < 256` must at first be hidden among earlier ones.
If its set never changed afterwards, the next payment would need that set too, and by induction all history would be one set. So only bounded sets that split are possible.
The ledger node must also know that both requests are for one payment, and parts that the gateway has cached are not requested again.
