# A payment with a reused `MsgId` was never audited (F43)

**Found by** the model that wrote [the payment ids](iso20022-payment-ids.md).

**How it showed.** Two files with one `MsgId`, `EndToEndId` and content, and different UETRs, got one position. On an upgraded network, so did `PAY` with `28/1` and `PAY/28` with `1`.

**Cause.** Nothing that the gateway stored depended on the other references.

**Fix.** The reader sends `MsgId`, `InstrId`, `TxId` and `UETR` as `message_references`. They determine the last 6 bytes of the content tag, and the other content alone determines the first 10. Two payments with references must have equal tags. A payment without them is compared by its content, so an API client, an earlier `submit` and an advice need none. Another UETR is a conflict that names the line, as it is within a file and for another amount. A former record has references that no current one has, so it matches only a payment of an earlier client, and the two splits at a slash are both accepted.

Adding the UETR to every id was rejected again. Programs that look up `MsgId/EndToEndId` would break, and an earlier `submit` would get every payment accepted twice.

**Tests.** `earlier_payments_keep_their_ids_and_advices_and_new_ones_are_distinct` has both cases, which were expected failures. That of the UETR demanded two ids, and now demands the conflict on real processes. It and `concurrent_requests_conflict_only_if_both_have_other_message_references` failed with the references ignored.

**Cost.** A new optional field and column, and two more hashes for each such payment. The keyed comparison of content has 80 bits instead of 128.

**Open.** A payment that an earlier release accepted has no references, so the stored state is equal whether a later file repeats it or reuses its id. See `known_issue_payment_of_an_earlier_release_conflicts_with_one_of_two_uetrs`.
