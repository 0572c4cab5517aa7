# Operators were told that all is well (P22)

**Found by** model testers of the user's and the operator's tools, and of the leads of a model's review.

| symptom | cause | fix |
| --- | --- | --- |
| `holders --config` counted stopped auditors as live. | It knew only a local cluster's processes. | It asks the ledger nodes for silent auditors, or the gateway for its connections. |
| An auditor was ready during a penalty (N60). | The header does not state a suspension's cause, so any was excused after 5 s. | From protocol version 5 on, a skippable event names the auditors that are only slow, and only those are excused. |
| A ledger node was ready without a quorum. | It compared its height only with its peers'. | It is not ready after 5 s without a block. |
| `diagnose` missed a ledger node that was cut off from consensus. | It compared no heights. | A node lags if it lacks a block that `f + 1` had at the start. |
| `diagnose` missed a penalized auditor whose port was blocked. | A penalized auditor gets no batch that could be late. | Every suspended auditor is a finding. |
| `diagnose` missed a throttled idle auditor (K15). | Its heartbeats sampled the same phases of the CPU quota. | It runs its short timer for 100 ms after each heartbeat. |

Counting every suspended auditor as lost, as the web page does, was rejected for `holders`: a penalized or slow one still serves its shares. The event is in every block, since a restarted auditor sees no earlier one.

**Cost.** A few bytes in each block while an auditor is slow, and 4 more wake-ups of an idle auditor for each heartbeat.

**Tests.** `readmission::auditor_is_not_ready_during_its_penalty` and `slow_firms::throttled_auditor_on_an_idle_network_is_found_slow_at_every_phase` in the simulator's scenarios,
`ledger_node_lags_if_it_lacks_a_block_that_four_had_at_the_start` in `curlew-operator`, and `diagnose.rs` in the end-to-end tests.
