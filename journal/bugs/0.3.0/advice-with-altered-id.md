# An advice verified with an altered `payment_id`

**Found by** the documents, which admitted it, and shown on processes by a model that checked their limits.

**Symptom.** An advice got its receipt with another `payment_id`, or with a party repeated in a further field.

**Cause.** The commitment covered only the shares, and no share has the id or the field of a party.

| option | result |
| --- | --- |
| Put the id into the shares. | Every holder would store it, and every stored row would change its format. |
| Let the sender's gateway sign the id. | The advice gets a new field or a longer `opening`, which the Rust client or the schema of 0.2.0 rejects. A stolen former key forges it. |
| Add a salted hash to the Merkle tree of the shares. | Chosen. Seat 1 had the shortest path, and gets the hash as a further sibling. The opening keeps its length. |

An opening with the version byte of 0.2.0 gives another root, so nobody can strip the binding.

**Test.** `advice_with_another_payment_id_is_a_mismatch`, on processes, failed before the fix. The regression vector keeps the commitment of 0.2.0 as one that must still open.
`variant_keys_do_not_change_a_commitment_under_a_version_1_policy` now compares commitments of that format, since one of its two payments has no party fields.

**Cost.** 32 bytes more for each payment's deals. Commitments feed the beacon, so every simulator seed has another run.

## Payments of earlier releases

Their advices still verify with any id, and no receiver can do better. The id entered their ledger record and their opening only through a PRF under the sender's key. Without that key, an advice whose id was
changed from `a` to `b` is indistinguishable from the true advice of a payment `b`, which must verify. Asking the sender would show it the verification, and fail once it has left.
A receipt names no id. See `known_issue_advice_of_an_earlier_release_with_another_payment_id_is_a_mismatch`.

A model tester of this fix showed that an advice also verified with invented `message_references`. That is now a mismatch, and the same test failed without the check.
