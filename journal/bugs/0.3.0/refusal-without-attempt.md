# A refusal without an attempt was overturned once its reason had ended

**Found by** the author of [the fix of F42](refused-payment-accepted-later.md), from reading.

**Symptom.** A request was refused as `date_outside_window`, `policy_changed` or `totals_not_fixed`. A delayed copy was accepted after the window had
moved, the currency had returned, or the totals were fixed.

**Cause.** The gateway decided these refusals alone, and stored nothing. A recorded refusal was also forgotten when other content took its id and was refused too.

**Fix.** Every refusal whose reason can end gets a ledger position, so that the rule of `as_of` covers it.

| refusal | its position |
| --- | --- |
| a payment outside the window | Its own: it is ordered, and the ledger bars it. |
| a payment that a new policy does not permit | That of a placeholder with its tags. Placeholders are submitted alone, so their batch needs no deal. |
| an early statement | Its `as_of`. The refusal waits until the ledger has passed that position, if need be with a placeholder. The totals are then fixed above it, and every copy is early. |

A barred transaction has a second index row under its content tag. A batch of placeholders gets no report, so in my first version it stayed open until the
acceptance timeout. Under the revised rules the ledger now closes a wholly barred batch in the next block.

An early statement without `as_of` has `"final": false` instead. Release 0.2.0 told clients to send the same bytes again once the totals are fixed. A recorded
refusal would refuse those for good, and the member would fail the day with `missing_statement`. Ordering the statement itself would also publish its currency
before every member owes one.

**Tests.** Both tests in `final_refusals.rs`, and `refusal_of_an_early_statement_outlasts_its_reason_unless_it_is_not_final`, failed with the fix disabled.

**Cost.** These refusals take two blocks and a position, and the date and currency of a payment outside the window become public. Over plain HTTP such a payment
needs `as_of` for a new attempt. A placeholder pauses its process's other submissions for up to two blocks.

A model tester of this fix found that a key rotation hid the refusal of a payment whose id other content had used since. It is now looked up under every key;
`refusal_outlasts_other_content_and_a_key_rotation` failed without that. The tester also showed that a 422 for a currency is not recorded. It is a validation error and no refusal.

## An early statement without `as_of`

A model tester showed that a delayed copy of such a request was accepted after its refusal. It could also replace a later statement of a client that had waited for every result.

A placeholder now records the keyed tag of the refused balances. After the totals are fixed, a request with them gets 503 if its connection precedes the latest refusal, and stays refused if it would replace
a revision. `refusal_of_an_early_statement_without_as_of_is_final` and `early_statement_on_a_later_connection_is_admitted_unless_it_would_replace_a_revision` failed before the fix.
`refusal_of_an_early_statement_outlasts_its_reason_unless_it_is_not_final` expected the copy to be accepted, and now expects its rejection. The first refusal costs a ledger position.

A copy that a TLS-terminating proxy sends on a new connection still becomes the *first* revision. It equals the resubmission that release 0.2.0 prescribes. Refusing both would fail the day of
every program that follows those documents, while accepting both files the member's own only balances. So `"final": false` stays. See
`known_issue_early_statement_without_as_of_that_a_proxy_sends_on_a_new_connection_is_refused`.

**Finds of a model tester of that fix.** The lasting refusal kept true balances that were once early from correcting a statement, so the day failed in plain use. That rule is removed, and
`early_statement_on_a_later_connection_is_admitted_also_as_a_correction` now expects the opposite for a correction. A copy of a repeated early request also passed after a takeover on an idle ledger;
it now gets 503 (`copy_of_a_repeated_early_statement_is_rejected_after_a_restart_on_an_idle_ledger`). Both tests failed before.
