# Auditors with empty disks vouched for an advice log (P9, N85)

**Found by** a model tester that ran the leads of a review.

**Symptom.** An advice was accepted while the ledger nodes and 4 of 10 auditors were down. After a revert of the gateway and the loss of 2 auditors' disks, it got a second first receipt.

**Cause.** A starting gateway took any majority of replies. An auditor got a counter only during an outage of the ledger, so an empty reply was normal, and looked like that of a lost disk.

**Fix.** The auditors get a counter at each start of a gateway and every 30 s. After a crash, the rule of the ledger nodes now applies to both groups: enough nodes to overlap every quorum must return an authentic counter.
Otherwise the gateway waits 20 s for absent auditors, and then treats its log as incomplete. An auditor erases its counters if its disk is accepted or may be old.
All counters for auditors pass one monotonic value, so that the periodic one and a delayed fallback cannot overwrite each other with a lower count.

| option | result |
| --- | --- |
| An emptied auditor answers no read. | It would never answer again, since it normally gets no write. |
| Discount the auditors whose loss the ledger has recorded. | The reply can precede the record, and a long session collects losses. |
| Refresh only while no count is in flight. | Its time would show that an advice was accepted. |
| Wait for the absent auditors without a limit. | Advices of new payments would wait too. |

**Cost.** One message to each auditor every 30 s from each gateway process, and one more round before a gateway is ready. No format or message changed, so it works with auditors of release 0.4.0.

**Tests.** `auditors_with_empty_disks_count_toward_no_majority` and `crashed_gateway_trusts_no_majority_of_auditors_with_empty_disks`.
