# Two waiting commands of one firm uploaded their policies without end

**Found by** a model tester of the fixes, with `repro_roster_commands.py --case upload`.

**Symptom.** A ledger node's archive grew by 7 to 10 MB in 30 s.

**Cause.** The ledger keeps one upload for each firm, and each command repeated its missing one every 5 s.

**Fix.** Once the ledger lists the change as pending, a command repeats its upload only when the change has a quorum.

**Test.** `waiting_command_uploads_its_policy_once`. Its new case was not run without the fix.

**Cost.** A change whose upload was replaced can pass up to 5 s after its quorum.
