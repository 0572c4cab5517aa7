# A converted ISO 20022 payment was accepted again after the upgrade

**Found by** a model tester of the fixes, with `repro_converted_file_accepted_twice.py`.

**How it showed.** `validate` and `submit` of its output, repeated after the upgrade, gave a payment with a `/` in its `MsgId` a second position.

**Cause.** Only the XML reader knew the [former records](former-record-differs.md), and the conversion dropped them.

**Fix.** `validate` writes their differing fields to the column `former_fields`, which the CSV reader applies. Each field has its current value too, so a copied row with another id is a new payment.
Decoding the former id from the new one was rejected: a long id ends with a hash, and the former members, encoding and address lines are not in it.

The conversion of release 0.2.0 also split a listed value at `;` or `|`. That form is now a former record as well.

**Test.** `converted_payment_with_an_escaped_id_keeps_its_position` was an expected failure. The script exits with 0.

**Cost.** One more column in a file that has such a payment.
