# One party can fill the ledger's disks (K10)

**Found by** a model's review of the acceptance.

**Cause.** A ledger node admits 8 to 32 MiB/s from each peer, and blocks keep an entry for 7 days whether or not it has an effect.

**Fix, for operators only.** Each ledger node admits 512 MiB from an operator, and then 32 MiB an hour: 1.25 GiB on the first day, in place
of 2.6 TiB. The count is in memory. `operator_submits_about_80_of_the_largest_policies_a_day` checks it; I ran it only with the fix, and not on processes.

**Cost.** After 32 uploads of the largest policy, an operator gets two an hour.

**Open** for auditors, members and ledger nodes; see `known_issue_auditor_cannot_fill_the_disks_of_ledger_nodes`. A rate limit cannot fix those.
One member may send the whole peak, which is over 1.28 MB/s, or 774 GB in 7 days. A quota above that, at each of 12 nodes, bounds no
real disk. A Byzantine proposer passes no admission at all. A fix must charge each author for its ordered entries without an effect, in the replicated
state, and have voters reject a block that exceeds the charge. That changes the validity of blocks, and I had no time to build it.
