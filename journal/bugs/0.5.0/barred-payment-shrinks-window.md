# One barred payment shrank a distant gateway's window (part of P48)

**Found by** a model tester that followed leads: at a round trip of 700 ms, 650 payments/s fell to 220 after one payment with a date outside the window.

**Cause.** The least delay of any decision bounds the estimate of the path delay. The ledger refuses a barred batch at its ordering, so the bound became 0 for good, and all distance counted as queueing.

**Fix.** Only an accepted batch updates the bound. A refused one is still a sample of the queueing delay, since a timeout must shrink the window. The cost is one branch for each batch.

**Test.** `batch_that_is_refused_at_its_ordering_does_not_hide_the_distance` ends with a window of 2 MiB without the fix, and 1 GiB with it.
`repro_barred_payment_shrinks_window` exits with 0.
