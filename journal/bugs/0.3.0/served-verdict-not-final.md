# A served verdict became `unknown`, and then `written_off` (K1)

**Found by** 4 simulator seeds, after which the promise, the checker and a test were weakened ([served-verdicts.md](../../served-verdicts.md)).
A model tester of finality showed it on processes, with `finality/repro_served_verdict_not_final.py`.

**Symptom.** The holders' votes reached only the gateway, which served `sanctions: fail` and was killed. The verdict was then `unknown`,
and a write-off erased it.

**Cause.** The gateway served a verdict whose 4 signatures existed only in its memory.

**Fix** ([docs/protocol.md](../../../docs/internals/main-path.md#served-verdicts)). The gateway serves the ledger's record, and relays the votes if that is late.
After 2 s without it, 4 holders store the votes first, and relay them too. Another process asks the holders before it says `pending`.
The value `unknown` was deleted, and [later restored for listings](pending-payment-ends-listing.md), where the limit below is fixed too.

| option | result |
| --- | --- |
| Serve only recorded verdicts. | Not enough: no verdict in a ledger stall. |
| A journal at the gateway. | Not enough: it covers neither a lost disk nor another replica. |
| Relay whole reports, which needs no new entry. | Rejected: every gateway would get every report of a lane. A relayed vote reuses the report's signature. |
| Keep `unknown` for holders that do not reply. | Rejected: it can follow a served verdict. |

A gateway with an empty disk and no reply from 4 of the 7 seats cannot tell whether a verdict was served. It must either risk
`pending` or give no answer, and now gives none.

**Tests.** `gateway_recovery::served_verdicts` in the `scenarios`: 6 tests failed with the fix disabled. The checker's excuse for `unknown` is deleted, and
`verdict_is_not_pending_again_after_a_kill` requires the verdict again. Two tests expected a verdict within 500 ms of a stall. They now expect the
acceptance then, which also needs the 4 votes, and the verdict 2.5 s later.

**Reruns.** The script passes, also with `--unknown-only`. Seeds 709018676 (`--replicas`) and 20115 (`--pruning`) pass, but their runs have changed; 550 further
seeds had no lost verdict. On processes, 3 replicas served 30 verdicts without any ledger node. All gateways and 6 of 7 auditors then lost their disks: lookups got
503 until the seventh returned, and then the same verdicts.

**Cost.**
- A block of latency. At 300/s with 7 firms, the p50 of 3 alternating runs went from 101, 81 and 74 ms to 226, 181 and 115 ms. The machine had a load
  average of 100 on 32 cores, and only the old build had the release profile. The published figures were not measured again.
- In a stall a verdict takes 2 s more, and 3.5 s with replicas. The start of a gateway waits for nothing new.
- A restarted or replicated gateway gives 503 for an own payment without a verdict while 4 of its 7 auditors are unreachable, and its listing ends there.
  That used to end after 30 s.
- A new ledger entry, and votes at the end of an open record.

**Limit.** The ledger ignores the votes of a retired auditor. If the firms declare a signer lost while the dealing process and every holder that stores the votes
are absent, the verdict must be computed again from 4 shares.
