# Checkpoints aborted repeatedly after two auditors' corruption

**Found by** a model's sweep of the simulator: seed 92957 with `--replicas` at 289a214. Promise: D3.

**Symptom.** Two auditors get corrupt rows in overlapping ranges at 8 s, and nobody lies. The checkpoint of those rows starts at 17 s, and finishes at 77 s after about a dozen failed attempts.

**Cause.** Traced at 76d13e92. Checkpoints ignored the corruption that the ledger had recorded.

1. The other holders count a corrupt share in their quorums, so the runs disagree. With two such auditors no single firm explains that, and the retries exclude all 11 firms in turn.
2. The repairs need a write lock on those rows. A checkpoint keeps its read lock for 4 attempts, and then releases it for one block after each.
3. Re-audits of the same rows take their locks before ordinary repairs. The first repair therefore ran only at 52 s, as a starved campaign.

**Fix.** Once the runs have disagreed without a sole suspect, or twice, the checkpoint requests the part of each corruption repair that lies in its inputs, and waits for it.
Those jobs go before re-audits. Each selects the rows of the ordinary repair, for one auditor at a time, so no further holder counts as lost. An auditor gets one request for each checkpoint and base,
however often it reports. The rule applies only under the revised rules.

Excluding the corrupt auditors as dealers was rejected: that works for at most 2 firms, and only while 7 others remain.

| case, in virtual time | before | after |
| --- | --- | --- |
| seed 92957, with the same attempts up to the first `Runs` abort | done at 77 s | done at 37 s, after 1 failed attempt |
| 2 corrupt auditors, links of up to 60 ms and a re-audit; 20 seeds | 8 to 10 failed or running attempts, 38 to 46 s | 2, and 19 to 27 s |
| 2 corrupt auditors on fast links; 20 seeds | 5 failed attempts | 1 |
| the same, and one of them lies in jobs; 100 runs | up to 32 s | up to 30 s |
| the same, and a third auditor is down; 20 seeds | 41 to 44 s | 40 to 42 s |

In the last case some rows have 4 holders, and wait the documented 30 s for a fifth.

**Tests.** `checkpoint::corruption`. Its four `corruption_at_*` tests fail without the fix.

**Cost.** A checkpoint that fails because of a liar also waits for these repairs if corruption of its inputs is on record. A repair that cannot finish delays it by up to 60 s, and no further one is requested then.
