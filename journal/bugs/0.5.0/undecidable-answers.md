# Known wrong answers whose inputs look the same

| id | the two inputs | why no rule separates them |
| --- | --- | --- |
| K20, K43 | A new payment with a UETR; a payment of 0.3.0 under another `MsgId`, or as JSON of 0.4.0, which has none. | The stored tags hash the UETR together with the earlier `MsgId`, which the request lacks. A search by content would refuse a second, equal payment, and a refusal of all such payments stops a member for the day of its upgrade. Both get the mark `earlier_release`. |
| K21 | A repetition of a payment of 0.2.0; a payment that differs only in the field of a party or in a reference. | Neither the tag nor the commitment covers those, so the ledgers of both histories are equal. A conflict for both would fail every unchanged file, and its remedy pays twice. The screened keys, the amount and the members are equal. |
| K24 | A stalled ledger without a re-audit; one that finished a re-audit while the gateway was cut off. | The gateway has received the same messages in both. A 503 would end the verification of advices in every stall, so the receipt has `reaudits_incomplete`. |
| K42, a compact advice's retry after pruning | The retry of an advice that 0.4.0 verified; a forged one for the same position. | Nothing that the gateway stored has the leaf, and fetching it would name the receiver. A row from before member version 5 cannot be written for a voidable payment, since a process of 0.4.0 would take it as final. |
| a cover and its pacs.008 | One bank's announcement and its cover; two transfers of one UETR. | They have other parties, often another counterparty and other amounts, and release 0.4.0 gives them two ids. One id would make the second a conflict and leave it unscreened. The manual said "counts once" of the underlying transfer within a pacs.009 COV, and now says which message to submit. |

K31 is decidable, and [needs a policy that states which release loaded its list](decidable-false-fails.md).
