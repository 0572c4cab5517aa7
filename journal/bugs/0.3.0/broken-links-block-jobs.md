# Broken links between auditors stopped all jobs (F46)

**Found by** a model tester of the vault.

**Symptom.** With two broken links and one empty disk among 12 firms, the repair, re-audits and all checkpoints never finished.

**Cause.** Any 4 dealers of some rows included one end of a broken link, whose peer then had no mask and sent no value. A retry
omitted at most one firm, and never left 4 holders. The ledger had no notion of a fault without a faulty auditor.

**Fix.** Auditors post their missing connections at the start of each job. Plans exclude a vertex cover of the broken links from
the seats, and retries omit it as holders. The existing tag check with candidates protects those moves. One liar can report links
to get honest holders omitted, so with 4 participants a conflicting candidate fails the row instead of moving it with a mark.

[Tunnels](no-four-connected-holders.md) came later. The cover now applies only to links without one.

**Tests.** `reshare::outages::row_is_repaired_if_four_of_its_holders_reach_each_other`,
`reaudit::outages::jobs_finish_with_broken_links_and_lost_disks` and `jobs_finish_while_three_of_ten_firms_reach_only_the_ledger`
fail under the earlier rules. `member_and_one_liar_that_breaks_links_change_no_payment` covers the liar, and
`jobs_finish_with_five_random_broken_links_among_twelve_firms` passed 25 seeds.

**Script.** `repro_broken_links_block_repair.py` exits with 0, also with `--one-link`.

**Cost.** One more post from each auditor in each job while it lacks any connection. A row that is left with 4 holders waits 30 s.
