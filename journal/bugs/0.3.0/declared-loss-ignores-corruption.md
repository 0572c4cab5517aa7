# A declared loss stranded payments without `--force` (C2)

**Found by** a model tester of the vault, from reading, and shown by one of the core.

**Symptom.** With unrepaired corruption in 2 firms, the ledger let 2 further firms be declared lost. 85 of 300 payments kept 3 holders.

**Cause.** The guard subtracted one holder for all corruption and missing seats together, and none for the missing seats of unclosed batches.

**Fix.** A firm with corruption counts like one with a loss, and the missing seats of unsettled batches count too.

**Tests**, seen to fail under the earlier rules: `declaration_of_a_loss_counts_*`. The script exits with 0: the second declaration is refused.

**Cost.** A declaration can have to wait for a repair.
