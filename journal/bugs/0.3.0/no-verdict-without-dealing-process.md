# In a ledger stall, only the dealing process served a verdict (D24)

**Found by** a model's triage of the documents, and confirmed in the simulator. The lead that replicas list `pending` after 60 s, or nothing after a served verdict, was
the same bug, with the dealing process dead or running.

**Cause.** Holders sent their votes only to the process that dealt. Another one asked only for stored votes, only with a complete index, which needs a block, and
served only the ledger's record. The certified acceptance, which restarted holders need, was in the dealing process's memory.

**Fix** ([docs/protocol.md](../../../docs/internals/main-path.md#served-verdicts)). Queries start before the session opens, and a holder's reply has its own vote. Any process counts those,
has them stored by the dealing process's code, and serves the verdict. Every process writes overdue acceptances to its index and relays them.

That needed two further changes:

- A replica can now serve a verdict that the dealing process lacks, so that one asks the holders too, from 5 s after the ordering. That alone turned `pending` into 503 whenever
  4 holders were down, so heartbeats now carry the positions for which their sender has no votes.
- The votes in a reply were not checked against its batch. One liar could return valid votes of another batch, which withheld an answer, and would now have been a wrong verdict.

| option | why not |
| --- | --- |
| Send every vote to every process. | It multiplies the main path's traffic and signature checks. |
| Let the next owner of the shard count. | A takeover needs a block. |
| Count only once the dealing process has failed. | A partitioned one looks the same, and would still answer `pending`. |

**Tests.** `gateway_recovery::vote_recovery`, whose first test was the expected failure. Each failed with its part of the fix disabled. On processes, 12 payments had no verdict 60 s after a restart with 4 of 8 ledger nodes down. With the
fix they had one after 13 s, and after 22 s with 2 of 3 replicas killed. With every ledger node down and the auditors restarted, it took 9 and 16 s. The load average was above 200.

**Cost.** With replicas, a lookup gets 503 instead of `pending` if the payment has had no verdict for 5 s, 4 of its auditors are unreachable, and a process is down or has restarted. The index has a further row.

**Open.** Only the ledger and the index map a payment id to a position. A process whose index lacks the batch, and that reaches no ledger node, therefore cannot answer;
`known_issue_gateway_without_its_index_and_any_ledger_node_serves_the_verdict` shows it for an empty disk. [A kill with the disk kept](acceptance-reported-before-flush.md) has its own entry.
