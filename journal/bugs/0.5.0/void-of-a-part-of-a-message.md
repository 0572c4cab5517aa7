# `void` of a part of a bulk message voided nothing, or another id (K22)

**Found by** a review by a model of the fix of P2.

**Cause.** Transactions with one `EndToEndId` and no UETR are numbered in the order of their file. Release 0.4.0 derives the same ids, so they cannot change.

**Fix.** `void` and `lookup` first look each such row up with its content. For a row without a match they find the used numbers of its series, and compare it with each that no other row has matched.

**Options.** The gateway could search for every route, but it sees one request and not the file: of two equal transactions in different requests, the one that never arrived would take the other's payment and stay unvoided.

**Cost.** One more lookup for each row without a UETR, and up to 4,096 for a file with an unknown row. The search is bounded, as the manual says; beyond the bounds a row keeps its id.
An id that was voided while pending has no content, so a repeated void of a part goes on to an equal transaction, if the message has one. `submit` of a part still conflicts.

**Tests.** `voids::void_of_a_part_of_a_bulk_message_voids_that_part` and `…_confirms_no_other_id`.
