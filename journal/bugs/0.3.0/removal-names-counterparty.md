# A removal showed ledger nodes which payments were in flight to the member

**Found by** a model tester of [the fix of placeholders](placeholder-names-counterparty.md). Release 0.2.0 has it too.

**Symptom.** Of 20 payments in flight at a removal, the gateway submitted 16 again. Ledger nodes had seen the tags of all, so the other 4 were for the removed member.

**Cause.** The next block had a new policy, which voided every submission in flight and permitted no payment to that member.

**Fix.** Such a payment overlaps the command, so it may precede the removal. Under the revised rules, a removal is two roster changes.

| change | effect |
| --- | --- |
| `DrainMember`, at the decision | The member is `leaving`, and the ledger bars its payments. Gateways refuse the payments to it that they have never submitted, also a backlog that could outlast the drain. |
| `RemoveMember`, after 15 s of confirmed time | The policy ends its eligibility, and the dates for which it owes statements are fixed. |

A ledger stall does not count towards the 15 s. `member remove` waits for the second change. So does `policy set --limits`, which would otherwise drop the leaver's rows.

**Tests.** Those of `member_drain.rs` fail without the drain, and `limits_that_are_set_during_a_removal_keep_the_rows_of_the_leaver` without its wait.
The tests that need the policy of a removal now wait for the drain, with the same assertions.

**Cost.** The command takes about 15 s longer. In that time a gateway that cheats can still pay the member, and a date's first payment makes the member owe its statements.

## Open: a delay beyond the drain, or the loss of the process's state

See `known_issue_submission_that_a_removal_voids_shows_ledger_nodes_no_counterparty`. Let a member's only payment reach the ledger nodes after the removal is complete. If it is for the removed
member it must be refused, and otherwise it must be audited, so the public count of that member's accepted payments differs.

A restarted process, or a replica that takes the shard, cannot know of every submission that ledger nodes have seen, so it refuses the payment like a new one.

| option | result |
| --- | --- |
| Refuse every payment in flight, or order a placeholder for each. | The members' retries show the same difference. |
| New tags for each submission. | The count still shows it. |
| Replace the payment with an accepted dummy. | The audit would list a payment that nobody made. |
| End the drain only when every gateway has confirmed it. | One gateway that is down or cheats would keep the member eligible for ever. |
