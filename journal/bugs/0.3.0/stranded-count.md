# `stranded_count` omitted lost and expired payments

**Found by** a model tester of the core, with `repro_reaudit_omits_lost_payments.py`.

**How it showed.** A re-audit ended with `stranded_count` 0 although payments with fewer than 3 holders got no verdict. Payments that had expired before the request were
left out, and a resumed re-audit counted refused positions among the expired ones.

**Cause.** The ledger derived the count from claims, and a payment without holders has as few as a refused position or a statement.

| option | result |
| --- | --- |
| record the payments in the ledger's state | Not built. The record must be bounded, and has nothing from before the upgrade. |
| count in each reader's index | Not built. Every `status` would scan the whole range. |
| let the ledger query its nodes' history | Chosen. It is exact for every position, and also ends [another stall](absent-auditors-block-jobs.md#absences-since-the-upgrade). |

**Fix.** The positions that a job drops without a verdict stay pending until `f + 1` ledger nodes have reported which of them are payments. A request keeps its expired
positions, which take the same path. The ledger counts a prefix of the expired ones in advance, so that a re-audit of everything scans no old history.

**Tests.** `payment_without_any_holder_is_counted_as_stranded` was the expected failure. `reaudit::stranded` adds 0 to 3 holders beside refusals on both sides of the upgrade,
expired payments in pruned blocks, and lying ledger nodes. `reaudit_reports_the_payments_whose_shares_are_lost_or_expired` checks the count on processes. The prefix needs over 262,144 expired
positions, and has only a unit test of its use.

**Cost.** One new kind of entry, of up to 33 KB from each ledger node for each job with skipped positions. Such a re-audit ends a few blocks later, and only once `f + 1`
archivers have caught up, which takes long directly after an upgrade from 0.1.0. Its jobs pause while 256 of them wait for that.

**Script.** It passes, also with `--empty-disks`.
