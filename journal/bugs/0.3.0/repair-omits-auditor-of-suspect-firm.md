# A repair omitted a suspect's whole firm

**Found by** a model's sweep of the simulator at `2d72e10`: seed 60848 fails with "a plan omits AuditorId(4) without a fault or a liar", and with no other violation.

**Cause.** Auditors 4 and 5 are of one firm. Auditor 5 crashes during a refresh, becomes a suspect, and restarts
just before a failed checkpoint requests a repair. `Resharing::request_repair` made the first attempt exclude a responsive suspect's firm, and so
auditor 4 too. The simulator's `check_omissions` excuses only an auditor that had a fault itself.

The check was first suspected, but it is right. Nothing had named auditor 4, and without it a row with 5 holders has too few and needs another attempt.

**Fix.** Under the revised rules, the first attempt omits only that firm's suspects. The check is unchanged.

**Test.** `repair_for_a_checkpoint_that_lacks_a_suspect_omits_no_other_auditor_of_its_firm` needed 2 attempts before. The seed passes at `05866955` with only this change.

**Cost.** A second lying auditor of that firm can delay the repair by one attempt, after which the firm is excluded as before.
