# Another payment under one id got the first one's verdict (K3)

**Found by** reading, and shown by a model tester of the input formats with `formats/repro_k3_retries.py`.

**Symptom.** A payment with a listed party in `address_lines` got the `pass` of an earlier one with its id. So did one whose parties had moved between fields.

**Cause.** The content tag covered the exact keys, without their fields and without address lines.

**Fix.** It covers a digest of the normalized values of each field, which does not depend on variant keys. The earlier tag is compared too, so old payments
remain repetitions of themselves.

**Test.** `payment_that_differs_in_any_screened_field_conflicts` failed with the fix disabled. The script passes.

**Cost.** Each party is normalized and hashed a second time; not measured.

## Payments of earlier releases

Their tags cannot show these differences, but the gateway can screen a repetition's address lines itself. If one is listed, under the payment's policy or the present one, and the
stored verdict is no `fail`, the repetition must open the ordered commitment. Under a policy of 0.1.0 no address line was screened, so a listed one always conflicts.
`repetition_with_a_listed_party_in_its_address_lines_conflicts` uses the fixtures of both releases, and failed with the fix disabled. Such a repetition needs a ledger node, and on an
upgraded network each payment with address lines is tagged and looked up twice.

**Still open.** A move between fields that keeps the order of the keys changes neither the tag nor the commitment, so nothing can show it; the same keys were screened. A difference in unlisted
address lines shows only in the commitment. I did not open that for every repetition: each would need a ledger node, and after pruning a certificate, so a repeated file would time out or fail in a
stall. The verdict is right in both cases, but a re-audit screens the first payment's lines. See `known_issue_payment_of_an_earlier_release_conflicts_with_other_address_lines`.

A true repetition keeps its `pass` even if only this release's keys would match a party. That verdict is final.
