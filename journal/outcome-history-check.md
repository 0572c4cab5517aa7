# The history check of outcomes

`every_request_has_one_outcome_under_delays_and_gateway_faults` sends a member's payments, statements and advices to its three gateway processes. Each request is also delivered after a
random delay, and again at the end. Meanwhile auditors stop, the policy drops and regains a currency, and the processes are killed, paused, reverted, removed, added and restored.

It checks that all copies of a request have one outcome, that each advice has one receipt among two keys, that no statement has a higher revision than its correction, and that the listing
has exactly the accepted payments. With the rule of `as_of` disabled, it found a payment that was both refused and accepted.

Each fault waits for accepted requests of every kind, not for a time, so that a slow machine checks as much. The logs are reverted only while no advice is undecided: `restore-advices` is only as
complete as the member's records.
