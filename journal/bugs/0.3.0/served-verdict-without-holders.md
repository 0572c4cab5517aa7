# A verdict that was served in a ledger stall was lost with its holders (the remainder of K1)

**Found by** the author of [the earlier fix](pending-payment-ends-listing.md), as its recorded cost.

**Symptom.** With its holders unreachable, a served verdict was listed as `unknown` after a restart of its gateway. Other members never got it.

**Cause.** Only holders stored the votes. Ledger nodes had them in memory at most, and the gateway's index had the verdict up to 2 s later, without its signatures.

**Fix** ([docs/protocol.md](../../../docs/internals/main-path.md#served-verdicts)). The gateway also sends the votes to every ledger node, which syncs them to its witness log and submits them
once blocks follow. It writes them to its own index too, with an immediate flush, and a later process relays those. It serves the verdict when 4 holders and `f + 1` ledger
nodes have confirmed, or 1 s after the holders. Every quorum that resumes the ledger has one of `f + 1` nodes.

| option | result |
| --- | --- |
| Require the `f + 1` ledger nodes, so that a running ledger proves an absence and `unknown` can go. | Rejected: 4 holders and the gateway would no longer suffice for a verdict (B5, [F47](no-verdict-after-restart-without-ledger.md)). |
| Require a majority of all auditors. | Rejected for the same reason. |
| Store at auditors that are no holders, without requiring it. | Not built: they have no record of the batch, and it proves no absence either. |
| Block the state machine until the index is flushed. | Rejected: a stalled disk would stop all verdicts. The flush has the 1 s in which no ledger node confirms. |

**What no design can fix.** B5 makes a gateway serve a verdict while it reaches only 4 holders. Let those 5 machines then stay unreachable, and let a replica, or the gateway with a
new disk, list that position. It receives exactly the same messages as in a run in which the 4 never computed the verdict. So it cannot list the verdict. `pending` is false in
the first run, and no answer hides all later entries in the second (A6). It says `unknown`, and a lookup gets 503.
`known_issue_served_verdict_is_listed_although_every_disk_with_its_votes_is_unreachable` shows this case.

**Tests.** `one_ledger_node_has_a_served_verdict_recorded_without_its_holders_and_its_gateway` and `gateway_disk_has_a_served_verdict_recorded_without_its_holders` failed
before the fix; the first got an explicit stall afterwards, since the simulated ledger otherwise recorded the votes at once. The former expected failure passes as
`served_verdict_is_listed_although_no_holder_has_reached_the_ledger_with_its_votes`. The tests of the holders' copies now drop the new message too, so they still test only those copies.

**Reruns.** On processes, all 7 holders were killed just after the verdict, once with one ledger node running and the gateway's disk erased, and once with no ledger node and that disk kept.
Another member got the final certificate both times. Both variants of `repro_served_verdict_not_final.py` and of `pending_payment_blocks_listing.py` pass, and so do the seeds 30,000 to 30,119 in all three modes.

**Cost.** With fewer than `f + 1` ledger nodes, a sole gateway's verdict takes 1 s more. Ledger nodes verify the votes of batches that are 2 s late. The witness log has version 2.
The cost under load was not measured.

## Second reading

A second model tried to refute the argument, and could not. It then looked for a way to say "no answer" without the value `unknown`:

| option | why not |
| --- | --- |
| 503 at that position. | It hides all later verdicts whenever 4 holders are down after a restart, which was [a bug](pending-payment-ends-listing.md). |
| Omit the entry, and mark the page. | A reader written for 0.2.0 would skip an accepted payment unnoticed. |
| `pending` in a marked page. | It follows a served verdict, and such a reader takes it for a fact. |

The entry therefore stays, but its page no longer passes for a result. It has the header `curlew-incomplete`, so the Rust client tries the other processes, and the commands exit with 1
(`listing_with_unknown_verdicts_fails_after_its_last_row`). The case is also rarer: each replica that reaches a holder [now stores the votes](no-verdict-without-dealing-process.md) too.
