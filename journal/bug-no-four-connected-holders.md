# Three broken links and one empty disk stop a repair (F46, open)

**Found by** a model tester of the fixes, with `repro_three_links_block_checkpoints.py`.

**Symptom.** Among 10 firms, 18 of 2,000 payments stayed at 6 holders, and no checkpoint completed.

**Cause.** If a row's 6 holders are the ends of 3 disjoint broken links, every vertex cover leaves 3. A move needs 4 dealers
that send masks to each other.

**Fix.** None was attempted. No choice of cover helps: the masks need a relay through a third auditor, which is a new encrypted transport.

A relay is also needed if no 7 firms all reach each other. With 7 firms and one broken link, no checkpoint completes in the simulator.
A refresh there leaves the row with 6 holders, and missing-seat repairs then move it every 7 s without restoring the seventh.

**Tests.** `known_issue_row_is_repaired_although_no_four_of_its_holders_reach_each_other` and
`known_issue_checkpoint_completes_with_one_broken_link_among_seven_firms` fail as expected after 120 s of virtual time.
The script was not rerun.
