# A receipt for lost disks kept a batch open while `f` ledger nodes were absent

**Found by** a model's sweep of the simulator at `2d72e10`: seeds 60232, 60707 and 61084 with `--pruning` fail `Quiescence`. The scenario needs no pruning.
It was not run on real processes.

**Cause.** A few witnesses receipt a transaction, and disk losses leave it fewer than 4 holders before the ledger has its acknowledgements.
Those witnesses cannot seal. `OpenBatch::apply_receipt_report` deliberately accepted such a transaction only with `f + 1` reports, and a refusal needs `n - f` seals.
With absent witnesses neither is reached, and lying ones can withhold their seals indefinitely.

| seed | witnesses | seals, of those needed | reports | withholding |
| --- | --- | --- | --- | --- |
| 60232 | 11 | 6 of 8 | 2 | 3 |
| 60707 | 9 | 6 of 7 | 2 | 1 |
| 61084 | 12 | 7 of 9 | 3 | 2 |

**Fix.** The wait ends 20 s after a report first counts, and the ledger then accepts the transaction. That replaces the exception for a change of the ledger nodes.
It applies only if [6 holders had acknowledged before the losses](lost-acknowledgements.md#a-lagging-witness), so the payment has lost 3 or more of them, which is beyond the promised 2.
In seed 60707 they had not, and a witness now gives no receipt for such acknowledgements.

| option | result |
| --- | --- |
| Refuse after a timeout. | Rejected: a gateway may have reported the acceptance, and served the verdict. |
| Deal again to the holders whose loss is recorded. | Not built: it needs the dealing process and those holders, so the timeout is needed anyway. |
| Refuse if the gateway states that it has reported nothing. | Rejected for the same reason, and holders may have computed the outcome. |

**Tests.** `batch_with_one_receipt_for_lost_disks_closes_while_three_ledger_nodes_are_down` was the expected failure, and now allows 40 s instead of 120. The three seeds
pass with the timeout alone, and their logs are unchanged until it expires.

**Cost.** Listings end at such a payment for 26 s. If the absent witnesses would have refused it later, it is now accepted with fewer than 4 holders, and needs a write-off.
