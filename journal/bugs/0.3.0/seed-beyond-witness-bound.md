# A simulator seed exceeded the bound of lost witness logs

**Found by** a model's sweep at 4f28952e: seed 120449 with `--replicas` fails `ConsistentVotes`. The fault is in the generator, and no node has changed.

**Cause.** A voted transaction is never refused while at most `n - 2f - 1` ledger nodes lie or lose their witness log, which is 2 of 7. The run had 4.

| time in ms | event |
| --- | --- |
| 1,932 | Positions 11 to 15 are ordered. Ledger node 2 is cut off. |
| 1,967 to 1,986 | Nodes 3, 4, 5 and 6 receipt them, beside the liars 0 and 1. Five honest holders vote. |
| 1,991 | Node 5 and 4 of the 7 holders lose their disks. The ledger stalls before it has the acknowledgements. |
| 9,010 | The ledger records the holders' losses, which withdraws their acknowledgements. |
| 9,036 | Node 4 loses its disk. |
| 9,250 | Nodes 0, 1, 2, 4 and 5 have sealed, which is a quorum. Nodes 3 and 6 report their receipts, but such reports count only later. |

The holders' losses exceed their bound of 3 too. The generator bounded lost logs only in the half of the seeds that aim at witnessed acceptance.

**What the member saw.** Three listings had positions 11 and 12 with pending verdicts, and later ones lacked them. No verdict of positions 11 to 15 was
served, and no lookup or submission named one. Each of the 183 payments ended with one position and its verdict.

**Fix.** Every random run now keeps the bound for each undecided transaction: a crash that would exceed it spares the witness log alone. No check
has changed, and no random number is drawn differently. The log of this seed is the same until after the last loss of a witness log. The simulator also says how many violations it omits; it had printed only 3.

Excusing such runs in the checks was rejected, since those of the history would need the exception too.

**Tests.** `position_with_an_honest_vote_is_not_refused` was the expected failure. `check_detects_a_refusal_after_three_lost_logs_beside_three_liars` shows
the refusal one fault beyond the bound, without a seed. `log_loss_bound_keeps_only_the_logs_that_an_undecided_transaction_needs` has the same faults under the bound.

**Cost.** Random runs no longer show that a batch closes after more lost logs than the bound.

**Review.** A model that wrote none of this read the change. The bound is the one that docs/security.md of release 0.2.0 states, and no check differs.
