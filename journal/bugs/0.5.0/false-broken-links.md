# A starting auditor reported intact links as broken (P12, K18, N61, N67, N76)

**Found by** the simulator (K18, N67) and three model testers (N76).

**Symptom.** After a restart or a join, `curlew status` advised repairing intact links for 90 s, and drains were 14 to 23 s late. In one seed a retry omitted a holder that had no fault.

**Cause.** A trace of seed 1001978 under release 0.4.0 confirms the first of the two suspected paths. The ledger recorded joiner 15 within 80 ms of its admission, the joiner reported auditor 1 as unreachable in the next two jobs, and the cover of the retry took auditor 1.
Peers likewise reported an auditor that was down at the start of a job, and nothing withdrew any report. Only an accident had protected restarts: their first report had no block, and was repeated after 1 s (N61).

**Fix.** An auditor reports its start once it has a block and its connections to the other auditors, or after 1.5 s. A joiner sends no heartbeat until then, since the drain that waits for it would otherwise start too early. Its first job without a missing connection withdraws its previous report.
From version 5 on, a recorded start ends all reports about that auditor, and a report on a job from before that start does not count.

| option | result |
| --- | --- |
| Report at once, and delay only the jobs. | The repair of its own loss starts in the recording block, so the peers would still report the link. |
| Wait only for peers that are not suspended. | Two auditors that restart together are both suspended. |
| Wait at the first start of a network too. | It has no job yet, and the wait only delays `cluster up`. |

**Cost.** While another auditor is down, a restarted one acknowledges after 1.5 s, and before after 1.1 to 1.4 s. A connection that takes longer than that is still reported once.

**Tests.** `link_that_is_still_being_dialed_after_a_restart_is_not_reported`, `link_that_a_joiner_is_still_dialing_gets_no_holder_omitted`, `links_of_an_auditor_that_was_down_at_the_start_of_a_job_are_not_listed` and `next_job_withdraws_the_report_of_a_repaired_link`.
