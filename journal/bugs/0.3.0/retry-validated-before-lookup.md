# The repetition of an accepted payment was invalid (F11)

**Found by** model testers of the gateway, the rules and the upgrade.

**Symptom.** After the policy dropped a currency, or after the upgrade if a party was `NOTPROVIDED`, a repeated request got 422 and its whole file failed.

**Cause.** The API and `submit` applied the checks for new payments before they looked up the id.

**Fix.** The API passes such an error on with the payment, and the owner of its shard reports it only if the payment repeats no attempt. `submit` looks up
the ids of the rows that fail only these checks, and still sends nothing if one is unknown.

**Test.** `resubmission_has_the_same_results_without_its_currency_and_with_a_starting_gateway` failed with the command's lookup disabled.
`resubmission_after_currency_removal.py`, `retry_rejected_after_currency_removal.py` and `repro_placeholder_payment_after_upgrade.py` pass.

**Cost.** A file with such rows is read twice more, and a hash of each of their ids stays in memory.
