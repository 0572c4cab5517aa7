# Returns, and ISO 20022 in the API

[docs/voids.md](../docs/guides/voids.md#returns) has the behaviour. A bank could not give back a payment: a pacs.004 was an error, and an unlinked payment
in the other direction could be sent for an original that was still voidable, which refunds twice.

Release 0.5.0 [compares amounts, and finds an original by its `TxId`](bugs/0.5.0/amounts-and-transaction-ids-of-returns.md).

## Decisions

- **A return is an ordinary payment.** The ledger, the proof and the auditors are unchanged. Its link is hashed into `party_digest` under the domain
  `payment/return`, so the content tag and the commitment cover it, it takes no screening key, and every other payment keeps its digest.
  Rejected: a public link or kind, which names the original's receiver.
- **The original comes from the advice log.** Only its receiver would ask another node about a payment, and the index has no `payment_id` of another member.
  The verification of a final payment's advice therefore writes one more sealed row, under a keyed alias of the sender and the id.
  The cost is that row and 4 key derivations for each such advice, whether or not it is returned. A request without a return reads nothing.
- **The check waits for no proof of recency,** since a submission right after such a query would stand out. A re-audit verdict that the gateway lacks is missed.
- **A repetition precedes the check,** so the loss of the advice log or a later re-audit changes no earlier result.
- **The id of a pacs.004 is `return:COUNTERPARTY:ORIGINAL//RtrId`.** The first design had no `RtrId`. Its review found that a voided return could then never be
  replaced, and that a second partial return was a conflict or a repetition. `MsgId` in its place would count a resent return twice.
- **A pacs.004 without a UETR names no original by its `MsgId`.** The first design linked it to `MsgId/EndToEndId` unless the receiver had verified `…//2` as final.
  A tester then returned a voided and a failed transaction, each linked to the first one with its `EndToEndId`. The link now ends with `//?`, which no reader gives a payment, and is refused.
  The price is that a SEPA return needs the id from its original's advice. Rejected:
  - A row for each verified `…//N`, and refusing placeholders. That misses a transaction whose advice never arrived, which is a likely one to be returned.
  - The `TxId` in the advice. The commitment does not bind it, and it is optional.
  - The `TxId` in each id, or `//1` for the first of several. Both change the ids of release 0.3.0, and the second needs two passes over a message. The first is the way to accept SEPA returns as they are.
- **Nothing limits the amount or the number of returns.** That needs amounts on the gateway's disk. The original's sender sees the link in the advice.
- **The API uses the reader of files,** with 256 KiB for a transaction instead of 8 MiB, because its tree takes up to 50 times its text, and without a `DOCTYPE`.
  Files still ignore a `DOCTYPE`, as release 0.3.0 did. No entity is expanded in either.
- **A message that an earlier release submitted under another id is a conflict in the API.** `submit` compares the former readings of such a message;
  the API only looks up their ids. Accepting it would count the payment twice.

One persistent row was added, and no timer.
