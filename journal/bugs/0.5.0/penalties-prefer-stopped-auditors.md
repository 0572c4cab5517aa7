# Penalties and skipped leaders stopped a working network (P8)

**Found by** a model tester of the main path, and one that ran the leads of a model's review. With 3 penalized auditors and 2 stopped firms of 10, all 300 payments were refused. With 7 firms,
2 skipped leaders and 2 stopped firms, no batch expired.

**Cause.** The header has one list of suspended auditors, and the draw fills its vacancies from it by index. An expiry needs 4 proposers, and the skips left 3.

**Fix.** From protocol version 5 on, `suspension/readmission.rs` ends an exclusion when payments need the node. The draw is unchanged, so gateways of 0.4.0 still compute it.

- A block that orders a batch with fewer than 7 eligible firms ends the penalties of reachable auditors, and leaves lagging ones out of the header's list.
- The same kind without a stopped node: 7 eligible firms of which 2 withhold acknowledgements store nothing, so there is no evidence against them. A refusal without any acceptance since its ordering ends the earlier penalties.
- With 3 stale penalties, the limit let no real liar be accused. New evidence now replaces the oldest penalty. My first version did that only below 10 eligible firms, and the test failed with 13.
- No leader is skipped while a batch is past its timeout and lacks proposers.

| option | why not |
| --- | --- |
| A rank of the suspended auditors in the header | Every gateway derives the draw, and those of 0.4.0 could not. |
| Keep the penalty, and only omit the auditor from the header | A recalled liar could not be accused again, and would stay in the draw. |
| At most 1 skipped leader among 7 firms | It gives up the skip also when all firms run. |
| Any refusal ends the penalties | One member that deals nothing could keep liars in the draw. |

**Cost.** On an otherwise idle network with fewer than 10 eligible firms, such a member can end a liar's penalty. The next payments accuse it again, for twice as long.

**Tests.** `readmission.rs` in the simulator's scenarios, for 7 to 13 firms.
