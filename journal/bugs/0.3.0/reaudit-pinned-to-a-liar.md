# A re-audit never finished, because each move gave the liar a seat again

**Found by** a model's sweep of the simulator: seed 140517 with `--pruning` failed `JobsFinish` at 0fe777d6.

**Symptom.** With 8 firms and one auditor that tampers with messages, 6 evaluations still aborted after 900 s. Over 200 campaigns moved
a few rows each, from the 60th second always to the same 7 auditors.

**Cause.** After an aborted tag check, [jobs return to the receivers that last completed one](two-liars-among-five-holders.md). Only another job
with tag checks ended that preference, and it had no expiry. If the aborted rows then moved without a check, from 6 holders, it stayed for good.
It precedes the fault table and took the only spare firm, so the liar kept its seat although the table ranked it first. No release has the mistake.

**Fix.** The preference expires 10 minutes after the last tag check, like all other evidence. The first attempt of a re-audit's request ignores it,
so a re-audit does not wait for that. A retry still follows it, since the first attempt may have had an aborted check.

**Tests.** `reaudit_excludes_a_liar_after_an_aborted_tag_check` and `exclusion_after_an_aborted_tag_check_expires` build that state with scripted
faults, and both failed before. The seed now ends after 58 s of virtual time. The fix was not tested on real processes, and no tester followed.

**Cost.** One more field in the ledger's state. A re-audit's move from 4 or 5 holders can take one more attempt.
