# A firm's page said "Healthy" without any running auditor

**Found by** a model tester of the clients.

**How it showed.** 45 s after all auditors were killed, payments were refused, and a firm's page showed "Healthy" and 7 holders.
The same cause left those auditors out of `job_faults` and of the stall warning of `reaudit --wait`. With 5 working firms of 7,
the page showed no outage, unlike a gateway's.

**Cause.** All three knew only the ledger's suspensions. A ledger node reports no further auditor if half or more are unhealthy,
since the fault may be its own. The page's conditions for an outage also need the list of firms, which a firm's page lacked.

**Fix.** `GetSilentAuditors` asks a ledger node for all auditors that it finds silent. The client awaits `n - f` replies and takes
the auditors that `f + 1` list. A firm's overview has the gateway's list of firms, so both pages share the conditions for an outage.
The rule of suspension and the stored formats are unchanged. A node of 0.2.0 never gets the query, since its protocol version differs.

A threshold of `2f + 1`, as for suspensions, would let one liar hide an outage while `f` other nodes are down or slow. With `f + 1`,
`f` liars and one honest node that misses an auditor's heartbeats can show that auditor as unreachable. Nothing acts on the result.

The page also lacked the outage of a network without a policy, which the fix's author found by reading. It now has the gateway's reason.

**Tests.** The last four tests of `web/tests/day.test.js`, `status_and_waiting_reaudit_name_all_auditors_after_all_have_stopped`,
and the unit tests of `silent_auditors.rs` for lying nodes.

**Cost.** Two more message variants, and one small request to each ledger node for each refresh of the page and each `status`.
It waits 2 s if fewer than `n - f` nodes reply. A failure shows after 3 s of silence, and in the holder count up to 10 s later.
