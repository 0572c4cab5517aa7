# A re-audit did not retry its stranded payments

**Found by** a model tester of the operator's tools.

**Symptom.** Four auditors started without their disks, and a re-audit skipped 40 payments. After the disks had returned, `reaudit --wait` still reported 40 positions with
fewer than 4 holders, and `verdicts --failed` lacked 10 failures.

| trigger | cause | fix | test, which failed without the fix |
| --- | --- | --- | --- |
| A policy version that changes only the other rule | The retry compared the whole version, while the command answers by the rule's. | Both use `has_current_rule`. | `skipped_payments_are_retried_unless_the_parts_of_their_rule_have_changed` |
| The payments were skipped under 0.2.0 | That release kept only an estimate of their number. | At the first return of shares, the ledger queries the history for the requested payments without a verdict. | `payments_that_were_skipped_before_the_upgrade_are_retried_although_their_blocks_are_pruned` |

Evaluating the whole range again was rejected, since a position must have one verdict per rule and version. Both variants of the tester's script pass (one run each).

**Cost.** One history query per 262,144 requested positions, once for each such re-audit. Its positions are pending meanwhile, and its `stranded_count` restarts from 0.
