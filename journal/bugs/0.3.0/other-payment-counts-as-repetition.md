# Another payment under one id got the first one's verdict (K3)

**Found by** reading, and shown by a model tester of the input formats with `formats/repro_k3_retries.py`.

**Symptom.** A payment with a listed party in `address_lines` got the `pass` of an earlier one with its id. So did one whose parties had moved between fields.

**Cause.** The content tag covered the exact keys, without their fields and without address lines.

**Fix.** It covers a digest of the normalized values of each field, which does not depend on variant keys. The earlier tag is compared too, so old payments
remain repetitions of themselves.

**Test.** `payment_that_differs_in_any_screened_field_conflicts` failed with the fix disabled. The script passes.

**Cost.** Each party is normalized and hashed a second time; not measured.

## Payments of earlier releases

Their tags cover no address line, but a commitment of release 0.2.0 has the keys of each. A first fix opened it only for a listed line, since it created an advice for that, which after pruning takes
one certificate for each payment. A reviewer rejected that cost as a reason.

**Fix.** The gateway opens the commitment for every such repetition. It needs only the batch's leaves, which any one ledger node has, and after pruning the segment. Under a policy of 0.1.0, or with a
lost key, a commitment that does not open proves nothing, so only a listed line conflicts. The commands no longer prefer a former record that matches only the tag.

**Tests.** `payment_of_an_earlier_release_conflicts_with_other_address_lines` failed without the fix. It runs real processes, also in a stall, and replaces an expected failure of the simulator, which does
not run this part of the gateway. `repetition_with_a_listed_party_in_its_address_lines_conflicts` covers both releases. On a real upgrade, 318 random files still repeated themselves.

**Cost.** On an upgraded network each payment's id is tagged and looked up twice; not measured. Repeating 3,000 earlier payments at a round trip of 50 ms took 1.8 to 4.4 s after the upgrade, pruning, the loss of
the disk and in a stall, and their first submission 2.1 to 2.4 s. Without any ledger node, a repetition with address lines gets 503. One without lines gets its result if the leaves do not arrive within 10 s, or 1 s
at a gateway that is not ready: all of its parties were screened, and a 503 would stop every repeated file in an outage.

**No fix.** Release 0.2.0 stored equal bytes everywhere for two payments that differ only in the UETR, under `ship_to`, or by a move between fields that keeps the order of the keys. So did 0.1.0 for address lines.
A network that accepted A and one that accepted B therefore have one state, and B must be a conflict in the first and a repetition in the second. Binding the first variant that arrives after the upgrade would
refuse the true repetition whenever the other came first. See `known_issue_payment_of_an_earlier_release_conflicts_with_one_of_two_uetrs`
and `known_issue_payment_of_an_earlier_release_conflicts_with_its_party_in_another_field`.

A true repetition keeps its `pass` even if only this release's keys would match a party. That verdict is final.
