# One party can fill the ledger's disks (K10)

**Found by** a model's review of the acceptance.

**Cause.** A ledger node admits 8 to 32 MiB/s from each peer, and blocks keep an entry for 7 days whether or not it has an effect.

**Fix for operators.** Each ledger node admits 512 MiB from an operator, and then 32 MiB an hour: 1.25 GiB on the first day, in place
of 2.6 TiB. The count is in memory. `operator_submits_about_80_of_the_largest_policies_a_day` checks it; I ran it only with the fix, and not on processes.

**Cost.** After 32 uploads of the largest policy, an operator gets two an hour.

## Auditors, members and ledger nodes

The first author argued that a rate limit cannot help, because a quota above the peak counts 12 times, and a Byzantine proposer passes no admission. A model that wrote none
of that refuted both in part.

| option | result |
| --- | --- |
| a daily quota at admission | An honest member sends each entry to every node and an attacker need not, so the attacker gets 12 quotas. |
| charge authors in the replicated state | A Byzantine node could replay an honest author's signed entries and exhaust its quota. |
| **each node charges for what it proposes, forwards or votes for** | Chosen. An honest broadcast is charged at one node, so each needs only a twelfth of the quota. No format or ledger rule changes. |

**Tests.** The tests of `curlew-ordering`'s `quotas` run a day of 12 mempools. Those for a client, an origin and a proposer fail with an unlimited rate. The first replaces the
expected failure at admission, and applies its bound of 110 GB a day to all nodes together instead of one. Two more check that an honest member, auditor and origin lose nothing.
`voters_reject_the_blocks_of_a_proposer_beyond_its_quota` runs on consensus processes with a small burst; I ran it only with the fix. I did not flood a whole cluster, which takes 16 GiB on each node.

**Cost.** A member that exceeds about 13,000 payments a second for hours is throttled; the busiest of the benchmark sends about 5,000 at the peak. An overload in which blocks leave
entries out charges them at every node. An auditor's job posts are limited to 85 KiB/s after 1.3 GiB; I estimate 16 KB/s for the fastest measured resharing.

**What remains.** A quota above the peak is still large: a client can add 650 GB in the 7 days of the block retention instead of 60 TB, and a ledger node 2.4 TB. No smaller bound holds for a
member, whose payments are what the disks are for. A restart of a node refills its buckets.

`week_of_flooding_adds_at_most_the_documented_bytes` checks both figures.

**No further fix for a member.** A payment's content is secret, so a member that floods the ledger with valid payments is the same execution as a busy honest one. The brief does not limit one member's part
of the peak, so a rule that admits the second admits the first. An auditor's or a ledger node's quota could be lower, but any one member keeps the total at that order. No promise bounds the space of blocks.
