# A SEPA return was refused, and one above its original's amount passed (P30, K32, K23)

**Found by** a model tester that tried other projects' bug reports, and a review by a model (N14).

**Cause.** The row by which a return finds its original had 16 bytes, and neither an amount nor the `TxId` that tells the transactions of one `EndToEndId` apart. No advice had a `TxId`.

**Fix.** From member version 5 on, the row's 32-byte field is its ciphertext and the 16-byte field its MAC, so it has room for both at the same size. The advice of a transfer without a UETR keeps its `message_references`, and its opening ends with the sender's signature on them.
A return with `OrgnlTxId` searches the rows of its series, and needs exactly one with that id. The amount has a second mask from the id and both parties, which the return supplies.

**Privacy.** Without the keystore the row reveals nothing. With it, the amount needs the payment's id and both parties, which also suffice to find it from the sender's content tag. A review by a model found the construction sound, and noted that a thief of the receiver's first key, who had only positions before, gains those amounts and a test of the parties.

| option | verdict |
| --- | --- |
| Bind the `TxId` in the commitment | Changes the content, which a record without references must still match. |
| Unsigned references | Built first. An existing test showed that an advice must not verify with invented ones. |
| A field for the signature | Commands of release 0.4.0 would refuse the advice. |
| A second alias row | Needs no search, but changes the messages between replicas, and the log's size would show which advices have a `TxId`. |
| Match by amount and parties | Refuses partial returns, or links a voided instalment's return to another one. |
| Mask the amount by the id alone | Compares every return, but ids are often serial numbers. |

**Cost.** Two hashes and one key derivation for each verified advice, a signature and its check for one with references, and at least 16 lookups for a series. A return with other parties, and the sum of several returns, are not compared.

**Tests.** `returns::return_without_a_uetr_finds_its_original_by_the_transaction_id`, `return_above_the_amount_of_its_original_does_not_pass` and `original_rows::tests`.
