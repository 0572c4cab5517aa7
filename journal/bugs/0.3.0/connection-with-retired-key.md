# A command failed as the first firm retired

**Found by** a model tester of the operator's commands, in 1 of 112 commands on a local cluster.

**Symptom.** After `firm remove f01`, a command with `--cluster` said that a key "is no firm's operator key".

**Cause.** A session connected with its first key. It skipped the key of a retired firm only if that was not the first.

**Fix.** A local cluster lists its leaving firms last, so no retirement that is under way ends a command's connection. A session connects with the first key whose
firm is not retired, and connects again if the ledger then shows that firm's retirement.
A model tester of that fix made `auditor add --wait` hang with several `--config` files whose first firm was leaving, so the session itself now prefers an active firm.

**Tests.** `session_connects_with_the_key_of_a_firm_that_is_not_leaving`, `local_cluster_connects_with_the_key_of_a_firm_that_is_not_leaving`, and a further command in `certificates_and_shares_outlive_a_firm`, fail without it.

**Cost.** None.
