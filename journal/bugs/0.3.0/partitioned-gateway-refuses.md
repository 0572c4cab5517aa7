# A gateway that was cut off from some firms refused payments (M29)

**Found by** a model's triage, and [confirmed](../../confirmed-remainders.md) in the simulator.

**Cause.** The other nodes still reached those auditors, so nothing suspended them. With 3 of 12 firms cut off, 64% of the committees lacked two holders, and three such draws refused the payment.

**Fix.** The gateway runs the auditors' router. A deal for an auditor without a connection takes a [tunnel](../../../docs/internals/architecture.md#tunnels) through another auditor, and is repeated when that opens.
Only deals do: a relay names the sender, and could attribute a request to another process with the same key.

| option | why not |
| --- | --- |
| Do not count such attempts. | Each takes 3 s, holds back all members' listings, and shrinks the member's window. |
| Let a submission exclude firms from its draw. | A member could choose its committee at no cost. |
| Hand the shards to another replica. | It does not help a sole gateway, or replicas behind one router. |

**Tests.** `gateway_that_is_partitioned_from_three_firms_refuses_no_payment` was the expected failure. `gateway_tunnels.rs` covers the deals that were lost before the connections closed, and fails without
their repetition. On processes, with 12 firms of 2 auditors and 3 firms cut off, 88 of the 300 payments in the partition were refused before the fix and none after it (one run each). The first waited 7.0 s, for
the connections' timeout, and those after 6 s at most 1.1 s.

With the changed probes, seed 1 of `breach_shows_within_sixty_seconds_despite_a_crash_a_cut_off_and_a_new_policy` reached its crash while the latest attempt had no committee, and the test indexed an
empty list. It now waits for that committee, within the same 60 s.

**Cost.** A gateway sends one probe a second for each auditor that it has no connection to. Auditors forward members' packets, up to half of their limit for relayed ones, and buffer up to 32 MiB of each member's partial frames.
