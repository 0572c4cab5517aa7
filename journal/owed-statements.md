# Owed statements and long dealings

## Problem

A cent in a currency makes every member owe a statement in it. Those statements counted toward each member's limit on
groups, so one member could get the others' statements barred, and fail their days. The limit exists because a checkpoint's
plan must fit in a block result of 12 MiB.

## Options

Only the last was built. The figures are computed.

| option | result |
| --- | --- |
| Exempt every owed statement | The plan has no bound: 45 dates of 165 currencies take 50 MB with 40 members and 4 revisions. |
| Charge the sender for all members' statements | It leaves each of 40 members 25 pairs of a date and a currency. |
| Bar currencies that the policy does not name | It changes which payments are accepted, and a wide policy has the same problem. |
| **Exempt one revision, and bound the statements that are owed at once** | Chosen. |

The totals of a date wait while members would owe more than 224 statements. That delays a close and fails nobody, since the
statement window starts with the totals. Later dates close after an earlier one, so it cannot wait for them; its cut-off is
refused instead. The room in the plan comes from the earlier closing balances of networks with more than 56 members.

## Long dealings

A dealing above the 64 MiB of a connection's queue was dropped in every attempt. Waiting for queue space in the process would
let one slow reader hold up all jobs or buffer without bound. The job runner therefore keeps a window of 8 MiB for each long message,
and drops the rest when the job ends. Shorter messages have no acknowledgement.

Reading the computation for the same fault showed that the messages of `daily_conservation` grew with the number of statements,
toward a sender's budget in the mailbox. It now runs in passes of 1,024, as the comparisons already did.
