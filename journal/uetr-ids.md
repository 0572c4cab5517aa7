# A resent transaction, and what earlier releases did not store

## Problem

The id of an ISO 20022 transaction was `MsgId/EndToEndId`. A bank sends a transaction again under a new `MsgId` and
the same UETR, so it was accepted twice and counted twice in the day's totals.

## Options

| option | result |
| --- | --- |
| Keep the id, and index the UETR too | Needs a second tag on the ledger, and a second shard owner for each payment. |
| The id is the UETR | Merges a pacs.008 with its cover. |
| The id is the message type and the UETR | Chosen. Ids are scoped by sender, so hops are distinct, and `:internal` separates a hop inside one member. |

The references shrink to `EndToEndId` and the occurrence in the message, since `MsgId`, `InstrId` and `TxId` may
change in a resend. A program that writes one UETR for all transactions gets conflicts, not merged payments.

## Payments from before the upgrade

The id of 0.3.0 is the first former record, so an unchanged file finds its payments, and a corrected one conflicts.
On an upgraded network this costs two lookups for each transaction with a UETR. Skipping dates after the upgrade was
rejected: a corrected message may have a later date.

A resend under a new `MsgId` cannot be found: the stored tag hashes the UETR together with the old `MsgId`.

| option | result |
| --- | --- |
| Derive the content tag under every earlier id tag of the date | Designed, and rejected in review: one MAC for each earlier payment and new payment, and it refuses distinct payments with equal content. |
| Refuse UETR payments on such a date | Stops a member for the day of its upgrade. |
| Mark them `earlier_release` | Chosen. |

The same mark is on each repetition of a payment of 0.2.0 or earlier, whose tag has neither references nor the fields
of its parties. A 409 would have made an unchanged file fail after the upgrade.

No timer or stored state came or went.
