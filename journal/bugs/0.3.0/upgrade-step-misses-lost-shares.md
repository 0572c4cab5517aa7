# The upgrade's remedy for unnoticed losses could do nothing

**Found by** a model tester of the operator's tools.

**Symptom.** Under 0.2.0 the firms re-audited `sanctions`, and one auditor's partition was then rolled back. After the upgrade, the `reaudit` that the changelog advised
printed all verdicts and repaired nothing. `holders` said 7, and after three further lost disks 100 payments had 3 holders.

**Cause.** A re-audit evaluates no position twice under one rule and version, and the upgrade need not change the version.

**Fix.** The remedy is now `curlew refresh`, as a numbered step for every network. A refresh moves each row that its holders claim, whatever the ledger counts.

| rejected on paper | reason |
| --- | --- |
| A repair of missing seats at the upgrade | Holders select its rows by the recorded acknowledgements and losses, so they would select none. |
| A refresh that the upgrade starts by itself | It would start while auditors are still down, and move rows from 4 or 5 holders, which can mark them `unverified`. |

**Test.** `refresh_restores_lost_shares_of_reaudited_payments` (upgrade) reads the vaults: the shares are missing after the former remedy, and present after the refresh.
The tester's script passed with the new step, with and without a refresh under 0.2.0 (one run each).

**Cost.** One refresh. A network that omits the step keeps such losses until its next scheduled one.
