# Another payment under one id got the first one's verdict (K3)

**Found by** reading, and shown by a model tester of the input formats with `formats/repro_k3_retries.py`.

**Symptom.** A payment with a listed party in `address_lines` got the `pass` of an earlier one with its id. So did one whose parties had moved between fields.

**Cause.** The content tag covered the exact keys, without their fields and without address lines.

**Fix.** It covers a digest of the normalized values of each field, which does not depend on variant keys. The earlier tag is compared too, so old payments
remain repetitions of themselves.

**Test.** `payment_that_differs_in_any_screened_field_conflicts` failed with the fix disabled. The script passes.

**Cost.** Each party is normalized and hashed a second time; not measured.

**Still open.** The tag of a payment from an earlier release cannot show these differences. See `known_issue_payment_of_an_earlier_release_conflicts_with_other_address_lines`.
