# One payment without a verdict failed a whole array

**Found by** simulator seed 30056, and as a recorded cost of [the fix of served verdicts](served-verdict-not-final.md). A model tester of the clients found the same in `certificate --failed`.

**Symptom.** In the seed, 4 auditors lose their disks and the gateway restarts. A trace of the rejections showed the client's array, which also had payments with verdicts, getting
"the gateway waits for the payment's holders" until the run ended.

**Cause.** The 503 for one payment was the result of the request. It also applied to every later payment without a verdict, since the gateway kept only the first unverified position.

**Fix.** The gateway evaluates each position by itself. After 3 s and 3 blocks without enough replies, an array of submissions has that payment as `accepted` with the verdicts
`unknown`, and an array of lookups has a problem for it. `lookup` and `certificate` print the other rows and exit with 1.

| option | why not |
| --- | --- |
| A problem for the item in a submission. | Clients of 0.2.0 could not decode the array. |
| `pending`. | It can follow a served verdict. |
| `unknown` at once. | Stored votes take about a second to be recorded after a restart. |

**Tests.** `payment_with_four_unreachable_holders_affects_no_other_in_its_array` failed before the fix, and needs no seed. Seed 30056 passes with only this change; its log is the same
until after its last fault. The export has a unit test, and `pending_payment_blocks_exports.py` passes. Both arrays were checked on processes with 3 replicas.

**Cost.** Such an array still gets 503 in the first 3 s after a start. A submission can show `unknown` for a served verdict in [the case that no design can fix](served-verdict-without-holders.md).
