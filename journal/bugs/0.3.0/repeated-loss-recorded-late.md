# `holders` counted the shares of a repeated loss, and omitted open batches

**Found by** the author of [the comparison with the ledger](unnoticed-lost-shares.md), as its limit, and by a model reviewer.

**Cause.** One doubling interval, of up to 2 minutes, delayed both the record of a finding and its repair. Separately, the counts left out a batch that was still open after 10 s.

**Fix.** The ledger records a finding at once, at most every 0.5 s, and defers only the campaign. A running repair continues meanwhile; replacing it
with a delayed one was rejected, because a disk that fails continuously would never be repaired. After the 10 s, an accepted payment of an open batch counts with its fewest possible holders.

**Tests.** `repeated_loss_is_recorded_as_soon_as_the_first` was the expected failure, and `repeated_corruption_is_recorded_before_its_repair_is_due` is its
counterpart. `accepted_payment_of_an_open_batch_counts_with_its_fewest_possible_holders` failed without its fix. Neither bug has a script.

The test of a liar allowed 7 recorded findings in 60 s, which contradicts the fix. It now allows 7 starts of repairs, and one record in 0.5 s.

**Cost.** A liar can add 2 loss records a second to every index, instead of one in 2 minutes, until the firms remove it. A query for holders reads them all.
It can also withdraw its acknowledgements that often.

## The earlier bound cannot return

In `nine_true_losses_within_a_minute_each_need_a_record`, an honest auditor stores new shares and loses its disk 9 times in 54 s, and `holders` is wrong without any one record. A liar can send exactly these
reports and keep its disk. Any rule that records the first at once therefore gives the second more than the 7 records that the test allowed.

| option | result |
| --- | --- |
| Defer a finding if the auditor has acknowledged nothing since its last loss. | It might pass the old test, whose network is idle. Under load a liar acknowledges a share between any two findings. Not built. |
| A burst of records, then one in 2 minutes. | Beyond the burst the ledger accepts payments with a lost disk's acknowledgement, and `holders` is wrong. Not built. |

The bound protected the network from a liar's scans, and still holds for those: the test allows exactly 7 repairs.
