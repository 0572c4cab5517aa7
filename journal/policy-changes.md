# A new list beside payments

## Problem

A list of 400,000 keys is 3.2 MB, and a change of one key moved all of it twice.

1. The upload went through consensus in blocks of 1 and 2 MB, which their leaders send to 11 nodes before any payment in them is ordered. Each firm that ran `policy set` uploaded it again.
2. All 100 followers then stopped at the same block, until each had downloaded 3.2 MB: 27 MB from each ledger node, on the connections that carry blocks and receipts.

On separate machines at 20,000 payments a second, before these changes, the worst second of a run with a repair, a new list and a re-audit had a p99 of 1,409 ms. The busiest gateway then had no acceptance for half a second,
and its payments queued for 200 ms. I infer that the list came into force in that second.

## Options

| option | verdict |
| --- | --- |
| Followers fetch an upload before it is in force | Not built. If the approvals precede the last chunk, there is no time. A delayed activation changes the ledger's rules, and any firm could make all followers download. |
| The changed buckets | Not built. 1,000 added and 1,000 removed keys touch about 40% of the 4,096 buckets. |
| A list of added and removed keys | Not built. It needs its own codec, and another for the limits. |
| Zstandard with the previous version as its prefix | Built. The ledger nodes and gateways already link the library. |
| One entry of 128 KiB or more for each view and client, while broadcast entries wait | Built in 37b55070, and removed. Under a flood, 3.6% of honest entries were then not ordered in `flooding_clients_exhaust_no_quota_of_an_honest_client_or_origin`, and its gain was not measured. |
| A command uploads only what the ledger lacks | Built. `f + 1` nodes agree on that status. |

## Protocol

`GetPolicyDelta` and `PolicyDelta` are sent from member version 5 on. The result must have the digest in the certified header, as before, so a liar can only waste a request, and is then ignored for 10 s.
Decompression stops after 16 MiB. A node that lacks the base compresses against nothing, so there is no fallback to a second kind of request. The request names two public versions, and depends on no payment.

A review by a model found two faults in the first version. One limit for all clients let a liar's large entries delay an honest auditor's post. Each request cost a compression for a tiny reply; a node now
keeps the delta of its latest version, and answers any other pair in full size.

## Measurements

A local cluster of 34 followers, with 100 keys added to 400,000, one run each. The ledger nodes sent their clients 158 and 155 MB in 14 s without the delta, and 36 MB with it, nearly all of that for the payments.
The machine was too busy for latencies.

The simulator changed the same list at 200 payments a second, with links of 100 Mbit/s and 30 ms, 24 auditors and 12 members. It has no processors, so the table shows only the download.
"Whole" is a network of protocol version 4 in the same build. Other seconds had a p99 of about 220 ms.

| worst second's p99, ms | seed 0 | seed 1 | seed 2 |
| --- | --- | --- | --- |
| whole | 617 | 599 | 611 |
| delta | 334 | 371 | 368 |

The gain of the skipped upload was not measured by itself.

What remains in the stall is one round trip, about 45 ms for `CompiledPolicy::new`, and a second ordering of the submissions in flight. A re-audit's holders still download the earlier policy whole, but beside the main path.

The tests are `delta_grows_with_the_changed_keys_and_not_with_the_list` and `new_policy_reaches_the_followers_as_a_delta_despite_forging_ledger_nodes`.
