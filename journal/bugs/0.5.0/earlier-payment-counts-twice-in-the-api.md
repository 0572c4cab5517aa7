# The API did not recognize a message that 0.3.0 accepted (P3, N12, N20, N21)

**Found by** a model tester of the operator's tools; N12, N20 and N21 by a model's review of what 0.4.0 admitted.

**How it showed.** A pacs.008 with a UETR was accepted a second time after `validate --output json`. An unchanged one with the
address line `Hauptstrasse 12` got "other content", whose remedy pays twice. A void by the UETR's id said `voided` while the payment counted.

**Cause.** Only the commands restored the earlier reading of a message. JSON had no former fields, the submission of XML looked up
only ids that had changed, and advices, lookups and voids looked up none.

**Fix.** `PaymentRecord` has `former_fields`, which `validate` prints in JSON too and the API derives for XML. One function,
`compat::restore_items` of curlew-http, precedes submissions, lookups, voids and advices. It replaces a record by its 0.3.0 form if the index has
that payment with equal content. It replaced the check that only submissions had. Three cases stay conflicts, since no stored value decides them:

- An id of 0.2.0 or earlier. Its tag has no references, and several transactions can share the id and the content.
- An address line that 0.3.0 did not read, if it is listed. Restoring would give a listed party the earlier `pass`.
- A void of a bare UETR id that has no payment (N12). The id is voided all the same, so a pending attempt ends.

**Options.** Comparing an earlier position without `address_words` inside the gateway needs no new field, but does not find a changed id.
A conflict for every earlier id was simpler, and left a member without the result or the advice of its payment.

**Cost.** Nothing is looked up on a network that began with 0.4.0 or later. On an older one, each transaction with former fields is encoded and
decoded once more, and a void of an unused UETR id is always a problem. A gateway of 0.4.0 refuses the new field. Not measured.

**Open.** N20: a resend under another `MsgId` has neither the id tag nor the reference tag of the earlier payment. N21: the commands, and the API
for payments of 0.2.0 or earlier, still take a payment that differs only in what was not stored for a repetition. Each has a `known_issue_` test.

**Tests.** `upgrade::api_identity`. They were written with the fix; the two scripts show the bug on 0.4.0.
