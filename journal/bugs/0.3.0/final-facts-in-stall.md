# Final facts needed a running ledger

**Found by** a model tester of the fixes, for `submit` and `reaudit --certificate`. Reading each command and endpoint found the others.

| in a ledger stall | cause | fix |
| --- | --- | --- |
| A repeated submission got 503. | The gateway checked its readiness before it looked the payments up, and the command waited for the members and the policy. | Any process answers a request that only repeats payments with verdicts. The command skips both waits if every row is accepted. |
| `reaudit --certificate` and `reaudit --policy-version` printed nothing. | They connected like an approval. | They connect like the other reads. |
| A restarted gateway had no re-audit certificate. | It required a complete index first. | Only a failure depends on that. |
| Pages of re-audit and intraday verdicts got 503. | Every page needed recency. | Only their end does; other pages are marked `incomplete`. |
| `certificate --from 0` printed nothing, and `lookup` stopped at an unknown id. | The first error ended them. | They print what they have, and exit with 1. |

**Tests.** The two former expected failures pass. `every_process_answers_a_repetition_in_a_ledger_stall` failed before the fix. `final_facts` runs the commands
against a gateway that started in the stall; without the fix it fails before it reaches them. `repro_operator_reads.py --case stall` and `replicas_block_final_reads_in_stall.py` pass.

**Cost.** A gateway that is not ready parses a submission before its 503. Some answers are not final, and still need the ledger: a repeated statement, which a later
revision may have replaced; `reaudit --certificate` without `--policy-version`, which prints the certificate and exits with 1; and an ISO 20022 payment that keeps its id from before the upgrade.
