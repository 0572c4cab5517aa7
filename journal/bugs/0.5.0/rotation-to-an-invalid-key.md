# A rotation accepted bytes that are no key

Found by a model tester of the operator's tools. The firms could approve 32 zero bytes as a gateway's or an operator's key, which disconnected its owner. Under ZIP 215, anyone can sign for such a point of small order.

**Fix.** Every key argument must be a point of the curve, and must reject the trivial signature. Each approving firm runs that check, so no ledger rule changes.

**Test.** `rotation_refuses_bytes_that_are_no_point_or_a_point_of_small_order`.
