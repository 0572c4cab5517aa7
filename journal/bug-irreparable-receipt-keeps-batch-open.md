# A receipt for lost disks keeps a batch open while `f` ledger nodes are absent (open)

**Found by** a model's sweep of the simulator at `2d72e10`: seeds 60232 and 60707 with `--pruning` fail `Quiescence`. The scenario needs no pruning.
It was not run on real processes.

**Cause.** A few witnesses receipt a transaction, and disk losses leave it fewer than 4 holders before the ledger has its acknowledgements.
Those witnesses cannot seal. `OpenBatch::apply_receipt_report` deliberately accepts such a transaction only with `f + 1` reports, and a refusal needs `n - f` seals.
With absent witnesses neither is reached, and lying ones can withhold their seals indefinitely.

| seed | witnesses | seals, of those needed | reports | withholding |
| --- | --- | --- | --- | --- |
| 60232 | 11 | 6 of 8 | 2 | 3 |
| 60707 | 9 | 6 of 7 | 2 | 1 |

Seed 61084 with `--pruning` has the same message and also withholds seals. It was not traced.

**Proposed fix, not attempted.** A timeout is unsafe: accepting confirms a payment that cannot be repaired, and refusing may contradict a verdict that
a quorum of receipts released. Let the gateway deal again to the holders whose loss is recorded, and count their new acknowledgements, so that the transaction is
accepted with its shares. If the gateway has lost the payment too, it still waits for a witness or a change of the ledger nodes.

**Test.** `known_issue_batch_with_one_receipt_for_lost_disks_closes_while_three_ledger_nodes_are_down`. With each of seeds 0 to 9 the batch is open after 120 s,
and closes once the nodes return. With 2 of 12 down it closes without them.
