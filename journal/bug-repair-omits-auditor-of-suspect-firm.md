# `JustifiedBlame` rejects a repair that omits a suspect's whole firm (open)

**Found by** a model's sweep of the simulator at `2d72e10`: seed 60848 fails with "a plan omits AuditorId(4) without a fault or a liar", and with no other violation.

**Cause,** from the trace and the code; no scenario confirms it. Auditors 4 and 5 are of one firm. Auditor 5 crashes during a refresh, becomes a suspect, and restarts
just before a failed checkpoint requests a repair. `Resharing::request_repair` makes the first attempt exclude a responsive suspect's firm, and so
auditor 4 too. The simulator's `check_omissions` excuses only an auditor that had a fault itself.

**Proposed fix, not attempted.** The exclusion by firm is deliberate, so the check is probably what is wrong: it should also excuse an auditor whose firm has a disturbed
suspect. `check_unverified_row` must keep its condition. Otherwise, `request_repair` could exclude only the suspect, but the firm's other auditor could then delay the repair.

**Test.** None. Four scripted variants of crashes and disk losses during a refresh did not produce the omission.
