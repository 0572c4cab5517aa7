# The Python example skipped a void and a check (P33)

**Found by** a model tester of this round's fixes. At a gateway of 0.4.0, a failed payment was not voided and counted. With any gateway, a wrong opening balance was filed.

**Cause.** The client sent whole payments to a process that takes only ids, and the example took every problem of a void for a conflict. It also tested `matches_previous_closing` for `false`, which the gateway omits.

**Fix.** After `malformed-request`, `void_payments` and `look_up_payments` do what the commands do: they look up the ids, compare the accepted payments by a submission, and send the ids without a conflict.
The example keeps its decision to void unless the payment is invalid or conflicts, and tests `differs_from_previous_closing`.

**Options.** Sending the id without the comparison would void another payment with that id.

**Cost.** Three more requests, only at a process of 0.4.0.

**Tests.** `test_process_that_takes_only_ids_gets_those_without_a_conflict`, `test_failed_void_is_repeated_unless_its_payment_cannot_count` and `test_nothing_is_filed_with_another_opening_balance` in `clients/python/tests`.
