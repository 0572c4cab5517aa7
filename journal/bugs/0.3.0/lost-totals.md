# Lost totals stop every day close (K13)

## Found by

It was a documented limit, which a model tester of finality reproduced.

## How it showed

After 4 of 7 auditors lost their disks, no later date closed, `blocked_by` was null, and `write-off` refused.

## Cause

The census counted only the latest totals, and no motion covered totals.

## Fix

If the latest totals are lost, the census counts the previous ones. If both are, it lists position 0. The write-off marks every
payment and statement that they held, forgets the closing balances and the member vectors, and continues from empty totals. It
starts after the latest checkpoint and not the previous one, because the ledger no longer knows which groups have payments between
the two.

## Tests

`dates_close_after_lost_totals_are_written_off`. It failed without the count of the previous totals. The tester's script gets its
write-off and further checkpoints, but still exits with 1, because a close now waits for the earlier date, which the script never
closes. With that close added, it exits with 0.

## Cost

A new motion. All open dates with payments in the totals get marked verdicts.
