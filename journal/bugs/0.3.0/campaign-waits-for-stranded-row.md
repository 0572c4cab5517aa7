# After a write-off, one absent auditor kept every campaign from ending

**Found by** a model tester of the operator's tools.

**Symptom.** About 22 payments had 3 holders and were written off. After an auditor was admitted and never started, its removal, a replacement, a loss repair and a
refresh were all unfinished after 70 s. `job_faults` was empty.

**Cause.** A row with 3 claims was retried while any firm had an absent auditor, which could be its fourth holder. The status named absent auditors only from 4 firms on.

**Fix.** Under the revised rules, a job does not wait because of a written-off row, nor a drain because of one that its running leavers do not claim.
`job_faults` names the suspended auditors whenever a campaign has rows that await a retry.

Any other row with 3 claims still waits, since the absent auditor may hold it. So does one whose write-off preceded the upgrade. Starting that auditor, or declaring it lost, ends the wait.

**Tests.** `refresh_waits_for_no_absent_auditor_because_of_a_written_off_payment`, `drain_waits_for_an_absent_auditor_only_if_the_leaver_holds_the_row` and
`status_names_a_single_absent_auditor_that_blocks_a_campaign` fail without it.

**Cost.** None.
