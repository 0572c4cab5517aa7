# One firm's `require --force` completed the approvals of the others (P7, N27)

A lead of a model tester of the operator's tools. `--force` only skipped the command's own check, so 8 firms that had approved while no gateway lagged, and one that forced, stopped a member's gateway.

**Fix.** A forced requirement is a value of its own, as a forced activation is. The roster still records `Require`, because gateways of release 0.4.0 decode it.
Test: `forced_requirement_completes_no_unforced_approvals`.

`protocol status` also omitted stopped replicas (N27), because only `require` fetched their number. It now does so whenever the ledger answers.
The other half of N27 remains a choice: the 90 days for members are the firms' agreement, and `require` is refused while any gateway lags.

That fetch first had the usual timeout of 60 s. When the ledger halted just after a confirmed block, `protocol status` waited that long, and `upgrade/divergent-result` failed. It now waits 2 s.
