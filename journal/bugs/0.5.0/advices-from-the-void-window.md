# Advices from the void window expired (P16, N16)

**Found by** model testers, in the parts "voids" and "core", and by a review by a model (N16).

**Symptoms.** After the block retention, the retry of a booked advice got "do not book it" if its first receipt had been `voidable`. So did a full advice from within the window at its first presentation.

**Causes.** The advice log stored a transaction only with a first presentation, which had none while the payment was voidable. Below the floor, the gateway did not know whether a position had been voided.

**Fix.** The log stores the rows at any presentation. The index has a table of all voided positions, which a background task extends up to the latest segment and back to the start of protocol version 4.
From member version 5 the rows are written at a `voidable` receipt too, and the finality always comes from the index. So a compact advice whose only receipt was `voidable` can be retried at any time as well.

**Options.**

- Reading the position's batch from a segment would narrow the receiver's payment to 4,096 positions.
- Keeping the batch rows that have a void needs no new table, but keeps most rows at 2% voided.
- Writing the table from the `void_window_ended` event would be a second path beside the download, which an upgraded or imported index needs anyway. One task does both: ahead of the floor it reads the local index.
- A finality in the encrypted row would put two plaintexts under one keystream, and would never learn of a void after the last presentation.

**Cost.** An empty gateway downloads the batch chunks of all history since version 4, newest first, without their commitments. Until it has a position's, such an advice, a retry of a compact one and a return get 503.
A running gateway reads each batch once more, and wakes once a second. Neither was measured.

**Tests.** `voids::advices_from_the_void_window_have_the_final_answer_after_pruning_and_the_loss_of_the_index`, `voided_positions::tests` and `retry_stores_the_rows_that_the_first_presentation_lacked`.
`voided_payment_gets_no_receipt_from_an_advice_without_its_certificate` expected the old error for a voided payment's early advice, and now expects `voided`.
