# Holders that restarted without the ledger gave no verdict (F47)

**Found by** a model tester of finality, with `finality/repro_no_verdict_after_restart_without_ledger.py`.

**Symptom.** An accepted payment stayed `pending` for the whole ledger outage, although its holders reached each other and the gateway.

**Cause.** The beacon key was only in an auditor's memory, so it could not verify the acceptance that the gateway relayed.

**Fix.** The gateway sends the key's certificate with the acceptance. The auditor verifies it against the genesis, with one failed attempt for
each batch. A copy on the auditor's disk would have been one more file that can be missing.

**Test.** `holders_that_restart_without_the_ledger_give_the_verdict`, which failed with the fix disabled. The script has the verdict after 4 s, also with `--partition`.

**Cost.** One more frame for each relayed acceptance.
