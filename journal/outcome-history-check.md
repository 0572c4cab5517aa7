# The history check of outcomes

`every_request_has_one_outcome_under_delays_and_gateway_faults` sends a member's payments, statements and advices to its three gateway processes. Each request is also delivered after a
random delay, and again at the end. Meanwhile auditors stop, the policy drops and regains a currency, and the processes are killed, paused, reverted, removed, added and restored.

It checks that all copies of a request have one outcome, that each advice has one receipt among two keys, that no statement has a higher revision than its correction, and that the listing
has exactly the accepted payments. With the rule of `as_of` disabled, it found a payment that was both refused and accepted.

Each fault waits for accepted requests of every kind, not for a time, so that a slow machine checks as much. The logs are reverted only while no advice is undecided: `restore-advices` is only as
complete as the member's records.

## The testers' scripts

The 18 scripts of the retry faults, both Python history checks and the 4 scripts of the later finds ran on a development build with these fixes, at a load average of up to 460.
The advice check had no violation in 600 advices and 5,780 requests. Four scripts exited with 0 only in a second run:

| script | first run |
| --- | --- |
| `compact_advice_retry_after_downtime.py`, `compact_creation_times_out.py` | The ledger did not reach the height of the set-up in time. |
| `repro_stale_advices_file_at_upgrade.py` | An auditor was not ready 60 s after the upgrade. Its log was not kept. |
| `outcome_history.py` | It counted 555 violations for 555 accepted payments. Those that I read differ only in `"reaudits": {"incomplete": true}`, which fits one lookup without a proof of recency. |
