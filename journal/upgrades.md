# Upgrades

## Problem

Release 0.1.0 writes a ledger snapshot every 256 blocks and none at shutdown. A start replays the later
blocks and compares each result with the certified one. This release changes the rules of acceptance,
checkpoints and resharing, so it cannot replay a block in which any of them happened. The old executable
cannot be taught a better shutdown.

## Options for the ledger

| option | result |
| --- | --- |
| Keep the old state machine for the replay | Not built. It would duplicate the ledger and custody modules, and still need a conversion for every half-finished job. |
| Require that `curlew status` shows no work at the stop | Insufficient. The fixture `busy` shows none, yet block 522 has a payment and the last snapshot is of block 512. |
| Rewrite the snapshot at start | Not built. Nodes stop at different heights, so they would offer different snapshots to an empty node, and the rewrite would need its own crash recovery. |
| Convert an idle snapshot whenever it is read, and replay idle blocks | Chosen. The migration writes only the `owner` file, and an empty node downloads the old snapshot that its peers agree on. |

The cost is a wait of up to 256 idle blocks, at one a second. A conversion must also commute with idle
blocks, since two nodes can stop on either side of a snapshot. The fixture has two idle snapshots to test
that. Approvals count as work although most emit no event, because equal results would not show that they
left different states.

Work in progress has the type `Unfinished` in the old layout, which never decodes. That is the check of
the snapshot, and it spares a frozen copy of every type of a running job.

## Stuck re-audits

A re-audit whose policy the ledger nodes have lost starts a job, gets no claim, and times out, without end. Release
0.1.0 cannot cancel it, so the networks that most need this release were refused.

| option | result |
| --- | --- |
| Cancel it in the conversion | Not built. The blocks after the snapshot have certified results with its jobs, so the replay would differ. |
| Restore the policy files, refuse, and let 0.1.0 finish | Not built. A refusal would write, and the operators would stop the network twice. |
| Carry it over, and replay its starts and timeouts | Chosen. Those two steps have not changed. |

The order in which re-audits get jobs has changed, and depends on history that an old snapshot lacks. A converted
re-audit therefore keeps a fixed rank, which gives the old order, until its first verdict or request. The fixture has
three that compete for two jobs. The encodings of a re-audit's pieces and attempts are now frozen as well.

## Options for auditors and gateways

| option | result |
| --- | --- |
| Check the node's own disk for open batches and staged rows | Wrong in both directions. A gateway with nothing pending would delete its old index while the ledger refuses. An auditor that was down has open batches that settled long ago, and would refuse after the network had upgraded. |
| Wait, without a write, until the ledger has upgraded | Chosen. |

Ledger nodes wait for a quorum of each other too. Otherwise one that stopped just after an idle snapshot
would upgrade alone, while those that stopped just before it refuse. The barrier needs no message: the
wire version is part of the TLS handshake, and a ledger node listens only after its check.

## Payments that never get a verdict

A member with 3 accomplices can leave an accepted payment with 3 holders. Its batch never settles, so release 0.1.0 plans
no further checkpoint. No job runs, so its blocks are idle, and only the snapshot needed a conversion: the closed batch,
its terms, and the dates whose close waits.

- The new rules would start a census and fix the totals of an empty date during the replay. Both wait for the first
  attestation of the time, an entry that 0.1.0 could not write.
- A waiting close restarts at the cut-off, because the close now reads member vectors. Gateways read the old `Closing`
  event the same way; otherwise they would serve empty totals.

## Limit

A network that keeps running jobs cannot upgrade, because their steps have changed and cannot be replayed. The ledger nodes refuse it
without a write. [A checkpoint that keeps failing](bugs/0.3.0/stuck-checkpoint-upgrade.md) has since become an exception.
