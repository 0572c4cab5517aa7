# A killed gateway lost the acceptances that holders need without the ledger (P6)

**Found by** a model tester of the main path.

**Symptom.** A gateway and the auditors were killed. The gateway reported `accepted`, the ledger stopped, and a third of those payments got no verdict although all holders had returned.

**Cause.** A certified acceptance stayed in memory for 500 ms while the index's cursor passed its block. An import skips such events too, which no script showed.

**Fix.** At a start and after an import, the gateway lists its closed batches that lack both a verdict and a stored acceptance, and fetches those events from the ledger nodes before it opens its session.
It reports no earlier acceptance before then. An open batch needs nothing, because its closing repeats the acceptance. The session waits for at most 2 s, so missing blocks cannot stop the member.

Storing each event with its block would cost every payment a proof and a write, and would not cover an import or the disks of release 0.4.0.

**Cost.** One round trip for every 8 such batches at a start.

**Tests.** `acceptance_that_a_later_process_reports_gets_its_verdict_without_the_ledger` and `acceptance_that_no_ledger_node_supplies_stops_no_payment`. `repro_restart_loses_acceptance_relay.py` exits with 0.
