# Reads left out payments or ignored names without a sign

**Found by** model testers of the core, the clients and the operator's tools. Most had been leads from reading.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `reaudit` looked clean although payments in its range had expired, or had lost their holders. | The ledger clips the range, and cannot tell a payment without claims from a refused position. | The command compares its verdicts with the index's payments, and warns as it did for stranded ones. | `omissions` |
| A cut-off replica called a recorded verdict pending, and the client stayed with it. | An undecided position needed no recency, and a 409 ended the failover. | For its own member it gets 503, and the client tries the others after a 409. | `certificate_is_pending_only_if_no_gateway_has_its_verdict`; the 503 has only the script |
| A replica with 4 of 7 ledger nodes was ready, but answered no current read. | Readiness needed blocks from one node. | It is not ready while a sibling has a quorum. | `replica_without_a_quorum_of_ledger_nodes_is_ready_only_if_no_other_has_one` |
| `holders --position` ignored an unknown auditor, `/v1/holders` called it `advice-mismatch`, and `advice create --all` skipped rows with unknown members. | No check, or another error's variant. | Each is an error that names the field. | `omissions` |
| `verdicts --follow --cluster` stayed with a gateway that had retired. | It had one client. | It rotates through all. | `stream_continues_at_another_client_after_its_gateway_has_stopped` |
| `certificate --failed` exported a passing certificate for a re-audit failure. | It exports first audits, as documented. | It names the command for each failed re-audit. Appending those certificates was tried and undone: programs pair the array with the listing. | `final_facts` |

Each test failed without its fix, at its first affected assertion. The testers' scripts pass, except `repro_reaudit_omits_lost_payments.py`.

That script reads `stranded_count`, which has [its own fix](stranded-count.md). An exit status of 1 was rejected, since every re-audit after a write-off would then fail.

**Cost.** `reaudit` reads the batches of its range twice.
